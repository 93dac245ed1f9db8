//go:build long

package intake_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var waitingSides = flag.Int("sides", 150_000, "how many sides wait at once; the default rules are for 6,000,000")

// marketSide returns a side of the trade with a number. The first member buys in half of them, and every eighth has no trade id.
func marketSide(net *protocol.Network, number int, from protocol.Party) protocol.Obligation {
	o := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: cast.Today, Buyer: net.Members[number%2*(1+number%293)].Name, Seller: net.Members[300+number%271].Name},
		Terms:    protocol.Terms{ISIN: net.Securities[0], Quantity: uint64(1 + number), Cash: 100},
	}
	if number%8 != 0 {
		o.TradeID = fmt.Sprint(number)
	}
	return o.AsSide(from, fmt.Sprint(from, number))
}

func TestAMarketsSidesAllWaitAndMatchWithASmallSnapshot(t *testing.T) {
	t.Parallel()
	const cycle, snapshotBytes = 40_000, 2 << 20
	enough := func(g *protocol.Genesis) { g.SideTotal = 9_000_000 }
	steady, restarted := newMarket(enough), newMarket(enough)
	play := func(numbers []int, from protocol.Party, want func(number int) protocol.Answer) {
		for some := range slices.Chunk(numbers, cycle) {
			var rows []protocol.Obligation
			for _, number := range some {
				rows = append(rows, marketSide(steady.net, number, from))
			}
			for _, m := range []*market{restarted, steady} {
				for i, answer := range m.order(rows) {
					if answer != want(some[i]) {
						t.Fatalf("the %s's side of trade %d gets %+v", from, some[i], answer)
					}
				}
				m.Apply(0, []machine.Entry{{Attestation: protocol.Attestation{Claim: cast.Cut(m.Open()).Claim}}})
			}
			snapshot := restarted.Snapshot()
			story.Want(t, "that restarts change no snapshot", bytes.Equal(snapshot, steady.Snapshot()), true)
			if len(snapshot) > snapshotBytes+*waitingSides/4 {
				t.Fatalf("%d sides have a snapshot of %d bytes", steady.UnmatchedSides(), len(snapshot))
			}
			restarted.Shard = intake.NewShard(restarted.net, 0, restarted.records)
			story.Want(t, "a restart", restarted.Restore(snapshot), nil)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	play(random.Perm(*waitingSides), buyer, func(int) protocol.Answer { return protocol.Answer{Reason: protocol.Unmatched} })
	story.Want(t, "what waits", restarted.UnmatchedSides(), *waitingSides)

	listed := map[string]bool{}
	for from := new(intake.SideCursor); from != nil; {
		var page []protocol.SideID
		page, from = restarted.ListSides(intake.SideQuery{From: *from, Limit: 1024})
		for _, id := range page {
			listed[id.Reference] = true
		}
	}
	story.Want(t, "the largest member's list", len(listed), *waitingSides/2)

	play(random.Perm(*waitingSides), seller, func(number int) protocol.Answer {
		side := marketSide(steady.net, number, buyer)
		return protocol.Answer{Cycle: steady.Open(), Match: protocol.Match{Cash: side.Cash, Reference: side.Side.Reference, Seal: side.Seal()}}
	})
	story.Want(t, "what is left", restarted.UnmatchedSides(), 0)
	story.Want(t, "that restarts change no record", maps.EqualFunc(steady.records, restarted.records, bytes.Equal), true)
}
