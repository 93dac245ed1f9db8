//go:build long

package audit_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestMixedHistoriesAreAuditedADayAtATime(t *testing.T) {
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if seed%3 == 0 {
				h := &paymentHistory{t: t, Rand: rand.New(rand.NewPCG(seed, 11)), keyNames: map[protocol.Key]string{}, read: map[pastRead][]ledger.Position{}}
				h.World = story.New(t, func(g *protocol.Genesis) { g.CarryCycles = 1 })
				for range 100 {
					h.councilBlock()
					h.ledgerBlock(protocol.TitleNet)
					h.ledgerBlock(protocol.ReserveLedger)
				}
				h.finish()
				diaryOf(t, h.World, false).checkDays(h.Rand)
				return
			}
			h, drafts := newMixedHistory(t, seed), seed%3 == 2
			if drafts {
				h.DraftEveryBook()
			}
			h.deposit("ada", protocol.CashName, 20_000)
			h.deposit("bob", "GILT", 2000)
			for range 50 {
				h.randomBlock()
				if next := h.Council.NextDraftStep(); drafts && next.Vote != (protocol.Claim{}) {
					h.Block(protocol.Council, h.ClockVote(protocol.Draft, next.Earliest))
				}
				h.randomProgress()
			}
			h.finish()
			diaryOf(t, h.World, drafts).checkDays(h.Rand)
		})
	}
}

func TestReposAreAuditedADayAtATime(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newRepoWorld(t, cast.WithVenues, func(g *protocol.Genesis) { g.Shards, g.FailDays, g.BookTotal = 2, 1, []int64{0, 8}[seed%2] })
			h := repoHistory{crowdedHistory: crowdedHistory{World: w.World, Rand: rand.New(rand.NewPCG(seed, 1))}}
			for range 24 {
				for range h.IntN(16) {
					h.act()
				}
				w.Settle()
			}
			diaryOf(t, w.World, false).checkDays(h.Rand)
		})
	}
}

// The total is so low that the queues fill, and the shards put trades off.
func TestFullQueuesAreAuditedADayAtATime(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 2))
			w := story.New(t, cast.WithVenues, func(g *protocol.Genesis) { g.Shards, g.ObligationTotal = 1+int(seed%2), 4 })
			w.Deposit("ada", protocol.CashName, 100_000)
			w.Deposit("bob", "GILT", 1000)
			w.Give(w.NextMandate("ada", "XAMS", 40, 0), w.NextMandate("bob", "XAMS", protocol.NoLimit, protocol.NoLimit))
			w.Block(protocol.Council, w.ClockVote(protocol.Cut, 30))
			var saved []protocol.Obligation
			for range 20 {
				for range 30 {
					if o := w.NewVenueTrade("XAMS", "ada", "bob", "GILT", 1, 40); w.SubmitBundle(o)[0].Reason == protocol.OK {
						saved = append(saved, o)
					}
				}
				w.Cut()
				if dice.IntN(3) > 0 {
					w.Run()
				}
			}
			for range 45 {
				w.Settle()
			}
			story.Want(t, "that some are saved and some put off", 32 < len(saved) && len(saved) < 600, true)
			for _, o := range saved {
				story.Want(t, "an acknowledged trade", w.Status(o).State, outcome.Settled)
			}
			diaryOf(t, w, false).checkDays(dice)
		})
	}
}
