package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// withSides has a pair that settles within a tolerance, a withdrawn side that is replayed, a shaped pair that
// both parties cancel, and a trade that only one asks to cancel.
func withSides(t *testing.T) *story.World {
	const buyer, seller = protocol.BuyerParty, protocol.SellerParty
	w := small(t)
	submit := func(rows ...protocol.Obligation) {
		for _, row := range rows {
			w.Submit(row) // They are of several shards.
		}
	}
	trade := w.NewTrade("ada", "bob", "GILT", 2, 10)
	trade.TradeID = ""
	dearer, farDearer := trade, trade
	dearer.Cash++
	farDearer.Cash += 9
	withdrawn := w.Side(trade, buyer, "A0", 1)
	submit(withdrawn, w.Withdrawal(withdrawn), w.Side(farDearer, seller, "B0", 0), w.Side(dearer, seller, "B1", 0), withdrawn, w.Side(trade, buyer, "A1", 1))
	failing, lone := w.NewTrade("cyd", "dee", "OAT", 100, 1000), w.Trade("cyd", "dee", "OAT", 100, 1000)
	failing.Shape = 2
	first := w.Council.Closed() + 1
	submit(w.Side(failing, buyer, "C", 0), w.Side(failing, seller, "D", 0), w.OneSided(failing.CancellationRequest(buyer, first)), w.OneSided(lone.CancellationRequest(seller, first)))
	w.Settle()
	// The story goes on after a wrong answer, so that the audit still sees a bug that was planted here.
	if answer := w.Submit(w.OneSided(failing.CancellationRequest(seller, first)))[0]; answer != (protocol.Answer{Cycle: first + 1}) {
		t.Errorf("the second request is answered %+v, and should cancel the trade in cycle %d", answer, first+1)
	}
	submit(w.OneSided(failing.CancellationRequest(buyer, first)), w.Side(failing, buyer, "C2", 0))
	w.Settle()
	return w
}

func TestAHistoryWithSidesPasses(t *testing.T) {
	report := exportOf(t, withSides(t)).audit()
	if !report.Passed {
		t.Fatal(report)
	}
	f := report.Figures
	story.Want(t, "saved, settled and rejected", []uint64{f.Saved, f.Settled, f.Rejected}, []uint64{f.Settled + 3, f.Settled, 3})
}

// A saved trade is sent again with other terms, and then as a side whose cash is within its tolerance, and one whose cash is not.
func TestAHistoryWithConflictsPasses(t *testing.T) {
	w := small(t)
	trade := w.Trade("ada", "bob", "GILT", 1, 10)
	larger, near, far := trade, trade, trade
	larger.Quantity++
	near.Cash--
	far.Cash -= 2
	w.Submit(w.Obligation(larger))
	w.Submit(w.Side(near, protocol.BuyerParty, "near", 1), w.Side(far, protocol.BuyerParty, "far", 1))
	w.Settle()
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatal(report)
	}
}
