//go:build long

package search

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

func TestTwoMembersWithEightCentsSpendOnlyTheirOwnShare(t *testing.T) {
	for _, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			honest := generate(lotsTier, shape.short, 1)
			for _, older := range []bool{false, true} {
				m, offset := honest.beside(hostilebook.EightCents, strangers, 200_035, older)
				fit := m.fit(ByObligation)
				m.checkHostile(t, ByObligation, fit)
				honest.wantSpared(t, honest.fit(ByObligation), honest.ownPart(fit, offset))
				// How the two fare depends on where the auction leaves them. In this shape they overspend.
				// One of them alone may be named for its exchanges, but an obligation that fits is left out only if both are.
				onlyTheSeller := slices.Equal(fit.Spenders, strangers.Members[:1])
				if (shape.name == "fails-lean" || len(fit.Spenders) > 0 && !onlyTheSeller) && !slices.Equal(fit.Spenders, strangers.Members[:2]) {
					t.Errorf("the spenders are %v, want %v", fit.Spenders, strangers.Members[:2])
				}
			}
		})
	}
}

func TestHostileBooksSpareOtherMembers(t *testing.T) {
	const rows = 40_000
	honest := generate(lotsTier, shapes[3].short, 1)
	alone := honest.fit(ByObligation)
	quick := honest
	quick.effort = Quick
	aloneIfQuick := quick.fit(ByObligation)
	for _, p := range hostilebook.All {
		t.Run(p.Name, func(t *testing.T) {
			t.Parallel()
			for _, older := range []bool{false, true} {
				m, offset := honest.beside(p, strangers, rows, older)
				fit := m.fit(ByObligation)
				m.checkHostile(t, ByObligation, fit)
				honest.wantSpared(t, alone, honest.ownPart(fit, offset))
				m.effort = Quick
				fit = m.fit(ByObligation)
				m.checkHostile(t, ByObligation, fit)
				honest.wantSpared(t, aloneIfQuick, honest.ownPart(fit, offset))
				if steps, budget := m.fit(ByMember).Steps, m.budget(Open(m.due)); steps > budget {
					t.Errorf("by member it took %d steps, and the budget is %d", steps, budget)
				}
			}

			// The hostile members also trade with the ten largest dealers, in the busiest security.
			m, _ := honest.beside(p, strangers, rows, false)
			for dealer := range protocol.Member(10) {
				for _, member := range strangers.Members {
					m.due = append(m.due, Obligation{dealer, member, strangers.Securities[0], 1, 1}, Obligation{member, dealer, 1, 1, 1})
				}
			}
			fit := m.fit(ByObligation)
			m.checkHostile(t, ByObligation, fit)
			honest.wantSpared(t, alone, honest.ownPart(fit, 0))

			// A dealer's own accounts play a part. That moves its funds, but its other obligations keep their shares.
			for part := range 2 {
				cast := hostilebook.Strangers(600, 1)
				cast.Members[part] = 0
				m, _ = honest.beside(p, cast, rows, false)
				fit = m.fit(ByObligation)
				m.checkHostile(t, ByObligation, fit)
				honest.wantNoneLostToTheBudget(t, honest.ownPart(fit, 0))
			}
		})
	}
}

// The book is large enough for lanes, each of which counts its own steps.
func TestTheBudgetBindsAlikeOnAnyCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	honest := generate(lotsTier, shapes[2].short, 1)
	m, _ := honest.beside(hostilebook.EightCents, strangers, largeBook, false)
	runtime.GOMAXPROCS(1)
	fit := m.fit(ByObligation)
	m.checkHostile(t, ByObligation, fit)
	if len(fit.Spenders) == 0 {
		t.Fatal("the budget did not bind")
	}
	runtime.GOMAXPROCS(7)
	if !reflect.DeepEqual(fit, m.fit(ByObligation)) {
		t.Error("the fit, its steps or its spenders depend on the cores")
	}
}

// Authorities differ in their cores, and in the chunks in which the obligations came to them.
func TestALargeHostileBookFitsAlikeHoweverItIsDivided(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := hostile(seed)
			runtime.GOMAXPROCS(1)
			fit := m.fit(ByObligation)
			m.check(t, ByObligation, fit)

			runtime.GOMAXPROCS(3 + int(seed%5))
			var lists [][]Obligation
			for r, rest := rand.New(rand.NewPCG(seed, 2)), m.due; len(rest) > 0; {
				n := min(len(rest), r.IntN(3)*r.IntN(20_000))
				lists, rest = append(lists, rest[:n]), rest[n:]
			}
			if again := Open(lists...).fitFunds(ByObligation, func(a protocol.Account) int64 { return m.funds[a] }); !reflect.DeepEqual(fit, again) {
				t.Fatal("the fit depends on the cores, or on how the obligations were divided")
			}
		})
	}
}

// Hostile members can neither hide the value to win, nor crowd the others out of the deep search, nor spoil its result.
func TestHostileBooksDoNotBringACliffBack(t *testing.T) {
	honest := generate(cliffTier, scarceCash(10), 1)
	alone := honest.percentKept(honest.fit(ByObligation))
	for _, p := range hostilebook.All {
		t.Run(p.Name, func(t *testing.T) {
			t.Parallel()
			rows := 10_000
			if p.Name == "junk" {
				rows = maxCore + 1
			}
			m, offset := honest.beside(p, strangers, rows, true)
			kept := honest.percentKept(honest.ownPart(m.fit(ByObligation), offset))
			t.Logf("%.2f%% beside them, and %.2f%% alone", kept, alone)
			if kept < alone-0.5 {
				t.Error("the honest obligations lose more than half a point")
			}
		})
	}
}
