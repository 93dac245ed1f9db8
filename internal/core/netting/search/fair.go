package search

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
)

// giveWay makes the exchanges that fairness requires, whatever they cost in value. An entry that is left
// out takes the place of a newer debit of the same account, if that exchange alone leaves no account short,
// and if it is marked for that account or both deliver the same quantity. Each exchange keeps an older
// entry, so they come to an end. It starts and ends with nothing left out that fits.
//
// It reports false if the steps ran out first, for the book or for one account.
func (s *solver) giveWay(marks []Mark) (finished bool) {
	share := min(s.limit, s.steps()+leastFairSteps+fairShare*int64(len(s.entries)))
	cash, ushers := usher{solver: s, marks: marks}, make([]usher, len(s.lanes))
	for l := range ushers {
		ushers[l] = usher{solver: s, marks: marks}
	}
	s.watch = &watch{calm: make([]bool, len(s.accounts)), noted: make([]bool, len(s.accounts))}
	defer func() { s.watch = nil }()
	for s.steps() < share {
		s.watch.rouse(s)
		// Looking changes nothing, so the lanes look side by side.
		parallel.Each(len(ushers), func(l int) { ushers[l].survey(s.lanes[l].accounts) })
		exchanged, abandoned := false, false
		serve := func(u *usher, accounts []int32) {
			for _, a := range accounts {
				exchanged = u.offer(a, true) || exchanged
			}
			abandoned = abandoned || u.abandoned
			s.add([]meter{u.work})
			u.work = meter{}
		}
		for l := range ushers {
			serve(&ushers[l], ushers[l].unfair)
		}
		if len(marks) > 0 {
			serve(&cash, cash.divided(span{end: s.members}))
		}
		if !exchanged {
			return !abandoned
		}
		s.putBack()
	}
	return false
}

// A watch spares later rounds the securities accounts in which nothing can have changed.
type watch struct {
	// calm says, by account, that it has no exchange to make, and that no change in anybody's cash could give it one.
	calm []bool
	// before has each securities account that this round has moved, with its level until then.
	before []transfer
	noted  []bool // by account: whether it is in before
}

// note is told of each entry that is about to be flipped.
func (w *watch) note(s *solver, i int32) {
	t := s.entries[i][delivery]
	for _, a := range [...]int32{t.from, t.to} {
		if !w.noted[a] {
			w.noted[a] = true
			w.before = append(w.before, transfer{to: a, amount: s.standings[a].level})
		}
	}
}

// rouse ends the calm of the accounts that have moved, and of those that deliver to one that has more to spare.
func (w *watch) rouse(s *solver) {
	s.step(len(w.before))
	for _, was := range w.before {
		w.noted[was.to] = false
		w.calm[was.to] = false
		if s.standings[was.to].level <= was.amount {
			continue
		}
		s.look(len(s.credits(was.to)))
		for _, i := range s.credits(was.to) {
			w.calm[s.entries[i][delivery].from] = false
		}
	}
	w.before = w.before[:0]
}

// An usher finds the exchanges that fairness requires, in one account after another.
type usher struct {
	*solver
	work  meter
	marks []Mark

	unfair    []int32 // the accounts in which the last survey found an exchange
	abandoned bool    // whether some account has used up its share of a round

	// These describe one account.
	claimants []int32 // the debits that are left out or may come to be, oldest first
	places    []place
	remaining partition // by place: the root is the next place that may still be taken
	// wanted has the quantities of the claimants with no mark, by the files in which they look.
	wanted sieve
}

// A place is a kept debit that might have to give way. It is filed under an account that it credits, where
// only a claimant that credits the same account will look, or under anybody if no account relies on it.
type place struct {
	amount       int64
	filed, entry int32
	age          int32
}

const anybody = -1

func comparePlaces(a, b place) int {
	if a.filed != b.filed {
		return cmp.Compare(a.filed, b.filed)
	}
	if a.amount != b.amount {
		return cmp.Compare(a.amount, b.amount)
	}
	return cmp.Compare(b.age, a.age)
}

func (u *usher) mark(i int32) Mark {
	if len(u.marks) > 0 && int(u.index[i]) < len(u.marks) {
		return u.marks[u.index[i]]
	}
	return 0
}

// divided lists those of some accounts that have both debits that are kept and debits that are left out.
func (u *usher) divided(accounts span) []int32 {
	list := u.unfair[:0]
	u.work.look(2 * int(accounts.len()))
	for a := accounts.start; a < accounts.end; a++ {
		if out := int(u.standings[a].debitsOut); out > 0 && out < len(u.debits(a)) && !u.watch.calm[a] {
			list = append(list, a)
		}
	}
	return list
}

func (u *usher) survey(accounts span) {
	u.unfair = slices.DeleteFunc(u.divided(accounts), func(a int32) bool { return !u.offer(a, false) })
}

// offer lets each debit of an account that is left out, oldest first, take the smallest place that it may.
// It reports whether one did. Unless it is to act, it only reports whether one could.
func (u *usher) offer(a int32, act bool) (found bool) {
	if !u.gather(a) {
		return false
	}
	share := u.work.looks + leastPlaceLooks + placeLooks*int64(len(u.debits(a)))
	for _, i := range u.claimants {
		if !u.out[i] {
			continue
		}
		if u.work.looks > share {
			u.abandoned = true
			break
		}
		if act && u.fits(i) {
			u.flip(i)
			found = true
			continue
		}
		j := u.placeFor(a, i)
		if j < 0 {
			continue
		}
		if !act {
			return true
		}
		u.flip(i)
		u.flip(j)
		found = true
	}
	return found
}

// gather lists an account's claimants and places, and reports whether there are any places.
func (u *usher) gather(a int32) bool {
	side, debits := u.side(a), u.debits(a)
	u.claimants = u.claimants[:0]
	u.places = u.places[:0]
	u.wanted.reset(2 * int(u.standings[a].debitsOut))
	u.work.look(looksPerStep + 3*len(debits))
	// An older debit with a mark needs a place of at least this amount. It is unsigned, so that at first none will do.
	least := uint64(math.MaxUint64)
	awaitsCash := side == payment
	for _, i := range slices.Backward(debits) {
		if !u.out[i] && len(u.claimants) == 0 {
			continue
		}
		e := &u.entries[i]
		amount := e[side].amount
		switch {
		case !u.out[i]:
			filed := len(u.places)
			if uint64(amount) >= least {
				u.file(i, side)
			} else if side == delivery {
				u.fileIfWanted(i)
			}
			if len(u.places) > filed && u.mark(i) != 0 {
				u.claimants = append(u.claimants, i)
			}
		case !u.claimsAt(side, i):
		case u.mark(i) != 0:
			u.claimants = append(u.claimants, i)
			least = min(least, uint64(amount-min(amount, u.standings[a].level)))
		default:
			u.claimants = append(u.claimants, i)
			u.wanted.add(wish(e[delivery].to, amount))
			if u.covered(e[payment]) {
				u.wanted.add(wish(anybody, amount))
			} else {
				awaitsCash = true
			}
		}
	}
	if len(u.places) == 0 {
		u.watch.calm[a] = !awaitsCash
		return false
	}
	u.work.sort(len(u.places))
	u.work.look(2 * len(u.places))
	slices.SortFunc(u.places, comparePlaces)
	u.remaining.reset(len(u.places) + 1)
	return true
}

// claimsAt reports whether an entry that is left out looks for a place on one side. It looks on only one.
// If its seller lacks the securities, then only another debit of those can make room for it.
func (u *usher) claimsAt(side int, i int32) bool {
	forCash := u.mark(i)&AheadForBuyer != 0 && u.covered(u.entries[i][delivery])
	return forCash == (side == payment)
}

// wish mixes a file and a quantity into a number for a sieve.
func wish(filed int32, quantity int64) uint64 { return uint64(filed)<<32 + uint64(quantity) }

// fileIfWanted adds those places of a kept delivery at which an older one of the same quantity may look.
func (u *usher) fileIfWanted(j int32) {
	t := &u.entries[j][delivery]
	if u.wanted.has(wish(t.to, t.amount)) {
		u.places = append(u.places, place{amount: t.amount, filed: t.to, entry: j, age: u.index[j]})
	}
	if u.wanted.has(wish(anybody, t.amount)) && u.standings[t.to].level >= t.amount {
		u.places = append(u.places, place{amount: t.amount, filed: anybody, entry: j, age: u.index[j]})
	}
}

// file adds the places of a kept debit.
func (u *usher) file(j int32, side int) {
	e := &u.entries[j]
	add := func(filed int32) {
		u.places = append(u.places, place{amount: e[side].amount, filed: filed, entry: j, age: u.index[j]})
	}
	bondsSpared := u.standings[e[delivery].to].level >= e[delivery].amount
	switch {
	case side == delivery:
		// Every claimant pays the same seller. One with the same buyer may need this debit's cash.
		add(e[delivery].to)
		if bondsSpared {
			add(anybody)
		}
	case u.standings[e[payment].to].level < e[payment].amount:
		add(e[payment].to)
	case !bondsSpared:
		add(e[delivery].to)
	default:
		add(anybody)
	}
}

// placeFor returns a kept debit of an account whose place an entry may take, or -1.
func (u *usher) placeFor(a, i int32) int32 {
	e, side := &u.entries[i], u.side(a)
	files := [...]int32{anybody, e[delivery].to, e[payment].to}
	looked := files[:]
	u.work.step(1)
	switch {
	case !u.claimsAt(side, i):
		return -1
	case side == delivery && u.covered(e[payment]):
		looked = files[:2]
	case side == delivery:
		looked = files[1:2]
	}
	amount := e[side].amount
	for _, filed := range looked {
		least, most := amount, amount
		if u.mark(i) != 0 {
			least = amount - min(amount, u.standings[a].level)
			most = math.MaxInt64
			if filed == e[side].to {
				most = cappedAdd(amount, u.standings[filed].level)
			}
		}
		for n := u.remaining.root(u.firstPlace(filed, least), &u.work); int(n) < len(u.places); n = u.remaining.root(n+1, &u.work) {
			p := u.places[n]
			u.work.look(2)
			if p.filed != filed || p.amount > most {
				break
			}
			if u.out[p.entry] || p.age < u.index[i] {
				u.remaining[n] = n + 1 // Later claimants are newer still.
			} else if u.goesAhead(i, p.entry) && u.canSwap(i, p.entry) {
				return p.entry
			}
		}
	}
	return -1
}

// firstPlace returns where a file's places of at least some amount begin.
func (u *usher) firstPlace(filed int32, amount int64) int32 {
	u.work.search(len(u.places))
	return int32(sort.Search(len(u.places), func(n int) bool {
		p := &u.places[n]
		return p.filed > filed || p.filed == filed && p.amount >= amount
	}))
}

// goesAhead reports whether fairness prefers an entry to a newer one.
func (u *usher) goesAhead(i, j int32) bool {
	e := &u.entries[i]
	newer := &u.entries[j]
	mark := u.mark(i)
	if e[delivery].from == newer[delivery].from && (mark&AheadForSeller != 0 || e[delivery].amount == newer[delivery].amount) {
		return true
	}
	return mark&AheadForBuyer != 0 && e[payment].from == newer[payment].from
}
