package authority

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	petitionsFile = "petitions"
	// petitionInterval is how often an authority passes open petitions on, and asks for the readiness that it lacks.
	petitionInterval = 2 * replica.RetryInterval
	// readinessTimeout ends a call to a node, which may have to sync its disk first.
	readinessTimeout = 2 * time.Second
	// maxPetitions is how many an honest authority can have open.
	maxPetitions = protocol.Authorities * governance.MaxOpen
)

// A canvasser brings a motion to switch the protocol version into the log. It keeps the approvals on disk and passes
// them to the other authorities. Once there are five it shows them to every node, and with the readiness of all it submits the switch.
type canvasser struct {
	node      *replica.Node
	lookahead *lookahead
	// heard has each peer's latest list of petitions, until it is read.
	heard [protocol.Authorities]atomic.Pointer[[]byte]
	// stirred says that some petition may be open.
	stirred atomic.Bool

	turn chan struct{} // holds one token while the petitions are being changed
	kept atomic.Pointer[governance.Petitions]

	// readiness is by motion, and only run uses it.
	readiness map[protocol.Hash]*[protocol.Nodes]protocol.SignatureShare
}

func appendPetitions(all governance.Petitions) []byte {
	return wire.AppendList(nil, all, protocol.Petition.Append)
}

func readPetitions(r *wire.Reader) (all governance.Petitions) {
	for range r.UpTo(maxPetitions) {
		all = append(all, protocol.ReadPetition(r))
	}
	return all
}

func openCanvasser(n *replica.Node, l *lookahead) (*canvasser, error) {
	kept, err := replica.Load(n.Folder, petitionsFile, readPetitions) // If it is damaged, the others pass their approvals on again.
	if err != nil {
		return nil, err
	}
	c := &canvasser{node: n, lookahead: l, turn: make(chan struct{}, 1)}
	c.kept.Store(&kept)
	c.stirred.Store(len(kept) > 0)
	n.Links.Handle(replica.TopicPetitions, n.FromPeers(func(peer int, msg []byte) {
		c.heard[peer].Store(&msg)
		c.stirred.Store(true)
	}))
	n.Go(c.run)
	return c, nil
}

// governance returns a copy of the state machine as of the end of the log.
func (c *canvasser) governance(ctx context.Context) (state *governance.StateMachine, err error) {
	_, err = c.lookahead.view(ctx, func(l *council.Lookahead) { state = l.Governance().Clone() })
	return state, err
}

func (c *canvasser) statuses(state *governance.StateMachine) []governance.MotionStatus {
	return c.kept.Load().Statuses(state)
}

// take keeps ballots durably, up to the first forgery. It returns the reason for the last that it looked at.
func (c *canvasser) take(state *governance.StateMachine, ballots ...protocol.Ballot) (reason protocol.Reason, _ error) {
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	all, changed := *c.kept.Load(), false
	for i := 0; i < len(ballots) && reason != protocol.BadSignature; i++ {
		var added bool
		all, added, reason = all.With(state, ballots[i])
		changed = changed || added
	}
	if !changed {
		return reason, nil
	}
	if err := c.node.Folder.Write(petitionsFile, appendPetitions(all)); err != nil {
		err = fmt.Errorf("keeping an operator's approval: %w", err)
		c.node.Fatal(err)
		return reason, err
	}
	c.kept.Store(&all)
	c.stirred.Store(true)
	return reason, nil
}

func (c *canvasser) run(ctx context.Context) error {
	for idle.Beat(ctx, petitionInterval) == nil {
		if !c.node.Ready() || !c.stirred.Swap(false) {
			continue
		}
		state, err := c.governance(ctx)
		if err != nil {
			c.stirred.Store(true)
			continue
		}
		for peer := range c.heard {
			if _, err := c.take(state, ballotsIn(c.heard[peer].Swap(nil))...); err != nil {
				return err
			}
		}
		c.canvass(ctx, state)
	}
	return nil
}

// ballotsIn takes a peer's petitions apart. Each mover's ballot comes first, since only that can open a motion.
func ballotsIn(msg *[]byte) (ballots []protocol.Ballot) {
	if msg == nil {
		return nil
	}
	petitions, err := wire.Parse(*msg, readPetitions)
	if err != nil {
		return nil
	}
	for _, byMover := range []bool{true, false} {
		for _, p := range petitions {
			for _, approval := range p.Approvals {
				if (approval.Signer == p.Motion.Mover) == byMover {
					ballots = append(ballots, protocol.Ballot{Motion: p.Motion, Approval: approval})
				}
			}
		}
	}
	return ballots
}

// canvass takes each open petition one step further.
func (c *canvasser) canvass(ctx context.Context, state *governance.StateMachine) {
	n := c.node
	var open governance.Petitions
	for _, d := range c.statuses(state) {
		if d.State == governance.Open {
			open = append(open, protocol.Petition{Motion: d.Motion, Approvals: d.Approvals})
		}
	}
	if len(open) == 0 {
		c.readiness = nil
		return
	}
	c.stirred.Store(true)
	msg := appendPetitions(open)
	for _, peer := range n.Peers(protocol.Council) {
		n.Links.Send(int(peer), transport.Bulk, replica.TopicPetitions, msg)
	}
	for _, p := range open {
		if !state.Takes(n.Net().Epoch(), p) {
			continue
		}
		if s := c.gather(ctx, p); n.Net().AllReady(n.Net().Epoch(), s) {
			_ = n.Orderer.Submit(machine.SwitchEntry(s)) // If the pool is full, the next turn tries again.
			return
		}
	}
}

// gather asks each node whose readiness is lacking, and returns the switch as far as it has come.
func (c *canvasser) gather(ctx context.Context, p protocol.Petition) protocol.Switch {
	net := c.node.Net()
	roster, motion := net.Roster(), net.MotionDigest(p.Motion)
	change, _ := p.Motion.SetsVersion()
	if c.readiness == nil {
		c.readiness = map[protocol.Hash]*[protocol.Nodes]protocol.SignatureShare{}
	}
	if c.readiness[motion] == nil {
		c.readiness[motion] = new([protocol.Nodes]protocol.SignatureShare)
	}
	shares := c.readiness[motion]
	has := func(id protocol.NodeID) bool {
		return shares[id] != protocol.SignatureShare{} && protocol.NodeID(shares[id].Signer) == id && net.IsReady(roster, motion, shares[id])
	}
	var calls sync.WaitGroup
	for id := range protocol.NodeID(protocol.Nodes) {
		if !change.Leaves(roster, id) && !has(id) {
			calls.Go(func() { shares[id] = c.ask(ctx, id, p) })
		}
	}
	calls.Wait()
	s := protocol.Switch{Petition: p}
	for id := range protocol.NodeID(protocol.Nodes) {
		if !change.Leaves(roster, id) && has(id) {
			s.Readiness = append(s.Readiness, shares[id])
		}
	}
	return s
}

// ask returns what a node gives as its readiness, or zero.
func (c *canvasser) ask(ctx context.Context, id protocol.NodeID, p protocol.Petition) (share protocol.SignatureShare) {
	n := c.node
	var err error
	if id == n.ID {
		share, err = n.SignReadiness(p)
	} else {
		ctx, cancel := context.WithTimeout(transport.WithMaxReply(ctx, len(share.Append(nil))), readinessTimeout)
		defer cancel()
		var reply []byte
		reply, err = n.Links.Call(ctx, int(id), replica.TopicReadiness, p.Append(nil))
		share, _ = wire.Parse(reply, protocol.ReadSignatureShare) // The caller checks it.
	}
	if err != nil {
		n.Log.Debug("a node is not ready to switch", "seat", id.String(), "err", err)
		return protocol.SignatureShare{}
	}
	return share
}
