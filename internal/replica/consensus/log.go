// Package consensus is a Byzantine-tolerant log of opaque entries for a group of fixed size,
// whose validators change by handovers that the log itself orders (periods.go).
//
// The consensus is CometBFT's consensus.State, unchanged. This package gives it a
// network, a block store, a signer and timers, and only orders: state machines
// follow behind with [Log.Read].
//
// Three kinds of goroutine meet here. Link readers decode and check messages
// (wire.go). One driver holds them until the consensus can use them, repairs losses
// and fetches decided blocks (driver.go, repair.go, fetch.go, backfill.go). CometBFT's own
// goroutine votes, and calls back into engine.go, signer.go and wal.go. The driver
// may wait for the consensus, but the consensus never waits for the driver.
package consensus

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

const (
	// MaxEntry is the size of the largest entry, in bytes.
	MaxEntry = 1 << 20
	// MaxMessage is the size of the largest message that a Network must carry.
	MaxMessage = maxBlock + 1<<16

	maxBlock = 3 << 20
	// Every entry of a block has to be checked, however short it is.
	maxEntries = 2048
	// Longer messages take the bulk lane, so that votes do not queue behind them.
	maxPromptMessage = 128 << 10
)

var (
	// ErrBusy means that the pool is full. Try again later.
	ErrBusy = errors.New("consensus: too many entries are waiting")
	// ErrRefused means that an entry is too long, or that Admit turned it down.
	ErrRefused = errors.New("consensus: entry refused")
	// ErrClosed means that the log was closed.
	ErrClosed = errors.New("consensus: log closed")
)

// PrunedError means that a block is no longer kept here.
type PrunedError struct {
	Base uint64 // From this height on, the log is unbroken.
}

func (e PrunedError) Error() string {
	return fmt.Sprintf("consensus: blocks below height %d were pruned", e.Base)
}

// Network carries messages between the nodes, which it names by their index in
// Config.Validators. It is authenticated, keeps order within a lane, may lose
// messages when a link is down or full, and never blocks but in Call.
//
// An index always stands for its latest known holder. One more, after the last, is for the outgoing
// validator: a retired validator whose period has blocks left to decide. It is sent all that the
// others are, and its signatures count for those blocks, but its word counts for nothing.
type Network interface {
	// Send queues msg, which nobody modifies afterwards.
	Send(to int, bulk bool, msg []byte)
	// Call gives the request to the peer's [Log.Serve], and waits for the reply. It reports each
	// 32 KiB or so that arrives. It must end, in time, even if the peer never answers.
	Call(ctx context.Context, to int, request []byte, progress func()) ([]byte, error)
	// Alive reports whether the peer was heard from lately. It should turn false
	// as soon as the peer's connection closes.
	Alive(peer int) bool
}

// Config describes one node of a group.
type Config struct {
	Dir        string              // A directory for this log alone.
	Chain      string              // Names the group in every signature.
	Self       int                 // This node's index in Validators.
	Validators []ed25519.PublicKey // The whole group, as it began.
	Key        crypto.Signer       // Its Ed25519 key, which votes in the periods that list it.
	Net        Network
	// Founding says that the group is new, so that this node has forgotten nothing if it has no log. It must be set for one start only.
	Founding bool

	// Admit checks an entry, and must be safe for concurrent use. Entries with one
	// key mean the same, though their bytes may differ. Urgent ones go first. It gives the
	// key even of an entry that it turns down. Call Sweep when it has become stricter.
	Admit func(entry []byte) (key [32]byte, urgent, ok bool)
	// Vet, if set, decides about an admitted entry that a peer forwards. It calls take, at once or later, to put
	// the entry in the pool. Unlike Admit it is asked only once, and its answer may change with time.
	Vet func(from int, entry []byte, take func())
	// SignedIn, if set, reports whether an admitted entry holds in an epoch. This node proposes no other.
	SignedIn func(epoch uint32, entry []byte) bool
	// Closes, if set, picks out entries that go at the end of their block.
	Closes func(entry []byte) bool
	// Closed, if set, is given each such entry as it is ordered, before the next block can begin. It must not wait.
	Closed func(entry []byte)
	// Slow, if set, reports whether a node, which may be this one, is to lose its turns (passover.go).
	Slow func(node int) bool
	// Synced, if set, is told how long each vote took to sign and sync.
	Synced func(took time.Duration)
	// Backed, if set, is told how long a quorum took to prevote for each new block of this node's.
	Backed func(took time.Duration)
	// CanWait, if set, picks out entries that need not begin a block at once while blocks are following each other closely.
	CanWait func(entry []byte) bool
	// Withheld, if set, picks out those of this node's entries that must not be sent to its peers yet. It must not call the log.
	Withheld func(entry []byte) bool
	// IsBatch, if set, picks out those entries that can wait, but wait less while the hosts are not busy (tempo.go).
	IsBatch func(entry []byte) bool
	// Distance gives the round trip to a quorum, if IsBatch is set.
	Distance func() time.Duration
	// Handover, if set, reports whether an entry begins this epoch, and who then validates.
	// It is asked about an epoch only after it has said yes for the one before. All
	// nodes must get the same answer, and it must be safe for concurrent use.
	Handover func(epoch uint32, entry []byte) (validators []ed25519.PublicKey, ok bool)
	// Premature, if set, keeps this node from voting for a block that begins with an entry, for now. Handover is not asked about it then.
	Premature func(entry []byte) bool
	// Retired, if set, reports whether a key is known to have lost its place, even
	// by a handover that this node has not found in the log.
	Retired func(node int, key ed25519.PublicKey) bool
	// Heirs, if set, returns the keys that are known to have had a node's place after this one, and that may vote for it (standin.go).
	Heirs func(node int, key ed25519.PublicKey) []ed25519.PublicKey
	// VotedTwice, if set, is told of a peer that has cast two votes at one step. The proof has, for each, the length of what was signed, that, and the signature.
	VotedTwice func(node int, height uint64, proof []byte)
	// Replacing, if set, reports whether a member's messages may be those of a retired key, for which [Log.Replaced] is yet
	// to be called. That member's word counts for nothing meanwhile.
	Replacing func(node int) bool
	// MaxBacklog, unless zero, replaces the number of bytes that may wait for readers. See [Log.Applied].
	MaxBacklog int64
	// WasteAllowance, unless zero, replaces the number of bytes that a maker may waste. See [Log.Blame].
	WasteAllowance int64
	// Fatal reports a failed write or sync, a dead consensus or a broken invariant.
	// It is called once at most, and should end the process, not call Close.
	Fatal func(error)
	Log   *slog.Logger
}

// Block is what was decided at one height. A faulty proposer can put anything in
// it, and an entry may be ordered more than once, so readers check for themselves.
// It may be empty. Its bytes are shared, and must not be modified.
type Block struct {
	Height uint64
	// Epoch is the number of handovers in the blocks before it.
	Epoch uint32
	// Maker is the index of the validator that chose and signed the entries, or NoMaker.
	Maker   int
	Entries [][]byte
}

// Status is a node's view of its group.
type Status struct {
	Height   uint64 // See [Log.Height].
	Base     uint64 // From this height on, the log is unbroken.
	Round    int    // The round in which the next block is being decided.
	Proposer int    // Who proposes in that round.
	Voting   bool   // Or ready to, as soon as its group needs it (recall.go).
}

// Log is one node's copy of the log. Its methods are safe for concurrent use.
type Log struct {
	cfg    Config
	chain  *chain
	store  *store
	signer *signer
	pool   *pool
	peers  []link

	timeouts *timeouts
	wastes   wastes

	inbox     chan message
	nudge     chan struct{} // Tells the driver to look at the fields below.
	view      atomic.Pointer[view]
	full      atomic.Bool // See Applied.
	mayVote   atomic.Bool
	abstains  atomic.Bool
	damagedAt atomic.Uint64 // A height that failed its checksum, or zero.
	wishes    wishes
	keptFrom  atomic.Uint64 // From this height on, an honest peer is known to have the blocks.
	caughtUp  chan struct{}

	heardVotes heardVotes
	recalled   atomic.Pointer[[]recalledVote]
	standingBy atomic.Bool // See recall.go.
	standsIn   atomic.Bool // See standin.go.

	empty          atomic.Bool // See guard.go.
	joined         atomic.Bool // See Joined.
	forkedAt       uint64      // Unless zero, a height at which a quorum has another block. It is the driver's.
	fork, obstacle concern     // See Trouble.

	ctx      context.Context
	stop     context.CancelCauseFunc
	stopped  chan struct{}
	failOnce sync.Once
	close    func() error
}

// link is what goroutines other than the driver need to know about a peer.
type link struct {
	queued    atomic.Int64  // The weight of its messages in the inbox.
	following atomic.Bool   // It says that it does not vote, so it will not propose.
	tenure    atomic.Uint32 // How often Replaced has been called for it.

	owesSince atomic.Pointer[time.Time] // See overdue.go. It is nil while the peer keeps up.

	excusedUpTo atomic.Uint64 // The last height at which it is not reported for voting twice.
}

// Open starts a node. It follows the group, and signs nothing until StartVoting.
func Open(cfg Config) (*Log, error) {
	if _, ok := cfg.Key.Public().(ed25519.PublicKey); !ok || cfg.Self < 0 || cfg.Self >= len(cfg.Validators) {
		return nil, errors.New("consensus: a node needs an Ed25519 key, and a place in the group")
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Vet == nil {
		cfg.Vet = func(_ int, _ []byte, take func()) { take() }
	}
	if cfg.Replacing == nil {
		cfg.Replacing = func(int) bool { return false }
	}
	if cfg.Slow == nil {
		cfg.Slow = func(int) bool { return false }
	}
	chain, err := newChain(cfg.Chain, cfg.Validators)
	if err != nil {
		return nil, fmt.Errorf("consensus: %w", err)
	}
	if cfg.Heirs != nil {
		chain.heirs = cfg.Heirs
	}
	blocks := filepath.Join(cfg.Dir, "blocks")
	if err := errors.Join(vfs.MkdirAll(blocks, 0o700), vfs.MkdirAll(filepath.Join(cfg.Dir, "terms"), 0o700)); err != nil {
		return nil, fmt.Errorf("consensus: %w", err)
	}
	if err := noteEmptyFolder(cfg); err != nil {
		return nil, fmt.Errorf("consensus: %w", err)
	}
	signer, err := openSigner(filepath.Join(cfg.Dir, signerFile), chain, cfg.Key, cfg.Log)
	if err != nil {
		return nil, fmt.Errorf("consensus: opening the signer's state: %w", err)
	}
	n := chain.size + 1 // With the outgoing validator.
	l := &Log{
		cfg: cfg, chain: chain, signer: signer,
		pool:     newPool(cfg.Self, n),
		peers:    make([]link, n),
		timeouts: newTimeouts(chain.size, chain.faults),
		wastes:   wastes{byMaker: make([]waste, chain.size)},
		inbox:    make(chan message, n*maxPeerWeight/messageWeight),
		nudge:    make(chan struct{}, 1),
		wishes:   wishes{until: map[uint64]time.Time{}},
		caughtUp: make(chan struct{}),
		stopped:  make(chan struct{}),
	}
	l.heardVotes.byMember = map[int][]*types.Vote{}
	l.recalled.Store(new([]recalledVote))
	l.pool.canWait = cfg.CanWait
	l.pool.withheld = cfg.Withheld
	l.pool.isBatch = cfg.IsBatch
	l.ctx, l.stop = context.WithCancelCause(context.Background())
	l.close = sync.OnceValue(func() error {
		l.stop(ErrClosed)
		<-l.stopped
		return errors.Join(l.store.close(), signer.close())
	})
	if err := l.load(blocks); err != nil {
		l.stop(ErrClosed)
		return nil, errors.Join(fmt.Errorf("consensus: %w", err), signer.close())
	}
	go newDriver(l).run()
	return l, nil
}

// load opens the block store, and takes the periods. Those that have files come first, since they prove the blocks behind
// any damage. The blocks then give the others.
func (l *Log) load(blocks string) (err error) {
	if err := errors.Join(disk.SyncDir(l.cfg.Dir), disk.SyncDir(filepath.Dir(l.cfg.Dir))); err != nil {
		return err
	}
	l.store = &store{}
	if err := l.loadPeriods(); err != nil {
		return fmt.Errorf("loading the periods: %w", err)
	}
	l.store, err = openStore(blocks, l.proves, l.cfg.Log)
	if err != nil {
		return fmt.Errorf("opening the block store: %w", err)
	}
	if err := l.store.checkFormat(); err != nil {
		return errors.Join(err, l.store.close())
	}
	if err := l.loadPeriods(); err != nil {
		return errors.Join(fmt.Errorf("loading the periods: %w", err), l.store.close())
	}
	if err := errors.Join(l.loadEmpty(), l.loadFork()); err != nil {
		return errors.Join(err, l.store.close())
	}
	return nil
}

// Receive takes a message from a peer, and owns msg afterwards. It drops whatever
// is malformed or over that peer's share of the queue.
func (l *Log) Receive(from int, msg []byte) {
	if from < 0 || from >= len(l.peers) || from == l.cfg.Self || l.ctx.Err() != nil {
		return
	}
	tenure := l.peers[from].tenure.Load()
	body, err := l.chain.decode(msg)
	if err != nil {
		l.cfg.Log.Debug("dropped a bad message", "peer", from, "err", err)
		return
	}
	switch body := body.(type) {
	case forwarded:
		for _, entry := range body {
			key, urgent, ok := l.cfg.Admit(entry)
			if ok && !l.pool.knows(key) {
				l.cfg.Vet(from, entry, func() { l.pool.add(from, key, urgent, entry, false) })
			}
		}
	default:
		if p, ok := body.(proposed); ok && from == l.chain.proposer(p.proposal.Height, p.proposal.Round) {
			l.timeouts.proposalArrived(from, p.proposal.Height, p.proposal.Round)
		}
		m := message{from: from, tenure: tenure, weight: int64(len(msg)) + messageWeight, body: body}
		if l.peers[from].queued.Add(m.weight) > maxPeerWeight {
			l.peers[from].queued.Add(-m.weight)
			return
		}
		l.inbox <- m // There is room for every peer's whole share.
	}
}

// Replaced says that a peer's place has gone to another key, and that the old key's messages have stopped coming from there.
// Whatever rests on that peer's word alone is forgotten. Its votes and proposals prove themselves, and are kept.
func (l *Log) Replaced(peer int) {
	l.peers[peer].tenure.Add(1)
	signal(l.nudge)
}

// Submit offers an entry for ordering, and owns it afterwards. With forward it goes
// to the peers at once; without, only if it is still waiting a moment later, which
// suits entries that every node builds for itself. The pool is not durable, so
// submit again until the entry has had its effect.
func (l *Log) Submit(entry []byte, forward bool) error { return l.submit(entry, forward, forward) }

// Overheard is Submit for an entry that a peer is about to forward, so that this node need not do so for a good while.
// A Byzantine peer chooses how many of those there are, so they leave most of this node's share of the pool to its own.
func (l *Log) Overheard(entry []byte) error {
	if l.pool.ownWeight() > maxShare/4 {
		return ErrBusy
	}
	return l.submit(entry, false, true)
}

func (l *Log) submit(entry []byte, forward, sent bool) error {
	if l.ctx.Err() != nil {
		return context.Cause(l.ctx)
	}
	if len(entry) > MaxEntry {
		return ErrRefused
	}
	key, urgent, ok := l.cfg.Admit(entry)
	if !ok {
		return ErrRefused
	}
	added, full := l.pool.add(l.cfg.Self, key, urgent, entry, sent)
	if full {
		return ErrBusy
	}
	if added {
		signal(l.nudge)
	}
	if added && forward {
		l.broadcast(frame(kindEntries, entry))
	}
	return nil
}

// Resubmit is Submit, without forward, for an entry that was ordered to no effect.
// Submit would take it for a late copy, and drop it for about a second.
func (l *Log) Resubmit(entry []byte) error {
	if key, _, ok := l.cfg.Admit(entry); ok {
		l.pool.forget(key)
	}
	return l.Submit(entry, false)
}

// Requeue says that the entry with this key was ordered a moment ago, and passed over. If it had been
// waiting here it waits again. Otherwise a proposer could keep any entry out, by ordering it behind a bad one.
func (l *Log) Requeue(key [32]byte) { l.pool.requeue(key) }

// Withdraw says that an entry with this key has had its effect, and drops any that is waiting. A state machine that is behind
// submits what the log has long since ordered. Peers turn that down, so it would stay in all of this node's proposals.
func (l *Log) Withdraw(key [32]byte) { l.pool.withdraw(key) }

// Sweep drops the waiting entries that Admit now turns down.
func (l *Log) Sweep() {
	for _, entry := range l.pool.all() {
		if key, _, ok := l.cfg.Admit(entry); !ok {
			l.pool.discard(key, entry)
		}
	}
}

// Hold keeps this node from beginning a block, or lets it again. It still takes
// part in one that a peer begins. The caller must not hold it for long.
func (l *Log) Hold(held bool) { l.pool.hold(held) }

// UrgentOnlyFrom has this node propose only urgent entries from a time on, or all again if that is zero. The others stay in the pool.
// It still votes for whatever a peer proposes.
func (l *Log) UrgentOnlyFrom(t time.Time) { l.pool.setUrgentFrom(t) }

// Proposed returns the height of the last block that is decided, or whose proposal this node has seen.
// If there is no such proposal but entries are waiting, one may be on its way, and imminent is true.
func (l *Log) Proposed() (height uint64, imminent bool) {
	v := l.view.Load()
	height = l.Height()
	if v != nil && v.proposal != nil && uint64(v.height) > height {
		return uint64(v.height), false
	}
	return height, !l.pool.empty()
}

// Read waits until the block at a height is decided and synced here. Heights start at 1. A block that is
// no longer kept gives a [PrunedError]. So does a damaged one, unless an honest peer still has it.
func (l *Log) Read(ctx context.Context, height uint64) (Block, error) {
	for l.ctx.Err() == nil {
		changed := l.store.changes()
		var again <-chan time.Time
		switch block, err := l.store.block(height); {
		case errors.Is(err, errNotYet):
		case errors.Is(err, errDamaged):
			l.reportDamage(height)
			again = time.After(tickEvery)
		case !errors.Is(err, errMissing):
			return l.withPresentMaker(block), err
		case height < l.keptFrom.Load():
			return Block{}, PrunedError{Base: l.Status().Base}
		default:
			again = time.After(tickEvery)
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
			return Block{}, ctx.Err()
		case <-l.ctx.Done():
		}
	}
	return Block{}, context.Cause(l.ctx)
}

// Height is the last block that has been synced here. It never falls, since this
// node may have answered by a block that is later found damaged.
func (l *Log) Height() uint64 { return l.store.highest() }

// Short reports whether the log has lost its last blocks since Open, and is not back at its Height yet.
func (l *Log) Short() bool { return l.store.short.Load() }

// top is the last block that is here now.
func (l *Log) top() uint64 {
	_, height := l.store.span()
	return height
}

// Prune lets the log forget blocks below a height. It drops whole segments, and
// never the last block.
func (l *Log) Prune(below uint64) {
	if err := l.store.prune(below); err != nil {
		l.fail(fmt.Errorf("pruning: %w", err))
	}
}

// CaughtUp is the signing guard. It waits until enough peers to make a quorum with
// this node have each reported, since Open, a height that this node has reached.
// No more of them may be empty than could be Byzantine (guard.go). It returns the height reached.
func (l *Log) CaughtUp(ctx context.Context) (uint64, error) {
	select {
	case <-l.caughtUp:
		return l.Height(), nil
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-l.ctx.Done():
		return 0, context.Cause(l.ctx)
	}
}

// StartVoting lets this node propose and vote. Call it after CaughtUp.
func (l *Log) StartVoting() {
	l.mayVote.Store(true)
	signal(l.nudge)
}

// Status reports where this node stands.
func (l *Log) Status() Status {
	base, top := l.store.span()
	s := Status{Base: base, Height: l.Height(), Voting: l.standingBy.Load() && !l.abstains.Load() && !l.full.Load()}
	if v := l.view.Load(); v != nil {
		s.Voting = true
		if uint64(v.height) == top+1 {
			s.Round = int(v.round)
		}
	}
	s.Proposer = l.chain.proposer(int64(top+1), int32(s.Round))
	return s
}

// Close stops the node. Waiting calls return [ErrClosed].
func (l *Log) Close() error { return l.close() }

// fail stops the node, so that it signs nothing more even if Fatal returns.
func (l *Log) fail(err error) {
	l.failOnce.Do(func() {
		if l.ctx.Err() != nil {
			return
		}
		err = fmt.Errorf("consensus: %w", err)
		l.cfg.Fatal(err)
		l.stop(err)
	})
}

func (l *Log) reportDamage(height uint64) {
	l.damagedAt.Store(height)
	signal(l.nudge)
}

// purge takes the entries of a decided block out of the pool.
func (l *Log) purge(entries [][]byte) {
	if l.cfg.IsBatch != nil {
		l.pool.tempo.decided(l.cfg.Distance())
	}
	for _, entry := range entries {
		// A forged entry must not be able to push out the real one with its key. Nor may
		// a block full of them hold up the consensus: the rest can be ordered again.
		key, _, ok := l.cfg.Admit(entry)
		if !ok {
			l.pool.discard(key, entry) // It was good when it came.
			return
		}
		l.pool.ordered(key)
		if l.cfg.Closed != nil && l.cfg.Closes(entry) {
			l.cfg.Closed(entry)
		}
	}
}

// transferTime is how much longer to wait before a long message is sent again, since the first copy may
// still be on its way. It allows for 2 Mbit/s.
func transferTime(bytes int) time.Duration {
	return time.Duration(max(0, bytes-maxPromptMessage)) * 4 * time.Microsecond
}

func (l *Log) send(to int, msg []byte) {
	l.cfg.Net.Send(to, len(msg) > maxPromptMessage, msg)
}

func (l *Log) broadcast(msg []byte) {
	for to := range l.peers {
		if to != l.cfg.Self {
			l.send(to, msg)
		}
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
