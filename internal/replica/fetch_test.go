package replica

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// thinLink is six peers behind one line. Each reply is 4 MiB, and an honest one begins with a 1.
type thinLink struct {
	transport.Network
	roundTrip time.Duration
	mbit      float64
	// drippers send junk without end, just often enough not to be silent.
	drippers []int
	drip     time.Duration
	// emptyUntil is when the honest peers first have something to give.
	emptyUntil time.Time

	mu           sync.Mutex
	free         time.Time
	chunks, open atomic.Int64
}

const chunksPerReply = 128

func (*thinLink) Alive(int) bool { return true }

func (l *thinLink) Call(ctx context.Context, to int, _ transport.Topic, _ []byte) ([]byte, error) {
	l.open.Add(1)
	defer l.open.Add(-1)
	idle.For(ctx, l.roundTrip)
	for slices.Contains(l.drippers, to) && ctx.Err() == nil {
		transport.Progress(ctx)
		idle.For(ctx, l.drip)
	}
	if time.Now().Before(l.emptyUntil) {
		return nil, nil
	}
	for range chunksPerReply {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		l.mu.Lock()
		wait := max(0, time.Until(l.free)) + time.Duration(transport.ChunkSize*8/l.mbit*float64(time.Microsecond))
		l.free = time.Now().Add(wait)
		l.mu.Unlock()
		l.chunks.Add(1)
		idle.For(ctx, wait)
		transport.Progress(ctx)
	}
	return []byte{1}, nil
}

func (l *thinLink) node() *Fetcher {
	return &Fetcher{Self: &Self{Options: Options{Links: l}, ID: 6, Group: protocol.Council}, siblings: Alone{}}
}

// fetch asks until it has a reply, and returns how long that took.
func fetch(ctx context.Context, n *Fetcher, timeout time.Duration) time.Duration {
	began := time.Now()
	for got := false; !got && time.Since(began) < time.Hour; {
		n.AskAround(ctx, protocol.Council, TopicBlobs, nil, timeout, func([]byte) bool { got = true; return true })
	}
	return time.Since(began)
}

func TestASlowReplyIsNotAskedForAgain(t *testing.T) {
	for _, mbit := range []float64{1000, 30, 10, 8} {
		synctest.Test(t, func(t *testing.T) {
			const each = 3
			link := &thinLink{roundTrip: 150 * time.Millisecond, mbit: mbit}
			n := link.node()
			var all sync.WaitGroup
			for range maxBulkFetches {
				all.Go(func() {
					for range each {
						fetch(t.Context(), n, bulkTimeout)
					}
				})
			}
			all.Wait()
			if ratio := float64(link.chunks.Load()) / (maxBulkFetches * each * chunksPerReply); ratio > 1.1 {
				t.Errorf("at %v Mbit/s it received %.2f times what it needed", mbit, ratio)
			}
		})
	}
}

// blobLink is a thinLink whose peers give the one blob that there is.
type blobLink struct{ *thinLink }

func (l blobLink) Call(ctx context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	blob, err := l.thinLink.Call(ctx, to, topic, request)
	return wire.AppendChunks(nil, [][]byte{blob}), err
}

func TestHistoryIsFetchedOverAnyLinkWithLittleWaste(t *testing.T) {
	for _, c := range []struct{ mbit, most float64 }{{mbit: 1000, most: 2}, {mbit: 30, most: 1.1}, {mbit: 3, most: 1.2}, {mbit: 1.5, most: 1.2}, {mbit: 0.5, most: 1.3}} {
		synctest.Test(t, func(t *testing.T) {
			const blobs = 40
			link := &thinLink{roundTrip: 150 * time.Millisecond, mbit: c.mbit}
			n, began := link.node(), time.Now()
			n.Links = blobLink{thinLink: link}
			ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
			defer cancel()
			hashes := slices.Repeat([]protocol.Hash{sha256.Sum256([]byte{1})}, blobs)
			err := n.gatherInto(ctx, func(...[]byte) error { return nil }, hashes, 1)
			onWire := blobs * chunksPerReply * transport.ChunkSize * 8 / (c.mbit * 1e6)
			if ratio := time.Since(began).Seconds() / onWire; err != nil || ratio > c.most {
				t.Errorf("at %v Mbit/s it took %.2f times what the line needs, and gave %v", c.mbit, ratio, err)
			}
		})
	}
}

func TestPeersThatDripHoldAFetchOnlyBrieflyAndOnlyOnce(t *testing.T) {
	for _, c := range []struct{ drip, most time.Duration }{
		{drip: time.Hour, most: 4 * RetryInterval},
		{drip: RetryInterval * 9 / 10, most: 6 * RetryInterval},
		{drip: time.Millisecond, most: 10 * time.Second}, // As fast as an honest peer, but it is padding.
	} {
		synctest.Test(t, func(t *testing.T) {
			link := &thinLink{mbit: 10_000, drippers: []int{0, 1}, drip: c.drip}
			n := link.node()
			var lost time.Duration
			for range 100 {
				lost += fetch(t.Context(), n, RetryInterval) - 4*time.Millisecond
			}
			if lost > c.most {
				t.Errorf("a chunk every %v cost %v", c.drip, lost)
			}
			synctest.Wait()
			if open := link.open.Load(); open != 0 {
				t.Errorf("%d calls were not cancelled", open)
			}
		})
	}
}

func TestHonestPeersAreAskedAgainWhileAnotherDrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &thinLink{mbit: 10_000, drippers: []int{0}, drip: RetryInterval * 9 / 10, emptyUntil: time.Now().Add(time.Second)}
		if took := fetch(t.Context(), link.node(), RetryInterval); took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestChunksComeOnceOverAThinLinkAndDespitePeersThatDrip(t *testing.T) {
	for _, drippers := range [][]int{nil, {0, 1}} {
		synctest.Test(t, func(t *testing.T) {
			const chunks = 30
			link := &thinLink{roundTrip: 150 * time.Millisecond, mbit: 30, drippers: drippers, drip: bulkTimeout * 9 / 10}
			n, began := link.node(), time.Now()
			if !n.pull(t.Context(), n.Peers(protocol.Council), chunks, bulkTimeout, func(ctx context.Context, peer protocol.NodeID, _ int) bool {
				reply, _ := link.Call(ctx, int(peer), TopicChunk, nil)
				return len(reply) > 0
			}) {
				t.Fatal("chunks are missing")
			}
			onWire := chunks * chunksPerReply * transport.ChunkSize * 8 / 30 * time.Microsecond
			if took := time.Since(began); took > onWire*13/10 {
				t.Errorf("with %d that drip it took %v, and the line needs %v", len(drippers), took, onWire)
			}
		})
	}
}

// paddingLink is six peers. The first two send chunks fast enough to be waited for, and end
// their replies just before another peer would be asked. Only the first blob in those is right.
type paddingLink struct {
	transport.Network
	blobs [][]byte
}

const paddingTime = 29 * RetryInterval

func (paddingLink) Alive(int) bool { return true }

func (l paddingLink) Call(ctx context.Context, to int, _ transport.Topic, request []byte) ([]byte, error) {
	hashes, _ := wire.Parse(request, readHashes)
	blobs := slices.Clone(l.blobs[len(l.blobs)-len(hashes):])
	if to < 2 {
		for began := time.Now(); time.Since(began) < paddingTime && ctx.Err() == nil; idle.For(ctx, RetryInterval/10) {
			transport.Progress(ctx)
		}
		blobs[len(blobs)-1] = []byte("padding")
	}
	return wire.AppendChunks(nil, blobs), ctx.Err()
}

// A Byzantine authority can keep its batches from two honest ones, which must then fetch every one.
// The fetches here go on for nearly two cycles of five minutes.
func TestPeersThatPadAReplyAndThenEndItHoldOnlyOneFetch(t *testing.T) {
	for _, blobs := range [][][]byte{{{1}}, {{1}, {2}}} {
		synctest.Test(t, func(t *testing.T) {
			n := &Fetcher{Self: &Self{Options: Options{Links: paddingLink{blobs: blobs}}, ID: 6, Group: protocol.Council}, siblings: Alone{}}
			var hashes []protocol.Hash
			for _, blob := range blobs {
				hashes = append(hashes, sha256.Sum256(blob))
			}
			var lost time.Duration
			for end := time.Now().Add(9 * time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
				began := time.Now()
				if _, err := n.fetchBlobs(t.Context(), func(...[]byte) error { return nil }, hashes, RetryInterval); err != nil {
					t.Fatal(err)
				}
				lost += time.Since(began)
			}
			if lost > 2*paddingTime+time.Second {
				t.Errorf("fetches of %d blobs lost %v", len(blobs), lost)
			}
		})
	}
}

// dawdlingLink is six peers. The first two wait, and then give the true reply slowly, or say that they have nothing.
type dawdlingLink struct {
	transport.Network
	chunks         int
	wait, perChunk time.Duration
	empty          bool
	behaving       atomic.Bool
}

const (
	honestWait     = time.Millisecond
	honestPerChunk = 250 * time.Microsecond
)

func (*dawdlingLink) Alive(int) bool { return true }

func (l *dawdlingLink) Call(ctx context.Context, to int, _ transport.Topic, _ []byte) ([]byte, error) {
	wait, perChunk, dawdles := honestWait, honestPerChunk, to < 2 && !l.behaving.Load()
	if dawdles {
		wait, perChunk = l.wait, l.perChunk
	}
	idle.For(ctx, wait)
	if dawdles && l.empty {
		transport.Progress(ctx)
		return nil, nil
	}
	for range l.chunks {
		if idle.For(ctx, perChunk) != nil {
			return nil, ctx.Err()
		}
		transport.Progress(ctx)
	}
	return []byte{1}, nil
}

func TestPeersThatAnswerTrulyButSlowlyAreAskedLast(t *testing.T) {
	for name, c := range map[string]struct {
		link             *dawdlingLink
		timeout, longest time.Duration
	}{
		"a short blob":    {link: &dawdlingLink{chunks: 1, wait: 95 * time.Millisecond}, timeout: RetryInterval, longest: 200 * time.Millisecond},
		"nothing":         {link: &dawdlingLink{chunks: 1, wait: 95 * time.Millisecond, empty: true}, timeout: RetryInterval, longest: 200 * time.Millisecond},
		"a batch":         {link: &dawdlingLink{chunks: 64, wait: 80 * time.Millisecond, perChunk: 12 * time.Millisecond}, timeout: RetryInterval, longest: time.Second},
		"history":         {link: &dawdlingLink{chunks: 64, wait: 800 * time.Millisecond, perChunk: 120 * time.Millisecond}, timeout: bulkTimeout, longest: 7 * time.Second},
		"history, faster": {link: &dawdlingLink{chunks: 64, wait: 900 * time.Millisecond, perChunk: 30 * time.Millisecond}, timeout: bulkTimeout, longest: 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := &Fetcher{Self: &Self{Options: Options{Links: c.link}, ID: 6, Group: protocol.Council}, siblings: Alone{}}
			c.link.behaving.Store(true)
			for range 100 {
				fetch(t.Context(), n, c.timeout)
			}
			c.link.behaving.Store(false)
			const span = 9 * time.Minute
			var lost, longest time.Duration
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
				took := fetch(t.Context(), n, c.timeout)
				lost += took - honestWait - time.Duration(c.link.chunks)*honestPerChunk
				longest = max(longest, took)
			}
			t.Logf("%s: fetches lost %v of %v, and the longest took %v", name, lost, span, longest)
			if lost > span/50 || longest > c.longest {
				t.Errorf("%s: that is too much", name)
			}
		})
	}
}

// This node has no peers, as if it were a standby whose worker alone has a batch.
func TestABlobIsTakenFromNearbyWithoutAnyPeer(t *testing.T) {
	standby, holder := lonely(t, cast.New()).node.Fetcher, lonely(t, cast.New()).node.Fetcher
	batch := []byte("batch")
	hash := protocol.Hash(sha256.Sum256(batch))
	story.Want(t, "the error of storing", holder.put(batch), nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	data, err := standby.Blob(WithNearby(ctx, func(_ context.Context, request []byte, accept func([]byte) bool) {
		story.Want(t, "whether a wrong blob is taken", accept(wire.AppendChunks(nil, [][]byte{[]byte("other")})), false)
		reply, err := holder.ServeBlobs(request)
		story.Want(t, "whether the right one is", []any{accept(reply), err}, []any{true, nil})
	}), hash)
	story.Want(t, "what the shard is given", []any{data, err}, []any{batch, nil})
	story.Want(t, "whether it is on the standby's disk", standby.Blobs.Has(hash), true)
}
