package governance

import (
	"slices"

	"korvane.example/korvane/protocol"
)

// voidLeftovers ends the open motions whose matter a cut has just decided. Their approvals were given before that
// decision, and one more would otherwise be enough to repeat it or to undo it.
func (c *StateMachine) voidLeftovers(enacted []protocol.Amendment) {
	if len(enacted) == 0 {
		return
	}
	decided := map[any]bool{}
	for _, a := range enacted {
		for _, change := range a.Motion.Changes {
			decided[matter(change)] = true
			decided[relatedMatter(change)] = true
		}
	}
	isDecided := func(change protocol.Change) bool { return decided[matter(change)] }
	// An operator must not be able to keep its seat by helping some other part of the motion against it to pass.
	replacesAnother := func(change protocol.Change) bool {
		_, replaces := change.(protocol.ReplaceOperator)
		return replaces && !isDecided(change)
	}
	for _, d := range c.motionStatuses {
		if d.State == Open && slices.ContainsFunc(d.Motion.Changes, isDecided) && !slices.ContainsFunc(d.Motion.Changes, replacesAnother) {
			d.State = Void
			d.Cycle = c.closed
		}
	}
}

// matter returns a value that is equal for changes which are the same or opposite. Two that give one
// key, seat or rule different values count as such, since either would undo the other.
func matter(change protocol.Change) any {
	switch c := change.(type) {
	case protocol.Halt, protocol.Suspend, protocol.SuspendVenue, protocol.Delist, protocol.ReleaseReservations, protocol.ReleaseHolds, protocol.RevokeIssuerKey, protocol.DeclareDefault:
		return c
	case protocol.Resume:
		return protocol.Halt{}
	case protocol.Reinstate:
		return protocol.Suspend(c)
	case protocol.ReinstateVenue:
		return protocol.SuspendVenue(c)
	case protocol.List:
		return protocol.Delist{ISIN: c.ISIN}
	case protocol.Admit:
		return protocol.Admit{Member: c.Member}
	case protocol.AdmitVenue:
		return protocol.AdmitVenue{Venue: c.Venue}
	case protocol.ReplaceKey:
		return protocol.ReplaceKey{Member: c.Member}
	case protocol.ReplaceVenueKey:
		return protocol.ReplaceVenueKey{Venue: c.Venue}
	case protocol.SetVenueLimit:
		return protocol.SetVenueLimit{Venue: c.Venue}
	case protocol.SetHoliday:
		return protocol.SetHoliday{Day: c.Day}
	case protocol.SetTotal:
		return protocol.SetTotal{Total: c.Total}
	case protocol.SetWeight:
		return protocol.SetWeight{Member: c.Member}
	case protocol.SetOwner:
		return protocol.SetOwner{Account: c.Account}
	case protocol.ReplaceOperator:
		return protocol.ReplaceOperator{Authority: c.Authority}
	case protocol.SetIssuerKey:
		return protocol.SetIssuerKey{Ledger: c.Ledger}
	case protocol.ShutOut:
		return protocol.ShutOut{Ledger: c.Ledger}
	case protocol.Recovery:
		return protocol.Recovery{Group: c.Group}
	case protocol.ReplaceNode:
		return protocol.ReplaceNode{Node: c.Node}
	}
	// Every other change sets one rule of the whole network, which its tag names.
	return change.Append(nil)[0]
}

// relatedMatter returns a second matter that a change decides, or nil. A recovery key stops no thief, and so leaves a revocation open.
func relatedMatter(change protocol.Change) any {
	switch c := change.(type) {
	case protocol.Reinstate: // Or one more approval could put the member in default when it is next suspended.
		return protocol.DeclareDefault(c)
	case protocol.RevokeIssuerKey:
		return protocol.SetIssuerKey{Ledger: c.Ledger}
	case protocol.SetIssuerKey:
		if !c.ForRecovery {
			return protocol.RevokeIssuerKey{Ledger: c.Ledger}
		}
	}
	return nil
}
