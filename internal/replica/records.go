package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
)

// ArchivePatience is how long a member's read waits for any one thing that is archived.
const ArchivePatience = 5 * time.Second

var (
	// ErrArchived says that a read needs more than is in the data folder.
	ErrArchived = errors.New("that history is not in the data folder")
	// ErrArchiveAway says that neither the archive folder nor a peer gave what a read needs, in time.
	ErrArchiveAway = errors.New("archived history is out of reach")
)

// records is the [machine.Records] of a follower: its archive, and the blobs that the archive keeps.
// Its reads never fail, and wait for as long as they must. Whoever reads for a member or a peer uses [AtHand] or [Recall].
type records struct {
	*archive.Archive
	of *checkpoints
	// restoring, unless it is nil, is held for writing while some records are missing.
	restoring *restoreLock
}

func (c *checkpoints) records() records { return records{Archive: c.archive, of: c} }

// PutEach implements machine.BulkPutter.
func (r records) PutEach(keys []byte, keySize int, values []byte) { r.PutAll(keys, keySize, values) }

// KeepReadable implements machine.Records. The follower has stored the blob before it applies the block.
func (r records) KeepReadable(blob protocol.Hash, _ []byte) { r.Keep(blob) }

// atHand is all of a read that a restore must wait for. What is archived never changes.
func (r records) atHand(key []byte) (value []byte, ok, archived bool) {
	if r.restoring != nil {
		r.restoring.RLock()
		defer r.restoring.RUnlock()
	}
	return r.AtHand(key)
}

// Get implements machine.Records.
func (r records) Get(key []byte) ([]byte, bool) {
	if value, ok, archived := r.atHand(key); !archived {
		return value, ok
	}
	return r.Archive.Get(key)
}

// Read implements machine.Records. If the blob is damaged or is not on this disk, it waits for a good copy.
func (r records) Read(e machine.Excerpt) []byte {
	f := r.of.fetcher
	if data, ok := f.Blobs.Excerpt(e.Blob, e.Offset, e.Size, e.Intact); ok {
		return data
	}
	if !e.Recurring {
		if whole, ok := f.coldStorage.within(context.Background(), coldStorageGlance, e.Blob); ok {
			return whole[e.Offset : e.Offset+e.Size]
		}
	}
	whole, err := r.Fetch(e.Blob)
	if errors.Is(err, context.Canceled) {
		select {} // The process is about to exit, and no answer is better than a false one.
	} else if err != nil {
		err = fmt.Errorf("reading blob %x: %w", e.Blob, err)
		f.Fatal(err)
		select {}
	}
	return whole[e.Offset : e.Offset+e.Size]
}

// AtHand lets work read a follower's records without the archive folder, so it may hold what others are waiting for. It fails with
// [ErrArchived] at the first read that needs more. The work is then cut short as by a panic, so that it can never take a record for
// missing. It must therefore read on its own goroutine, release what it holds by defer, and leave nothing half changed.
func AtHand(history machine.Records, work func(machine.Records)) error {
	return guard(history, nil, work)
}

// Recall is AtHand for work that may read archived days, and so holds nothing that today's business needs. It fails with
// [ErrArchiveAway] if any one read takes longer than its patience, or ctx ends. It stores nothing in the data folder.
func Recall(ctx context.Context, patience time.Duration, history machine.Records, work func(machine.Records)) error {
	return guard(history, &recalling{ctx: ctx, patience: patience, fetch: (*Fetcher).recallInTurn}, work)
}

// repair is Recall for days that belong in the data folder. It stores what it fetches, queues behind no reader, and waits until ctx ends.
func repair(ctx context.Context, history machine.Records, work func(machine.Records)) error {
	fetch := func(f *Fetcher, ctx context.Context, hash protocol.Hash) ([]byte, error) {
		data, err := f.blob(ctx, hash, bulkTimeout)
		if err != nil && ctx.Err() == nil {
			f.Fatal(fmt.Errorf("repairing blob %x: %w", hash, err))
		}
		return data, err
	}
	return guard(history, &recalling{ctx: ctx, patience: math.MaxInt64, fetch: fetch}, work)
}

func guard(history machine.Records, recall *recalling, work func(machine.Records)) (err error) {
	if r, mayBeArchived := history.(records); mayBeArchived {
		history = guarded{records: r, recall: recall}
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case abandoned:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	work(history)
	return nil
}

// abandoned is what guarded records panic with.
type abandoned struct{ error }

type recalling struct {
	ctx      context.Context
	patience time.Duration
	fetch    func(*Fetcher, context.Context, protocol.Hash) ([]byte, error)
}

// guarded records abandon their reader rather than wait.
type guarded struct {
	records
	recall *recalling // nil if nothing archived may be read
}

// fromArchive runs one read of what is archived, and returns only if that succeeds.
func (g guarded) fromArchive(read func(context.Context) error) {
	if g.recall == nil {
		panic(abandoned{error: ErrArchived})
	}
	ctx, cancel := context.WithTimeout(g.of.about(g.recall.ctx), g.recall.patience)
	defer cancel()
	if err := read(ctx); err != nil {
		panic(abandoned{error: fmt.Errorf("%w: %w", ErrArchiveAway, err)})
	}
}

// Get implements machine.Records.
func (g guarded) Get(key []byte) ([]byte, bool) {
	value, ok, archived := g.atHand(key)
	if archived {
		g.fromArchive(func(ctx context.Context) (err error) {
			value, ok, err = g.Recall(ctx, key, func(hash protocol.Hash) ([]byte, error) { return g.recall.fetch(g.of.fetcher, ctx, hash) })
			return err
		})
	}
	return value, ok
}

// Read implements machine.Records.
func (g guarded) Read(e machine.Excerpt) []byte {
	f := g.of.fetcher
	if data, ok := f.Blobs.Excerpt(e.Blob, e.Offset, e.Size, e.Intact); ok {
		return data
	}
	whole, ok := f.atHand(e.Blob)
	if !ok {
		g.fromArchive(func(ctx context.Context) (err error) {
			whole, err = g.recall.fetch(f, ctx, e.Blob)
			return err
		})
	}
	return whole[e.Offset : e.Offset+e.Size]
}

// RecallBlob is [Recall] for a blob. It also gets from the peers one that this node has lost, whose repair it leaves to the scrub.
func (f *Fetcher) RecallBlob(ctx context.Context, patience time.Duration, hash protocol.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	data, err := f.recallInTurn(ctx, hash)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrArchiveAway, err)
	}
	return data, nil
}

// recallInTurn is recall for readers, who have one call to the peers under way between them. A peer serves only a few
// of this node's calls for blobs at a time, and the state machines need the others.
func (f *Fetcher) recallInTurn(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	return f.recall(ctx, hash, f.recalling)
}

// recall returns a blob from wherever it is, and stores nothing. It asks the peers only with a place in turns, unless that is nil.
func (f *Fetcher) recall(ctx context.Context, hash protocol.Hash, turns chan struct{}) ([]byte, error) {
	for {
		data, ok := f.atHand(hash)
		if !ok {
			data, ok = f.coldStorage.within(ctx, coldStorageTimeout, hash)
		}
		if ok {
			return data, nil
		}
		if ctx.Err() != nil || turns != nil && !await(ctx, turns) {
			return nil, ctx.Err()
		}
		take := func(blobs ...[]byte) error {
			data = blobs[0]
			return nil
		}
		_, err := f.fetchBlobs(ctx, take, []protocol.Hash{hash}, RetryInterval)
		if turns != nil {
			<-turns
		}
		if data != nil || err != nil {
			return data, err
		}
	}
}
