package replica

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// A bufferedLine is six honest peers behind one line. As over TCP, the next chunks of a cancelled reply still cross it,
// and other replies wait behind them.
type bufferedLine struct {
	transport.Network
	mbit float64
	// chunks is the length of each reply.
	chunks int

	mu     sync.Mutex
	free   time.Time
	queued int // all the chunks so far
}

func (*bufferedLine) Alive(int) bool { return true }

// needs returns how long the line takes for so many chunks.
func (l *bufferedLine) needs(chunks int) time.Duration {
	return time.Duration(float64(chunks) * transport.ChunkSize * 8 / l.mbit * float64(time.Microsecond))
}

// carry queues chunks, and returns when they will have crossed. It needs l.mu.
func (l *bufferedLine) carry(chunks int) time.Time {
	l.queued += chunks
	l.free = time.Now().Add(max(0, time.Until(l.free)) + l.needs(chunks))
	return l.free
}

// carried returns how many bytes have crossed.
func (l *bufferedLine) carried() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queued*transport.ChunkSize - int(max(0, time.Until(l.free))*transport.ChunkSize/l.needs(1))
}

func (l *bufferedLine) tellOfTraffic(call context.Context) {
	for before := l.carried(); idle.For(call, 100*time.Millisecond) == nil; before = l.carried() {
		transport.Traffic(call)(l.carried()-before, 0)
	}
}

func (l *bufferedLine) Call(ctx context.Context, _ int, _ transport.Topic, _ []byte) ([]byte, error) {
	const roundTrip, buffered = 150 * time.Millisecond, 12
	ctx, end := context.WithCancel(ctx)
	defer end()
	go l.tellOfTraffic(ctx)
	if err := idle.For(ctx, roundTrip); err != nil {
		return nil, err
	}
	for sent := range l.chunks {
		l.mu.Lock()
		arrival := l.carry(1)
		l.mu.Unlock()
		if err := idle.For(ctx, time.Until(arrival)); err != nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.carry(min(buffered, l.chunks-sent-1))
			return nil, err
		}
		transport.Progress(ctx)
	}
	return wire.AppendChunks(nil, [][]byte{{1}}), nil
}

// overThinLines runs fetch, which needs so many replies, over one line after another. The first replies
// come many times over, until the line is known to be thin.
func overThinLines(t *testing.T, replies, chunks int, fetch func(context.Context, *Fetcher) bool) {
	for _, mbit := range []float64{100, 30, 8, 3, 1.5, 0.5} {
		synctest.Test(t, func(t *testing.T) {
			line := &bufferedLine{mbit: mbit, chunks: chunks}
			ctx, cancel := context.WithTimeout(t.Context(), 3*line.needs(replies*chunks))
			defer cancel()
			began := time.Now()
			done := fetch(ctx, &Fetcher{Self: &Self{Options: Options{Links: line}, ID: 6, Group: protocol.Council}, siblings: Alone{}})
			if ratio := float64(time.Since(began)) / float64(line.needs(replies*chunks)); !done || ratio > 2.5 {
				t.Errorf("at %v Mbit/s it took %.2f times what the line needs, and done is %v", mbit, ratio, done)
			}
		})
	}
}

func TestCancelledRepliesDoNotKeepHistoryFromAThinLine(t *testing.T) {
	const blobs = 40
	overThinLines(t, blobs, replyBytes/transport.ChunkSize, func(ctx context.Context, f *Fetcher) bool {
		hashes := slices.Repeat([]protocol.Hash{sha256.Sum256([]byte{1})}, blobs)
		return f.gatherInto(ctx, func(...[]byte) error { return nil }, hashes, 1) == nil
	})
}

func TestCancelledRepliesDoNotKeepChunksFromAThinLine(t *testing.T) {
	const chunks = 60
	overThinLines(t, chunks, protocol.ChunkSize/transport.ChunkSize, func(ctx context.Context, f *Fetcher) bool {
		for ctx.Err() == nil {
			if f.pull(ctx, f.Peers(f.Group), chunks, bulkTimeout, func(ctx context.Context, peer protocol.NodeID, _ int) bool {
				_, err := f.Links.Call(ctx, int(peer), TopicChunk, nil)
				return err == nil
			}) {
				return true
			}
		}
		return false
	})
}
