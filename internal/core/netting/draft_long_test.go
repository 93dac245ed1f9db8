//go:build long

package netting

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"korvane.example/korvane/protocol"
)

func TestARepairedDraftKeepsEveryPromise(t *testing.T) {
	for name, limits := range ways {
		t.Run(name, func(t *testing.T) {
			forMarkets(t, func(t failer, m market, seed uint64) []protocol.Member {
				dice := rand.New(rand.NewPCG(seed, 0))
				marks := make([]int, 1+dice.IntN(4))
				for i := range marks {
					marks[i] = len(m.due) - dice.IntN(1+dice.IntN(len(m.due)))
				}
				slices.Sort(marks)
				book, fit := m.drafted(limits, 7*dice.IntN(3), marks, func(length int) market { return m.earlier(dice, length, 5) })
				m.checkFairToOthers(t, book, fit)

				plain := m.open(limits)
				whole := plain.Fit(m.request(ByObligation))
				if len(whole.Excluded) == 0 && len(fit.Excluded) > 0 || whole.Lost.Less(fit.LeastLost) || !slices.Equal(book.Outflows(), plain.Outflows()) {
					t.Fatalf("the repair gives %+v, and a whole fit %+v, or their outflows differ", fit, whole)
				}
				// An authority that restarts after the first attempt makes the second without any draft.
				if book.Budget() != plain.Budget() {
					t.Fatalf("the budget is %d after drafts, and %d without", book.Budget(), plain.Budget())
				}
				if again := book.Fit(m.request(ByObligation)); !reflect.DeepEqual(again, whole) {
					t.Fatalf("a whole fit gives %+v after drafts, and %+v without", again, whole)
				}
				return fit.Spenders
			})
		})
	}
}
