package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/pace"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	// callsPerPeer keeps a link busy, and bounds what a Byzantine node can have us hold.
	callsPerPeer = 2
	// chunkTimeout is how long a peer may be silent about a chunk that a cycle waits for, once all have been asked for.
	chunkTimeout = 100 * time.Millisecond
	// chunkSilence is how long it may be silent before the call is given up.
	chunkSilence = CallTimeout / maxMisses
	// maxMisses is how often in a row a peer may fail before it is asked only once in missPause.
	maxMisses = 3
	missPause = time.Second
)

// A haul hands out the chunks of one download.
type haul struct {
	meter   *pace.Meter
	timeout time.Duration

	mu      sync.Mutex
	open    [][]*pace.Download // by chunk
	cancels map[*pace.Download]context.CancelFunc
	began   time.Time // when the latest download did
	have    []bool
	missing int
	viable  int // callers that have not missed maxMisses times in a row
}

// next picks a chunk that nobody is fetching, if the line has room for it, or else one that other peers are slow with. It returns
// no download if there is neither. Cancel is called when another peer has given the chunk.
func (h *haul) next(peer int, cancel context.CancelFunc) (int, *pace.Download) {
	h.mu.Lock()
	defer h.mu.Unlock()
	// What a cycle waits for is asked of all at once, unless the line is known to be thin.
	room := h.timeout < bulkTimeout && h.meter.Patience() == 0 || h.meter.HasRoom(len(h.cancels), time.Since(h.began))
	best := -1
	for i, open := range h.open {
		better := !h.have[i] && (room || len(open) > 0) && (best < 0 || len(open) < len(h.open[best]))
		if better && !slices.ContainsFunc(open, func(d *pace.Download) bool { return d.Peer == peer }) && h.meter.AllSlow(h.timeout, open...) {
			best = i
		}
	}
	if best < 0 {
		return 0, nil
	}
	download := h.meter.Begin(peer, paceGroup(protocol.NodeID(peer).Group()))
	h.open[best] = append(h.open[best], download)
	h.cancels[download] = cancel
	h.began = time.Now()
	return best, download
}

// finish notes how a call ended, and reports whether anybody has now given the chunk.
func (h *haul) finish(i int, download *pace.Download, got bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open[i] = slices.DeleteFunc(h.open[i], func(d *pace.Download) bool { return d == download })
	delete(h.cancels, download)
	if got && !h.have[i] {
		h.have[i] = true
		h.missing--
		download.Won(h.open[i]...)
		for _, rival := range h.open[i] {
			h.cancels[rival]()
		}
	}
	return h.have[i]
}

// over notes a change in the number of viable callers, and reports whether the haul has succeeded or failed.
func (h *haul) over(viable int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.viable += viable
	return h.missing == 0 || h.viable == 0
}

// A chunkGetter fetches a chunk, checks it and keeps it. It may be running twice for the same chunk.
type chunkGetter func(ctx context.Context, peer protocol.NodeID, i int) bool

// pull gets so many chunks from all these peers at once, and reports whether it got them all. Each
// peer is asked for more as fast as it delivers, so a slow or Byzantine one costs little.
func (f *Fetcher) pull(ctx context.Context, peers []protocol.NodeID, chunks int, timeout time.Duration, get chunkGetter) bool {
	ctx, done := context.WithCancel(ctx)
	defer done()
	peers = slices.Repeat(peers, callsPerPeer)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	h := haul{
		meter: &f.pace, timeout: timeout, open: make([][]*pace.Download, chunks), cancels: map[*pace.Download]context.CancelFunc{},
		have: make([]bool, chunks), missing: chunks, viable: len(peers),
	}
	var callers sync.WaitGroup
	for _, peer := range peers {
		callers.Go(func() {
			defer done()
			h.call(ctx, peer, get)
		})
	}
	callers.Wait()
	return h.missing == 0
}

// longestSilence is longer for history and on a thin line, where a call that is given up leaves its bytes in the way of the next.
func (h *haul) longestSilence() time.Duration {
	return max(chunkSilence, silentTimeouts*h.timeout, h.meter.Patience())
}

// giveUpIfSilent leaves a call to the transport while an honest peer is among those being asked. Its reply
// may then be waiting behind the others on a thin line, and giving it up would only add to what is in the way.
func (h *haul) giveUpIfSilent(call context.Context, download *pace.Download, cancel context.CancelFunc) {
	for idle.For(call, h.timeout) == nil {
		if download.Silence() >= h.longestSilence() && !h.asksAnHonestPeer() {
			cancel()
		}
	}
}

func (h *haul) asksAnHonestPeer() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return pace.IncludeHonest(slices.Concat(h.open...))
}

// call asks one peer for chunk after chunk, until the haul is over.
func (h *haul) call(ctx context.Context, peer protocol.NodeID, get chunkGetter) {
	for misses := 0; !h.over(0) && ctx.Err() == nil; {
		call, cancel := context.WithCancel(ctx)
		i, download := h.next(int(peer), cancel)
		if download == nil {
			cancel()
			idle.For(ctx, h.timeout/10)
			continue
		}
		go h.giveUpIfSilent(call, download, cancel)
		got := get(metered(call, download), peer, i)
		cancel()
		switch had := h.finish(i, download, got); {
		case got && misses >= maxMisses:
			h.over(1)
			misses = 0
		case got:
			misses = 0
		case had: // It was overtaken, which is no miss. A peer that never answers must not take the next chunk at once.
			idle.For(ctx, RetryInterval/2)
		case misses+1 < maxMisses:
			misses++
			idle.For(ctx, RetryInterval/2)
		default:
			misses++
			if misses == maxMisses && h.over(-1) {
				return
			}
			idle.For(ctx, missPause)
		}
	}
}

// storeChunks fetches the chunks of a claim's long items from the group that made it, straight to this
// disk, and reports whether it has them all. Those that it already has are not asked for.
func (f *Fetcher) storeChunks(ctx context.Context, s protocol.Claim, manifests machine.Manifests) (bool, error) {
	type chunk struct {
		of protocol.Manifest
		i  int
	}
	var wanted []chunk
	for _, o := range manifests {
		for i := range o.Chunks() {
			if !f.Blobs.Has(o.ChunkHash(i)) {
				wanted = append(wanted, chunk{of: o, i: i})
			}
		}
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	all := f.pull(transport.WithMaxReply(ctx, protocol.ChunkSize), f.Peers(s.Speaker()), len(wanted), chunkTimeout, func(ctx context.Context, peer protocol.NodeID, i int) bool {
		p := wanted[i]
		hash := p.of.ChunkHash(p.i)
		data, _ := f.Links.Call(ctx, int(peer), TopicChunk, append(s.Slot.Append(nil), hash[:]...))
		if !p.of.IsChunk(p.i, data) {
			return false
		}
		_, err := f.Blobs.Put(data)
		if err != nil {
			fail(err)
		}
		return err == nil
	})
	return all, context.Cause(ctx)
}
