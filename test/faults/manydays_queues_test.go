//go:build long

package faults

import (
	"time"

	"korvane.example/korvane/protocol"
)

// This file has the books of the venue's trades that wait for room after an outage, as spec/mandates.md describes them.

func (p *almanacPart) queued() bool { return p.open() && p.reason == protocol.OverMandate }

// sortQueues returns what the open cycle queues untried, and what it lends room to.
func (a *almanac) sortQueues(disturbed bool) (queued, borrows map[*almanacPart]bool) {
	lends := a.awaited < a.last
	if lends {
		a.admitQueued(true)
	}
	a.admitAtCut()
	hadQueue, tooOld := map[string]bool{}, map[*almanacPart]bool{}
	for _, t := range a.trades {
		for _, p := range t.parts {
			for _, member := range []string{t.Buyer, t.Seller} {
				hadQueue[member] = hadQueue[member] || p.queued()
			}
			tooOld[p] = a.standsBy(p) && t.lastDay == 0 && time.Duration(a.open()-t.first)*a.cycle >= 32*day
		}
	}
	if disturbed {
		a.lastDisturbed, a.credit = a.open(), max(a.credit, a.leastPatience())+2
		a.patience = max(a.patience, a.credit)
	} else if a.credit > 0 {
		a.credit--
	}
	queued, borrows = map[*almanacPart]bool{}, map[*almanacPart]bool{}
	for _, t := range a.trades {
		for _, p := range t.parts {
			joins := p.queued() || a.credit > 0 || p.joins || (hadQueue[t.Buyer] || hadQueue[t.Seller]) && a.open() <= a.lastDisturbed+16*a.patience
			borrows[p] = lends && p.queued() && !p.overMandate
			queued[p] = p.open() && p.overMandate && joins && (disturbed || p.Cash <= almanacMandate && !tooOld[p]) && (t.lastDay == 0 || a.Network.Day(a.open()+1) <= t.lastDay)
			if queued[p] {
				a.waited[p] += map[bool]uint64{false: 1}[disturbed]
			}
		}
	}
	return queued, borrows
}

func (a *almanac) leastPatience() uint64 { return 2 * uint64(a.Network.CarryCycles+1) }

func (a *almanac) standsBy(p *almanacPart) bool {
	return p.queued() && (a.waited[p] >= max(a.patience, a.leastPatience()) || a.open() > a.lastDisturbed+16*a.patience)
}

func (a *almanac) onLastDay(t *almanacTrade) bool { return t.lastDay != 0 && t.lastDay <= a.today() }

// queue yields what is queued, and first what is on its last day.
func (a *almanac) queue(yield func(*almanacTrade, *almanacPart) bool) {
	for _, first := range []bool{true, false} {
		for _, t := range a.trades {
			for _, p := range t.parts {
				if p.queued() && a.onLastDay(t) == first && !yield(t, p) {
					return
				}
			}
		}
	}
}

func (a *almanac) lacksRoom(t *almanacTrade, p *almanacPart) bool {
	return max(a.openAtVenue(t.Buyer), a.openAtVenue(t.Seller))+p.Cash > almanacMandate
}

// admitQueued judges the queue for the open cycle. It may be judged again, if the cycle turns out to have been cut before the last commit.
func (a *almanac) admitQueued(lends bool) {
	empty := true
	for _, p := range a.queue {
		p.overMandate, empty = true, false
	}
	if a.credit == 0 && empty {
		a.patience = 0
	}
	a.pressed = map[string]bool{}
	for t, p := range a.queue {
		p.overMandate = a.standsBy(p) || a.lacksRoom(t, p) || lends && t.SettlementDate > a.today()
	}
}

// yielding returns the part of a member's room that queued trades give up to one on its last day.
func (a *almanac) yielding(member string) (cash uint64) {
	for t, p := range a.queue {
		if !p.overMandate && !a.onLastDay(t) && t.PartyOf(member) != 0 {
			cash += p.Cash
		}
	}
	return cash
}

// press lets a new trade on its last day have that room, if it is over only for want of it.
func (a *almanac) press(t *almanacTrade, p *almanacPart) {
	if p.overBy == 0 || !a.onLastDay(t) || max(a.openAtVenue(t.Buyer)-a.yielding(t.Buyer), a.openAtVenue(t.Seller)-a.yielding(t.Seller))+p.Cash > almanacMandate {
		return
	}
	for _, member := range []string{t.Buyer, t.Seller} {
		a.pressed[member] = a.pressed[member] || p.overBy&t.PartyOf(member) != 0
	}
	p.overBy = 0
}

// shownOpen returns the open amount that a read of a member's mandate gives.
func (a *almanac) shownOpen(member string) uint64 {
	if a.pressed[member] {
		return a.openAtVenue(member) - a.yielding(member)
	}
	return a.openAtVenue(member)
}

// admitAtCut judges what stands by, and what has had to yield.
func (a *almanac) admitAtCut() {
	again := map[*almanacPart]bool{}
	for t, p := range a.queue {
		again[p] = a.standsBy(p) || !p.overMandate && !a.onLastDay(t) && (a.pressed[t.Buyer] || a.pressed[t.Seller])
		p.overMandate = p.overMandate || again[p]
	}
	for t, p := range a.queue {
		if again[p] {
			p.overMandate = a.lacksRoom(t, p) || t.SettlementDate > a.today()
		}
	}
}

// fitsButForDequeued reports whether a new trade would fit without the open ones that came from a queue, but beside the new ones that would too.
func (a *almanac) fitsButForDequeued(member string, cash uint64) bool {
	cash += a.openAtVenue(member)
	for _, t := range a.trades {
		for _, p := range t.parts {
			switch _, everQueued := a.waited[p]; {
			case t.PartyOf(member) == 0:
			case everQueued && p.open() && !p.queued():
				cash -= p.Cash
			case p.joins && t.first == a.open():
				cash += p.Cash
			}
		}
	}
	return cash <= almanacMandate
}
