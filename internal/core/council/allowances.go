package council

import (
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/allowance"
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
	if !disturbed || !c.rules.GrantsAllowances() || c.MandateLog().takenIn(c.settled+1) == 0 {
		return c.mandates.allowances.Calm()
	}
	return c.mandates.allowances.Disturbed(c.away.Counts(c.settled+1), uint64(c.rules.CarryCycles)+1)
}

// An allowanceDeal is all that decides which trades the allowances cover, beside the tally.
type allowanceDeal struct {
	book  allowance.Book
	terms func(allowance.ID) allowance.Mandate
	ended endedMandates
}

func (c *Council) allowanceDeal() allowanceDeal {
	basis, log := c.settling.basis, c.MandateLog()
	latest := *c.governance.Mandates()
	book := c.allowances(basis.disturbed)
	if book.Earned() == 0 {
		return allowanceDeal{}
	}
	changed := map[allowance.ID]allowance.Mandate{}
	for taken := log.taken; taken > basis.mandates; taken-- {
		change := log.change(taken - 1)
		changed[allowance.ID{Venue: change.Venue, Member: change.Member}] = allowance.Mandate{Limits: change.Before, Cap: change.CapBefore}
	}
	terms := func(id allowance.ID) allowance.Mandate {
		if m, found := changed[id]; found {
			return m
		}
		standing := latest.Of(id.Venue, id.Member)
		return allowance.Mandate{Limits: standing.Limits, Cap: standing.Allowance}
	}
	return allowanceDeal{book: book, terms: terms, ended: c.endedMandates(basis.mandates, basis.configVersion)}
}

// drawAllowances accepts the cycle's own trades that are over, as far as the allowances go.
// A party that still has room for a trade uses that, and needs no allowance.
func (d *due) drawAllowances(deal allowanceDeal) {
	own, _ := slices.BinarySearch(d.room.over, uint32(d.carried.len()))
	if deal.book.Earned() == 0 || own == len(d.room.over) {
		return
	}
	d.draws = deal.book.NewDraws()
	x := d.room.clone()
	needs, fitting := make([]allowance.Need, 0, 2), make([]mandateAmount, 0, 2)
	for _, position := range d.room.over[own:] {
		w := d.waiterAt(int(position))
		if _, cancelled := slices.BinarySearch(d.cancelled, position); cancelled || deal.ended.stops(&w) {
			continue
		}
		x.seek(w.mandates)
		needs = needs[:0]
		fitting = fitting[:0]
		for member, amounts := range x.parts(&w.terms) {
			id, account := allowance.ID{Venue: w.venue, Member: member}, &x.of(w.venue)[member]
			if terms := deal.terms(id); account.hasRoom(amounts, lower(account.limits, terms.Limits)) {
				fitting = append(fitting, mandateAmount{member: member, exposure: amounts})
			} else {
				needs = append(needs, allowance.Need{ID: id, Mandate: terms, Amounts: amounts.saturated()})
			}
		}
		if d.draws.Draw(needs...) {
			d.allowed = append(d.allowed, position)
			for _, f := range fitting {
				x.accounts[w.venue][f.member].add(f.exposure)
			}
		}
	}
	d.room.over = sorted.Without(d.room.over, d.allowed)
}

// hasRoom reports whether a party's part of a trade keeps these sums within some limits. A purchase has no face amount, and only cash judges it.
func (e exposure) hasRoom(part exposure, limits protocol.Limits) bool {
	e.add(part)
	return e.cash.within(limits.Cash) && (part.face == total{} || e.face.within(limits.Face))
}

func (e exposure) saturated() protocol.Limits {
	return protocol.Limits{Cash: e.cash.saturated(), Face: e.face.saturated()}
}

// heedAllowances is called when both ledgers have locked. It says why the attempt may not commit after all, if it may not.
func (c *Council) heedAllowances() Cause {
	s, d := c.settling, c.due()
	if !c.rules.GrantsAllowances() {
		return NoCause
	}
	if c.disturbed() && !s.basis.disturbed && slices.ContainsFunc(d.room.over, c.mayDraw) {
		return CauseOutage
	}
	if taken := c.governance.Mandates().Changes(); len(d.allowed) > 0 && (taken != s.basis.mandates || c.net.ConfigVersion != s.basis.configVersion) {
		ended := c.endedMandates(taken, c.net.ConfigVersion)
		if slices.ContainsFunc(d.allowed, func(position uint32) bool { return ended.stops(new(d.waiterAt(int(position)))) }) {
			return CauseMandate
		}
	}
	return NoCause
}

// mayDraw reports whether the trade at a position is new, and has a party whose mandate has an allowance.
func (c *Council) mayDraw(position uint32) bool {
	w, mandates := c.due().waiterAt(int(position)), c.governance.Mandates()
	return w.cycle > c.settled && mandates.Of(w.venue, w.terms.Buyer).Allowance+mandates.Of(w.venue, w.terms.Seller).Allowance > 0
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
