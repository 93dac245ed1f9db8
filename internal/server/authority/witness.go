package authority

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

const (
	// Each peer has so many of its batches being checked, and so many more waiting.
	checkingPerPeer   = 8
	waitingPerPeer    = 64
	rememberedPerPeer = 1024
	maxBatchBytes     = intake.MaxBatch * 512
)

// A witness checks and stores the batches of one other authority. Each has its
// own queue, so one that floods crowds out only itself.
type witness struct {
	node     *replica.Node
	desks    []*desk
	checkers *apiserver.Cores
	origin   protocol.NodeID
	credit   *credit
	queue    chan arrival
	// sentBadRow says that the origin is Byzantine. Its batches are then checked before they are stored.
	sentBadRow atomic.Bool

	// An origin sends a batch again when we are slow. To check it again would make us slower.
	mu     sync.Mutex
	seen   map[protocol.Hash]*protocol.Statement // what we said, or nil until we have
	oldest []protocol.Hash
	// complained keeps a liar from filling the disk by way of the log.
	complained time.Time
}

type arrival struct {
	hash protocol.Hash
	data []byte
}

// bearWitness gives the node a witness for each of its peers.
func (a *authority) bearWitness() {
	n := a.node
	part := float64(len(n.Config.Shards)) / float64(len(a.desks))
	var witnesses [protocol.Authorities]*witness
	for _, peer := range n.Peers(protocol.Council) {
		w := &witness{node: n, desks: a.desks, checkers: a.checkers, origin: peer, credit: newCredit(part, a.ordered),
			queue: make(chan arrival, waitingPerPeer), seen: map[protocol.Hash]*protocol.Statement{}}
		witnesses[peer.Index()] = w
		for range checkingPerPeer {
			n.Go(w.run)
		}
	}
	n.Links.Handle(replica.TopicBatch, n.FromPeers(func(peer int, data []byte) { witnesses[peer].receive(data) }))
}

func (w *witness) receive(data []byte) {
	if len(data) > maxBatchBytes {
		return
	}
	hash := sha256.Sum256(data)
	w.mu.Lock()
	defer w.mu.Unlock()
	if said, again := w.seen[hash]; again {
		if said != nil {
			w.node.Say(*said, w.origin)
		}
		return
	}
	select {
	case w.queue <- arrival{hash, data}:
		if w.seen[hash], w.oldest = nil, append(w.oldest, hash); len(w.oldest) > rememberedPerPeer {
			delete(w.seen, w.oldest[0])
			w.oldest = w.oldest[1:]
		}
	default: // it is sent again if our word is needed, and fetched if it is ordered
	}
}

func (w *witness) run(ctx context.Context) error {
	for {
		select {
		case a := <-w.queue:
			if err := w.vouch(ctx, a); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (w *witness) complain(what string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.complained) > 10*time.Second {
		w.complained = time.Now()
		w.node.Log.Warn(what, "peer", w.origin.String())
	}
}

// edition waits a little for this node to reach an edition, since the origin may have seen the cut a moment sooner.
func (w *witness) edition(ctx context.Context, edition uint32) (net *protocol.Network, reached bool) {
	const pause = 2 * time.Millisecond
	for waited := time.Duration(0); ; waited += pause {
		if net = w.node.Net(); net.Edition >= edition || waited >= resendAfter/2 || idle.For(ctx, pause) != nil {
			return net, net.Edition >= edition
		}
	}
}

// forget lets the origin try a batch again.
func (w *witness) forget(batch protocol.Hash) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.seen, batch)
}

// vouch tells the origin that every row of a batch is good, and on this disk.
func (w *witness) vouch(ctx context.Context, a arrival) error {
	n := w.node
	batch, err := intake.ParseBatch(n.Net(), a.data)
	if err != nil || batch.Origin != w.origin.Index() {
		w.complain("a peer sent a malformed batch")
		return nil
	}
	net, reached := w.edition(ctx, batch.Edition)
	if !reached {
		w.forget(a.hash)
		return nil
	}
	if d := w.desks[batch.Shard]; d == nil || d.tenure.Load() == nil || !intake.Timely(net, batch.Cycle, d.closed.Load()) {
		w.forget(a.hash) // The origin has yet to hear where the shard is, or one of us is far behind.
		return nil
	}
	if w.desks[batch.Shard].idleRowsLeft[batch.Origin].Load() <= 0 {
		w.complain("a peer has had too many rows ordered that saved nothing")
		w.forget(a.hash)
		return nil
	}
	defer func() { w.credit.review(time.Now()) }()
	if !w.credit.take(batch.Shard, a.hash, len(a.data), time.Now()) {
		w.complain("a peer has had too many batches stored that are not ordered")
		w.forget(a.hash)
		return nil
	}
	// The disk works meanwhile. Others may get the batch ordered before we have checked it.
	var storing sync.WaitGroup
	store := func() { _, err = n.Blobs.Put(a.data) }
	checkFirst := w.sentBadRow.Load()
	if !checkFirst {
		storing.Go(store)
	}
	check := func(rows []protocol.Obligation) []protocol.Reason { return net.CheckObligationsAt(batch.Edition, rows) }
	bad := slices.ContainsFunc(apiserver.Map(w.checkers, w.origin.String(), batch.Obligations, check), func(r protocol.Reason) bool { return r != protocol.OK })
	if checkFirst && !bad {
		store()
	}
	storing.Wait()
	if err != nil {
		return err
	}
	if bad {
		w.sentBadRow.Store(true)
		w.complain("a peer sent a batch with a bad row")
		return nil
	}
	statement := intake.StoredStatement(batch.Shard, batch.Cycle, a.hash)
	n.Say(statement, w.origin)
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, remembered := w.seen[a.hash]; remembered {
		w.seen[a.hash] = &statement
	}
	return nil
}
