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
	// outlookRows is the most obligations that one outlook fetches from all the shards: 128 MB of terms.
	outlookRows = 1 << 22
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

	fitted, err := fillOutlook(ctx, view, o.node.Net().Shards, o.follow)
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

// fillOutlook gives a view what so many shards have saved since its tally, up to outlookRows. It reports whether there was room for all.
func fillOutlook(ctx context.Context, view outlookView, count int, follow func(context.Context, shards.ChunkRequest, chunkTaker) error) (fitted bool, _ error) {
	var mu sync.Mutex
	var room atomic.Int64
	room.Store(outlookRows)
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(8)
	for shard := range count {
		cycle, from := view.Next(shard)
		fetches.Go(func() error {
			if room.Load() <= 0 {
				return nil
			}
			return follow(ctx, shards.ChunkRequest{Shard: shard, Cycle: cycle, From: from}, func(cycle uint64, p intake.Chunk) bool {
				mu.Lock()
				defer mu.Unlock()
				if room.Load() <= 0 {
					return false
				}
				view.Add(shard, cycle, p)
				return room.Add(-int64(p.Len()+1)) > 0
			})
		})
	}
	err := fetches.Wait()
	return room.Load() > 0, err
}

// An outlookView is the part of a [council.Outlook] that takes chunks.
type outlookView interface {
	Next(shard int) (cycle uint64, from int)
	Add(shard int, cycle uint64, p intake.Chunk)
}

// A chunkTaker is given a shard's obligations of a cycle, and reports whether it has room for more. It may be called from several goroutines at once.
type chunkTaker func(cycle uint64, p intake.Chunk) (more bool)

// follow reads all that a shard has saved from a place on, through later cycles too, for as long as take has room.
func (o *outlooks) follow(ctx context.Context, q shards.ChunkRequest, take chunkTaker) error {
	q.Count = maxChunk
	q.SoFar = true
	for {
		data, err := o.scheduler.ownChunk(ctx, q)
		if err != nil || len(data) == 0 {
			return o.followAtPeers(ctx, q, take)
		}
		p, err := wire.Parse(data, intake.ReadChunk)
		switch {
		case err != nil:
			return err
		case !take(q.Cycle, p):
			return nil
		case p.Last:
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
	q.SoFar = false
	q.UpTo = height
	return o.readAtPeers(ctx, q, open, take)
}

// readAtPeers reads the peers' chunks from a place on, up to those of the open cycle.
func (o *outlooks) readAtPeers(ctx context.Context, q shards.ChunkRequest, open uint64, take chunkTaker) error {
	var full atomic.Bool
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(peerChunksAtOnce)
	for ; q.Cycle <= open; q.Cycle++ {
		next := q
		fetches.Go(func() error {
			for !full.Load() {
				p, err := o.peerChunk(ctx, next, next.Cycle < open)
				if err != nil {
					return err
				}
				if !take(next.Cycle, p) {
					full.Store(true)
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

// peerChunk returns a chunk for which an honest peer vouches. That of a cycle which is cut never changes, so it is asked for only once.
func (o *outlooks) peerChunk(ctx context.Context, q shards.ChunkRequest, cut bool) (intake.Chunk, error) {
	place := chunkPlace{shard: q.Shard, cycle: q.Cycle, from: q.From}
	if p, ok := o.kept.use(place); ok {
		return p, nil
	}
	o.asking <- struct{}{} // Whoever has a token gives it back soon after the context has ended.
	defer func() { <-o.asking }()
	began := time.Now()
	for tries := 1; ctx.Err() == nil; tries++ {
		if data := o.fromPeers(ctx, q); data != nil {
			p, err := wire.Parse(data, intake.ReadChunk)
			if err == nil && cut {
				o.kept.add(place, p, time.Since(began))
			}
			return p, err
		}
		if tries == peerTries || idle.For(ctx, shardPause) != nil {
			break
		}
	}
	return intake.Chunk{}, shards.ErrNotHeld
}

// keptChunks has the peers' chunks of cycles that are cut, from one outlook to the next. In a long halt there are very many.
type keptChunks struct {
	mu     sync.Mutex
	chunks map[chunkPlace]*keptChunk
	// rows is how much of an outlook's room they take up. No chunk is added once that is all of it.
	rows int
	// fetching is the sum of the times that the present outlook has waited for each of them.
	fetching time.Duration
}

type chunkPlace struct {
	shard int
	cycle uint64
	from  int
}

type keptChunk struct {
	intake.Chunk
	used bool // by the present outlook
}

func (k *keptChunks) use(place chunkPlace) (intake.Chunk, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept := k.chunks[place]
	if kept == nil {
		return intake.Chunk{}, false
	}
	kept.used = true
	return kept.Chunk, true
}

func (k *keptChunks) add(place chunkPlace, p intake.Chunk, took time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.rows >= outlookRows {
		return
	}
	if k.chunks == nil {
		k.chunks = map[chunkPlace]*keptChunk{}
	}
	k.chunks[place] = &keptChunk{Chunk: p, used: true}
	k.rows += p.Len() + 1
	k.fetching += took
}

// endOutlook drops the chunks that an outlook has not used, and returns the sum of the waits for new ones.
// An outlook that failed may not have come to them all, so they are then dropped only to make room.
func (k *keptChunks) endOutlook(failed bool) (fetching time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	drop := !failed || k.rows >= outlookRows
	for place, kept := range k.chunks {
		if drop && !kept.used {
			delete(k.chunks, place)
			k.rows -= kept.Len() + 1
		}
		kept.used = false
	}
	fetching = k.fetching
	k.fetching = 0
	return fetching
}
