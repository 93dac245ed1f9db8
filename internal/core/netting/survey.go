package netting

import (
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/protocol"
)

// This file finds the accounts that have changed since a draft, and brings their levels up to date.

// A note is what a draft knows of an account beside its standing.
type note struct {
	balance Sum   // its funds, plus the net of all that is not struck
	ceiling int64 // its funds and all its credits
	// lack is the least value that it must leave out. A price that others have paid since leaves that true.
	lack int64
	// funds spares a search of the lists. It is set for the first [draft.funded] accounts.
	funds int64
}

// surveyAccounts is how many accounts one core takes at a time.
const surveyAccounts = 1 << 10

func partsOf(numbers []uint32) int { return len(numbers)/surveyAccounts + 1 }

// eachAccount visits the accounts with some sorted numbers, each with its index, in parts of surveyAccounts that run side by side.
func (d *draft) eachAccount(numbers []uint32, each func(index int, v *visit)) {
	parallel.GuardedStretches(len(numbers), surveyAccounts, func(start, end int) {
		var visits [overlap]visit
		var assets [overlap]protocol.Asset
		id, index := 0, start
		for some := range slices.Chunk(numbers[start:end], overlap) {
			for i, number := range some {
				v := &visits[i]
				v.number = number
				if late := int(number) - d.sorted; late >= 0 {
					place := d.latePlaces[late]
					v.account = &d.assets[place.asset].accounts[place.index]
					assets[i] = place.asset
					continue
				}
				if id+1 < len(d.assets) && d.assets[id+1].first <= number {
					id = sorted.Gallop(id+1, len(d.assets), func(i int) bool { return d.assets[i].first > number }) - 1
				}
				v.account = &d.assets[id].accounts[number-d.assets[id].first]
				assets[i] = protocol.Asset(id)
			}
			// These passes are short, so that the processor can wait for many cache misses at once.
			for i, number := range some {
				v := &visits[i]
				v.name = protocol.AccountOf(v.member, assets[i])
				v.funds = d.notes[number].funds
			}
			d.warm(some)
			known, _ := slices.BinarySearch(some, uint32(d.funded))
			d.Funds.lookUp(visits[known:len(some)])
			for i := range some {
				each(index, &visits[i])
				index++
			}
		}
	})
	d.steps += int64(len(numbers))
}

// lookUp is Of for a few visits. Their searches go in step, and without branches, so that their cache misses overlap.
func (f Funds) lookUp(visits []visit) {
	var lists [overlap][]protocol.Leg
	var from, count [overlap]int
	longest := 0
	for i := range visits {
		lists[i] = f.in(visits[i].name.Asset())
		count[i] = len(lists[i])
		longest = max(longest, count[i])
	}
	for ; longest > 1; longest -= longest / 2 {
		for i := range visits {
			if half := count[i] / 2; half > 0 {
				_, beyond := bits.Sub64(uint64(visits[i].name), uint64(lists[i][from[i]+half].Account), 0)
				from[i] += half & int(beyond-1)
				count[i] -= half
			}
		}
	}
	for i := range visits {
		v := &visits[i]
		v.funds = 0
		if count[i] > 0 && lists[i][from[i]].Account == v.name {
			v.funds = lists[i][from[i]].Amount
		}
	}
}

// touchRefunded touches the book's accounts in which some new funds differ from the draft's.
func (d *draft) touchRefunded(funds Funds) {
	parts := make([][]uint32, len(d.sections)-1)
	parallel.GuardedEach(len(parts), func(section int) {
		for id := d.sections[section]; id < d.sections[section+1]; id++ {
			a := &d.assets[id]
			now, before := funds.in(id), d.Funds.in(id)
			if len(a.accounts) == 0 || SameList(now, before) {
				continue
			}
			changes, _ := protocol.SubtractLegs(now, before) // No funds are negative, so it is exact.
			for _, change := range changes {
				if member := change.Account.Member(); id == protocol.Cash && int(member) < d.members() || id != protocol.Cash && a.slotOf(member).after != 0 {
					number := d.numberOf(change.Account)
					d.notes[number].funds += change.Amount
					parts[section] = append(parts[section], number)
				}
			}
		}
	})
	for _, number := range slices.Concat(parts...) {
		d.touched.add(number)
	}
}

// touchNew touches the accounts of the obligations that have come since the draft. The tally has usually marked them as it posted them.
func (d *draft) touchNew() {
	if d.Prompt && d.named != nil && d.namedSince == d.fitted {
		for w, word := range d.named {
			d.touched.has[w] |= word
		}
		for number := d.funded; number < d.count; number++ {
			d.touched.has.add(uint32(number))
		}
		d.steps += int64(d.length - d.fitted)
	} else {
		positions := make([]uint32, d.length-d.fitted)
		for i := range positions {
			positions[i] = uint32(d.fitted + i)
		}
		d.eachEntry(positions, d.touched.addAll)
	}
	if d.Prompt {
		d.touched.list = d.touched.has.list()
	}
}

// heedStrikes changes the levels so that the survey, which adds the change in each account's sums, leaves them true.
// It returns the obligations that are struck no longer. Those are out, and do not wait yet.
func (d *draft) heedStrikes() (released []uint32) {
	d.eachEntry(d.struck.without(d.wasStruck), func(e *entry) {
		if d.out.has(e.position) {
			d.putBack(e)
		}
		d.out.add(e.position)
		d.touched.addAll(e)
	})
	released = d.wasStruck.without(d.struck)
	d.eachEntry(released, d.leaveOut)
	copy(d.wasStruck, d.struck)
	return released
}

// survey gives the accounts that were touched their new sums and funds, in which the new obligations count as settling.
// It lists those that are then short, and those that have gained and may have held a failure back.
func (d *draft) survey() (short []shortAccount, risen []uint32) {
	type finding struct {
		short []shortAccount
		risen []uint32
		lacks [2]Sum
	}
	numbers := d.touched.has.list()
	for _, number := range numbers {
		d.shortAtFirst.remove(number)
	}
	findings := make([]finding, partsOf(numbers))
	d.eachAccount(numbers, func(index int, v *visit) {
		found := &findings[index/surveyAccounts]
		old, s := &d.notes[v.number], &d.standings[v.number]
		now, side := note{balance: v.net.Plus(v.funds), funds: v.funds}, sideOf(v.name)
		now.ceiling = now.balance.Add(v.outflow).Capped()
		if now.balance.Negative() {
			d.shortAtFirst.addShared(v.number)
			now.lack = d.lackOf(v.name.Asset(), now.balance).Capped()
		}
		if (old.balance.Less(now.balance) || old.ceiling < now.ceiling) && d.binds(v.number) {
			found.risen = append(found.risen, v.number)
		}
		if now.lack != old.lack { // The cores' findings share lines of the cache.
			found.lacks[side] = found.lacks[side].Plus(now.lack - old.lack)
		}
		s.level = s.level.Add(now.balance).Sub(old.balance)
		s.next = v.newest
		*old = now
		if s.level.Negative() {
			found.short = append(found.short, shortAccount{name: v.name, number: v.number})
		}
	})
	d.funded = d.count
	for _, found := range findings {
		short = append(short, found.short...)
		risen = append(risen, found.risen...)
		for side, lack := range found.lacks {
			d.lacks[side] = d.lacks[side].Add(lack)
		}
	}
	return short, risen
}
