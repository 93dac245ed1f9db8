package intake_test

import (
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// A full batch drops a little over 4,096 expired sides. Here no batch comes after the flood.
func TestNoBlockDropsAWholeFloodOfSides(t *testing.T) {
	for name, step := range map[string]func(*story.World){
		"retention": func(w *story.World) { w.SettleUntil(w.Today().AddDays(1)) },
		"repair": func(w *story.World) {
			w.Approve(w.Motion(protocol.RepairSchedule{Cycle: w.Council.Closed() + 1, CutoffMS: w.Net.Cutoff(1).UnixMilli() + 1}), 0, 1, 2, 3, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "sides-dropped-at-once", `sides are dropped at once`, func(t *testing.T) {
				w := story.New(t, func(g *protocol.Genesis) {
					g.CycleMS = (24 * time.Hour).Milliseconds()
					g.TradeDays = 1
				})
				rows := make([]protocol.Obligation, intake.MaxBatch)
				for batch := range 3 {
					for i := range rows {
						rows[i] = new(bargain(fmt.Sprint("T", batch, "-", i), 100)).AsSide(buyer, "A")
					}
					order(w, rows)
				}
				w.SettleUntil(cast.Today.AddDays(w.Net.TradeDays + 1))
				before := w.Shards[0].UnmatchedSides()
				step(w)
				if dropped := before - w.Shards[0].UnmatchedSides(); dropped > 2*intake.MaxBatch {
					t.Fatalf("%d sides are dropped at once", dropped)
				}
			})
		})
	}
}
