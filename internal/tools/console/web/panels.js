// Each panel is a function of what the page knows.

import { h, table, count, amount, hex, day, clock, percent, duration } from "./dom.js";
import { bars, hasGaps, timeline, step } from "./charts.js";

const none = text => h("p.none", text);
const heading = (title, ...aside) => h("h2", title, h("span.aside", aside));
const ledgers = { titlenet: "TitleNet", reserve: "ReserveLedger" };
const holding = (n, asset) => asset === "CASH" ? amount(n, asset) : `${count(n)} of ${asset}`;
const tried = c => Number(c.settled) + Number(c.carried) + Number(c.rejected);
const shareOf = c => tried(c) ? c.settled / tried(c) : undefined;
const valueShare = (c, part) => percent(Number(c[part]) / Number(c.value_due));
const hasValue = c => isCommitted(c) && Number(c.value_due) > 0;
const isCommitted = c => c.attempts.at(-1)?.verdict === "VERDICT_COMMIT";

// Only a council with its quorum can say that a cycle is not committed.
const uncommitted = ({ status }, cycle) => status.groups[0].spare >= 0 && status.committed_cycle < cycle;
const noneFinal = state => uncommitted(state, 1) ? "No cycle is final yet." : "Not known.";

function finalityOf(c) {
  const last = c.attempts.at(-1);
  if (c.final && last?.titlenet.applied_ms && last.reserve.applied_ms) return Math.max(last.titlenet.applied_ms, last.reserve.applied_ms, c.cutoff_ms + 1) - c.cutoff_ms;
}

// chosen picks the cycle whose story is told. An attempt is over in a blink, so one is shown before it ends only
// if it is taking long. That is the one which the verdict names: the ledgers may have applied more than the council has heard.
// One that is pinned may be older than those that the page follows, and is then fetched by itself.
export function chosen({ state: { status }, cycles, pinned, fetched }) {
  if (pinned) return [...cycles, fetched].find(c => c?.cycle === pinned);
  const slow = cycles.find(c => !c.final && c.cycle > status.final_cycle && Date.parse(status.at) - c.cutoff_ms > 1000);
  return slow ?? cycles.findLast(c => c.final);
}

// shortCycle picks the cycle whose shortfalls are listed. A cycle has none until it is committed.
export function shortCycle({ cycles, pinned, selected }) {
  return (selected && isCommitted(selected) ? selected : pinned ? undefined : cycles.findLast(c => c.final))?.cycle;
}

export function account({ state }) {
  const { council } = state.status;
  return [
    h("span.muted", state.status.network), h("span.spacer"),
    h("span.muted", !council ? "no authority of ours answers, so cycles may be old"
      : `as ${council.source} sees it${council.current ? "" : ", which does not keep up, so cycles may be old"}`),
    state.demo ? h("span.pill.undecided", "no login") : [h("span", state.user), h("button", { "data-logout": "" }, "Log out")],
  ];
}

export function verdict({ state: { status }, cycles, silent }) {
  if (silent) {
    return h("section.card.verdict.undecided", h("div.words", { role: "status" },
      h("p.headline", h("span.state", "not known"), `The last news is from ${clock(status.at)} UTC.`)));
  }
  const tone = status.state !== "settling" ? "bad" : status.warnings.length ? "warn" : "good";
  const next = Date.parse(status.due) - Date.parse(status.at);
  const figure = (label, value) => h("div.figure", h("strong", value ?? "–"), h("span", label));
  // While the council lacks its quorum, its figures may be too low. A zero then says nothing, and nor does the gap between two of them.
  const council = status.council?.current ? status.council : undefined, quorum = status.groups[0].spare >= 0;
  const vouched = (value, format) => quorum || value > 0 ? format(value) : undefined;
  // The headline may be the other authorities' word, and then names a later cycle than ours has told of.
  const last = cycles.findLast(c => c.final && (council || c.cycle >= status.final_cycle));
  return h(`section.card.verdict.${tone}`,
    h("div.words", { role: "status" },
      h("p.headline", h("span.state", status.state), status.headline),
      h("ul", [...status.waiting_for, ...status.warnings].map(line => h("li", line)))),
    figure(last ? `finality of cycle ${last.cycle}` : "last finality", last && finalityOf(last) && duration(finalityOf(last))),
    figure("settled in that cycle", last && count(last.settled)),
    figure("carried", council && count(council.carried)),
    figure("waiting for a date", council && count(council.waiting)),
    figure("rows waiting at intake", vouched(status.intake.waiting_rows + status.intake.reported_rows, count)),
    figure("their oldest wait", vouched(Math.round(1000 * Math.max(status.intake.oldest_wait_seconds, status.intake.reported_wait_seconds)), duration)),
    quorum && status.closed_cycle - status.committed_cycle > 1
      ? figure("cycles waiting", status.closed_cycle - status.committed_cycle)
      : figure("to the next cut-off", next > 0 ? `${Math.ceil(next / 1000)} s` : undefined));
}

export function groups({ state: { status, harmed, controls } }) {
  const control = (node, action, label) => h("button", { "data-node": node.name, "data-action": action, "aria-label": `${label} ${node.name}` }, label);
  return [status.groups.map(g => h("section.card",
    heading(g.name, `${g.signing} of ${g.nodes.length} signing`,
      h(`span.pill.${g.spare > 0 ? "commit" : g.spare ? "abort" : "risk"}`, g.spare > 0 ? `can lose ${g.spare}` : g.spare ? `lacks ${-g.spare}` : "none to spare")),
    h("div.nodes", g.nodes.map((node, i) => h(`div.node.${{ "signing": "good", "catching up": "warn", "behind": "warn", "in handover": "warn", "no vote yet": "warn" }[node.health] ?? "bad"}`,
      { "data-name": node.name, title: node.error ?? `${node.name}: block ${node.height}, cycle ${node.settled_cycle}` },
      h("strong", i), h("span.health", node.health),
      node.workers > 0 && h("div.workers", `${node.live_workers ?? 0}/${node.workers} workers`),
      harmed && h("div.controls", harmed.includes(node.name) ? control(node, "restore", "bring back") : [control(node, "kill", "kill"), control(node, "cut", "cut")])))))),
  controls && h("p.hint", harmed ? "Kill a node or cut its links, and watch. With fewer than a quorum, cycles wait; bring one back, and they all settle."
    : "When the demo has told its story, it restarts all 15 nodes, and this page is red for some seconds. Then you can kill nodes and cut them off here.")];
}

export function finality({ state, cycles, selected }, width) {
  const done = cycles.filter(c => c.final), times = done.map(finalityOf).filter(Boolean).sort((a, b) => a - b);
  if (!times.length) return [heading("Cut-off to finality"), none(done.length ? "This authority has no times for these cycles." : noneFinal(state))];
  const untimed = done.length - times.length, most = times.at(-1);
  // Cycles go untimed in trouble, so they may be the slowest. A figure allows for their having taken any time.
  const rank = share => {
    const place = Math.ceil(share * done.length) - 1, [least, greatest] = [times[place - untimed], times[place]].map(ms => ms && duration(ms));
    return !greatest ? least ? `at least ${least}` : "not known" : !least ? `at most ${greatest}` : least === greatest ? least : `${least} to ${greatest}`;
  };
  // After an outage, only a logarithmic scale still shows the ordinary cycles.
  const wide = most > 20 * times[0], low = Math.ceil(Math.log10(times[0])) - 1, high = Math.ceil(Math.log10(most)), gap = step(most, 4);
  const ticks = wide ? Array.from({ length: high - low + 1 }, (_, i) => 10 ** (low + i)) : Array.from({ length: Math.ceil(most / gap) + 1 }, (_, i) => i * gap);
  return [heading("Cut-off to finality", `median ${rank(0.5)} · p99 ${rank(0.99)}`, h("span.legend",
    done.some(c => c.attempts.length > 1) && h("span.retried", "several attempts"), untimed > 0 && h("span.untimed", `${untimed} of ${done.length} not timed`))), bars({
    width, ticks, format: duration, selected: selected?.cycle,
    scale: ms => wide ? (Math.log10(ms) - low) / (high - low) : ms / ticks.at(-1),
    points: done.map(c => !finalityOf(c) ? { cycle: c.cycle, value: ticks.at(-1), kind: "untimed", label: "not timed" }
      : { cycle: c.cycle, value: finalityOf(c), kind: c.attempts.length > 1 ? "retried" : "lock", label: duration(finalityOf(c)) }),
  })];
}

export function share({ state, cycles, selected }, width) {
  const done = cycles.filter(c => c.final), shares = done.map(shareOf).filter(s => s !== undefined);
  if (!shares.length) return [heading("Share settled"), none(done.length ? `No obligation was tried in cycles ${done[0].cycle} to ${done.at(-1).cycle}.` : noneFinal(state))];
  const sum = field => done.reduce((total, c) => total + Number(c[field]), 0);
  return [heading("Share settled", `${count(sum("settled"))} settled · ${count(sum("rejected"))} rejected · least ${percent(Math.min(...shares))}`), bars({
    width, ticks: [0, 0.25, 0.5, 0.75, 1], scale: s => s, format: s => `${s * 100}%`, selected: selected?.cycle,
    points: done.map(c => ({ cycle: c.cycle, value: shareOf(c), kind: "commit", label: tried(c) ? `${percent(shareOf(c))} of ${count(tried(c))}` : "empty" })),
  })];
}

export function story({ selected: c, pinned, fetched, state }, width) {
  const unpin = pinned && h("button", { "data-cycle": "" }, "Follow the latest");
  if (!c && pinned) return [heading(`Cycle ${pinned}`, unpin), none(fetched?.error ?? "Asking…")];
  if (!c) return [heading("Timeline"), none(noneFinal(state))];
  const current = state.status.council?.current;
  const outcome = finalityOf(c) ? `final after ${duration(finalityOf(c))}` : c.final ? "final" : current ? "under way" : "under way when last seen";
  return [
    heading(`Cycle ${c.cycle}`, `cut-off ${day(c.cutoff_ms)} ${clock(c.cutoff_ms)} UTC · ${outcome}`, unpin),
    hasValue(c) && h("p.muted", `Of ${amount(c.value_due, "CASH")} due it settled ${amount(c.value_settled, "CASH")}. Members' funds allowed at most ${amount(c.value_bound, "CASH")}.`),
    hasGaps(c) && none("Some times and signers are not known. An authority has those that it saw as they happened, for its last 2,016 cycles."),
    timeline(c, Math.max(width, 480), current ? Date.parse(state.status.at) : 0),
  ];
}

export function list({ state, listed: cycles, selected, resting }) {
  return [heading("Cycles", resting ? "held still while you are here" : `the last ${cycles.length}`), table(["Cycle", "Cut-off", "#Finality", "#Attempts", "#Settled", "#Excluded", "#Value", "#At most"], cycles.toReversed().map(c => [
    { "data-cycle": c.cycle, "aria-current": c.cycle === selected?.cycle }, h("button.link", c.cycle), clock(c.cutoff_ms),
    finalityOf(c) ? duration(finalityOf(c)) : c.final ? "–" : state.status.council?.current ? "waiting" : "not known",
    c.attempts.length, isCommitted(c) ? count(c.settled) : "", isCommitted(c) ? count(tried(c) - c.settled) : "",
    hasValue(c) ? valueShare(c, "value_settled") : "", hasValue(c) ? valueShare(c, "value_bound") : "",
  ]))];
}

export function shortfalls(page) {
  const cycle = shortCycle(page), s = page.shortfalls, title = `Shortfalls in cycle ${cycle}`;
  if (!cycle) return [heading("Shortfalls"), none(!page.pinned ? "No cycle is known to have settled."
    : uncommitted(page.state, page.pinned) ? `Not known until cycle ${page.pinned} is committed.` : "Not known.")];
  if (!s?.accounts?.length) return [heading(title), none(s ? s.error ?? "Nobody was short." : "Asking…")];
  const lacked = a => [amount(a.lacked, a.asset), Number(a.lacked_cycle) > 0 && a.lacked_cycle !== cycle && h("div.muted", `in cycle ${a.lacked_cycle}`)];
  return [
    heading(title, `${count(s.total)} ${s.total === "1" ? "account" : "accounts"}`),
    s.accounts.length < s.total && h("p.lock-line.muted", `These are the ${s.accounts.length} that held back the most obligations.`),
    table(["Member", "Asset", "Cause", "#Most for one trade", "#Carried", "#Rejected"],
      s.accounts.map(a => [a.member, a.asset, a.knock_on ? "knock-on" : "root cause", lacked(a), count(a.carried), count(a.rejected)])),
    h("p.footnote", "One trade's figure leaves out the member's other trades and what it was to receive, so it is not what to deposit."),
  ];
}

export function unfunded({ state }) {
  const u = state.exposure?.unfunded;
  if (!u) return [heading("To deposit"), none(!state.exposure_current ? "Not known." : uncommitted(state, 1) ? "No cycle has settled yet." : "Counting…")];
  const total = Number(u.total), behind = state.status.committed_cycle - u.cycle;
  return [
    heading(`To deposit after cycle ${u.cycle}`, total > 0 && `${count(total)} ${total === 1 ? "account" : "accounts"}`,
      (!state.exposure_current || behind > 1) && h("span.pill.risk", "may be old")),
    u.accounts.length < total && h("p.lock-line.muted", "These lack the most cash, and the most units of a security."),
    total ? table(["Member", "Asset", "#Must deposit"], u.accounts.map(a => [a.member, a.asset, amount(a.short, a.asset)])) : none("No member needs to deposit anything."),
    h("p.footnote", "For all the trades that this cycle carried to settle, if every counterparty performs. Later trades and deposits count from the next cycle."),
  ];
}

// lastKnown heads a panel of locks or motions that is not current.
const lastKnown = state => none(`Not known.${state.exposure ? ` It was last known at ${clock(state.exposure_at)} UTC.` : ""}`);

function lock(l) {
  const verdict = { VERDICT_COMMIT: "commit", VERDICT_ABORT: "abort" }[l.verdict], unreported = verdict && ` That ledger has yet to report the ${verdict}.`;
  if (!l.attempt) return h("p.lock-line", h("span.pill.undecided", "not known"), `${ledgers[l.ledger]}, cycle ${l.cycle}: this authority has restarted since the verdict, and no longer has the legs.`, unreported);
  return h("p.lock-line", h(`span.pill.${{ locked: "commit", refused: "abort" }[l.state] ?? "risk"}`, l.state),
    `${ledgers[l.ledger]}, cycle ${l.cycle}, attempt ${l.attempt}: ${count(l.legs)} legs`, l.cash !== "0" && `, ${amount(l.cash, "CASH")} in cash`, ".", unreported,
    l.debits.length > 0 && ` The legs include ${l.debits.map(d => `${d.member}'s ${holding(d.amount, d.asset)}`).join(", ")}.`);
}

export function exposure({ state }) {
  const { exposure: e, exposure_current: current, status: { council } } = state, title = "Open locks and reservations";
  if (!e) return [heading(title), lastKnown(state)];
  const age = council?.lock_age_seconds * 1000, partial = e.sampled || current && e.reservations.length < council.reservations;
  return [
    heading(title, current && `${count(council.reservations)} held · ${amount(e.reserved_cash, "CASH")} in cash`),
    !current && lastKnown(state),
    e.locks.map(lock),
    current && h("p.lock-line.muted", age ? `The oldest lock that a ledger may hold is ${council.lock_age_is_bound ? "at most " : ""}${duration(age)} old.` : e.locks.length ? "" : "Nothing is locked for a cycle."),
    partial && h("p.lock-line.muted", `These are only the ${e.reservations.length} largest reservations${e.sampled ? " of a sample" : ""}, with cash first.`),
    e.reservations.length ? table(["Member", "For", "Id", "Asset", "#Amount", "#Since"],
      e.reservations.map(r => [r.member, r.beneficiary, r.id, r.asset, amount(r.amount, r.asset), r.since_cycle])) : current && none("No reservation is held."),
  ];
}

const lapse = m => m.lapses_ms ? `${new Date(m.lapses_ms).toISOString().slice(0, 16).replace("T", " ")} UTC` : "when that cycle is cut";
const maxMotionLife = 30 * 24 * 60 * 60 * 1000;
const repairRisk = m => m.lapses_ms > Date.now() + maxMotionLife ? "A repair of the schedule can make it lapse at once. " : "";

function approvals({ approvals: given }) {
  if (given.length >= 5) return [h("span.pill.commit", "passed"), h("span.muted", `Approved by authorities ${given.join(", ")}. It waits for a cut.`)];
  return [h("span.pill.risk", `${given.length} of 5 approvals`), h("span.muted", `Yet to approve: authorities ${[0, 1, 2, 3, 4, 5, 6].filter(i => !given.includes(i)).join(", ")}`)];
}

export function governance({ state }) {
  const { exposure: e, exposure_current: current } = state;
  return [heading("Pending governance", e?.motions.length > 0 && `${e.motions.length} open`), !current && lastKnown(state), !e?.motions.length ? current && none("No motion is open.") : h("div", e.motions.map(m => h("div.motion",
    h("h3", approvals(m)),
    h("code", hex(m.digest)),
    h("ul", m.changes.map(change => h("li", change))),
    h("p.muted", `Moved by authority/${m.mover}, and lapses ${lapse(m)}. ${repairRisk(m)}`, m.note && h("q", m.note)))))];
}

export const hasEnded = f => ["STATE_SETTLED", "STATE_REJECTED", "STATE_FORGOTTEN"].includes(f.state) || f.state === "STATE_SHAPED" && f.parts.every(p => hasEnded(p.status));

export function found({ found: f }) {
  if (!f) return null;
  if (f.error) return h("p.bad", f.error);
  return [f.side ? side(f.side) : trade(f.status), h("p.muted", f.trimmed && "That is for the identity without the spaces at its ends. ", `By ${f.source}, `,
    h("span", { "aria-live": "off" }, `at ${clock(f.at)} UTC.`), !f.current && !hasEnded(f.status) && " It does not keep up with the council, so this may be old.")];
}

function side(s) {
  if (s.state === "STATE_UNSPECIFIED") return h("p.bad", s.refusal.message);
  return h("p", s.state === "STATE_UNKNOWN" ? "No side without a trade id has that reference, between those parties on that date. One with a trade id is found only by that id." : `That side is ${s.state.slice(6).toLowerCase()}.`);
}

function trade(f) {
  if (f.state === "STATE_UNSPECIFIED") return h("p.bad", f.refusal.message);
  if (f.state !== "STATE_SHAPED") return h("div", obligation(f), matching(f));
  const closes = Number(f.parts[0]?.close_ms ?? 0);
  return h("div", closes ? h("p", h("span.pill.undecided", "repo"), ` Its close falls due at ${new Date(closes).toISOString()}, if its open has settled.`)
    : h("p", h("span.pill.undecided", "shaped"), ` Divided into ${f.parts.length} parts, each of which settles or fails by itself.`),
    f.parts.map((p, i) => obligation(p.status, `${closes ? ["The open", "The close"][i] : `Part ${i + 1}`}, ${p.quantity} units ${Number(p.cash ?? 0) ? `for ${amount(p.cash, "CASH")}` : "free of payment"}: `)), matching(f));
}

// matching says what the parties have sent alone: their sides, and their requests to cancel.
function matching(f) {
  const terms = ["isin", "quantity", "cash", "shape", "settlement_date", "last_day", "accept_by_ms", "may_hold", "kind", "close_last_day", "close_ms", "close_cash"].filter((_, bit) => f.sides_differ >> bit & 1);
  const sentences = [
    f.matched && "It was matched from the parties' own sides.",
    { PARTY_BUYER: "The buyer's side waits for the seller's.", PARTY_SELLER: "The seller's side waits for the buyer's.",
      PARTY_BOTH: `Both parties' sides wait, and differ in: ${terms.join(", ")}.` }[f.unmatched_sides],
    { PARTY_BUYER: "The buyer has asked to cancel it.", PARTY_SELLER: "The seller has asked to cancel it.",
      PARTY_BOTH: "Both parties have asked to cancel it." }[f.cancellation_requested_by],
  ].filter(Boolean);
  return h("p", sentences.join(" "));
}

const parties = { PARTY_BUYER: "the buyer", PARTY_SELLER: "the seller", PARTY_BOTH: "both parties" };

// holds says who holds a trade now, or else who held it in the cycle that its status names.
function holds(f) {
  if (parties[f.on_hold_by]) return `It is on hold by ${parties[f.on_hold_by]}. `;
  return parties[f.held_by] ? `It was then held by ${parties[f.held_by]}. ` : "";
}

// obligation says what became of an unshaped trade, or of one part of a shaped one.
function obligation(f, label = "") {
  const link = n => h("button.link", { "data-cycle": n }, `cycle ${n}`), short = f.shortfall;
  const [tone, ...words] = {
    STATE_UNKNOWN: ["undecided", "No obligation is saved under that identity."],
    STATE_FORGOTTEN: ["undecided", "That trade date is no longer remembered. If the trade was saved, it is among its parties' outcomes of that time."],
    STATE_PENDING: ["risk", "Saved for ", link(f.first_cycle), ", which has no verdict yet."],
    STATE_WAITING: ["undecided", "Saved for ", link(f.first_cycle), `, and waiting for its settlement date. Its last day is ${f.last_day}.`],
    STATE_CARRIED: f.last_day ? ["risk", "Saved for ", link(f.first_cycle), ", and failing, for the same reason since ", link(f.cycle), `. Its last day is ${f.last_day}.`]
      : ["risk", "Saved for ", link(f.first_cycle), ", and last excluded from ", link(f.cycle), "."],
    STATE_SETTLED: ["commit", "Saved for ", link(f.first_cycle), ", and settled in ", link(f.cycle), "."],
    STATE_REJECTED: ["abort", "Saved for ", link(f.first_cycle), ", and rejected in ", link(f.cycle), "."],
  }[f.state];
  return h("p", label, h(`span.pill.${tone}`, f.state.slice(6).toLowerCase()), " ", words, " ",
    holds(f), short ? `In cycle ${f.cycle}, ${short.member} lacked ${holding(short.lacked, short.asset)}${short.knock_on ? ", only because others did not pay or deliver to it" : ""}.` : f.refusal?.message || f.refusal?.reason);
}
