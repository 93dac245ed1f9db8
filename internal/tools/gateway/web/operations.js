import { h, show } from "./dom.js";
import { describeResult, listed, sections, targetOf } from "./sections.js";

// In milliseconds: how often a question is asked again, how long an answer may take before the page says so, and how long at all.
const refresh = 2000, maxSilence = 6000, maxCall = 60_000;
const recentCycles = 288, pageSize = 1000, maxListed = 100_000, maxFound = 20;
const $ = id => document.getElementById(id);
const feeds = {};
let token = "", warnedOf;

async function send(path, options) {
  const response = await fetch(path, { ...options, headers: { ...options?.headers, "X-Csrf-Token": token }, signal: AbortSignal.timeout(maxCall) });
  if (response.status === 401 && token) location.reload();
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.message ?? answer.error), { status: response.status });
  return answer;
}

const call = (method, request) =>
  send(`korvane.gateway.v1.GatewayService/${method}`, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request) });

// A warning stays until it is dismissed, or the instruction that it is about has had a better answer.
function warn(text, reference) {
  warnedOf = reference;
  $("failure").hidden = !text;
  $("warning").textContent = plain(text);
}

// A counterparty chooses its ids, and one of these characters would reverse the amounts after it.
const plain = text => text.replace(/\p{Bidi_Control}/gu, c => `<U+${c.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}>`);

function render() {
  const { answer, trouble } = feeds.info;
  if (!answer) return show("account", trouble);
  for (const [id, draw] of Object.entries(sections)) {
    const drawn = h("div", draw(feeds, answer)), texts = document.createTreeWalker(drawn, NodeFilter.SHOW_TEXT);
    while (texts.nextNode()) texts.currentNode.data = plain(texts.currentNode.data);
    show(id, [...drawn.childNodes]);
  }
}

// Without TLS a browser has six connections. The network's lists hang in an outage, and must leave some for a hold.
const waiting = [];
let places = 3;
async function inTurn(ask) {
  if (places-- <= 0) await new Promise(wake => waiting.push(wake));
  return ask().finally(() => {
    places++;
    waiting.shift()?.();
  });
}

// follow keeps a feed up to date until another takes its name. A question that is slow to answer is asked less often.
// The question is a method's name, or a function of the request and the last answer.
async function follow(name, question, request = {}) {
  const feed = feeds[name] = { request };
  const askNow = typeof question === "string" ? () => call(question, request) : () => question(request, feed.answer);
  const ask = request.limit ? () => inTurn(askNow) : askNow;
  const update = news => {
    Object.assign(feed, news);
    render();
  };
  while (feeds[name] === feed) {
    const at = Date.now();
    if (!document.hidden) {
      const watchdog = setTimeout(update, maxSilence, { trouble: `There has been no answer for over ${maxSilence / 1000} s.` });
      update(await ask().then(answer => ({ answer, at, trouble: "" }), error => ({ trouble: error.message })));
      clearTimeout(watchdog);
    }
    await new Promise(wake => setTimeout(feed.wake = wake, refresh + Date.now() - at));
  }
}

// rejections goes on from its last answer, and keeps the newest.
async function rejections({ limit }, before) {
  const since = before?.since ?? Math.max(1, (await call("GetCycle", {})).cycle - recentCycles);
  let { trades = [], next = String(since), more = false } = before?.limit === limit ? before : {};
  for (let page = { more: true }; page.more; next = page.next) {
    page = await call("ListOutcomes", { from: next, exceptionsOnly: true });
    trades = [...(page.outcomes ?? []).filter(s => s.state === "rejected").reverse(), ...trades];
    more ||= trades.length > limit;
    trades = trades.slice(0, limit);
  }
  return { since, limit, trades, next, more };
}

// find also knows what the page lists, though it came another way.
async function find({ text }, before) {
  try {
    return await call("Find", { target: { reference: text } });
  } catch (error) {
    if (!/^(UNKNOWN_REFERENCE|BAD_FIELD):/.test(error.message)) throw error;
  }
  const rows = listed(feeds).filter(s => [s.reference, s.counterpartyReference, s.trade.tradeId].includes(text));
  const alleged = s => s.state === "unmatched" && !s.reference;
  const targets = new Set([...before?.targets ?? [], ...rows.filter(s => !alleged(s)).slice(0, maxFound).map(s => JSON.stringify(targetOf(s)))]);
  const found = await Promise.all([...targets].map(target => call("Find", { target: JSON.parse(target) })));
  return { targets, others: [...found.map(f => f.status).filter(Boolean), ...rows.filter(alleged)], more: rows.length > maxFound };
}

async function begin() {
  ({ token } = await send("api/session"));
  $("login").hidden = true;
  $("logout").hidden = document.querySelector("main").hidden = false;
  follow("info", "GetInfo");
  follow("approvals", "ListOpen", { outcome: "awaiting_approval" });
  for (const outcome of ["withheld", "unknown", "provisional", "refused"]) follow(outcome, "ListOpen", { outcome });
  follow("rejected", rejections, { limit: pageSize });
  while (!feeds.info.answer) await new Promise(wake => setTimeout(wake, 50));
  if (feeds.info.answer.venue) return;
  follow("funding", "GetFunding", { limit: pageSize });
  follow("requests", "ListCancellationRequests", { limit: pageSize });
  follow("unmatched", "ListSides", { limit: pageSize });
  follow("alleged", "ListSides", { allegements: true, limit: pageSize });
}

// The reference is made once, so to press the button again after a failure repeats the same instruction.
function confirm({ label, subject, caution = "", method, request }) {
  for (const instruction of request.instructions ?? []) instruction.reference ??= `page-${crypto.randomUUID()}`;
  $("question").textContent = `${label}?`;
  $("subject").textContent = plain(subject);
  $("caution").textContent = caution;
  $("answer").textContent = "";
  const yes = Object.assign($("yes"), { textContent: label, hidden: false, onclick: act });
  $("confirm").showModal();

  async function act() {
    yes.hidden = true;
    $("answer").textContent = "Sending…";
    const result = await call(method, request).then(answer => answer.result ?? answer.results[0],
      error => ({ outcome: error.status < 500 ? "refused" : "unknown", advice: error.message }));
    for (const feed of Object.values(feeds)) feed.wake?.();
    const words = `The outcome is ${describeResult(result)}`;
    const { reference } = request.instructions?.[0] ?? request, failed = ["unknown", "provisional", "refused"].includes(result.outcome);
    if (!failed && reference === warnedOf) warn("");
    if (yes.onclick === act && $("confirm").open) {
      $("answer").textContent = plain(words);
      yes.hidden = !["unknown", "provisional"].includes(result.outcome);
    } else if (failed) {
      warn(`${label} ${subject}. ${words}`, reference);
    }
  }
}

$("login").addEventListener("submit", event => {
  event.preventDefault();
  send("api/login", { method: "POST", body: new URLSearchParams(new FormData(event.target)) })
    .then(() => event.target.reset()).then(begin).catch(error => $("login-error").textContent = error.message);
});
$("find").addEventListener("submit", event => {
  event.preventDefault();
  follow("found", find, { text: event.target.elements.reference.value.trim() });
  render();
});
$("close").addEventListener("click", () => $("confirm").close());
$("dismiss").addEventListener("click", () => warn(""));
$("logout").addEventListener("click", () => send("api/logout", { method: "POST" })
  .then(() => location.reload(), error => warn(`Logging out failed, so you may still be logged in. Try again. (${error.message})`)));
document.addEventListener("click", event => {
  const act = event.target.closest("[data-act]")?.dataset.act;
  if (act) confirm(JSON.parse(act));
  const longer = feeds[event.target.closest("[data-more]")?.dataset.more];
  if (longer) {
    longer.request.limit = Math.min(10 * longer.request.limit, maxListed);
    longer.wake?.();
  }
});

begin().catch(error => error.status === 401 ? $("login").hidden = false : warn(`The gateway does not answer. Load the page again. (${error.message})`));
