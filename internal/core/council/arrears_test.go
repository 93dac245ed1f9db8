package council_test

import (
	"fmt"
	"maps"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// deposits returns what each account lacks for the arrears, which must not depend on the number of passes.
func deposits(t *testing.T, w *story.World) map[string]int64 {
	var first map[string]int64
	for passes := 1; passes <= 3; passes++ {
		lacking := map[string]int64{}
		for needs := range council.NeedsInPasses(w.Council.Arrears(), passes, func() bool { return true }) {
			for _, n := range needs {
				if short := n.Needed.Int64() - w.Council.Balance(n.Account); short > 0 {
					lacking[fmt.Sprint(w.Net.MemberName(n.Account.Member()), " ", w.Net.AssetName(n.Account.Asset()))] = short
				}
			}
		}
		if passes == 1 {
			first = lacking
		} else if !maps.Equal(lacking, first) {
			t.Errorf("%d passes find %v, and one finds %v", passes, lacking, first)
		}
	}
	return first
}

func TestArrearsNeedWhatMakesThemSettle(t *testing.T) {
	for _, rule := range []string{protocol.ExcludeObligation, protocol.ExcludeMember} {
		for name, c := range map[string]struct {
			play func(*story.World)
			want int64
		}{
			"a dealer": {want: 1000, play: func(w *story.World) {
				w.Deposit("cyd", protocol.CashName, 999_000)
				w.Trade("ada", "bob", "GILT", 1, 1_000_000)
				w.Trade("cyd", "ada", "GILT", 1, 999_000)
			}},
			"five lots": {want: 1201, play: func(w *story.World) {
				w.Deposit("ada", protocol.CashName, 299)
				for range 5 {
					w.Trade("ada", "bob", "GILT", 1, 300)
				}
			}},
			"five lots, of which some may settle": {want: 850, play: func(w *story.World) {
				w.Deposit("ada", protocol.CashName, 650)
				for range 5 {
					w.Trade("ada", "bob", "GILT", 1, 300)
				}
			}},
			"a payment alone, and a free delivery": {want: 60, play: func(w *story.World) {
				w.Deposit("ada", protocol.CashName, 40)
				w.DatedTrade(protocol.Timing{Kind: protocol.PaymentAlone}, "ada", "bob", "GILT", 0, 100)
				w.DatedTrade(protocol.Timing{Kind: protocol.FreeDelivery}, "ada", "bob", "GILT", 2, 0)
			}},
			"dated trades of three cycles, and a small deposit": {want: 295, play: func(w *story.World) {
				for range 3 {
					w.DatedTrade(until(cast.Today), "ada", "bob", "GILT", 1, 100)
					w.Settle()
				}
				w.Deposit("ada", protocol.CashName, 5)
			}},
		} {
			t.Run(name+" by "+rule, func(t *testing.T) {
				w := story.New(t, func(g *protocol.Genesis) {
					hourly(g)
					g.Exclusion = rule
				})
				w.Deposit("bob", "GILT", 5)
				c.play(w)
				w.Cut()
				// The commit's legs are not booked until a ledger reports it.
				for cycle := w.Council.Closed(); w.Council.Settled() < cycle; {
					w.Exchange()
				}
				want := map[string]int64{"ada CASH": c.want}
				story.Want(t, "at the commit", deposits(t, w), want)
				w.Run()
				story.Want(t, "once the ledgers have applied it", deposits(t, w), want)

				w.Deposit("ada", protocol.CashName, uint64(c.want))
				w.Settle()
				story.Want(t, "carried after that deposit", w.Council.Cycle(w.Council.Settled()).Carried+w.Council.Cycle(w.Council.Settled()).Rejected, 0)
			})
		}
	}
}
