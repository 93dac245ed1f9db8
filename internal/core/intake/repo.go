package intake

import "korvane.example/korvane/protocol"

// A shard hears of no outcome, so it cannot know whether a repo's open has settled. It tells the council of a modification or a
// cancellation for the open alone, and the council rejects the close whenever it rejects the open.

// changeableParts returns how many of the trade's obligations, from the first, a modification or a cancellation reaches.
func (r *Row) changeableParts() int { return max(1, int(r.Shape)) }

// addLegs appends a run for each leg of a repo, given the one that the whole trade would have.
func (b *savedBatch) addLegs(run Run) {
	closing := run.Timing.OfPart(1)
	run.Timing.CloseCash = 0
	run.Timing.CloseLastDay = 0
	run.Leg = protocol.OpenLeg
	run.Count = 1
	closing = protocol.Timing{SettlementDate: closing.SettlementDate, LastDay: closing.LastDay, CloseMS: closing.CloseMS}
	b.runs = append(b.runs, run, Run{Height: run.Height, Timing: closing, Leg: protocol.CloseLeg, Count: 1})
}

// closesTooSoon reports whether a new repo's close would be due in the present cycle, which is the first that could try its open.
func (s *Shard) closesTooSoon(row *Row) bool {
	return row.Timing.CloseMS != 0 && int64(row.Timing.CloseMS) <= s.net.Cutoff(s.present()).UnixMilli()
}

// hasDates reports whether any of the trade's obligations is dated, as every close is.
func (r *Row) hasDates() bool { return r.Timing.Dated() || r.Timing.CloseMS != 0 }

// placesNeeded returns how many of the trade's obligations are dated.
func (r *Row) placesNeeded() int64 {
	if r.Timing.Dated() {
		return int64(r.PartCount())
	}
	return int64(r.PartCount() - r.changeableParts())
}
