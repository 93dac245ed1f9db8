import { clock, h, table } from "./dom.js";

// Amounts are decimal text, and never become numbers.
const figure = (text = "0") => text.replace(/^\d+/, whole => BigInt(whole).toLocaleString("en-US"));
const isZero = text => !/[1-9]/.test(text ?? "");
const money = (text, info) => text === "unlimited" ? text : `${figure(text)} ${info.currency}`;
const goods = ({ asset, amount }, info) => asset === "CASH" ? money(amount, info) : `${figure(amount)} of ${asset}`;
const moment = text => `${text.slice(0, 10)} ${text.slice(11, 19)} UTC`;
const sentence = (...clauses) => clauses.filter(Boolean).join(", ");

// viewOf returns what GetInfo says, as one client account sees it, or with no name as the firm does.
export const viewOf = (info, account) => ({ ...info, account: account || undefined, firm: account || (info.house ?? info.firm) });
const forAccount = (account, words) => account ? `For the account ${account}: ${words}` : words;

const price = (t, info) => t.kind === "free" ? "free of payment" : `for ${money(t.cash, info)}`;

function describeDeal(t, info) {
  const buys = t.buyer === info.firm;
  if (t.kind === "payment") return `${buys ? `Pay ${money(t.cash, info)} to ${t.seller}` : `Receive ${money(t.cash, info)} from ${t.buyer}`} with no delivery, concerning ${t.isin}`;
  const bonds = `${figure(t.quantity)} of ${t.isin}`, [take, give] = t.kind === "free" ? ["Receive", "Deliver"] : ["Buy", "Sell"];
  const deal = buys ? `${take} ${bonds} from ${t.seller}` : t.seller === info.firm ? `${give} ${bonds} to ${t.buyer}` : `${t.buyer} buys ${bonds} from ${t.seller}`;
  return `${deal} ${price(t, info)}${t.tradeId?.startsWith("redemption:") ? ", which the buyer calls a redemption" : ""}`;
}

// describeClose says what comes back. The close itself, whose parties have changed places, is only named.
function describeClose(t, info, leg) {
  if (leg === "close") return "which closes a repo";
  const pays = t.seller === info.firm, cash = `${pays ? "pay" : "receive"} ${money(t.closeCash, info)}`, bonds = pays ? "get the bonds back" : "return the bonds";
  const back = { free: `as a LOAN: ${bonds}`, payment: `as a LOAN: ${cash}` }[t.kind] ?? `as a REPO: ${bonds} and ${cash}`;
  return sentence(`${back} at ${moment(t.closeAt ?? `${t.closeDate}T00:00:00`)}`, t.closeLastDay && `the close tried until ${t.closeLastDay}`);
}

// An approver goes by these words, so they leave out no term.
function describeTrade(t, info, leg) {
  return sentence(t.isin && describeDeal(t, info), t.tolerance && `give or take ${money(t.tolerance, info)}`,
    (t.closeAt || t.closeDate) && describeClose(t, info, leg), `traded ${t.tradeDate}`,
    t.settlementDate && `to settle ${t.settlementDate}`, t.lastDay && `tried until ${t.lastDay}`, t.acceptBy && `if accepted by ${t.acceptBy}`,
    t.tradeId && !isPairID(t.tradeId) && `id ${t.tradeId}`, t.venue && `through ${t.venue}`, t.shape && `in up to ${t.shape} parts`,
    t.mayHold && "may be held");
}

// The network makes up an id for two sides that have none. It is longer than any other, and tells a person nothing.
const isPairID = id => id?.length > 64;
const describeTarget = t => sentence(t.reference, t.tradeId, t.buyer && `${t.buyer} buying from ${t.seller} on ${t.tradeDate}`);
const kinds = {
  side: describeTrade, trade: describeTrade,
  hold: t => `Hold ${describeTarget(t)}`, release: t => `Release ${describeTarget(t)}`, cancel: t => `Cancel ${describeTarget(t)}`,
  urgent: t => `Mark as urgent ${describeTarget(t)}`, notUrgent: t => `Mark as not urgent ${describeTarget(t)}`,
  mandate: (m, info) => `Let ${m.venue} send our trades, for cash of ${money(m.cash, info)} and a face amount of ${money(m.face, info)}, and after an outage up to ${m.allowance ?? 288} times that besides`,
  giveUpClose: t => `GIVE UP the close of the repo ${describeTarget(t)}: nothing is returned or repaid`,
  revokeMandate: venue => `Revoke the mandate of ${venue}`,
  transfer: (t, info) => `Transfer ${goods(t, info)} to ${t.to}`,
  margin: (r, info) => `Reserve ${goods(r, info)} as margin for ${r.beneficiary}`,
  guarantee: (r, info) => `Reserve ${goods(r, info)} as a guarantee for ${r.beneficiary}`,
  draw: (r, info) => `Draw ${goods(r, info)} ${r.part ? "of what" : "that"} ${r.member} reserved as ${r.id}`,
  releaseReservation: (r, info) => `Give up ${goods(r, info)} ${r.part ? "of what" : "that"} ${r.member} reserved as ${r.id}`,
};

// A kind with no words of its own is shown whole.
function describe({ instruction: { reference, account, ...rest }, onHold }, info) {
  const [[kind, fields]] = Object.entries(rest);
  return forAccount(account, sentence(kinds[kind]?.(fields, viewOf(info, account)) ?? `${kind} ${JSON.stringify(fields)}`, onHold && "on hold until any instructor releases it"));
}

export const describeResult = r => `${sentence(r.outcome.replace("_", " "), r.cycle && `from cycle ${r.cycle}`, r.reason)}. ${r.advice ?? ""}`;

// doneWord says what a saved instruction has done, if that is more than to be saved.
export function doneWord({ transfer, draw, margin, guarantee } = {}, result) {
  const moved = transfer ?? draw;
  return result.outcome === "saved" && (moved ? moved.asset === "CASH" ? "paid" : "delivered" : (margin ?? guarantee) && "reserved");
}

// A button holds all that it will ask and send. The dialog shows that, so a row that moves cannot turn a click into another act.
function button(info, label, subject, method, request, more) {
  return info.rights.includes(method === "Instruct" ? "instruct" : "approve") &&
    h("button", { "data-act": JSON.stringify({ label, subject, method, request, ...more }), "aria-label": `${label} ${subject}` }, label);
}

const change = (info, label, subject, target, caution) => button(info, label, subject, "Instruct", { instructions: [{ [label.toLowerCase()]: target, account: info.account }] }, { caution });

function recordButtons(record, page) {
  const info = viewOf(page, record.instruction.account);
  const { instruction, instructedBy, decidedBy, result } = record, { reference } = instruction, subject = `${reference}: ${describe(record, info)}`;
  switch (result.outcome) {
  case "closed":
    return change(info, "Cancel", subject, { reference });
  case "awaiting_approval":
    return instructedBy === info.caller ? change(info, "Cancel", subject, { reference }) :
      ["Approve", "Decline"].map(method => button(info, method, `${subject}, as ${instructedBy} instructed`, method, { reference }, { instruction }));
  case "withheld":
    return ["Release", "Cancel"].map(label => change(info, label, subject, { reference }));
  case "unknown": case "provisional":
    if (isStopped(result)) {
      return result.reason === "DECLINING" ? button(info, "Decline", subject, "Decline", { reference }) : change(info, "Cancel", subject, { reference });
    }
    return [
      button(info, "Send again", subject, "Instruct", { instructions: [instruction] }, { instruction }) ||
        decidedBy && button(info, "Send again", subject, "Approve", { reference }, { instruction }),
      instruction.release && change(info, "Hold", describeTarget(instruction.release), instruction.release),
      (result.outcome === "provisional" || !meaningOfSilence(instruction)) && !instruction.mandate && change(info, "Cancel", subject, { reference })];
  }
}

const isStopped = result => ["DECLINING", "CANCELLING", "RECALLING"].includes(result.reason);

const meaningOfSilence = ({ hold, release, cancel, urgent, notUrgent, revokeMandate }) =>
  hold && "The trade may NOT be held, and can settle." || release && "The trade may be released, and can settle, or it may still be held." ||
  cancel && "It may NOT be cancelled." || revokeMandate && "The venue may STILL have its mandate." || (urgent || notUrgent) && "The mark may not have changed.";

export const tradeNamedBy = ({ hold, release, cancel, urgent, notUrgent }) => hold ?? release ?? cancel ?? urgent ?? notUrgent;

// A result is from the last try, so the present state of the trade is told apart from it.
function explain({ instruction, result }, { subjects }) {
  const trade = !subjects.trouble && subjects.answer?.get(instruction.reference);
  const now = trade && trade.state !== "unknown" && h("strong", ` The ${trade.state === "unmatched" ? "side" : "trade"} ${trade.reference ? `${trade.reference} ` : ""}is now ${stateOf(trade)}.`);
  if (result.outcome !== "unknown") return [`When it was last sent: ${result.reason}. ${result.advice ?? ""}`, now];
  if (isStopped(result)) return "It is stopped here, and the network has yet to confirm that it never had it.";
  const hasEnded = now && !isOpen(trade) && trade.state !== "unmatched";
  return [hasEnded ? "It has had no answer." : meaningOfSilence(instruction) || "The network may have it, so do not book it anew.", now];
}

export function targetOf({ state, reference, trade: { tradeDate, buyer, seller, tradeId, venue } }) {
  if (reference && isPairID(tradeId)) return { tradeDate, buyer, seller, reference };
  return { tradeDate, buyer, seller, tradeId, venue, reference: state === "unmatched" ? reference : undefined };
}

// Nothing can be done about the close of a repo.
const isOpen = s => s.leg === "close" ? false : s.parts?.some(isOpen) ?? ["pending", "waiting", "carried"].includes(s.state);

// A shaped trade is what its parts are.
function stateOf({ state, parts }) {
  if (parts?.[0].leg) return `a repo whose open is ${parts[0].state}, and whose close is ${parts[1].state}`;
  const states = [...new Set(parts?.map(p => p.state) ?? [state])];
  return states.length > 1 ? states.map(s => `partly ${s}`).join(" and ") : states[0];
}

function statusButtons(s, info) {
  const t = s.trade, target = targetOf(s);
  const subject = `${s.reference ?? t.tradeId}: ${forAccount(info.account, describeTrade(t, info))}${s.part && !s.leg ? ", and the trade's other parts" : ""}`;
  if (s.state === "unmatched") return s.reference && change(info, "Cancel", subject, target);
  if (info.venue || !isOpen(s)) return null;
  const weHold = ["both", t.buyer === info.firm ? "buyer" : "seller"].includes(s.onHoldBy);
  const caution = `A cycle that is already cut can still settle it. ${t.settlementDate || t.lastDay ?
    "If it is held beyond its last day" : "It has no dates, so if it is held for a few cycles"}, it is rejected for good.`;
  return [weHold ? change(info, "Release", subject, target) : change(info, "Hold", subject, target, caution), change(info, "Cancel", subject, target)];
}

// A feed has the last answer to a question, when that was asked, and any trouble since.
function section(title, feed, body) {
  return [
    h("h2", title, feed.answer && h("span.aside", `as of ${clock(feed.at)} UTC`)),
    feed.trouble && h("p.bad", { role: "alert" }, `${feed.answer ? "This is old." : "This is not known."} ${feed.trouble}`),
    feed.answer ? h(feed.trouble ? "div.old" : "div", body(feed.answer)) : !feed.trouble && h("p.none", "Asking…"),
  ];
}

// More is true if rows are left out, or else the name of a feed that can be asked for them.
function list(headings, rows, more, none) {
  return [rows.length ? table(headings, rows) : !more && h("p.none", none),
    more && h("p.bad", `This shows ${rows.length}, and there are more. `, more === true ? "The API lists them." : h("button", { "data-more": more }, "Show more"))];
}

const statuses = (all = [], more, none, info) => list(["Reference", "Trade", "Why", "#Action"], all.map(s => [
  s.reference ?? (s.counterpartyReference ? `their ${s.counterpartyReference}` : s.trade.tradeId),
  sentence(describeTrade(s.trade, info, s.leg), s.part && !s.leg && `part ${s.part}`, s.state === "unmatched" && s.onHoldBy && "on hold"),
  `${sentence(s.state === "rejected" && `rejected in cycle ${s.cycle}`, s.why) || stateOf(s)}${s.reason ? ` (${s.reason})` : ""}`, statusButtons(s, info),
]), more, none);

// Feeds is given if the rows are to be explained.
function records({ records = [], next, incomplete }, name, none, info, feeds) {
  const found = list(["Reference", "Instruction", ...feeds ? ["What that means"] : [], "Given by", "#Action"], records.map(r => [
    r.instruction.reference, describe(r, info), ...feeds ? [explain(r, feeds)] : [], `${r.instructedBy}, ${moment(r.instructedAt)}`, recordButtons(r, info),
  ]), next && name, none);
  return incomplete ? [h("p", "This list may be incomplete: the gateway is looking for what a recovery has lost, or its folder is not sealed."), found] : found;
}

// listed returns every side and trade that the page shows.
export const listed = feeds => Object.values(feeds).flatMap(({ answer: a = {} }) => [a.atRisk, a.held, a.sides, a.trades]).flat().filter(Boolean);

function finding({ record, status }, page) {
  const info = viewOf(page, record.instruction.account);
  const known = status && status.state !== "unknown", given = record.instruction.side;
  return [
    h("p", describe(record, info)),
    h("p", sentence(`Given by ${record.instructedBy} at ${moment(record.instructedAt)}`, record.decidedBy && `decided by ${record.decidedBy}`)),
    h("p", h("strong", known ? `It is ${sentence(stateOf(status),
      given && given.kind !== "free" && status.trade.cash && figure(status.trade.cash) !== figure(given.cash) && `for ${money(status.trade.cash, info)} as it was matched`,
      status.state === "unmatched" && status.onHoldBy && "on hold", status.cycle && `as of cycle ${status.cycle}`, status.reason, status.why)}.` :
      `It is ${doneWord(record.instruction, record.result) ? `${doneWord(record.instruction, record.result)}.` : describeResult(record.result)}`)),
    status?.parts?.map(p => h("p", `${{ open: "The open", close: "The close" }[p.leg] ?? `Part ${p.part}`}, ${figure(p.trade.quantity)} ${price(p.trade, info)}: ${sentence(p.state, p.reason, p.why)}`)),
    h("p", recordButtons(record, info), status && statusButtons(status, info))];
}

function describeCalendar({ weekend = [], holidays = [], nextOpenDay }) {
  const closed = [...weekend, ...holidays.slice(0, 4)].join(", ");
  return closed && ` The next open day is ${nextOpenDay}. A new trade cannot name ${closed}${holidays.length > 4 ? " or later holidays" : ""}.`;
}

function needs(all = [], info) {
  const lacking = all.filter(n => !isZero(n.worst));
  if (!lacking.length) return h("p.none", "Nothing, even if no counterparty performs.");
  return table(["By", "Asset", "#You hold", "#Out", "#In", "#To fund", "#If nobody performs"], lacking.map(n => [
    n.day, n.asset === "CASH" ? info.currency : n.asset, figure(n.holds), figure(n.out), figure(n.in), h(isZero(n.short) ? "span" : "span.short", figure(n.short)), figure(n.worst),
  ]));
}

const creditLines = (c, party, verb, info) => c && [
  table([party, "#Limit", `#${verb}`, "#Of that, overdue", "#Agreed for the next cut-off", "#Left", "Last trouble"], c.lines.map(l => [
    l.counterparty, figure(l.limit), figure(l.lent), h(isZero(l.overdue) ? "span" : "span.short", figure(l.overdue)), figure(l.agreed), figure(l.left), l.note ?? "",
  ])),
  h("p.muted", `${sentence(`In ${info.currency}`, `at ${c.rate} a year`, c.pricedAt && `against the prices of ${moment(c.pricedAt)}`)}.`)];

function whatNext({ funding, rejected }) {
  const { answer, trouble, at } = funding ?? rejected;
  return h("p.lock-line", answer && !trouble ? h("strong", `The network answered at ${clock(at)} UTC. Press "Send again" for each of these.`) : "The network has not answered lately.",
    " The gateway sends only holds and revocations again by itself.");
}

const turnedAway = ({ events, next }) => [
  h("p.muted", "The gateway did not take these, so nothing was done. One leaves the list when its reference is instructed rightly."),
  list(["Reference", "Why", "Given by"], events.map(e => [e.reference, e.detail ?? "Its names could not be checked.", `${e.caller}, ${moment(e.at)}`]), next && "turnedAway", "None."),
];

const hasAny = feed => feed.trouble || feed.answer?.records.length > 0;

export const sections = {
  account: (feeds, info) => [h("strong", info.firm), info.locked && h("strong.short", "Locked: the folder has gone back, so this gateway only serves reads"), h("span.muted",
    `Today without approval: cash ${figure(info.cashToday)} of ${money(info.dailyCash, info)}, face ${figure(info.faceToday)} of ${money(info.dailyFace, info)}`),
    h("span.spacer"), h("span", `${info.caller} may ${info.rights.join(", ")}`)],
  funding: ({ funding }, info) => funding && section("To fund before the next cut-off", funding, f => [
    h("p", `The next cut-off is at ${moment(f.cutoff)}.${describeCalendar(info)}`), needs(f.needs, info), f.later && [h("h3", "On later days"), needs(f.later, info)]]),
  credit: ({ credit }, info) => (credit?.answer?.lending || credit?.answer?.borrowing) && section("Automatic credit", credit, a => [
    creditLines(a.lending, "Borrower", "Lent", info), creditLines(a.borrowing, "Lender", "Borrowed", info)]),
  failing: ({ funding }, info) => funding && section("Failing or at risk", funding, f => statuses(f.atRisk, f.moreAtRisk && "funding", "No open trade is failing.", info)),
  held: ({ funding }, info) => funding && section("Held", funding, f => statuses(f.held, f.moreHeld && "funding", "No trade is held.", info)),
  unmatched: ({ unmatched }, info) => unmatched && section("Unmatched", unmatched, a => statuses(a.sides, a.more && "unmatched", "No side of yours is unmatched.", info)),
  alleged: ({ alleged }, info) => alleged && section("Alleged against you", alleged, a => statuses(a.sides, a.more && "alleged", "No side waits for yours.", info)),
  approvals: ({ approvals }, info) => section("Awaiting approval", approvals, a => records(a, "approvals", "Nothing awaits approval.", info)),
  withheld: ({ withheld }, info) => hasAny(withheld) && section("Withheld at the gateway", withheld, a => records(a, "withheld", "Nothing is withheld.", info)),
  unknown: (feeds, info) => hasAny(feeds.unknown) && section("Not yet answered", feeds.unknown, a => [
    a.records.length > 0 && whatNext(feeds), records(a, "unknown", "All is answered.", info, feeds)]),
  provisional: (feeds, info) => hasAny(feeds.provisional) && section("Refused for now", feeds.provisional, a => records(a, "provisional", "Nothing is.", info, feeds)),
  refused: (feeds, info) => hasAny(feeds.refused) && section("Refused, newest first", feeds.refused, a => records(a, "refused", "Nothing is refused.", info, feeds)),
  turnedAway: ({ turnedAway: feed }) => (feed.trouble || feed.answer?.events.length > 0 || feed.answer?.next) && section("Refused on entry, newest first", feed, turnedAway),
  rejected: ({ rejected }, info) => section("Rejected, newest first", rejected, a => [
    h("p.muted", `From cycle ${a.since} on. These will never settle.`), statuses(a.trades, a.more && "rejected", "No trade has been rejected.", info)]),
  requests: ({ requests }, info) => requests && section("Counterparties ask to cancel", requests, a => statuses(a.trades, a.more && "requests", "No request waits for yours.", info)),
  found: ({ found }, info) => found && section(found.request.text, found, a => a.record ? finding(a, info) :
    [statuses(a.others, a.more, `No instruction of this gateway has that reference, and nor has ${info.venue ? "anything that this page lists" : "any open trade"}. A statement has the trades that have ended.`, info),
      a.search.trouble && h("p.bad", `Other open trades may have it too, but could not be searched. ${a.search.trouble}`)]),
};
