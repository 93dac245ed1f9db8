package council

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// Each shard's chunks come in order, but its cycles need not.
func TestPackedAndQueuedChunksAreMergedByAge(t *testing.T) {
	type counted struct {
		cycle, height, mandates uint64
		turn                    int
		venue                   protocol.Venue
		dated                   bool
		terms                   netting.Obligation
	}
	const shards = 3
	random := rand.New(rand.NewPCG(1, 2))
	var pieces []outlookPiece
	var want, got []counted
	for shard := range shards {
		for _, cycle := range []uint64{2, 1} {
			height := 1000 * cycle
			for chunk := range 50 {
				var p intake.Chunk
				for range random.IntN(10) {
					height += random.Uint64N(2)
					r := intake.Run{Height: height, Venue: protocol.Venue(random.IntN(3) * protocol.MaxVenues / 2), Count: 1 + random.IntN(3)}
					r.Timing.LastDay = protocol.Date(random.IntN(2))
					r.Cancelled = r.Timing.Dated() && random.IntN(3) == 0
					if r.Venue != 0 {
						r.Mandates = height / 4
					}
					p.Runs = append(p.Runs, r)
					for range r.Count {
						o := netting.Obligation{Buyer: 1, Seller: 2, Security: 3, Quantity: random.Int64(), Cash: random.Int64()}
						p.Terms = append(p.Terms, o)
						if r.Venue != 0 || r.Timing.Dated() {
							want = append(want, counted{
								cycle: cycle, height: height, mandates: r.Mandates, turn: turnOf(shard, shards, height),
								venue: r.Venue, dated: r.Timing.Dated() && !r.Cancelled, terms: o,
							})
						}
					}
				}
				if chunk == 0 {
					pieces = append(pieces, outlookPiece{cycle: cycle, shard: shard, queued: &p})
				} else {
					pieces = append(pieces, outlookPiece{cycle: cycle, shard: shard, packed: Pack(p).data})
				}
			}
		}
	}
	slices.SortStableFunc(want, func(a, b counted) int {
		return cmp.Or(cmp.Compare(a.cycle, b.cycle), cmp.Compare(a.height, b.height), cmp.Compare(a.turn, b.turn))
	})
	for cycle, r := range byAge(pieces, shards) {
		if r.venue == 0 {
			r.mandates = 0
		}
		for _, o := range r.terms {
			got = append(got, counted{cycle: cycle, height: r.height, mandates: r.mandates, venue: r.venue, dated: r.dated, terms: o})
		}
	}
	for i := range want {
		want[i].turn = 0
	}
	if !slices.Equal(got, want) {
		t.Errorf("the %d obligations that were merged are not the %d that were saved, in order of age", len(got), len(want))
	}
}
