package intake

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/internal/core/netting"
)

func TestRunsActAsOneSlice(t *testing.T) {
	nearEdges := rapid.Custom(func(t *rapid.T) int {
		return max(0, rapid.IntRange(0, 2).Draw(t, "runs")*runLength+rapid.IntRange(-2, 2).Draw(t, "more"))
	})
	rapid.Check(t, func(t *rapid.T) {
		var r runs
		var whole []netting.Obligation
		for _, n := range rapid.SliceOfN(nearEdges, 0, 3).Draw(t, "additions") {
			for range n {
				whole = append(whole, netting.Obligation{Cash: int64(len(whole))})
			}
			r.add(whole[len(whole)-n:]...)
		}
		from, count := nearEdges.Draw(t, "from"), nearEdges.Draw(t, "count")
		if !slices.Equal(r.window(from, count), window(whole, from, count)) || r.len() != len(whole) || !slices.Equal(slices.Concat(r...), whole) {
			t.Fatalf("%d obligations in %d runs differ from one slice of them", len(whole), len(r))
		}
	})
}
