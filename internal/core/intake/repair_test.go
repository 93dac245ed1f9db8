package intake_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestSidesMatchAgainAfterARepairOfTheSchedule(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (6 * time.Hour).Milliseconds() })
	old := w.Side(bargain("OLD", 100), buyer, "A1", 0)
	story.Want(t, "a side before the clocks go wrong", reasonsOf(w.Submit(old)), "[UNMATCHED]")
	w.SettleUntil(cast.Today.AddDays(w.Net.TradeDays + 1))
	w.Approve(w.Motion(protocol.RepairSchedule{Cycle: w.Council.Closed() + 1, CutoffMS: w.Net.Cutoff(1).UnixMilli() + 1}), 0, 1, 2, 3, 4)

	story.Want(t, "a new pair", reasonsOf(w.Submit(w.Side(bargain("NEW", 100), buyer, "A2", 0), w.Side(bargain("NEW", 100), seller, "B2", 0))), "[UNMATCHED ]")
	story.Want(t, "the counterpart of the side that expired, and that side again",
		reasonsOf(w.Submit(w.Side(bargain("OLD", 100), seller, "B1", 0), old)), "[UNMATCHED SIDE_EXPIRED]")
}
