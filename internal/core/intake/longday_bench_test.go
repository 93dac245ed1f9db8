package intake_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

// BenchmarkLongDay gives one shard as many of a venue's rows as -retained says, all of one trade date. It reports all processor time for a row
// in each tenth of the day, from parsing to merging the index. That leaves out only making and storing its batch. Give it -benchtime 1x.
func BenchmarkLongDay(b *testing.B) {
	const rows = intake.MaxBatch
	c := cast.New(cast.WithSize(6000, 100_000), cast.WithVenues, func(g *protocol.Genesis) {
		g.Shards = 1
		g.RaiseLimits(protocol.MaxObligationLimit)
		g.Venues[0].Limit = protocol.MaxObligationLimit
	})
	random := rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), 0))
	members, securities := rand.NewZipf(random, 1.28, 1, 2999), rand.NewZipf(random, 1.28, 1, 99_999)
	batch := intake.Batch{Rows: make([]intake.Row, rows), Bundles: []intake.Bundle{{Count: rows}}}
	for b.Loop() {
		k := &keeper{B: b, cast: c, dir: b.TempDir()}
		var err error
		k.blobs, err = blob.Open(b.TempDir())
		k.must(err)
		k.open()
		k.giveMandates()
		batches := *retained / rows / 10
		for tenth := range 10 {
			var making time.Duration
			before := cpuTime()
			for range batches {
				began := cpuTime()
				for i := range batch.Rows {
					batch.Rows[i] = intake.Row{
						TradeDate: cast.Today, Venue: 1, TradeID: strconv.Itoa(1e9 + int(batch.Nonce)*rows + i), Buyer: protocol.Member(2 * members.Uint64()), Seller: protocol.Member(2*members.Uint64() + 1),
						Security: protocol.Asset(1 + securities.Uint64()), Quantity: 1 + random.Uint64N(1e5), Cash: 1 + random.Uint64N(1e9),
					}
				}
				batch.Nonce++
				data := batch.Encode()
				hash := sha256.Sum256(data)
				k.must(k.blobs.PutHashed(hash, data))
				making += cpuTime() - began
				answered := k.Apply(0, []machine.Entry{{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 0, hash)}, Items: [][]byte{data}}})[0]
				if answered.End.Index-answered.First.Index != rows {
					b.Fatalf("a new row is answered %+v", answered.Answers[rows-1])
				}
				if k.records.OpenSize() >= 8<<20 {
					k.checkpoint()
				}
			}
			b.ReportMetric(float64(cpuTime()-before-making)/float64(batches*rows), "tenth"+strconv.Itoa(tenth)+"-ns/row")
			k.Apply(0, []machine.Entry{{Attestation: protocol.Attestation{Claim: c.Net.ClockVote(protocol.Cut, uint64(tenth+1), 0)}}})
		}
		k.must(k.blobs.Close())
		k.must(k.records.Close())
	}
}
