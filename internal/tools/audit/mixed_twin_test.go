//go:build long

package audit_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
)

// A diskTwin is a second copy of a story's shard, with its records in a real archive whose old days are archived. It is
// restarted, and has its indexes rebuilt. It must answer as the first does, and must need no archived volume for that.
type diskTwin struct {
	*archive.Archive
	t     *testing.T
	world *story.World
	index int
	dir   string
	shard *intake.Shard

	contents archive.Contents
	volumes  map[archive.Hash][]byte
	days     [2]protocol.Date // today and the retention cut-off, at the last checkpoint
	applying bool
}

func newDiskTwin(t *testing.T, w *story.World, index int) *diskTwin {
	twin := &diskTwin{t: t, world: w, index: index, dir: t.TempDir(), volumes: map[archive.Hash][]byte{}}
	twin.open()
	t.Cleanup(func() { must(t, twin.Close()) })
	return twin
}

// KeepReadable implements machine.Records.
func (d *diskTwin) KeepReadable(blob protocol.Hash, _ []byte) { d.Keep(blob) }

// Read implements machine.Records.
func (d *diskTwin) Read(e machine.Excerpt) []byte {
	blob, _ := d.world.Blob(e.Blob)
	excerpt := blob[e.Offset:][:e.Size]
	story.Want(d.t, "that an excerpt is intact", e.Intact(excerpt), true)
	return excerpt
}

func (d *diskTwin) open() {
	var err error
	d.Archive, err = archive.Open(d.dir, func(err error) { d.t.Error(err) })
	must(d.t, err)
	d.shard = intake.NewShard(d.world.Net, d.index, d)
	for key := range machine.SlotKeys {
		d.Series[key] = machine.SlotSeries
	}
	for _, key := range d.shard.Serials() {
		d.Series[key] = 1
	}
	d.load()
}

func (d *diskTwin) load() {
	fetch := func(volume archive.Hash) ([]byte, error) {
		if d.applying {
			d.t.Error("a shard reads an archived volume while it applies a block or restores a snapshot")
		}
		return d.volumes[volume], nil
	}
	_, err := d.Load(d.contents, fetch, fetch)
	must(d.t, err)
}

// follow applies the block that the story has just had, to which its shards gave these answers.
func (d *diskTwin) follow(random *rand.Rand, entries [][]byte, answered []intake.Answered) {
	loaded, _ := machine.Load(d.world.Net, protocol.Council, 0, entries, d.shard, d.world.Blob)
	d.applying = true
	got := d.shard.Apply(d.world.Height(protocol.Council), loaded.Entries)
	d.applying = false
	want := slices.DeleteFunc(slices.Clone(answered), func(a intake.Answered) bool { return int(a.Claim.Stream) != d.index })
	story.Want(d.t, "that the twin gives the same answers", slices.EqualFunc(got, want, func(a, b intake.Answered) bool { return a.Claim == b.Claim }), true)
	story.Want(d.t, "the twin's snapshot", d.shard.Snapshot(), d.world.Shards[d.index].Snapshot())

	if today, cutoff := d.shard.Days(); d.days != [2]protocol.Date{today, cutoff} || random.IntN(10) == 0 {
		d.checkpoint(today, cutoff)
		if random.IntN(3) == 0 {
			d.restart(random.IntN(3) == 0)
		}
	}
}

func (d *diskTwin) checkpoint(today, cutoff protocol.Date) {
	d.days = [2]protocol.Date{today, cutoff}
	var from protocol.Date
	if cutoff != 0 {
		from = cutoff.AddDays(-1)
	}
	sealed := d.Seal()
	var err error
	d.contents, err = d.contents.Extend(sealed, uint32(today), uint32(from), func(volumes ...[]byte) (hashes []archive.Hash, _ error) {
		for _, volume := range volumes {
			d.volumes[sha256.Sum256(volume)] = volume
			hashes = append(hashes, sha256.Sum256(volume))
		}
		return hashes, nil
	})
	must(d.t, err)
	d.load()
	d.Release(sealed)
}

func (d *diskTwin) restart(withoutIndexes bool) {
	snapshot := d.shard.Snapshot()
	must(d.t, d.Close())
	if withoutIndexes {
		d.dir = filepath.Join(d.dir, "afresh")
	}
	d.open()
	d.applying = true
	must(d.t, d.shard.Restore(snapshot))
	d.applying = false
}
