package authority

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	// Chunks grow while they come at once, so that little crosses after a cut, and few round trips make up
	// for a long absence.
	minChunk, maxChunk = 1 << 12, 1 << 16
	// cyclesAhead is how many unsettled cycles are gathered at once.
	cyclesAhead = 2
	// laggingBlocks is how far a worker may be behind the log before peers are asked too.
	laggingBlocks = 256
	// chunkTimeout ends one try for a chunk.
	chunkTimeout = 3 * time.Second
	// chunkRetry is the pause between tries while the council waits.
	chunkRetry = 5 * time.Millisecond
)

// A chunkRequest asks for [intake.Shard.Chunk]. The reply is empty if there is none yet.
type chunkRequest struct {
	shard       int
	cycle       uint64
	from, count int
	hashOnly    bool // between authorities
	wait        bool // inside one: give the chunk a moment to come
}

func (q chunkRequest) encode() []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, q.shard), q.cycle), q.from), q.count)
	return wire.AppendBool(wire.AppendBool(b, q.hashOnly), q.wait)
}

// maxReply allows each row five numbers of the longest encoding, and the chunk its counts and its hash.
func (q chunkRequest) maxReply() int { return 5*binary.MaxVarintLen64*q.count + 128 }

func (a *authority) parseChunkRequest(data []byte) (chunkRequest, error) {
	return wire.Parse(data, func(r *wire.Reader) chunkRequest {
		return chunkRequest{int(r.UpTo(uint64(len(a.batchers) - 1))), r.Uint(), int(r.UpTo(math.MaxInt32 - maxChunk)), int(r.UpTo(maxChunk)), r.Bool(), r.Bool()}
	})
}

var errNotHeld = errors.New("no live process of this authority holds that shard")

// serveChunk answers a worker's own council process.
func (a *authority) serveChunk(request []byte) ([]byte, error) {
	q, err := a.parseChunkRequest(request)
	if err != nil {
		return nil, err
	}
	if a.batchers[q.shard] == nil {
		return nil, errNotHeld
	}
	return a.chunk(q), nil
}

func (a *authority) chunk(q chunkRequest) (data []byte) {
	d := a.batchers[q.shard]
	var timeout time.Duration
	if q.wait {
		timeout = replica.RetryInterval
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var p intake.Chunk
	var ok, old bool
	_ = d.shard.Await(ctx, func(s *intake.Shard) bool { // ok says how it went
		p, ok, old = s.Chunk(q.cycle, q.from, q.count)
		return ok || old
	})
	encode := func() {
		if old {
			p, ok = intake.OldChunk(d.shard.History(), d.index, q.cycle, q.from, q.count)
		}
		if ok {
			data = p.Encode()
		}
	}
	// Peers never wait, and only so many cores are theirs to keep busy. An archived cycle is slow to
	// read, so those have one core of their own, and a Byzantine peer that asks for them delays no recent one.
	cores, net := a.chunkCores, a.node.Net()
	if settled := a.verdicts.settled(); old && net.Day(q.cycle) < net.RetentionCutoff(settled+1) {
		cores = a.archiveCore
	}
	if q.wait {
		encode()
	} else if ok || old {
		_ = cores.Do(context.Background(), "", encode) // it fails only with its context
	}
	return data
}

// ownChunk asks whichever of this authority's processes holds the shard.
func (f *scheduler) ownChunk(ctx context.Context, q chunkRequest) ([]byte, error) {
	holder, live := f.holder(q.shard)
	at := transport.At(int(f.node.ID), holder.Worker)
	switch {
	case !live || !f.node.Links.Alive(at):
		return nil, errNotHeld
	case holder.Worker == 0:
		return f.chunk(q), nil
	}
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	return f.node.Links.Call(ctx, at, TopicTerms, q.encode())
}

// servePeerChunk answers another authority, whose own worker is away.
func (f *scheduler) servePeerChunk(request []byte) ([]byte, error) {
	q, err := f.parseChunkRequest(request)
	if err != nil {
		return nil, err
	}
	q.wait = false
	data, err := f.ownChunk(context.Background(), q)
	if len(data) > 0 && q.hashOnly {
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
func (c *collector) local() bool {
	d := c.batchers[c.shard]
	return d != nil && d.lease.Load() != nil
}

// expect says that the council has seen a cycle cut, and is about to wait for it.
func (c *collector) expect(cycle uint64) {
	c.want(cycle)
	if c.await(time.Now()); !c.local() {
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
			found = c.batchers[c.shard].shard.Await(moment, func(shard *intake.Shard) (ok bool) {
				whole, ok = shard.Closed(cycle)
				return ok
			}) == nil
		} else {
			select {
			case <-s.done:
				whole, found = s.Cycle, true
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
			q := chunkRequest{shard: c.shard, cycle: cycle, from: s.length, count: count, wait: c.caughtUp(awaited)}
			var err error
			if data, err = c.ownChunk(ctx, q); len(data) == 0 && (err != nil || !q.wait) {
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
			if s.length, count = s.length+p.Len(), min(2*count, maxChunk); p.Last {
				count = minChunk
				close(s.done)
			}
			continue
		}
		if count = minChunk; !waited {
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
	height, _, _ := c.node.Progress()
	return batcher.Applied+laggingBlocks >= height && (awaited.IsZero() || time.Since(awaited) < replica.RetryInterval/2)
}

// fromPeers returns a chunk on whose hash more authorities agree than could be Byzantine, or nothing.
func (c *collector) fromPeers(ctx context.Context, q chunkRequest) (chunk []byte) {
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	q.hashOnly = true
	hash, ok := c.agreed(ctx, q.encode())
	if q.hashOnly = false; ok {
		c.node.AskAround(transport.WithMaxReply(ctx, q.maxReply()), protocol.Council, TopicTerms, q.encode(), replica.RetryInterval, func(reply []byte) bool {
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
			reply, _ := c.node.Links.Call(transport.WithMaxReply(ctx, sha256.Size), int(peer), TopicTerms, request)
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
				if votes[protocol.Hash(reply)]++; votes[protocol.Hash(reply)] > faults {
					return protocol.Hash(reply), true
				}
			}
		case <-late:
			return protocol.Hash{}, false
		}
	}
	return protocol.Hash{}, false
}
