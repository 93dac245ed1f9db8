package replica

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// This node has no peers, as if it were the last honest one to have these batches.
func TestABatchThatIsKeptApartIsServedAndOutlastsItsFileOnceItIsOrdered(t *testing.T) {
	f := lonely(t, cast.New()).node.Fetcher
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	batches := [][]byte{[]byte("applied"), []byte("fetched ahead"), []byte("never ordered")}
	var hashes []protocol.Hash
	for _, batch := range batches {
		story.Want(t, "the error of storing", f.Unordered.Put(0, 1, batch), nil)
		hashes = append(hashes, sha256.Sum256(batch))
	}
	reply, err := f.ServeBlobs(appendHashes(nil, hashes))
	story.Want(t, "what a peer is given", []any{reply, err}, []any{wire.AppendChunks(nil, batches), nil})

	data, err := f.Blob(ctx, hashes[0])
	story.Want(t, "what a shard is given", []any{data, err}, []any{batches[0], nil})
	story.Want(t, "the error of fetching ahead", f.gather(ctx, hashes[1:2], 1), nil)

	story.Want(t, "the error of discarding", f.Unordered.Discard(func(int, uint64) bool { return true }), nil)
	reply, err = f.ServeBlobs(appendHashes(nil, hashes))
	story.Want(t, "what is left", []any{reply, err}, []any{wire.AppendChunks(nil, [][]byte{batches[0], batches[1], nil}), nil})
}

func TestBatchesThatAreKeptApartOutlastARestart(t *testing.T) {
	dir := t.TempDir()
	var before, after Unordered
	story.Want(t, "the error of opening", before.Open(dir), nil)
	for cycle, batch := range []string{"lapsed", "damaged", "timely"} {
		story.Want(t, "the error of storing", before.Put(3, uint64(cycle), []byte(batch)), nil)
	}
	damaged, timely := protocol.Hash(sha256.Sum256([]byte("damaged"))), protocol.Hash(sha256.Sum256([]byte("timely")))
	path := before.path(damaged, unorderedBatch{shard: 3, cycle: 1})
	for _, path := range []string{path, path + ".tmp"} {
		story.Want(t, "the error of damaging", os.WriteFile(path, []byte("dam"), 0o600), nil)
	}

	story.Want(t, "the error of opening again", after.Open(dir), nil)
	here, others := after.divide([]protocol.Hash{damaged, timely})
	story.Want(t, "what is here, and what is not", []any{here, others}, []any{[][]byte{[]byte("timely")}, []protocol.Hash{damaged}})
	story.Want(t, "the error of discarding", after.Discard(func(shard int, cycle uint64) bool { return shard == 3 && cycle < 2 }), nil)
	left, _ := filepath.Glob(filepath.Join(dir, "*"))
	story.Want(t, "the files that are left", left, []string{after.path(timely, unorderedBatch{shard: 3, cycle: 2})})
}
