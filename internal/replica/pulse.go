package replica

import (
	"context"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	// PulsePeriod is how often each node sends a pulse.
	PulsePeriod = 500 * time.Millisecond
	// ShortestOutage is for how long a node must be silent, or its log stand still, before it counts as away.
	ShortestOutage = time.Second
	// stalledPulses is how many pulses tell of a log that has stood still. That many leave a gap which no authority overlooks.
	stalledPulses = int(ShortestOutage / PulsePeriod)
)

// A Pulse is what every node keeps telling the authorities. They measure outages by it, and check their clocks against the ledgers'.
type Pulse struct {
	Time time.Time
	// Working says that the node is ready, hears a quorum of its group, and has a log that orders what it is given.
	Working bool
}

func (p Pulse) encode() []byte {
	return wire.AppendBool(wire.AppendInt(nil, p.Time.UnixMilli()), p.Working)
}

func readPulse(r *wire.Reader) Pulse {
	return Pulse{
		Time:    time.UnixMilli(r.Int()),
		Working: r.Bool(),
	}
}

// OnPulse has an authority hear all pulses, with its own. Call it before the node runs.
func (n *Node) OnPulse(hear func(from protocol.NodeID, p Pulse)) {
	n.hearPulse = hear
	n.Links.Handle(TopicPulse, func(from int, msg []byte) {
		if p, err := wire.Parse(msg, readPulse); err == nil && from < protocol.Nodes {
			hear(protocol.NodeID(from), p)
		}
	})
}

// A stallWatch notices that a log has entries to order, and orders none.
type stallWatch struct {
	// height is the log's, and told what it was at the last pulse which said that it works.
	height, told uint64
	// moved is when the log last grew, or had nothing to do.
	moved time.Time
	// owed is one more than the pulses that must still tell of a stall, until one has said that the log works again.
	owed    int
	stalled bool
}

func (w *stallWatch) observe(now time.Time, height uint64, waiting bool) {
	if height != w.height || !waiting {
		w.height = height
		w.moved = now
	}
	was := w.stalled
	w.stalled = now.Sub(w.moved) >= ShortestOutage
	if w.stalled && !was && w.owed == 0 {
		w.owed = stalledPulses + 1
	}
}

// pulse reports whether the next pulse may say that the log works. One does after each stall has ended, even if
// the next has begun, so a log that is only slow counts as there for some of the time.
func (w *stallWatch) pulse() bool {
	if w.owed > 1 {
		w.owed--
		return false
	}
	if w.stalled && w.height == w.told {
		return false
	}
	w.owed = 0
	w.told = w.height
	return true
}

// sendPulses takes a way to ask whether any entry waits for the log.
func (n *Node) sendPulses(ctx context.Context, waiting func() bool) error {
	watch := stallWatch{moved: time.Now()}
	var sent time.Time
	for idle.Beat(ctx, RetryInterval) == nil {
		now := time.Now()
		watch.observe(now, n.Orderer.log.Height(), waiting())
		n.stalled.Store(watch.stalled)
		if now.Truncate(PulsePeriod).Equal(sent) {
			continue
		}
		sent = now.Truncate(PulsePeriod)
		p := Pulse{Time: n.Now(), Working: watch.pulse() && n.Ready() && n.hearsQuorum()}
		for _, id := range n.Peers(protocol.Council) {
			n.Links.Send(int(id), transport.Urgent, TopicPulse, p.encode())
		}
		if n.hearPulse != nil {
			n.hearPulse(n.ID, p)
		}
	}
	return nil
}

func (n *Node) hearsQuorum() bool {
	heard := 1
	for _, id := range n.Peers(n.Group) {
		if n.Links.Alive(int(id)) {
			heard++
		}
	}
	return heard >= n.Group.Quorum()
}
