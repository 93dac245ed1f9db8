package search

import (
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

// strangers are members and securities that no generated market has.
var strangers = hostilebook.Strangers(600, 3002)

// beside adds a pattern to a market, before or after its own obligations, and returns where those begin.
func (m market) beside(p hostilebook.Pattern, cast hostilebook.Cast, rows int, older bool) (both market, offset int) {
	both.funds = map[protocol.Account]int64{}
	maps.Copy(both.funds, m.funds)
	for _, l := range p.Holdings(cast) {
		both.funds[l.Account] = cappedAdd(both.funds[l.Account], l.Amount)
	}
	for _, row := range p.Rows(cast, rows) {
		both.due = append(both.due, Obligation(row))
	}
	if older {
		offset = len(both.due)
		both.due = append(both.due, m.due...)
	} else {
		both.due = slices.Concat(m.due, both.due)
	}
	return both, offset
}

// ownPart returns what a fit of a larger book left out of this market, which begins at the offset there.
func (m market) ownPart(fit Fit, offset int) (own Fit) {
	for _, s := range fit.Excluded {
		s.Index -= offset
		if 0 <= s.Index && s.Index < len(m.due) {
			own.Excluded = append(own.Excluded, s)
		}
	}
	return own
}

// wantSpared fails if the honest market lost a tenth of a point of value, or any obligation that would have fitted.
func (m market) wantSpared(t *testing.T, alone, own Fit) {
	t.Helper()
	if loss := m.percentKept(alone) - m.percentKept(own); loss >= 0.1 {
		t.Errorf("the honest obligations lose %.3f points of value", loss)
	}
	m.wantNoneLostToTheBudget(t, own)
}

func (m market) wantNoneLostToTheBudget(t *testing.T, own Fit) {
	t.Helper()
	if k := slices.IndexFunc(own.Excluded, func(s Shortfall) bool { return s.ShortfallAmount == 0 }); k >= 0 {
		t.Errorf("the budget left out %+v, which is honest", m.due[own.Excluded[k].Index])
	}
}

func TestTwoMembersWithEightCentsSpendOnlyTheirOwnShare(t *testing.T) {
	if testing.Short() {
		t.Skip("it nets sixteen books of 240,000 obligations")
	}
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

// BenchmarkHostileBooks nets each pattern beside a cycle of the brief's size.
func BenchmarkHostileBooks(b *testing.B) {
	honest := generate(lotsTier, shapes[2].short, 1)
	alone := honest.percentKept(honest.fit(ByObligation))
	for _, p := range hostilebook.All {
		for _, rows := range []int{200_035, 2_000_035} {
			b.Run(fmt.Sprint(p.Name, "/", rows), func(b *testing.B) {
				m, offset := honest.beside(p, strangers, rows, false)
				var fit Fit
				for b.Loop() {
					fit = m.fit(ByObligation)
				}
				b.ReportMetric(alone-honest.percentKept(honest.ownPart(fit, offset)), "points-lost")
				b.ReportMetric(float64(fit.Steps)/float64(len(m.due)), "steps/row")
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(fit.Steps), "ns/step")
			})
		}
	}
}
