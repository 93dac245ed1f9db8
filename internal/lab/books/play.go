package books

import (
	"runtime"
	"slices"
	"sort"
	"time"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/core/netting/timetable"
	"korvane.example/korvane/protocol"
)

// carryCycles is how many more tries an obligation gets, as in a network with the default rules.
const carryCycles = 3

// A Clearer chooses what a cycle leaves out.
type Clearer func(netting.Book, netting.Request) netting.Fit

// A Cycle says how one cycle went. Values are in cents.
type Cycle struct {
	// Took is the time from the cut-off, when the tally is opened, to the fit.
	// It includes any time by which the drafts would have run past the cut-off. Drafting is the time of them all.
	Took, Drafting                 time.Duration
	Carried, Excluded              int
	Rejected, Spenders             int
	NewValue, NewLost              float64
	Lost, LeastLost, RejectedValue float64
}

// A Season is the cycles that a market was played for.
type Season []Cycle

// Play nets some cycles of a market, and carries what each leaves out into the next.
// If there is a timetable, a large book is drafted by that, with the funds of its cut-off.
func Play(market Market, cycles int, clearer Clearer, drafts *timetable.Timetable) (season Season) {
	var carried []netting.Obligation
	var tries []int
	left := func() []protocol.Leg { return nil }
	for cycle := range cycles {
		stream, funds := market(cycle, left)
		tally := netting.NewTally(netting.DefaultLimits(), carried)
		drafting, overrun := stream.draft(tally, funds, drafts)
		runtime.GC() // The market's garbage is not the clearer's to collect.
		began := time.Now().Add(-overrun)
		book := tally.Open(nil)
		pressing := sort.Search(len(tries), func(i int) bool { return tries[i] < carryCycles-1 })
		fit := clearer(book, netting.Request{Funds: funds, Pressing: pressing})
		c := Cycle{
			Took: time.Since(began), Drafting: drafting, Carried: len(carried), Excluded: len(fit.Excluded), Spenders: len(fit.Spenders),
			NewValue: float64(book.Value().Capped()), LeastLost: float64(fit.LeastLost.Capped()),
		}
		for _, o := range carried {
			c.NewValue -= float64(o.Cash)
		}
		carried, tries = c.carry(tally, fit.Excluded, tries)
		legs := fit.Legs
		left = func() []protocol.Leg { return append(slices.Concat(funds...), legs...) }
		season = append(season, c)
	}
	return season
}

const (
	// mostMembers is more than any market here has.
	mostMembers = 6100
	// balanceCheck is how long before the cut-off an authority usually asks for that.
	balanceCheck = 150 * time.Millisecond
	// glance is how often it looks at its timetable.
	glance = 10 * time.Millisecond
)

// draft gives a tally all the obligations, and has drafts and mends made when an authority would.
// It returns how long those took, and how long after the cut-off the last would have ended.
func (s Stream) draft(tally *netting.Tally, funds netting.Funds, times *timetable.Timetable) (total, overrun time.Duration) {
	request := netting.Request{Funds: funds, Priced: true, Fairer: true, Bounded: true, Prompt: true}
	var added, made int
	left := cycleLength
	for ; times != nil && left > 0; left -= glance {
		unfitted := s.before(left) - added
		opens, closes := times.Window(made, unfitted, cycleLength, balanceCheck)
		drafts := made < protocol.MaxDrafts && left <= opens && left > closes
		if !drafts && (made == 0 || !times.MendDue(unfitted, left, balanceCheck)) {
			continue
		}
		s.addTo(tally, added, added+unfitted)
		added += unfitted
		began := time.Now()
		if drafts {
			tally.Draft(nil, request, mostMembers)
			times.Note(made, left, time.Since(began))
			made++
		} else {
			tally.Mend(nil, request, mostMembers)
			times.NoteMend(left, time.Since(began), unfitted)
		}
		total += time.Since(began)
		left -= time.Since(began)
		if left < 0 {
			overrun = -left
		}
	}
	if overrun > 0 && tally.AbandonDraft() {
		overrun = 0
	}
	s.addTo(tally, added, s.Rows)
	return total, overrun
}

// carry counts what a cycle has left out, and returns that which has tries left, with how many each has had.
func (c *Cycle) carry(tally *netting.Tally, excluded []netting.Shortfall, before []int) (carried []netting.Obligation, tries []int) {
	for _, short := range excluded {
		o, tried := tally.Terms(short.Index), 1
		c.Lost += float64(o.Cash)
		if short.Index < len(before) {
			tried += before[short.Index]
		} else {
			c.NewLost += float64(o.Cash)
		}
		if tried > carryCycles {
			c.Rejected++
			c.RejectedValue += float64(o.Cash)
			continue
		}
		carried = append(carried, o)
		tries = append(tries, tried)
	}
	return carried, tries
}

// A Summary sums up a season.
type Summary struct {
	// Worst is the longest that a cycle took, from the first that can have a full backlog.
	// Drafting is the same for its drafts.
	Worst, Drafting time.Duration
	// First and End are the percentages of the value that settled in its first cycle, and by the end of the last.
	First, End float64
	// Rejected is for all the cycles together, and Spenders the most that one named.
	Rejected, Spenders int
}

// Summary sums up the season.
func (s Season) Summary() (sum Summary) {
	var value, late, lost float64
	for i, c := range s {
		if i >= min(carryCycles, len(s)-1) {
			sum.Worst = max(sum.Worst, c.Took)
			sum.Drafting = max(sum.Drafting, c.Drafting)
		}
		sum.Rejected += c.Rejected
		sum.Spenders = max(sum.Spenders, c.Spenders)
		value += c.NewValue
		late += c.NewLost
		if i == len(s)-1 {
			lost += c.Lost
		} else {
			lost += c.RejectedValue
		}
	}
	sum.First = 100 - 100*late/value
	sum.End = 100 - 100*lost/value
	return sum
}
