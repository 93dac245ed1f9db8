package netting

import "slices"

// byMember applies ByMember. Each member's obligations are visited once, so the
// number of waves does not matter to the cost, and the budget never binds.
func (d *draft) byMember(short []int32) (shortfalls []Shortfall, steps int64) {
	var work meter
	type exclusion struct{ wave, account int32 } // waves count from 1
	excluded := make([]exclusion, d.members)
	shortfallAmount := make([]int64, len(d.accounts))
	isExcluded := 0
	for wave := int32(1); len(short) > 0; wave++ {
		// A whole wave is judged on the same balances, before any of it is left out.
		var members []int32
		work.step(len(short))
		for _, a := range short {
			if !d.balance[a].negative() {
				continue
			}
			d.wanting[a], shortfallAmount[a] = true, -d.balance[a].capped()
			m := int32(d.accounts[a].Member())
			if excluded[m].wave == 0 {
				excluded[m] = exclusion{wave, a}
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
				isExcluded++
				for _, t := range &d.entries[i] {
					if d.balance[t.to].negative() {
						short = append(short, t.to)
					}
				}
			}
		}
	}

	// The party that went first is blamed, and the seller if they went together.
	// Its account is the one that this obligation draws on, if that was short.
	shortfalls = make([]Shortfall, 0, isExcluded)
	work.step(len(d.byAge))
	for index, i := range d.byAge {
		if !d.out[i] {
			continue
		}
		e := &d.entries[i]
		buyer, seller := excluded[e[payment].from], excluded[e[payment].to]
		drawn, blamed := e[delivery].from, seller.account
		if seller.wave == 0 || buyer.wave != 0 && buyer.wave < seller.wave {
			drawn, blamed = e[payment].from, buyer.account
		}
		if shortfallAmount[drawn] > 0 {
			blamed = drawn
		}
		shortfalls = append(shortfalls, Shortfall{index, d.accounts[blamed], shortfallAmount[blamed]})
	}
	return shortfalls, work.steps()
}
