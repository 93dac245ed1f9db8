package audit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var turnSeeds = flag.Uint64("turn-seeds", 2, "how many histories TestAHistoryWithTurnsPasses plays")

func TestAHistoryWithAnExcessPasses(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) {
		g.CycleMS = (6 * time.Hour).Milliseconds()
		g.BookTotal = 10
	})
	w.Submit(w.Reshape(w.NewDatedTrade(protocol.Timing{SettlementDate: cast.Today + 1}, "dee", "eve", "OAT", 1<<16, 1<<16), 16))
	w.Settle()
	w.Settle()
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	story.Want(t, "without a turn", w.Council.Overview().Deferred, 6)
}

// A crowdedHistory has more dated trades due than its book holds.
type crowdedHistory struct {
	*story.World
	*rand.Rand
	trades []protocol.Obligation
}

func (h *crowdedHistory) trade() {
	today := h.Today()
	timing := []protocol.Timing{{}, {LastDay: today.AddDays(1)}, {SettlementDate: today.AddDays(1)}, {SettlementDate: today.AddDays(h.IntN(4))}}[h.IntN(4)]
	timing.MayHold = true
	first := h.IntN(3)
	buyer, seller := cast.Members[first], cast.Members[(first+1+h.IntN(2))%3]
	o, send := h.Reshape(h.NewDatedTrade(timing, buyer, seller, "GILT", 16, 16), uint8(2+h.IntN(3))), h.Submit
	if h.IntN(4) == 0 {
		o = h.NewVenueTrade(cast.Venues[0], buyer, seller, "GILT", 3, 3)
		o.TradeDate = today
		o.Timing = timing
		send = h.SubmitBundle
	}
	if send(o)[0].Reason == protocol.OK {
		h.trades = append(h.trades, o)
	}
}

func (h *crowdedHistory) act() {
	net, open := h.Council.Network(), h.Council.Closed()+1
	approve := func(change protocol.Change) {
		if m := h.Motion(change); open > 1 && net.Allows(m) == nil {
			h.Approve(m, 0, 1, 2, 3, 4)
		}
	}
	switch n := h.IntN(100); {
	case n < 55 || len(h.trades) == 0:
		h.trade()
	case n < 60:
		h.Submit(h.Obligation(h.trades[h.IntN(len(h.trades))].Cancellation()))
	case n < 75:
		h.Modify(h.trades[h.IntN(len(h.trades))], protocol.Party(1+h.IntN(2)), protocol.Conditions{Hold: h.IntN(2) == 0, Urgent: h.IntN(2) == 0})
	case n < 79:
		h.Deposit(cast.Members[h.IntN(2)], []string{"GILT", protocol.CashName}[h.IntN(2)], 5)
	case n < 80:
		approve(protocol.Suspend{Member: "cyd"})
		approve(protocol.Reinstate{Member: "cyd"})
	case n < 83:
		approve(protocol.RepairSchedule{Cycle: open, CutoffMS: net.Cutoff(open).Add(-time.Duration(1+h.IntN(30)) * time.Hour).UnixMilli()})
	case n < 87:
		h.Cut()
	default:
		h.Settle()
	}
}

// Trades wait through the switch from version 1, and then take turns. The world also checks that a restart before any block changes nothing.
func TestAHistoryWithTurnsPasses(t *testing.T) {
	for seed := range *turnSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := crowdedHistory{Rand: rand.New(rand.NewPCG(seed, 0))}
			h.World = story.New(t, cast.WithVenues, func(g *protocol.Genesis) {
				g.Version = protocol.FirstVersion
				g.Shards = 1 + int(seed%2)
				g.CycleMS = (6 * time.Hour).Milliseconds()
				g.TradeDays = 1
				g.FailDays = 1
				g.Effort = protocol.EffortQuick
			})
			for _, member := range cast.Members[:3] {
				h.Give(h.NextMandate(member, cast.Venues[0], 30, protocol.NoLimit))
			}
			for range 30 {
				h.act()
			}
			for range 2 {
				h.Submit(h.Reshape(h.NewDatedTrade(protocol.Timing{LastDay: h.Today().AddDays(2)}, "dee", "eve", "OAT", 1<<16, 1<<16), 12))
			}
			h.Enact(protocol.SetVersion{Version: 2})
			h.Enact(protocol.SetTotal{Total: protocol.BookTotal, Count: []int64{12, 20, 1}[seed%3]})
			deferred := 0
			for range 100 {
				h.act()
				deferred = max(deferred, h.Council.Overview().Deferred)
			}
			for range 200 {
				h.Settle()
				o := h.Council.Overview()
				deferred = max(deferred, o.Deferred)
				if o.Carried+o.Waiting == 0 {
					break
				}
			}
			report := exportOf(t, h.World).audit()
			if !report.Passed {
				t.Fatalf("FAILED: %v", report.Finding)
			}
			story.Want(t, "whether any had no turn, and how many are open", []any{deferred > 0, report.Figures.Open}, []any{true, uint64(0)})
		})
	}
}
