package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// The world restores a second council from a snapshot before every block, and fails the test if that goes another way.
// The first cycle has twelve purchases, and room for one.
func TestWhatACycleEarnsIsFixedAtItsCut(t *testing.T) {
	setCycle := func(tenths int64) func(*story.World) {
		return func(w *story.World) {
			w.Approve(w.Motion(protocol.SetCycle{MS: w.Net.CycleMS * tenths / 10}), 0, 1, 2, 3, 4)
			w.Cut()
		}
	}
	after := func(act func(*story.World)) func(*story.World) {
		return func(w *story.World) {
			w.Cut()
			act(w)
		}
	}
	for name, c := range map[string]struct {
		away uint64
		cut  func(*story.World)
	}{
		"a ledger stays away for long": {2, after(func(w *story.World) {
			for range 40 {
				w.Away(w.Council.Closed() + 3)
				w.Cut()
			}
		})},
		"its cut lengthens the cycles":     {9, setCycle(120)},
		"its cut shortens them":            {9, setCycle(1)},
		"the next cut lengthens them":      {9, after(setCycle(120))},
		"the next cut shortens them a lot": {9, after(setCycle(1))},
	} {
		t.Run(name, func(t *testing.T) {
			w := withBacklog(t, c.away, 12)
			c.cut(w)
			w.Run()
			story.Want(t, "settled", w.Council.Cycle(1).Settled, 1+c.away)
			passedAudit(t, w)

			// A later outage adds to that.
			next := w.Council.AwayUpTo() + 1
			w.Away(next)
			for range 4 {
				w.VenueTrade(cast.Venues[0], "ada", "bob", "GILT", 1, 1)
			}
			cycle := w.Council.Closed() + 1
			w.Settle()
			if settled := w.Council.Cycle(cycle).Settled; settled < 2 {
				t.Errorf("%d settled after a later outage", settled)
			}
			passedAudit(t, w)
		})
	}
}
