package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/heads"
	"korvane.example/korvane/internal/replica/lateness"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// Options is what a process gives its node.
type Options struct {
	Config *config.Node
	Log    *slog.Logger
	// Links joins it to the other nodes.
	Links transport.Network
	// Enquire reads the announcement at another node's address, with no link. If it is nil, that is [transport.Enquire].
	Enquire func(ctx context.Context, address string) (transport.Announcement, error)
	// Fatal ends the process. A node that cannot store what it would sign, or
	// finds an invariant broken, must not carry on half alive.
	Fatal func(error)
	// Monitor takes the node's metrics. If it is nil, nobody sees them.
	Monitor *monitor.Monitor
	// Clock tells the node the time of day. If it is nil, Open makes one from the host's clocks.
	Clock *steadyclock.Clock
	// CheckpointBlocks, unless zero, replaces the number of blocks between checkpoints,
	// so that a test can prune a log in seconds. A whole group must have the same.
	CheckpointBlocks uint64
	// DraftsEveryBook has an authority net even the smallest book as it does a large one, and call for one draft after another. All seven must have the same.
	DraftsEveryBook bool
	// FundingWait, unless zero, is the longest that an authority lets a cycle wait for funding, so that a test can have outages among cycles that last for hours.
	FundingWait time.Duration
	// WasteAllowance, unless zero, replaces the number of bytes that a proposer may waste, so that a test can have days of junk ordered in seconds.
	WasteAllowance int64
}

// Self is what every part of a node knows: who the node is, its links and its clock, and whether it may sign.
type Self struct {
	Options
	ID    protocol.NodeID
	Group protocol.Group
	// Folder is set when the node is opened.
	Folder *DataFolder
	// Lateness is nil if the node has a mirror.
	Lateness *lateness.Meter

	switching atomic.Pointer[protocol.SetVersion] // see ExpectSwitch

	configVersion atomic.Pointer[protocol.Network]          // see Net
	ready         atomic.Bool                               // it has passed its signing guard
	retired       atomic.Bool                               // its seat has gone to other keys
	stalled       atomic.Bool                               // see LogStalled
	patience      atomic.Int64                              // for how long its log may now stand still
	resting       atomic.Bool                               // see Resting
	mirror        Mirror                                    // nil if it has a log of its own
	shortLog      func() bool                               // nil unless it has one
	forkedLog     func() bool                               // likewise
	compare       func(protocol.Mark) (short, differs bool) // likewise
	heads         *heads.Guard                              // likewise
	runs          atomic.Pointer[runs]                      // fixed once the node has passed its signing guard
	tasks         []func(context.Context) error             // fixed before the node runs
}

func newSelf(o Options, mirror Mirror) *Self {
	if o.Monitor == nil {
		o.Monitor = monitor.New()
	}
	if o.Clock == nil {
		o.Clock = steadyclock.New(o.Config.Host.Clocks().Shifted(o.Config.ClockOffset))
	}
	if o.Enquire == nil {
		o.Enquire = enquireFrom(o.Config)
	}
	s := &Self{Options: o, ID: o.Config.ID, Group: o.Config.ID.Group(), mirror: mirror}
	s.Links = gatedLinks{Network: o.Links, shut: s.leftBehind}
	return s
}

// Net returns the latest configuration version that any state machine of this node has reached. A
// state machine keeps its own, and so nothing that all replicas must agree on may depend on this.
func (s *Self) Net() *protocol.Network { return cmp.Or(s.configVersion.Load(), s.Config.Network) }

// LearnConfigVersion tells the node of a configuration version that a state machine has reached, or that a preview of the log has found.
// A node on an empty or an old folder has signed no readiness there, so its format is raised here, before anything is saved or signed.
func (s *Self) LearnConfigVersion(net *protocol.Network) {
	if s.Folder != nil {
		if err := s.Folder.Raise(net.ProtocolVersion()); err != nil {
			s.Fatal(err)
		}
	}
	for known := s.configVersion.Load(); known == nil || known.ConfigVersion < net.ConfigVersion; known = s.configVersion.Load() {
		s.configVersion.CompareAndSwap(known, net)
	}
}

// Go adds a task that runs as long as the node does. An error from it stops the node.
func (s *Self) Go(task func(context.Context) error) { s.tasks = append(s.tasks, task) }

// Ready reports whether the node has passed its signing guard and still has its seat, and so may sign
// and answer. Operators are told more than this: see [Health.Readiness].
// It is not ready while its log has lost its last blocks, or its history lacks its group's signed head.
// A node with a mirror is ready only for as long as its source says that it is.
func (s *Self) Ready() bool {
	_, lacks := s.Lack()
	return s.ready.Load() && !lacks && !s.retired.Load() && (s.shortLog == nil || !s.shortLog()) && (s.mirror == nil || s.mirror.Current())
}

// Resting reports whether no cut-off is near, every cycle is settled, and no link has lately come or gone.
// A message is then unlikely to have been lost, and nothing urgent waits for one, so the node repeats itself less often.
func (s *Self) Resting() bool { return s.resting.Load() }

// LogStalled reports whether the node's log has entries to order or hears no quorum, and has ordered none for [ShortestOutage].
func (s *Self) LogStalled() bool { return s.stalled.Load() }

// Now returns the time of day by this node's clock, which does not follow a jump of the host's.
func (s *Self) Now() time.Time { return s.Clock.Now() }

// Peers returns the other nodes of a group.
func (s *Self) Peers(g protocol.Group) []protocol.NodeID {
	peers := make([]protocol.NodeID, 0, g.Size())
	for i := range g.Size() {
		if id := g.Node(i); id != s.ID {
			peers = append(peers, id)
		}
	}
	return peers
}

// FromPeers makes a handler that hears only this group, and is told the sender's place in it.
func (s *Self) FromPeers(handle func(peer int, msg []byte)) func(int, []byte) {
	return func(from int, msg []byte) {
		if id := protocol.NodeID(from); id.Group() == s.Group && id != s.ID {
			handle(id.Index(), msg)
		}
	}
}

var errNotYours = errors.New("that is not the caller's business")

// ForPeers keeps a group's books from the other groups.
func (s *Self) ForPeers(serve func(request []byte) ([]byte, error)) func(int, []byte) ([]byte, error) {
	return func(from int, request []byte) ([]byte, error) {
		if protocol.NodeID(from).Group() != s.Group {
			return nil, errNotYours
		}
		return serve(request)
	}
}

// FromOwn makes a handler that hears only the other processes of this node.
func (s *Self) FromOwn(handle func(msg []byte)) func(int, []byte) {
	return func(from int, msg []byte) {
		if from == int(s.ID) {
			handle(msg)
		}
	}
}

// ForOwn makes a server that answers only the other processes of this node.
func (s *Self) ForOwn(serve func(request []byte) ([]byte, error)) func(int, []byte) ([]byte, error) {
	return func(from int, request []byte) ([]byte, error) {
		if from != int(s.ID) {
			return nil, errNotYours
		}
		return serve(request)
	}
}
