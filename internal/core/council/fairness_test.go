package council_test

import (
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// Promise 11: a carried obligation takes the place of a newer debit of the same account, whenever that exchange alone leaves
// no account short. Cyd and Dee hold six cents, and have no member or security in common with Ada and Bob.
func TestTwoStrangersCannotTakeAwayACarriedObligationsPlace(t *testing.T) {
	for _, rows := range []int{0, 6000} {
		t.Run(fmt.Sprint(rows, " rows of theirs"), func(t *testing.T) {
			w := story.New(t, func(g *protocol.Genesis) {
				g.CarryCycles = 1
				g.Securities = []string{"GILT", "BUND", "OAT", "BTP"}
			})
			w.Deposit("bob", "GILT", 3)
			old := w.Trade("ada", "bob", "GILT", 1, 30)
			w.Settle()
			w.Deposit("ada", protocol.CashName, 100)

			strangers := hostilebook.Strangers(2, 2)
			for _, l := range hostilebook.EndlessDeliveries.Holdings(strangers) {
				w.Deposit(w.Net.MemberName(l.Account.Member()), w.Net.AssetName(l.Account.Asset()), uint64(l.Amount))
			}
			var theirs []protocol.Obligation
			for _, r := range hostilebook.EndlessDeliveries.Rows(strangers, rows) {
				theirs = append(theirs, w.NewTrade(w.Net.MemberName(r.Buyer), w.Net.MemberName(r.Seller), w.Net.AssetName(r.Security), uint64(r.Quantity), uint64(r.Cash)))
			}
			for some := range slices.Chunk(theirs, intake.MaxBatch) {
				w.Submit(some...)
			}
			newer := w.Trade("ada", "bob", "GILT", 2, 100)
			w.Settle()

			if status := w.Status(old); status.State != outcome.Settled {
				t.Errorf("Ada has 100 cents. Her carried purchase for 30 is rejected for %s, and her newer one for 100 has settled: %v. The cycle says that its budget bound: %v",
					status.Reason, w.Status(newer).State == outcome.Settled, w.Council.Cycle(2).Netting.Bound())
			}
		})
	}
}

// Ada's urgent purchase pays Cyd enough to exchange a newer purchase of her own for a carried one.
func TestAnExchangeByAgeFollowsAnUrgentOne(t *testing.T) {
	w := story.New(t, hourly)
	w.Deposit("bob", "GILT", 100)
	w.Deposit("cyd", "BUND", 1)
	carried := w.Trade("cyd", "bob", "GILT", 1, 70)
	w.Settle()
	w.Deposit("ada", cash, 100)
	w.Deposit("cyd", cash, 60)
	w.Trade("cyd", "bob", "GILT", 2, 60)
	w.Trade("ada", "bob", "GILT", 3, 100)
	marked := w.Trade("ada", "cyd", "BUND", 1, 10)
	w.Modify(marked, buyer, urgent)
	w.Settle()
	wantStates(t, w, outcome.Settled, marked)
	story.Want(t, "the carried purchase", w.Status(carried).State, outcome.Settled)
}

func TestASellerAndAFriendCannotPassOverAnOlderBuyer(t *testing.T) {
	for name, scheme := range map[string]func(*story.World){
		"in two pieces": func(w *story.World) {
			w.Trade("cyd", "bob", "GILT", 50, 5000)
			w.Trade("cyd", "bob", "GILT", 50, 5000)
		},
		"the friend sells on, unit by unit": func(w *story.World) {
			w.Trade("cyd", "bob", "GILT", 100, 10_000)
			for range 100 {
				w.Trade("dee", "cyd", "GILT", 1, 100)
			}
		},
		"the seller spends the price": func(w *story.World) {
			w.Deposit("cyd", "BUND", 1)
			w.Trade("cyd", "bob", "GILT", 100, 10_000)
			w.Trade("bob", "cyd", "BUND", 1, 10_000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := story.New(t)
			w.Deposit("ada", cash, 100)
			w.Deposit("cyd", cash, 10_000)
			w.Deposit("dee", cash, 10_000)
			older := w.Trade("ada", "bob", "GILT", 100, 100)
			w.Settle()
			w.Deposit("bob", "GILT", 100)
			scheme(w)
			w.Settle()
			story.Want(t, "the older buyer's trade", w.Status(older).State, outcome.Settled)
		})
	}
}
