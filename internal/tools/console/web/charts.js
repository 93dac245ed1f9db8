import { h, duration, hex, count } from "./dom.js";

// step returns a round number that divides a range into about so many parts.
export function step(range, parts) {
  const rough = range / parts, power = 10 ** Math.floor(Math.log10(rough));
  return power * [1, 2, 5, 10].find(m => m * power >= rough);
}

// bars draws one for each cycle. A point is {cycle, value, kind, label}, and has no bar if its value is not known.
export function bars({ width, points, ticks, scale, format, selected }) {
  const height = 150, left = 52, top = 8, bottom = height - 20;
  const slot = (width - left) / Math.max(points.length, 36), gap = slot > 5 ? 2 : slot > 2.5 ? 0.6 : 0;
  const y = value => bottom - scale(value) * (bottom - top);
  const every = step(Math.max(points.length, 36), width / 110);
  return h("svg", { viewBox: `0 0 ${width} ${height}`, height, role: "img" },
    ticks.map(tick => [
      h("line.grid", { x1: left, x2: width, y1: y(tick), y2: y(tick) }),
      h("text.end", { x: left - 8, y: y(tick) + 4 }, format(tick))]),
    points.map(({ cycle, value, kind, label }, i) => {
      const x = left + i * slot, tall = value === undefined ? 0 : Math.max(bottom - y(value), 1.5);
      return h(`g.bar.${kind}${cycle === selected ? ".selected" : ""}`, { "data-cycle": cycle },
        h("title", `Cycle ${cycle}: ${label}`),
        h("rect.slot", { x, y: 0, width: slot, height: bottom }),
        h("rect.value", { x: x + gap / 2, y: bottom - tall, width: slot - gap, height: tall }),
        cycle % every === 0 && x < width - 14 && h("text.middle", { x: x + slot / 2, y: height - 4 }, cycle));
    }));
}

// signers shows which of a group signed.
export function signers(list, size) {
  return h("span.signers", { role: "img", "aria-label": list.length ? `Signed by ${list.join(", ")}` : "No signer is known" },
    Array.from({ length: size }, (_, i) => h(list.includes(i) ? "b.signed" : "b", i)));
}

// hasGaps says that a step has ended at a time which the authority did not see.
export function hasGaps({ attempts }) {
  return attempts.some(a => {
    const decided = ["VERDICT_COMMIT", "VERDICT_ABORT"].includes(a.verdict);
    const unseen = l => !l.answered_ms && !l.awaits_answer || decided && !l.applied_ms && !l.awaits_applied;
    return !a.proposed_ms || decided && !a.decided_ms || unseen(a.titlenet) || unseen(a.reserve);
  });
}

// timeline draws a cycle from its cut-off: for each attempt, a lane for the council and one for each ledger.
// A time of 0 may be one that the authority did not see, so a step runs up to now only if the authority says that it waits for it.
// Now is 0 if the authority's word may be old.
export function timeline(cycle, width, now) {
  const start = cycle.cutoff_ms, left = 112, right = width - 156;
  const known = cycle.attempts.flatMap(a => [a.proposed_ms, a.decided_ms, a.titlenet.applied_ms, a.reserve.applied_ms]);
  const end = Math.max(start + 1, ...known, cycle.final ? 0 : now), x = at => left + Math.max(at - start, 0) / (end - start) * (right - left);
  const gap = step(end - start, (right - left) / 90), ticks = Array.from({ length: Math.floor((end - start) / gap) + 1 }, (_, i) => i * gap);

  const span = (kind, from, to, label, awaited) => {
    const until = to || (awaited && now && !cycle.final ? end : 0);
    if (!from || !until) return null;
    const length = Math.max(x(until) - x(from) - 1, 2), took = duration(Math.max(until - from, 0));
    const text = `${label} ${took}${to ? "" : " so far"}`, fitting = [text, took].find(t => length > t.length * 6.2 + 10);
    return h(`g.span.${kind}${to ? "" : ".waiting"}`, h("title", text),
      h("rect", { x: x(from), y: 3, width: length, height: 20, rx: 4 }),
      fitting && h("text", { x: x(from) + 7, y: 17 }, fitting));
  };
  const lane = (name, spans, signed) => h("div.lane",
    h("svg", { viewBox: `0 0 ${right + 8} 26`, width: right + 8, height: 26 },
      ticks.map(t => h("line.grid", { x1: x(start + t), x2: x(start + t), y1: 0, y2: 26 })), h("text.name", { x: 0, y: 17 }, name), spans),
    signed);

  return [
    h("div.lane", h("svg", { viewBox: `0 0 ${right + 30} 18`, width: right + 30, height: 18 },
      ticks.map(t => h("text.middle", { x: x(start + t), y: 12 }, t ? "+" + duration(t) : "cut-off"))), h("span.muted", "signed by")),
    cycle.attempts.map((a, i) => {
      const verdict = { VERDICT_COMMIT: "commit", VERDICT_ABORT: "abort" }[a.verdict] ?? "undecided";
      const answered = a.titlenet.answered_ms && a.reserve.answered_ms && Math.max(a.titlenet.answered_ms, a.reserve.answered_ms);
      const ledger = (name, l) => lane(name, [
        span("lock", a.proposed_ms, l.answered_ms, "lock", l.awaits_answer),
        l.answered_ms && span(verdict, a.decided_ms && Math.max(a.decided_ms, l.answered_ms), l.applied_ms, verdict === "abort" ? "unlock" : "apply", l.awaits_applied),
      ].filter(Boolean), signers(l.signers, 4));
      return h("div.attempt",
        h("h3", `Attempt ${i + 1}`, h(`span.pill.${verdict}`, a.cause ? `${verdict}: ${a.cause}` : verdict),
          h("span.muted", `${count(a.legs)} legs · digest `, h("code", hex(a.digest).slice(0, 10)),
            a.signers.length > 0 && ` · certificate signed by authorities ${a.signers.join(", ")}`)),
        lane("Council", [
          i === 0 && cycle.cut_ms > 0 && [span("cut", start, cycle.cut_ms, "cut"), span("net", cycle.cut_ms, a.proposed_ms, "wait and net")],
          span("decide", a.cause !== "deadline" && answered, a.decided_ms, "decide", verdict === "undecided"),
          a.cause === "deadline" && span("cut", a.proposed_ms, a.decided_ms, "waited"),
        ], signers(a.signers, 7)),
        ledger("TitleNet", a.titlenet), ledger("ReserveLedger", a.reserve));
    }),
    h("p.legend", [["cut", "cut"], ["net", "wait for a halt or earlier cycles, and net"], ["lock", "lock"], ["decide", "decide"], ["commit", "apply"], ["abort", "unlock"]]
      .map(([kind, name]) => h(`span.${kind}`, name))),
  ];
}
