package audit_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A flood is a venue that sends far more than Ada's mandate allows, before and after outages.
type flood struct {
	*story.World
	random *rand.Rand
	trades []protocol.Obligation
}

const floodLimit = 40

func newFlood(t *testing.T, seed uint64, edit func(*protocol.Genesis)) *flood {
	f := &flood{random: rand.New(rand.NewPCG(seed, 0)), World: story.New(t, cast.WithVenues, edit, func(g *protocol.Genesis) {
		g.Shards = 2
		g.CycleMS = (2 * time.Hour).Milliseconds()
	})}
	f.Deposit("ada", "CASH", 10_000)
	f.Deposit("bob", "GILT", 1000)
	f.Give(f.NextMandate("ada", "XAMS", floodLimit, 0), f.NextMandate("bob", "XAMS", protocol.NoLimit, protocol.NoLimit))
	f.DraftEveryBook()
	f.send()
	f.send()
	f.Block(protocol.Council, f.ClockVote(protocol.Cut, 3))
	return f
}

func (f *flood) send() {
	for range 6 {
		o := f.NewVenueTrade("XAMS", "ada", "bob", []string{"GILT", "GILT", "GILT", "BUND"}[f.random.IntN(4)], 1, 1+f.random.Uint64N(20))
		o.Timing = []protocol.Timing{{}, {}, {MayHold: true}, {SettlementDate: f.Today(), MayHold: true}, {LastDay: f.Today()}, {SettlementDate: f.Today().AddDays(1), MayHold: true}}[f.random.IntN(6)]
		if f.SubmitBundle(o)[0].Reason == protocol.OK {
			f.trades = append(f.trades, o)
		}
	}
}

func (f *flood) step() {
	recent := f.trades[len(f.trades)-1-f.random.IntN(min(12, len(f.trades)))]
	switch f.random.IntN(14) {
	case 0, 1, 2:
		f.send()
	case 3:
		f.Submit(f.Obligation(recent.Cancellation()))
	case 4, 5:
		if recent.Timing.MayHold {
			f.Submit(f.NewModification(recent, protocol.BuyerParty, protocol.Conditions{Hold: f.random.IntN(3) > 0}))
		}
	case 6:
		f.Run()
		f.Draft()
	case 7:
		f.Cut()
	case 8:
		f.Block(protocol.Council, f.ClockVote(protocol.Cut, f.Council.Closed()+2))
	case 9:
		if f.random.IntN(3) == 0 {
			revocation := f.NextMandate("ada", "XAMS", 0, 0)
			revocation.Revoke = true
			f.Give(f.Mandate(revocation))
		}
		f.Give(f.NextMandate("ada", "XAMS", floodLimit-f.random.Uint64N(30), 0))
	default:
		f.Run()
		f.Settle()
	}
}

func TestNoQueuePassesItsMandateWhateverElseHappens(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFlood(t, seed, versionThree)
			for range 50 {
				f.step()
			}
			f.Run()
			var open uint64
			settled := map[uint64]uint64{}
			for _, o := range f.trades {
				switch s := f.Status(o); {
				case s.State == outcome.Settled:
					settled[s.Cycle] += o.Cash
					story.Want(t, "that a cycle settles more than the limit", settled[s.Cycle] > floodLimit, false)
				case !s.Final() && !s.Queued() && s.State != outcome.Pending:
					open += o.Cash
				}
			}
			story.Want(t, "that more than the limit is open", open > floodLimit, false)
			if report := exportOf(t, f.World).audit(); !report.Passed {
				t.Fatalf("FAILED: %v", report.Finding)
			}
		})
	}
}
