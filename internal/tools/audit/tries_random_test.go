package audit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var outageSeeds = flag.Uint64("outages", 4, "how many random histories of outages to play")

// Cuts fall at any step of a cycle, amid halts, deadlines, holds, changes of rules and the switch. The audit must pass,
// and a cycle may be called late only if a client, who sees when both ledgers apply each commit, would find it so.
func TestRandomOutagesAreLateOnlyAsAClientSeesThem(t *testing.T) {
	for seed := range *outageSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 1))
			w := story.New(t, func(g *protocol.Genesis) {
				g.CarryCycles, g.ObligationTotal, g.Version = dice.IntN(3), []int64{16, 40, 1000}[dice.IntN(3)], 1+int(seed%2)
				g.Exclusion = []string{protocol.ExcludeObligation, protocol.ExcludeMember}[dice.IntN(2)]
			})
			var trades []protocol.Obligation
			closedWhenFinal := []uint64{0}
			step := func() {
				trades = disturb(w, dice, trades)
				final := min(w.Ledgers[protocol.TitleNet].Settled(), w.Ledgers[protocol.ReserveLedger].Settled())
				for uint64(len(closedWhenFinal)) <= final {
					closedWhenFinal = append(closedWhenFinal, w.Council.Closed())
				}
			}
			for range 300 {
				step()
			}
			for cycle := uint64(1); cycle < uint64(len(closedWhenFinal)); cycle++ {
				if w.Council.Cycle(cycle).Late && closedWhenFinal[cycle] <= cycle && closedWhenFinal[cycle-1] < cycle {
					t.Errorf("cycle %d is called late", cycle)
				}
			}
			if w.Council.Network().Halted {
				w.Enact(protocol.Resume{})
			}
			w.Run()
			for range 1 + 3 {
				w.Settle()
			}
			for _, o := range trades {
				if status := w.Status(o); status.State != outcome.Settled && status.State != outcome.Rejected {
					t.Errorf("after all its tries, %s is %+v", o.TradeID, status)
				}
			}
			if report := exportOf(t, w).audit(); !report.Passed {
				t.Error(report)
			}
		})
	}
}

// Word of an outage comes at any step too, before and after the switch to reprieves.
func TestRandomReprievesPassTheAudit(t *testing.T) {
	for seed := range *outageSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 2))
			w := story.New(t, func(g *protocol.Genesis) {
				g.CarryCycles, g.ObligationTotal, g.Version = dice.IntN(3), []int64{16, 40, 1000}[dice.IntN(3)], 3+int(seed%2)
			})
			var trades []protocol.Obligation
			for range 400 {
				owed, _ := w.Council.Owed()
				switch n := dice.IntN(100); {
				case n < 4:
					w.Away(w.Council.Closed() + 1 + dice.Uint64N(2))
				case n < 30 && len(owed) > 0:
					w.MakeUp()
				case n < 6 && w.Council.Network().ProtocolVersion() == 3 && len(trades) > 5:
					w.Enact(protocol.SetVersion{Version: 4})
				default:
					trades = disturb(w, dice, trades)
				}
			}
			passedAudit(t, w)
		})
	}
}

// disturb takes one random step, and returns the trades that have been saved so far.
func disturb(w *story.World, dice *rand.Rand, trades []protocol.Obligation) []protocol.Obligation {
	members := []string{"ada", "bob", "cyd", "dee", "eve"}
	dice.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	ledger, net := protocol.Ledgers[dice.IntN(2)], w.Council.Network()
	switch n := dice.IntN(100); {
	case n < 15:
		o := w.NewTrade(members[0], members[1], "GILT", 1, 10)
		o.MayHold = true
		o = w.Obligation(o)
		if answers := w.Submit(o); len(answers) > 0 && answers[0].Cycle > 0 {
			trades = append(trades, o)
			if n < 3 {
				w.Modify(o, protocol.SellerParty, protocol.Conditions{Hold: true})
			}
		}
	case n < 16 && len(trades) > 0:
		w.Submit(w.Obligation(trades[dice.IntN(len(trades))].Cancellation()))
	case n < 18:
		w.Deposit(members[0], protocol.CashName, 10)
		w.Deposit(members[1], "GILT", 1)
	case n < 23:
		w.Cut()
	case n < 24:
		w.Block(protocol.Council, w.ClockVote(protocol.Cut, w.Council.Closed()+2+dice.Uint64N(3)))
	case n < 28:
		w.CheckBalances()
	case n < 30:
		if _, _, undecided := w.Council.Undecided(); undecided {
			w.Expire()
		}
	case n < 31:
		w.Enact(protocol.SetCarry{Cycles: (net.CarryCycles + 1 + dice.IntN(2)) % 3})
	case n < 33 && net.ProtocolVersion() == protocol.FirstVersion && len(trades) > 5:
		w.Enact(protocol.SetVersion{Version: 2})
	case n < 38 && net.Halted:
		w.Enact(protocol.Resume{})
	case n == 38 && !net.Halted:
		w.Enact(protocol.Halt{})
	case n < 50:
		w.Instruct(ledger)
	case n < 60:
		w.Report(ledger)
	default:
		w.Exchange()
	}
	return trades
}
