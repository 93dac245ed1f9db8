package council

import (
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/allowance"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/protocol"
)

// From version 4, a tally judges each of a venue's trades once, beside what the cycle before left open. After the cut, those that
// were over draw on their parties' allowances (package allowance), oldest first. Any that is not covered is rejected, and none is queued.

// An allowanceBasis is what the log had shown when the allowances of the cycle that is being settled were dealt. That is done for each
// attempt but those of the last round, which rest on the cover that the ledgers hold for the book before, and so must try no more than that.
type allowanceBasis struct {
	mandates      uint64
	configVersion uint32
	disturbed     bool
}

// renewBasis is called before each attempt. It reports whether the allowances must be dealt again.
func (c *Council) renewBasis() (changed bool) {
	s := c.settling
	if !c.rules.GrantsAllowances() || s.round == guaranteed {
		return false
	}
	before := s.basis
	s.basis = allowanceBasis{mandates: c.governance.Mandates().Changes(), configVersion: c.net.ConfigVersion, disturbed: c.disturbed()}
	return s.basis != before && s.due != nil && len(s.due.venues.over) > 0
}

// allowances returns those of the oldest cycle without a commit. Before the first mandate, an outage holds up no venue's trade.
func (c *Council) allowances(disturbed bool) allowance.Book {
	if !disturbed || !c.rules.GrantsAllowances() || c.mandateLog().TakenIn(c.settled+1) == 0 {
		return c.mandates.allowances.Calm()
	}
	return c.mandates.allowances.Disturbed(c.away.Counts(c.settled+1), uint64(c.rules.CarryCycles)+1)
}

// allowanceDeal returns what the last attempt goes by.
func (c *Council) allowanceDeal() allowance.Deal {
	basis := c.settling.basis
	book := c.allowances(basis.disturbed)
	if book.Earned() == 0 {
		return allowance.Deal{}
	}
	return book.Deal(*c.governance.Mandates(), c.mandateLog(), basis.mandates, c.endedMandates(basis.mandates, basis.configVersion))
}

// drawAllowances accepts the cycle's own trades that are over, as far as the allowances go. It takes all that has room.
func (d *due) drawAllowances(deal allowance.Deal, counts *exposure.Counts) {
	own, _ := slices.BinarySearch(d.room.Over, uint32(d.carried.len()))
	if deal.Empty() || own == len(d.room.Over) {
		return
	}
	d.draws = deal.Begin(counts)
	for _, position := range d.room.Over[own:] {
		_, cancelled := slices.BinarySearch(d.cancelled, position)
		if t := d.tradeAt(int(position)); !cancelled && d.draws.Accept(&t) {
			d.allowed = append(d.allowed, position)
		}
	}
	d.room.Over = sorted.Without(d.room.Over, d.allowed)
}

// heedAllowances is called when both ledgers have locked. It says why the attempt may not commit after all, if it may not.
func (c *Council) heedAllowances() Cause {
	s, d := c.settling, c.due()
	if !c.rules.GrantsAllowances() {
		return NoCause
	}
	if c.disturbed() && !s.basis.disturbed && slices.ContainsFunc(d.room.Over, c.mayDraw) {
		return CauseOutage
	}
	if len(d.allowed) > 0 && c.mayHaveEndedMandates(s.basis.mandates, s.basis.configVersion) {
		ended := c.endedMandates(c.governance.Mandates().Changes(), c.net.ConfigVersion)
		if slices.ContainsFunc(d.allowed, func(position uint32) bool { return ended.Stops(new(d.tradeAt(int(position)))) }) {
			return CauseMandate
		}
	}
	return NoCause
}

// mayDraw reports whether the trade at a position is new, and has a party whose mandate has an allowance.
func (c *Council) mayDraw(position uint32) bool {
	t, mandates := c.due().tradeAt(int(position)), c.governance.Mandates()
	return t.Cycle > c.settled && mandates.Of(t.Venue, t.Terms.Buyer).Allowance+mandates.Of(t.Venue, t.Terms.Seller).Allowance > 0
}

// keepAllowances is called as the oldest cycle without a commit is committed.
func (c *Council) keepAllowances() {
	c.mandates.allowances = c.allowances(c.disturbed()).After(c.settling.due.draws)
}

// appendAllowances adds to a snapshot, from the version that has them on.
func (s *state) appendAllowances(b []byte) []byte {
	if !s.net.KeepsAllowances() {
		return b
	}
	b = s.mandates.allowances.Append(b)
	for _, change := range s.mandates.changes {
		b = wire.AppendUint(b, change.CapBefore)
	}
	if t := s.settling; t != nil {
		b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, t.basis.mandates), t.basis.configVersion), t.basis.disturbed)
	}
	return b
}

func (s *state) readAllowances(r *wire.Reader) {
	if !s.net.KeepsAllowances() {
		return
	}
	s.mandates.allowances = allowance.Read(r)
	for i := range s.mandates.changes {
		s.mandates.changes[i].CapBefore = uint32(r.UpTo(protocol.MaxAllowance))
	}
	if t := s.settling; t != nil {
		t.basis.mandates = r.UpTo(s.governance.Mandates().Changes())
		t.basis.configVersion = uint32(r.UpTo(uint64(s.net.ConfigVersion)))
		t.basis.disturbed = r.Bool()
	}
}
