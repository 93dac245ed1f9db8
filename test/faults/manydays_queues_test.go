//go:build long

package faults

import (
	"time"

	"korvane.example/korvane/protocol"
)

// This file has the books of the venue's trades that wait for room after an outage, as docs/PROTOCOL.md describes them.

func (p *almanacPart) queued() bool { return p.open() && p.reason == protocol.OverMandate }

// sortQueues returns what the open cycle queues untried, and what it lends room to.
func (a *almanac) sortQueues(disturbed bool) (queued, borrows map[*almanacPart]bool) {
	lends := a.awaited < a.last
	if lends {
		a.admitQueued(true)
	}
	hadQueue, dated := map[string]bool{}, map[string]uint64{}
	for _, t := range a.trades {
		for _, p := range t.parts {
			for _, member := range []string{t.Buyer, t.Seller} {
				if p.queued() {
					hadQueue[member] = true
				} else if t.Venue != "" && t.lastDay != 0 && t.first <= a.last && p.open() {
					dated[member] += p.Cash
				}
			}
		}
	}
	least := 2 * uint64(a.Network.CarryCycles+1)
	if a.credit == 0 && len(hadQueue) == 0 {
		a.patience = 0
	}
	if disturbed {
		a.lastDisturbed, a.credit = a.open(), max(a.credit, least)+2
		a.patience = max(a.patience, a.credit)
	} else if a.credit > 0 {
		a.credit--
	}
	queued, borrows = map[*almanacPart]bool{}, map[*almanacPart]bool{}
	for _, t := range a.trades {
		for _, p := range t.parts {
			joins := p.queued() || a.credit > 0 || (hadQueue[t.Buyer] || hadQueue[t.Seller]) && a.open() <= a.lastDisturbed+16*a.patience
			counts := !disturbed && (max(dated[t.Buyer], dated[t.Seller])+p.Cash <= almanacMandate || time.Duration(a.open()-t.first)*a.cycle >= 7*day)
			borrows[p] = lends && p.queued() && !p.overMandate
			queued[p] = p.open() && p.overMandate && joins && (disturbed || p.Cash <= almanacMandate) && (!counts || a.waited[p] < max(a.patience, least)) &&
				(t.lastDay == 0 || a.Network.Day(a.open()+1) <= t.lastDay)
			if queued[p] && counts {
				a.waited[p]++
			}
		}
	}
	return queued, borrows
}

// admitQueued judges the queue for the open cycle. It may be judged again, if the cycle turns out to have been cut before the last commit.
func (a *almanac) admitQueued(lends bool) {
	for _, t := range a.trades {
		for _, p := range t.parts {
			p.overMandate = p.overMandate || p.queued()
		}
	}
	for _, t := range a.trades {
		for _, p := range t.parts {
			if p.queued() {
				p.overMandate = max(a.openAtVenue(t.Buyer), a.openAtVenue(t.Seller))+p.Cash > almanacMandate || lends && t.SettlementDate > a.today()
			}
		}
	}
}
