package search

import (
	"math/bits"
	"sync/atomic"

	"korvane.example/korvane/protocol"
)

// Fit has a budget of steps, which depends only on the size of the book. A step is about the
// time that it takes to weigh one entry. Every loop is counted, and every stage has a fixed
// share, so obligations that exhaust one stage take nothing from the next.
//
// The stages that only improve a choice stop when their share is spent. Three stages must finish: the auction, which
// ends every shortfall, putBack, which restores what fits, and giveWay, which makes the exchanges of fairness.
// Their shares are divided further, among the accounts and the entries, so that nobody can spend another's.
// Only an entry that has spent its own share of putBack can be left out though it fits. Then
// the budget is said to bind, and the entry's two parties are Spenders. So is a member whose account
// has spent its share of giveWay, and is still owed an exchange.
const (
	// looksPerStep is how many entries can be passed over, unweighed, in the time of a step.
	looksPerStep = 8
	// looksPerLevel is the cost of one level of a heap or a sort, which may miss the cache.
	looksPerLevel = 2

	// maxScans is how often findFloor may look through an account's debits for impossible ones.
	maxScans = 8
	// auctionShare is the most steps, for each entry, that an auction spends while it may change its mind.
	auctionShare = 32
	// maxLaps is an account's share of the auction: how often it may go round its debits
	// in search of one that is kept. After that it takes the first that it finds.
	maxLaps = 32
	// exchangeShare is the most steps, for each entry, that exchanges spend.
	exchangeShare = 16
	// maxWaits is an entry's share of putBack: how often it may wait at one of its two accounts.
	maxWaits = 16
	// spareWaits is shared by the entries that have used their own, so that a small book is finished exactly.
	spareWaits = 1 << 14
	// If the caller will finish the choice, putBack gives up after roughShare steps for each entry,
	// and roughFairShare takes the place of fairShare.
	roughShare     = 4
	roughFairShare = 16
	// In version 2 that is pricedFairShare, which honest books of tens of millions need. A book
	// of a few hostile accounts, with more than ordinaryPostings entries for each, does not get it.
	pricedFairShare  = 64
	ordinaryPostings = 256

	// fairShare is the steps, for each entry, that all accounts share in giveWay. leastFairSteps is added.
	fairShare      = 128
	leastFairSteps = 1 << 20
	// If those run out, each account has ownFairShare steps for each of its debits, in up to ownFairRounds rounds.
	ownFairShare  = 64
	ownFairRounds = 32
	// placeLooks is an account's share of one such round, for each of its debits. leastPlaceLooks is added.
	placeLooks      = 128
	leastPlaceLooks = 128

	// The rest of these hold for a Prompt request. A step of the drain is the slower the larger the book, so it has promptDrainWork over the entries.
	promptDrainWork = 1 << 45
	// promptSectionSteps is the most that one section's share of the rounding can be.
	promptSectionSteps = 1 << 26
	// After promptAuctionSteps, each bid of an auction takes the first debit that it finds.
	promptAuctionSteps = 1 << 24
	// Once the search has no steps left to improve its choice, it leaves over promptWaiters entries for its caller to put back and to exchange.
	// It looks for no rings among so many of one lane.
	promptWaiters = 1 << 20

	// These add up the shares, and the worst that the stages which must finish can cost.
	// journal/26-netting-budget.md, journal/35-netting-value.md and journal/bugs/known-3.md have the sum.
	budgetPerBook    = 5 << 20
	budgetPerAccount = 48
	budgetPerEntry   = 896
	budgetPerLevel   = 20 // for each entry, and each level of a heap or a sort that holds them all
	// budgetPerCoreEntry is what the deep search adds, for each entry up to maxCore.
	budgetPerCoreEntry = 2400
)

// Budget returns the most steps that one call of Fit takes on a book of so many obligations and
// accounts, under either rule, at either effort and whatever the funds.
func Budget(obligations, accounts int) int64 {
	return quickBudget(obligations, accounts) + budgetPerCoreEntry*int64(min(obligations, maxCore))
}

// quickBudget is Budget without the deep search.
func quickBudget(obligations, accounts int) int64 {
	levels := int64(bits.Len(uint(obligations)))
	return budgetPerBook + budgetPerAccount*int64(accounts) + (budgetPerEntry+budgetPerLevel*levels)*int64(obligations)
}

// Budget returns the most steps that one call of Fit takes.
func (b *Book) Budget() int64 { return Budget(len(b.entries), len(b.accounts)) }

// A meter counts work. Each lane has its own, and their sum does not depend on the cores.
type meter struct {
	// weighed counts whole steps. The auction and the exchanges pace themselves by this part alone.
	weighed int64
	// looks counts all other work, in fractions of a step.
	looks int64
	// stop is [Request.Stop] in a solver's meter.
	stop *atomic.Bool
}

// steps returns all the work so far. Every long loop asks, so this is also where a search that has been abandoned ends.
func (m *meter) steps() int64 {
	heed(m.stop)
	return m.weighed + m.looks/looksPerStep
}

// look counts a pass over so many entries or accounts.
func (m *meter) look(count int) { m.looks += int64(count) }

// step counts a pass that takes a whole step for each entry or account.
func (m *meter) step(count int) { m.looks += looksPerStep * int64(count) }

// sort counts the sorting of so many entries.
func (m *meter) sort(count int) { m.look(looksPerLevel * count * bits.Len(uint(count))) }

// search counts one binary search among so many.
func (m *meter) search(count int) { m.look(looksPerLevel * bits.Len(uint(count))) }

// add counts the work of some lanes.
func (m *meter) add(lanes []meter) {
	for _, lane := range lanes {
		m.weighed += lane.weighed
		m.looks += lane.looks
	}
}

// swamped reports whether so many entries that are left out are too many to work on.
func (s *solver) swamped(count int) bool {
	return s.prompt && s.rough && count > promptWaiters && s.steps() >= s.limit
}

// spenders lists, in order, the parties to the entries that have spent their share.
func (s *solver) spenders() (members []protocol.Member) {
	s.look(len(s.spent))
	for member, spent := range s.spent {
		if spent {
			members = append(members, protocol.Member(member))
		}
	}
	return members
}
