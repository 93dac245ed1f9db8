package generate

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"korvane.example/korvane/internal/lab/workload"
)

// Traits say what makes a market hard to net. Its accounts are funded for the cycle as it was planned, and some rows
// then come too late, so nobody can know what settles until the cut-off. All but the counts are shares, from 0 to 1.
type Traits struct {
	Auction      float64 // Of a cycle's rows, those in its closing auction.
	AuctionTime  float64 // Of a cycle, the time that its auction takes.
	AuctionBonds int     // How many quiet bonds an auction has. Each cycle has others.
	Ringed       float64 // Of the auction's rows, those in rings. Its other rows leave bonds to spare, so a book is hardest without them.
	LongestRing  int
	OpenRings    float64 // Of the rings, those that close only in the next cycle.
	Missed       float64 // Of the auction's time, the last part, whose rows miss the cut.

	Issue    float64 // Of every other cycle's rows, those that resell one new bond.
	IssueGap float64 // Of what its first seller sells, the part that it lacks, or in every second issue deposits last.

	Rotating bool // Whether other bonds are the busy ones in each cycle.

	// These are the accounts with nothing to spare: in the auctions' and other quiet bonds, in liquid bonds, and in cash.
	TightQuiet, TightLiquid, TightCash float64
	Lacking                            float64 // Of those, the accounts that have only 95% of their need.
	LastMoment                         float64 // Of their deposits, those that come just before the cut-off.
}

// Traits returns the traits of the shapes Crossing, Syndicate and Contested, and none for other shapes.
func (o Options) Traits() Traits {
	switch o.Shape {
	case Crossing:
		return Traits{Auction: 1.0 / 3, AuctionTime: 1.0 / 30, AuctionBonds: 200, Ringed: 1, LongestRing: 12, OpenRings: 0.1, Missed: 0.1, TightQuiet: 1, TightCash: 0.5}
	case Syndicate:
		return Traits{Issue: 0.6, IssueGap: 0.02, TightCash: 0.5}
	case Contested:
		return drawTraits(rand.New(rand.NewPCG(o.Seed, 2)))
	}
	return Traits{}
}

// drawTraits gives each trait to some markets only, so that traits are met both alone and together.
func drawTraits(r *rand.Rand) Traits {
	spread := func(low, high float64) float64 { return low * math.Pow(high/low, r.Float64()) }
	sometimes := func(odds, low, high float64) float64 {
		if r.Float64() < odds {
			return spread(low, high)
		}
		return 0
	}
	return Traits{
		Auction: sometimes(0.8, 0.2, 0.6), AuctionTime: spread(0.005, 0.1), AuctionBonds: int(spread(1, 2000)),
		Ringed: 1 - sometimes(0.5, 0.001, 1), LongestRing: int(spread(3, 100)), OpenRings: sometimes(0.7, 0.01, 0.5), Missed: sometimes(0.7, 0.01, 0.5),
		Issue: sometimes(0.4, 0.1, 0.35), IssueGap: spread(0.001, 0.3), Rotating: r.IntN(2) == 0,
		TightQuiet: 1 - sometimes(0.4, 0.01, 1), TightLiquid: sometimes(0.5, 0.05, 1), TightCash: sometimes(0.5, 0.05, 1),
		Lacking: sometimes(0.5, 0.01, 0.5), LastMoment: sometimes(0.5, 0.01, 0.5),
	}
}

func (o Options) contested() bool {
	return o.Shape == Crossing || o.Shape == Syndicate || o.Shape == Contested
}

// stageContest adds the present cycle's auction and new issue.
func (m *market) stageContest() {
	if m.traits.Rotating {
		m.busiest = m.random.IntN(m.Securities)
	}
	m.stageCrossing(int(m.traits.Auction * float64(m.Obligations)))
	if m.traits.Issue > 0 && m.cycle%2 == 1 {
		m.stageSyndicate(int(m.traits.Issue * float64(m.Obligations)))
	}
}

// stageCrossing adds an auction of about n rows. Its rings run through the same accounts as its other trades.
func (m *market) stageCrossing(n int) {
	bonds := make([]workload.Asset, m.traits.AuctionBonds)
	for i := range bonds {
		bonds[i] = m.illiquidSecurity()
	}
	odds := zipf(max(1, len(bonds)), 0.8)
	seller := func() account {
		for {
			if a := (account{member: m.trader(), asset: bonds[m.rank(odds, len(bonds))]}); m.role(a) == ordinary {
				return a
			}
		}
	}
	add := func(from account, buyer workload.Member, quantity int64, late bool) {
		through := m.random.Float64()
		p := doubtful
		if late || through > 1-m.traits.Missed {
			p = overdue
		}
		at := 1 - m.traits.AuctionTime*(1-through)
		m.add(m.sale(min(m.between(at, at), m.cutoffMs()-1), from, buyer, quantity), p)
	}
	start := len(m.drafts)
	for len(m.drafts) < start+int(m.traits.Ringed*float64(n)) {
		first, quantity := seller(), m.lot()
		from := first
		for left := 1 + m.random.IntN(m.traits.LongestRing-1); left > 0 || from == first; left-- {
			buyer := m.counterparty(from)
			add(from, buyer, quantity, false)
			from.member = buyer
		}
		add(from, first.member, quantity, m.chance(m.traits.OpenRings))
	}
	for len(m.drafts) < start+n {
		from := seller()
		add(from, m.counterparty(from), m.lot(), false)
	}
}

// stageSyndicate adds a new issue of up to n rows, which are spread over the whole cycle.
func (m *market) stageSyndicate(n int) {
	first, found := m.endow(0)
	if !found {
		return
	}
	sold := m.resell(first, n, func() float64 { return m.between(0.02, 0.98) })
	gap := int64(math.Ceil(m.traits.IssueGap * float64(sold)))
	m.opening[first] = sold - gap
	if m.cycle%4 == 3 {
		m.addEvent(m.lastMoment(), workload.Deposit, first, gap, "")
	}
}

// contestedRation returns the ration of an ordinary account, which depends on nothing but the account and the seed.
func (m *market) contestedRation(a account) int64 {
	tight := m.traits.TightQuiet
	if a.asset == workload.Cash {
		tight = m.traits.TightCash
	} else if int(a.asset) <= m.liquid {
		tight = m.traits.TightLiquid
	}
	var source rand.PCG
	source.Seed(m.Seed, uint64(a.member)<<32|uint64(a.asset))
	switch luck := float64(source.Uint64()) / math.MaxUint64; {
	case luck < tight*m.traits.Lacking:
		return 95
	case luck < tight:
		return 100
	}
	return ample
}

// postponeOverdue moves the overdue rows into the first tenth of the next cycle, once their accounts are funded as planned.
// Those of the last cycle stay, so that the workload ends with its last cut-off.
func (m *market) postponeOverdue() {
	moved := false
	for i, p := range m.prospects {
		t := &m.w.Trades[i]
		m.cycle = int(int64(t.AtMs)/m.CycleMs) + 1
		if p == overdue && m.cycle < m.Cycles {
			t.AtMs = m.between(0.01, 0.1)
			moved = true
		}
	}
	if moved {
		slices.SortFunc(m.w.Trades, func(a, b workload.Trade) int { return cmp.Or(cmp.Compare(a.AtMs, b.AtMs), cmp.Compare(a.ID, b.ID)) })
	}
}
