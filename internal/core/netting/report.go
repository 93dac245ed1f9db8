package netting

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// A report is what a draft last said of itself. Most of that is still true after a repair.
type report struct {
	// blamed has, by side, the obligations that were out because that side's account could not cover them.
	blamed [2]bitmap
	// moved has the accounts whose levels may have changed since the lists were corrected, and unblamed those that may have before that, since the last blame.
	moved, unblamed bitmap
	// asked has those that are in wanted.
	asked bitmap
	// shortfalls is the last blame, unless that was too long to keep, and unused has the memory for the next.
	shortfalls, unused shortfallList
	moves              list[protocol.Leg]
	wanted             list[protocol.Account]
}

// describe returns the draft as a fit, and the list that has the fit's exclusions.
func (d *draft) describe() (Fit, shortfallList) {
	if d.gaveUp {
		return Fit{Unsearched: true, Panic: d.panics}, shortfallList{}
	}
	fit := Fit{LeastLost: greaterLack([][2]Sum{d.lacks}), Panic: d.panics}
	blamed := d.blameAgain()
	fit.Excluded = slices.Clip(blamed.shortfalls)
	fit.Lost = blamed.lost
	d.listMoved()
	fit.Legs = d.moves.give()
	fit.Wanting = d.wanted.give()
	fit.Steps = d.steps
	fit.Doubtful = d.doubtful()
	for member, cash := range d.assets[protocol.Cash].accounts {
		// All that a member signed may have been struck since it spent its share.
		if d.spent[member] && (cash.net != Sum{} || cash.outflow != Sum{}) {
			fit.Spenders = append(fit.Spenders, protocol.Member(member))
		}
	}
	return fit, blamed
}

// keepLists takes the place of describe after a mend. It leaves the cut only the accounts that move later.
// To copy the lists takes longer than to correct them for a few, so it waits until a part in listedPart of the accounts have moved.
func (d *draft) keepLists() {
	const listedPart = 32
	if d.moved.count() < d.count/listedPart {
		return
	}
	if d.keepsBlame() {
		d.blameAgain()
	} else {
		d.unblamed = d.unblamed.grown(d.count)
		for w, word := range d.moved {
			d.unblamed[w] |= word
		}
	}
	d.listMoved()
}

// A draft keeps its blame while at most a part in keptPart of the book fails. That takes up to 84 bytes for each failure.
const keptPart = 4

func (d *draft) keepsBlame() bool {
	ranks := d.out.ranks(d.struck)
	return ranks[len(ranks)-1] <= d.length/keptPart
}

// reserveBlame makes room for the next blame, if the last is kept.
func (d *draft) reserveBlame() {
	count := len(d.shortfalls.shortfalls)
	d.unused.shortfalls = reserved(d.unused.shortfalls, count)
	d.unused.sellers = reserved(d.unused.sellers, count)
}

// blameAgain is blame, but an obligation stays blamed on the same account for as long as that has not moved.
func (d *draft) blameAgain() shortfallList {
	for _, blamed := range d.blamed {
		for w := range blamed {
			blamed[w] &= d.out[w] &^ d.struck[w]
		}
	}
	d.asked = d.asked.grown(d.count)
	stale := d.unblamed.grown(d.count)
	d.unblamed = nil
	for w, word := range d.moved {
		stale[w] |= word
	}
	keeps, old := d.keepsBlame(), d.shortfalls
	var spare shortfallList
	if keeps {
		spare = shortfallList{shortfalls: d.unused.shortfalls, sellers: append(d.unused.sellers, 0)}
	}
	d.shortfalls = shortfallList{}
	d.unused = shortfallList{}
	list := d.listShortfalls(old, spare, stale, func(position uint32, o *Obligation, seller uint32) protocol.Leg {
		numbers := [2]uint32{payment: uint32(o.Buyer), delivery: seller}
		for side, number := range numbers {
			if d.blamed[side].has(position) && !stale.has(number) {
				return protocol.Leg{Account: debited(o, side), Amount: amountOf(o, side) - d.standings[number].level.Capped()}
			}
			d.blamed[side].remove(position)
		}
		short := d.lackingAccount(o, seller)
		side := sideOf(short.Account)
		if short.Amount > 0 {
			d.blamed[side].add(position)
		}
		if !d.Prompt || !d.asked.has(numbers[side]) { // Earlier versions count a step for each.
			d.touched.has.addShared(numbers[side])
		}
		return short
	})
	if keeps {
		d.shortfalls = list
		d.unused = shortfallList{shortfalls: old.shortfalls, sellers: old.sellers[:0]}
	}
	return list
}

// listMoved corrects the lists of accounts for those that have moved, or have just been blamed.
// An account that was wanting once is left out if it now has all that it could need.
func (d *draft) listMoved() {
	for w, word := range d.touched.has {
		d.moved[w] |= word
	}
	numbers := d.moved.list()
	d.asked = d.asked.grown(d.count)
	for w, word := range d.moved {
		d.asked[w] &^= word
	}
	clear(d.moved)
	clear(d.touched.has)
	corrections := make([]correction, len(numbers))
	d.eachAccount(numbers, func(index int, v *visit) {
		level := d.standings[v.number].level
		if level.Negative() {
			panic(fmt.Sprintf("netting: account %#x is still short in a draft", v.name))
		}
		c := correction{name: v.name, leg: level.Plus(-v.funds).Capped()}
		c.wanting = d.wanting.has(v.number) && search.SumOf(v.funds).Less(v.outflow)
		if c.wanting {
			d.asked.addShared(v.number)
		}
		corrections[index] = c
	})
	// Only the late accounts are out of order.
	early, _ := slices.BinarySearch(numbers, uint32(d.sorted))
	corrections = d.sortLate(corrections, early)

	d.moves.correct(corrections, findLeg, func(c *correction) (protocol.Leg, bool) {
		return protocol.Leg{Account: c.name, Amount: c.leg}, c.leg != 0
	})
	d.wanted.correct(corrections, findAccount, func(c *correction) (protocol.Account, bool) { return c.name, c.wanting })
}

// sortLate sorts corrections, of which the first so many are in order. A rush opens accounts by the hundred thousand, so each section sorts its own.
func (d *draft) sortLate(corrections []correction, ordered int) []correction {
	early, late := corrections[:ordered], corrections[ordered:]
	if len(late) == 0 {
		return early
	}
	// Each repair numbers its late accounts in the order of their assets, so a section's corrections are in a few runs.
	runs, starts := make([][][]correction, len(d.sections)-1), make([]int, len(d.sections))
	for len(late) > 0 {
		section := sort.Search(len(runs), func(s int) bool { return d.sections[s+1] > late[0].name.Asset() })
		first, end := d.sections[section], d.sections[section+1]
		count := 1
		for count < len(late) && late[count].name.Asset() >= first && late[count].name.Asset() < end {
			count++
		}
		runs[section] = append(runs[section], late[:count])
		starts[section+1] += count
		late = late[count:]
	}
	for section := range runs {
		starts[section+1] += starts[section]
	}
	earlyBefore := func(section int) int {
		return sort.Search(len(early), func(i int) bool { return early[i].name.Asset() >= d.sections[section] })
	}
	merged := make([]correction, len(corrections))
	parallel.GuardedEach(len(runs), func(section int) {
		first, end := earlyBefore(section), earlyBefore(section+1)
		into, own := merged[first+starts[section]:end+starts[section+1]], early[first:end]
		// The late ones begin at the end, and are read before the merge writes there.
		others := into[len(own):len(own)]
		for _, run := range runs[section] {
			others = append(others, run...)
		}
		slices.SortFunc(others, func(a, b correction) int { return cmp.Compare(a.name, b.name) })
		for at := 0; len(own) > 0; at++ {
			if len(others) > 0 && others[0].name < own[0].name {
				into[at] = others[0]
				others = others[1:]
			} else {
				into[at] = own[0]
				own = own[1:]
			}
		}
	})
	return merged
}

// nearItems is how far a search of a sorted list goes item by item, before it gallops. Most of a repair's corrections are that close to each other.
const nearItems = 64

// findLeg returns where an account is among sorted legs, or would be, and whether it is there. It looks from an index on.
func findLeg(legs []protocol.Leg, from int, name protocol.Account) (at int, found bool) {
	near := min(len(legs), from+nearItems)
	for at = from; at < near && legs[at].Account < name; {
		at++
	}
	if at == near {
		at = sorted.Gallop(at, len(legs), func(i int) bool { return legs[i].Account >= name })
	}
	return at, at < len(legs) && legs[at].Account == name
}

// findAccount is the same for a list of accounts.
func findAccount(accounts []protocol.Account, from int, name protocol.Account) (at int, found bool) {
	near := min(len(accounts), from+nearItems)
	for at = from; at < near && accounts[at] < name; {
		at++
	}
	if at == near {
		at = sorted.Gallop(at, len(accounts), func(i int) bool { return accounts[i] >= name })
	}
	return at, at < len(accounts) && accounts[at] == name
}

// A correction is what the lists should say of one account.
type correction struct {
	name    protocol.Account
	leg     int64
	wanting bool
}

// A list is sorted by account. Its items may have been given away, so it is replaced and never changed.
type list[T any] struct {
	items, spare []T
	given        bool
}

func (l *list[T]) give() []T {
	l.given = true
	return slices.Clip(l.items)
}

func (l *list[T]) reserve() { l.spare = reserved(l.spare, len(l.items)) }

// reserved returns an empty list with room for a little more than so many items, in memory that the host has handed over already.
func reserved[T any](spare []T, length int) []T {
	if cap(spare) >= length+length/16 {
		return spare[:0]
	}
	spare = make([]T, length+length/2)
	claim(spare)
	return spare[:0]
}

// correct replaces or removes the item of each account that some sorted corrections name.
func (l *list[T]) correct(corrections []correction, find func([]T, int, protocol.Account) (int, bool), itemOf func(*correction) (T, bool)) {
	old, parts := l.items, len(corrections)/surveyAccounts+1
	// Each part first counts what it will write, and finds where each of its corrections belongs.
	places, replaces := make([]uint32, len(corrections)+1), make([]bool, len(corrections))
	starts := make([]int, parts+1)
	places[len(corrections)] = uint32(len(old))
	parallel.GuardedStretches(len(corrections), surveyAccounts, func(start, end int) {
		at, growth := 0, 0
		for i := start; i < end; i++ {
			at, replaces[i] = find(old, at, corrections[i].name)
			places[i] = uint32(at)
			if replaces[i] {
				growth--
			}
			if _, listed := itemOf(&corrections[i]); listed {
				growth++
			}
		}
		starts[start/surveyAccounts+1] = growth
	})
	for part := range parts {
		starts[part+1] += starts[part]
	}
	items := slices.Grow(l.spare[:0], len(old)+starts[parts])[:len(old)+starts[parts]]
	copy(items, old[:places[0]])
	parallel.GuardedStretches(len(corrections), surveyAccounts, func(start, end int) {
		at := int(places[start]) + starts[start/surveyAccounts]
		for i := start; i < end; i++ {
			if item, listed := itemOf(&corrections[i]); listed {
				items[at] = item
				at++
			}
			unchanged := old[places[i]:places[i+1]]
			if replaces[i] {
				unchanged = unchanged[1:]
			}
			at += copy(items[at:], unchanged)
		}
	})
	if l.given {
		old = nil
	}
	*l = list[T]{items: items, spare: old}
}
