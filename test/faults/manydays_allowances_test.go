//go:build long

package faults

// This file has the books of the mandates' allowances, as spec/mandates.md describes them. Each is capped at one limit,
// which any disturbed cycle earns, so the books need not know for how many cycles an outage counts.

// drawAllowances accepts those of the open cycle's trades that are over a mandate, and that the allowances cover.
func (a *almanac) drawAllowances(disturbed bool) {
	if disturbed {
		a.credit = max(a.credit, 2*uint64(a.Network.CarryCycles+1)) + 2
	} else if a.credit > 0 {
		a.credit--
	}
	if a.credit == 0 {
		clear(a.drawn)
		return
	}
	open := map[string]uint64{}
	for _, member := range almanacMembers {
		open[member] = a.openAtVenue(member)
	}
	for _, t := range a.trades {
		for _, p := range t.parts {
			covers := func(member string) bool {
				return min(open[member], a.drawn[member])+p.Cash <= almanacMandate && a.openAtVenue(member)+p.Cash <= 2*almanacMandate
			}
			if !p.open() || !p.overMandate || t.cancelledIn != 0 || !covers(t.Buyer) || !covers(t.Seller) {
				continue
			}
			p.overMandate = false
			a.seen["accepted on an allowance"]++
			for _, member := range []string{t.Buyer, t.Seller} {
				if open[member]+p.Cash <= almanacMandate {
					open[member] += p.Cash
				} else {
					a.drawn[member] += p.Cash
				}
			}
		}
	}
}
