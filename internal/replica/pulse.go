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
	// ShortestOutage is for how long a node must be silent, or its log stand still, before it counts as away. A [strain] lengthens that.
	ShortestOutage = time.Second
	// stalledPulses is how many pulses tell of a log that has stood still. That many leave a gap which no authority overlooks.
	stalledPulses = int(ShortestOutage / PulsePeriod)
)

// A Pulse is what every node keeps telling the authorities. They measure outages by it, and check their clocks against the ledgers'.
type Pulse struct {
	Time time.Time
	// Trouble says why the node does not work, if it does not.
	Trouble Trouble
	// Holds is for how long the node may now be silent and still work. Less than [ShortestOutage] stands for that.
	Holds time.Duration
	// Unserved has the shards for which an authority has no process that can store and answer rows.
	Unserved ShardSet
}

// A Trouble is a reason for which a node counts as absent.
type Trouble uint8

// These numbers are sent in pulses.
const (
	NoTrouble Trouble = iota
	// UntoldTrouble is any that a node has before version 4.
	UntoldTrouble
	NotReady
	NoQuorum
	LogStill
	troubles
)

// String returns the word for it in logs and metrics.
func (t Trouble) String() string {
	return [troubles]string{"none", "not_working", "not_ready", "no_quorum", "log_still"}[t]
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

// encode leaves out the end unless all nodes can read it.
func (p Pulse) encode(whole bool) []byte {
	b := p.Unserved.Append(wire.AppendBool(wire.AppendInt(nil, p.Time.UnixMilli()), p.Trouble == NoTrouble))
	if whole {
		b = wire.AppendUint(wire.AppendUint(b, p.Trouble), uint64(p.Holds.Milliseconds()))
	}
	return b
}

func readPulse(r *wire.Reader) (p Pulse) {
	p.Time = time.UnixMilli(r.Int())
	if working := r.Bool(); !working {
		p.Trouble = UntoldTrouble
	}
	p.Unserved = readShardSet(r)
	if r.Len() > 0 {
		p.Trouble = Trouble(r.UpTo(uint64(troubles - 1)))
		p.Holds = time.Duration(r.UpTo(uint64(LongestPatience.Milliseconds()))) * time.Millisecond
	}
	return p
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

// A stallWatch notices that a log has entries to order, and orders none for longer than its strain explains.
type stallWatch struct {
	// height is the log's, and told what it was at the last pulse which said that it works.
	height, told uint64
	// moved is when the log last grew, or had nothing to do.
	moved time.Time
	// owed is one more than the pulses that must still tell of a stall, until one has said that the log works again.
	owed    int
	stalled bool
	strain  strain
}

func (w *stallWatch) observe(now time.Time, height uint64, waiting bool) {
	if height != w.height || !waiting {
		w.strain.note(now, now.Sub(w.moved))
		w.height = height
		w.moved = now
	}
	was := w.stalled
	still := now.Sub(w.moved)
	w.stalled = still >= ShortestOutage && still >= w.patience(now)
	if w.stalled && !was && w.owed == 0 {
		w.owed = stalledPulses + 1
	}
}

func (w *stallWatch) patience(now time.Time) time.Duration {
	return w.strain.patience(now, progressMemory)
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
			case n.Fetcher.Blobs.Stalled() > max(ShortestOutage, time.Duration(n.patience.Load()))-PulsePeriod: // A disk that slows the log slows blobs too.
			case n.mirror == nil:
				n.shardWatch.hear(time.Now(), served())
			default:
				n.Links.Send(int(n.ID), transport.Urgent, TopicServing, new(served()).Append(nil))
			}
		}
		return nil
	})
}

// A pulser works out what a node's pulses say of it.
type pulser struct {
	log    stallWatch
	timers strain
	beat   time.Time
	// cause is why the log has something to wait for.
	cause Trouble
}

func newPulser(now time.Time) *pulser { return &pulser{log: stallWatch{moved: now}, beat: now} }

// observe is called at each beat. A log that grows has its quorum, however late that answers heartbeats.
func (p *pulser) observe(now time.Time, height uint64, waiting, hearsQuorum bool) {
	p.timers.note(now, now.Sub(p.beat))
	p.beat = now
	p.log.observe(now, height, waiting || !hearsQuorum)
	switch {
	case !p.log.stalled:
	case hearsQuorum:
		p.cause = LogStill
	default:
		p.cause = NoQuorum
	}
}

// pulse returns the next, but for its time and its shards.
func (p *pulser) pulse(ready bool) Pulse {
	pulse := Pulse{Holds: p.timers.patience(p.beat, timersMemory)}
	switch works := p.log.pulse(); {
	case !ready:
		pulse.Trouble = NotReady
	case !works:
		pulse.Trouble = p.cause
	}
	return pulse
}

// sendPulses takes a way to ask whether any entry waits for the log.
func (n *Node) sendPulses(ctx context.Context, waiting func() bool) error {
	pulser := newPulser(time.Now())
	var sent time.Time
	for idle.Beat(ctx, RetryInterval) == nil {
		now := time.Now()
		pulser.observe(now, n.Orderer.log.Height(), waiting(), n.hearsQuorum())
		n.stalled.Store(now.Sub(pulser.log.moved) >= ShortestOutage)
		if now.Truncate(PulsePeriod).Equal(sent) {
			continue
		}
		sent = now.Truncate(PulsePeriod)
		n.patience.Store(int64(pulser.log.patience(now)))
		p := pulser.pulse(n.Ready())
		p.Time = n.Now()
		p.Unserved = n.shardWatch.pulse(now)
		for _, id := range n.Peers(protocol.Council) {
			n.Links.Send(int(id), transport.Urgent, TopicPulse, p.encode(n.Net().ExplainsPulses()))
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
