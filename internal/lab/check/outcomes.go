package check

import (
	"fmt"

	"korvane.example/korvane/internal/lab/workload"
)

// earlyMs is how long before its at_ms a row may have been sent, since timers and written times are rounded.
const earlyMs = 1

// obligation is an identity that was acknowledged, or one part of it if it was shaped.
type obligation struct {
	*workload.Trade
	outcome *workload.Outcome
	saved   window // From its first sending to its first acknowledgement.
	part    int32  // From 1, or 0 if the row was not shaped.
	placed  bool   // Whether it ended in a cycle that the record has.
}

// String names the obligation as the record does.
func (ob *obligation) String() string { return nameRow(ob.outcome.Row, ob.part) }

func nameRow(row, part int32) string {
	if part > 0 {
		return fmt.Sprintf("part %d of row %d", part, row)
	}
	return fmt.Sprintf("row %d", row)
}

func sameTerms(a, b *workload.Trade) bool {
	return a.ISIN == b.ISIN && a.Quantity == b.Quantity && a.Cash == b.Cash
}

// checkOutcomes holds each row's answer against the row and its twins, and puts obligations into cycles.
func (c *rowChecker) checkOutcomes() {
	lines, identities := c.linesByRow(), c.identities
	c.obligations = make([]obligation, 0, len(lines))
	saved := make([]int32, len(lines)) // By identity: one more than its index into obligations.
	var refused []int
	for i, o := range lines {
		if o == nil || !c.checkAnswer(&c.w.Trades[i], o) {
			continue
		}
		t, at := &c.w.Trades[i], &saved[identities[i]]
		switch {
		case o.Answer == workload.Refused:
			refused = append(refused, i)
		case *at == 0:
			c.obligations = append(c.obligations, obligation{Trade: t, outcome: o, saved: window{fromMs: t.AtMs - earlyMs, toMs: o.AnsweredMs}})
			*at = int32(len(c.obligations))
		default:
			twin := &c.obligations[*at-1]
			if !sameTerms(t, twin.Trade) {
				c.broke(Obligations, "rows %d and %d conflict, but both were acknowledged", twin.outcome.Row, o.Row)
				continue
			}
			if o.Fate != twin.outcome.Fate || o.Cycle != twin.outcome.Cycle {
				c.broke(Obligations, "row %d was %s in cycle %d, but its retry, row %d, was %s in cycle %d",
					twin.outcome.Row, twin.outcome.Fate, twin.outcome.Cycle, o.Row, o.Fate, o.Cycle)
			}
			twin.saved.toMs = min(twin.saved.toMs, o.AnsweredMs)
		}
	}
	for _, i := range refused {
		switch at := saved[identities[i]]; {
		case at == 0:
			c.broke(Obligations, "row %d is good and conflicts with nothing saved, but was refused (%s)", i+1, lines[i].Reason)
		case sameTerms(&c.w.Trades[i], c.obligations[at-1].Trade):
			c.broke(Obligations, "row %d was refused (%s), but its twin, row %d, was acknowledged", i+1, lines[i].Reason, c.obligations[at-1].outcome.Row)
		case lines[i].AnsweredMs < c.obligations[at-1].saved.fromMs:
			c.broke(Obligations, "row %d was refused (%s) before row %d, with which it conflicts, was sent", i+1, lines[i].Reason, c.obligations[at-1].outcome.Row)
		}
	}
	c.divideShaped(identities)
	for i := range c.obligations {
		if c.w.Days.Dated() {
			c.placeDated(&c.obligations[i])
		} else {
			c.place(&c.obligations[i])
		}
	}
}

// checkShare finds rows that belong to another share. A twin of theirs could be there, and would go unseen.
func (c *rowChecker) checkShare() {
	share := c.w.Share
	if !share.Divided() {
		return
	}
	var id []byte
	for i := range c.w.Trades {
		t := &c.w.Trades[i]
		id = append(id[:0], c.w.TradeID(t.ID)...)
		if home := workload.ShareOf(id, share.Count); home != share.Number && c.w.Wrong(t) == "" {
			c.broke(Obligations, "row %d belongs to share %d, so it cannot be held against its retries and conflicts", i+1, home)
		}
	}
}

// linesByRow returns the line for each index into Trades, or nil.
func (c *rowChecker) linesByRow() []*workload.Outcome {
	lines := make([]*workload.Outcome, len(c.w.Trades))
	for i := range c.rec.Outcomes {
		switch o := &c.rec.Outcomes[i]; {
		case o.Row < 1 || int(o.Row) > len(lines):
			c.broke(Obligations, "there is a line for row %d, which trades.csv does not have", o.Row)
		case lines[o.Row-1] != nil:
			c.broke(Obligations, "row %d has more than one line", o.Row)
		default:
			lines[o.Row-1] = o
		}
	}
	for i, o := range lines {
		if o == nil {
			c.lacks(Obligations, "row %d has no line", i+1)
		}
	}
	return lines
}

// checkAnswer checks what can be told from one row alone, and reports whether it is a good row with an answer.
func (c *rowChecker) checkAnswer(t *workload.Trade, o *workload.Outcome) bool {
	if id := c.w.TradeID(t.ID); o.TradeID != id {
		c.broke(Obligations, "row %d is trade %q, but its line says %q", o.Row, id, o.TradeID)
	}
	wrong := c.w.Wrong(t)
	if t.BadSignature {
		wrong = "bad signature"
	}
	switch {
	case o.Answer == workload.Unanswered:
		c.lacks(Obligations, "row %d was never answered", o.Row)
	case o.Answer == workload.Refused && o.Fate != workload.NoFate:
		c.broke(Obligations, "row %d was refused, and yet %s", o.Row, o.Fate)
	case o.Answer == workload.Refused:
		return wrong == ""
	case wrong != "":
		c.broke(Obligations, "row %d was acknowledged, but should have been refused: %s", o.Row, wrong)
	case o.AnsweredMs == workload.Never || o.AnsweredMs < t.AtMs-earlyMs:
		c.broke(Obligations, "row %d was sent at %v ms, but has no time of acknowledgement after that", o.Row, t.AtMs)
		fallthrough
	default:
		return true
	}
	return false
}

// place checks the cycle in which an obligation ended, and lists it if any cycle may have left it out.
func (c *rowChecker) place(ob *obligation) {
	o := ob.outcome
	carry := int64(c.w.CarryCycles)
	due := c.due(ob.saved.toMs)
	if !o.Fate.Ended() {
		c.lacks(Obligations, "%s was acknowledged, but neither settled nor rejected", ob)
		return
	}
	if o.Cycle < c.base || o.Cycle > c.lastCycle() {
		c.broke(Obligations, "%s was %s in cycle %d, which attempts.csv does not have", ob, o.Fate, o.Cycle)
		return
	}
	// A cut can be late, so nothing but the cycle's own commit bounds what it may have taken in.
	earliest := c.number(c.firstOpenAt(ob.saved.fromMs))
	if earliest == c.base {
		earliest = 1
	}
	last := &c.cycles[o.Cycle-c.base]
	switch {
	case o.Cycle < earliest:
		c.broke(Obligations, "%s was sent at %v ms, but %s in cycle %d, which was over by %v", ob, ob.AtMs, o.Fate, o.Cycle, last.decidedMs())
	case c.w.OtherRules:
		last.afterMs = max(last.afterMs, ob.saved.fromMs)
		ob.placed = true
		return
	case last.firstTry > due:
		c.broke(Obligations, "%s was acknowledged in time for cycle %d, but %s only in cycle %d", ob, due, o.Fate, o.Cycle)
	case o.Fate == workload.Rejected && o.Cycle-carry < earliest:
		c.broke(Obligations, "%s was rejected in cycle %d, but cannot have been tried before cycle %d, and is due %d more", ob, o.Cycle, earliest, carry)
	default:
		last.afterMs = max(last.afterMs, ob.saved.fromMs)
	}

	ob.placed = true

	firstTried := max(last.firstTry, earliest)
	if o.Fate == workload.Rejected {
		due = min(due, o.Cycle-carry) // It has had all its tries.
	}
	if o.Fate == workload.Rejected || firstTried < o.Cycle {
		c.summary.LeftOut = append(c.summary.LeftOut, ob.leftOut(firstTried, due, o.Cycle))
	}
}

func (ob *obligation) leftOut(earliest, due, ended int64) leftOut {
	o := ob.outcome
	return leftOut{
		Row: o.Row, Part: ob.part, Buyer: ob.Buyer, Seller: ob.Seller, ISIN: ob.ISIN, Quantity: ob.Quantity, Cash: ob.Cash,
		Earliest: earliest, Due: due, Ended: ended,
		Rejected: o.Fate == workload.Rejected, Blamed: o.Reason == nettingBudget,
	}
}
