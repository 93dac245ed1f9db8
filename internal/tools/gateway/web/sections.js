import { clock, h, table } from "./dom.js";

// Amounts are decimal text, and never become numbers.
const figure = (text = "0") => text.replace(/^\d+/, whole => BigInt(whole).toLocaleString("en-US"));
const isZero = text => !/[1-9]/.test(text ?? "");
const money = (text, info) => text === "unlimited" ? text : `${figure(text)} ${info.currency}`;
const goods = ({ asset, amount }, info) => asset === "CASH" ? money(amount, info) : `${figure(amount)} of ${asset}`;
const moment = text => `${text.slice(0, 10)} ${text.slice(11, 19)} UTC`;
const sentence = (...clauses) => clauses.filter(Boolean).join(", ");

// An approver goes by these words, so they leave out no term.
function describeTrade(t, info) {
  const bonds = `${figure(t.quantity)} of ${t.isin}`;
  const deal = t.buyer === info.firm ? `Buy ${bonds} from ${t.seller}` : t.seller === info.firm ? `Sell ${bonds} to ${t.buyer}` : `${t.buyer} buys ${bonds} from ${t.seller}`;
  const other = { free: () => `${t.seller} delivers ${bonds} to ${t.buyer}, FREE OF PAYMENT`, payment: () => `${t.buyer} pays ${money(t.cash, info)} to ${t.seller}, WITH NO DELIVERY of ${t.isin}` }[t.kind];
  return sentence(other ? other() : t.isin && `${deal} for ${money(t.cash, info)}`, t.tolerance && `give or take ${money(t.tolerance, info)}`, `traded ${t.tradeDate}`,
    t.settlementDate && `to settle ${t.settlementDate}`, t.lastDay && `tried until ${t.lastDay}`, t.acceptBy && `if accepted by ${t.acceptBy}`,
    t.closeDate && `as a REPO that ${t.seller} buys back for ${money(t.closeCash, info)} on ${t.closeDate}`, t.closeTime && `closing from ${t.closeTime} UTC`,
    t.closeLastDay && `close tried until ${t.closeLastDay}`, t.kind === "repo-open" && "a repo's open", t.kind === "repo-close" && "a repo's close",
    t.tradeId?.length <= 64 && `id ${t.tradeId}`, t.venue && `through ${t.venue}`, t.shape && `in up to ${t.shape} parts`,
    t.mayHold && "may be held", t.hold && "on hold");
}

const describeTarget = t => sentence(t.reference, t.tradeId, t.buyer && `${t.buyer} buying from ${t.seller} on ${t.tradeDate}`);
const kinds = {
  side: describeTrade, trade: describeTrade,
  hold: t => `Hold ${describeTarget(t)}`, release: t => `Release ${describeTarget(t)}`, cancel: t => `Cancel ${describeTarget(t)}`,
  cancelClose: t => `GIVE UP THE CLOSE of the repo ${describeTarget(t)}, so that each party keeps what it received`,
  urgent: t => `Mark as urgent ${describeTarget(t)}`, notUrgent: t => `Mark as not urgent ${describeTarget(t)}`,
  mandate: (m, info) => `Let ${m.venue} send our trades, for cash of ${money(m.cash, info)} and a face amount of ${money(m.face, info)}`,
  revokeMandate: venue => `Revoke the mandate of ${venue}`,
  transfer: (t, info) => `Transfer ${goods(t, info)} to ${t.to}`,
  margin: (r, info) => `Reserve ${goods(r, info)} as margin for ${r.beneficiary}`,
  guarantee: (r, info) => `Reserve ${goods(r, info)} as a guarantee for ${r.beneficiary}`,
  draw: (r, info) => `Draw ${goods(r, info)} that ${r.member} reserved as ${r.id}`,
  releaseReservation: (r, info) => `Give up ${goods(r, info)} that ${r.member} reserved as ${r.id}`,
};

// A kind with no words of its own is shown whole.
function describe({ reference, ...rest }, info) {
  const [[kind, fields]] = Object.entries(rest);
  return kinds[kind]?.(fields, info) ?? `${kind} ${JSON.stringify(fields)}`;
}

export const describeResult = r => `${sentence(r.outcome.replace("_", " "), r.cycle && `from cycle ${r.cycle}`, r.reason)}. ${r.advice ?? ""}`;

// A button holds all that it will ask and send. The dialog shows that, so a row that moves cannot turn a click into another act.
function button(info, label, subject, method, request) {
  return info.rights.includes(method === "Instruct" ? "instruct" : "approve") &&
    h("button", { "data-act": JSON.stringify({ label, subject, method, request }), "aria-label": `${label} ${subject}` }, label);
}

const change = (info, label, subject, target) => button(info, label, subject, "Instruct", { instructions: [{ [label.toLowerCase()]: target }] });

function recordButtons({ instruction, instructedBy, result }, info) {
  const { reference } = instruction, subject = `${reference}: ${describe(instruction, info)}`;
  switch (result.outcome) {
  case "awaiting_approval":
    return instructedBy === info.caller ? change(info, "Cancel", subject, { reference }) :
      ["Approve", "Decline"].map(method => button(info, method, `${subject}, as ${instructedBy} instructed`, method, { reference }));
  case "withheld":
    return ["Release", "Cancel"].map(label => change(info, label, subject, { reference }));
  case "unknown": case "provisional":
    return button(info, "Send again", subject, "Instruct", { instructions: [instruction] });
  }
}

function statusButtons(s, info) {
  const { tradeDate, buyer, seller, tradeId, venue } = s.trade, target = { tradeDate, buyer, seller, tradeId, venue };
  const subject = `${s.reference ?? tradeId}: ${describeTrade(s.trade, info)}${s.part ? ", and the trade's other parts" : ""}`;
  if (s.state === "unmatched") return s.reference && change(info, "Cancel", subject, { ...target, reference: s.reference });
  if (info.venue || !["pending", "waiting", "carried", "shaped"].includes(s.state)) return null;
  const weHold = ["both", buyer === info.firm ? "buyer" : "seller"].includes(s.onHoldBy);
  return [weHold ? "Release" : "Hold", "Cancel"].map(label => change(info, label, subject, target));
}

// A feed has the last answer to a question, when that was asked, and any trouble since.
function section(title, feed, body) {
  return [
    h("h2", title, feed.answer && h("span.aside", `as of ${clock(feed.at)} UTC`)),
    feed.trouble && h("p.bad", { role: "alert" }, `${feed.answer ? "This is old." : "This is not known."} ${feed.trouble}`),
    feed.answer ? h(feed.trouble ? "div.old" : "div", body(feed.answer)) : !feed.trouble && h("p.none", "Asking…"),
  ];
}

function list(headings, rows, more, none) {
  return [rows.length ? table(headings, rows) : !more && h("p.none", none), more && h("p.bad", `This shows ${rows.length}, and there may be more. The API lists them.`)];
}

const statuses = (all = [], more, none, info) => list(["Reference", "Trade", "Why", "#Action"], all.map(s => [
  s.reference ?? (s.counterpartyReference ? `their ${s.counterpartyReference}` : s.trade.tradeId),
  sentence(describeTrade(s.trade, info), s.part && `part ${s.part}`), `${s.why ?? s.state}${s.reason ? ` (${s.reason})` : ""}`, statusButtons(s, info),
]), more, none);

const records = ({ records = [], next }, none, info) => list(["Reference", "Instruction", "Given by", "#Action"], records.map(r => [
  r.instruction.reference, describe(r.instruction, info), `${r.instructedBy}, ${moment(r.instructedAt)}`, recordButtons(r, info),
]), next, none);

function needs(all = [], info) {
  const lacking = all.filter(n => !isZero(n.worst));
  if (!lacking.length) return h("p.none", "Nothing, even if no counterparty performs.");
  return table(["By", "Asset", "#You hold", "#Out", "#In", "#To fund", "#If nobody performs"], lacking.map(n => [
    n.day, n.asset === "CASH" ? info.currency : n.asset, figure(n.holds), figure(n.out), figure(n.in), h(isZero(n.short) ? "span" : "span.short", figure(n.short)), figure(n.worst),
  ]));
}

const hasAny = feed => feed.trouble || feed.answer?.records;

export const sections = {
  account: (feeds, info) => [h("strong", info.firm), h("span.muted",
    `Today without approval: cash ${figure(info.cashToday)} of ${money(info.dailyCash, info)}, face ${figure(info.faceToday)} of ${money(info.dailyFace, info)}`),
    h("span.spacer"), h("span", `${info.caller} may ${info.rights.join(", ")}`)],
  funding: ({ funding }, info) => funding && section("To fund before the next cut-off", funding, f => [
    h("p", `The next cut-off is at ${moment(f.cutoff)}.`), needs(f.needs, info), f.later && [h("h3", "On later days"), needs(f.later, info)]]),
  failing: ({ funding }, info) => funding && section("Failing or at risk", funding, f => statuses(f.atRisk, f.moreAtRisk, "Nothing is failing.", info)),
  held: ({ funding }, info) => funding && section("Held", funding, f => statuses(f.held, f.moreHeld, "No trade is held.", info)),
  unmatched: ({ unmatched }, info) => unmatched && section("Unmatched", unmatched, a => statuses(a.sides, a.more, "No side of yours is unmatched.", info)),
  alleged: ({ alleged }, info) => alleged && section("Alleged against you", alleged, a => statuses(a.sides, a.more, "No side waits for yours.", info)),
  approvals: ({ approvals }, info) => section("Awaiting approval", approvals, a => records(a, "Nothing awaits approval.", info)),
  withheld: ({ withheld }, info) => hasAny(withheld) && section("Withheld at the gateway", withheld, a => records(a, "Nothing is withheld.", info)),
  unknown: ({ unknown }, info) => hasAny(unknown) && section("Sent, and not yet answered", unknown, a => records(a, "All is answered.", info)),
  found: ({ found }, info) => found && section(found.request.target.reference, found, ({ record, status }) => [
    h("p", describe(record.instruction, info)),
    h("p", sentence(`Given by ${record.instructedBy} at ${moment(record.instructedAt)}`, record.decidedBy && `decided by ${record.decidedBy}`)),
    h("p", h("strong", status && status.state !== "unknown" ? `It is ${sentence(status.state, status.cycle && `as of cycle ${status.cycle}`, status.reason, status.why)}.` : `It is ${describeResult(record.result)}`)),
    status?.parts?.map(p => h("p", `Part ${p.part}, ${figure(p.trade.quantity)} for ${money(p.trade.cash, info)}: ${sentence(p.state, p.reason, p.why)}`)),
    h("p", recordButtons(record, info), status && statusButtons(status, info))]),
};
