package books

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/netting/timetable"
	"korvane.example/korvane/internal/lab/generate"
)

var (
	seeds         = flag.Uint64("seeds", 100, "how many markets BenchmarkSlowestSeeds draws, from -seed on")
	contestedRows = flag.Int("rows", 1_000_000, "the obligations in a cycle of BenchmarkSlowestSeeds")
)

// BenchmarkSlowestSeeds plays markets of the shape contested as version 4 does, with drafts and without, and sets their value beside version 3's.
// Version 3 has no drafts here, so the drafts' figures include what any drafting costs. It names the five whose worst cycle was the slowest. Give it -benchtime 1x. With -cycles it prints a line for each seed.
func BenchmarkSlowestSeeds(b *testing.B) {
	type result struct {
		worst time.Duration
		// late and lost are in points beside version 3.
		late, lost float64
		line       string
	}
	results := map[string][]result{}
	for i := range *seeds {
		o := generate.Defaults(generate.Contested)
		o.Obligations, o.Cycles, o.Seed = *contestedRows, 4, *seed+i
		market, err := Generated(o)
		if err != nil {
			b.Fatal(err)
		}
		var before Summary
		for _, name := range []string{"v3", "v4", "drafts"} {
			var drafts *timetable.Timetable
			if name == "drafts" {
				drafts = new(timetable.Timetable)
			}
			season := Play(market, o.Cycles, clearers[name], drafts)
			sum := season.Summary()
			if name == "v3" {
				before = sum
			}
			r := result{late: before.First - sum.First, lost: before.End - sum.End}
			for _, c := range season {
				r.worst = max(r.worst, c.Took)
			}
			r.line = fmt.Sprintf("%s, seed %d: %v, %+.3f late, %+.3f lost, %d named; %+.2v", name, o.Seed, r.worst.Round(time.Millisecond), r.late, r.lost, sum.Spenders, o.Traits())
			if *eachCycle {
				fmt.Println(r.line)
			}
			results[name] = append(results[name], r)
		}
	}
	b.ReportMetric(0, "ns/op")
	for name, list := range results {
		b.ReportMetric(slices.MaxFunc(list, func(a, b result) int { return cmp.Compare(a.late, b.late) }).late, name+"-points-late")
		b.ReportMetric(slices.MaxFunc(list, func(a, b result) int { return cmp.Compare(a.lost, b.lost) }).lost, name+"-points-lost")
		slices.SortFunc(list, func(a, b result) int { return cmp.Compare(b.worst, a.worst) })
		b.ReportMetric(list[0].worst.Seconds()*1000, name+"-ms-worst")
		b.ReportMetric(list[len(list)/2].worst.Seconds()*1000, name+"-ms-median")
	}
	for _, r := range results["drafts"][:min(5, *seeds)] {
		b.Log(r.line)
	}
}
