package audit_test

import (
	"testing"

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
