package council

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/intake"
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/netting"
	"korvane.example/korvane/protocol"
)

// randomCycle returns cycle 1 of 600 members and 3,000 securities, with one obligation in so many left out.
func randomCycle(rows, shards, oneIn int) (*due, *netting.Fit) {
	dice, shares, fit := rand.New(rand.NewPCG(1, 2)), make([]intake.Cycle, shards), new(netting.Fit)
	for shard := range shares {
		terms := make([]netting.Obligation, rows/shards)
		for i := range terms {
			buyer := dice.IntN(600)
			o := netting.Obligation{
				Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + dice.IntN(599)) % 600),
				Security: protocol.Asset(1 + dice.IntN(3000)), Quantity: 100, Cash: 10_000,
			}
			terms[i] = o
			if dice.IntN(oneIn) == 0 {
				fit.LeftOut = append(fit.LeftOut, netting.Shortfall{Index: shard*len(terms) + i, Account: protocol.AccountOf(o.Seller, o.Security), Lacked: 1})
			}
		}
		shares[shard].Runs = [][]netting.Obligation{terms}
	}
	return newDue(1, carried{}, shares, nil), fit
}

func TestPathsCrossTheRecordsOfALargeOutcomeTree(t *testing.T) {
	d, fit := randomCycle(600*protocol.PagePositions, 2, 300)
	records := machine.Memory{}
	for _, r := range d.conclude(fit.LeftOut, 3, d.rootCauses(fit.LeftOut)).records {
		records.Put(r.key, r.value)
	}
	var tree outcomeTree
	d.exceptions(fit.LeftOut, 3, func(o *Outcome, _ *netting.Obligation) { tree.add(o) })
	leaves := tree.finish(1)
	whole := treeOver(leaves)
	if len(leaves) <= subtreeLeaves || len(leaves) >= 600 || whole.Head() != d.hashOutcomes(fit.LeftOut, 3) {
		t.Fatalf("the tree has %d leaves, or is not the proposal's", len(leaves))
	}
	for page := range 600 {
		ref := intake.Ref{Cycle: 1, Shard: uint16(page % 2), Index: uint32(page/2*protocol.PagePositions + page%7)}
		p, ok := ProveOutcomeIn(records, ref, 1)
		if !ok || p.Page.First.Compare(ref) > 0 || p.Page.Next.Compare(ref) <= 0 {
			t.Fatalf("%+v gets the page %+v", ref, p)
		}
		index := int(p.InOutcomes.Index)
		if protocol.Leaf(p.Page.Append(nil)) != leaves[index].hash || !slices.Equal(p.InOutcomes.Path, whole.Path(index)) {
			t.Fatalf("the page or the path of %+v is not that of the whole tree", ref)
		}
	}
}

// BenchmarkOutcomes times the hashing that lies between the cut-off and the lock, and the
// work that is done while the ledgers lock. One obligation in 16 is left out.
func BenchmarkOutcomes(b *testing.B) {
	for _, size := range []struct{ rows, shards int }{{40_000, 1}, {30_000_000, 32}} {
		b.Run(fmt.Sprint(size.rows), func(b *testing.B) {
			d, fit := randomCycle(size.rows, size.shards, 16)
			b.Run("propose", func(b *testing.B) {
				for b.Loop() {
					d.hashOutcomes(fit.LeftOut, 3)
				}
			})
			b.Run("conclude", func(b *testing.B) {
				for b.Loop() {
					d.conclude(fit.LeftOut, 3, d.rootCauses(fit.LeftOut))
				}
			})
		})
	}
}
