package shards

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

// setOnDisk is a process with real stores, which runs the first of two shards.
func setOnDisk(t *testing.T) *Set {
	blobs, err := blob.Open(t.TempDir())
	story.Want(t, "the error of opening the blobs", err, nil)
	t.Cleanup(func() { story.Want(t, "the error of closing them", blobs.Close(), nil) })
	node := &replica.Node{Self: &replica.Self{Options: replica.Options{Config: &config.Node{Network: cast.New().Net}}}, Fetcher: &replica.Fetcher{Blobs: blobs}}
	story.Want(t, "the error of opening the unordered batches", node.Fetcher.Unordered.Open(t.TempDir()), nil)
	return &Set{node: node, batchers: []*batcher{{}, nil}, verdicts: newVerdicts(nil, node.Net)}
}

// For a day, an origin has all that its quota allows stored, and has none of it ordered.
func TestBatchesThatAreNeverOrderedDoNotPileUp(t *testing.T) {
	const quota = 4 * (batchOverhead + 4)
	for _, honest := range []bool{false, true} {
		set, now := setOnDisk(t), time.Unix(1, 0)
		w := &batchVerifier{node: set.node, storageQuota: newStorageQuota(1, func(int, protocol.Hash) bool { return honest })}
		w.storageQuota.limit = quota
		var stored []protocol.Hash
		for cycle := uint64(1); cycle <= 288; cycle++ {
			now = now.Add(5 * time.Minute)
			data := fmt.Appendf(nil, "%4d", cycle)
			if hash := sha256.Sum256(data); w.storageQuota.take(0, hash, len(data), now) {
				story.Want(t, "the error of storing", w.store(intake.Header{Cycle: cycle}, sha256.Sum256(data), data), nil)
				stored = append(stored, hash)
			}
			w.storageQuota.review(now)
		}
		set.batchers[0].closed.Store(intake.LapsedBy(set.node.Net(), 288))
		story.Want(t, "the error of discarding", set.discardLapsed(0), nil)

		kept := 0
		for _, hash := range stored {
			if _, apart := set.node.Fetcher.Unordered.Get(hash); apart || set.node.Fetcher.Blobs.Has(hash) {
				kept++
			}
		}
		if len(stored) < 80 || honest && kept != 288 || !honest && kept > 6 {
			t.Errorf("of %d batches, %d are kept for ever (they were ordered: %v)", len(stored), kept, honest)
		}
	}
}

func TestABatchIsDeletedOnlyOnceTheAuthoritysOwnShardIsPastIt(t *testing.T) {
	const cycle = 10
	lapse := uint64(cycle)
	for !intake.Lapsed(cast.New().Net, cycle, lapse) {
		lapse++
	}
	for _, c := range []struct {
		name                   string
		shard                  int
		own, stored, ofCouncil uint64
		kept                   bool
	}{
		{name: "its shard can still take it", own: lapse - 1, stored: lapse - 1, ofCouncil: lapse + 9, kept: true},
		{name: "its shard is past it", own: lapse},
		{name: "only another shard is past it", shard: 1, own: lapse, ofCouncil: lapse, kept: true},
		{name: "the workers are past it", shard: 1, stored: lapse, ofCouncil: lapse},
		{name: "the workers are ahead of the schedule that is known here", shard: 1, stored: lapse, ofCouncil: lapse - 1, kept: true},
	} {
		set := setOnDisk(t)
		story.Want(t, "the error of storing", set.node.Fetcher.Unordered.Put(c.shard, cycle, []byte("batch")), nil)
		set.batchers[0].closed.Store(c.own)
		set.LearnCycles(c.ofCouncil, 0)
		story.Want(t, "the error of discarding", set.discardLapsed(c.stored), nil)
		_, kept := set.node.Fetcher.Unordered.Get(sha256.Sum256([]byte("batch")))
		story.Want(t, "whether a batch is kept when "+c.name, kept, c.kept)
	}
}

// keepingCouncil is a worker's link to a council process that keeps whatever it is given.
type keepingCouncil struct {
	transport.Network
	kept []string
}

func (c *keepingCouncil) Call(_ context.Context, _ int, _ transport.Topic, request []byte) ([]byte, error) {
	c.kept = append(c.kept, string(request))
	return nil, nil
}

// An origin that has once sent a bad row has its batches checked before they are stored, and can make that slow with a flood.
func TestABatchThatIsStoredLateIsStillCopiedToTheCouncilProcess(t *testing.T) {
	set, council, taken := setOnDisk(t), new(keepingCouncil), time.Unix(1, 0)
	set.node.Links = council
	w := &batchVerifier{node: set.node, storageQuota: newStorageQuota(1, func(int, protocol.Hash) bool { return false })}
	data := []byte("batch")
	story.Want(t, "whether it may be stored", w.storageQuota.take(0, sha256.Sum256(data), len(data), taken), true)
	w.copyTakenBefore(t.Context(), taken.Add(time.Second))

	story.Want(t, "the error of storing", w.store(intake.Header{Cycle: 1}, sha256.Sum256(data), data), nil)
	for range 2 {
		w.copyTakenBefore(t.Context(), taken.Add(time.Second))
	}
	story.Want(t, "what the council process has", council.kept, []string{"batch"})
}
