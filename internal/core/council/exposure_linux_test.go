package council

import (
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/allowance"
	"korvane.example/korvane/internal/core/council/queues"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// BenchmarkMandates tallies ten million obligations of 6,000 members in 100,000 securities. They come
// from no venue, or from four venues under mandates that let all of them through, or none, or most only by their allowances.
func BenchmarkMandates(b *testing.B) {
	const rows, shards, members = 10_000_000, 16, 6000
	c := cast.New(func(g *protocol.Genesis) {
		sized := cast.Sized(members, 100_000).Net
		g.Members = sized.Members
		g.Securities = sized.Securities
		g.Shards = shards
		for i := range 4 {
			g.Venues = append(g.Venues, protocol.VenueInfo{Name: fmt.Sprint(i), Key: cast.Key(fmt.Sprint(i)), Limit: protocol.MaxObligationLimit})
		}
	})
	book := unevenBook(rows, shards, members, 100_000)
	for _, kind := range []struct {
		name   string
		venues int
		limit  uint64
		earned uint64
	}{{name: "no venue"}, {name: "within", venues: 4, limit: 1 << 62}, {name: "all over", venues: 4}, {name: "on allowances", venues: 4, limit: 1 << 32, earned: protocol.MaxAllowance}} {
		council := New(c.Net, machine.Memory{})
		for _, venue := range c.Net.Venues[:kind.venues] {
			var mandates []protocol.Mandate
			for _, m := range c.Net.Members {
				mandates = append(mandates, c.Mandate(protocol.Mandate{Member: m.Name, Venue: venue.Name, Number: 1, Limits: protocol.Limits{Cash: kind.limit, Face: kind.limit}, Allowance: protocol.MaxAllowance}))
			}
			council.takeMandates(1, machine.MandatesEntry(mandates...))
		}
		b.Run(kind.name, func(b *testing.B) {
			for b.Loop() {
				t := council.NewTally()
				var tallying time.Duration
				for height := range rows / batchRows / shards {
					chunks := book.block(height)
					began := time.Now()
					for shard, chunk := range chunks {
						if kind.venues > 0 {
							chunk.Runs[0].Venue = protocol.Venue(1 + shard%kind.venues)
							chunk.Runs[0].Mandates = council.MandateLog().Taken()
						}
						t.Add(shard, chunk)
					}
					tallying += time.Since(began)
				}
				for shard := range shards {
					t.Add(shard, intake.Chunk{Last: true})
				}
				cut := time.Now()
				log := council.mandateLog()
				deal := allowance.Book{}.Disturbed(kind.earned, 1).Deal(*council.governance.Mandates(), log, log.Taken, council.endedMandates(log.Taken, 0))
				d := newDue(t, lastBars{}, lots.Moment{}, queues.News{}, deal)
				b.ReportMetric(float64(len(t.venues.over)), "over")
				b.ReportMetric(float64(len(d.allowed)), "allowed")
				d.hashOutcomes([]netting.Shortfall{}, carrying{})
				b.ReportMetric(time.Since(cut).Seconds()*1000, "ms-after-cut")
				b.ReportMetric(float64(tallying.Nanoseconds())/rows, "ns/row-before-cut")
			}
		})
	}
}
