package shards

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/protocol"
)

const (
	// batchInterval is the least time between two batches. Longer is cheaper, and slower.
	batchInterval = 10 * time.Millisecond
	// batchesPerSecond is about the most that all shards and origins together give the log.
	// Every authority checks five signatures on each, in the one process that cannot be divided.
	batchesPerSecond = 400
	// activeFor is how long an origin counts as taking part after each of its batches.
	activeFor = 100 * time.Millisecond
	// maxStoring is how many batches may await their five batch verifiers. When those are slow, rows
	// gather into fewer and larger batches, which cost less for each row.
	// Full ones would gain little by that, so maxStoringFull more of them may.
	maxStoring, maxStoringFull = 3, 5
	// fullRows is the size from which a batch counts as full, and waits for no more. Another call of that size would not fit in it.
	fullRows = intake.MaxBatch / 2
	// resendAfter is how long peers get to vouch for a batch before it is sent again.
	resendAfter = 400 * time.Millisecond
)

// A batcher takes one shard's obligations from members to their answers: it batches them, has five
// authorities store the batch, has the log order its hash, and gathers five signatures on what the
// shard then answers.
type batcher struct {
	node    *replica.Node
	index   int
	shard   *Follower
	vouched *vouchedMark // shared by the process's batchers
	trickle *trickleMeter
	wake    chan struct{}
	// These hold a token for each batch that awaits its batch verifiers.
	storing, storingFull chan struct{}

	lease          atomic.Pointer[lease] // nil unless this process holds the shard
	runs, caughtUp atomic.Bool
	hasHeir        atomic.Bool                   // this is a worker, and another process would take the shard if it stopped
	standsInFor    atomic.Int64                  // the worker that holds the shard while this process stands by, or else 0
	emitted        atomic.Bool                   // the shard has been restored, so the next three are its own figures
	closed         atomic.Uint64                 // the last cycle that the shard has cut
	now            atomic.Pointer[intake.Moment] // of the shard's last block
	fill           atomic.Pointer[intake.Fill]
	limitReached   atomic.Bool                        // some member has used up, or nearly, its limit of obligations in the open cycle
	noOpRowsLeft   [protocol.Authorities]atomic.Int64 // of each origin, by the shard
	exemptions     exemptions
	portions       portions
	underWay       atomic.Int64 // the rows of all its batches that are not done
	drawnUnderWay  atomic.Int64 // rows from those portions that the budget may not show yet
	lastPlaces     lastPlaces
	shelf          shelf

	mu      sync.Mutex
	filling []*batch                        // not yet sent; only the last of each configuration version is added to
	sent    map[protocol.Hash]*batch        // not yet ordered
	races   races                           // between those and other authorities' batches
	taken   []protocol.Hash                 // ordered since a worker's last report
	active  [protocol.Authorities]time.Time // when each origin last had a batch ordered
}

// A batch on its way. It goes on to the end even if its members have hung up.
type batch struct {
	configVersion uint32        // by whose keys they are signed
	came          intake.Moment // when its first rows did
	// packed has its rows until it is sent.
	packed intake.Packed
	// size is the number of its rows and of its bundles' omissions.
	rows, size int
	// These are set when it is sent.
	cycle  uint64
	giveUp context.CancelFunc
	// ended has when each of its stages did. Read it once it is done.
	ended [stageCount]time.Time

	stored    chan struct{} // closed once five authorities have it
	ordered   chan struct{} // closed once answered is set
	answered  intake.Answered
	height    uint64        // of the block that has it
	overtaken []int         // its rows that another authority's batch saved meanwhile
	done      chan struct{} // closed once attestation is set, or it is given up
	// attestation is empty if a state sync took this node past the batch, and so never saw its answers,
	// or if it gave up the shard meanwhile, or the batch lapsed.
	attestation protocol.Attestation
}

func newBatcher(n *replica.Node, index int, vouched *vouchedMark) (d *batcher, err error) {
	d = &batcher{node: n, index: index, vouched: vouched, trickle: newTrickleMeter(), wake: make(chan struct{}, 1), storing: make(chan struct{}, maxStoring), sent: map[protocol.Hash]*batch{}}
	d.storingFull = make(chan struct{}, maxStoringFull)
	d.shard, err = replica.Follow(n, replica.Setup[*intake.Shard, []intake.Answered]{
		Name: fmt.Sprintf("shard-%d", index),
		Build: func(records machine.Records) *intake.Shard {
			return intake.NewShard(n.Net(), index, records).TakePreparedFrom(d.shelf.take)
		},
		Emit: d.emit,
		Context: func(ctx context.Context) context.Context {
			return replica.WithNearby(shardrouter.About(ctx, index), d.askHolder)
		},
	})
	if err != nil {
		return nil, err
	}
	n.Attester.Publishes(protocol.Answers, index, d.shard.Records())
	n.Go(d.run)
	return d, nil
}

// add puts checked rows in a batch, and says where they start in it.
func (d *batcher) add(configVersion uint32, p *intake.Packed) (b *batch, first int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, other := range d.filling {
		if other.configVersion == configVersion {
			b = other
		}
	}
	if b == nil || b.size+p.Size() > intake.MaxBatch {
		b = &batch{configVersion: configVersion, stored: make(chan struct{}), ordered: make(chan struct{}), done: make(chan struct{})}
		if now := d.now.Load(); now != nil {
			b.came = *now
		}
		d.filling = append(d.filling, b)
	}
	first = b.rows
	b.packed.Join(p)
	b.rows += p.Len()
	d.underWay.Add(int64(p.Len()))
	b.size += p.Size()
	select {
	case d.wake <- struct{}{}:
	default:
	}
	return b, first
}

func (d *batcher) run(ctx context.Context) error {
	for {
		room := d.awaitRoom(ctx)
		b, more := d.next(ctx)
		if b == nil {
			return nil
		}
		go func() {
			defer close(b.done)
			defer d.underWay.Add(-int64(b.rows))
			if t := d.lease.Load(); t == nil {
				<-room
			} else if err := d.carry(t.ctx, b, room); err != nil && !errors.Is(err, context.Canceled) {
				d.node.Fatal(fmt.Errorf("storing a batch: %w", err))
			}
		}()
		if !more {
			d.gather(ctx, fullRows, d.interval())
		}
	}
}

// awaitRoom takes a token for the next batch, and returns where. It is nil if ctx has ended.
func (d *batcher) awaitRoom(ctx context.Context) chan struct{} {
	for {
		var spare chan struct{}
		if d.waitingRows() >= fullRows {
			spare = d.storingFull
		}
		select {
		case d.storing <- struct{}{}:
			return d.storing
		case spare <- struct{}{}:
			return spare
		case <-d.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// gather waits for some time, or until so many rows are waiting.
func (d *batcher) gather(ctx context.Context, enough int, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	d.awaitRows(ctx, enough)
}

// interval gives this origin its part of the batches that the log can take.
func (d *batcher) interval() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	streams := 0
	for _, last := range d.active {
		if time.Since(last) < activeFor {
			streams += d.node.Net().Shards
		}
	}
	least := batchInterval
	if !d.trickle.trickling(d.node.Now()) {
		least = d.node.Orderer.BatchPeriod() * 3 / 4 // A shorter wait here would only be a longer one in the log.
	}
	return min(max(least, time.Duration(streams)*time.Second/batchesPerSecond), activeFor)
}

// next waits for a batch that is ready to leave, and says whether another waits behind.
func (d *batcher) next(ctx context.Context) (b *batch, more bool) {
	rows := d.awaitRows(ctx, 1)
	if delay := d.trickle.delay(rows, d.node.Net(), d.node.Now()); delay > 0 {
		d.gather(ctx, worthwhileRows, delay)
	}
	if ctx.Err() != nil {
		return nil, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	b = d.filling[0]
	d.filling = slices.Delete(d.filling, 0, 1)
	return b, len(d.filling) > 0
}

func (d *batcher) waitingRows() (rows int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range d.filling {
		rows += b.rows
	}
	return rows
}

// awaitRows returns how many rows are waiting, once that is enough or ctx has ended.
func (d *batcher) awaitRows(ctx context.Context, enough int) int {
	for {
		if rows := d.waitingRows(); rows >= enough || ctx.Err() != nil {
			return rows
		}
		select {
		case <-d.wake:
		case <-ctx.Done():
		}
	}
}

// carry takes one batch all the way. It gives back its token to the room once the batch is stored.
func (d *batcher) carry(ctx context.Context, b *batch, room <-chan struct{}) error {
	n := d.node
	b.ended[stageSent] = time.Now()
	b.cycle = d.closed.Load() + 1
	ctx, b.giveUp = context.WithCancel(ctx)
	defer b.giveUp()
	header := intake.Header{Shard: d.index, Origin: n.ID.Index(), Nonce: rand.Uint64(), Cycle: b.cycle, ConfigVersion: b.configVersion, Came: b.came}
	data := b.packed.Encode(&header)
	hash := sha256.Sum256(data)
	d.mu.Lock()
	d.sent[hash] = b
	d.races.begin(hash)
	b.packed = intake.Packed{}
	d.mu.Unlock()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.sent, hash)
		d.races.end(hash)
	}()

	claim := intake.StoredClaim(d.index, b.cycle, hash)
	// A short batch holds up no vote, and a stream would cost it twice the processor time and the delay.
	lane := transport.Bulk
	if len(data) <= transport.ShortMessage {
		lane = transport.Urgent
	}
	send := func(to []protocol.NodeID) {
		for _, id := range to {
			if id == n.ID {
				n.Attester.Say(claim, id)
			} else {
				n.Links.Send(int(id), lane, replica.TopicBatch, data)
			}
		}
	}
	send(n.Peers(protocol.Council))
	if err := d.vouched.raise(b.cycle - 1); err != nil {
		return err
	}
	if err := n.Fetcher.Blobs.PutHashed(hash, data); err != nil {
		return err
	}
	for d.bequeath(ctx, data) != nil {
		if err := idle.For(ctx, replica.RetryInterval); err != nil {
			<-room
			return err
		}
	}
	n.Attester.Vouch(claim, n.ID)
	// The peers are checking it meanwhile.
	if prepared, err := intake.Prepare(n.Net(), data); err == nil && d.shelf.put(hash, prepared, len(data), n.Net().Shards) {
		prepared.Foresee(d.closed.Load() + 1)
	}
	stored, err := n.Attester.AwaitQuorum(ctx, claim, resendAfter, send)
	<-room
	if err != nil {
		return err
	}
	b.ended[stageStored] = time.Now()
	close(b.stored)

	submit := func() {
		if stored.Epoch < n.Net().Epoch() {
			// A batch verifier may have lost its batcher since, and then another must be found.
			if again, err := n.Attester.AwaitQuorum(ctx, claim, replica.RetryInterval, send); err == nil {
				stored = again
			}
		}
		_ = n.Orderer.Submit(machine.Entry{Attestation: stored}) // if the pool is full, the next turn tries again
	}
	err = apiserver.Insist(ctx, submit, func(ctx context.Context) error {
		select {
		case <-b.ordered:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if err == nil && b.answered.Answers != nil {
		b.ended[stageApplied] = time.Now()
		b.attestation, err = n.Attester.Attest(ctx, b.answered.Claim, 2*replica.RetryInterval)
		b.ended[stageSigned] = time.Now()
	}
	return err
}

// emit sends this authority's share of each acknowledgement to where the members wait.
func (d *batcher) emit(shard *intake.Shard, answered []intake.Answered, restored bool) {
	closed := shard.Open() - 1
	d.closed.Store(closed)
	d.now.Store(new(shard.Now()))
	d.fill.Store(new(shard.Fill()))
	d.limitReached.Store(shard.LimitReached())
	for origin := range d.noOpRowsLeft {
		d.noOpRowsLeft[origin].Store(shard.NoOpRowsLeft(origin))
	}
	d.emitted.Store(true)
	for _, a := range answered {
		if d.lease.Load() != nil {
			d.node.Attester.Say(a.Claim, protocol.Council.Node(a.Origin))
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, a := range answered {
		d.active[a.Origin] = time.Now()
		d.trickle.ordered(len(a.Answers), d.node.Now())
		if d.node.Config.Worker != 0 && len(d.taken) < maxTaken {
			d.taken = append(d.taken, a.Batch)
		}
		if a.Origin != d.node.ID.Index() {
			d.races.lose(a)
		}
		if b := d.sent[a.Batch]; b != nil {
			b.answered = a
			b.height = d.shard.Applied()
			b.overtaken = d.races.overtaken(shard, a, d.node.Fetcher.Blobs.Get)
			close(b.ordered)
			delete(d.sent, a.Batch)
		}
	}
	for hash, b := range d.sent {
		if restored && shard.Answered(hash) || intake.Lapsed(shard.Network(), b.cycle, closed) {
			b.giveUp() // Its members are told to try again.
			delete(d.sent, hash)
		}
	}
}
