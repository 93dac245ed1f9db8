// A notice tells of an act of the page that has failed, or has had no answer. It is kept in the browser from before the act is sent,
// so it outlasts a reload, a closed tab and a restart of the gateway. It stays until somebody dismisses it, or sees the act succeed.

import { h } from "./dom.js";
import { describeResult, doneWord } from "./sections.js";

const prefix = "korvane-notice ";

export const referenceOf = act => (act.request.instructions?.[0] ?? act.request).reference;
const keyOf = act => prefix + referenceOf(act);

export const keep = (act, result) => localStorage.setItem(keyOf(act), JSON.stringify({ ...act, result, at: Date.now() }));
export const forget = act => localStorage.removeItem(keyOf(act));
export const kept = act => JSON.parse(localStorage.getItem(keyOf(act)));
export const notices = () => Object.keys(localStorage).filter(key => key.startsWith(prefix))
  .map(key => JSON.parse(localStorage.getItem(key))).filter(Boolean).sort((a, b) => b.at - a.at);

// isOpen says that the same act may be sent again.
export const isOpen = result => ["unknown", "provisional"].includes(result.outcome);

// An outcome is a failure unless it is known to be what was asked for.
export function isDone({ method, request }, { outcome }) {
  if (method === "Decline") return outcome === "declined";
  return ["saved", "noted", "signed", "withheld"].includes(outcome) || method === "Instruct" && outcome === "awaiting_approval" ||
    outcome === "cancelled" && Boolean(request.instructions?.[0].cancel);
}

export function describeOutcome(act, result) {
  const done = doneWord(act.instruction, result);
  const verdict = isDone(act, result) ? done && `${done[0].toUpperCase()}${done.slice(1)}. ` : result.outcome === "unknown" ? "NOT KNOWN to be done. " : "NOT done. ";
  return `${verdict || ""}The outcome is ${describeResult(result)}`;
}

export function drawNotice({ result, at, ...act }) {
  const what = `${act.label} ${act.subject}`;
  return h(isDone(act, result) ? "div.notice.good" : "div.notice",
    h("p", h("strong", describeOutcome(act, result)), h("br"), what),
    isOpen(result) && h("button", { "data-act": JSON.stringify(act), "aria-label": `Send again ${what}` }, "Send again"),
    h("button", { "data-dismiss": JSON.stringify(act), "aria-label": `Dismiss ${what}` }, "Dismiss"));
}
