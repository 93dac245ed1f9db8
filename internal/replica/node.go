// Package replica is the building block that the council and both ledgers share:
// one node of a Byzantine-tolerant log that feeds pure state machines.
//
//   - A [Follower] runs a state machine behind the log, and takes and restores its checkpoints.
//   - What a state machine decides, the node signs, and a quorum of shares is an attestation.
//   - An [Inbox] gathers another group's attestations, and has the log order them.
//   - Bulk travels beside the log, as blobs named by their hash.
//
// Any message may be lost. Whoever needs something asks again until it has it,
// and whoever is asked answers from its records, so a restart needs no special care.
//
// A node cannot tell that its disk is old. After every start it therefore neither
// votes, signs nor answers until it has caught up with its peers.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/pace"
	"korvane.example/korvane/internal/replica/quorum"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// RetryInterval is how long a node waits before it asks for something again.
const RetryInterval = 100 * time.Millisecond

// ErrDamaged is wrapped by a fatal error that starting again will repair.
var ErrDamaged = errors.New("damage that a restart will repair")

// Options is what a process gives its node.
type Options struct {
	Config *config.Node
	Log    *slog.Logger
	// Links joins it to the other nodes. See [Connect].
	Links Network
	// Fatal ends the process. A node that cannot store what it would sign, or
	// finds an invariant broken, must not carry on half alive.
	Fatal func(error)
	// Monitor takes the node's metrics. If it is nil, nobody sees them.
	Monitor *monitor.Monitor
	// Clock tells the node the time. If it is nil, Open makes one from the host's clocks.
	Clock *steadyclock.Clock
	// CheckpointBlocks, unless zero, replaces the number of blocks between checkpoints,
	// so that a test can prune a log in seconds. A whole group must have the same.
	CheckpointBlocks uint64
}

// Connect returns the links that a node's configuration describes.
func Connect(c *config.Node, log *slog.Logger) (Network, error) {
	peers := make([]transport.Peer, protocol.Nodes)
	for id := range peers {
		peers[id] = transport.Peer{Key: c.Network.Node(protocol.NodeID(id)).LinkKey, Address: c.Dials(protocol.NodeID(id))}
		if c.Worker != 0 && id != int(c.ID) {
			peers[id].Address = "" // Its council process says whom else it needs.
		}
	}
	peers[c.ID].Key = c.Keys.Info("", "").LinkKey // It may be retired, and still have blocks to decide.
	links, err := transport.New(transport.Config{
		Self: int(c.ID), Worker: c.Worker, Peers: peers, Key: c.Keys.Link, Listen: c.PeerListen, Genesis: c.Network.ID, Log: log,
	})
	if err != nil {
		return nil, err
	}
	return newShardRouter(links, c), nil
}

// A Node is one member of a group, or one worker of an authority.
type Node struct {
	Options
	ID    protocol.NodeID
	Group protocol.Group
	Blobs *blob.Store
	// Spent, if it is set before Run, says whether a claim that no inbox gathers has already had its
	// effect.
	Spent func(protocol.Claim) bool
	// Answered, if it is set before Run, says whether an encoded ledger transaction or request has its answer.
	Answered func(row []byte) bool
	// Floor, if it is set before Run, returns the first block that state machines in other processes need.
	Floor func() uint64
	// Workers, if it is set before Run, returns the numbers of the workers that are live.
	Workers func() []int
	// Saw, if it is set before Run, is told when a cut is ordered and when a receipt has its quorum.
	Saw func(protocol.Slot)
	// Staffing, if it is set before Run, tells of an authority's workers.
	Staffing func() Staffing

	configVersion atomic.Pointer[protocol.Network] // see Net
	lock          io.Closer                        // on the data folder
	log           blockLog
	tail          *tail // the log, if this is a worker
	evidence      *evidenceFile
	proposers     proposerRecords
	coldStorage   *coldStorage
	scrubbing     sync.Mutex // held through each pause of a scrub, so that they add up
	ready         atomic.Bool
	hold          hold
	pace          pace.Meter
	bulk          bulkFetches

	lag          lagMeter
	councilReady atomic.Bool   // at a worker, what its council process last said of itself
	settledCycle func() uint64 // nil at a worker

	registrar *registrar
	retired   atomic.Bool // its seat has gone to other keys

	// These are fixed before Run.
	followers map[string]*checkpoints
	inboxes   map[protocol.Slot]*Inbox          // by stream, with Number 0
	records   map[protocol.Slot]machine.Records // where each of our own streams is published
	tasks     []func(context.Context) error

	mu      sync.Mutex
	tally   quorum.Tally
	waiting map[protocol.Claim]chan struct{}
}

// Open opens the node's data folder. Add followers and inboxes, then call Run.
func Open(o Options) (*Node, error) {
	c := o.Config
	if o.Monitor == nil {
		o.Monitor = monitor.New()
	}
	if o.Clock == nil {
		o.Clock = steadyclock.New(steadyclock.Source(steadyclock.Host).Shifted(c.ClockOffset))
	}
	n := &Node{
		Options: o, ID: c.ID, Group: c.ID.Group(),
		followers: map[string]*checkpoints{}, inboxes: map[protocol.Slot]*Inbox{},
		records: map[protocol.Slot]machine.Records{}, waiting: map[protocol.Claim]chan struct{}{},
	}
	var err error
	if n.lock, err = lockDataFolder(c); err != nil {
		return nil, err
	}
	n.coldStorage = newColdStorage(cmp.Or(c.ArchiveDir, filepath.Join(c.DataDir, "archive")))
	n.Go(n.keepColdStorage)
	n.evidence = openEvidence(filepath.Join(c.DataDir, "evidence"), n.Net())
	if n.Blobs, err = blob.Open(filepath.Join(c.DataDir, "blobs")); err != nil {
		return nil, err
	}
	n.registrar = newRegistrar(n)
	if c.Worker != 0 {
		n.tail = newTail(n)
		n.log = n.tail
	} else if err := n.openLog(); err != nil {
		return nil, err
	}

	n.Go(n.measureLag)
	n.Links.Handle(TopicProgress, n.FromPeers(func(peer int, msg []byte) { n.lag.hear(peer, msg, time.Now()) }))
	n.Links.Handle(TopicShare, n.onShare)
	n.Links.Handle(TopicWant, n.onWant)
	n.Links.Serve(TopicItems, n.serveItems)
	n.Links.Serve(TopicChunk, n.serveChunk)
	n.Links.Serve(TopicBlobs, n.ForPeers(n.serveBlobs))
	n.Links.Serve(TopicOwnBlobs, n.ForOwn(n.serveOwnBlobs))
	n.Links.Serve(TopicOffers, n.ForPeers(n.serveOffers))
	n.Links.Serve(TopicCheckpoint, n.ForPeers(n.serveCheckpoint))
	return n, nil
}

func (n *Node) openLog() error {
	c := n.Config
	log, err := consensus.Open(consensus.Config{
		Dir: filepath.Join(c.DataDir, "log"), Chain: fmt.Sprintf("%s-%x", n.Group, n.Net().ID[:16]),
		Self: n.ID.Index(), Validators: n.validators(0), Handover: n.registrar.handover, Retired: n.registrar.retiredKey,
		Key: c.Keys.Vote, Net: logLinks{n},
		Admit:    func(entry []byte) ([32]byte, bool, bool) { return machine.Admit(n.Net(), n.Group, entry) },
		SignedIn: func(epoch uint32, entry []byte) bool { return machine.SignedIn(n.Net(), epoch, entry) },
		Closes:   machine.IsCut, Vet: n.vet, Fatal: n.Fatal, Log: n.Log,
	})
	if err != nil {
		return err
	}
	n.log, n.registrar.consensusLog = log, log
	n.Links.Handle(TopicLog, logLinks{n}.hear(log))
	n.Links.Serve(TopicLog, logLinks{n}.serve(log))
	n.Links.Serve(TopicTail, n.ForOwn(n.serveTail))
	n.Links.Handle(TopicSubmit, n.FromOwn(func(entry []byte) { _ = log.Submit(entry, true) })) // the worker tries again
	return nil
}

// Net returns the latest configuration version that any state machine of this node has reached. A
// state machine keeps its own, and so nothing that all replicas must agree on may depend on this.
func (n *Node) Net() *protocol.Network { return cmp.Or(n.configVersion.Load(), n.Config.Network) }

// learn tells the node which configuration version one of its state machines has reached.
func (n *Node) learn(net *protocol.Network) {
	for known := n.configVersion.Load(); known == nil || known.ConfigVersion < net.ConfigVersion; known = n.configVersion.Load() {
		n.configVersion.CompareAndSwap(known, net)
	}
}

// Go adds a task that runs as long as the node does. An error from it stops the node.
func (n *Node) Go(task func(context.Context) error) { n.tasks = append(n.tasks, task) }

// Run runs the node until ctx ends or a task fails, and then the process must
// exit. Nothing is closed or flushed: since a node has to survive being killed,
// that is the only way in which it stops, and so the way that is always tested.
func (n *Node) Run(ctx context.Context) error {
	if err := n.Links.Start(); err != nil {
		return err
	}
	n.export()
	for _, task := range append(n.tasks, n.watchClock, n.catchUp) {
		go func() {
			if err := task(ctx); err != nil && ctx.Err() == nil {
				n.Fatal(err)
			}
		}()
	}
	<-ctx.Done()
	return nil
}

// catchUp is the signing guard.
func (n *Node) catchUp(ctx context.Context) error {
	started := time.Now()
	height, err := n.log.CaughtUp(ctx)
	// The log moves on while the state machines work through it, so they go round twice.
	for range 2 {
		for _, f := range n.followers {
			if err == nil {
				err = f.reach(ctx, height)
			}
		}
		height = n.log.Height()
	}
	if err != nil {
		return err
	}
	n.ready.Store(true)
	n.registrar.wake()
	n.log.StartVoting()
	n.Log.Info("caught up", "height", height, "took", time.Since(started).Round(time.Millisecond))
	return nil
}

// Ready reports whether the node has passed its signing guard and still has its seat, and so may sign
// and answer. Operators are told more than this: see [Node.Readiness].
// A worker is ready only for as long as its council process says that it is.
func (n *Node) Ready() bool {
	return n.ready.Load() && !n.retired.Load() && (n.tail == nil || n.tail.current())
}

// Now returns the time of day by this node's clock, which does not follow a jump of the host's.
func (n *Node) Now() time.Time { return n.Clock.Now() }

// Progress returns the height of the log, how much of it every state machine has applied, and who
// proposes next.
func (n *Node) Progress() (height, applied uint64, proposer protocol.NodeID) {
	status := n.log.Status()
	applied = status.Height
	for _, f := range n.followers {
		if !f.resting.Load() {
			applied = min(applied, f.applied.Load())
		}
	}
	return status.Height, applied, n.Group.Node(status.Proposer)
}

// Submit asks the log to order an entry that only this node has. It may be lost, or ordered twice:
// submit again until the state machine shows its effect.
func (n *Node) Submit(e machine.Entry) error { return n.log.Submit(e.Encode(), true) }

// vet keeps a Byzantine peer from filling the pool, and so honest proposers' blocks, with forged rows
// or with entries from the past.
func (n *Node) vet(data []byte) bool {
	e, _ := machine.ParseEntry(data)
	switch in := n.inboxes[streamOf(e.Claim.Slot)]; {
	case e.Claim.Kind == 0:
		return !n.mostlyAnswered(e) && machine.Signed(n.Net(), n.Group, e)
	case e.Claim.Kind == protocol.Moved:
		ballot, ok := machine.BallotIn(e)
		return ok && n.Net().Approves(n.Net().MotionDigest(ballot.Motion), ballot.Approval)
	case e.Claim.Kind == protocol.NewRoster:
		return n.registrar.awaits(e.Claim.Number)
	case in != nil:
		return in.welcomes(e)
	}
	return n.Spent == nil || !n.Spent(e.Claim)
}

// submitCommon is Submit for an entry that each peer puts together for itself.
func (n *Node) submitCommon(e machine.Entry) {
	if err := n.log.Submit(e.Encode(), false); err != nil {
		n.Log.Debug("the log did not take an entry", "slot", e.Claim.Slot, "err", err)
	}
	n.arrived(e.Claim.Slot)
}

// Peers returns the other nodes of a group.
func (n *Node) Peers(g protocol.Group) []protocol.NodeID {
	peers := make([]protocol.NodeID, 0, g.Size())
	for i := range g.Size() {
		if id := g.Node(i); id != n.ID {
			peers = append(peers, id)
		}
	}
	return peers
}

// FromPeers makes a handler that hears only this group, and is told the sender's place in it.
func (n *Node) FromPeers(handle func(peer int, msg []byte)) func(int, []byte) {
	return func(from int, msg []byte) {
		if id := protocol.NodeID(from); id.Group() == n.Group && id != n.ID {
			handle(id.Index(), msg)
		}
	}
}

var errNotYours = errors.New("that is not the caller's business")

// ForPeers keeps a group's books from the other groups.
func (n *Node) ForPeers(serve func(request []byte) ([]byte, error)) func(int, []byte) ([]byte, error) {
	return func(from int, request []byte) ([]byte, error) {
		if protocol.NodeID(from).Group() != n.Group {
			return nil, errNotYours
		}
		return serve(request)
	}
}

// logLinks is the log's view of the links.
type logLinks struct{ *Node }

func (l logLinks) address(peer int) int {
	if peer == l.Group.Size() {
		return outgoingValidator
	}
	return int(l.Group.Node(peer))
}

func (l logLinks) hear(log *consensus.Log) func(int, []byte) {
	fromPeers := l.FromPeers(log.Receive)
	return func(from int, msg []byte) {
		if from == outgoingValidator {
			log.Receive(l.Group.Size(), msg)
		} else {
			fromPeers(from, msg)
		}
	}
}

func (l logLinks) serve(log *consensus.Log) func(int, []byte) ([]byte, error) {
	forPeers := l.ForPeers(log.Serve)
	return func(from int, request []byte) ([]byte, error) {
		if from == outgoingValidator {
			return log.Serve(request)
		}
		return forPeers(from, request)
	}
}

func (l logLinks) Call(ctx context.Context, peer int, request []byte, progress func()) ([]byte, error) {
	return l.Links.Call(transport.WithProgress(transport.WithMaxReply(ctx, consensus.MaxMessage), progress), l.address(peer), TopicLog, request)
}

func (l logLinks) Alive(peer int) bool { return l.Links.Alive(l.address(peer)) }

func (l logLinks) Send(peer int, bulk bool, msg []byte) {
	if peer == l.Group.Size() && !l.registrar.hosting.Load() {
		return
	}
	lane := transport.Urgent
	if bulk {
		lane = transport.Bulk
	}
	l.Links.Send(l.address(peer), lane, TopicLog, msg)
}

// lockDataFolder locks the data folder, and makes sure that it is this node's.
func lockDataFolder(c *config.Node) (io.Closer, error) {
	if err := disk.MkdirAll(c.DataDir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(c.DataDir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(c.DataDir, "owner")
	format := fmt.Sprint(", in format ", diskFormat)
	owner := fmt.Sprintf("%s of genesis %x%s", c.ID, c.Network.ID, format)
	// A label that is missing or damaged says nothing, and is written afresh.
	switch found, err := readSealed(path); {
	case err != nil:
		return lock, writeSealed(path, []byte(owner))
	case !strings.HasSuffix(string(found), format):
		return nil, fmt.Errorf("%s belongs to %s, and this program reads format %d: run the version that wrote it, or give it an empty folder to rebuild from its peers", c.DataDir, found, diskFormat)
	case string(found) != owner:
		return nil, fmt.Errorf("%s belongs to %s, but this is %s: correct data_dir, or give it an empty folder", c.DataDir, found, owner)
	}
	return lock, nil
}
