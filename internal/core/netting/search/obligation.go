package search

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// byObligation applies ByObligation. Keeping the most value is NP-hard, so it
// finds a choice that fits and then improves it for as long as that pays.
// Estimates only steer the search: whether a choice fits is decided on the
// exact balances. journal/03-shortfalls.md has the figures behind each stage.
func (d *draft) byObligation(short []int32, request Request) (fit Fit) {
	s := newSolver(d)
	s.limit = cmp.Or(request.Steps, math.MaxInt64)
	s.prompt = request.Prompt
	s.rough = request.Rough && len(s.entries) > largeBook
	p := problem{short: short, contested: s.contested(short)}
	p.least = d.findFloor(short, &s.meter)
	p.turnover, p.buyers = s.turnover(request.Purchases)
	if request.Priced && request.Effort == Deep {
		fit.LeastLost = s.chooseByPrices(&p, request)
	} else {
		fit.LeastLost = s.choose(&p, request.Effort)
	}
	// In a large book that would take a sixth of the time, to break ties that no promise is about.
	if !request.Priced || !s.rough {
		s.favourOlder()
	}
	s.putBack()
	fair := s.giveWay(request)
	fit.Excluded = s.blame(short)
	fit.Finished = request.Rough && fair && !slices.ContainsFunc(fit.Excluded, func(s Shortfall) bool { return s.ShortfallAmount == 0 })
	fit.Lost = s.lost()
	fit.Spenders = s.spenders()
	fit.Steps = s.steps()
	return fit
}

// A problem is what is known of a book before anything is left out.
type problem struct {
	short, contested []int32
	least            floor
	turnover         int64
	buyers           int
}

// choose makes the quick search, and then the deep one if that is promising. It returns a true bound on what is lost.
func (s *solver) choose(p *problem, effort Effort) (leastLost Sum) {
	if s.chooseQuickly(p) {
		return s.lost()
	}
	if s.promising(p.least, p.turnover, p.buyers) && effort == Deep && s.steps() < s.limit {
		return s.deepen(p.least, p.turnover)
	}
	return p.least.lost
}

// chooseQuickly is the quick search. It reports whether it has ruled out every choice of more value.
func (s *solver) chooseQuickly(p *problem) (isBest bool) {
	unmended := slices.Clone(p.short)
	if len(s.entries) > largeBook {
		unmended = s.auctionInLanes(p.short)
	}
	s.sweep(unmended)
	s.auction(unmended, len(s.entries))
	if s.gaveUp {
		return false
	}
	s.putBack()
	s.closeRings()
	if s.gap(p.least) > p.turnover/negligible {
		s.exchange()
	}
	return s.solve(p.contested)
}

// A solver is a draft with the working state of ByObligation.
type solver struct {
	*draft
	meter
	limit     int64      // the step at which the stages that only improve a choice stop
	rough     bool       // whether the caller will finish the choice
	prompt    bool       // [Request.Prompt]
	hasty     bool       // whether the auction has taken promptAuctionSteps
	spent     []bool     // by member: whether one of its entries has spent its share of putBack, or one of its accounts that of giveWay
	lapped    []bool     // by account: whether it has gone round its debits maxLaps times
	standings []standing // by account
	queued    []bool     // by account: whether it awaits a turn in the auction
	flips     []uint8    // by entry: how often the auction has changed its mind
	waits     []uint8    // by entry: how often putBack has had it wait
	// patience, unless it is zero, is the step at which the auction gives up, with accounts still short. gaveUp says that it has.
	patience int64
	gaveUp   bool
	worth    seniority // zero in version 1, and in the first quick search
	// moved is the first side whose transfers a flip moves. A lane leaves payments for later.
	moved    int
	left     []int32 // what leftOut returned, until that changes
	watch    *watch  // set while giveWay runs
	outsized []int32 // narrow's result, kept to save allocating it again
}

// A standing is what the search knows about one account.
type standing struct {
	level int64 // the balance, capped
	price int64 // the value that lacking one unit is thought to cost, in 1/par
	// surveyed is the lack at which it was last found to have no outsized debits.
	surveyed int64
	// searched counts the debits that its bids have passed over, beyond their windows.
	searched int64
	// debitsOut and creditsOut count its entries that are left out.
	debitsOut, creditsOut int32
	// nextDebit and nextCredit are where the next windows on its postings begin.
	nextDebit, nextCredit int32
}

func newSolver(d *draft) *solver {
	s := &solver{meter: meter{stop: d.abandoned}, draft: d, standings: make([]standing, len(d.accounts))}
	s.queued = make([]bool, len(d.accounts))
	s.flips = make([]uint8, len(d.entries))
	s.spent = make([]bool, d.members)
	s.lapped = make([]bool, len(d.accounts))
	s.step(len(d.accounts))
	open := func(accounts span) {
		for a := accounts.start; a < accounts.end; a++ {
			s.standings[a].level = s.balance[a].Capped()
			s.standings[a].price = s.faceValue(a)
		}
	}
	open(span{start: 0, end: s.members})
	s.each(len(s.lanes), func(l int) { open(s.lanes[l].accounts) })
	return s
}

// flip is draft.flip, keeping the standings up to date.
func (s *solver) flip(i int32) {
	if s.watch != nil {
		s.watch.note(s, i)
	}
	s.out[i] = !s.out[i]
	for _, t := range s.entries[i][s.moved:] {
		s.move(t, s.out[i])
	}
	s.weighed++
	s.left = nil
}

// move undoes a transfer that is now left out, or makes one that is put back.
func (s *solver) move(t transfer, out bool) {
	change := int32(-1)
	if out {
		t.amount = -t.amount
		change = 1
	}
	paid, got := s.balance[t.from].Plus(-t.amount), s.balance[t.to].Plus(t.amount)
	s.balance[t.from] = paid
	s.balance[t.to] = got
	from, to := &s.standings[t.from], &s.standings[t.to]
	from.level = paid.Capped()
	from.debitsOut += change
	to.level = got.Capped()
	to.creditsOut += change
}

func (s *solver) short(a int32) bool { return s.standings[a].level < 0 }

// covered reports whether the source of a left-out transfer could make it.
func (s *solver) covered(t transfer) bool { return s.standings[t.from].level >= t.amount }

// fits reports whether a left-out entry could be put back on its own.
func (s *solver) fits(i int32) bool {
	return s.covered(s.entries[i][delivery]) && s.covered(s.entries[i][payment])
}

// excluded lists the entries that are left out, in the book's order. The list is shared.
func (s *solver) excluded() []int32 {
	if s.left == nil {
		count := 0
		for a := range s.members {
			count += int(s.standings[a].debitsOut)
		}
		s.left = s.appendExcluded(make([]int32, 0, count), span{start: 0, end: int32(len(s.entries))})
		s.look(int(s.members) + len(s.entries))
	}
	return s.left
}

func (s *solver) appendExcluded(list []int32, entries span) []int32 {
	// A branch on each entry would often be mispredicted, so they are sifted a block at a time.
	var block [256]int32
	for start := entries.start; start < entries.end; start += int32(len(block)) {
		n := 0
		for k, out := range s.out[start:min(start+int32(len(block)), entries.end)] {
			var step int
			block[uint8(n)] = start + int32(k)
			if out {
				step = 1
			}
			n += step
		}
		list = append(list, block[:n]...)
	}
	return list
}

// ages marks the positions, in what Open was given, of the entries that are left out.
func (s *solver) ages() []uint64 {
	ages := make([]uint64, len(s.entries)/64+1)
	s.look(len(ages) + len(s.excluded()))
	for _, i := range s.excluded() {
		ages[uint32(s.index[i])/64] |= 1 << (uint32(s.index[i]) % 64)
	}
	return ages
}

// excludedByAge visits, oldest first, the entries that were left out when it began.
func (s *solver) excludedByAge(yield func(int32) bool) {
	for w, word := range s.ages() {
		for ; word != 0; word &= word - 1 {
			if !yield(s.byAge[w*64+bits.TrailingZeros64(word)]) {
				return
			}
		}
	}
}

// nobody stands in for the account to blame, when only the budget left an entry out.
const nobody = -1

// blame explains each entry that is left out, and settles which accounts are
// wanting. The auction marked all that were ever short; one still binds if it
// could not make all of its left-out transfers.
func (s *solver) blame(shortAtFirst []int32) []Shortfall {
	left, unpaid := s.excluded(), make([]uint64, len(s.accounts))
	s.step(len(left))
	s.look(2 * len(s.accounts))
	for _, i := range left {
		for _, t := range &s.entries[i] {
			unpaid[t.from] = min(unpaid[t.from]+uint64(t.amount), 1<<63)
		}
	}
	for a, wasShort := range s.wanting {
		s.wanting[a] = wasShort && unpaid[a] > uint64(s.standings[a].level)
	}
	cause := make([]bool, len(s.accounts))
	for _, a := range shortAtFirst {
		cause[a] = true
	}
	// The entries are read in the book's order, and each is written where its age belongs.
	ages := s.ages()
	before := make([]int, len(ages))
	for w := 1; w < len(ages); w++ {
		before[w] = before[w-1] + bits.OnesCount64(ages[w-1])
	}
	shortfalls, blamed := make([]Shortfall, len(left)), make([]int32, len(left))
	s.each(len(left)/leastShare+1, func(share int) {
		for k := share * leastShare; k < min(len(left), (share+1)*leastShare); k++ {
			// If both lack something, the seller is blamed, unless only the buyer
			// was short before anything was left out.
			i := left[k]
			t, other := s.entries[i][delivery], s.entries[i][payment]
			if s.covered(t) || !s.covered(other) && cause[other.from] && !cause[t.from] {
				t = other
			}
			age := uint32(s.index[i])
			place := before[age/64] + bits.OnesCount64(ages[age/64]&(1<<(age%64)-1))
			if s.covered(t) {
				shortfalls[place] = Shortfall{Index: int(age)}
				blamed[k] = nobody
			} else {
				shortfalls[place] = Shortfall{Index: int(age), Account: s.accounts[t.from], ShortfallAmount: t.amount - s.standings[t.from].level}
				blamed[k] = t.from
			}
		}
	})
	for _, a := range blamed {
		if a != nobody {
			s.wanting[a] = true
		}
	}
	return shortfalls
}
