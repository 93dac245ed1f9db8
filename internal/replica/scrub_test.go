package replica

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/blob"
)

// deaf is peers that never answer. It counts the calls.
type deaf struct {
	transport.Network
	calls *atomic.Int64
}

func (deaf) Alive(int) bool { return true }

func (d deaf) Call(ctx context.Context, _ int, _ transport.Topic, _ []byte) ([]byte, error) {
	d.calls.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

// A shard that stands by, or a node that was cut off, jumps long after its process was ready.
func TestArchivedHistoryIsFetchedSoonAfterAStateSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blobs, err := blob.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer blobs.Close()
		links := deaf{calls: new(atomic.Int64)}
		n := &Self{Options: Options{Links: links, Log: slog.New(slog.DiscardHandler)}}
		fetcher := &Fetcher{Self: n, Blobs: blobs, lasting: blobs, siblings: Alone{}, coldStorage: newColdStorage(filepath.Join(t.TempDir(), "archive"))}
		n.ready.Store(true)
		c := &checkpoints{self: n, fetcher: fetcher, scrubSoon: make(chan struct{}, 1)}
		go c.scrubArchived(t.Context())
		time.Sleep(time.Hour)

		c.mu.Lock()
		c.contents = archive.Contents{Past: []archive.Shelf{{Date: 1}}, From: 2, Today: archive.Day{Date: 9}}
		c.mu.Unlock()
		c.scrubArchivedSoon()
		if time.Sleep(time.Minute); links.calls.Load() == 0 {
			t.Error("nobody was asked for the archived day")
		}
	})
}

// withEmptyArchive returns a past whose first two days are archived, and whose archive folder is then emptied. The peers have what it had, if gives says so.
func withEmptyArchive(t *testing.T, gives func(blob []byte) bool) (_ past, dir string) {
	dir = t.TempDir()
	p := newUnmovedPast(t, dir)
	f := p.fetcher
	p.contents.From = 3
	must(0, os.WriteFile(filepath.Join(dir, archiveMark), nil, 0o600))
	must(0, p.followers.move(t.Context(), f, time.Now().Add(time.Hour)))
	kept := filepath.Join(t.TempDir(), "kept")
	must(0, errors.Join(os.Rename(dir, kept), os.Mkdir(dir, 0o700), f.coldStorage.look()))
	theirs := must(blob.Open(kept))
	t.Cleanup(func() { must(0, errors.Join(theirs.Close(), f.coldStorage.folder.Load().store.Close())) })
	p.peers.serve = func(_ context.Context, request []byte) ([]byte, error) {
		var blobs [][]byte
		for _, hash := range must(wire.Parse(request, readHashes)) {
			data, _ := theirs.Get(hash)
			if !gives(data) {
				data = nil
			}
			blobs = append(blobs, data)
		}
		return wire.AppendChunks(nil, blobs), nil
	}
	return p, dir
}

func TestADayThatNobodyHasHoldsUpNoOther(t *testing.T) {
	var found atomic.Bool
	p, dir := withEmptyArchive(t, func(blob []byte) bool { return found.Load() || !bytes.Equal(blob, batchOfDay(1)) })
	must(0, os.WriteFile(filepath.Join(dir, archiveMark), nil, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := p.scrubArchivedDays(ctx); err != nil || p.inventory.has(1) || !p.inventory.has(2) {
		t.Fatalf("%d days are missing, where only the first is lost (error: %v)", p.MissingDays(), err)
	}
	found.Store(true)
	if !p.untilScrub(ctx, time.Hour, nil, &p.archivedWants) || p.scrubArchivedDays(ctx) != nil || !p.inventory.has(1) {
		t.Error("the day is not fetched once a peer has it again")
	}
}

func TestARecentDayThatNobodyHasHidesNoLaterDamage(t *testing.T) {
	p := newUnmovedPast(t, "")
	p.garble(batchOfDay(2))
	p.garble(batchOfDay(3))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := p.scrubRecentDays(ctx); err != nil || !slices.Equal(p.inventory.repairing, []uint32{2, 3}) {
		t.Errorf("the days %v are known to be damaged (error: %v)", p.inventory.repairing, err)
	}
	must(os.Stat(p.lossPath()))
}

func TestABareMountPointIsNotRefilled(t *testing.T) {
	p, dir := withEmptyArchive(t, func([]byte) bool { return true })
	if err := p.scrubArchivedDays(t.Context()); !errors.Is(err, errUnmarked) || blob.HasAny(dir) {
		t.Fatalf("history is written to a folder that lacks its mark (error: %v)", err)
	}
	must(0, os.WriteFile(filepath.Join(dir, archiveMark), nil, 0o600))
	if err := p.scrubArchivedDays(t.Context()); err != nil || !p.inventory.has(1) || !p.inventory.has(2) {
		t.Errorf("new storage is not refilled (error: %v)", err)
	}
}
