package logtail

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// A council process may come back on another disk, with another history. So a worker remembers the hash of the
// highest block that it was given, and takes nothing from a new run of that process until it has shown the same block.

const anchorFile = "last-block"

// An origin ends a reply. It names the council process's run, which is never 0, and has the hashes of the first and the last block.
type origin struct {
	run         uint64
	first, last protocol.Hash
}

func (o origin) append(b []byte) []byte {
	return append(append(wire.AppendUint(b, o.run), o.first[:]...), o.last[:]...)
}

func readOrigin(r *wire.Reader) origin {
	return origin{
		run:   r.Uint(),
		first: r.Hash(),
		last:  r.Hash(),
	}
}

// An anchor is the highest block that a worker has been given.
type anchor struct {
	height uint64
	hash   protocol.Hash
}

// anchoring is a tail's state for this.
type anchoring struct {
	anchor  anchor        // needs the tail's mutex
	trusted atomic.Uint64 // the run that has shown the anchor
	astray  atomic.Bool
}

var errOtherHistory = errors.New("the council process lacks a block that this worker was given")

// Astray reports whether the council process lacks this worker's history. It may only have yet to catch up, and must then do so without this worker.
func (t *Tail) Astray() bool { return t.astray.Load() }

// checkRun fails unless a run of the council process has the anchor, or has pruned it.
func (t *Tail) checkRun(ctx context.Context, run uint64) error {
	if run == t.trusted.Load() {
		return nil
	}
	t.mu.Lock()
	own := t.anchor
	t.mu.Unlock()
	if own.height > 0 {
		reply, err := t.call(ctx, t.request(own.height))
		switch {
		case err != nil:
			return err
		case reply.origin.run != run:
			return errOtherHistory
		case reply.origin.first != own.hash && (len(reply.blocks) > 0 || own.height >= reply.status.Base):
			t.astray.Store(true)
			return fmt.Errorf("%w, at height %d", errOtherHistory, own.height)
		}
	}
	t.astray.Store(false)
	t.trusted.Store(run)
	return nil
}

func (t *Tail) recallAnchor(folder *replica.DataFolder) error {
	data, err := folder.Load(anchorFile)
	t.anchor, _ = wire.Parse(data, func(r *wire.Reader) anchor { // Nothing does not parse.
		return anchor{
			height: r.Uint(),
			hash:   r.Hash(),
		}
	})
	return err
}

func (t *Tail) keepAnchor(ctx context.Context, folder *replica.DataFolder, log *slog.Logger) error {
	var saved anchor
	for told := false; idle.Beat(ctx, time.Second) == nil; {
		t.mu.Lock()
		own := t.anchor
		t.mu.Unlock()
		astray := t.Astray()
		if astray && !told {
			log.Warn("this worker's history is not that of its council process, so it serves no shard: if that lasts, give each its true folder, or the worker an empty one", "height", own.height)
		}
		told = astray
		// An older anchor is as true, so a failure stops nothing.
		if own != saved && folder.Save(anchorFile, append(wire.AppendUint(nil, own.height), own.hash[:]...)) == nil {
			saved = own
		}
	}
	return nil
}
