package authority

import (
	"context"
	"crypto/sha256"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

const (
	// Chunks grow while they come at once, so that little crosses after a cut, and few round trips make up
	// for a long absence.
	minChunk, maxChunk = 1 << 12, shards.MaxChunk
	// A shard in this process gives all that it has, once that is leastLocalChunk. To wait for a long chunk would leave it to the next mark, or the cut.
	leastLocalChunk = 1 << 10
	// maxQueued is how many obligations may wait in memory, for another shard's older ones or for a mend. The shards have equal parts, of at least
	// maxChunk. It holds two seconds of a rush, since a shard keeps only its newest at hand, and reads the others from their batches again.
	maxQueued = 1 << 21
	// laggingBlocks is how far a worker may be behind the log before peers are asked too.
	laggingBlocks = 256
	// chunkTimeout ends one try for a chunk.
	chunkTimeout = 3 * time.Second
	// chunkRetry is the pause between tries while the council waits.
	chunkRetry = 5 * time.Millisecond
)

// ownChunk asks whichever of this authority's processes holds the shard.
func (f *scheduler) ownChunk(ctx context.Context, q shards.ChunkRequest) ([]byte, error) {
	holder, live := f.holder(q.Shard)
	at := transport.At(int(f.node.ID), holder.Worker)
	switch {
	case !live || !f.node.Links.Alive(at):
		return nil, shards.ErrNotHeld
	case holder.Worker == 0:
		return f.shards.Chunk(q), nil
	}
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	return f.node.Links.Call(ctx, at, replica.TopicTerms, q.Encode())
}

// servePeerChunk answers another authority, whose own worker is away.
func (f *scheduler) servePeerChunk(request []byte) ([]byte, error) {
	q, err := f.shards.ParseChunkRequest(request)
	if err != nil {
		return nil, err
	}
	q.Wait = false
	q.SoFar = false
	data, err := f.ownChunk(context.Background(), q)
	if len(data) > 0 && q.HashOnly {
		hash := sha256.Sum256(data)
		return hash[:], nil
	}
	return data, err
}

// A collector gets one shard's contribution to each cycle for the council's tally. It takes the
// contribution chunk by chunk as it grows, so that only the last chunk crosses after the cut.
type collector struct {
	*scheduler
	shard int
	wake  chan struct{}
}

// local reports whether the shard is held in this process.
func (c *collector) local() bool { return c.shards.Holds(c.shard) }

// pause waits until the collector is woken, or for some time.
func (c *collector) pause(ctx context.Context, longest time.Duration) {
	select {
	case <-c.wake:
	case <-time.After(longest):
	case <-ctx.Done():
	}
}

// collect adds the shard's whole contribution to a cycle's tally, unless the council moves on first.
func (c *collector) collect(ctx context.Context, g *gathering) error {
	q := shards.ChunkRequest{Shard: c.shard, Cycle: g.cycle, Count: minChunk}
	for ctx.Err() == nil && g.awaitRoom(ctx, c.shard) {
		unmarked := g.unmarked.Load()
		if mark := g.awaits(c.shard); mark != 0 {
			taken, err := c.collectUpTo(ctx, g, shards.ChunkRequest{Shard: c.shard, Cycle: g.cycle, From: q.From, Count: maxChunk, UpTo: mark})
			if err != nil {
				return err
			}
			q.From += taken
			q.Count = minChunk
			continue
		}
		waiting, stop := context.WithCancel(ctx)
		forget := context.AfterFunc(unmarked, stop)
		p, found, err := c.fetch(waiting, q, g.awaitedSince())
		forget()
		stop()
		if err != nil {
			return err
		}
		if !found {
			q.Count = minChunk
			continue
		}
		g.onceBegun(ctx, func(t *council.Tally) { t.Add(c.shard, p) })
		if p.Last {
			return c.collectLater(ctx, g)
		}
		q.From += p.Len()
		q.Count = min(2*q.Count, maxChunk)
	}
	return nil
}

// collectLater gives a tally what it needs of the shard's later cycles, while settlement is behind.
func (c *collector) collectLater(ctx context.Context, g *gathering) error {
	for ctx.Err() == nil && g.awaitRoom(ctx, c.shard) {
		g.mu.Lock()
		need, found := g.tally.Needs(c.shard)
		mayNeed, added := g.tally.MayNeed(), g.added
		g.mu.Unlock()
		if !mayNeed {
			break
		}
		if found {
			q := shards.ChunkRequest{Shard: c.shard, Cycle: need.Cycle, From: need.From, Count: maxChunk, UpTo: need.UpTo}
			if err := c.fetchUpTo(ctx, g, q, func(t *council.Tally, p intake.Chunk) { t.Supply(c.shard, p, p.Len() < q.Count) }); err != nil {
				return err
			}
		}
		select {
		case <-added:
		case <-g.replaced:
		case <-ctx.Done():
		}
	}
	return nil
}

// fetch tries once for a chunk. If it finds none, it has waited for a moment.
func (c *collector) fetch(ctx context.Context, q shards.ChunkRequest, awaited time.Time) (p intake.Chunk, found bool, err error) {
	local := c.local()
	if local && !c.rebuilding(q.Cycle) {
		q.Wait = true
		q.Count = leastLocalChunk
		contribution, ready := c.shards.Contribution(ctx, q)
		if ready {
			q.Count = contribution.SoFar(q.From, maxChunk)
			c.shards.ReadForCouncil(q, func(records machine.Records) { p, found = contribution.Chunk(records, q.From, q.Count) })
		}
		if ready && !found {
			c.pause(ctx, chunkRetry)
		}
		return p, found, nil
	}
	var data []byte
	if !local {
		q.Wait = c.caughtUp(awaited)
		data, err = c.ownChunk(ctx, q)
	}
	waited := err == nil && q.Wait
	if len(data) == 0 && !waited {
		data = c.fromPeers(ctx, q)
	}
	switch {
	case len(data) > 0:
		p, err = wire.Parse(data, intake.ReadChunk)
		return p, true, err
	case waited:
	case awaited.IsZero():
		c.pause(ctx, replica.RetryInterval)
	default:
		c.pause(ctx, chunkRetry)
	}
	return p, false, nil
}

// rebuilding reports whether the shard in this process is far from having a cycle's terms, as a standby is when it has just taken over.
// A node that is not ready has to wait for its shards in any case.
func (c *collector) rebuilding(cycle uint64) bool {
	holder, _ := c.holder(c.shard)
	shard, _ := holder.ShardProgress(c.shard)
	return c.node.Ready() && shard.Closed < cycle && !(shard.CaughtUp && c.caughtUp(time.Time{}))
}

// caughtUp reports whether the shard's holder is near enough to the end of the log to be waited for.
func (c *collector) caughtUp(awaited time.Time) bool {
	holder, _ := c.holder(c.shard)
	batcher, _ := holder.ShardProgress(c.shard)
	height, _, _ := c.node.Followers.Progress()
	return batcher.Applied+laggingBlocks >= height && (awaited.IsZero() || time.Since(awaited) < replica.RetryInterval/2)
}

// fromPeers returns a chunk on whose hash more authorities agree than could be Byzantine, or nothing.
// If a handover becomes known meanwhile, one of those may be retired, and the caller has to ask again.
func (f *scheduler) fromPeers(ctx context.Context, q shards.ChunkRequest) (chunk []byte) {
	epoch := f.node.Net().Epoch()
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	q.HashOnly = true
	hash := f.agreed(transport.WithMaxReply(ctx, sha256.Size), replica.TopicTerms, q.Encode(), replica.RetryInterval)
	q.HashOnly = false
	if len(hash) == sha256.Size {
		f.node.Fetcher.AskAround(transport.WithMaxReply(ctx, q.MaxReply()), protocol.Council, replica.TopicTerms, q.Encode(), replica.RetryInterval, func(reply []byte) bool {
			if sha256.Sum256(reply) == protocol.Hash(hash) {
				chunk = reply
			}
			return chunk != nil
		})
	}
	if f.node.Net().Epoch() != epoch {
		return nil
	}
	return chunk
}

// agreed returns a reply that more peers give than could be Byzantine, or nothing. It has only so much patience with the last two.
func (f *scheduler) agreed(ctx context.Context, topic transport.Topic, request []byte, patience time.Duration) []byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers, faults := f.node.Peers(protocol.Council), protocol.Council.Faults()
	replies := make(chan []byte, len(peers))
	for _, peer := range peers {
		go func() {
			reply, _ := f.node.Links.Call(ctx, int(peer), topic, request)
			replies <- reply
		}()
	}
	votes := map[string]int{}
	var late <-chan time.Time // The last two may be Byzantine nodes who never answer.
	for heard := range peers {
		if heard == len(peers)-faults {
			late = time.After(patience)
		}
		select {
		case reply := <-replies:
			if len(reply) > 0 {
				votes[string(reply)]++
				if votes[string(reply)] > faults {
					return reply
				}
			}
		case <-late:
			return nil
		}
	}
	return nil
}
