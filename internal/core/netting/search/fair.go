package search

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// giveWay makes the exchanges that fairness requires, whatever they cost in value. An entry that is left
// out takes the place of a newer debit of the same account, if that exchange alone leaves no account short,
// and if it is marked for that account or both deliver the same quantity. Each exchange keeps an older
// entry, so they come to an end. It starts and ends with nothing left out that fits.
//
// The accounts first share one lot of steps, which is nearly always enough. If it is not, each goes on with steps of its own.
// An account that is still owed an exchange after that makes its member a spender, unless the caller will finish the choice.
// It reports whether the shared steps were enough.
func (s *solver) giveWay(request Request) (finished bool) {
	if s.prompt && s.swamped(len(s.excluded())) {
		return false
	}
	common := usher{solver: s, marks: s.marksByEntry(request.Marks), marked: int32(len(request.Marks)), banded: request.Priced}
	cash, ushers := common, make([]usher, len(s.lanes))
	cash.filing = span{end: int32(len(s.accounts))}
	cash.copies = map[int32][]entry{}
	for l := range ushers {
		ushers[l] = common
		ushers[l].filing = s.lanes[l].accounts
	}
	s.watch = &watch{calm: make([]bool, len(s.accounts)), noted: make([]bool, len(s.accounts))}
	defer func() { s.watch = nil }()
	if s.exchangeOnSharedSteps(&cash, ushers, request.Thrifty) {
		return true
	}
	if !s.rough {
		cash.exchangeOnOwnSteps()
	}
	s.favourOlderTwins() // moves no balance, so nothing more can fit after it
	if !request.Rough {
		cash.nameTheUnfair()
	}
	return false
}

// exchangeOnSharedSteps reports false if the steps ran out before the exchanges did, for the book or for one account in a round.
func (s *solver) exchangeOnSharedSteps(cash *usher, ushers []usher, thrifty bool) (finished bool) {
	perEntry := int64(fairShare)
	if s.rough {
		perEntry = roughFairShare
		if cash.banded && len(s.accounts) > len(s.entries)/ordinaryPostings {
			perEntry = pricedFairShare
		}
		if thrifty {
			perEntry = 0
		}
	}
	share := min(s.limit, s.steps()+leastFairSteps+perEntry*int64(len(s.entries)))
	// Each side goes on until it is quiet, and only then is the other looked at again.
	side, quietSides := delivery, 0
	for s.steps() < share {
		var exchanged bool
		if side == delivery {
			// Looking changes nothing, so the lanes look side by side, while the cash is got ready.
			s.each(1+len(ushers), func(n int) {
				if n > 0 {
					ushers[n-1].survey(s.lanes[n-1].accounts)
				} else if cash.marked > 0 && len(cash.copies) == 0 {
					cash.copyAhead()
				}
			})
			for l := range ushers {
				exchanged = ushers[l].serve(ushers[l].unfair) || exchanged
			}
		} else if cash.marked > 0 {
			exchanged = cash.serve(cash.divided(span{end: s.members}))
		}
		if exchanged {
			cash.refill()
			quietSides = 0
			continue
		}
		quietSides++
		if quietSides == 2 {
			return !cash.abandoned && !slices.ContainsFunc(ushers, func(u usher) bool { return u.abandoned })
		}
		side = 1 - side
	}
	return false
}

// exchangeOnOwnSteps gives every account a turn in each round, for as long as it has steps left. So an account
// gets as many turns beside a hostile book as it would alone. The usher must be able to file under any account.
func (u *usher) exchangeOnOwnSteps() {
	used := make([]int64, len(u.accounts))
	// The accounts' shares come to half of this. The rest is for putting back what their exchanges make room for.
	end := u.steps() + leastFairSteps + 4*ownFairShare*int64(len(u.entries))
	sides := [...]span{{start: u.members, end: int32(len(u.accounts))}, {end: u.members}}
	for turn, quietSides := 0, 0; turn < 2*ownFairRounds && quietSides < 2 && u.steps() < end; turn++ {
		quietSides++
		accounts := u.divided(sides[turn%2])
		u.handIn()
		for _, a := range accounts {
			if used[a] > ownFairShare*int64(len(u.debits(a))) {
				continue
			}
			before := u.steps()
			if u.serve([]int32{a}) {
				quietSides = 0
			}
			used[a] += u.steps() - before
		}
		if quietSides == 0 {
			u.refill()
		}
	}
}

// nameTheUnfair makes a spender of each member with an account that is still owed an exchange, or in which that could not be ruled out.
func (u *usher) nameTheUnfair() {
	clear(u.watch.calm)
	for _, a := range u.divided(span{end: int32(len(u.accounts))}) {
		u.abandoned = false
		if u.offer(a, false) || u.abandoned {
			u.spent[u.accounts[a].Member()] = true
		}
	}
	u.handIn()
}

// handIn adds the usher's work to the solver's.
func (u *usher) handIn() {
	u.add([]meter{u.work})
	u.work = meter{}
}

// serve makes the exchanges of some accounts, and reports whether there were any.
func (u *usher) serve(accounts []int32) (exchanged bool) {
	for _, a := range accounts {
		found := u.offer(a, true)
		exchanged = exchanged || found
		// One exchange often leads to another among the same few debits. Following those up spares rounds over all of them.
		for n := 0; found && n < maxFollowUps && len(u.kept)+len(u.hopeful) < len(u.debits(a))/4; n++ {
			u.makeShortlist()
			found = u.offer(a, true)
		}
		u.shortlist = u.shortlist[:0]
	}
	u.handIn()
	return exchanged
}

// makeShortlist limits the next offers to the debits that the last one found to be kept or hopeful, unless they are limited already.
func (u *usher) makeShortlist() {
	if len(u.shortlist) > 0 {
		return
	}
	hopeful := u.hopeful
	for _, d := range u.kept {
		for ; len(hopeful) > 0 && hopeful[0].rank < d.rank; hopeful = hopeful[1:] {
			u.shortlist = append(u.shortlist, hopeful[0].rank)
		}
		u.shortlist = append(u.shortlist, d.rank)
	}
	for _, h := range hopeful {
		u.shortlist = append(u.shortlist, h.rank)
	}
	u.work.look(len(u.shortlist))
}

// refill puts back what the exchanges of a round have made room for. Entries with a mark go first, and
// by age, or the next round would only exchange them for the newer ones that had been put back.
func (u *usher) refill() {
	for pass := 0; ; pass++ {
		ready := u.watch.rouse(u)
		if len(ready) == 0 {
			return
		}
		if pass == refillPasses {
			u.putBack()
			u.watch.rouse(u)
			return
		}
		u.putBackInOrder(ready, func(i int32) int64 {
			if u.mark(i) != 0 {
				return math.MaxInt64
			}
			return u.entries[i].value()
		})
		// One that lost its turn to another may have been made room for again, though no account has risen on balance.
		u.watch.doubtful = append(u.watch.doubtful, ready...)
	}
}

// marksByEntry puts the marks of a request in the order of the entries. It returns nil if there are none.
func (s *solver) marksByEntry(byAge []Mark) []Mark {
	if len(byAge) == 0 {
		return nil
	}
	marks := make([]Mark, len(s.entries))
	for age, mark := range byAge[:min(len(byAge), len(marks))] {
		marks[s.byAge[age]] = mark
	}
	s.look(len(marks))
	return marks
}

// A watch spares later rounds the accounts in which nothing can have changed.
type watch struct {
	// calm says, by securities account, that it had no place for any of its debits at the last survey, and still has none.
	calm []bool
	// before has each account that has moved since the last call of rouse, with its level until then.
	before []transfer
	noted  []bool // by account: whether it is in before
	// doubtful has the entries that have been left out since then, and those that fitted then.
	doubtful []int32
}

// note is told of each entry that is about to be flipped.
func (w *watch) note(s *solver, i int32) {
	if !s.out[i] {
		w.doubtful = append(w.doubtful, i)
	}
	for _, t := range &s.entries[i] {
		for _, a := range [...]int32{t.from, t.to} {
			if !w.noted[a] {
				w.noted[a] = true
				w.before = append(w.before, transfer{to: a, amount: s.standings[a].level})
			}
		}
	}
}

// rouse ends the calm of the accounts that have moved, of those that deliver to one that has more to spare, and of those
// whose buyer may now be able to pay. It returns the debits that now fit, of the accounts that have risen. Some may be listed twice.
func (w *watch) rouse(u *usher) (ready []int32) {
	u.step(len(w.before))
	for _, was := range w.before {
		a, level := was.to, u.standings[was.to].level
		w.noted[a] = false
		w.calm[a] = false
		if level <= was.amount {
			continue
		}
		side := u.side(a)
		if side == delivery {
			u.look(len(u.credits(a)))
			for _, i := range u.credits(a) {
				w.calm[u.entries[i][delivery].from] = false
			}
		}
		if u.standings[a].debitsOut == 0 {
			continue
		}
		copies := u.copies[a]
		u.look(len(u.debits(a)))
		for rank, i := range u.debits(a) {
			if copies != nil && copies[rank][side].amount > level || !u.out[i] {
				continue
			}
			if e := &u.entries[i]; e[side].amount <= level {
				w.calm[e[delivery].from] = false
				if u.fits(i) {
					ready = append(ready, i)
				}
			}
		}
	}
	w.before = w.before[:0]
	u.look(len(w.doubtful))
	for _, i := range w.doubtful {
		if u.out[i] && u.fits(i) {
			ready = append(ready, i)
		}
	}
	w.doubtful = w.doubtful[:0]
	return ready
}

// An usher finds the exchanges that fairness requires, in one account after another.
type usher struct {
	*solver
	work  meter
	marks []Mark // by entry
	// marked is an age from which on no entry has a mark.
	marked int32
	// banded sorts the deliveries of one quantity by their cash as well. See band.
	banded bool
	// filing is the accounts under which it may file a place.
	filing span
	// copies has, for each cash account with many debits, their entries in the order of its postings. A dealer's
	// purchases lie all over the book, and every round reads them. It is nil in a lane, whose entries lie together.
	copies map[int32][]entry

	unfair    []int32 // the accounts in which the last survey found an exchange
	abandoned bool    // whether some account has used up its share of a round

	// These describe one account. A debit's rank is its index in the account's postings, so a lower rank is newer.
	shortlist []int32     // unless it is empty, the ranks of the only debits to look at
	kept      []keptDebit // newest first
	hopeful   []hope      // newest first
	files     []file      // first that of anybody, and then one for each account of filing
	largest   []int64     // by file: the largest amount among its kept debits that have been read so far
	opened    []int32     // the files that are not empty
	claimants []debit     // the debits that are left out or may come to be, oldest first
	places    []place
	remaining partition // by place: the root is the next place that may still be taken
	// wanted has the quantities of the claimants with no mark, by the files in which they look.
	wanted sieve
}

const (
	// manyDebits is how many debits a cash account must have for an usher to copy them.
	manyDebits = 256
	// maxMisses is how many places that will not do a claimant looks at, once the files are stale.
	maxMisses = 8
	// maxFollowUps is how often an account's shortlist is gone through in one round.
	maxFollowUps = 8
	// refillPasses is how often refill puts back what fits at once, before it leaves the rest to putBack.
	refillPasses = 3
)

// A debit is an entry's number, with the entry or a copy of it.
type debit struct {
	*entry
	number int32
}

// A keptDebit has the files in which it would be a place. Either may be noFile.
type keptDebit struct {
	amount int64
	rank   int32
	filed  [2]int32
}

// A hope is a debit that is left out, and may find a place. If it has a mark, the place must have at least an amount.
type hope struct {
	least int64
	rank  int32
}

// A place is a kept debit that might have to give way. It is filed under an account that it credits, where
// only a claimant that credits the same account will look, or under anybody if no account relies on it.
type place struct {
	amount, band int64
	// leastRelied is the least that a claimant must credit to the file's account, to take this place or a later one of the file.
	leastRelied  int64
	filed, entry int32
	age          int32
}

const (
	anybody = -1
	noFile  = -2
)

// A file sums up the places that are filed under one account, or under anybody. Its zero value is empty.
type file struct {
	// leastRelied is the least that any of its kept debits so far leaves for a claimant to make up for.
	leastRelied int64
	// least is the smallest amount that would do for a claimant with a mark, among those read so far. It is zero if there is none.
	least  int64
	places span
	// bandBits is the logarithm of the cash that one of its bands spans.
	bandBits uint8
}

// drawer returns where a file is in files and largest.
func (u *usher) drawer(filed int32) int32 { return max(0, 1+filed-u.filing.start) }

func (u *usher) file(filed int32) *file { return &u.files[u.drawer(filed)] }

func comparePlaces(a, b place) int {
	if a.filed != b.filed {
		return cmp.Compare(a.filed, b.filed)
	}
	if a.amount != b.amount {
		return cmp.Compare(a.amount, b.amount)
	}
	if a.band != b.band {
		return cmp.Compare(a.band, b.band)
	}
	return cmp.Compare(b.age, a.age)
}

func (u *usher) mark(i int32) Mark {
	if u.marks == nil {
		return 0
	}
	return u.marks[i]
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
	u.unfair = slices.DeleteFunc(u.divided(accounts), func(a int32) bool {
		found := u.offer(a, false)
		u.watch.calm[a] = len(u.places) == 0
		return !found
	})
}

// offer lets each debit of an account that is left out, oldest first, take the smallest place that it may.
// It reports whether one did. Unless it is to act, it only reports whether one could.
func (u *usher) offer(a int32, act bool) (found bool) {
	if !u.gather(a) {
		return false
	}
	share := u.work.looks + leastPlaceLooks + placeLooks*int64(cmp.Or(len(u.shortlist), len(u.debits(a))))
	for _, claimant := range u.claimants {
		i := claimant.number
		if !u.out[i] {
			continue
		}
		if u.work.looks > share {
			u.abandoned = true
			break
		}
		if act && u.covered(claimant.entry[u.side(a)]) && u.fits(i) {
			u.flip(i)
			found = true
			continue
		}
		j := u.placeFor(a, claimant, found)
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

// placeFor returns a kept debit of an account whose place a claimant may take, or -1.
// If the files are stale, another round will follow, so it gives up after a few places that will not do.
func (u *usher) placeFor(a int32, claimant debit, stale bool) int32 {
	i, e := claimant.number, claimant.entry
	side := u.side(a)
	misses := 0
	u.work.step(1)
	if !u.claimsAt(side, u.mark(i), e) {
		return -1
	}
	amount := e[side].amount
	files, count := u.filesFor(side, e)
	for _, filed := range files[:count] {
		least, most := amount, amount
		credit := e[u.side(filed)].amount
		if u.mark(i) != 0 {
			least = amount - min(amount, u.standings[a].level)
			most = math.MaxInt64
		}
		// Later claimants are newer still, so a place that is too old for this one is gone for good.
		gone := func(n int32) bool { return u.out[u.places[n].entry] || u.places[n].age < u.index[i] }
		own := &u.file(filed).places
		for own.len() > 0 && gone(own.end-1) {
			own.end--
		}
		if own.len() == 0 || u.places[own.end-1].amount < least {
			continue
		}
		lowest, highest := u.bandsFor(e, filed)
		for n := u.remaining.root(u.firstPlace(*own, least, 0), &u.work); n < own.end; n = u.remaining.root(n+1, &u.work) {
			u.work.look(2)
			if u.places[n].amount > most || u.places[n].leastRelied > credit {
				break
			}
			if gone(n) {
				u.remaining[n] = n + 1
				continue
			}
			j := u.places[n].entry
			if u.goesAhead(i, j) && u.canSwap(i, j) {
				return j
			}
			if now := u.filesOf(&u.entries[j], side); now[0] != filed && now[1] != filed {
				u.remaining[n] = n + 1
			}
			misses++
			if stale && misses >= maxMisses {
				break
			}
			n = u.lastOutOfReach(span{start: n, end: own.end}, lowest, highest)
		}
	}
	return -1
}

// firstPlace returns where a file's places begin that have a larger amount, or the same and at least some band.
func (u *usher) firstPlace(places span, amount, band int64) int32 {
	u.work.search(int(places.len()))
	own := u.places[places.start:places.end]
	return places.start + int32(sort.Search(len(own), func(n int) bool { return own[n].amount > amount || own[n].amount == amount && own[n].band >= band }))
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
