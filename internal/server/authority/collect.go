package authority

import (
	"context"
	"crypto/sha256"
	"maps"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

const (
	// Chunks grow while they come at once, so that little crosses after a cut, and few round trips make up
	// for a long absence.
	minChunk, maxChunk = 1 << 12, shards.MaxChunk
	// cyclesAhead is how many unsettled cycles are gathered at once.
	cyclesAhead = 2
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
	data, err := f.ownChunk(context.Background(), q)
	if len(data) > 0 && q.HashOnly {
		hash := sha256.Sum256(data)
		return hash[:], nil
	}
	return data, err
}

// A collector gets one shard's contribution to each cycle for the council. From a worker it takes the
// contribution chunk by chunk as it grows, so that only the last crosses after the cut.
type collector struct {
	*scheduler
	shard int
	wake  chan struct{}

	mu            sync.Mutex
	first         uint64 // the oldest cycle that is wanted
	contributions map[uint64]*contribution
	// awaited is since when the council has waited for the first, or zero.
	awaited time.Time
}

type contribution struct {
	intake.Cycle
	length int
	done   chan struct{}
}

func newCollector(f *scheduler, shard int) *collector {
	c := &collector{scheduler: f, shard: shard, wake: make(chan struct{}, 1), contributions: map[uint64]*contribution{}}
	f.node.Go(c.run)
	return c
}

// want says which cycle the council settles next, and lets go of those before.
func (c *collector) want(cycle uint64) *contribution {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cycle != c.first {
		c.first = cycle
		maps.DeleteFunc(c.contributions, func(other uint64, _ *contribution) bool { return other < cycle || other >= cycle+cyclesAhead })
		for next := cycle; next < cycle+cyclesAhead; next++ {
			if c.contributions[next] == nil {
				c.contributions[next] = &contribution{done: make(chan struct{})}
			}
		}
	}
	return c.contributions[cycle]
}

// local reports whether the shard is held in this process, where its contribution needs no copy.
func (c *collector) local() bool { return c.shards.Holds(c.shard) }

// expect says that the council has seen a cycle cut, and is about to wait for it.
func (c *collector) expect(cycle uint64) {
	c.want(cycle)
	c.await(time.Now())
	if !c.local() {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

// collect waits for the contribution that is expected.
func (c *collector) collect(ctx context.Context, cycle uint64) (whole intake.Cycle, err error) {
	s := c.want(cycle)
	defer c.await(time.Time{})
	for found := false; !found && ctx.Err() == nil; {
		moment, cancel := context.WithTimeout(ctx, replica.RetryInterval)
		if c.local() {
			found = c.shards.Follower(c.shard).Await(moment, func(shard *intake.Shard) (ok bool) {
				whole, ok = shard.Closed(cycle)
				return ok
			}) == nil
		} else {
			select {
			case <-s.done:
				whole = s.Cycle
				found = true
			case <-moment.Done():
			}
		}
		cancel()
	}
	return whole, ctx.Err()
}

func (c *collector) await(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited = since
}

// next returns the oldest share that is incomplete, and since when the council has waited.
func (c *collector) next() (cycle uint64, s *contribution, awaited time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for cycle = c.first; c.contributions[cycle] != nil; cycle++ {
		select {
		case <-c.contributions[cycle].done:
		default:
			if cycle == c.first {
				awaited = c.awaited
			}
			return cycle, c.contributions[cycle], awaited
		}
	}
	return 0, nil, time.Time{}
}

func (c *collector) run(ctx context.Context) error {
	for count := minChunk; ctx.Err() == nil; {
		cycle, s, awaited := c.next()
		var data []byte
		waited := false
		if s != nil && !c.local() {
			q := shards.ChunkRequest{Shard: c.shard, Cycle: cycle, From: s.length, Count: count, Wait: c.caughtUp(awaited)}
			var err error
			if data, err = c.ownChunk(ctx, q); len(data) == 0 && (err != nil || !q.Wait) {
				data = c.fromPeers(ctx, q)
			} else {
				waited = true
			}
		}
		if len(data) > 0 {
			p, err := wire.Parse(data, intake.ReadChunk)
			if err != nil {
				return err
			}
			s.Add(p)
			s.length += p.Len()
			count = min(2*count, maxChunk)
			if p.Last {
				count = minChunk
				close(s.done)
			}
			continue
		}
		count = minChunk
		if !waited {
			pause := replica.RetryInterval
			if !awaited.IsZero() {
				pause = chunkRetry
			}
			select {
			case <-c.wake:
			case <-time.After(pause):
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// caughtUp reports whether the shard's holder is near enough to the end of the log to be waited for.
func (c *collector) caughtUp(awaited time.Time) bool {
	holder, _ := c.holder(c.shard)
	batcher, _ := holder.ShardProgress(c.shard)
	height, _, _ := c.node.Followers.Progress()
	return batcher.Applied+laggingBlocks >= height && (awaited.IsZero() || time.Since(awaited) < replica.RetryInterval/2)
}

// fromPeers returns a chunk on whose hash more authorities agree than could be Byzantine, or nothing.
func (c *collector) fromPeers(ctx context.Context, q shards.ChunkRequest) (chunk []byte) {
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	q.HashOnly = true
	hash, ok := c.agreed(ctx, q.Encode())
	q.HashOnly = false
	if ok {
		c.node.Fetcher.AskAround(transport.WithMaxReply(ctx, q.MaxReply()), protocol.Council, replica.TopicTerms, q.Encode(), replica.RetryInterval, func(reply []byte) bool {
			if sha256.Sum256(reply) == hash {
				chunk = reply
			}
			return chunk != nil
		})
	}
	return chunk
}

func (c *collector) agreed(ctx context.Context, request []byte) (protocol.Hash, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers, faults := c.node.Peers(protocol.Council), protocol.Council.Faults()
	replies := make(chan []byte, len(peers))
	for _, peer := range peers {
		go func() {
			reply, _ := c.node.Links.Call(transport.WithMaxReply(ctx, sha256.Size), int(peer), replica.TopicTerms, request)
			replies <- reply
		}()
	}
	votes := map[protocol.Hash]int{}
	var late <-chan time.Time // The last two may be Byzantine nodes who never answer.
	for heard := range peers {
		if heard == len(peers)-faults {
			late = time.After(replica.RetryInterval)
		}
		select {
		case reply := <-replies:
			if len(reply) == sha256.Size {
				votes[protocol.Hash(reply)]++
				if votes[protocol.Hash(reply)] > faults {
					return protocol.Hash(reply), true
				}
			}
		case <-late:
			return protocol.Hash{}, false
		}
	}
	return protocol.Hash{}, false
}
