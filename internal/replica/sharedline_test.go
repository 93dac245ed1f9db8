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
	"korvane.example/korvane/test/knownbug"
)

// A sharedLine is six honest peers whose connections share one line evenly. Each has a send buffer, whose chunks
// cross whether or not their call is still open. As in the transport, a call that has had no chunk for 20 s fails.
type sharedLine struct {
	transport.Network
	perChunk time.Duration
	// buffers has, for each chunk that waits at a peer, where to tell of its arrival.
	buffers [6]chan chan<- struct{}
	busy    atomic.Int64
}

const chunksOfAReply = replyBytes / transport.ChunkSize

func newSharedLine(ctx context.Context, perChunk time.Duration) *sharedLine {
	const buffered = 5
	l := &sharedLine{perChunk: perChunk}
	for peer := range l.buffers {
		l.buffers[peer] = make(chan chan<- struct{}, buffered)
		go l.carry(ctx, l.buffers[peer])
	}
	return l
}

func (l *sharedLine) carry(ctx context.Context, buffer <-chan chan<- struct{}) {
	const steps = 8
	for {
		select {
		case <-ctx.Done():
			return
		case arrived := <-buffer:
			l.busy.Add(1)
			for range steps {
				_ = idle.For(ctx, l.perChunk*time.Duration(l.busy.Load())/steps)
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
	for range chunksOfAReply {
		select {
		case <-arrived:
			transport.Progress(ctx)
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(20 * time.Second):
			return nil, transport.ErrStalled
		}
	}
	return wire.AppendChunks(nil, [][]byte{{1}}), nil
}

// fetchHistoryOver fetches four replies over a line that needs so long for each chunk.
func fetchHistoryOver(t *testing.T, perChunk time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const replies, leeway = 4, 8
		ctx, cancel := context.WithTimeout(t.Context(), leeway*replies*chunksOfAReply*perChunk)
		defer cancel()
		f := &Fetcher{Self: &Self{Options: Options{Links: newSharedLine(ctx, perChunk)}, ID: 6, Group: protocol.Council}, siblings: Alone{}}
		hashes := slices.Repeat([]protocol.Hash{sha256.Sum256([]byte{1})}, replies)
		if f.gatherInto(ctx, func(...[]byte) error { return nil }, hashes, 1) != nil {
			t.Errorf("history had not come after %d times what the line needs", leeway)
		}
	})
}

// The line carries 0.5 Mbit/s.
func TestHistoryComesThoughSendBuffersHoldCancelledReplies(t *testing.T) {
	fetchHistoryOver(t, time.Second/2)
}

// The line carries under 0.1 Mbit/s.
func TestHistoryComesThoughSendBuffersTakeLongerThanACallWaits(t *testing.T) {
	knownbug.Expect(t, "sync-thinnest-line", `history had not come`, func(t *testing.T) { fetchHistoryOver(t, 3*time.Second) })
}
