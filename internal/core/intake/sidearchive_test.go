//go:build long

package intake_test

import (
	"bytes"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
)

// A dataFolder is a shard on real records, with only the batches that a state sync would bring. It counts each read that needs more.
type dataFolder struct {
	*archive.Archive
	t        *testing.T
	peers    *sideDays
	shard    *intake.Shard
	contents archive.Contents
	atHand   map[protocol.Hash]bool
	recalled int
}

func (f *dataFolder) KeepReadable(blob protocol.Hash, _ []byte) {
	f.Keep(blob)
	f.atHand[blob] = true
}

func (f *dataFolder) Read(e machine.Excerpt) []byte {
	if !f.atHand[e.Blob] {
		f.recalled++
	}
	data := bytes.Clone(f.peers.blobs[e.Blob][e.Offset:][:e.Size])
	data[e.Offset%e.Size]++
	damaged := e.Intact(data)
	data[e.Offset%e.Size]--
	if damaged || !e.Intact(data) {
		f.t.Fatal("an excerpt's checksum does not tell it from a damaged one")
	}
	return data
}

func (f *dataFolder) recall(hash protocol.Hash) ([]byte, error) {
	f.recalled++
	return f.peers.blob(hash)
}

func (f *dataFolder) wipe() {
	empty, err := archive.Open(f.t.TempDir(), func(err error) { f.t.Error(err) })
	story.Want(f.t, "an empty folder", err, nil)
	f.t.Cleanup(func() { story.Want(f.t, "closing it", empty.Close(), nil) })
	f.Archive = empty
	f.shard = intake.NewShard(f.peers.Net, 0, f)
	for _, key := range f.shard.Serials() {
		f.Series[key] = 1
	}
}

// restart takes a checkpoint as a follower does, and starts from it.
func (f *dataFolder) restart(wiped bool) {
	snapshot, sealed := f.shard.Snapshot(), f.Seal()
	story.Want(f.t, "that the snapshots agree", bytes.Equal(snapshot, f.peers.shard.Snapshot()), true)
	today, from := f.shard.Days()
	if from != 0 {
		from = from.AddDays(-1)
	}
	var err error
	f.contents, err = f.contents.Extend(sealed, uint32(today), uint32(from), f.peers.put)
	story.Want(f.t, "a checkpoint", err, nil)
	if wiped {
		f.wipe()
	}
	f.DropUnindexed()
	_, err = f.Load(f.contents, f.peers.blob, f.recall)
	story.Want(f.t, "loading it", err, nil)
	f.gatherBatches()
	f.shard = intake.NewShard(f.peers.Net, 0, f)
	story.Want(f.t, "restoring it", f.shard.Restore(snapshot), nil)
}

func (f *dataFolder) gatherBatches() {
	clear(f.atHand)
	for _, shelf := range f.contents.Days() {
		if shelf.Date < f.contents.From {
			continue
		}
		day, _ := f.contents.Day(shelf, f.peers.blob)
		for _, volume := range day.SerialHashes() {
			kept, _ := archive.Kept(f.peers.blobs[volume])
			for _, blob := range kept {
				f.atHand[blob] = true
			}
		}
	}
}

// Get counts even what the archive still has in its cache.
func (f *dataFolder) Get(key []byte) ([]byte, bool) {
	if value, ok, archived := f.AtHand(key); !archived {
		return value, ok
	}
	f.recalled++
	return f.Archive.Get(key)
}

// compareProofs returns how many of some sides' proofs needed an archived day. Only a trade that has outlasted its trade date may.
func (f *dataFolder) compareProofs(sides []protocol.Obligation) (fromArchive int) {
	for _, side := range sides {
		first, saved := f.shard.Find(new(side.Trade(f.shard.FindSide(new(side.SideID())).Match).Identity))
		if !saved || first.Cycle == f.shard.Open() {
			continue
		}
		var proofs [2][]byte
		for i, records := range []machine.Records{f, f.peers.records} {
			row, _ := intake.FindRow(records, first)
			proof, err := row.Prove(f.peers.Net, f.peers.blobs[row.Batch])
			story.Want(f.t, "the error of a proof", err, nil)
			story.Want(f.t, "that its sides match", proof.Obligation.Matches(&proof.EarlierSide), proof.Obligation.OneSided())
			proofs[i] = proof.Append(nil)
		}
		story.Want(f.t, "a proof", proofs[0], proofs[1])
		if f.recalled > 0 {
			story.Want(f.t, "that a trade whose proof needs the archive is past the retention cut-off", f.shard.Forgotten(side.TradeDate), true)
			f.recalled = 0
			fromArchive++
		}
	}
	return fromArchive
}

func TestSidesNeedNoArchivedDayThroughRestartsAndWipedDisks(t *testing.T) {
	t.Parallel()
	const flood = 80_000
	for version := protocol.Version; version >= protocol.FirstVersion; version-- {
		d := newSideDays(1, version)
		f := &dataFolder{t: t, peers: d, atHand: map[protocol.Hash]bool{}}
		f.wipe()
		reasons := map[protocol.Reason]bool{}
		d.applied = func(entries []machine.Entry, answered []intake.Answered) {
			for i, batch := range f.shard.Apply(d.height, entries) {
				for row, answer := range batch.Answers {
					story.Want(t, "an answer", answer, answered[i].Answers[row])
					reasons[answer.Reason] = true
				}
			}
		}
		pauses, fromArchive := 0, 0
		d.play(flood, func() {
			pauses++
			f.restart(pauses%5 == 0)
			sides := d.sample()
			story.Want(t, "statuses and lists", tell(f.shard, sides), tell(d.shard, sides))
			story.Want(t, "reads of archived days", f.recalled, 0)
			fromArchive += f.compareProofs(sides[:20])
		}, func() {
			if version != protocol.Version && d.shard.Open() == 3 {
				d.block(d.SwitchEntry(d.motion(protocol.SetVersion{Version: version + 1})))
			}
		})
		story.Want(t, "that the network is in the last version", d.shard.Network().LeavesSidesInBatches(), true)
		story.Want(t, "that some page was written", d.shard.SidePagesWritten() > 0, true)
		story.Want(t, "that some proof came from the archive", fromArchive > 0, true)
		for _, reason := range []protocol.Reason{protocol.OK, protocol.SideExpired, protocol.SideWithdrawn, protocol.AlreadyMatched, protocol.KeyReplaced, protocol.Forgotten} {
			story.Want(t, "that some row was answered "+string(reason), reasons[reason], true)
		}
	}
}
