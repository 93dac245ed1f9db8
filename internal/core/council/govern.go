package council

import (
	"slices"

	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A cycle is settled by the rules of the configuration version in which it was open, however late that is
// done. But each attempt at it heeds the suspensions and delistings up to the moment when it is made.

// govern hands a ballot, a cut or a renewal to the governance state machine.
func (c *Council) govern(height uint64, e machine.Entry) {
	amendments := c.governance.Apply(height, e)
	if c.governance.Closed() > c.closed {
		c.reservations.RenewQuotas()
		cycles := Span{First: c.closed + 1, Last: c.governance.Closed()}
		c.away.cut(cycles, c.unfinished())
		if c.net.TimesOutages() {
			c.away.count(cycles)
		}
		c.secret = protocol.SecretOf(e.Attestation)
		c.mandates.queues.Cut(c.closed+1, c.governance.Closed(), c.net.network(), c.governance.Mandates().Changes() > 0)
	}
	c.away.reschedule(c.net.network(), c.governance.Network())
	c.net = (*latestConfig)(c.governance.Network())
	c.closed = c.governance.Closed()
	for _, a := range amendments {
		c.enact(a)
		c.updateRules() // A repair is enacted without a cut, and so may apply to the oldest cycle without a commit.
	}
}

// enact tells both ledgers at once, and so before any step that names a new account. A
// replaced key must not stay good there for as long as settlement lags or is halted.
func (c *Council) enact(a protocol.Amendment) {
	for _, ledger := range protocol.Ledgers {
		s := &c.ledgers.Streams[ledger]
		s.Add(a.Append(nil))
	}
	for _, change := range a.Motion.Changes {
		switch change := change.(type) {
		case protocol.ReplaceNode:
			c.replace(change)
		case protocol.Recovery:
			c.recoverLedger(change)
		case protocol.SetCycle, protocol.RepairSchedule:
			// A balance check of the old schedule may name a cycle that is now far off, and would keep out every balance check until then.
			c.balanceChecked = min(c.balanceChecked, c.closed)
		case protocol.ReleaseReservations:
			c.Reservations().Release(change)
		}
	}
}

// updateRules finds the configuration version of the oldest cycle without a commit.
func (s *state) updateRules() { s.rules = s.net.rulesOf(s.settled+1, s.rules) }

// lastBars says, by member, by asset and by venue, from which cycle it was last suspended or delisted, or zero.
type lastBars struct {
	members, assets, venues []uint64
	// defaults says the same of each member's default.
	defaults []uint64
	anyVenue bool
}

// barsIn finds the suspensions, delistings and defaults among some amendments that came after a cycle was cut.
func barsIn(net *latestConfig, amendments []protocol.Amendment, cycle uint64) (last lastBars, found bool) {
	note := func(list *[]uint64, i int, from uint64) {
		if !found {
			last = lastBars{members: make([]uint64, len(net.Members)), assets: make([]uint64, len(net.Securities)+1), venues: make([]uint64, len(net.Venues)+1)}
			last.defaults = make([]uint64, len(net.Members))
			found = true
		}
		(*list)[i] = max((*list)[i], from)
	}
	for _, a := range slices.Backward(amendments) {
		if a.Cycle <= cycle {
			break
		}
		for _, m := range net.network().SuspendedBy(a) {
			note(&last.members, int(m), a.Cycle)
		}
		for _, change := range a.Motion.Changes {
			switch change := change.(type) {
			case protocol.SuspendVenue:
				venue, _ := net.network().Venue(change.Venue)
				note(&last.venues, int(venue), a.Cycle)
				last.anyVenue = true
			case protocol.DeclareDefault:
				m, _ := net.network().Member(change.Member)
				note(&last.defaults, int(m), a.Cycle)
			case protocol.Delist:
				asset, _ := net.network().Asset(change.ISIN)
				note(&last.assets, int(asset), a.Cycle)
			}
		}
	}
	return last, found
}

func (last lastBars) ofLots() lots.Bars {
	return lots.Bars{Members: last.members, Assets: last.assets, Venues: last.venues, Defaults: last.defaults}
}

// reasonFrom says why an obligation that was saved for a cycle is barred, if it is.
func (last lastBars) reasonFrom(cycle uint64, o netting.Obligation, venue protocol.Venue) protocol.Reason {
	return last.ofLots().Reason(cycle, o, venue)
}

// heedNews makes the next attempt go by every suspension and delisting so far, and from version 3 by every outage and end of a mandate.
func (c *Council) heedNews() {
	s := c.settling
	_, news := barsIn(c.net, c.net.Amendments()[s.configVersion:], c.settled+1)
	if c.rules.MeasuresOutages() {
		news = news || s.due != nil && (s.due.room.HasWaiters() || len(s.due.venues.stretches) > 0) && (c.mayHaveEndedMandates(s.mandates, s.configVersion) || c.disturbed() != s.disturbed)
		s.mandates = c.governance.Mandates().Changes()
		s.disturbed = c.disturbed()
	}
	s.configVersion = c.net.ConfigVersion
	if redeal := c.renewBasis(); redeal || news && s.due != nil {
		s.due = c.dueFrom(s.due.Tally)
	}
}

// seal keeps the authorities' signatures on the next amendment that lacks them. They are ordered,
// and not gathered when asked for, so that they outlast the keys that made them.
func (c *Council) seal(e machine.Entry) {
	if want, ok := c.Unsealed(); ok && e.Claim == want {
		c.seals = append(c.seals, e.Attestation)
	} else {
		e.Ignore()
	}
}

// Unsealed returns what the authorities have yet to sign of the oldest amendment without a seal.
func (c *Council) Unsealed() (protocol.Claim, bool) {
	if amendments := c.net.Amendments(); len(c.seals) < len(amendments) {
		return amendments[len(c.seals)].Claim(), true
	}
	return protocol.Claim{}, false
}

// Seals returns the seal of each amendment, as far as they have one. The caller must not modify them.
func (c *Council) Seals() []protocol.Attestation { return c.seals }

// Network returns the latest configuration version.
func (c *Council) Network() *protocol.Network { return c.net.network() }

// Governance returns the council's copy of the governance state machine, to be read.
func (c *Council) Governance() *governance.StateMachine { return c.governance }
