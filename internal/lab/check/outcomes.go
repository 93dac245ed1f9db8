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
}

// String names the obligation as the record does.
func (ob *obligation) String() string {
	if ob.part > 0 {
		return fmt.Sprintf("part %d of row %d", ob.part, ob.outcome.Row)
	}
	return fmt.Sprintf("row %d", ob.outcome.Row)
}

func sameTerms(a, b *workload.Trade) bool {
	return a.ISIN == b.ISIN && a.Quantity == b.Quantity && a.Cash == b.Cash
}

// checkOutcomes holds each row's answer against the row and its twins, and puts obligations into cycles.
func (c *checker) checkOutcomes() {
	lines, identities := c.linesByRow(), c.w.Identities()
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
		c.place(int32(i))
	}
	for i := 1; i < len(c.cycles); i++ {
		c.cycles[i].afterMs = max(c.cycles[i].afterMs, c.cycles[i-1].afterMs)
	}
}

// linesByRow returns the line for each index into Trades, or nil.
func (c *checker) linesByRow() []*workload.Outcome {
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
			c.broke(Obligations, "row %d has no line", i+1)
		}
	}
	return lines
}

// checkAnswer checks what can be told from one row alone, and reports whether it is a good row with an answer.
func (c *checker) checkAnswer(t *workload.Trade, o *workload.Outcome) bool {
	if id := c.w.TradeID(t.ID); o.TradeID != id {
		c.broke(Obligations, "row %d is trade %q, but its line says %q", o.Row, id, o.TradeID)
	}
	wrong := c.w.Wrong(t)
	if t.BadSignature {
		wrong = "bad signature"
	}
	switch {
	case o.Answer == workload.Unanswered:
		c.broke(Obligations, "row %d was never answered", o.Row)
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

// place checks the cycle in which an obligation ended, and lists it there and wherever it was excluded before.
func (c *checker) place(i int32) {
	ob := &c.obligations[i]
	o := ob.outcome
	carry := int64(c.w.CarryCycles)
	due := c.due(ob.saved.toMs)
	if !o.Fate.Ended() {
		c.broke(Obligations, "%s was acknowledged, but neither settled nor rejected", ob)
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
	case o.Cycle-carry > due:
		c.broke(Obligations, "%s was acknowledged in time for cycle %d, but %s only in cycle %d", ob, due, o.Fate, o.Cycle)
	case o.Fate == workload.Rejected && o.Cycle-carry < earliest:
		c.broke(Obligations, "%s was rejected in cycle %d, but cannot have been tried before cycle %d, and is due %d more", ob, o.Cycle, earliest, carry)
	default:
		last.afterMs = max(last.afterMs, ob.saved.fromMs)
	}

	// A rejection shows exactly which cycles tried the obligation, and a settlement only that those from due did.
	if o.Fate == workload.Rejected {
		last.excluded = append(last.excluded, i)
		due = 0
	} else {
		last.settled = append(last.settled, i)
	}
	for n := max(o.Cycle-carry, earliest, c.base); n < o.Cycle; n++ {
		if y := &c.cycles[n-c.base]; n >= due {
			y.excluded = append(y.excluded, i)
		} else {
			y.unsure = append(y.unsure, i)
		}
	}
}
