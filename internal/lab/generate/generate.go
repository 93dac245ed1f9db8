// Package generate makes seeded workloads: the same options always give the same files.
//
// The hard part is to keep a steady share of obligations short through a whole day with only opening
// balances to work with, when nobody can know in which cycle a row sent just before a cut-off will land.
// So accounts have roles. Ordinary ones are funded for any cut, and shortfalls are staged on accounts that
// ordinary trading never touches. See market.go and shortfalls.go.
package generate

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/lab/workload"
)

// Shape is a kind of trading.
type Shape string

// The shapes. Each is the brief's traffic with something added.
const (
	Brief    Shape = "brief"    // Shortfalls spread over all firms, and deposits that cure some.
	Cascade  Shape = "cascade"  // In each cycle, one shortfall that spreads through 70 members in turn.
	Dealer   Shape = "dealer"   // The largest dealer buys more than it sells, and has no cash.
	Tight    Shape = "tight"    // Every account is funded to 90% of its need.
	Gridlock Shape = "gridlock" // Rings that settle whole or not at all.
	Margin   Shape = "margin"   // Reservations and withdrawals race each cut-off.
	Messy    Shape = "messy"    // Retries, conflicts, bad rows and huge amounts, with some rings and events.
	Auction  Shape = "auction"  // A third of the rows come last, in other securities, and rings close with the very last.
	Issue    Shape = "issue"    // Half the rows resell a new bond along chains, whose first seller is a fifth short.
	Squeeze  Shape = "squeeze"  // Round lots. A shortage of cash builds for half of the cycles, and then eases.
	Fails    Shape = "fails"    // Round lots. Cash is ample, and a quarter of the securities accounts have 90% of their need.
	Ninety   Shape = "ninety"   // Round lots, funded as in Tight.
	Cash10   Shape = "cash10"   // Round lots. Members have just the securities that they need, and 10% of the cash.
	Close    Shape = "close"    // As Brief, with one new issue. In the second half of the cycles, a third of the rows come last.

	// These have [Traits].
	Crossing  Shape = "crossing"  // A third of the rows come last, in rings that share accounts. Some rings and late rows miss the cut.
	Syndicate Shape = "syndicate" // In every other cycle, 60% of the rows resell a new bond, whose first seller is 2% short or funded last.
	Contested Shape = "contested" // Each seed draws its own auctions, rings, new issues, tight accounts and late deposits.
)

// Shapes lists every shape.
var Shapes = []Shape{Brief, Cascade, Dealer, Tight, Gridlock, Margin, Messy, Auction, Issue, Squeeze, Fails, Ninety, Cash10, Close, Crossing, Syndicate, Contested}

// Faults is a kind of fault schedule.
type Faults string

// The fault schedules.
const (
	NoFaults     Faults = "none"
	CutoffFaults Faults = "cutoff" // An authority and a replica of each ledger die at a cut-off and stay dead.
	RandomFaults Faults = "random" // Every action in a seeded order, all undone by the last cut-off.
)

// Options say what to generate. Start from Defaults.
type Options struct {
	Shape       Shape
	Members     int
	Securities  int
	Obligations int // In each cycle. Messy adds its retries and bad rows on top.
	Cycles      int
	CycleMs     int64
	CarryCycles int
	Exclusion   string
	Short       float64 // The share of each cycle's new obligations that is staged to fail, from 0 to 0.5.
	Late        float64 // The share that a deposit funds just before the cut-off, from 0 to 0.25.
	LateMs      int64   // How long before the cut-off those deposits begin.
	Skew        float64 // The Zipf exponent of members and securities. The lower, the more legs.
	Seed        uint64
	Faults      Faults
	FaultGapMs  int64 // The mean time from one random fault to the next, or 0 for one cycle.
	// Days may give the workload a midnight, and date its trades. No deposit cures a dated trade that is short.
	Days workload.Days
	// Share picks one share of a divided workload, which then has its part of Obligations. See shares.go.
	Share workload.Share
	// Progress is where progress is shown, if anywhere.
	Progress io.Writer
}

// Defaults returns twelve cycles of the brief's size. Shapes that are about one kind of shortfall get no others.
// The skew is such that the brief's 40,000 obligations net to the brief's 12,000 legs.
func Defaults(shape Shape) Options {
	o := Options{
		Shape: shape, Members: 600, Securities: 3000, Obligations: 40000, Cycles: 12, CycleMs: 5000,
		CarryCycles: 3, Exclusion: workload.ExcludeObligation, LateMs: 100, Skew: 1.37, Seed: 1, Faults: NoFaults,
	}
	if shape == Brief || shape == Margin || shape == Messy || shape == Auction || shape == Close || o.contested() {
		o.Short = 0.03
	}
	return o
}

func (o Options) validate() error {
	switch {
	case !slices.Contains(Shapes, o.Shape):
		return fmt.Errorf("shape %q is not one of %q", o.Shape, Shapes)
	case o.Faults != NoFaults && o.Faults != CutoffFaults && o.Faults != RandomFaults:
		return fmt.Errorf("faults %q is not none, cutoff or random", o.Faults)
	case o.Exclusion != workload.ExcludeMember && o.Exclusion != workload.ExcludeObligation:
		return fmt.Errorf("exclusion %q is not member or obligation", o.Exclusion)
	case o.Members < 10 || o.Members > 1e6:
		return errors.New("members must be from 10 to a million")
	case o.Securities < 2 || o.Securities > 1e7:
		return errors.New("securities must be from 2 to ten million")
	case o.Days.Check() != nil:
		return o.Days.Check()
	case o.Days.Dated() && (o.Shape != Brief || o.Late > 0):
		return errors.New("only the shape brief can have dates, and then no late funding")
	case o.Share.Check() != nil:
		return o.Share.Check()
	case o.Obligations < 1 || o.Cycles < 1 || o.ownObligations() > 1e9/o.Cycles:
		return errors.New("obligations and cycles must be at least 1, and their product at most a thousand million in each share")
	case o.CycleMs < 10 || o.CycleMs > 86_400_000:
		return errors.New("a cycle must last from 10 ms to a day")
	case o.CarryCycles < 0 || o.CarryCycles > 1000:
		return errors.New("carry must be from 0 to 1000 cycles")
	case !(o.Short >= 0 && o.Short <= 0.5):
		return errors.New("the share short must be from 0 to 0.5")
	case !(o.Late >= 0 && o.Late <= 0.25):
		return errors.New("the share funded late must be from 0 to 0.25")
	case (o.Late > 0 || o.contested()) && o.LateMs < 1:
		return errors.New("late funding must begin at least 1 ms before the cut-off")
	case !(o.Skew >= 0 && o.Skew <= 2):
		return errors.New("the skew must be from 0 to 2")
	case o.FaultGapMs != 0 && o.FaultGapMs < 10:
		return errors.New("the gap between faults must be at least 10 ms")
	}
	return o.checkDivision()
}

// Workload generates a workload. It fails only if the options are out of range.
func Workload(o Options) (*workload.Workload, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	spec := workload.Spec{Name: string(o.Shape), CycleMs: o.CycleMs, CarryCycles: o.CarryCycles, Exclusion: o.Exclusion, Share: o.Share, Days: o.Days}
	for i := range o.Members {
		spec.Members = append(spec.Members, fmt.Sprintf("M%04d", i+1))
	}
	for i := range o.Securities {
		spec.Securities = append(spec.Securities, ISIN(i))
	}
	o.Obligations = o.ownObligations()
	w := workload.New(spec)
	w.Trades = make([]workload.Trade, 0, o.Obligations*o.Cycles)
	m := newMarket(o, w)
	m.prospects = make([]prospect, 0, cap(w.Trades))
	var cycles atomic.Int64
	defer progress.Show(o.Progress, "Making cycles", func() (int64, int64) { return cycles.Load(), int64(o.Cycles) })()
	for m.cycle = range o.Cycles {
		m.tradeCycle()
		cycles.Add(1)
	}
	m.drafts = nil
	m.fundForAnyCut()
	if o.rationed() {
		m.fundTightly()
	}
	m.postponeOverdue()
	m.listBalances()
	if o.Days.Dated() {
		w.Events = nil
	}
	slices.SortStableFunc(w.Events, func(a, b workload.Event) int { return cmp.Compare(a.AtMs, b.AtMs) })
	w.Faults = schedule(o)
	return w, nil
}

// tradeCycle makes one cycle's rows and events.
func (m *market) tradeCycle() {
	full := len(m.drafts) + m.Obligations
	m.drafts = slices.Grow(m.drafts, m.Obligations)
	m.stageShortfalls(int(math.Ceil(m.Short * float64(m.Obligations))))
	m.stageLateFunding(int(math.Ceil(m.Late * float64(m.Obligations))))
	switch m.Shape {
	case Cascade:
		m.stageCascade()
	case Gridlock:
		m.stageRings(m.Obligations / 10)
	case Auction:
		m.stageAuction(m.Obligations / 3)
	case Issue:
		m.stageIssue(m.Obligations / 2)
	case Close:
		m.stageClose(full)
	case Crossing, Syndicate, Contested:
		m.stageContest()
	case Margin:
		m.stormMargin(m.Obligations / 8)
	case Messy:
		m.stageRings(m.Obligations / 100)
		m.stormMargin(max(m.Obligations/100, 10))
	}
	ordinary := len(m.drafts)
	for len(m.drafts) < full {
		m.add(m.ordinaryTrade(), m.outlook())
	}
	if m.Shape == Messy {
		m.makeMess(ordinary)
	}

	m.listDue()
}

// listDue moves the present cycle's drafts into the workload, in order of time. Those due later stay behind.
func (m *market) listDue() {
	// The rows are dealt into stretches of the cycle, which are then sorted on all cores. Only a messy cycle has
	// rows that tie, and it is one stretch, so that the same seed always orders them the same way.
	stretches := 1 + len(m.drafts)>>14
	if m.Shape == Messy {
		stretches = 1
	}
	startMs, perMs := m.cutoffMs()-float64(m.CycleMs), float64(stretches)/float64(m.CycleMs)
	stretch := func(d *draft) int { return min(int((d.AtMs-startMs)*perMs), stretches-1) }
	ends := make([]int, stretches+1)
	for i := range m.drafts {
		ends[stretch(&m.drafts[i])+1]++
	}
	for s := range stretches {
		ends[s+1] += ends[s]
	}
	next := slices.Clone(ends)
	for s := range stretches {
		for next[s] < ends[s+1] {
			d := &m.drafts[next[s]]
			home := &next[stretch(d)]
			*d, m.drafts[*home] = m.drafts[*home], *d
			*home++
		}
	}
	workload.OnAllCores(func(core, cores int) {
		for s := core; s < stretches; s += cores {
			slices.SortFunc(m.drafts[ends[s]:ends[s+1]], func(a, b draft) int { return cmp.Or(cmp.Compare(a.AtMs, b.AtMs), cmp.Compare(a.ID, b.ID)) })
		}
	})
	due := 0
	for ; due < len(m.drafts) && m.drafts[due].AtMs < m.cutoffMs(); due++ {
		m.w.Trades = append(m.w.Trades, m.drafts[due].Trade)
		m.prospects = append(m.prospects, m.drafts[due].prospect)
	}
	m.drafts = slices.Delete(m.drafts, 0, due)
}

// ISIN returns the nth international security number, with its check digit.
func ISIN(n int) string {
	body := fmt.Sprintf("%09d", n)
	// The check is Luhn's, over the digits left when letters are spelled as numbers: X is 33 and S is 28.
	digits, sum := "3328"+body, 0
	for i := range digits {
		d := int(digits[len(digits)-1-i] - '0')
		if i%2 == 0 {
			d = 2*d/10 + 2*d%10
		}
		sum += d
	}
	return fmt.Sprintf("XS%s%d", body, (10-sum%10)%10)
}
