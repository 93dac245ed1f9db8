package intake_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

// takeRows gives the shard some rows in batches, requires that the last gets an answer, and returns the CPU time for a row.
func (k *keeper) takeRows(count int, want protocol.Reason, row func(i int) protocol.Obligation) float64 {
	var entries []machine.Entry
	for first := 0; first < count; first += batchRows {
		batch := intake.Batch{Header: intake.Header{Nonce: k.LastBatch()}}
		for i := first; i < min(count, first+batchRows); i++ {
			batch.Add(k.cast.Net, nil, row(i))
		}
		data := batch.Encode()
		hashes, err := k.blobs.Put(data)
		k.must(err)
		entries = append(entries, machine.Entry{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 0, hashes[0])}, Items: [][]byte{data}})
	}
	before := cpuTime()
	for i := range entries {
		if answer := k.Apply(0, entries[i:i+1])[0].Answers[0]; answer.Reason != want {
			k.Fatalf("batch %d got %+v", i, answer)
		}
		if k.records.OpenSize() >= 8<<20 {
			k.checkpoint()
		}
	}
	return float64((cpuTime() - before).Nanoseconds()) / float64(count)
}

func liveBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkSides has one sender fill its limit in the ways that cost a shard most. The records are on disk, and no signature is checked.
func BenchmarkSides(b *testing.B) {
	const limit = protocol.MaxUnmatchedSides
	for b.Loop() {
		k := &keeper{B: b, cast: cast.Sized(600, 10), dir: b.TempDir()}
		var err error
		k.blobs, err = blob.Open(b.TempDir())
		k.must(err)
		k.open()
		side := func(sender int, from protocol.Party, reference int, cash int) protocol.Obligation {
			net := k.cast.Net
			return protocol.Obligation{
				Identity: protocol.Identity{TradeDate: cast.Today, Buyer: net.Members[2*sender].Name, Seller: net.Members[2*sender+1].Name},
				Terms:    protocol.Terms{ISIN: net.Securities[0], Quantity: 1, Cash: uint64(cash)},
				Side:     protocol.Side{From: from, Reference: fmt.Sprintf("%064d", reference)},
			}
		}

		// Each of these has a band to itself, which takes most memory.
		b.ReportMetric(k.takeRows(limit, protocol.Unmatched, func(i int) protocol.Obligation { return side(0, buyer, i, 1+i*8192) }), "keep-ns/row")
		start := time.Now()
		snapshot := k.Snapshot()
		b.ReportMetric(float64(time.Since(start).Nanoseconds())/limit, "snapshot-ns/side")
		b.ReportMetric(float64(len(snapshot))/limit, "snapshot-B/side")
		before, copied := liveBytes(), intake.NewShard(k.cast.Net, 0, diskRecords{Archive: k.records, blobs: k.blobs})
		k.must(copied.Restore(snapshot))
		b.ReportMetric((liveBytes()-before)/float64(copied.UnmatchedSides()), "memory-B/side")
		runtime.KeepAlive(copied)
		runtime.KeepAlive(snapshot)
		b.ReportMetric(k.takeRows(limit, protocol.OK, func(i int) protocol.Obligation { return side(0, seller, i, 1+i*8192) }), "match-ns/row")

		// Three full bands, none of whose sides agrees with the seller's.
		k.takeRows(3*256, protocol.Unmatched, func(i int) protocol.Obligation { return side(1, buyer, i, 4096+16*i) })
		b.ReportMetric(k.takeRows(limit, protocol.Unmatched, func(i int) protocol.Obligation { return side(1, seller, i, 10_241) }), "longest-search-ns/row")
		// Taking out the second oldest moves all the rest.
		b.ReportMetric(k.takeRows(batchRows, protocol.OK, func(i int) protocol.Obligation {
			return new(new(side(1, seller, i+1, 0)).SideID()).Withdrawal()
		}), "worst-withdrawal-ns/row")
		k.must(k.blobs.Close())
		k.must(k.records.Close())
	}
}

// BenchmarkMatchedTrades gives a shard both sides of each trade, a few batches apart. It counts all processor time, with checkpoints and merges.
func BenchmarkMatchedTrades(b *testing.B) {
	for b.Loop() {
		k := &keeper{B: b, dir: b.TempDir()}
		k.cast = cast.New(cast.WithSize(600, 10), func(g *protocol.Genesis) { g.RaiseLimits(protocol.MaxObligationLimit) })
		var err error
		k.blobs, err = blob.Open(b.TempDir())
		k.must(err)
		k.open()
		const apart = 8
		var trades []protocol.Obligation
		send := func(first int, from protocol.Party, want protocol.Reason) float64 {
			return k.takeRows(apart*batchRows, want, func(i int) protocol.Obligation {
				if i%batchRows == 0 {
					trades = k.obligations(first + i/batchRows)
				}
				return trades[i%batchRows].AsSide(from, trades[i%batchRows].TradeID)
			})
		}
		var keeping, matching, rounds float64
		for first := 0; first < *retained/batchRows; first += apart {
			keeping += send(first, buyer, protocol.Unmatched)
			matching += send(first, seller, protocol.OK)
			rounds++
		}
		b.ReportMetric(keeping/rounds, "keep-ns/row")
		b.ReportMetric(matching/rounds, "match-ns/row")
		b.ReportMetric(send(0, buyer, protocol.OK), "earlier-retry-ns/row")
		b.ReportMetric(send(0, seller, protocol.OK), "later-retry-ns/row")
		k.must(k.blobs.Close())
		k.must(k.records.Close())
	}
}
