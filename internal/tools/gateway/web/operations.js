import { ask, h, onSubmit, show } from "./dom.js";
import { describeOutcome, drawNotice, forget, isDone, isOpen, keep, kept, notices, referenceOf } from "./notices.js";
import { listed, sections, targetOf, tradeNamedBy, viewOf } from "./sections.js";

// In milliseconds: how often a question is asked again, how long an answer may take before the page says so, and how long at all.
const refresh = 2000, maxSilence = 6000, maxCall = 60_000;
const recentCycles = 288, pageSize = 1000, maxListed = 100_000, maxFound = 20;
const $ = id => document.getElementById(id);
const feeds = {};
// sending has the references of the acts that this tab awaits an answer to, and shown is the act in the dialog.
const sending = new Set();
// account is the client account whose trades the page shows, or empty for the firm's own. The folder's lists have every account's.
const account = new URLSearchParams(location.search).get("account") ?? "";
const byAccount = ["GetFunding", "ListCancellationRequests", "ListOutcomes", "ListSides", "SearchTrades"];
let token = "", problem = "", shown;

async function send(path, options) {
  try {
    return await ask("The gateway", path, { ...options, headers: { ...options?.headers, "X-Csrf-Token": token }, patience: maxCall });
  } catch (error) {
    if (error.status === 401 && token) location.reload();
    throw error;
  }
}

const call = (method, request) =>
  send(`korvane.gateway.v1.GatewayService/${method}`, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(account && byAccount.includes(method) ? { account, ...request } : request) });

// warn is for trouble with the page itself.
function warn(text) {
  problem = text;
  render();
}

// A counterparty chooses its ids, and one of these characters would reverse the amounts after it.
const plain = text => text.replace(/\p{Bidi_Control}/gu, c => `<U+${c.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}>`);

function showPlain(id, ...children) {
  const drawn = h("div", children), texts = document.createTreeWalker(drawn, NodeFilter.SHOW_TEXT);
  while (texts.nextNode()) texts.currentNode.data = plain(texts.currentNode.data);
  show(id, [...drawn.childNodes]);
}

function render() {
  const inDialog = notice => $("confirm").open && referenceOf(notice) === referenceOf(shown);
  const all = notices().filter(notice => !inDialog(notice));
  showPlain("failure", problem && h("div.notice", h("p", problem)),
    token ? all.map(drawNotice) : all.some(n => !isDone(n, n.result)) && h("div.notice", h("p", "Something that was sent from this browser has failed, or has had no answer. Log in to see it.")));
  const { answer, trouble } = feeds.info ?? {};
  if (!answer) return show("account", trouble);
  offerAccounts(answer);
  for (const [id, draw] of Object.entries(sections)) showPlain(id, draw(feeds, { ...viewOf(answer, account), house: answer.firm }));
}

function offerAccounts({ firm, accounts = [] }) {
  const names = [...new Set(["", ...accounts, account])], select = $("holdings");
  if (JSON.stringify([...select.options].map(o => o.value)) === JSON.stringify(names)) return;
  select.replaceChildren(...names.map(name => new Option(plain(name ? `Account ${name}` : `${firm}'s own`), name, false, name === account)));
  select.hidden = names.length === 1;
}

// Without TLS a browser has six connections. The network's lists hang in an outage, and must leave some for a hold.
const waiting = [];
let places = 3;
async function inTurn(question) {
  if (places-- <= 0) await new Promise(wake => waiting.push(wake));
  return question().finally(() => {
    places++;
    waiting.shift()?.();
  });
}

// follow keeps a feed up to date until another takes its name. A question that is slow to answer is asked less often.
// The question is a method's name, or a function of the request and the last answer.
async function follow(name, question, request = {}, needsNetwork = Boolean(request.limit)) {
  const feed = feeds[name] = { request };
  const askNow = typeof question === "string" ? () => call(question, request) : () => question(request, feed.answer);
  const put = needsNetwork ? () => inTurn(askNow) : askNow;
  const update = news => {
    Object.assign(feed, news);
    render();
  };
  while (feeds[name] === feed) {
    const at = Date.now();
    if (!document.hidden) {
      const watchdog = setTimeout(update, maxSilence, { trouble: `There has been no answer for over ${maxSilence / 1000} s.` });
      update(await put().then(answer => ({ answer, at, trouble: "" }), error => ({ trouble: error.message })));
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

// pages gathers one of the folder's lists, as far as the limit.
const pages = (method, field) => async ({ limit, ...request }) => {
  const rows = [];
  let page = {}, asked = 0;
  do {
    page = await call(method, { ...request, after: page.next });
    rows.push(...page[field] ?? []);
  } while (page.next && ++asked * pageSize < limit);
  return { ...page, [field]: rows };
};

// subjects says, by their references, what has become of the trades that the first open holds, releases and cancellations name.
async function subjects() {
  const statuses = new Map();
  for (const { instruction } of ["unknown", "provisional"].flatMap(name => feeds[name].answer?.records?.filter(r => tradeNamedBy(r.instruction)).slice(0, maxFound) ?? [])) {
    const found = await call("Find", { target: tradeNamedBy(instruction), account: instruction.account }).catch(error => error.status < 500 ? {} : Promise.reject(error));
    statuses.set(instruction.reference, found.status);
  }
  return statuses;
}

const isNoReference = error => /^(UNKNOWN_REFERENCE|BAD_FIELD):/.test(error.message);
const notTaken = advice => ({ outcome: "unknown", advice: `${advice} Send it again.` });

// renewNotices learns the answers that have come since, as when the gateway has sent a hold again by itself.
async function renewNotices() {
  for (const { result, at, ...act } of notices().filter(n => isOpen(n.result) && !sending.has(referenceOf(n)))) {
    let now = await call("Find", { target: { reference: referenceOf(act) } })
      .then(found => found.record.result, error => isNoReference(error) ? notTaken("The gateway has no record of it.") : result);
    if (now.outcome === "awaiting_approval" && act.method !== "Instruct") now = notTaken("It still awaits approval.");
    // It may have been dismissed, or sent again, meanwhile.
    if (kept(act)?.at === at && JSON.stringify(now) !== JSON.stringify(result)) keep(act, now);
  }
}

// find turns to the trades if no instruction has the reference. It reads all the open ones only until it has found some.
async function find({ text }, before) {
  try {
    return await call("Find", { target: { reference: text } });
  } catch (error) {
    if (!isNoReference(error)) throw error;
  }
  const rows = listed(feeds).filter(s => [s.reference, s.counterpartyReference, s.trade.tradeId].includes(text));
  // What the page lists is shown first, and stays if the search fails, as it does while a ledger is away.
  const search = before?.search?.trades ? before.search : (feeds.info.answer.venue || !before && rows.length ? {} :
    await call("SearchTrades", { text }).catch(error => rows.length ? { trouble: error.message } : Promise.reject(error)));
  rows.push(...search.trades ?? []);
  const alleged = s => s.state === "unmatched" && !s.reference;
  const all = new Set([...before?.targets ?? [], ...rows.filter(s => !alleged(s)).map(s => JSON.stringify(targetOf(s)))]), targets = [...all].slice(0, maxFound);
  const found = await Promise.all(targets.map(target => call("Find", { target: JSON.parse(target), account })));
  return { search, targets, others: [...found.map(f => f.status).filter(Boolean), ...rows.filter(alleged)], more: all.size > maxFound || search.more };
}

async function begin() {
  ({ token } = await send("api/session"));
  $("login").hidden = true;
  $("logout").hidden = document.querySelector("main").hidden = false;
  follow("info", "GetInfo");
  const lists = { approvals: "awaiting_approval", withheld: "withheld", unknown: "unknown", provisional: "provisional", refused: "refused" };
  for (const [name, outcome] of Object.entries(lists)) follow(name, pages("ListOpen", "records"), { outcome, limit: pageSize }, false);
  follow("turnedAway", pages("ListTurnedAway", "events"), { limit: pageSize }, false);
  follow("subjects", subjects, {}, true);
  follow("notices", renewNotices, {}, true);
  follow("rejected", rejections, { limit: pageSize });
  while (!feeds.info.answer) await new Promise(wake => setTimeout(wake, 50));
  if (feeds.info.answer.venue) return;
  follow("funding", "GetFunding", { limit: pageSize });
  follow("credit", "GetCredit");
  follow("requests", "ListCancellationRequests", { limit: pageSize });
  follow("unmatched", "ListSides", { limit: pageSize });
  follow("alleged", "ListSides", { allegements: true, limit: pageSize });
}

// The reference is made once, so to press the button again after a failure repeats the same instruction.
function confirm(act) {
  for (const instruction of act.request.instructions ?? []) instruction.reference ??= `page-${crypto.randomUUID()}`;
  shown = act;
  $("question").textContent = `${act.label}?`;
  $("subject").textContent = plain(act.subject);
  $("caution").textContent = act.caution ?? "";
  $("yes").textContent = act.label;
  tell("", "", true);
  $("confirm").showModal();
  render();
}

function tell(words, tone, maySend) {
  Object.assign($("answer"), { textContent: plain(words), className: tone });
  $("yes").disabled = !maySend;
}

async function carryOut(act) {
  const wasOpen = kept(act);
  keep(act, { outcome: "unknown", advice: "No answer has come yet." });
  sending.add(referenceOf(act));
  tell("Sending…", "", false);
  // A call that is turned away says nothing of an earlier try.
  const result = await call(act.method, act.request).then(answer => answer.result ?? answer.results[0],
    error => ({ outcome: error.status < 500 && ![401, 408, 429].includes(error.status) && !(wasOpen && isOpen(wasOpen.result)) ? "refused" : "unknown", advice: error.message }));
  sending.delete(referenceOf(act));
  const seen = shown === act && $("confirm").open, done = isDone(act, result);
  if (done && seen) forget(act);
  else keep(act, result);
  if (seen) tell(describeOutcome(act, result), done ? "" : "bad", isOpen(result));
  render();
  for (const feed of Object.values(feeds)) feed.wake?.();
}

// The second click of a double click would fall on whatever the first has put under the pointer.
addEventListener("click", event => {
  if (event.detail > 1 && event.target.closest("button")) {
    event.preventDefault();
    event.stopPropagation();
  }
}, { capture: true });

onSubmit("login", form => send("api/login", { method: "POST", body: new URLSearchParams(form) })
  .then(() => $("login").reset()).then(begin).catch(error => $("login-error").textContent = error.message));
onSubmit("find", form => {
  follow("found", find, { text: form.get("reference").trim() });
  render();
});
$("holdings").addEventListener("change", ({ target: { value } }) => location.search = value && new URLSearchParams({ account: value }));
$("yes").addEventListener("click", () => carryOut(shown));
$("close").addEventListener("click", () => $("confirm").close());
$("confirm").addEventListener("close", render);
addEventListener("storage", render);
$("logout").addEventListener("click", () => send("api/logout", { method: "POST" })
  .then(() => location.reload(), error => warn(`Logging out failed, so you may still be logged in. Try again. (${error.message})`)));
document.addEventListener("click", event => {
  const { act, dismiss, more } = event.target.closest("[data-act], [data-dismiss], [data-more]")?.dataset ?? {};
  if (act) confirm(JSON.parse(act));
  if (dismiss) {
    forget(JSON.parse(dismiss));
    render();
  }
  if (more) {
    feeds[more].request.limit = Math.min(10 * feeds[more].request.limit, maxListed);
    feeds[more].wake?.();
  }
});

render();
begin().catch(error => error.status === 401 ? $("login").hidden = false : warn(`${error.message} Load the page again.`));
