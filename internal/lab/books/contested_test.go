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

// BenchmarkSlowestSeeds plays markets of the shape contested, and names the five whose worst cycle was the slowest.
// Choose a clearer with -bench, and give it -benchtime 1x. With -cycles it prints a line for each seed.
func BenchmarkSlowestSeeds(b *testing.B) {
	for name, clearer := range clearers {
		b.Run(name, func(b *testing.B) {
			type result struct {
				worst time.Duration
				line  string
			}
			var results []result
			var late, lost float64
			for i := range *seeds {
				o := generate.Defaults(generate.Contested)
				o.Obligations, o.Cycles, o.Seed = *contestedRows, 4, *seed+i
				market, err := Generated(o)
				if err != nil {
					b.Fatal(err)
				}
				var drafts *timetable.Timetable
				if name == "drafts" {
					drafts = new(timetable.Timetable)
				}
				season := Play(market, o.Cycles, clearer, drafts)
				sum := season.Summary()
				sum.Worst = max(sum.Worst, season[0].Took)
				late, lost = late+100-sum.First, lost+100-sum.End
				line := fmt.Sprintf("seed %d: %v, %.3f%% late, %.3f%% lost; %+.2v", o.Seed, sum.Worst.Round(time.Millisecond), 100-sum.First, 100-sum.End, o.Traits())
				if *eachCycle {
					fmt.Println(line)
				}
				results = append(results, result{worst: sum.Worst, line: line})
			}
			slices.SortFunc(results, func(a, b result) int { return cmp.Compare(b.worst, a.worst) })
			for _, r := range results[:min(5, len(results))] {
				b.Log(r.line)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(results[0].worst.Seconds()*1000, "ms-worst")
			b.ReportMetric(results[len(results)/2].worst.Seconds()*1000, "ms-median")
			b.ReportMetric(late/float64(*seeds), "%late")
			b.ReportMetric(lost/float64(*seeds), "%lost")
		})
	}
}
