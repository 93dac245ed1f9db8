package replica

import (
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

const (
	// maxForwardAllowance is how many bytes of entries a peer may have forwarded that have yet to have an effect.
	// That is one full block.
	maxForwardAllowance = 3 << 20
	// forwardBytesPerSecond is how fast a spent allowance comes back by itself.
	forwardBytesPerSecond = 16 << 10
	// itemOverhead is what an item costs beyond its length. A cost for each entry would not be repaid
	// if a proposer put the rows of many entries into one.
	itemOverhead = 128
	// fruitlessBlocks is by how many the blocks whose members' rows all had no effect may outnumber those in which one had.
	// From then on, members' rows wait for a block as batches do.
	fruitlessBlocks = 32
)

// forwarders bounds the entries that peers forward and that no quorum has signed: members' rows, mandates, ballots and
// clock readings. A Byzantine node can make any number of those that are genuine and have no effect.
//
// A peer pays for such an entry from its allowance, and every item that has an effect repays all the peers,
// whoever had it ordered. A proposer that orders a copy of an honest peer's entry first therefore repays that peer.
// A peer whose allowance is spent still has its entries ordered when it is its own turn to propose.
type forwarders struct {
	*Self
	mu     sync.Mutex
	byPeer [protocol.Authorities + 1]forwarder // The one after the group's last is the outgoing validator.
	// fruitless is that excess. It stops at twice fruitlessBlocks, so that it is soon worked off.
	fruitless int
}

type forwarder struct {
	owed     float64 // the bytes of its allowance that were spent at asOf
	asOf     time.Time
	refused  uint64
	loggedAt time.Time

	unchecked     []uncheckedEntry // The first is being checked.
	uncheckedCost int
}

type uncheckedEntry struct {
	cost  int
	check func()
}

// forwardCost returns what an entry takes of an allowance, which is nothing if a quorum has signed it.
func forwardCost(e machine.Entry) int {
	if kind := e.Claim.Kind; kind != 0 && kind != protocol.Moved && !kind.MarksRows() && kind != protocol.ClockReadings {
		return 0
	}
	return size(e.Items) + itemOverhead*len(e.Items)
}

// accept charges a peer for an entry, and has it checked, unless the peer's allowance is spent.
//
// The check does not run on the peer's link. Members choose how many rows an honest peer forwards, so its votes must
// neither wait for their signatures nor pay for them. The allowance bounds that work instead.
func (all *forwarders) accept(peer, cost int, check func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	f, now := &all.byPeer[peer], time.Now()
	f.owed = max(0, f.owed-forwardBytesPerSecond*now.Sub(f.asOf).Seconds())
	f.asOf = now
	if max(int(f.owed), f.uncheckedCost)+cost > maxForwardAllowance {
		f.refused++
		if now.Sub(f.loggedAt) >= junkLogInterval && peer < all.Group.Size() {
			f.loggedAt = now
			// This is no fault: the entries that it has paid for may only be waiting for their blocks.
			all.Log.Info("a peer's forwarded entries are ahead of the log, so further ones wait for its turn to propose", "peer", all.Group.Node(peer).String(), "refused", f.refused)
		}
		return
	}
	f.owed += float64(cost)
	f.uncheckedCost += cost
	f.unchecked = append(f.unchecked, uncheckedEntry{cost: cost, check: check})
	if len(f.unchecked) == 1 {
		go all.checkInOrder(f)
	}
}

func (all *forwarders) checkInOrder(f *forwarder) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for len(f.unchecked) > 0 {
		next := f.unchecked[0]
		all.mu.Unlock()
		next.check()
		all.mu.Lock()
		f.unchecked[0] = uncheckedEntry{}
		f.unchecked = f.unchecked[1:]
		f.uncheckedCost -= next.cost
	}
}

// repay takes the entries of a block that had an effect.
func (all *forwarders) repay(effective []machine.Entry) {
	cost := 0
	for _, e := range effective {
		cost += forwardCost(e)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for i := range all.byPeer {
		all.byPeer[i].owed = max(0, all.byPeer[i].owed-float64(cost))
	}
}

// noteBlock takes the entries that a state machine was given in one block, and those of them that had an effect.
func (all *forwarders) noteBlock(given, effective []machine.Entry) {
	all.mu.Lock()
	defer all.mu.Unlock()
	switch {
	case slices.ContainsFunc(effective, hasMembersRows):
		all.fruitless = max(all.fruitless-1, 0)
	case slices.ContainsFunc(given, hasMembersRows):
		all.fruitless = min(all.fruitless+1, 2*fruitlessBlocks)
	}
}

func hasMembersRows(e machine.Entry) bool { return e.Claim.Kind == 0 }

// canWait reports whether an entry need not begin a block at once. The allowance does not see to that: each node
// keeps its own, so a Byzantine node could send one short row to each proposer in turn, and pay for all the blocks.
func (all *forwarders) canWait(entry []byte) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return machine.CanWait(entry) || all.fruitless >= fruitlessBlocks && machine.IsFromMembers(entry)
}

func (all *forwarders) export() {
	for i := range all.Group.Size() {
		all.Monitor.Gauge("refused_forwards", "Entries that a peer forwarded beyond its allowance for those with no effect, since this process started. A dishonest node makes it rise for good, but so can a heavy load for a while.", func() float64 {
			all.mu.Lock()
			defer all.mu.Unlock()
			return float64(all.byPeer[i].refused)
		}, "peer", all.Group.Node(i).String())
	}
}
