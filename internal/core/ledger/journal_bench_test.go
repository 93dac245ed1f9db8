package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// longestJournal gives member 0 a leg in so many of 100,000 securities in each cycle, up to just before its balances are
// written down. It also returns what those add up to.
func longestJournal(securities int) (machine.Records, []Amount) {
	records, random := machine.Memory{}, rand.New(rand.NewPCG(1, 2))
	l := &Ledger{records: records}
	var want portfolio
	for cycle := uint64(1); cycle < balanceCycles; cycle++ {
		assets := random.Perm(100_000)[:securities]
		slices.Sort(assets)
		for some := range slices.Chunk(assets, protocol.MaxPostings) {
			var changes []Amount
			for _, asset := range some {
				a := Amount{Asset: protocol.Asset(asset), Amount: random.Int64N(5) - 2, Pledged: random.Int64N(20) / 19}
				want.totals.add(a.Asset, a.Amount)
				want.reserved.add(a.Asset, a.Pledged)
				changes = append(changes, a)
			}
			l.write(0, Entry{Cause: Settlement, Changes: changes})
		}
		l.journal.resume(cycle)
	}
	return records, want.balances()
}

func TestBalancesAreTheSumOfAJournalOfAnyLength(t *testing.T) {
	for _, securities := range []int{1, 100, 3000} {
		records, want := longestJournal(securities)
		if got := Balances(records, 0, balanceCycles-1); !slices.Equal(got, want) {
			t.Errorf("with %d legs in each cycle there are %d balances, which are not the %d that there should be", securities, len(got), len(want))
		}
	}
}

func BenchmarkBalances(b *testing.B) {
	for _, securities := range []int{50, 500, 100_000} {
		b.Run(fmt.Sprint(securities, " legs a cycle"), func(b *testing.B) {
			records, _ := longestJournal(securities)
			for b.Loop() {
				Balances(records, 0, balanceCycles-1)
			}
		})
	}
}
