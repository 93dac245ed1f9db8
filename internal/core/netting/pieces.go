package netting

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// One exchange at a time would let a short seller pass over an older buyer, by selling to a friend in pieces, or by having the friend sell on.
// So from version 3 a carried delivery whose buyer can pay also makes a claim. It is put back, and each account that is then short
// leaves out its newest debits until it is whole, in the order in which they became short. The claim stands if all of those are
// newer and not urgent, and the accounts belong to only a few members. Otherwise one trade could unravel a market with nothing to spare.
// A free delivery makes the same claim without being carried (free.go).

const (
	// MostYielding is how many members may have to leave out debits for one claim.
	MostYielding = 4
	// In each pass, a seller's claims may take claimShare steps for each obligation that it has signed, and leastClaimSteps more.
	// Those that need more share claimSpare.
	claimShare      = 8
	leastClaimSteps = 64
	claimSpare      = 1 << 18
	// After maxClaimPasses, a seller whose claim would still stand is named as a spender.
	maxClaimPasses = 8
)

// A claimPass goes once through the claims, oldest first.
type claimPass struct {
	*waitingRoom
	used  []int64 // by seller
	spare int64

	// These describe the claim at hand, which changes nothing until it stands.
	moved    map[uint32]Sum
	next     map[uint32]link // each account's next debit to look at
	gone     map[uint32]bool
	yielding []protocol.Member
}

// honourClaims reports whether any claim stood. If it is too late to honour them, it only names their sellers.
func (r *waitingRoom) honourClaims(tooLate bool) (honoured bool) {
	if !r.Fairer || r.claimsEnd() == 0 {
		return false
	}
	p := claimPass{waitingRoom: r, used: make([]int64, r.members()), spare: claimSpare + r.within(int64(r.size)/4, claimSpare)}
	tooLate = tooLate || r.paced() && r.claimSteps > 4*pacedClaimSteps
	claims := r.listClaims()
	defer func(before int64) { r.claimSteps += r.steps - before + int64(len(claims)) }(r.steps)
	var claimant entry
	for _, position := range claims {
		r.heedStop()
		if seller := r.Terms(int(position)).Seller; r.paced() && r.spent[seller] && (tooLate || p.spare == 0 && !p.hasSteps(uint32(seller))) {
			continue
		}
		r.load(position, &claimant)
		displaced := p.displacedBy(&claimant)
		switch {
		case len(displaced) == 0:
		case tooLate:
			r.spent[claimant.transfers[payment].to] = true
		default:
			r.displace(&claimant, displaced...)
			r.wake()
			honoured = true
		}
	}
	return honoured
}

// listClaims returns the carried and the free deliveries for which newer ones could make room, in the accounts that have changed or had some before.
func (r *waitingRoom) listClaims() (positions []uint32) {
	parts := make([][]uint32, len(r.queues.chunks))
	parallel.GuardedStretches(r.queues.length, chunkLength, func(start, end int) {
		for index := uint32(start); index < uint32(end); index++ {
			if r.queues.at(index).mayClaim {
				parts[start/chunkLength] = append(parts[start/chunkLength], index)
			}
		}
	})
	queues := slices.Concat(parts...)
	for _, found := range r.examineAll(queues, func(x *examiner, index uint32) { x.findClaims(r.queues.at(index)) }) {
		positions = append(positions, found.claims...)
	}
	slices.Sort(positions)
	return positions
}

func (x *examiner) findClaims(q *queue) {
	room, before := x.standings[q.account].level, len(x.claims)
	var o Obligation
	x.listChain(q, delivery, x.withNumber(q.account).newest, math.MaxInt)
	x.work += int64(len(x.positions))
	for _, position := range x.positions {
		x.unpack(x.at(position), &o)
		if !x.out.has(position) {
			room = room.Plus(o.Quantity)
		} else if x.makesClaim(int(position), &o) && !x.aside.has(position) && !room.Less(search.SumOf(o.Quantity)) {
			x.claims = append(x.claims, position)
		}
	}
	q.mayClaim = len(x.claims) > before
}

// displacedBy returns what a claim leaves out, if it stands.
func (p *claimPass) displacedBy(claimant *entry) (displaced []entry) {
	if !p.out.has(claimant.position) || !p.covered(&claimant.transfers[payment]) {
		return nil
	}
	p.moved = emptied(p.moved)
	p.next = emptied(p.next)
	p.gone = emptied(p.gone)
	p.yielding = p.yielding[:0]
	p.move(claimant, 1)
	for suspects := []uint32{claimant.transfers[delivery].from}; len(suspects) > 0; suspects = suspects[1:] {
		for account := suspects[0]; p.standings[account].level.Add(p.moved[account]).Negative(); {
			position, found := p.newestDebit(account, claimant)
			if !found {
				return nil
			}
			var e entry
			p.load(position, &e)
			p.move(&e, -1)
			p.gone[position] = true
			displaced = append(displaced, e)
			suspects = append(suspects, e.transfers[payment].to, e.transfers[delivery].to)
		}
	}
	return displaced
}

// emptied returns an empty map. It uses a small one again, but to clear one that has grown would take as long as its size each time.
func emptied[V any](m map[uint32]V) map[uint32]V {
	if m == nil || len(m) > 8 {
		return map[uint32]V{}
	}
	clear(m)
	return m
}

func (p *claimPass) move(e *entry, sign int64) {
	for _, t := range &e.transfers {
		p.moved[t.from] = p.moved[t.from].Plus(-sign * t.amount)
		p.moved[t.to] = p.moved[t.to].Plus(sign * t.amount)
	}
}

// newestDebit returns the newest that an account still keeps, if that may give way to a claimant.
func (p *claimPass) newestDebit(account uint32, claimant *entry) (position uint32, found bool) {
	next, begun := p.next[account]
	if !begun {
		next = p.withNumber(account).newest
		p.yielding = sortedSet(append(p.yielding, p.withNumber(account).member))
	}
	for ; len(p.yielding) <= MostYielding && next > claimant.position+1 && p.spend(claimant.transfers[payment].to); next = p.at(next - 1).older[p.side(account)] {
		if !p.out.has(next-1) && !p.gone[next-1] && amountOf(new(p.Terms(int(next-1))), p.side(account)) > 0 {
			p.next[account] = p.at(next - 1).older[p.side(account)]
			return next - 1, !p.isUrgent(next - 1)
		}
	}
	return 0, false
}

func (p *claimPass) hasSteps(seller uint32) bool {
	return p.used[seller] < leastClaimSteps+p.within(claimShare*p.signed[seller], pacedClaimSteps*p.signed[seller]/int64(p.length))
}

// spend takes a step for a seller's claim, and reports whether there was one.
func (p *claimPass) spend(seller uint32) bool {
	p.steps++
	switch {
	case p.hasSteps(seller):
		p.used[seller]++
	case p.spare > 0:
		p.spare--
	default:
		p.spent[seller] = true
		return false
	}
	return true
}
