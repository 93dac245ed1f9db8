// Package replica is the building block that the council and both ledgers share:
// one node of a Byzantine-tolerant log that feeds pure state machines.
//
// A [Node] joins these parts, each of which has one job:
//
//   - The [Orderer] gives entries to the log.
//   - A [Follower] runs a state machine behind the log, and takes and restores its checkpoints.
//   - The [Attester] signs what a state machine decides, and gathers a quorum of shares into an attestation.
//   - An [Inbox] gathers another group's attestations, and has the log order them.
//   - The [Fetcher] gets bulk, which travels beside the log as blobs named by their hash.
//   - The [Registrar] keeps the node in step with the roster.
//   - [Health] tells the operator whether the node keeps up.
//
// What depends on the kind of process is passed in, as a [Role], its [Siblings] or a [Mirror]. So are the links and
// the time of day. Every timer is package time's, so a whole group runs on the fake clock of package testing/synctest.
//
// Any message may be lost. Whoever needs something asks again until it has it,
// and whoever is asked answers from its records, so a restart needs no special care.
//
// A node cannot tell that its disk is old. After every start it therefore neither
// votes, signs nor answers until it has caught up with its peers, and has found in its history
// the signed heads that the other groups keep for it (history.go).
package replica

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/lateness"
	"korvane.example/korvane/protocol"
)

// RetryInterval is how long a node waits before it asks for something again.
const RetryInterval = 100 * time.Millisecond

// A Node is one member of a group.
type Node struct {
	*Self
	Orderer   *Orderer
	Followers *Followers
	Attester  *Attester
	Fetcher   *Fetcher
	Registrar *Registrar
	Health    *Health
	Evidence  *EvidenceFile
	Proposers *ProposerRecords
	// Workers, at a council process, gives their [Versions]. Set it before the node runs.
	Workers func() Versions

	role       Role
	recovered  uint32   // the epoch of the recovery from which its folder goes on, or 0
	history    *history // nil if it has a mirror
	forwarders *forwarders
	hearPulse  func(protocol.NodeID, Pulse) // nil unless it is an authority
	shardWatch shardWatch
}

// Open opens the data folder of a node that has a log of its own. Add followers and inboxes, then call Run.
// No method of the role or the siblings is called before that.
func Open(o Options, role Role, siblings Siblings) (*Node, error) {
	n, err := assemble(newSelf(o, nil), role, siblings)
	if err != nil {
		return nil, err
	}
	founding, err := o.Config.MayFound(n.Log)
	if err != nil {
		return nil, err
	}
	links := logLinks{Self: n.Self, hosting: &n.Registrar.hosting}
	n.Lateness = lateness.New(n.ID)
	log, err := n.Registrar.openResumed(n.recovered, consensus.Config{
		Dir:        filepath.Join(o.Config.DataDir, "log"),
		Chain:      fmt.Sprintf("%s-%x", n.Group, n.Net().ID[:16]),
		Self:       n.ID.Index(),
		Validators: n.Registrar.validators(0),
		Handover:   n.Registrar.handover,
		Premature:  n.Registrar.premature,
		Retired:    n.Registrar.retiredKey,
		Heirs:      n.Registrar.heirs,
		VotedTwice: n.Proposers.votedTwice,
		Replacing:  n.Registrar.Replacing,
		Key:        o.Config.Keys.Vote,
		Net:        links,
		Founding:   founding,
		Admit:      func(entry []byte) ([32]byte, bool, bool) { return machine.Admit(n.Net(), n.Group, entry) },
		SignedIn:   func(epoch uint32, entry []byte) bool { return machine.SignedIn(n.Net(), epoch, entry) },
		Closes:     machine.IsCut,
		CanWait:    n.forwarders.canWait,
		Withheld:   n.Orderer.callers.withholds,
		IsBatch:    machine.IsBatch,
		Distance:   func() time.Duration { return n.Lateness.Distance(n.Group) },
		Vet:        n.screen,
		Slow:       func(peer int) bool { return n.Lateness.Slow(n.Group.Node(peer)) },
		Backed:     n.Lateness.Backed,
		Synced:     n.Lateness.Synced,
		Closed:     n.Orderer.cutOrdered,
		Fatal:      n.Fatal,
		Log:        n.Log,

		WasteAllowance: o.WasteAllowance,
	})
	if err != nil {
		return nil, err
	}
	o.Config.Host.AtExit(func() { log.Close() })
	if founding || log.Height() > 0 {
		if err := o.Config.SpendFounding(); err != nil {
			return nil, errors.Join(err, log.Close())
		}
	}
	// The log asks the registrar about handovers while it opens, so it has to come last.
	n.Orderer.log = log
	n.shortLog = log.Short
	n.Registrar.consensusLog = log
	n.Registrar.OnPeerReplaced(log.Replaced)
	n.watchLateness()
	n.Go(func(ctx context.Context) error { return n.sendPulses(ctx, log.Waiting) })
	n.Links.Handle(TopicLog, links.hear(log.Log))
	n.Links.Serve(TopicLog, links.serve(log.Log))
	n.Links.Serve(TopicReadiness, n.serveReadiness)
	n.Go(n.reopenAfterLapses)
	return n, n.guardHeads(log)
}

// OpenMirror is Open for a process that has a node's keys, does not vote, and reads the log from the process that does.
func OpenMirror(o Options, mirror Mirror, siblings Siblings) (*Node, error) {
	n, err := assemble(newSelf(o, mirror), noRole{}, siblings)
	if err != nil {
		return nil, err
	}
	n.Orderer.log = mirroredLog{Log: mirror}
	return n, nil
}

// assemble makes each part from those before it.
func assemble(self *Self, role Role, siblings Siblings) (*Node, error) {
	folder, err := lockDataFolder(self.Config, self.Log)
	if err != nil {
		return nil, err
	}
	self.Folder = folder
	n := &Node{Self: self, role: role}
	n.recovered, err = folder.findRecovery()
	if err != nil {
		return nil, err
	}
	n.Fetcher, err = openFetcher(self, siblings)
	if err != nil {
		return nil, err
	}
	n.Evidence, err = openEvidence(self)
	if err != nil {
		return nil, err
	}
	n.Proposers, err = openProposerRecords(self)
	if err != nil {
		return nil, err
	}
	n.Proposers.listen()
	n.forwarders = &forwarders{Self: self}
	n.Orderer = &Orderer{logger: self.Log, callers: newCallers(func() int { return n.Net().Firms() + len(n.Net().Venues) + 1 })}
	n.Followers = newFollowers(self, n.Orderer, siblings)
	self.Go(func(ctx context.Context) error { return n.Followers.moveHistory(ctx, n.Fetcher) })
	self.Go(func(ctx context.Context) error { return n.Followers.expireHistory(ctx, n.Fetcher) })
	self.Go(func(ctx context.Context) error { return n.Followers.watchArchivedFiles(ctx, n.Fetcher.coldStorage) })
	self.Go(n.Followers.scrubLog)
	n.Attester = newAttester(self, n.Orderer, n.Evidence, role)
	n.Registrar = newRegistrar(self, n.Attester, n.Evidence)
	n.Health = newHealth(self, n.Followers, n.Registrar, role)
	return n, n.followMoves()
}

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
			if err := runTask(ctx, task); err != nil && ctx.Err() == nil {
				n.Fatal(err)
			}
		}()
	}
	<-ctx.Done()
	return nil
}

// runTask makes an error of a state machine's stop at a protocol version that it does not know. Any lock on that state machine stays held.
func runTask(ctx context.Context, task func(context.Context) error) (err error) {
	defer machine.CatchUnknown(&err)
	return task(ctx)
}

// catchUp is the signing guard.
func (n *Node) catchUp(ctx context.Context) error {
	started := time.Now()
	height, err := n.Orderer.log.CaughtUp(ctx)
	// The log moves on while the state machines work through it, so they go round twice.
	for range 2 {
		for _, f := range n.Followers.byName {
			if err == nil {
				err = f.reach(ctx, height)
			}
		}
		if err == nil {
			err = n.awaitHeads(ctx)
		}
		height = n.Orderer.log.Height()
	}
	if err != nil {
		return err
	}
	if err := n.saveRuns(); err != nil {
		return err
	}
	n.ready.Store(true)
	n.Registrar.wake()
	n.Orderer.log.StartVoting()
	n.Log.Info("caught up", "height", height, "took", time.Since(started).Round(time.Millisecond))
	return nil
}

// screen calls take, at once or later, if an entry that a peer has forwarded may wait in the pool.
func (n *Node) screen(from int, data []byte, take func()) {
	check := func() {
		if n.vet(data) {
			take()
		}
	}
	e, _ := machine.ParseEntry(data)
	if cost := forwardCost(e); cost > 0 {
		n.forwarders.accept(from, cost, check)
	} else {
		check()
	}
}

// vet keeps a Byzantine peer from filling the pool, and so honest proposers' blocks, with forged rows
// or with entries from the past.
func (n *Node) vet(data []byte) bool {
	e, _ := machine.ParseEntry(data)
	switch in := n.Attester.inboxes[streamOf(e.Claim.Slot)]; {
	case e.Claim.Kind == 0:
		return !n.mostlyAnswered(e) && machine.Signed(n.Net(), n.Group, e)
	case e.Claim.Kind == protocol.Mandates:
		return n.role.Timely(machine.FromMembers(e, protocol.ReadMandate)) && machine.Signed(n.Net(), n.Group, e)
	case e.Claim.Kind == protocol.GatewaySeals:
		return n.role.TimelySeals(machine.FromMembers(e, protocol.ReadGatewaySeal)) && machine.Signed(n.Net(), n.Group, e)
	case e.Claim.Kind == protocol.Moved:
		return n.approved(e)
	case e.Claim.Kind == protocol.NewRoster:
		return n.Registrar.awaits(e.Claim.Number) && !n.Registrar.premature(data)
	case e.Claim.Kind == protocol.ClosingBalances:
		return n.Attester.closings != nil && n.Attester.closings.welcomes(e)
	case in != nil:
		return in.welcomes(e)
	}
	return !n.role.Spent(e.Claim)
}

// mostlyAnswered reports whether more than half the bytes of a members' entry are rows that already have their answers.
// Anybody can copy those from old blocks, and have honest proposers fill their own with them.
func (n *Node) mostlyAnswered(e machine.Entry) bool {
	answered := 0
	for _, row := range e.Items {
		if n.role.Answered(row) {
			answered += len(row)
		}
	}
	return 2*answered > size(e.Items)
}

// HoldFor has this node begin no block until it has entries for all these slots,
// or the limit has passed. A late first entry renews that for half as long. It replaces any earlier hold.
func (n *Node) HoldFor(limit time.Duration, slots ...protocol.Slot) {
	n.Orderer.holdRenewably(limit, slots, n.Attester.Attested)
}
