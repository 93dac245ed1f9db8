package netting

import (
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
}

// surveyAccounts is how many accounts one core takes at a time.
const surveyAccounts = 1 << 10

func partsOf(numbers []uint32) int { return len(numbers)/surveyAccounts + 1 }

// eachAccount visits the accounts with some sorted numbers, in parts that run side by side.
func (d *draft) eachAccount(numbers []uint32, each func(part int, v *visit)) {
	parallel.GuardedStretches(len(numbers), surveyAccounts, func(start, end int) {
		var visits [overlap]visit
		id := 0
		for some := range slices.Chunk(numbers[start:end], overlap) {
			for i, number := range some {
				v := &visits[i]
				v.number = number
				if late := int(number) - d.sorted; late >= 0 {
					v.name = d.lateNames[late]
					v.account = d.find(v.name, number)
					continue
				}
				if id+1 < len(d.assets) && d.assets[id+1].first <= number {
					id = sorted.Gallop(id+1, len(d.assets), func(i int) bool { return d.assets[i].first > number }) - 1
				}
				v.account = &d.assets[id].accounts[number-d.assets[id].first]
				v.name = protocol.AccountOf(v.member, protocol.Asset(id))
			}
			d.warm(some)
			for i := range some {
				visits[i].funds = d.Funds.Of(visits[i].name)
				each(start/surveyAccounts, &visits[i])
			}
		}
	})
	d.steps += int64(len(numbers))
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
					parts[section] = append(parts[section], d.numberOf(change.Account))
				}
			}
		}
	})
	for _, number := range slices.Concat(parts...) {
		d.touched.add(number)
	}
}

// touchNew touches the accounts of the obligations that have come since the draft.
func (d *draft) touchNew() {
	positions := make([]uint32, d.length-d.fitted)
	for i := range positions {
		positions[i] = uint32(d.fitted + i)
	}
	d.eachEntry(positions, d.touched.addAll)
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
	d.eachAccount(numbers, func(part int, v *visit) {
		found := &findings[part]
		old, s := &d.notes[v.number], &d.standings[v.number]
		now, side := note{balance: v.net.Plus(v.funds)}, sideOf(v.name)
		now.ceiling = now.balance.Add(v.outflow).Capped()
		if now.balance.Negative() {
			d.shortAtFirst.addShared(v.number)
			now.lack = d.lackOf(v.name.Asset(), now.balance).Capped()
		}
		if (old.balance.Less(now.balance) || old.ceiling < now.ceiling) && d.binds(v.number) {
			found.risen = append(found.risen, v.number)
		}
		found.lacks[side] = found.lacks[side].Plus(now.lack - old.lack)
		s.level = s.level.Add(now.balance).Sub(old.balance)
		s.next = v.newest
		*old = now
		if s.level.Negative() {
			found.short = append(found.short, shortAccount{name: v.name, number: v.number})
		}
	})
	for _, found := range findings {
		short = append(short, found.short...)
		risen = append(risen, found.risen...)
		for side, lack := range found.lacks {
			d.lacks[side] = d.lacks[side].Add(lack)
		}
	}
	return short, risen
}
