package replica

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// A sharedLine is six honest peers whose connections share one line evenly. Each has a send buffer, whose chunks
// cross whether or not their call is still open. As in the transport, a call that has had no chunk for 20 s fails, unless its watcher says otherwise.
type sharedLine struct {
	transport.Network
	perChunk time.Duration
	// buffers has, for each chunk that waits at a peer, where to tell of its arrival.
	buffers [6]chan chan<- struct{}
	busy    atomic.Int64
	// carried counts the bytes that have come, and from counts them by peer.
	carried atomic.Int64
	from    [6]atomic.Int64
}

const chunksOfAReply = replyBytes / transport.ChunkSize

func newSharedLine(ctx context.Context, perChunk time.Duration) *sharedLine {
	const buffered = 5
	l := &sharedLine{perChunk: perChunk}
	for peer := range l.buffers {
		l.buffers[peer] = make(chan chan<- struct{}, buffered)
		go l.carry(ctx, peer)
	}
	return l
}

func (l *sharedLine) carry(ctx context.Context, peer int) {
	const steps = 8
	for {
		select {
		case <-ctx.Done():
			return
		case arrived := <-l.buffers[peer]:
			l.busy.Add(1)
			for range steps {
				_ = idle.For(ctx, l.perChunk*time.Duration(l.busy.Load())/steps)
				l.carried.Add(transport.ChunkSize / steps)
				l.from[peer].Add(transport.ChunkSize / steps)
			}
			l.busy.Add(-1)
			arrived <- struct{}{}
		}
	}
}

func (*sharedLine) Alive(int) bool { return true }

func (l *sharedLine) Call(ctx context.Context, peer int, _ transport.Topic, _ []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrived := make(chan struct{}, chunksOfAReply)
	go func() {
		for range chunksOfAReply {
			select {
			case l.buffers[peer] <- arrived:
			case <-ctx.Done():
				return
			}
		}
	}()
	tick := time.NewTicker(l.perChunk / 4)
	defer tick.Stop()
	heard, carried, from := time.Now(), l.carried.Load(), l.from[peer].Load()
	for missing := chunksOfAReply; missing > 0; {
		select {
		case <-arrived:
			transport.Progress(ctx)
			heard = time.Now()
			missing--
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-tick.C:
			all, own := l.carried.Load()-carried, l.from[peer].Load()-from
			carried, from = carried+all, from+own
			if transport.Traffic(ctx)(int(all), int(own)) {
				heard = time.Now()
			}
		case <-time.After(time.Until(heard.Add(20 * time.Second))):
			return nil, transport.ErrStalled
		}
	}
	return wire.AppendChunks(nil, [][]byte{{1}}), nil
}

// fetchOver fetches four replies over a line that needs so long for each chunk.
func fetchOver(t *testing.T, perChunk time.Duration, what string, fetch func(context.Context, *Fetcher, []protocol.Hash) bool) {
	synctest.Test(t, func(t *testing.T) {
		const replies, leeway = 4, 8
		ctx, cancel := context.WithTimeout(t.Context(), leeway*replies*chunksOfAReply*perChunk)
		defer cancel()
		f := &Fetcher{Self: &Self{Options: Options{Links: newSharedLine(ctx, perChunk)}, ID: 6, Group: protocol.Council}, siblings: Alone{}}
		if !fetch(ctx, f, slices.Repeat([]protocol.Hash{sha256.Sum256([]byte{1})}, replies)) {
			t.Errorf("%s had not come after %d times what the line needs", what, leeway)
		}
	})
}

func discardBlobs(...[]byte) error { return nil }

func fetchHistoryOver(t *testing.T, perChunk time.Duration) {
	fetchOver(t, perChunk, "history", func(ctx context.Context, f *Fetcher, hashes []protocol.Hash) bool {
		return f.gatherInto(ctx, discardBlobs, hashes, 1) == nil
	})
}

// The line carries 0.5 Mbit/s.
func TestHistoryComesThoughSendBuffersHoldCancelledReplies(t *testing.T) {
	fetchHistoryOver(t, time.Second/2)
}

// The line carries 0.15 Mbit/s, which bears six replies at once, but not six for each of several fetches.
func TestHistoryComesThoughTheLineBearsOnlyOneFetch(t *testing.T) {
	fetchHistoryOver(t, 1750*time.Millisecond)
}

// The line carries under 0.1 Mbit/s, so six first chunks need 18 of the 20 s for which a call waits.
func TestHistoryComesThoughSendBuffersTakeAlmostAsLongAsACallWaits(t *testing.T) {
	fetchHistoryOver(t, 3*time.Second)
}

// The line carries 0.044 Mbit/s, and then half as much.
func TestHistoryComesThoughSendBuffersTakeLongerThanACallWaits(t *testing.T) {
	fetchHistoryOver(t, 6*time.Second)
	fetchHistoryOver(t, 12*time.Second)
}

// The line carries 0.26 Mbit/s, so no first chunk comes within the timeouts of what a cycle waits for.
func TestBatchesComeThoughEveryReplyIsLongSilent(t *testing.T) {
	fetchBatchesOver(t, time.Second)
}

func fetchBatchesOver(t *testing.T, perChunk time.Duration) {
	fetchOver(t, perChunk, "the batches", func(ctx context.Context, f *Fetcher, missing []protocol.Hash) bool {
		for len(missing) > 0 && ctx.Err() == nil {
			if lacking, _ := f.fetchBlobs(ctx, discardBlobs, missing[:1], RetryInterval); len(lacking) == 0 {
				missing = missing[1:]
			}
		}
		return len(missing) == 0
	})
}

// The line carries 0.22 Mbit/s.
func TestChunksComeThoughEveryReplyIsLongSilent(t *testing.T) {
	fetchChunksOver(t, 1200*time.Millisecond)
}

// The line carries 0.044 Mbit/s.
func TestWhatACycleWaitsForComesThoughSendBuffersTakeLongerThanACallWaits(t *testing.T) {
	fetchBatchesOver(t, 6*time.Second)
	fetchChunksOver(t, 6*time.Second)
}

func fetchChunksOver(t *testing.T, perChunk time.Duration) {
	fetchOver(t, perChunk, "the chunks", func(ctx context.Context, f *Fetcher, hashes []protocol.Hash) bool {
		return f.pull(ctx, f.Peers(f.Group), len(hashes), chunkTimeout, func(ctx context.Context, peer protocol.NodeID, _ int) bool {
			_, err := f.Links.Call(ctx, int(peer), TopicChunk, nil)
			return err == nil
		})
	})
}
