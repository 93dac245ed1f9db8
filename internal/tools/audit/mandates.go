package audit

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// The state machines judge each of a venue's trades again as the audit replays them. These books are
// for a bug that all nodes share. They are coarser, and have no code in common with the state machines.

type mandateKey struct{ member, venue string }

// A mandateBook has the last mandate of each member for each venue.
type mandateBook map[mandateKey]protocol.Mandate

// take books an entry's mandates, and returns those whose numbers were next. An audit log has only rows that were signed.
func (b mandateBook) take(e machine.Entry) (taken []protocol.Mandate) {
	for _, m := range machine.FromMembers(e, protocol.ReadMandate) {
		key := mandateKey{member: m.Member, venue: m.Venue}
		if m.Number == b[key].Number+1 {
			if m.Skip {
				m.Limits = b[key].Limits
				m.Allowance = b[key].Allowance
				m.Revoke = b[key].Revoke
			}
			b[key] = m
			taken = append(taken, m)
		}
	}
	return taken
}

// covers reports whether both parties to a trade have given its venue a mandate, and not revoked it.
func (b mandateBook) covers(o *protocol.Obligation) bool {
	buyers, sellers := b[mandateKey{member: o.Buyer, venue: o.Venue}], b[mandateKey{member: o.Seller, venue: o.Venue}]
	return buyers.Number > 0 && !buyers.Revoke && sellers.Number > 0 && !sellers.Revoke
}

// A limitBook holds each cycle to the highest limits that a member had while the cycle was open.
type limitBook struct {
	mandates mandateBook
	// opening has the mandates as the cycle that is being settled opened, and changes has those since.
	opening mandateBook
	changes []bookedMandate
	// tried has, by venue and member, the sums of the cycle's obligations that were not over a mandate.
	tried [protocol.MaxVenues + 1][]triedSums
	// revoked has the mandates that were certainly revoked while that cycle was open.
	revoked map[mandateKey]bool
	// lowest has the lowest limits that each can have had then, if it can have changed.
	lowest map[mandateKey]protocol.Limits
	// anyMissed says that some block has closed several cycles.
	anyMissed bool
}

// A bookedMandate was taken in a block that began while one cycle was open, and ended in the same or a later one.
type bookedMandate struct {
	protocol.Mandate
	began, ended uint64
}

type triedSums struct {
	cash, face uint64
	// These say that the sum has grown in this cycle. What was only carried may be above a limit that has been lowered.
	newCash, newFace bool
}

func newLimitBook() *limitBook {
	return &limitBook{mandates: mandateBook{}, opening: mandateBook{}}
}

// take books the mandates of a block.
func (b *limitBook) take(entries []machine.Entry, began, ended uint64) {
	b.anyMissed = b.anyMissed || ended > began+1
	for _, e := range entries {
		if e.Claim.Kind != protocol.Mandates {
			continue
		}
		for _, m := range b.mandates.take(e) {
			b.changes = append(b.changes, bookedMandate{Mandate: m, began: began, ended: ended})
		}
	}
}

// begin turns to a cycle that is committed.
func (b *limitBook) begin(cycle uint64) {
	b.revoked = map[mandateKey]bool{}
	b.lowest = map[mandateKey]protocol.Limits{}
	for _, m := range b.changes {
		key := mandateKey{member: m.Member, venue: m.Venue}
		if m.Revoke && m.began == cycle && m.ended == cycle {
			b.revoked[key] = true
		}
		low, changed := b.lowest[key]
		if !changed {
			low = b.opening[key].Limits
		}
		if m.began <= cycle {
			b.lowest[key] = protocol.Limits{Cash: min(low.Cash, m.Cash), Face: min(low.Face, m.Face)}
		}
	}
}

// queue is for versions 1 and 2. It checks an obligation that waits for room under a mandate, or did, and notes that in it. An error completes a sentence about it.
func (b *limitBook) queue(net *protocol.Network, d *due, status outcome.Status) error {
	was := d.queued
	d.queued = status.Queued()
	revokedBy := func(m protocol.Member) bool {
		return b.revoked[mandateKey{member: net.MemberName(m), venue: net.VenueName(d.venue)}]
	}
	switch {
	case d.queued && (!net.QueuesForMandates() || !b.anyMissed):
		return errors.New("waits for room under a mandate, though there has been no outage")
	case (was || d.queued) && status.State != outcome.Rejected && (revokedBy(d.buyer) || revokedBy(d.seller)):
		return errors.New("waited for room under a mandate that is revoked, and is not rejected")
	}
	return nil
}

func addUpTo64Bits(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func faceOf(net *protocol.Network, t trade) uint64 {
	high, face := bits.Mul64(uint64(t.quantity), net.FaceValue(net.AssetName(t.security)))
	if high > 0 {
		return math.MaxUint64
	}
	return face
}

// mayBeTooLarge reports whether a trade is by itself over the lowest limits that a party can have had in the cycle.
func (b *limitBook) mayBeTooLarge(net *protocol.Network, t trade) bool {
	lowest := func(m protocol.Member) protocol.Limits {
		key := mandateKey{member: net.MemberName(m), venue: net.VenueName(t.venue)}
		if low, changed := b.lowest[key]; changed {
			return low
		}
		return b.opening[key].Limits
	}
	buyers, sellers := lowest(t.buyer), lowest(t.seller)
	return uint64(t.cash) > min(buyers.Cash, sellers.Cash) || faceOf(net, t) > sellers.Face
}

// try counts an obligation from a venue that was within its parties' mandates.
func (b *limitBook) try(net *protocol.Network, t trade, isNew bool) {
	if missing := len(net.Members) - len(b.tried[t.venue]); missing > 0 {
		b.tried[t.venue] = append(b.tried[t.venue], make([]triedSums, missing)...)
	}
	buyer, seller := &b.tried[t.venue][t.buyer], &b.tried[t.venue][t.seller]
	buyer.cash = addUpTo64Bits(buyer.cash, uint64(t.cash))
	seller.cash = addUpTo64Bits(seller.cash, uint64(t.cash))
	seller.face = addUpTo64Bits(seller.face, faceOf(net, t))
	buyer.newCash = buyer.newCash || isNew
	seller.newCash = seller.newCash || isNew
	seller.newFace = seller.newFace || isNew
}

// close holds a cycle's sums against the limits, and goes on to the next cycle. Limits count up to the cycle in which its last trade was judged.
func (b *limitBook) close(net *protocol.Network, cycle, judgedIn uint64) error {
	raised := map[mandateKey]protocol.Limits{}
	for _, m := range b.changes {
		if key := (mandateKey{member: m.Member, venue: m.Venue}); m.began <= judgedIn {
			raised[key] = protocol.Limits{Cash: max(raised[key].Cash, m.Cash), Face: max(raised[key].Face, m.Face)}
		}
	}
	for venue, members := range b.tried {
		for member, sums := range members {
			key := mandateKey{member: net.MemberName(protocol.Member(member)), venue: net.VenueName(protocol.Venue(venue))}
			if sums.newCash && sums.cash > max(b.opening[key].Cash, raised[key].Cash) || sums.newFace && sums.face > max(b.opening[key].Face, raised[key].Face) {
				return fmt.Errorf("the obligations of %q from the venue %q are over every mandate that it had in the cycle", key.member, key.venue)
			}
		}
		clear(members)
	}
	for ; len(b.changes) > 0 && b.changes[0].ended <= cycle; b.changes = b.changes[1:] {
		m := &b.changes[0]
		b.opening[mandateKey{member: m.Member, venue: m.Venue}] = m.Mandate
	}
	return nil
}
