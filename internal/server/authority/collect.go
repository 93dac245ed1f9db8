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
	// Pieces grow while they come at once, so that little crosses after a cut, and
	// few round trips make up for a long absence.
	minPiece, maxPiece = 1 << 12, 1 << 16
	// cyclesAhead is how many unsettled cycles are gathered at once.
	cyclesAhead = 2
	// laggingBlocks is how far a worker may be behind the log before peers are asked too.
	laggingBlocks = 256
	// pieceTimeout ends one try for a piece.
	pieceTimeout = 3 * time.Second
	// pieceRetry is the pause between tries while the council waits.
	pieceRetry = 5 * time.Millisecond
)

// A pieceRequest asks for [intake.Shard.Piece]. The reply is empty if there is none yet.
type pieceRequest struct {
	shard       int
	cycle       uint64
	from, count int
	hashOnly    bool // between authorities
	wait        bool // inside one: give the piece a moment to come
}

func (q pieceRequest) encode() []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, q.shard), q.cycle), q.from), q.count)
	return wire.AppendBool(wire.AppendBool(b, q.hashOnly), q.wait)
}

// maxReply allows each row five numbers of the longest encoding, and the piece its counts and its hash.
func (q pieceRequest) maxReply() int { return 5*binary.MaxVarintLen64*q.count + 128 }

func (a *authority) parsePieceRequest(data []byte) (pieceRequest, error) {
	return wire.Parse(data, func(r *wire.Reader) pieceRequest {
		return pieceRequest{int(r.UpTo(uint64(len(a.desks) - 1))), r.Uint(), int(r.UpTo(math.MaxInt32 - maxPiece)), int(r.UpTo(maxPiece)), r.Bool(), r.Bool()}
	})
}

var errNotHeld = errors.New("no live process of this authority holds that shard")

// servePiece answers a worker's own council process.
func (a *authority) servePiece(request []byte) ([]byte, error) {
	q, err := a.parsePieceRequest(request)
	if err != nil {
		return nil, err
	}
	if a.desks[q.shard] == nil {
		return nil, errNotHeld
	}
	return a.piece(q), nil
}

func (a *authority) piece(q pieceRequest) (data []byte) {
	d := a.desks[q.shard]
	var patience time.Duration
	if q.wait {
		patience = replica.RetryInterval
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var p intake.Piece
	var ok, old bool
	_ = d.shard.Await(ctx, func(s *intake.Shard) bool { // ok says how it went
		p, ok, old = s.Piece(q.cycle, q.from, q.count)
		return ok || old
	})
	encode := func() {
		if old {
			p, ok = intake.OldPiece(d.shard.History(), d.index, q.cycle, q.from, q.count)
		}
		if ok {
			data = p.Encode()
		}
	}
	// Peers never wait, and only so many cores are theirs to keep busy. An archived cycle is slow to
	// read, so those have one core of their own, and a Byzantine peer that asks for them delays no recent one.
	cores, net := a.pieceCores, a.node.Net()
	if settled := a.verdicts.settled(); old && net.Day(q.cycle) < net.Horizon(settled+1) {
		cores = a.archiveCore
	}
	if q.wait {
		encode()
	} else if ok || old {
		_ = cores.Do(context.Background(), "", encode) // it fails only with its context
	}
	return data
}

// ownPiece asks whichever of this authority's processes holds the shard.
func (f *foreman) ownPiece(ctx context.Context, q pieceRequest) ([]byte, error) {
	holder, live := f.holder(q.shard)
	at := transport.At(int(f.node.ID), holder.Worker)
	switch {
	case !live || !f.node.Links.Alive(at):
		return nil, errNotHeld
	case holder.Worker == 0:
		return f.piece(q), nil
	}
	ctx, cancel := context.WithTimeout(ctx, pieceTimeout)
	defer cancel()
	return f.node.Links.Call(ctx, at, TopicTerms, q.encode())
}

// servePeerPiece answers another authority, whose own worker is away.
func (f *foreman) servePeerPiece(request []byte) ([]byte, error) {
	q, err := f.parsePieceRequest(request)
	if err != nil {
		return nil, err
	}
	q.wait = false
	data, err := f.ownPiece(context.Background(), q)
	if len(data) > 0 && q.hashOnly {
		hash := sha256.Sum256(data)
		return hash[:], nil
	}
	return data, err
}

// A collector gets one shard's share of each cycle for the council. From a worker it
// takes the share piece by piece as it grows, so that only the last crosses after the cut.
type collector struct {
	*foreman
	shard int
	wake  chan struct{}

	mu     sync.Mutex
	first  uint64 // the oldest cycle that is wanted
	shares map[uint64]*share
	// awaited is since when the council has waited for the first, or zero.
	awaited time.Time
}

type share struct {
	intake.Cycle
	length int
	done   chan struct{}
}

func newCollector(f *foreman, shard int) *collector {
	c := &collector{foreman: f, shard: shard, wake: make(chan struct{}, 1), shares: map[uint64]*share{}}
	f.node.Go(c.run)
	return c
}

// want says which cycle the council settles next, and lets go of those before.
func (c *collector) want(cycle uint64) *share {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cycle != c.first {
		c.first = cycle
		maps.DeleteFunc(c.shares, func(other uint64, _ *share) bool { return other < cycle || other >= cycle+cyclesAhead })
		for next := cycle; next < cycle+cyclesAhead; next++ {
			if c.shares[next] == nil {
				c.shares[next] = &share{done: make(chan struct{})}
			}
		}
	}
	return c.shares[cycle]
}

// local reports whether the shard is held in this process, where its share needs no copy.
func (c *collector) local() bool {
	d := c.desks[c.shard]
	return d != nil && d.tenure.Load() != nil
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

// collect waits for the share that is expected.
func (c *collector) collect(ctx context.Context, cycle uint64) (whole intake.Cycle, err error) {
	s := c.want(cycle)
	defer c.await(time.Time{})
	for found := false; !found && ctx.Err() == nil; {
		moment, cancel := context.WithTimeout(ctx, replica.RetryInterval)
		if c.local() {
			found = c.desks[c.shard].shard.Await(moment, func(shard *intake.Shard) (ok bool) {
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
func (c *collector) next() (cycle uint64, s *share, awaited time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for cycle = c.first; c.shares[cycle] != nil; cycle++ {
		select {
		case <-c.shares[cycle].done:
		default:
			if cycle == c.first {
				awaited = c.awaited
			}
			return cycle, c.shares[cycle], awaited
		}
	}
	return 0, nil, time.Time{}
}

func (c *collector) run(ctx context.Context) error {
	for count := minPiece; ctx.Err() == nil; {
		cycle, s, awaited := c.next()
		var data []byte
		waited := false
		if s != nil && !c.local() {
			q := pieceRequest{shard: c.shard, cycle: cycle, from: s.length, count: count, wait: c.level(awaited)}
			var err error
			if data, err = c.ownPiece(ctx, q); len(data) == 0 && (err != nil || !q.wait) {
				data = c.fromPeers(ctx, q)
			} else {
				waited = true
			}
		}
		if len(data) > 0 {
			p, err := wire.Parse(data, intake.ReadPiece)
			if err != nil {
				return err
			}
			s.Add(p)
			if s.length, count = s.length+p.Len(), min(2*count, maxPiece); p.Last {
				count = minPiece
				close(s.done)
			}
			continue
		}
		if count = minPiece; !waited {
			pause := replica.RetryInterval
			if !awaited.IsZero() {
				pause = pieceRetry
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

// level reports whether the shard's holder is near enough to the end of the log to be waited for.
func (c *collector) level(awaited time.Time) bool {
	holder, _ := c.holder(c.shard)
	desk, _ := holder.Desk(c.shard)
	height, _, _ := c.node.Progress()
	return desk.Applied+laggingBlocks >= height && (awaited.IsZero() || time.Since(awaited) < replica.RetryInterval/2)
}

// fromPeers returns a piece on whose hash more authorities agree than could be lying, or nothing.
func (c *collector) fromPeers(ctx context.Context, q pieceRequest) (piece []byte) {
	ctx, cancel := context.WithTimeout(ctx, pieceTimeout)
	defer cancel()
	q.hashOnly = true
	hash, ok := c.agreed(ctx, q.encode())
	if q.hashOnly = false; ok {
		c.node.AskAround(transport.WithMaxReply(ctx, q.maxReply()), protocol.Council, TopicTerms, q.encode(), replica.RetryInterval, func(reply []byte) bool {
			if sha256.Sum256(reply) == hash {
				piece = reply
			}
			return piece != nil
		})
	}
	return piece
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
	var late <-chan time.Time // The last two may be liars who never answer.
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
