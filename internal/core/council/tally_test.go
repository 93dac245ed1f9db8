package council

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"korvane.example/korvane/internal/core/council/allowance"
	"korvane.example/korvane/internal/core/council/queues"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// split cuts a chunk in two after so many obligations. The cancellations and the end go in the second.
func split(whole intake.Chunk, count int) (first, rest intake.Chunk) {
	rest = whole
	first.Terms = whole.Terms[:count]
	rest.Terms = whole.Terms[count:]
	rest.Runs = nil
	for _, run := range whole.Runs {
		taken := min(count, run.Count)
		count -= taken
		if taken > 0 {
			first.Runs = append(first.Runs, intake.Run{Height: run.Height, Count: taken})
		}
		if taken < run.Count {
			rest.Runs = append(rest.Runs, intake.Run{Height: run.Height, Count: run.Count - taken})
		}
	}
	return first, rest
}

func TestATallyDoesNotDependOnHowItsChunksCame(t *testing.T) {
	const shards, blocks = 5, 40
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		contributions := make([]intake.Chunk, shards)
		var byAge []intake.Ref
		var terms []netting.Obligation
		for height := range uint64(blocks) {
			for turn := range shards {
				shard := (int(height) + turn) % shards
				c, count := &contributions[shard], dice.IntN(4)*min(1, shard) // Shard 0 saves nothing.
				if count > 0 {
					c.Runs = append(c.Runs, intake.Run{Height: height, Count: count})
				}
				for range count {
					buyer := dice.IntN(4)
					o := netting.Obligation{
						Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + dice.IntN(3)) % 4),
						Security: protocol.Asset(1 + dice.IntN(2)), Quantity: 1 + dice.Int64N(3), Cash: 1 + dice.Int64N(9),
					}
					ref := intake.Ref{Cycle: 1, Shard: uint16(shard), Index: uint32(len(c.Terms))}
					byAge = append(byAge, ref)
					terms = append(terms, o)
					c.Terms = append(c.Terms, o)
					if dice.IntN(20) == 0 {
						c.Cancelled = append(c.Cancelled, ref)
					}
				}
				c.Last = true
			}
		}

		var results [2][]any
		for i := range results {
			tally := &Tally{cycle: 1, venues: noVenues(), limits: netting.Limits{Small: 50, Contested: 1000}, shards: make([]inflow, shards)}
			left := append([]intake.Chunk(nil), contributions...)
			for !tally.Complete() {
				shard := dice.IntN(shards)
				switch count := 1 + dice.IntN(9); {
				case tally.shards[shard].ended:
				case i == 0 || count > len(left[shard].Terms):
					tally.Add(shard, left[shard])
				default:
					first, rest := split(left[shard], count)
					left[shard] = rest
					tally.Add(shard, first)
				}
			}
			d := newDue(tally, lastBars{}, lots.Moment{}, queues.News{}, allowance.Deal{})
			for position, ref := range byAge {
				found, _ := positionOf(d.strands, ref)
				if d.refAt(position) != ref || int(found) != position || d.rows.Terms(position) != terms[position] {
					t.Fatalf("seed %d: position %d has %+v, want %+v", seed, position, d.refAt(position), ref)
				}
			}
			fit := d.book.Fit(netting.Request{})
			results[i] = []any{fit, d.hashOutcomes(fit.Excluded, carrying{cycles: 3}), d.outcomesOf(&fit), &d.history}
		}
		if !reflect.DeepEqual(results[0], results[1]) {
			t.Fatalf("seed %d: the cycle ends differently if its contributions come in small chunks", seed)
		}
	}
}
