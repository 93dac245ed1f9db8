package feed

import (
	"context"
	"flag"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

var shardRows = flag.Int("rows", 30_000_000/4, "obligations in the benchmark's shard and cycle")

const benchMembers, benchSecurities, benchBatch = 6000, 100_000, 500

// diskRecords keeps a shard's records and batches on disk, as a node does.
type diskRecords struct {
	*archive.Archive
	blobs *blob.Store
}

func (diskRecords) Keep(protocol.Hash)                 {}
func (diskRecords) KeepReadable(protocol.Hash, []byte) {}

func (r diskRecords) Read(e machine.Excerpt) []byte {
	data, _ := r.blobs.Excerpt(e.Blob, e.Offset, e.Size, e.Intact)
	return data
}

// largeCycle has a real shard save one cycle of an uneven market, in which 3% are carried.
func largeCycle(b *testing.B) Source {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	sized := cast.Sized(benchMembers, benchSecurities).Net
	c := cast.New(func(g *protocol.Genesis) {
		g.Members, g.Securities = sized.Members, sized.Securities
		g.RaiseLimits(protocol.MaxObligationLimit)
	})
	var records diskRecords
	var err error
	records.Archive, err = archive.Open(b.TempDir(), must)
	must(err)
	records.blobs, err = blob.Open(b.TempDir())
	must(err)
	b.Cleanup(func() { _, _ = records.Close(), records.blobs.Close() })

	shard, random := intake.NewShard(c.Net, 0, records), rand.New(rand.NewPCG(1, 2))
	members, securities := rand.NewZipf(random, 1.28, 1, benchMembers-1), rand.NewZipf(random, 1.28, 1, benchSecurities-1)
	var exceptions outcome.Outcomes
	for saved := 0; saved < *shardRows; {
		batch := intake.Batch{Rows: make([]intake.Row, benchBatch)}
		for i := range batch.Rows {
			buyer := members.Uint64()
			batch.Rows[i] = intake.Row{
				TradeDate: cast.Today, TradeID: "T" + strconv.Itoa(1e8+saved), Security: protocol.Asset(1 + securities.Uint64()),
				Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + members.Uint64()%(benchMembers-1)) % benchMembers),
				Quantity: 1 + random.Uint64N(1e5), Cash: 1 + random.Uint64N(1e9), Signatures: new(intake.Signatures),
			}
			if random.IntN(100) < 3 {
				exceptions = append(exceptions, outcome.Outcome{Ref: intake.Ref{Cycle: 1, Index: uint32(saved)}, Status: outcome.Status{State: outcome.Carried, Cycle: 1}})
			}
			saved++
		}
		data := batch.Encode()
		hashes, err := records.blobs.Put(data)
		must(err)
		shard.Apply(1, []machine.Entry{{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 0, hashes[0])}, Items: [][]byte{data}}})
		if records.OpenSize() >= 32<<20 {
			must(records.Spill(records.Seal()))
		}
	}
	shard.Apply(2, []machine.Entry{{Attestation: c.Attest(c.Net.ClockVote(protocol.Cut, 1, 0))}})
	return Source{
		Network: shard.Network, Records: records, Turn: atOnce, IndexTurn: indexFrom(records, records.blobs.Get),
		Outcomes: func(_ context.Context, _ uint64, from intake.Ref) (outcome.Outcomes, error) {
			return firstStretch(exceptions, from, stretchRows), nil
		},
	}
}

// BenchmarkFirstReads reads one shard's part of a cycle on one goroutine, starting with no index. By default that is
// a quarter of a cycle of the Market tier. Run it with -benchtime 1x.
func BenchmarkFirstReads(b *testing.B) {
	source := largeCycle(b)
	for _, name := range []string{"whole", "exceptions"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				cache, err := OpenCache(b.TempDir())
				if err != nil {
					b.Fatal(err)
				}
				f := New(source, cache)
				read := map[string]func(context.Context, Reader, Cursor, uint64) (Page, error){"whole": f.Outcomes, "exceptions": f.Exceptions}[name]
				// measure reads up to so many pages for each of some members.
				measure := func(unit string, from, to Reader, pagesEach int) (pages, outcomes int) {
					start := time.Now()
					for reader := from; reader < to; reader++ {
						for at, left := (Cursor{Cycle: 1}), pagesEach; at.Cycle == 1 && left > 0; left-- {
							page, err := read(b.Context(), reader, at, 1)
							if err != nil {
								b.Fatal(err)
							}
							at, pages, outcomes = page.Next, pages+1, outcomes+len(page.Outcomes)
						}
					}
					b.ReportMetric(time.Since(start).Seconds(), unit)
					return pages, outcomes
				}
				const all = 1 << 30
				measure("s/first-page", benchMembers-1, benchMembers, 1)
				measure("s/everybody's-first-page", 0, benchMembers, 1)
				measure("s/rest-of-index", benchMembers-1, benchMembers, all)
				_, largest := measure("s/largest-member", 0, 1, all)
				pages, outcomes := measure("s/everybody", 0, benchMembers, all)
				b.ReportMetric(float64(largest), "outcomes-of-largest")
				b.ReportMetric(float64(outcomes), "outcomes")
				b.ReportMetric(float64(pages), "pages")
				b.ReportMetric(float64(cache.indexes.total.disk)/float64(*shardRows), "disk-bytes/obligation")
				b.ReportMetric(float64(cache.indexes.total.memory)/float64(*shardRows), "memory-bytes/obligation")
			}
		})
	}
}
