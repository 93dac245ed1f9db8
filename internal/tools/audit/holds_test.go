package audit_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// withHolds has a trade that is held and then released, with its hold replayed, a shaped one that is held until it
// is rejected, and an attempt to hold a trade that does not allow it.
func withHolds(t *testing.T) *story.World {
	const buyer, seller = protocol.BuyerParty, protocol.SellerParty
	hold := protocol.Conditions{Hold: true}
	w := small(t)
	released, plain := w.DatedTrade(protocol.Timing{MayHold: true}, "ada", "bob", "GILT", 1, 1), w.Trade("ada", "bob", "GILT", 1, 1)
	doomed := w.Reshape(w.NewDatedTrade(protocol.Timing{MayHold: true}, "ada", "bob", "GILT", 2, 2), 2)
	w.Submit(doomed)
	old := w.Modify(released, seller, hold)
	w.Modify(doomed, buyer, hold)
	w.Modify(doomed, seller, protocol.Conditions{Urgent: true})
	w.Submit(w.NewModification(plain, buyer, hold))
	w.Settle()
	w.Modify(released, seller, protocol.Conditions{})
	w.Submit(old)
	w.Submit(w.NewModification(released, seller, protocol.Conditions{Version: 7, Hold: true}))
	for range 3 {
		w.Settle()
	}
	return w
}

func TestAHistoryWithHoldsPasses(t *testing.T) {
	w := withHolds(t)
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatal(report)
	}
	f := report.Figures
	story.Want(t, "saved and rejected", []uint64{f.Saved, f.Rejected}, []uint64{f.Settled + 2, 2})
}

// The thief holds a trade that is carried, one that waits for its date, and one that is new.
func TestAMotionEndsAThiefsHolds(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (6 * time.Hour).Milliseconds() })
	w.Deposit("ada", protocol.CashName, 100)
	w.Deposit("bob", "GILT", 10)
	held := func(days int) protocol.Obligation {
		trade := w.DatedTrade(protocol.Timing{MayHold: true, SettlementDate: w.Today().AddDays(days), LastDay: w.Today().AddDays(9)}, "ada", "bob", "GILT", 1, 10)
		w.Modify(trade, protocol.BuyerParty, protocol.Conditions{Hold: true})
		return trade
	}
	freed, heldAgain, heldByBob := []protocol.Obligation{held(0), held(3)}, held(0), held(3)
	w.Modify(heldByBob, protocol.SellerParty, protocol.Conditions{Hold: true})
	w.Enact(protocol.ReplaceKey{Member: "cyd", Key: cast.Key("new")}, protocol.ReleaseHolds{Member: "cyd"})
	w.Settle()
	story.Want(t, "who holds a trade after another's motion", w.Status(freed[0]).HeldBy, protocol.BuyerParty)
	freed = append(freed, held(0))
	w.Enact(protocol.ReleaseHolds{Member: "ada"})
	w.Modify(freed[0], protocol.SellerParty, protocol.Conditions{Urgent: true})
	w.Modify(heldAgain, protocol.BuyerParty, protocol.Conditions{Hold: true})
	for range 12 {
		w.Settle()
	}
	for _, trade := range freed {
		story.Want(t, "a trade that the thief held", w.Status(trade).State, outcome.Settled)
	}
	story.Want(t, "who holds the others", []protocol.Party{w.Status(heldAgain).HeldBy, w.Status(heldByBob).HeldBy}, []protocol.Party{protocol.BuyerParty, protocol.SellerParty})
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
}

func TestAHistoryWithProvisosPasses(t *testing.T) {
	const buyer, seller = protocol.BuyerParty, protocol.SellerParty
	w := small(t)
	vetoed, held := w.NewTrade("ada", "bob", "GILT", 1, 1), w.Reshape(w.NewDatedTrade(protocol.Timing{MayHold: true}, "ada", "bob", "GILT", 2, 2), 2)
	veto := w.Proviso(vetoed, protocol.Veto, buyer, 0)
	w.Submit(veto, veto, vetoed)
	w.Submit(w.Proviso(held, protocol.HoldOnArrival, seller, 0), w.Proviso(held, protocol.HoldOnArrival, buyer, 0))
	w.Settle()
	w.Submit(w.Proviso(vetoed, protocol.LetIn, buyer, 1), veto, vetoed, veto)
	w.Submit(held)
	w.Submit(w.Proviso(held, protocol.HoldOnArrival, seller, 0))
	w.Submit(w.Proviso(vetoed, protocol.LetIn, buyer, 1))
	for range 4 {
		w.Settle()
	}
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatal(report)
	}
	story.Want(t, "rejected", report.Figures.Rejected, uint64(2))
}
