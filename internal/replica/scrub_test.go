package replica

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
