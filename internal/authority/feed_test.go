package authority

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestFeedsKeepAwayFromCutoffsButNeverStarve(t *testing.T) {
	for _, cycle := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 5 * time.Minute} {
		net := cast.New(func(g *protocol.Genesis) { g.CycleMS = cycle.Milliseconds() }).Net
		cutoff, stalled, settled := net.Cutoff(7), func() uint64 { return 0 }, func() uint64 { return 7 }
		for _, near := range []time.Duration{-5 * time.Millisecond, 0, 20 * time.Millisecond} {
			if untilLull(net, cutoff.Add(near), settled) == 0 {
				t.Errorf("with cycles of %v, feeds work %v after a cut-off", cycle, near)
			}
		}
		now := cutoff
		for wait := time.Duration(1); wait > 0; wait = untilLull(net, now, stalled) {
			now = now.Add(wait)
		}
		if now.Sub(cutoff) > cycle/2 {
			t.Errorf("with cycles of %v that do not settle, feeds wait for %v", cycle, now.Sub(cutoff))
		}
	}
}
