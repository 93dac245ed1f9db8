package search

import (
	"cmp"
	"math"
	"slices"
)

// gather lists an account's claimants and places, and reports whether there are any places. After the first round few
// debits can find a place, so it reads the account once to learn which, and sorts only the places that those could take.
func (u *usher) gather(a int32) bool {
	u.screen(a)
	u.listPlaces(a)
	if len(u.places) == 0 {
		return false
	}
	u.band(a)
	u.work.sort(len(u.places))
	u.work.look(2 * len(u.places))
	slices.SortFunc(u.places, comparePlaces)
	for n := int32(len(u.places)) - 1; n >= 0; n-- {
		p := &u.places[n]
		p.leastRelied = u.relied(&u.entries[p.entry], p.filed)
		own := &u.file(p.filed).places
		if own.len() == 0 {
			own.end = n + 1
		} else {
			p.leastRelied = min(p.leastRelied, u.places[n+1].leastRelied)
		}
		own.start = n
	}
	u.remaining.reset(len(u.places) + 1)
	return true
}

// screen lists those of an account's debits that are left out and may find a place among the newer ones, and the kept debits that may serve.
func (u *usher) screen(a int32) {
	u.kept = u.kept[:0]
	u.hopeful = u.hopeful[:0]
	u.work.step(1)
	side, level := u.side(a), u.standings[a].level
	var debits []int32
	leastUseful := int64(0)
	switch {
	case len(u.shortlist) > 0:
		debits = u.debits(a)
	case side == payment:
		debits = u.paymentsInQuestion(a)
	default:
		debits, leastUseful = u.deliveriesInQuestion(a)
	}
	if len(debits) == 0 {
		return
	}
	u.emptyFiles()
	copies, out := u.copiesOf(a), u.out
	largest, first := u.largest, u.filing.start-1
	shortlist, count := u.shortlist, cmp.Or(len(u.shortlist), len(debits))
	u.work.look(2 * count)
	// A debit that is newer than all the kept ones has no hope.
	n := 0
	for len(shortlist) == 0 && n < count && out[debits[n]] {
		n++
	}
	for ; n < count; n++ {
		rank := n
		if len(shortlist) > 0 {
			rank = int(shortlist[n])
		}
		i := debits[rank]
		e := &u.entries[i]
		if copies != nil {
			e = &copies[rank]
		}
		amount := e[side].amount
		if !out[i] {
			if amount >= leastUseful || u.wanted.has(uint64(amount)) {
				u.noteKept(keptDebit{amount: amount, rank: int32(rank), filed: u.filesOf(e, side)}, e)
			}
			continue
		}
		most := max(largest[0], largest[e[delivery].to-first])
		if side == payment {
			most = max(most, largest[e[payment].to-first], largest[e[delivery].from-first])
		}
		if most < amount-level {
			continue
		}
		least, mark := amount, u.mark(i)
		if mark != 0 {
			least = max(1, amount-level)
		}
		if u.mayFind(side, e, least) && u.claimsAt(side, mark, e) {
			u.hopeful = append(u.hopeful, hope{least: least, rank: int32(rank)})
		}
	}
}

// mayFind reports whether the kept debits that have been read so far may have a place of some amount for an entry.
func (u *usher) mayFind(side int, e *entry, least int64) bool {
	files, count := u.filesFor(side, e)
	for _, filed := range files[:count] {
		if d := u.drawer(filed); u.largest[d] >= least && u.files[d].leastRelied <= e[u.side(filed)].amount {
			return true
		}
	}
	return false
}

// paymentsInQuestion returns the debits of a cash account back to its oldest claimant.
func (u *usher) paymentsInQuestion(a int32) []int32 {
	debits := u.debits(a)
	for rank, i := range slices.Backward(debits) {
		u.work.look(1)
		if u.index[i] >= u.marked {
			break
		}
		if u.out[i] && u.claimsAt(payment, u.mark(i), &u.entries[i]) {
			return debits[:rank+1]
		}
	}
	return nil
}

// deliveriesInQuestion returns the debits of a securities account back to its oldest claimant. A kept debit is of use to
// a claimant only if it has at least the quantity that is returned, or one that this leaves in wanted.
func (u *usher) deliveriesInQuestion(a int32) (debits []int32, leastUseful int64) {
	all, own := u.debits(a), &u.standings[a]
	leastUseful = math.MaxInt64
	u.wanted.reset(int(own.debitsOut))
	u.work.look(len(all))
	for rank, i := range all {
		if !u.out[i] || !u.claimsAt(delivery, u.mark(i), &u.entries[i]) {
			continue
		}
		debits = all[:rank+1]
		if quantity := u.entries[i][delivery].amount; u.mark(i) == 0 {
			u.wanted.add(uint64(quantity))
		} else {
			leastUseful = min(leastUseful, quantity-own.level)
		}
	}
	return debits, leastUseful
}

// copyAhead makes the copies that a round of the cash accounts would need now.
func (u *usher) copyAhead() {
	for a := range u.members {
		if len(u.debits(a)) >= manyDebits && u.standings[a].debitsOut > 0 && len(u.paymentsInQuestion(a)) > 0 {
			u.copiesOf(a)
		}
	}
	u.work.look(int(u.members))
}

// copiesOf returns the entries of an account's debits, or nil if they are better read from the book.
func (u *usher) copiesOf(a int32) []entry {
	debits := u.debits(a)
	if u.copies == nil || len(debits) < manyDebits {
		return nil
	}
	if u.copies[a] == nil {
		copies := make([]entry, len(debits))
		for rank, i := range debits {
			copies[rank] = u.entries[i]
		}
		u.copies[a] = copies
		u.work.look(2 * len(debits))
	}
	return u.copies[a]
}

func (u *usher) emptyFiles() {
	if u.files == nil {
		u.files = make([]file, 1+u.filing.len())
		u.largest = make([]int64, len(u.files))
	}
	for _, filed := range u.opened {
		*u.file(filed) = file{}
		u.largest[u.drawer(filed)] = 0
	}
	u.opened = u.opened[:0]
}

// filesOf returns the files in which a kept debit belongs.
func (u *usher) filesOf(e *entry, side int) [2]int32 {
	bondsSpared := u.standings[e[delivery].to].level >= e[delivery].amount
	if side == delivery {
		// Every claimant pays the same seller. One with the same buyer may need this debit's cash.
		if bondsSpared {
			return [2]int32{e[delivery].to, anybody}
		}
		return [2]int32{e[delivery].to, noFile}
	}
	cashSpared := u.standings[e[payment].to].level >= e[payment].amount
	switch {
	case bondsSpared && cashSpared:
		return [2]int32{anybody, noFile}
	case bondsSpared:
		return [2]int32{e[payment].to, noFile}
	case cashSpared:
		return [2]int32{e[delivery].to, noFile}
	}
	// Only a purchase of the same security from the same seller makes up for both.
	return [2]int32{e[delivery].from, noFile}
}

func (u *usher) noteKept(d keptDebit, e *entry) {
	u.kept = append(u.kept, d)
	for _, filed := range d.filed {
		if filed == noFile {
			return
		}
		f, largest := u.file(filed), &u.largest[u.drawer(filed)]
		relied := u.relied(e, filed)
		if *largest == 0 {
			u.opened = append(u.opened, filed)
			f.leastRelied = relied
		}
		*largest = max(*largest, d.amount)
		f.leastRelied = min(f.leastRelied, relied)
	}
}

// relied returns how much of an entry's credit its receiver could not do without, or a number that is not positive.
// The file says which of the two credits is meant.
func (u *usher) relied(e *entry, filed int32) int64 {
	if filed == anybody {
		return 0
	}
	t := &e[u.side(filed)]
	return t.amount - u.standings[t.to].level
}

// listPlaces goes through what screen has listed, oldest first. A kept debit is a place if an older claimant could use it.
// If it has a mark it is a claimant too, since it may be left out by the time that its turn comes.
func (u *usher) listPlaces(a int32) {
	u.claimants = u.claimants[:0]
	u.places = u.places[:0]
	if len(u.hopeful) == 0 {
		return
	}
	side, hopeful := u.side(a), u.hopeful
	debits, copies := u.debits(a), u.copiesOf(a)
	ranked := func(rank int32) debit {
		if copies != nil {
			return debit{entry: &copies[rank], number: debits[rank]}
		}
		return debit{entry: &u.entries[debits[rank]], number: debits[rank]}
	}
	u.wanted.reset(2 * len(hopeful))
	u.work.look(2 * (len(u.kept) + len(hopeful)))
	for _, d := range slices.Backward(u.kept) {
		for ; len(hopeful) > 0 && hopeful[len(hopeful)-1].rank > d.rank; hopeful = hopeful[:len(hopeful)-1] {
			h := hopeful[len(hopeful)-1]
			u.claim(side, ranked(h.rank), h.least)
		}
		j, before := debits[d.rank], len(u.places)
		for _, filed := range d.filed {
			if filed == noFile {
				break
			}
			if least := u.file(filed).least; least != 0 && least <= d.amount || side == delivery && u.wanted.has(wish(filed, d.amount)) {
				u.places = append(u.places, place{amount: d.amount, filed: filed, entry: j, age: u.index[j]})
			}
		}
		if len(u.places) > before && u.mark(j) != 0 {
			u.claim(side, ranked(d.rank), max(1, d.amount-u.standings[a].level))
		}
	}
}

// claim adds a claimant, and tells the files in which it will look what it needs.
func (u *usher) claim(side int, d debit, least int64) {
	u.claimants = append(u.claimants, d)
	files, count := u.filesFor(side, d.entry)
	for _, filed := range files[:count] {
		if u.mark(d.number) == 0 {
			u.wanted.add(wish(filed, least))
		} else if f := u.file(filed); u.largest[u.drawer(filed)] >= least && (f.least == 0 || least < f.least) {
			f.least = least
		}
	}
}

// filesFor returns the files in which an entry that is left out looks for a place.
func (u *usher) filesFor(side int, e *entry) (files [4]int32, count int) {
	switch {
	case side == payment:
		return [4]int32{anybody, e[delivery].to, e[payment].to, e[delivery].from}, 4
	case u.covered(e[payment]):
		return [4]int32{anybody, e[delivery].to}, 2
	}
	return [4]int32{e[delivery].to}, 1
}

// claimsAt reports whether an entry that is left out looks for a place on one side. It looks on only one.
// If its seller lacks the securities, then only another debit of those can make room for it.
func (u *usher) claimsAt(side int, mark Mark, e *entry) bool {
	forCash := mark&AheadForBuyer != 0 && u.covered(e[delivery])
	return forCash == (side == payment)
}

// wish mixes a file and a quantity into a number for a sieve.
func wish(filed int32, quantity int64) uint64 { return uint64(filed)<<32 + uint64(quantity) }
