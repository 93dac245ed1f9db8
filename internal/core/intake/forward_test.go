package intake_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// There are enough of them for a snapshot to leave some pages in records.
func TestARestartFindsForwardSidesWithoutAnArchivedRecord(t *testing.T) {
	const sides = 17 * 4096
	w := story.New(t, cast.DefaultLimits, func(g *protocol.Genesis) {
		g.CycleMS = (24 * time.Hour).Milliseconds()
		g.Shards = 1
		g.TradeDays = 1
	})
	forward := bargain("", 100)
	forward.SettlementDate = cast.Today.AddDays(20)
	rows := make([]protocol.Obligation, sides)
	for i := range rows {
		rows[i] = forward
		rows[i].Buyer = []string{"ada", "cyd"}[i%2]
		rows[i].Side = protocol.Side{From: buyer, Reference: fmt.Sprint("A", i)}
	}
	for batch := range slices.Chunk(rows, intake.MaxBatch) {
		w.Submit(batch...)
	}
	shard := w.Shards[0]
	records := w.Records[shard].(machine.Memory)
	ofThatDay := slices.Collect(maps.Keys(records))
	w.SettleUntil(cast.Today.AddDays(6))
	_, kept := shard.Days()
	story.Want(t, "that their day is archived", kept > cast.Today.AddDays(1), true)
	for _, key := range ofThatDay {
		if slices.Contains(shard.Serials(), key[0]) {
			delete(records, key)
		}
	}
	restarted := intake.NewShard(w.Net, 0, records)
	story.Want(t, "the restart", restarted.Restore(shard.Snapshot()), nil)
	story.Want(t, "its sides", restarted.UnmatchedSides(), sides)
	story.Want(t, "the oldest", restarted.FindSide(new(rows[0].SideID())).Reason, protocol.Unmatched)
	story.Want(t, "its match", w.Submit(w.Side(forward, seller, "B", 0))[0].Match.Reference, "A0")
}

// BenchmarkCalendar times what a shard asks of the calendar for one dated side: its refusal, its expiry and its last day.
func BenchmarkCalendar(b *testing.B) {
	w := story.New(b)
	none := w.Net
	changes := []protocol.Change{protocol.SetWeekend{Days: 1<<time.Saturday | 1<<time.Sunday}}
	for week := range 100 {
		changes = append(changes, protocol.SetHoliday{Day: cast.Today.AddDays(3 + 7*week), Closed: true})
	}
	w.Enact(changes...)
	timing := protocol.Timing{SettlementDate: cast.Today.AddDays(4)}
	for name, net := range map[string]*protocol.Network{"none": none, "100 holidays": w.Council.Network()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				net.ClosedDateIn(&timing)
				net.IsForward(cast.Today, timing.SettlementDate)
				net.LastDayToSave(cast.Today)
				net.LastDayOf(timing, cast.Today)
			}
		})
	}
}
