package replica

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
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

// A blockLog is the log as a node uses it: its own copy, or a worker's tail of that.
// [consensus.Log] describes the methods.
type blockLog interface {
	Read(ctx context.Context, height uint64) (consensus.Block, error)
	Height() uint64
	Status() consensus.Status
	CaughtUp(ctx context.Context) (uint64, error)
	StartVoting()
	Submit(entry []byte, forward bool) error
	Resubmit(entry []byte) error
	Requeue(key [32]byte)
	Hold(held bool)
	Prune(below uint64)
	Refetch()
	Close() error
}

// A tailReply is what the council process says of its log.
type tailReply struct {
	ready  bool
	status consensus.Status
	blocks []consensus.Block
	// handovers follow the epoch that the worker knows, so it has the keys before the blocks that need them.
	handovers []protocol.Handover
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
		ready:     r.Bool(),
		status:    consensus.Status{Height: r.Uint(), Base: r.Uint(), Proposer: int(r.UpTo(protocol.Authorities - 1))},
		handovers: wire.List(r, 64, protocol.ReadHandover),
		blocks: wire.List(r, 2, func(r *wire.Reader) consensus.Block {
			return consensus.Block{Height: r.Uint(), Epoch: r.Uint32(), Maker: int(r.UpTo(protocol.Authorities)) + consensus.NoMaker, Entries: r.Chunks()}
		}),
	}
}

// serveTail waits a moment for the first block, so that a worker has each as soon as it is decided.
func (n *Node) serveTail(request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	from, epoch := r.Uint(), r.Uint32()
	if err := r.Done(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), RetryInterval)
	defer cancel()
	var reply tailReply
	for height, bytes := from, 0; from > 0 && bytes < stretchBytes && (height == from || height <= n.log.Height()); height++ {
		block, err := n.log.Read(ctx, height)
		if err != nil {
			break // The status says whether it is pruned, or yet to come.
		}
		reply.blocks, bytes = append(reply.blocks, block), bytes+blockOverhead+size(block.Entries)
	}
	reply.ready, reply.status, reply.handovers = n.Ready(), n.log.Status(), n.Net().HandoversAfter(epoch)
	return reply.encode(), nil
}

// FromOwn makes a handler that hears only the other processes of this authority.
func (n *Node) FromOwn(handle func(msg []byte)) func(int, []byte) {
	return func(from int, msg []byte) {
		if from == int(n.ID) {
			handle(msg)
		}
	}
}

// ForOwn makes a server that answers only the other processes of this authority.
func (n *Node) ForOwn(serve func(request []byte) ([]byte, error)) func(int, []byte) ([]byte, error) {
	return func(from int, request []byte) ([]byte, error) {
		if from != int(n.ID) {
			return nil, errNotYours
		}
		return serve(request)
	}
}

// A tail is a worker's view of its council process's log. It is believed, since both have one operator.
type tail struct {
	node *Node
	// leased is until when the council process may be taken to be ready.
	leased   atomic.Pointer[time.Time]
	replies  watermark  // counts the replies at the head
	fetching sync.Mutex // so that shards which are equally far behind share a call

	mu     sync.Mutex
	status consensus.Status
	blocks map[uint64]consensus.Block
	oldest []uint64 // the heights in blocks, in the order in which they came
	bytes  int
}

func newTail(n *Node) *tail {
	t := &tail{node: n, blocks: map[uint64]consensus.Block{}}
	t.leased.Store(new(time.Time))
	n.Go(t.run)
	return t
}

func (t *tail) current() bool { return time.Now().Before(*t.leased.Load()) }

// run stays at the head of the log, wherever the shards are.
func (t *tail) run(ctx context.Context) error {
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
			idle.For(ctx, RetryInterval/4)
		case len(reply.blocks) > 0:
			next = reply.blocks[len(reply.blocks)-1].Height + 1
		case next < max(reply.status.Base, 1):
			next = reply.status.Height + 1
		}
		t.replies.raise(t.replies.Load() + 1)
	}
	return nil
}

func (t *tail) ask(ctx context.Context, from uint64) (tailReply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data, err := t.node.Links.Call(ctx, int(t.node.ID), TopicTail, wire.AppendUint(wire.AppendUint(nil, from), t.node.Net().Epoch()))
	if err != nil {
		return tailReply{}, err
	}
	reply, err := wire.Parse(data, readTailReply)
	if err == nil {
		err = t.node.Net().Learn(reply.handovers...)
	}
	if err != nil {
		return reply, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.status = reply.status
	for _, block := range reply.blocks {
		if _, kept := t.blocks[block.Height]; !kept {
			t.blocks[block.Height], t.oldest, t.bytes = block, append(t.oldest, block.Height), t.bytes+blockOverhead+size(block.Entries)
		}
	}
	for ; t.bytes > tailBytes; t.oldest = t.oldest[1:] {
		t.bytes -= blockOverhead + size(t.blocks[t.oldest[0]].Entries)
		delete(t.blocks, t.oldest[0])
	}
	return reply, nil
}

var errNotHere = errors.New("the block has not come")

func (t *tail) cached(height uint64) (consensus.Block, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if block, kept := t.blocks[height]; kept {
		return block, nil
	}
	return consensus.Block{}, errNotHere
}

func (t *tail) Read(ctx context.Context, height uint64) (consensus.Block, error) {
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
func (t *tail) fetch(ctx context.Context, height uint64) (consensus.Block, error) {
	t.fetching.Lock()
	defer t.fetching.Unlock()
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

func (t *tail) Height() uint64 { return t.Status().Height }

func (t *tail) Status() consensus.Status {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.status
}

func (t *tail) CaughtUp(ctx context.Context) (uint64, error) {
	for {
		seen := t.replies.Load()
		if t.current() {
			return t.Height(), nil
		}
		if err := t.replies.Await(ctx, seen+1); err != nil {
			return 0, err
		}
	}
}

func (t *tail) Submit(entry []byte, _ bool) error {
	t.node.Links.Send(int(t.node.ID), transport.Urgent, TopicSubmit, entry)
	return nil
}

func (t *tail) Resubmit(entry []byte) error { return t.Submit(entry, true) }

// Requeue does nothing. The origin of a batch that was passed over submits it again.
func (*tail) Requeue([32]byte) {}

// The council process sees to these.
func (*tail) StartVoting() {}
func (*tail) Hold(bool)    {}
func (*tail) Prune(uint64) {}
func (*tail) Refetch()     {}
func (*tail) Close() error { return nil }

// prune keeps the log since every state machine's oldest checkpoint, so that any checkpoint on offer
// can be used, here or by a peer.
func (n *Node) prune() {
	below := uint64(math.MaxUint64)
	if n.Floor != nil {
		below = n.Floor()
	}
	for _, f := range n.followers {
		if !f.resting.Load() {
			below = min(below, f.Floor())
		}
	}
	if below > 0 {
		n.log.Prune(below)
	}
}

// AwaitCaughtUp waits until the state machine has applied all that its authority's log held when it
// was called. Any process of the authority may have signed that much, so only then is it safe to say
// that something is not there.
func (f *Follower[M, Out]) AwaitCaughtUp(ctx context.Context) error {
	height := f.node.log.Height()
	if t, worker := f.node.log.(*tail); worker {
		reply, err := t.ask(ctx, 0)
		if err != nil {
			return err
		}
		if !reply.ready {
			return errors.New("the council process is catching up")
		}
		height = reply.status.Height
	}
	return f.applied.Await(ctx, height)
}
