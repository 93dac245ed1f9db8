package generate

import (
	"testing"

	"korvane.example/korvane/internal/lab/workload"
)

func TestACloseHasOneIssueAndThenRushes(t *testing.T) {
	o := Defaults(Close)
	o.Obligations = 30_000
	o.Cycles = 6
	o.CycleMs = 300_000
	var rows, inRush, inIssue [6]int
	for number := range 2 {
		o.Share = workload.Share{Number: number, Count: 2}
		for _, trade := range generate(t, o).Trades {
			cycle := int64(trade.AtMs) / o.CycleMs
			rows[cycle]++
			if int64(trade.AtMs)%o.CycleMs >= 290_000 {
				inRush[cycle]++
			}
			if trade.ISIN == workload.Asset(o.Securities) {
				inIssue[cycle]++
			}
		}
	}
	near := func(got, want int) bool { return max(got-want, want-got) <= 300 }
	wantIssue := [6]int{2: 15_000}
	for cycle, wantRush := range []int{2_000, 2_000, 1_000, 10_000, 10_000, 10_000} {
		if rows[cycle] != o.Obligations || !near(inRush[cycle], wantRush) || !near(inIssue[cycle], wantIssue[cycle]) {
			t.Errorf("cycle %d has %d rows, %d in its last 10 s and %d in the new bond; want %d, about %d and about %d",
				cycle+1, rows[cycle], inRush[cycle], inIssue[cycle], o.Obligations, wantRush, wantIssue[cycle])
		}
	}
}
