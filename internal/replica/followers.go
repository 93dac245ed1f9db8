package replica

import (
	"errors"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Followers is all the state machines that one process runs. It offers their checkpoints, and prunes the log behind them.
type Followers struct {
	*Self
	orderer  *Orderer
	siblings Siblings
	byName   map[string]*checkpoints // fixed before the node runs

	logRounds rounds
	logSoon   chan struct{}
}

func newFollowers(self *Self, orderer *Orderer, siblings Siblings) *Followers {
	all := &Followers{Self: self, orderer: orderer, siblings: siblings, byName: map[string]*checkpoints{}, logSoon: make(chan struct{}, 1)}
	self.Links.Serve(TopicOffers, self.ForPeers(all.serveOffers))
	self.Links.Serve(TopicCheckpoint, all.serveCheckpoint)
	return all
}

// Progress returns the height of the log, how much of it every state machine has applied, and who
// proposes next.
func (all *Followers) Progress() (height, applied uint64, proposer protocol.NodeID) {
	status := all.orderer.log.Status()
	applied = status.Height
	for _, f := range all.byName {
		if f.awaited() {
			applied = min(applied, f.applied.Load())
		}
	}
	return status.Height, applied, all.Group.Node(status.Proposer)
}

// cycleBlocks is more blocks than a council orders in five minutes.
const cycleBlocks = 10 * checkpointBlocks

// prune keeps the log since every state machine's oldest checkpoint, so that any checkpoint on offer
// can be used, here or by a peer.
func (all *Followers) prune() {
	if all.needsItsBlocks() {
		return
	}
	below := all.siblings.Floor()
	for _, f := range all.byName {
		if f.awaited() {
			below = min(below, f.Floor())
		}
	}
	if below == 0 {
		return
	}
	// Small blocks may come so fast that the checkpoints span less than a cycle, and only blocks can show a recovery that it has the open cycle's rows.
	if height := all.orderer.log.Height(); all.Group == protocol.Council && height-min(height, below) >= 2*checkpointBlocks {
		below = min(below, height-min(height, cycleBlocks))
	}
	all.orderer.log.Prune(below)
}

// MissingDays returns the most archived days that any running state machine of this node lacks.
// It counts the siblings' as well.
func (all *Followers) MissingDays() (missing uint32) {
	for _, f := range all.byName {
		if f.awaited() {
			missing = max(missing, f.MissingDays())
		}
	}
	return max(missing, all.siblings.MissingDays())
}

var errNoSuchStateMachine = errors.New("there is no such state machine")

func (all *Followers) serveOffers(name []byte) ([]byte, error) {
	c := all.byName[string(name)]
	if c == nil {
		return nil, errNoSuchStateMachine
	}
	return wire.AppendList(nil, c.offered(), offer.append), nil
}

// serveCheckpoint gives a part of a checkpoint to a node of this group.
func (all *Followers) serveCheckpoint(from int, request []byte) ([]byte, error) {
	peer := protocol.NodeID(from)
	if peer >= protocol.Nodes || peer.Group() != all.Group {
		return nil, errNotYours
	}
	r := wire.NewReader(request)
	c := all.byName[r.Text()]
	height := r.Uint()
	part := int64(r.Uint32())
	if r.Done() != nil || c == nil {
		return nil, errNoSuchStateMachine
	}
	l, err := c.lend(peer, height)
	if err != nil {
		return nil, err
	}
	return l.part(part)
}
