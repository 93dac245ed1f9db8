package intake

import (
	"maps"
	"slices"

	"korvane.example/korvane/protocol"
)

// A SideStatus is what a shard knows of a side.
type SideStatus struct {
	// Answer is what the side would be told if it were sent again. It is NotSaved if the shard has not seen the side.
	protocol.Answer
	// Terms and Tolerance are as the sender signed them. They are zero if only a withdrawal has arrived.
	Terms     protocol.Terms
	Tolerance uint64
	// While the side is unmatched, Number gives its age, and ExpiresMS the latest cut-off of a cycle for which it can be matched.
	Number    uint64
	ExpiresMS int64
	// CounterpartWithdrawn says that the opposite side with its trade id was withdrawn, and that none has taken its place.
	CounterpartWithdrawn bool
}

// FindSide returns the status of a side.
func (s *Shard) FindSide(id *protocol.SideID) (status SideStatus) {
	row, known := rowOfIdentity(s.net, &id.Identity)
	status.Reason = protocol.NotSaved
	if s.Forgotten(id.TradeDate) {
		status.Reason = protocol.Forgotten
	}
	if !known {
		return status
	}
	row.Side = protocol.Side{From: id.From, Reference: id.Reference}
	key := sideKeyOf(s.net, &row)
	history, _ := s.historyOf(&row, key)
	if history.taken() {
		status.Reason = protocol.SideExpired
		status.Terms = history.first.Terms(s.net)
		status.Tolerance = history.first.Side.Tolerance
	}
	if u := s.matching.unmatched.byKey[key]; s.live(u) {
		status.Answer = s.unmatchedAnswer(&u.Row)
		status.Number = uint64(u.number)
		status.ExpiresMS = u.expiresMS
		status.CounterpartWithdrawn = u.counterpartWithdrawn && status.Differs == 0
	} else if history.ended() {
		status.Answer = history.answer
	}
	return status
}

// A SideCursor is a place in a member's list of sides, which is in order of the other party, and then of age.
type SideCursor struct {
	Other  protocol.Member
	Number uint64
}

// A SideQuery asks for a page of a member's unmatched sides, or of the allegements against it.
type SideQuery struct {
	Member      protocol.Member
	Allegements bool
	// From is the first place that may be listed. OneOther ends the list with that party's sides.
	From     SideCursor
	OneOther bool
	// MostEach, unless it is zero, leaves out all but so many of the oldest live sides with each other party.
	MostEach int
	// Limit is how many sides may be looked at from that place on, whether or not they have expired.
	Limit int
}

// ListSides returns a page of unmatched sides, and the place at which the next begins, if there is one.
func (s *Shard) ListSides(q SideQuery) (page []protocol.SideID, next *SideCursor) {
	byOther := s.matching.unmatched.sent[q.Member]
	if q.Allegements {
		byOther = s.matching.unmatched.alleged[q.Member]
	}
	for _, other := range slices.Sorted(maps.Keys(byOther)) {
		if other < q.From.Other || q.OneOther && other > q.From.Other {
			continue
		}
		sides, live := byOther[other], 0
		if other == q.From.Other {
			start := sides.from(rowNumber(q.From.Number))
			live = s.countLive(sides[:start], q.MostEach)
			sides = sides[start:]
		}
		for _, u := range sides {
			if q.MostEach > 0 && live >= q.MostEach {
				break
			}
			if q.Limit == 0 {
				return page, &SideCursor{Other: other, Number: uint64(u.number)}
			}
			q.Limit--
			if s.live(u) {
				live++
				page = append(page, protocol.SideID{Identity: u.Identity(s.net), From: u.Side.From, Reference: u.Side.Reference})
			}
		}
	}
	return page, nil
}

// countLive counts the live sides among some, up to a number.
func (s *Shard) countLive(sides sideQueue, most int) (live int) {
	for i := 0; i < len(sides) && live < most; i++ {
		if s.live(sides[i]) {
			live++
		}
	}
	return live
}

// WaitingUnder says which parties have an unmatched side under a trade id, and in which terms those differ if both have.
func (s *Shard) WaitingUnder(id *protocol.Identity) (from protocol.Party, differs protocol.TermSet) {
	row, known := rowOfIdentity(s.net, id)
	for _, party := range [...]protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if u := s.inSlot(&row, party); known && row.Venue == 0 && u != nil {
			from |= party
			differs = s.unmatchedAnswer(&u.Row).Differs
		}
	}
	return from, differs
}

// CancellationRequests says which parties have asked to cancel the trade that is saved under an identity, at a position.
// It names both once either has completed the other's request.
func (s *Shard) CancellationRequests(id *protocol.Identity, first Ref) protocol.Party {
	row, _ := rowOfIdentity(s.net, id)
	trade := savedTrade{Row: row, cycle: first.Cycle, index: first.Index}
	for _, party := range [...]protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if !s.requested(&trade, party) {
			continue
		}
		if _, cancelled := CancellationOf(s.records, first); cancelled {
			return protocol.BothParties
		}
		return party
	}
	return 0
}

// UnmatchedSides returns how many sides the shard has in memory.
func (s *Shard) UnmatchedSides() int { return len(s.matching.unmatched.byKey) }
