package upgrade

import (
	"crypto/sha256"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// hashes are by the file of an audit log, and then by height.
type hashes map[string]map[uint64]protocol.Key

// sameState runs each state machine on its audit log, and compares its snapshots and checkpoints with the release's. Nodes of two
// releases must have the very same, or a rebuilt one finds too few that agree. A checkpoint names all records, so they are compared too.
func sameState(t *testing.T, dir string) {
	h := history{t: t, dir: dir, net: genesisIn(t, dir), snapshots: read[hashes](t, dir, "snapshots.json"), checkpoints: read[hashes](t, dir, "checkpoints.json")}
	var shards []*intake.Shard
	for i := range h.net.Shards {
		shards = append(shards, rerun(h, auditlog.Shard(i), func(r machine.Records) *intake.Shard { return intake.NewShard(h.net, i, r) }))
	}
	rerun(h, auditlog.Council, func(r machine.Records) council.Inline {
		return council.Inline{Council: council.New(h.net, r), Contributions: func(cycle uint64) (all []intake.Chunk) {
			for _, shard := range shards {
				contribution, _ := shard.Closed(cycle)
				all = append(all, contribution)
			}
			return all
		}}
	})
	for _, g := range protocol.Ledgers {
		rerun(h, auditlog.Ledger(g), func(r machine.Records) *ledger.Ledger { return ledger.New(h.net, g, r) })
	}
}

type history struct {
	t                      *testing.T
	dir                    string
	net                    *protocol.Network
	snapshots, checkpoints hashes
}

func rerun[M machine.StateMachine[Out], Out any](h history, name auditlog.Name, build func(machine.Records) M) M {
	t, r := h.t, openRecords(h.t)
	m, log := build(r), auditlog.New(name.StateMachine, r)
	r.declareSeries(m)
	snapshots, checkpoints := h.snapshots[name.File()], h.checkpoints[name.File()]
	stops := slices.Sorted(maps.Keys(snapshots))
	stops = append(stops, slices.Sorted(maps.Keys(checkpoints))...)
	if len(stops) == 0 {
		t.Fatalf("the fixture has nothing with which to compare %s", name.File())
	}
	var applied uint64
	compareBefore := func(height uint64) {
		for ; len(stops) > 0 && stops[0] < height; stops = stops[1:] {
			if applied < stops[0] {
				m.Apply(stops[0], nil)
			}
			if want, noted := snapshots[stops[0]]; noted && sha256.Sum256(r.appendAll(m.Snapshot())) != want {
				t.Fatalf("the snapshot or the records of %s at height %d have changed", name.File(), stops[0])
			}
			if want, noted := checkpoints[stops[0]]; noted && sha256.Sum256(r.checkpoint(stops[0], m, append(log.Head().Append(nil), m.Snapshot()...))) != want {
				t.Fatalf("the checkpoint of %s at height %d has changed, in its snapshot or its records", name.File(), stops[0])
			}
		}
	}

	file, err := os.Open(filepath.Join(h.dir, name.File()))
	must(t, err)
	defer file.Close()
	blocks, err := auditlog.NewReader(file, h.net, name)
	must(t, err)
	for {
		b, err := blocks.Next()
		if err == io.EOF {
			compareBefore(^uint64(0))
			return m
		}
		must(t, err)
		compareBefore(b.Height)
		loaded, err := b.Load(h.net, name.Group, m.Reads)
		must(t, err)
		m.Apply(b.Height, loaded.Entries)
		applied = b.Height
		effective, blobs := loaded.Effective()
		log.Record(b.Height, b.Epoch, effective, blobs, machine.ChoiceOf(m)...)
	}
}

// records are a real archive, whose blobs are in memory.
type records struct {
	*archive.Archive
	t        *testing.T
	blobs    map[protocol.Hash][]byte
	contents archive.Contents
	own      machine.Memory // the state machine's, without the audit log's
}

func openRecords(t *testing.T) *records {
	a, err := archive.Open(t.TempDir(), func(err error) { t.Error(err) })
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	return &records{Archive: a, t: t, blobs: map[protocol.Hash][]byte{}, own: machine.Memory{}}
}

func (r *records) Put(key, value []byte) {
	r.Archive.Put(key, value)
	if key[0] != auditlog.KeyAuditRecord {
		r.own.Put(key, value)
	}
}

func (r *records) appendAll(b []byte) []byte {
	for _, key := range slices.Sorted(maps.Keys(r.own)) {
		b = append(append(b, key...), r.own[key]...)
	}
	return b
}

func (r *records) KeepReadable(blob protocol.Hash, beginning []byte) {
	r.Keep(blob)
	r.blobs[blob] = slices.Clone(beginning)
}

func (r *records) Read(e machine.Excerpt) []byte { return r.blobs[e.Blob][e.Offset:][:e.Size] }

func (r *records) declareSeries(m any) {
	for key := range machine.SlotKeys {
		r.Series[key] = machine.SlotSeries
	}
	for _, key := range append(m.(machine.Dated).Serials(), auditlog.KeyAuditRecord) {
		r.Series[key] = 1
	}
	r.load()
}

func (r *records) load() {
	fetch := func(hash protocol.Hash) ([]byte, error) { return r.blobs[hash], nil }
	_, err := r.Load(r.contents, fetch, fetch)
	must(r.t, err)
}

// checkpoint seals the records so far, and returns the file that a node would write.
func (r *records) checkpoint(height uint64, m any, snapshot []byte) []byte {
	today, from := m.(machine.Dated).Days()
	if from != 0 {
		from = from.AddDays(-1)
	}
	sealed := r.Seal()
	var err error
	r.contents, err = r.contents.Extend(sealed, uint32(today), uint32(from), func(blobs ...[]byte) (hashes []protocol.Hash, _ error) {
		for _, blob := range blobs {
			r.blobs[sha256.Sum256(blob)] = blob
			hashes = append(hashes, sha256.Sum256(blob))
		}
		return hashes, nil
	})
	must(r.t, err)
	r.load()
	r.Release(sealed)
	data := append(r.contents.Append(wire.AppendUint(nil, height)), snapshot...)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}
