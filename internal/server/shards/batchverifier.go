package shards

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

const (
	// Each peer has so many of its batches stored and in line for a core, and so many more waiting. The first
	// number is the larger, because a shard cannot go on until it has the batch, and need not wait for the check.
	checkingPerPeer   = 48
	waitingPerPeer    = 24
	rememberedPerPeer = 1024
	maxBatchBytes     = intake.MaxBatch * 512
	// rowsPerSum is how many rows have their signatures verified together, on one core. Six authorities
	// do this for each row, so it is worth some waiting. Half as many cost 1 to 4% more, and are answered sooner.
	rowsPerSum = 2048
)

// A batchVerifier checks and stores the batches of one other authority. Each has its own queue, so one
// that floods crowds out only itself.
type batchVerifier struct {
	node         *replica.Node
	batchers     []*batcher
	checkers     *apiserver.Cores
	origin       protocol.NodeID
	ordered      func(shard int, batch protocol.Hash) bool
	storageQuota *storageQuota
	spares       *spares // shared by the process's batch verifiers
	queue        chan arrival
	// sentBadRow says that the origin is Byzantine. Its batches are then checked before they are stored.
	sentBadRow atomic.Bool

	// An origin sends a batch again when we are slow. To check it again would make us slower.
	mu   sync.Mutex
	seen *simplelru.LRU[protocol.Hash, *protocol.Claim] // what we said, which is zero until we have
	// complained keeps a Byzantine node from filling the disk by way of the log.
	complained time.Time
}

type arrival struct {
	hash protocol.Hash
	data []byte
}

// verifyBatches gives the node a batch verifier for each of its peers.
func (set *Set) verifyBatches() {
	n := set.node
	part := float64(len(n.Config.Shards)) / float64(len(set.batchers))
	unwell := func(id protocol.NodeID) bool { return !n.Links.Alive(int(id)) || n.Lateness.Slow(id) }
	spares := newSpares(n.ID, parallel.Cores(), func() bool {
		return api.UntilRush(n.Net(), n.Now()) > 0 && !slices.ContainsFunc(n.Peers(protocol.Council), unwell)
	})
	var batchVerifiers [protocol.Authorities]*batchVerifier
	for _, peer := range n.Peers(protocol.Council) {
		seen, _ := simplelru.NewLRU[protocol.Hash, *protocol.Claim](rememberedPerPeer, nil) // It fails only for a size below 1.
		w := &batchVerifier{node: n, batchers: set.batchers, checkers: set.checkers, origin: peer, ordered: set.Ordered, storageQuota: newStorageQuota(part, set.Ordered),
			queue: make(chan arrival, waitingPerPeer), seen: seen, spares: spares}
		batchVerifiers[peer.Index()] = w
		for range checkingPerPeer {
			n.Go(w.run)
		}
		if n.Config.Worker != 0 {
			n.Go(w.copyHeldBack)
		}
	}
	n.Links.Handle(replica.TopicBatch, n.FromPeers(func(peer int, data []byte) { batchVerifiers[peer].receive(data) }))
}

func (w *batchVerifier) receive(data []byte) {
	if len(data) > maxBatchBytes {
		return
	}
	hash := sha256.Sum256(data)
	w.mu.Lock()
	defer w.mu.Unlock()
	if said, again := w.seen.Peek(hash); again {
		if said.Kind != 0 {
			w.node.Attester.Say(*said, w.origin)
		}
		return
	}
	select {
	case w.queue <- arrival{hash: hash, data: data}:
		w.seen.Add(hash, new(protocol.Claim))
	default: // it is sent again if our word is needed, and fetched if it is ordered
	}
}

func (w *batchVerifier) run(ctx context.Context) error {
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

func (w *batchVerifier) complain(what string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.complained) > 10*time.Second {
		w.complained = time.Now()
		w.node.Log.Warn(what, "peer", w.origin.String())
	}
}

// configVersion waits a little for this node to reach a configuration version, since the origin may have seen the cut a
// moment sooner.
func (w *batchVerifier) configVersion(ctx context.Context, configVersion uint32) (net *protocol.Network, reached bool) {
	const pause = 2 * time.Millisecond
	for waited := time.Duration(0); ; waited += pause {
		net = w.node.Net()
		if net.ConfigVersion >= configVersion || waited >= resendAfter/2 || idle.For(ctx, pause) != nil {
			return net, net.ConfigVersion >= configVersion
		}
	}
}

// forget lets the origin try a batch again.
func (w *batchVerifier) forget(batch protocol.Hash) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen.Remove(batch)
}

// sound reports whether every row and every signature of a batch is good, apart from those whose turn came when skip reported true.
func (w *batchVerifier) sound(net *protocol.Network, batch *intake.Prepared, skip func() bool) bool {
	checkRows := func(rows []intake.Row) []protocol.Reason {
		if skip() {
			return nil
		}
		return intake.CheckRows(net, batch.ConfigVersion, rows)
	}
	checkBundles := func(bundles []intake.Bundle) []protocol.Reason {
		if skip() {
			return nil
		}
		return batch.CheckBundles(net, bundles)
	}
	return intake.FirstFault(apiserver.MapChunks(w.checkers, w.origin.String(), batch.Unchecked(), rowsPerSum, checkRows)) == protocol.OK &&
		intake.FirstFault(apiserver.Map(w.checkers, w.origin.String(), batch.Bundles, checkBundles)) == protocol.OK
}

// store returns once a batch is synced. Nothing is ever deleted from the blobs, so a wasteful origin's batches are kept apart until they are ordered.
func (w *batchVerifier) store(h intake.Header, hash protocol.Hash, data []byte) error {
	if w.storageQuota.wasteful() {
		return w.node.Fetcher.Unordered.Put(h.Shard, h.Cycle, data)
	}
	return w.node.Fetcher.Blobs.PutHashed(hash, data)
}

// vouch tells the origin that every row of a batch is good, and on this disk.
func (w *batchVerifier) vouch(ctx context.Context, a arrival) error {
	n := w.node
	header, err := intake.ParseHeader(n.Net(), a.data)
	if err != nil || header.Origin != w.origin.Index() {
		w.complain("a peer sent a malformed batch")
		return nil
	}
	net, reached := w.configVersion(ctx, header.ConfigVersion)
	if !reached || !header.Fits(net) {
		w.forget(a.hash)
		return nil
	}
	batch, err := intake.Prepare(net, a.data)
	if errors.Is(err, intake.ErrUnknownName) {
		w.forget(a.hash) // This node may be behind the amendment that gives the name.
		return nil
	}
	if err != nil {
		w.complain("a peer sent a malformed batch")
		return nil
	}
	d := w.batchers[batch.Shard]
	if d == nil || d.lease.Load() == nil || !d.emitted.Load() || !intake.Timely(net, batch.Cycle, d.closed.Load()) {
		w.forget(a.hash) // The origin has yet to hear where the shard is, or one of us is far behind.
		return nil
	}
	if d.noOpRowsLeft[batch.Origin].Load() <= 0 {
		w.complain("a peer has had too many rows ordered that saved nothing")
		w.forget(a.hash)
		return nil
	}
	defer func() { w.storageQuota.review(time.Now()) }()
	if !w.storageQuota.take(batch.Shard, a.hash, len(a.data), time.Now()) {
		w.complain("a peer has had too many batches stored that are not ordered")
		w.forget(a.hash)
		return nil
	}
	// The disk works meanwhile. Others may get the batch ordered before we have checked it.
	var storing sync.WaitGroup
	store := func() { err = w.store(batch.Header, a.hash, a.data) }
	checkFirst := w.sentBadRow.Load()
	if !checkFirst {
		storing.Go(store)
	}
	// Once five others have vouched for a batch, or the log has taken it, no check is needed. An authority that is slower than they are
	// would fall ever further behind if it made one too. A batch that is sent after it is ordered is checked, since
	// its origin then needs a share to replace one by a retired key.
	claim := intake.StoredClaim(batch.Shard, batch.Cycle, a.hash)
	late := w.ordered(batch.Shard, a.hash)
	shelved := !late && !checkFirst && d.shelf.put(a.hash, batch, len(a.data), net.Shards)
	spare := !late && !checkFirst && len(batch.Bundles) == 0 && w.spares.pass(w.origin, a.hash, batch.Len(), time.Now())
	var overtaken atomic.Bool
	bad := !spare && !w.sound(net, batch, func() bool {
		if !late && (n.Attester.Heard(claim) >= protocol.Council.Quorum() || w.ordered(batch.Shard, a.hash)) {
			overtaken.Store(true)
		}
		return overtaken.Load()
	})
	if checkFirst && !bad {
		store()
	}
	storing.Wait()
	if err != nil {
		return err
	}
	if bad {
		if checkFirst {
			w.storageQuota.markCopied(a.hash) // It was never stored, so there is nothing to copy.
		}
		d.shelf.take(a.hash) // Overlong trade ids would take twice the room that they are charged.
		w.sentBadRow.Store(true)
		w.complain("a peer sent a batch with a bad row")
		return nil
	}
	if shelved {
		defer func() { batch.ForeseeRoot(d.closed.Load() + 1) }() // The shard's one thread would have to otherwise.
	}
	if spare || overtaken.Load() || d.bequeath(ctx, a.data) != nil {
		w.forget(a.hash)
		return nil
	}
	if err := d.vouched.raise(d.closed.Load()); err != nil {
		return err
	}
	n.Attester.Vouch(claim, w.origin)
	w.mu.Lock()
	defer w.mu.Unlock()
	if said, remembered := w.seen.Peek(a.hash); remembered {
		*said = claim
	}
	return nil
}
