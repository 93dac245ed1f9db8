package search

import (
	"fmt"
	"maps"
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
