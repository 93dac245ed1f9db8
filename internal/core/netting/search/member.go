package search

import "slices"

// byMember applies ByMember. Each member's obligations are visited once, so the
// number of waves does not matter to the cost, and the budget never binds.
func (d *draft) byMember(short []int32) (fit Fit) {
	var work meter
	fit.LeastLost = d.findFloor(short, &work).lost
	type exclusion struct{ wave, account int32 } // waves count from 1
	excluded := make([]exclusion, d.members)
	shortfallAmount := make([]int64, len(d.accounts))
	isExcluded := 0
	for wave := int32(1); len(short) > 0; wave++ {
		// A whole wave is judged on the same balances, before any of it is left out.
		var members []int32
		work.step(len(short))
		for _, a := range short {
			if !d.balance[a].Negative() {
				continue
			}
			d.wanting[a] = true
			shortfallAmount[a] = -d.balance[a].Capped()
			m := int32(d.accounts[a].Member())
			if excluded[m].wave == 0 {
				excluded[m] = exclusion{wave: wave, account: a}
				members = append(members, m)
			}
			excluded[m].account = min(excluded[m].account, a)
		}
		short = short[:0]
		for _, m := range members {
			work.step(len(d.debits(m)) + len(d.credits(m)))
			for _, i := range slices.Concat(d.debits(m), d.credits(m)) {
				if d.out[i] {
					continue
				}
				d.flip(i)
				fit.Lost = fit.Lost.Plus(d.entries[i].value())
				isExcluded++
				for _, t := range &d.entries[i] {
					if d.balance[t.to].Negative() {
						short = append(short, t.to)
					}
				}
			}
		}
	}

	// The party that went first is blamed, and the seller if they went together.
	// Its account is the one that this obligation draws on, if that was short.
	fit.Excluded = make([]Shortfall, 0, isExcluded)
	work.step(len(d.byAge))
	for index, i := range d.byAge {
		if !d.out[i] {
			continue
		}
		e := &d.entries[i]
		buyer, seller := excluded[e[payment].from], excluded[e[payment].to]
		drawn, blamed := e[delivery].from, seller.account
		if seller.wave == 0 || buyer.wave != 0 && buyer.wave < seller.wave {
			drawn = e[payment].from
			blamed = buyer.account
		}
		if shortfallAmount[drawn] > 0 {
			blamed = drawn
		}
		fit.Excluded = append(fit.Excluded, Shortfall{Index: index, Account: d.accounts[blamed], ShortfallAmount: shortfallAmount[blamed]})
	}
	fit.Steps = work.steps()
	return fit
}
