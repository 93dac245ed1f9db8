package intake_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// Each trade's sides differ by two cents at most, and the buyer's tolerance reaches some twenty other trades.
func TestADenseBookMatchesWhole(t *testing.T) {
	w, random := story.New(t), rand.New(rand.NewPCG(3, 4))
	var buyers, sellers []protocol.Obligation
	for i := range 400 {
		cash := 95_000 + uint64(random.IntN(10_000))
		buyers = append(buyers, w.Side(bargain("", cash+uint64(random.IntN(5))-2), buyer, fmt.Sprint("B", i), 200))
		sellers = append(sellers, w.Side(bargain("", cash), seller, fmt.Sprint("S", i), 0))
	}
	random.Shuffle(len(sellers), func(i, j int) { sellers[i], sellers[j] = sellers[j], sellers[i] })
	w.Submit(slices.Concat(buyers, sellers)...)
	story.Want(t, "the sides left", w.Shards[0].UnmatchedSides(), 0)
}

func TestSidesThatWaitAcrossTheSwitchAreTakenByCash(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	for i := range uint64(3) {
		w.Submit(w.Side(bargain("", 100+i), buyer, fmt.Sprint("B", i), 5))
	}
	story.Want(t, "before", w.Submit(w.Side(bargain("", 102), seller, "S1", 0))[0].Match.Reference, "B0")
	w.Enact(protocol.SetVersion{Version: 2})
	story.Want(t, "after", w.Submit(w.Side(bargain("", 102), seller, "S2", 0))[0].Match.Reference, "B2")
}

// The buyer's two trades are for 100 and 104. The seller's side of the second comes while only the first is there to match.
func TestSidesThatComeInAnyOrderMatchWhole(t *testing.T) {
	knownbug.Expect(t, "dense-book-mismatches", `the sides left`, func(t *testing.T) {
		w := story.New(t)
		w.Submit(w.Side(bargain("", 100), buyer, "B1", 5), w.Side(bargain("", 104), seller, "S2", 0),
			w.Side(bargain("", 104), buyer, "B2", 0), w.Side(bargain("", 100), seller, "S1", 0))
		story.Want(t, "the sides left", w.Shards[0].UnmatchedSides(), 0)
	})
}
