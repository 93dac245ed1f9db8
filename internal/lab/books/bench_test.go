package books

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/core/netting/timetable"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/protocol"
)

var (
	seed      = flag.Uint64("seed", 1, "the seed of BenchmarkSteadyState's markets")
	eachCycle = flag.Bool("cycles", false, "have BenchmarkSteadyState print every cycle")
)

func version1(book netting.Book, request netting.Request) netting.Fit {
	return book.Fit(netting.Request{Funds: request.Funds})
}

func version2(book netting.Book, request netting.Request) netting.Fit {
	return book.Fit(netting.Request{Funds: request.Funds, Priced: true, FromDraft: true})
}

func version3(book netting.Book, request netting.Request) netting.Fit {
	return book.Fit(netting.Request{Funds: request.Funds, Pressing: request.Pressing, Priced: true, Bounded: true, Fairer: true, FromDraft: true})
}

func version4(book netting.Book, request netting.Request) netting.Fit {
	return book.Fit(netting.Request{Funds: request.Funds, Pressing: request.Pressing, Priced: true, Fairer: true, Bounded: true, Prompt: true, FromDraft: true})
}

var clearers = map[string]Clearer{"v1": version1, "v2": version2, "v3": version3, "v4": version4, "drafts": version4, "greedy": Greedy}

type size struct {
	name                              string
	rows, members, securities, cycles int
}

// markets returns a maker of each market of one size, by name.
func (s size) markets(seed uint64) map[string]func() (Market, error) {
	markets := map[string]func() (Market, error){"short": func() (Market, error) {
		stream, fund := Short(s.rows, s.members, s.securities)
		return Refunded(stream, fund, seed), nil
	}}
	for name, f := range Fundings {
		markets[name] = func() (Market, error) { return Refunded(Uneven(s.rows, s.members, s.securities), f.Funds, seed), nil }
	}
	markets["broker"] = func() (Market, error) {
		stream := Brokered(Uneven(s.rows, s.members, s.securities), protocol.Member(s.members))
		return Refunded(stream, Funding{OfCashNeed: 110, OfSecuritiesNeed: 110, Failing: 3}.Funds, seed), nil
	}
	for _, shape := range []generate.Shape{
		generate.Brief, generate.Cascade, generate.Gridlock, generate.Auction, generate.Dealer, generate.Tight, generate.Issue, generate.Squeeze,
		generate.Crossing, generate.Syndicate, generate.Contested,
	} {
		o := generate.Defaults(shape)
		o.Members, o.Securities, o.Obligations, o.Cycles, o.Seed = s.members, s.securities, s.rows, s.cycles, seed
		if s.rows <= 3e6 { // A workload is held in memory.
			markets[string(shape)] = func() (Market, error) { return Generated(o) }
		}
	}
	return markets
}

// BenchmarkSteadyState plays each market with its failures carried. Choose SIZE/MARKET/CLEARER with -bench, and give it -benchtime 1x.
// The largest size needs 10 GB.
func BenchmarkSteadyState(b *testing.B) {
	for _, s := range []size{
		{name: "40k", rows: 40_000, members: 600, securities: 3000, cycles: 12},
		{name: "100k", rows: 100_000, members: 600, securities: 3000, cycles: 12},
		{name: "500k", rows: 500_000, members: 6000, securities: 100_000, cycles: 4},
		{name: "600k", rows: 600_000, members: 600, securities: 3000, cycles: 4},
		{name: "1M", rows: 1e6, members: 600, securities: 3000, cycles: 4},
		{name: "3M", rows: 3e6, members: 6000, securities: 100_000, cycles: 4},
		{name: "30M", rows: 30e6, members: 6000, securities: 100_000, cycles: 4},
	} {
		markets := s.markets(*seed)
		for _, name := range slices.Sorted(maps.Keys(markets)) {
			b.Run(s.name+"/"+name, func(b *testing.B) { compare(b, sync.OnceValues(markets[name]), s.cycles) })
		}
	}
	// A day's dated trades fall due at once, and ordinary cycles follow beside their failures.
	b.Run("11M/due", func(b *testing.B) {
		stream, fund := Short(11_500_000, 600, 3000)
		day := Refunded(stream, fund, *seed+1)
		stream.Rows = 40_000
		later := Refunded(stream, fund, *seed)
		market := func(cycle int, left func() []protocol.Leg) (Stream, netting.Funds) {
			if cycle == 0 {
				return day(cycle, left)
			}
			return later(cycle, left)
		}
		compare(b, func() (Market, error) { return market, nil }, 4)
	})
}

func compare(b *testing.B, open func() (Market, error), cycles int) {
	for _, name := range slices.Sorted(maps.Keys(clearers)) {
		b.Run(name, func(b *testing.B) {
			market, err := open()
			if err != nil {
				b.Fatal(err)
			}
			var season Season
			for b.Loop() {
				var drafts *timetable.Timetable
				if name == "drafts" {
					drafts = new(timetable.Timetable)
				}
				season = Play(market, cycles, clearers[name], drafts)
			}
			for i := 0; *eachCycle && i < len(season); i++ {
				c := season[i]
				fmt.Printf("cycle %d: %v, %d carried, %d excluded, %d rejected, %d spenders; of the new value %.2f%% is late, and %.2f%% lost of at least %.2f%%\n",
					i+1, c.Took, c.Carried, c.Excluded, c.Rejected, c.Spenders, 100*c.NewLost/c.NewValue, 100*c.Lost/c.NewValue, 100*c.LeastLost/c.NewValue)
			}
			sum := season.Summary()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(season[0].Took.Seconds()*1000, "ms-first")
			b.ReportMetric(sum.Worst.Seconds()*1000, "ms-worst")
			b.ReportMetric(sum.Drafting.Seconds()*1000, "ms-drafting")
			b.ReportMetric(100-sum.First, "%late")
			b.ReportMetric(100-sum.End, "%lost")
			b.ReportMetric(float64(sum.Rejected), "rejected")
			b.ReportMetric(float64(sum.Spenders), "spenders")
		})
	}
}
