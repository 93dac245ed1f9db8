// Package lateness measures how far away and how late a node's peers are, and agrees with them on who is slow.
//
// A node times each peer itself, so no third node has a say in a figure. It suspects a peer that is far later than
// a quorum needs to be, and tells the others. Only a node that a whole quorum suspects is slow. Nothing that is
// replicated depends on that: it decides who is waited for, and so costs time at worst (journal/72-slow-nodes.md).
package lateness

import (
	"math"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

const (
	// A peer is judged by its last keptTrips round trips, once there are leastTrips.
	keptTrips, leastTrips = 32, 6
	// A disk is judged by the quickest of its last keptSyncs, so that a hiccup does not count.
	keptSyncs = 4
	// So is the time that a quorum takes to back this node's proposal, by the quickest of its last keptTurns.
	keptTurns = 4
	// lifetime is how long what a peer has shown or said counts after its last heartbeat.
	lifetime = 3 * time.Second
	// A peer is suspected once it is later than twice the quorum and this margin, since passing it over costs about a round trip.
	// To be cleared, it must come within half the margin.
	margin = 30 * time.Millisecond
	// syncsPerBlock is how many syncs stand between a node and its next proposal.
	syncsPerBlock = 3
	// MaxDistance is the most that [Meter.Distance] returns.
	MaxDistance = 500 * time.Millisecond
	// Operators are told of a node that is later than the quorum by namedFrom, and has shown it afresh after being slow for namedAfter.
	namedAfter, namedFrom = 30 * time.Second, 100 * time.Millisecond
	// A peer's usual distance is no news to them. That is its quickest trip in this period of distanceKept, and the last.
	distanceKept = 24 * time.Hour
	// reviewEvery is how long a judgement is used.
	reviewEvery = 50 * time.Millisecond

	unknown = time.Duration(math.MaxInt64)
)

// A Meter is one node's view. It is safe for concurrent use. A nil one knows of no distance, and of no slow node.
type Meter struct {
	self protocol.NodeID

	mu       sync.Mutex
	peers    [protocol.Nodes]peer // With this node.
	syncs    []time.Duration      // This node's last few.
	synced   uint64               // How many there have been.
	turns    []time.Duration      // See [Meter.Backed].
	reviewed time.Time
}

type peer struct {
	trips   []time.Duration // Oldest first.
	heardAt time.Time
	// quickest is the least of the trips. All but an eighth take usual at most, so one pause does not move that, and stuttering or loss does.
	// All but one take rare at most. A suspect is judged by that, so that a lucky spell on a lossy link does not clear it.
	quickest, usual, rare time.Duration
	distance              distance
	report
	// tripAt is when a trip last took as long as rare, and syncAt when it last told of a new sync.
	// On an idle network the figures outlast the spell that they were taken in, a disk's by a whole cycle.
	tripAt, syncAt time.Time
	slowSince      time.Time // Zero unless it is slow.
	glaredAt       time.Time // When it last showed itself later than the quorum by namedFrom, if it still seems so.
}

// A distance has the quickest trip of the period that began at since, and of the one before.
type distance struct {
	since           time.Time
	current, before time.Duration
}

func (d *distance) add(trip time.Duration) {
	if d.since.IsZero() {
		d.current = trip
	}
	if time.Since(d.since) >= distanceKept {
		*d = distance{since: time.Now(), current: trip, before: d.current}
	}
	d.current = min(d.current, trip)
}

func (p *peer) usualDistance() time.Duration { return min(p.distance.current, p.distance.before) }

// shownAt returns when the greater part of a peer's lateness was last seen.
func (p *peer) shownAt() time.Time {
	if syncsPerBlock*p.syncTime > p.rare {
		return p.syncAt
	}
	return p.tripAt
}

func (p *peer) says(n report) {
	if n.synced != p.synced {
		p.syncAt = time.Now()
	}
	p.report = n
}

// A report is what a node says in each heartbeat.
type report struct {
	syncTime time.Duration
	synced   uint64
	suspects uint64 // A bit for each place in its group.
}

// New returns the meter of a node.
func New(self protocol.NodeID) *Meter { return &Meter{self: self} }

// Synced takes how long this node needed to sign and sync a vote.
func (m *Meter) Synced(took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.syncs = keepLast(keptSyncs, m.syncs, took)
	m.synced++
}

// Backed takes how long a quorum needed to vote for a new block of this node's. A liar can shorten
// a heartbeat's trip, but cannot vote for a block before it has come. So the quorum is taken to be no nearer than this.
func (m *Meter) Backed(took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.turns = keepLast(keptTurns, m.turns, took)
}

func keepLast(most int, times []time.Duration, next time.Duration) []time.Duration {
	return append(slices.Delete(times, 0, max(0, len(times)+1-most)), next)
}

// Report returns what this node has to tell its peers.
func (m *Meter) Report() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.review()
	own := m.peers[m.self]
	b := wire.AppendUint(nil, uint64(own.syncTime.Microseconds()))
	return wire.AppendUint(wire.AppendUint(b, own.synced), own.suspects)
}

// Heard takes a round trip to a peer, and that peer's report.
func (m *Meter) Heard(from int, roundTrip time.Duration, encoded []byte) {
	said, err := wire.Parse(encoded, readReport)
	if err != nil || from < 0 || from >= protocol.Nodes || from == int(m.self) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	p := &m.peers[from]
	p.says(said)
	p.heardAt = time.Now()
	p.distance.add(roundTrip)
	p.trips = keepLast(keptTrips, p.trips, roundTrip)
	sorted := append(make([]time.Duration, 0, keptTrips), p.trips...)
	slices.Sort(sorted)
	p.quickest = sorted[0]
	p.usual = sorted[(len(sorted)-1)*7/8]
	p.rare = sorted[max(len(sorted)-2, 0)]
	if roundTrip >= p.rare {
		p.tripAt = p.heardAt
	}
}

func readReport(r *wire.Reader) (n report) {
	n.syncTime = time.Duration(min(r.Uint(), math.MaxUint32)) * time.Microsecond
	n.synced = r.Uint()
	n.suspects = r.Uint()
	return n
}

// Forget drops all that is known of a seat's last holder.
func (m *Meter) Forget(id protocol.NodeID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peers[id] = peer{}
}

// Distance returns the round trip within which a quorum of a group has lately answered, or zero if none has.
// While a quorum is honest and up, liars cannot make that longer than the way to an honest node.
func (m *Meter) Distance(g protocol.Group) time.Duration {
	if m == nil {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, quorum := m.figures(g, func(p *peer) time.Duration { return p.quickest }); quorum != unknown {
		return min(quorum, MaxDistance)
	}
	return 0
}

// Slow reports whether a node of this group, which may be this one, is to be passed over.
func (m *Meter) Slow(id protocol.NodeID) bool { return !m.judged(id).slowSince.IsZero() }

// Named reports whether a peer has been so slow, for so long, that the operator should hear of it.
func (m *Meter) Named(id protocol.NodeID) bool {
	p := m.judged(id)
	return !p.slowSince.IsZero() && p.glaredAt.Sub(p.slowSince) >= namedAfter
}

func (m *Meter) judged(id protocol.NodeID) peer {
	if m == nil {
		return peer{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.review()
	return m.peers[id]
}

// current reports whether what is known of a node counts. It needs m.mu.
func (m *Meter) current(id protocol.NodeID) bool {
	return id == m.self || time.Since(m.peers[id].heardAt) < lifetime
}

// figures returns a figure for each place in a group, and the highest among the best quorum. Any may be unknown. It needs m.mu.
func (m *Meter) figures(g protocol.Group, figure func(*peer) time.Duration) (all [protocol.Authorities]time.Duration, quorum time.Duration) {
	for i := range g.Size() {
		id := g.Node(i)
		all[i] = unknown
		if id == m.self || m.current(id) && len(m.peers[id].trips) >= leastTrips {
			all[i] = figure(&m.peers[id])
		}
	}
	sorted := all
	slices.Sort(sorted[:g.Size()])
	return all, sorted[g.Quorum()-1]
}

// review decides whom this node suspects, and who is slow. It needs m.mu.
func (m *Meter) review() {
	if time.Since(m.reviewed) < reviewEvery {
		return
	}
	m.reviewed = time.Now()
	m.suspect()
	g, slow := m.self.Group(), 0
	for i := range g.Size() {
		accusers := 0
		for j := range g.Size() {
			if id := g.Node(j); j != i && m.current(id) && m.peers[id].suspects&(1<<i) != 0 {
				accusers++
			}
		}
		p := &m.peers[g.Node(i)]
		if accusers < g.Quorum() || slow == g.Faults() {
			p.slowSince = time.Time{}
			continue
		}
		slow++
		if p.slowSince.IsZero() {
			p.slowSince = m.reviewed
		}
	}
}

// suspect writes this node's report. It needs m.mu.
func (m *Meter) suspect() {
	g, own := m.self.Group(), &m.peers[m.self]
	before := own.suspects
	own.says(report{synced: m.synced})
	if len(m.syncs) > 1 {
		own.syncTime = slices.Min(m.syncs)
	}
	late, quorum := m.figures(g, func(p *peer) time.Duration { return p.usual + syncsPerBlock*p.syncTime })
	if len(m.turns) > 0 {
		quorum = max(quorum, slices.Min(m.turns))
	}
	_, quorumDistance := m.figures(g, (*peer).usualDistance)
	for i := range g.Size() {
		p := &m.peers[g.Node(i)]
		p.glaredAt = time.Time{}
		if quorum == unknown || late[i] == unknown {
			continue
		}
		excess, allowed := late[i]-quorum, quorum+margin
		if before&(1<<i) != 0 {
			excess += p.rare - p.usual
			allowed -= margin / 2
		}
		if excess-max(p.usualDistance()-quorumDistance, 0) >= namedFrom {
			p.glaredAt = p.shownAt()
		}
		if excess > allowed {
			own.suspects |= 1 << i
		}
	}
}
