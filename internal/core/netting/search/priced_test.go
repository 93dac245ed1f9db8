package search

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
)

func (m market) byPrices() market {
	m.priced = true
	return m
}

func TestAPricedFitKeepsItsPromises(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := markets(rapid.SampledFrom([]int{10, 40, 400}).Draw(t, "most")).Draw(t, "market").byPrices()
		m.marks = slices.Repeat([]Mark{Carried}, rapid.IntRange(0, len(m.due)).Draw(t, "carried"))
		m.wantFair(t)
		if len(m.due) <= 10 && m.valueOf(m.best()).Less(m.fit(ByObligation).LeastLost) {
			t.Fatal("a choice loses less than the bound")
		}
	})
	for seed := range uint64(100) {
		m := crowdedMarket(seed, 400).byPrices()
		m.effort = Deep
		m.wantFair(t)
	}
}

func TestThePricedSearchKeepsTheDeepSearchsValueInFarFewerSteps(t *testing.T) {
	t.Parallel()
	for _, percent := range []int64{5, 10} {
		m := generate(cliffTier, scarceCash(percent), 1)
		deep, priced := m.fit(ByObligation), m.byPrices().fit(ByObligation)
		m.check(t, ByObligation, priced)
		t.Logf("deep keeps %.2f%% in %d steps, and priced %.2f%% in %d", m.percentKept(deep), deep.Steps, m.percentKept(priced), priced.Steps)
		if m.percentKept(priced) < m.percentKept(deep)-0.5 || priced.Steps > deep.Steps/4 {
			t.Error("want at most half a point less, in a quarter of the steps")
		}
	}
}

func TestFailedDeliveriesAreNotWorthPricing(t *testing.T) {
	t.Parallel()
	m := generate(lotsTier, func(r *rand.Rand, due []Obligation) market { return fails(r, due, 100) }, 1)
	m.marks = slices.Repeat([]Mark{Carried}, len(m.due)/10)
	if before, now := m.fit(ByObligation).Steps, m.byPrices().fit(ByObligation).Steps; now > before*11/10 {
		t.Errorf("it takes %d steps, and %d in version 1", now, before)
	}
}

func TestHostileBooksSpareAPricedBook(t *testing.T) {
	t.Parallel()
	honest := generate(cliffTier, scarceCash(10), 1).byPrices()
	alone := honest.percentKept(honest.fit(ByObligation))
	for _, p := range hostilebook.All {
		t.Run(p.Name, func(t *testing.T) {
			t.Parallel()
			m, offset := honest.beside(p, strangers, 10_000, true)
			m.marks = slices.Repeat([]Mark{Carried}, offset/2)
			fit := m.byPrices().fit(ByObligation)
			m.checkHostile(t, ByObligation, fit)
			kept := honest.percentKept(honest.ownPart(fit, offset))
			t.Logf("%.2f%% beside them, and %.2f%% alone, in %d steps for each", kept, alone, fit.Steps/int64(len(m.due)))
			if kept < alone-0.5 || len(fit.Spenders) > 0 && fit.Spenders[0] < strangers.Members[0] {
				t.Errorf("the honest lose more than half a point, or are among the spenders %v", fit.Spenders)
			}
		})
	}
}

func TestSectionsArePricedAlikeOnAnyCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	m := generate(tier{members: 150, securities: 400, obligations: 2 * leastSection, skew: 1.1}, scarceCash(10), 1).byPrices()
	runtime.GOMAXPROCS(1)
	fit := m.fit(ByObligation)
	if below := m.pointsBelowBound(fit); below > 0.5 {
		t.Errorf("it is %.2f points below its bound", below)
	}
	runtime.GOMAXPROCS(7)
	if !reflect.DeepEqual(fit, m.fit(ByObligation)) {
		t.Error("the fit, or its steps, depend on the cores")
	}
}
