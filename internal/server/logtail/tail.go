// Package logtail lets a worker read the log of its council process, and submit entries to it. It has both ends.
package logtail

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/watermark"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	// tailLease is how long a worker trusts that its council process is ready.
	tailLease = 2 * time.Second
	// A reply stops after stretchBytes, and a worker keeps tailBytes of blocks in memory.
	stretchBytes = 1 << 20
	tailBytes    = 32 << 20
	// blockOverhead is what a block counts for besides its entries.
	blockOverhead = 256
)

// A tailReply is what the council process says of its log.
type tailReply struct {
	ready  bool
	status consensus.Status
	blocks []consensus.Block
	// handovers follow the epoch that the worker knows, so it has the keys before the blocks that need them.
	handovers []protocol.Handover
	origin    origin
}

func (t tailReply) encode() []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendBool(nil, t.ready), t.status.Height), t.status.Base), t.status.Proposer)
	return wire.AppendList(wire.AppendList(b, t.handovers, protocol.Handover.Append), t.blocks, func(block consensus.Block, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(b, block.Height), block.Epoch)
		return wire.AppendChunks(wire.AppendUint(b, block.Maker-consensus.NoMaker), block.Entries)
	})
}

func readTailReply(r *wire.Reader) tailReply {
	return tailReply{
		ready: r.Bool(),
		status: consensus.Status{
			Height:   r.Uint(),
			Base:     r.Uint(),
			Proposer: int(r.UpTo(protocol.Authorities - 1)),
		},
		handovers: wire.List(r, 64, protocol.ReadHandover),
		blocks: wire.List(r, 2, func(r *wire.Reader) consensus.Block {
			return consensus.Block{
				Height:  r.Uint(),
				Epoch:   r.Uint32(),
				Maker:   int(r.UpTo(protocol.Authorities)) + consensus.NoMaker,
				Entries: r.Chunks(),
			}
		}),
	}
}

// Serve lets a council process's workers read its log and submit to it.
func Serve(n *replica.Node) *Readers {
	readers := &Readers{run: rand.Uint64() | 1}
	n.Links.Serve(replica.TopicTail, n.ForOwn(func(request []byte) ([]byte, error) { return serveTail(n, readers, request) }))
	n.Links.Serve(replica.TopicCover, n.ForOwn(func(request []byte) ([]byte, error) { return serveCover(n, request) }))
	n.Links.Serve(replica.TopicExamine, n.ForOwn(func(request []byte) ([]byte, error) { return serveExamine(n, request) }))
	n.Links.Handle(replica.TopicSubmit, n.FromOwn(func(entry []byte) { _ = n.Orderer.Log().Submit(entry, true) })) // the worker tries again
	n.Links.Handle(replica.TopicBlame, n.FromOwn(func(msg []byte) {
		r := wire.NewReader(msg)
		height := r.Uint()
		maker := int(r.UpTo(protocol.Authorities - 1))
		bytes := int(r.UpTo(consensus.MaxMessage))
		if r.Done() == nil {
			n.Orderer.Log().Blame(height, maker, bytes)
		}
	}))
	n.Links.Handle(replica.TopicBackfill, n.FromOwn(func(msg []byte) {
		if height, err := wire.Parse(msg, (*wire.Reader).Uint); err == nil {
			n.Orderer.Log().Backfill(height)
		}
	}))
	return readers
}

// serveTail waits a moment for the first block, so that a worker has each as soon as it is decided.
func serveTail(n *replica.Node, readers *Readers, request []byte) ([]byte, error) {
	log, r := n.Orderer.Log(), wire.NewReader(request)
	from := r.Uint()
	epoch := r.Uint32()
	if err := readers.hear(r, n.Log); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), replica.RetryInterval)
	defer cancel()
	var reply tailReply
	for height, bytes := from, 0; from > 0 && bytes < stretchBytes && (height == from || height <= log.Height()); height++ {
		block, err := log.Read(ctx, height)
		if err != nil {
			break // The status says whether it is pruned, or yet to come.
		}
		if err := heed(n.Folder, n.Net(), n.ID, block); errors.Is(err, protocol.ErrUnknownEpoch) {
			break
		} else if err != nil {
			n.Fatal(err)
			return nil, err
		}
		reply.blocks = append(reply.blocks, block)
		bytes += weight(block.Entries)
	}
	reply.ready = n.Ready()
	reply.status = log.Status()
	reply.handovers = n.Net().HandoversAfter(epoch)
	source := origin{run: readers.run}
	if count := uint64(len(reply.blocks)); count > 0 {
		var lacksFirst, lacksLast error
		source.first, lacksFirst = n.BlockHash(from)
		source.last = source.first
		if count > 1 {
			source.last, lacksLast = n.BlockHash(from + count - 1)
		}
		if lacksFirst != nil || lacksLast != nil {
			reply.blocks = nil // They have just been pruned, or damaged.
		}
	}
	reply.origin = source
	return end(reply, n.Folder), nil
}

// A Tail is a worker's view of its council process's log. It is believed, since both have one operator.
type Tail struct {
	self   protocol.NodeID
	worker int
	folder folder
	fatal  func(error)
	net    *protocol.Network // for its rosters, which all configuration versions share
	links  transport.Network
	// leased is until when the council process may be taken to be ready.
	leased    atomic.Pointer[time.Time]
	replies   watermark.Height // counts the replies at the head
	fetching  chan struct{}    // holds a token during a fetch, so that shards which are equally far behind share a call
	covering  chan struct{}    // holds a token while covered is used
	covered   uint64           // the last block that may be confirmed
	wanted    atomic.Uint64    // the last that any caller has waited for
	foil      atomic.Value     // the counterfoil that came with that
	examining chan struct{}    // holds a token for each open call of Examine

	anchoring

	mu     sync.Mutex
	status consensus.Status
	blocks map[uint64]consensus.Block
	oldest []uint64 // the heights in blocks, in the order in which they came
	bytes  int
}

// New returns the tail of a worker with this configuration. It is empty until it runs.
func New(c *config.Node, links transport.Network) *Tail {
	t := &Tail{self: c.ID, worker: c.Worker, net: c.Network, links: links, blocks: map[uint64]consensus.Block{}, fetching: make(chan struct{}, 1), covering: make(chan struct{}, 1), examining: make(chan struct{}, maxExamining)}
	t.leased.Store(new(time.Time))
	return t
}

// Attach gives the tail the node that reads it, and has that run it.
func (t *Tail) Attach(n *replica.Node) error {
	t.folder = n.Folder
	t.fatal = n.Fatal
	n.Go(t.run)
	n.Go(func(ctx context.Context) error { return t.keepAnchor(ctx, n.Folder, n.Log) })
	return t.recallAnchor(n.Folder)
}

// Current reports whether the council process has lately said that it has passed its signing guard.
func (t *Tail) Current() bool { return time.Now().Before(*t.leased.Load()) }

// run stays at the head of the log, wherever the shards are.
func (t *Tail) run(ctx context.Context) error {
	for next := uint64(0); ctx.Err() == nil; {
		asked := time.Now()
		reply, err := t.ask(ctx, next)
		if err != nil || !reply.ready {
			t.leased.Store(new(time.Time))
		} else {
			t.leased.Store(new(asked.Add(tailLease)))
		}
		switch {
		case err != nil:
			next = 0
			idle.For(ctx, replica.RetryInterval/4)
		case len(reply.blocks) > 0:
			next = reply.blocks[len(reply.blocks)-1].Height + 1
		case next < max(reply.status.Base, 1):
			next = reply.status.Height + 1
		}
		t.replies.Raise(t.replies.Load() + 1)
	}
	return nil
}

func (t *Tail) request(from uint64) []byte {
	return wire.AppendUint(wire.AppendUint(nil, from), t.net.Epoch())
}

func (t *Tail) ask(ctx context.Context, from uint64) (tailReply, error) {
	ctx, cancel := context.WithTimeout(ctx, replica.CallTimeout)
	defer cancel()
	reply, err := t.call(ctx, t.request(from))
	if err == nil {
		err = t.net.Learn(reply.handovers...)
	}
	if err == nil {
		err = t.checkRun(ctx, reply.origin.run)
	}
	if err != nil {
		return reply, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.status = reply.status
	if last := len(reply.blocks) - 1; last >= 0 && reply.blocks[last].Height > t.anchor.height {
		t.anchor = anchor{height: reply.blocks[last].Height, hash: reply.origin.last}
	}
	for _, block := range reply.blocks {
		if _, kept := t.blocks[block.Height]; !kept {
			t.blocks[block.Height] = block
			t.oldest = append(t.oldest, block.Height)
			t.bytes += weight(block.Entries)
		}
	}
	for t.bytes > tailBytes {
		t.bytes -= weight(t.blocks[t.oldest[0]].Entries)
		delete(t.blocks, t.oldest[0])
		t.oldest = t.oldest[1:]
	}
	return reply, nil
}

var errNotHere = errors.New("the block has not come")

func (t *Tail) cached(height uint64) (consensus.Block, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if block, kept := t.blocks[height]; kept {
		return block, nil
	}
	return consensus.Block{}, errNotHere
}

// Read implements [replica.Log].
func (t *Tail) Read(ctx context.Context, height uint64) (consensus.Block, error) {
	for {
		seen := t.replies.Load()
		block, err := t.cached(height)
		if err == errNotHere && height <= t.Height() {
			block, err = t.fetch(ctx, height)
		}
		if err != errNotHere {
			return block, err
		}
		if err := t.replies.Await(ctx, seen+1); err != nil {
			return block, err
		}
	}
}

// fetch gets a stretch that lies behind the head.
func (t *Tail) fetch(ctx context.Context, height uint64) (consensus.Block, error) {
	t.fetching <- struct{}{}
	defer func() { <-t.fetching }()
	if block, err := t.cached(height); err == nil {
		return block, nil
	}
	switch reply, err := t.ask(ctx, height); {
	case err == nil && len(reply.blocks) > 0:
		return reply.blocks[0], nil
	case err == nil && height < reply.status.Base:
		return consensus.Block{}, consensus.PrunedError{Base: reply.status.Base}
	}
	return consensus.Block{}, errNotHere
}

// Height implements [replica.Log].
func (t *Tail) Height() uint64 { return t.Status().Height }

// Status implements [replica.Log].
func (t *Tail) Status() consensus.Status {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.status
}

// CaughtUp implements [replica.Log].
func (t *Tail) CaughtUp(ctx context.Context) (uint64, error) {
	for {
		seen := t.replies.Load()
		if t.Current() {
			return t.Height(), nil
		}
		if err := t.replies.Await(ctx, seen+1); err != nil {
			return 0, err
		}
	}
}

// Submit implements [replica.Log].
func (t *Tail) Submit(entry []byte, _ bool) error {
	t.links.Send(int(t.self), transport.Urgent, replica.TopicSubmit, entry)
	return nil
}

// Backfill implements [replica.Log].
func (t *Tail) Backfill(height uint64) {
	t.links.Send(int(t.self), transport.Urgent, replica.TopicBackfill, wire.AppendUint(nil, height))
}

// Blame implements [replica.Log].
func (t *Tail) Blame(height uint64, maker, bytes int) {
	t.links.Send(int(t.self), transport.Bulk, replica.TopicBlame, wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, height), maker), bytes))
}

// Head asks the council process how far its log has come at this moment.
func (t *Tail) Head(ctx context.Context) (uint64, error) {
	reply, err := t.ask(ctx, 0)
	if err != nil {
		return 0, err
	}
	if !reply.ready {
		return 0, errors.New("the council process is catching up")
	}
	return reply.status.Height, nil
}

// weight is how many bytes a block with these entries counts for.
func weight(entries [][]byte) int {
	bytes := blockOverhead
	for _, entry := range entries {
		bytes += len(entry)
	}
	return bytes
}
