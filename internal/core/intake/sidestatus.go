package intake

import (
	"iter"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A SideStatus is what a shard knows of a side.
type SideStatus struct {
	// Answer is what the side would be told if it were sent again. It is NotSaved if the shard has not seen the side.
	protocol.Answer
	// Terms, Tolerance and Hold are as the sender signed them. They are zero if only a withdrawal has arrived.
	Terms     protocol.Terms
	Tolerance uint64
	Hold      bool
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
	row.Kind = protocol.SideRow
	row.Side = protocol.Side{From: id.From, Reference: id.Reference}
	trail := trailOf(&row)
	history, _ := s.historyOf(&row, trail)
	if history.taken() {
		status.Reason = protocol.SideExpired
		status.Terms = history.first.Terms(s.net)
		status.Tolerance = history.first.Side.Tolerance
		status.Hold = history.first.Side.Hold
	}
	if s.waits(trail.waiting) {
		u := s.matching.unmatched.at(trail.waiting)
		status.Answer = s.unmatchedAnswer(&history.first, trail.slot)
		status.Number = uint64(u.number)
		status.ExpiresMS = u.expiresMS
		status.CounterpartWithdrawn = u.marks&counterpartWithdrawn != 0 && status.Differs == 0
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
	read, next := s.PickSides(q)
	return read(s.records), next
}

// PickSides is ListSides, but reads no disk. The function that it returns does, and needs only the shard's records, and so does not make the shard wait.
func (s *Shard) PickSides(q SideQuery) (read func(machine.Records) []protocol.SideID, next *SideCursor) {
	numbers, next := s.pickSides(q)
	net, page := s.net, make([]protocol.SideID, len(numbers))
	idOf := func(row Row) protocol.SideID { return new(row.Obligation(net)).SideID() }
	if whole := s.matching.whole; whole != nil {
		for i, number := range numbers {
			page[i] = idOf(whole.row(number))
		}
		numbers = nil
	}
	return func(records machine.Records) []protocol.SideID {
		for i, number := range numbers {
			row, carried := carriedSide(records, number)
			if !carried {
				row = s.layouts.get(records, s.index, number.batch()).side(records, number.row(), false)
			}
			page[i] = idOf(row)
		}
		return page
	}, next
}

func (s *Shard) pickSides(q SideQuery) (numbers []rowNumber, next *SideCursor) {
	for other := q.From.Other; int(other) < len(s.net.Members) && (!q.OneOther || other == q.From.Other); other++ {
		sender, counterparty := q.Member, other
		if q.Allegements {
			sender, counterparty = counterparty, sender
		}
		var from uint64
		if other == q.From.Other {
			from = q.From.Number
		}
		live := s.countLive(s.between(sender, counterparty, 0), rowNumber(from), q.MostEach)
		for u := range s.between(sender, counterparty, from) {
			if q.MostEach > 0 && live >= q.MostEach {
				break
			}
			if q.Limit == 0 {
				return numbers, &SideCursor{Other: other, Number: uint64(u.number)}
			}
			q.Limit--
			if s.live(u) {
				live++
				numbers = append(numbers, u.number)
			}
		}
	}
	return numbers, nil
}

// between yields a sender's sides with one counterparty, from a number on.
func (s *Shard) between(sender, counterparty protocol.Member, from uint64) iter.Seq[*unmatchedSide] {
	return func(yield func(*unmatchedSide) bool) {
		b := s.matching.unmatched
		if int(sender) >= len(b.bySender) {
			return
		}
		for u := range b.bySender[sender].from(b, SideCursor{Other: counterparty, Number: from}) {
			if u.counterparty != counterparty || !yield(u) {
				return
			}
		}
	}
}

// countLive counts the live sides that are older than one, up to a number. A page must be cheap however many there are, so
// it gives up behind a very long run of expired ones. A short list may then have more than was asked for, and never fewer.
func (s *Shard) countLive(sides iter.Seq[*unmatchedSide], before rowNumber, most int) (live int) {
	if before == 0 {
		return 0
	}
	looks := 2 * protocol.MaxUnmatchedSides
	for u := range sides {
		if u.number >= before || live >= most || looks == 0 {
			break
		}
		looks--
		if s.live(u) {
			live++
		}
	}
	return live
}

// WaitingUnder says which parties have an unmatched side under a trade id, and in which terms those differ if both have.
func (s *Shard) WaitingUnder(id *protocol.Identity) (from protocol.Party, differs protocol.TermSet) {
	row, known := rowOfIdentity(s.net, id)
	if !known || row.Venue != 0 {
		return 0, 0
	}
	slot := slotOf(&row)
	buyers, sellers := s.inSlot(&row, slot, protocol.BuyerParty), s.inSlot(&row, slot, protocol.SellerParty)
	switch {
	case buyers.handle != 0 && sellers.handle != 0:
		return protocol.BothParties, s.mismatch(&sellers.Row, &buyers.Row)
	case buyers.handle != 0:
		return protocol.BuyerParty, 0
	case sellers.handle != 0:
		return protocol.SellerParty, 0
	}
	return 0, 0
}

// A Witness is the part of a status that can change and change back: which sides wait under its trade id, and whose keys count.
type Witness struct {
	configVersion uint32
	spots         [2]spot
	waiting       [2]rowNumber
}

// Witness returns that of an identity.
func (s *Shard) Witness(id *protocol.Identity) Witness {
	var spots [2]spot
	if row, known := rowOfIdentity(s.net, id); known && row.TradeID != "" {
		slot := slotOf(&row)
		spots = [2]spot{spotOf(&row, protocol.BuyerParty, slot), spotOf(&row, protocol.SellerParty, slot)}
	}
	return s.witnessAt(spots)
}

func (s *Shard) witnessAt(spots [2]spot) Witness {
	w := Witness{configVersion: s.net.ConfigVersion, spots: spots}
	for i, spot := range spots {
		if h := s.matching.unmatched.inSlot(spot); s.waits(h) {
			w.waiting[i] = s.matching.unmatched.at(h).number
		}
	}
	return w
}

// Holds reports whether a witness is true now. It reads no record.
func (s *Shard) Holds(w Witness) bool { return w == s.witnessAt(w.spots) }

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
func (s *Shard) UnmatchedSides() int { return s.matching.unmatched.len() }
