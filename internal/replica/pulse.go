package replica

import (
	"context"
	"sync"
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
	// Unserved has the shards for which an authority has no process that can store and answer rows.
	Unserved ShardSet
}

// A ShardSet has a bit for each shard.
type ShardSet [protocol.MaxShards / 64]uint64

// Add puts a shard in the set.
func (s *ShardSet) Add(shard int) { s[shard/64] |= 1 << (shard % 64) }

// Has reports whether a shard is in the set.
func (s *ShardSet) Has(shard int) bool { return s[shard/64]>>(shard%64)&1 == 1 }

// Append appends the set's encoding.
func (s *ShardSet) Append(b []byte) []byte {
	for _, word := range s {
		b = wire.AppendUint(b, word)
	}
	return b
}

func readShardSet(r *wire.Reader) (s ShardSet) {
	for i := range s {
		s[i] = r.Uint()
	}
	return s
}

func (p Pulse) encode() []byte {
	return p.Unserved.Append(wire.AppendBool(wire.AppendInt(nil, p.Time.UnixMilli()), p.Working))
}

func readPulse(r *wire.Reader) Pulse {
	return Pulse{
		Time:     time.UnixMilli(r.Int()),
		Working:  r.Bool(),
		Unserved: readShardSet(r),
	}
}

// OnPulse has an authority hear all pulses, with its own. Call it before the node runs.
func (n *Node) OnPulse(hear func(from protocol.NodeID, p Pulse)) {
	n.hearPulse = hear
	n.shardWatch.shards = make([]stallWatch, n.Net().Shards)
	n.Links.Handle(TopicServing, n.FromOwn(func(msg []byte) {
		if served, err := wire.Parse(msg, readShardSet); err == nil {
			n.shardWatch.hear(time.Now(), served)
		}
	}))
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

// A shardWatch notices that none of an authority's processes serves a shard. To each of its watches, word that one does is like a new block.
type shardWatch struct {
	mu     sync.Mutex
	shards []stallWatch
}

func (w *shardWatch) hear(now time.Time, served ShardSet) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for shard := range w.shards {
		s := &w.shards[shard]
		s.observe(now, s.height, true)
		if served.Has(shard) {
			s.observe(now, s.height+1, true)
		}
	}
}

// pulse returns the shards that the next pulse must call unserved.
func (w *shardWatch) pulse(now time.Time) (unserved ShardSet) {
	w.hear(now, ShardSet{})
	w.mu.Lock()
	defer w.mu.Unlock()
	for shard := range w.shards {
		if !w.shards[shard].pulse() {
			unserved.Add(shard)
		}
	}
	return unserved
}

// TellServed has a process of an authority keep saying which shards it serves, for its council process's pulses. Call it before the node runs.
func (n *Node) TellServed(served func() ShardSet) {
	n.Go(func(ctx context.Context) error {
		for idle.Beat(ctx, RetryInterval) == nil {
			switch {
			case n.Fetcher.Blobs.Stalled() > PulsePeriod:
			case n.mirror == nil:
				n.shardWatch.hear(time.Now(), served())
			default:
				n.Links.Send(int(n.ID), transport.Urgent, TopicServing, new(served()).Append(nil))
			}
		}
		return nil
	})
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
		p := Pulse{Time: n.Now(), Working: watch.pulse() && n.Ready() && n.hearsQuorum(), Unserved: n.shardWatch.pulse(now)}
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
