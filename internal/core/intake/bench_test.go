package intake_test

import (
	"crypto/sha256"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

var retained = flag.Int("retained", 100_000_000/16, "obligations that the benchmark's shard comes to hold")

// A keeper is a shard with its records on disk, checkpointed as a follower would.
type keeper struct {
	*testing.B
	*intake.Shard
	cast     *cast.Cast
	dir      string
	records  *archive.Archive
	blobs    *blob.Store
	contents archive.Contents
	volumes  map[archive.Hash][]byte // until they are indexed
}

// diskRecords reads batches from a store of blobs, as a follower's records do.
type diskRecords struct {
	*archive.Archive
	blobs *blob.Store
}

func (r diskRecords) PutEach(keys []byte, keySize int, values []byte) {
	r.PutAll(keys, keySize, values)
}

func (r diskRecords) KeepReadable(hash protocol.Hash, _ []byte) { r.Keep(hash) }

func (r diskRecords) Read(e machine.Excerpt) []byte {
	data, _ := r.blobs.Excerpt(e.Blob, e.Offset, e.Size, e.Intact)
	return data
}

func (k *keeper) must(err error) {
	if err != nil {
		k.Fatal(err)
	}
}

func (k *keeper) open() {
	var err error
	k.records, err = archive.Open(k.dir, func(err error) { panic(err) })
	k.must(err)
	k.Shard = intake.NewShard(k.cast.Net, 0, diskRecords{Archive: k.records, blobs: k.blobs})
	for _, key := range k.Serials() {
		k.records.Series[key] = 1
	}
	k.load()
}

func (k *keeper) load() {
	_, err := k.records.Load(k.contents, func(hash archive.Hash) ([]byte, error) { return k.volumes[hash], nil }, nil)
	k.must(err)
	k.volumes = map[archive.Hash][]byte{}
}

func (k *keeper) checkpoint() {
	sealed := k.records.Seal()
	var err error
	k.contents, err = k.contents.Extend(sealed, uint32(cast.Today), 0, func(volumes ...[]byte) (hashes []archive.Hash, _ error) {
		for i, volume := range volumes {
			hashes = append(hashes, sha256.Sum256(volume))
			k.volumes[hashes[i]] = volume
		}
		return hashes, nil
	})
	k.must(err)
	k.load()
	k.records.Release(sealed)
}

const batchRows = 1000

// obligations makes the rows of a batch from its number.
func (k *keeper) obligations(number int) []protocol.Obligation {
	net := k.cast.Net
	random := rand.New(rand.NewPCG(uint64(number), 0))
	obligations := make([]protocol.Obligation, 0, batchRows)
	for i := range batchRows {
		buyer := random.IntN(len(net.Members) - 1)
		obligations = append(obligations, protocol.Obligation{
			Identity: protocol.Identity{
				TradeDate: cast.Today, TradeID: "T" + strconv.Itoa(1e9+number*batchRows+i),
				Buyer: net.Members[buyer].Name, Seller: net.Members[buyer+1+random.IntN(len(net.Members)-buyer-1)].Name,
			},
			Terms: protocol.Terms{ISIN: net.Securities[random.IntN(len(net.Securities))], Quantity: 1 + random.Uint64N(1e5), Cash: 1 + random.Uint64N(1e9)},
		})
	}
	return obligations
}

// findAnywhere looks up one row of each of so many batches at a time, as a member's call for statuses does, and returns the CPU time for a row.
func (k *keeper) findAnywhere(batches int) float64 {
	const passes = 20
	identities := make([]protocol.Identity, passes*batches)
	for number := range batches {
		for pass, o := range k.obligations(number)[:passes*40] {
			identities[pass/40*batches+number] = o.Identity
		}
	}
	before := cpuTime()
	for i := range identities {
		if _, saved := k.Find(&identities[i]); !saved {
			k.Fatalf("%v is not saved", identities[i])
		}
	}
	return float64((cpuTime() - before).Nanoseconds()) / float64(len(identities))
}

// take gives the shard so many batches, each made from its number, and returns the CPU time for a row.
func (k *keeper) take(first, batches int, nonce uint64, want uint64) float64 {
	var entries []machine.Entry
	for number := first; number < first+batches; number++ {
		data := (&intake.Batch{Header: intake.Header{Nonce: nonce}, Rows: intake.SignedRows(k.cast.Net, k.obligations(number)...)}).Encode()
		hashes, err := k.blobs.Put(data)
		k.must(err)
		entries = append(entries, machine.Entry{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 0, hashes[0])}, Items: [][]byte{data}})
	}
	before := cpuTime()
	for i := range entries {
		if answer := k.Apply(0, entries[i:i+1])[0].Answers[0]; want != 0 && answer.Cycle != want {
			k.Fatalf("batch %d got %+v", first+i, answer)
		}
		if k.records.OpenSize() >= 8<<20 {
			k.checkpoint()
		}
	}
	return float64((cpuTime() - before).Nanoseconds()) / float64(batches*batchRows)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRetained fills one shard over three and a third cycles, all on one trade date, which is the
// worst. It compares the last tenth with an empty shard, retries the oldest, and restarts with a full cycle open.
// The CPU for a row includes all indexing and merging, but not making or storing its batch.
func BenchmarkRetained(b *testing.B) {
	tenth := *retained / batchRows / 10
	for b.Loop() {
		k := &keeper{B: b, cast: cast.Sized(6000, 100_000), dir: b.TempDir()}
		var err error
		k.blobs, err = blob.Open(b.TempDir())
		k.must(err)
		k.open()
		b.ReportMetric(k.take(10*tenth, min(tenth, 100), 0, 0), "empty-ns/row")
		b.ReportMetric(k.take(10*tenth, min(tenth, 100), 1, 1), "recent-retry-ns/row")
		for i := range 10 {
			b.ReportMetric(k.take(i*tenth, tenth, 0, 0), "last-ns/row")
			if i%3 == 0 && i < 9 {
				k.Apply(0, []machine.Entry{{Attestation: protocol.Attestation{Claim: k.cast.Net.ClockVote(protocol.Cut, uint64(i/3+1), 0)}}})
			}
		}
		k.checkpoint()
		snapshot := k.Snapshot()
		k.must(k.records.Close())

		start := time.Now()
		k.open()
		k.must(k.Restore(snapshot))
		b.ReportMetric(time.Since(start).Seconds()*1000, "restart-ms")
		b.ReportMetric(k.take(0, min(tenth, 100), 1, 1), "retry-ns/row")
		b.ReportMetric(k.findAnywhere(10*tenth), "find-ns/row")
		k.must(k.blobs.Close())
		k.must(k.records.Close())

		size := 0
		runs, _ := filepath.Glob(filepath.Join(k.dir, "*", "*.run"))
		for _, run := range runs {
			info, err := os.Stat(run)
			k.must(err)
			size += int(info.Size())
		}
		b.ReportMetric(float64(size)/float64(*retained), "index-B/row")
		b.ReportMetric(float64(len(k.contents.Append(snapshot))), "checkpoint-B")
	}
}
