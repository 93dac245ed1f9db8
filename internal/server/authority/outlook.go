package authority

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

const (
	// outlookRows is the most obligations that one outlook fetches from all the shards.
	outlookRows = 1 << 22
	// outlookBytes is the most memory for an outlook's packed chunks and the kept ones together. The rest of 128 MB is for those being read.
	outlookBytes = 110 << 20
	// chunkOverhead is the most that it takes to list a chunk: 60 bytes in an outlook, and 146 in each map of kept ones.
	// A map may be less than half full, and does not shrink when a chunk moves to the other.
	chunkOverhead = 352
	// The authority's own shards are asked for chunks of this length, since eight are read at once.
	ownChunkRows = maxChunk / 4
	// After each outlook there is a pause of outlookRest times what it took, and of minOutlookRest at least.
	// However many callers ask, outlooks therefore run for a fifth of the time at most. What is fetched once and kept earns no pause.
	outlookRest    = 4
	minOutlookRest = 50 * time.Millisecond
	// An outlook asks the peers for so many chunks at once. A peer serves four such calls, and netting needs the others.
	peerChunksAtOnce = 2
	// It asks so often for one chunk, since the peers may be a block or two behind.
	peerTries = 3
)

// An outlook is the members' open obligations from venues, and their dated ones, at one moment.
type outlook struct {
	exposures *council.Exposures
	complete  bool

	view *council.Outlook
	net  *protocol.Network
	// after is the cycle after which the view has all that the shards had saved.
	after uint64
}

// outlooks works out one outlook at a time, for all the callers who were waiting when it began.
type outlooks struct {
	*authority
	wake chan struct{}
	// asking holds a token for each chunk for which the peers are being asked.
	asking chan struct{}
	// fromPeers returns an encoded chunk for which an honest peer vouches, or nil.
	fromPeers func(context.Context, shards.ChunkRequest) []byte
	kept      keptChunks
	// packing lets one chunk be decoded at a time. That can take 6 MB.
	packing sync.Mutex

	mu     sync.Mutex
	wanted *pendingOutlook
}

type pendingOutlook struct {
	done chan struct{}
	outlook
	err error
}

func newOutlooks(a *authority) *outlooks {
	o := &outlooks{authority: a, wake: make(chan struct{}, 1), asking: make(chan struct{}, peerChunksAtOnce)}
	o.fromPeers = func(ctx context.Context, q shards.ChunkRequest) []byte { return a.scheduler.fromPeers(ctx, q) }
	a.node.Go(func(ctx context.Context) error { return o.run(ctx, o.compute) })
	return o
}

// next waits for an outlook that begins after it was called.
func (o *outlooks) next(ctx context.Context) (outlook, error) {
	o.mu.Lock()
	if o.wanted == nil {
		o.wanted = &pendingOutlook{done: make(chan struct{})}
		o.wake <- struct{}{}
	}
	pending := o.wanted
	o.mu.Unlock()
	select {
	case <-pending.done:
		return pending.outlook, pending.err
	case <-ctx.Done():
		return outlook{}, ctx.Err()
	}
}

func (o *outlooks) run(ctx context.Context, compute func(context.Context) (outlook, error)) error {
	for {
		select {
		case <-o.wake:
		case <-ctx.Done():
			return nil
		}
		o.mu.Lock()
		pending := o.wanted
		o.wanted = nil
		o.mu.Unlock()
		began := time.Now()
		pending.outlook, pending.err = compute(ctx)
		close(pending.done)
		took := time.Since(began) - o.kept.endOutlook(pending.err != nil)/peerChunksAtOnce
		_ = idle.For(ctx, max(minOutlookRest, outlookRest*took)) // The next turn sees if the context has ended.
	}
}

func (o *outlooks) compute(ctx context.Context) (outlook, error) {
	current := o.gatherer.current.Load()
	if current == nil {
		return outlook{}, api.Error(protocol.NotReady)
	}
	current.mu.Lock()
	view := current.tally.Outlook()
	current.mu.Unlock()

	fitted, err := o.fill(ctx, view, o.node.Net().Shards, o.follow)
	if err != nil {
		return outlook{}, api.Error(protocol.NotReady)
	}

	var net *protocol.Network
	var settled, height uint64
	var log council.MandateLog
	o.council.ViewAt(func(c *council.Council, at uint64) {
		height = at
		net = c.Network()
		settled = c.Settled()
		log = c.MandateLog()
	})
	if settled+1 != current.cycle {
		return outlook{}, api.Error(protocol.RetryLater) // A commit has overtaken the outlook.
	}
	exposures, complete := view.Finish(net, log, height)
	after := settled
	if !fitted {
		after = math.MaxUint64
	}
	return outlook{exposures: exposures, complete: complete && fitted, view: view, net: net, after: after}, nil
}

// fill gives a view what so many shards have saved since its tally, up to outlookRows and outlookBytes. It reports whether there was room for all.
func (o *outlooks) fill(ctx context.Context, view outlookView, count int, follow func(context.Context, shards.ChunkRequest, chunkTaker) error) (fitted bool, _ error) {
	var mu sync.Mutex
	var full atomic.Bool
	rows, bytes := outlookRows, outlookBytes
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(8)
	for shard := range count {
		cycle, from := view.Next(shard)
		fetches.Go(func() error {
			if full.Load() {
				return nil
			}
			return follow(ctx, shards.ChunkRequest{Shard: shard, Cycle: cycle, From: from}, func(cycle uint64, p council.PackedChunk) bool {
				mu.Lock()
				defer mu.Unlock()
				rows -= p.Len()
				bytes -= memoryOf(p)
				if rows < 0 || bytes < 0 {
					full.Store(true)
					return false
				}
				o.kept.fitUnusedInto(bytes)
				view.Add(shard, cycle, p)
				return true
			})
		})
	}
	err := fetches.Wait()
	return !full.Load(), err
}

func memoryOf(p council.PackedChunk) int { return p.Size() + chunkOverhead }

// pack decodes a chunk and packs it. It reports whether that is the last of its cycle.
func (o *outlooks) pack(data []byte) (_ council.PackedChunk, last bool, _ error) {
	o.packing.Lock()
	defer o.packing.Unlock()
	p, err := wire.Parse(data, intake.ReadChunk)
	if err != nil {
		return council.PackedChunk{}, false, err
	}
	return council.Pack(p), p.Last, nil
}

// An outlookView is the part of a [council.Outlook] that takes chunks.
type outlookView interface {
	Next(shard int) (cycle uint64, from int)
	Add(shard int, cycle uint64, p council.PackedChunk)
}

// A chunkTaker is given a shard's obligations of a cycle, and reports whether it had room for them. It may be called from several goroutines at once.
type chunkTaker func(cycle uint64, p council.PackedChunk) (taken bool)

// follow reads all that a shard has saved from a place on, through later cycles too, for as long as take has room.
func (o *outlooks) follow(ctx context.Context, q shards.ChunkRequest, take chunkTaker) error {
	q.Count = ownChunkRows
	q.SoFar = true
	for {
		data, err := o.scheduler.ownChunk(ctx, q)
		if err != nil || len(data) == 0 {
			return o.followAtPeers(ctx, q, take)
		}
		p, last, err := o.pack(data)
		switch {
		case err != nil:
			return err
		case !take(q.Cycle, p):
			return nil
		case last:
			q.Cycle++
			q.From = 0
		case p.Len() < q.Count:
			return nil
		default:
			q.From += p.Len()
		}
	}
}

// followAtPeers is follow for a shard that none of the authority's processes serves. The peers' shards are at different heights,
// so it asks them all for what was saved up to the end of this authority's log. That includes all that the authority has acknowledged.
func (o *outlooks) followAtPeers(ctx context.Context, q shards.ChunkRequest, take chunkTaker) error {
	var open uint64
	height, err := o.lookahead.view(ctx, func(c *council.Lookahead) { open = c.Governance().Closed() + 1 })
	if err != nil {
		return err
	}
	q.Count = maxChunk
	q.SoFar = false
	q.UpTo = height
	return o.readAtPeers(ctx, q, open, take)
}

// readAtPeers reads the peers' chunks from a place on, up to those of the open cycle. The others never change, so they are asked for only once.
func (o *outlooks) readAtPeers(ctx context.Context, q shards.ChunkRequest, open uint64, take chunkTaker) error {
	var full atomic.Bool
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(peerChunksAtOnce)
	for ; q.Cycle <= open; q.Cycle++ {
		next := q
		fetches.Go(func() error {
			for !full.Load() {
				place := chunkPlace{shard: next.Shard, cycle: next.Cycle, from: next.From}
				p, kept := o.kept.use(place)
				var took time.Duration
				if !kept {
					var err error
					p, took, err = o.peerChunk(ctx, next)
					if err != nil {
						return err
					}
				}
				if !take(next.Cycle, p) {
					full.Store(true)
				} else if next.Cycle < open {
					o.kept.add(place, p, took)
				}
				if p.Len() < next.Count {
					break
				}
				next.From += p.Len()
			}
			return nil
		})
		q.From = 0
	}
	return fetches.Wait()
}

// peerChunk returns a chunk for which an honest peer vouches, and how long the peers took over it.
func (o *outlooks) peerChunk(ctx context.Context, q shards.ChunkRequest) (_ council.PackedChunk, took time.Duration, _ error) {
	o.asking <- struct{}{} // Whoever has a token gives it back soon after the context has ended.
	defer func() { <-o.asking }()
	began := time.Now()
	for tries := 1; ctx.Err() == nil; tries++ {
		if data := o.fromPeers(ctx, q); data != nil {
			p, _, err := o.pack(data)
			return p, time.Since(began), err
		}
		if tries == peerTries || idle.For(ctx, shardPause) != nil {
			break
		}
	}
	return council.PackedChunk{}, 0, shards.ErrNotHeld
}

// keptChunks has the peers' chunks of cycles that are cut, from one outlook to the next. In a long halt there are very many.
// Those that the present outlook uses share their memory with it, and the others must fit into the room that it leaves.
type keptChunks struct {
	mu sync.Mutex
	// used has those that the present outlook has taken, and unused has the others.
	used   map[chunkPlace]council.PackedChunk
	unused map[chunkPlace]council.PackedChunk
	// unusedBytes is the memory of the unused ones.
	unusedBytes int
	// fetching is the sum of the times that the present outlook has waited for each of them.
	fetching time.Duration
}

type chunkPlace struct {
	shard int
	cycle uint64
	from  int
}

// use hands over a chunk, which the caller gives back with add if the outlook takes it.
func (k *keptChunks) use(place chunkPlace) (council.PackedChunk, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	p, kept := k.unused[place]
	if kept {
		delete(k.unused, place)
		k.unusedBytes -= memoryOf(p)
	}
	return p, kept
}

func (k *keptChunks) add(place chunkPlace, p council.PackedChunk, took time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.used == nil {
		k.used = map[chunkPlace]council.PackedChunk{}
	}
	k.used[place] = p
	k.fetching += took
}

// fitUnusedInto drops the unused chunks if they take more than so many bytes.
func (k *keptChunks) fitUnusedInto(bytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.unusedBytes > bytes {
		k.unused = nil
		k.unusedBytes = 0
	}
}

// endOutlook drops the chunks that an outlook has not used, and returns the sum of the waits for new ones.
// An outlook that failed may not have come to them all, so they then stay.
func (k *keptChunks) endOutlook(failed bool) (fetching time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !failed || k.unused == nil {
		k.unused = map[chunkPlace]council.PackedChunk{}
		k.unusedBytes = 0
	}
	for place, p := range k.used {
		k.unused[place] = p
		k.unusedBytes += memoryOf(p)
	}
	k.used = nil
	fetching = k.fetching
	k.fetching = 0
	return fetching
}
