package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// Readiness is what a node tells its operator: that it has caught up, and that its log is past
// every handover that it knows of. Nothing inside the node waits for it. Voting, signing,
// answering and the pacing of handovers go by the signing guard, [Self.Ready], because a node that
// is behind or in a handover must go on voting to get any further.

const (
	// progressLifetime is how long a peer's report of its progress counts.
	progressLifetime = 3 * time.Second
	// maxPeerLag is how long after its peers a node may apply a block.
	maxPeerLag = 10 * time.Second
	// maxLogLag bounds how long a node may take to apply a block of its own log. It gets two cycles,
	// since netting may take most of one, and never less than maxPeerLag.
	maxLogLag = 10 * time.Minute

	// wakeBefore is how long before a cut-off a node ends its rest. It is enough to find out which peers are alive.
	wakeBefore = 700 * time.Millisecond
	// restAfter is how long after a link has come or gone a node may rest.
	restAfter = 3 * time.Second
)

// ErrBehind is wrapped by [Health.Readiness] while the node's state machines are behind its peers or its own log.
var ErrBehind = errors.New("it is behind")

// progress is how far a node's state machines have come.
type progress struct {
	applied uint64 // the last block that all of them have applied
	settled uint64 // the last cycle that is committed
}

func (p progress) encode() []byte { return wire.AppendUint(wire.AppendUint(nil, p.applied), p.settled) }

func readProgress(r *wire.Reader) (p progress) {
	p.applied = r.Uint()
	p.settled = r.Uint()
	return p
}

// A backlog remembers when the node first knew of each height that it has yet to apply.
type backlog []sighting

type sighting struct {
	height uint64
	at     time.Time
}

// note adds a height that is known to exist. Of the sightings that are older than the limit only the
// last is kept, since that alone decides when the node stops being late.
func (b *backlog) note(height, applied uint64, limit time.Duration, now time.Time) {
	if height > applied && (len(*b) == 0 || height > (*b)[len(*b)-1].height) {
		*b = append(*b, sighting{height: height, at: now})
	}
	for len(*b) > 0 && (*b)[0].height <= applied || len(*b) > 1 && now.Sub((*b)[1].at) > limit {
		*b = (*b)[1:]
	}
}

// overdue returns a height that has been known for longer than the limit and is not applied, or 0.
func (b backlog) overdue(applied uint64, limit time.Duration, now time.Time) uint64 {
	for _, s := range b {
		if s.height > applied && now.Sub(s.at) > limit {
			return s.height
		}
	}
	return 0
}

// A lagMeter compares a node's progress with its peers' reports and with its own log.
type lagMeter struct {
	mu      sync.Mutex
	peers   [protocol.Authorities]peerProgress // by their places in the group
	ofPeers backlog
	ofLog   backlog
}

type peerProgress struct {
	progress
	heard time.Time
}

func (m *lagMeter) hear(peer int, msg []byte, now time.Time) {
	report, err := wire.Parse(msg, readProgress)
	if err != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peers[peer] = peerProgress{progress: report, heard: now}
}

// forget drops the report of a peer who has been replaced, and lowers the heights that it has noted to what the others vouch for.
func (m *lagMeter) forget(peer int, g protocol.Group, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peers[peer] = peerProgress{}
	others, _ := m.vouched(g, now)
	if i := slices.IndexFunc(m.ofPeers, func(s sighting) bool { return s.height > others.applied }); i >= 0 {
		m.ofPeers[i].height = others.applied // It may have displaced a true height that is still overdue.
		m.ofPeers = m.ofPeers[:i+1]
	}
}

// vouched returns the progress that more peers have lately reported than can be Byzantine, so that
// an honest one has really come that far, and how many peers have reported. It needs m.mu.
func (m *lagMeter) vouched(g protocol.Group, now time.Time) (reached progress, reports int) {
	var applied, settled []uint64
	for _, peer := range m.peers {
		if now.Sub(peer.heard) < progressLifetime {
			applied = append(applied, peer.applied)
			settled = append(settled, peer.settled)
		}
	}
	slices.Sort(applied)
	slices.Sort(settled)
	if i := len(applied) - 1 - g.Faults(); i >= 0 {
		reached = progress{applied: applied[i], settled: settled[i]}
	}
	return reached, len(applied)
}

// A standing is what a node knows of itself at one moment.
type standing struct {
	progress
	group  protocol.Group
	height uint64 // of its own log
	// logLag is how long its state machines may take to apply a block of that log.
	logLag time.Duration
}

func (m *lagMeter) sample(own standing, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	peers, _ := m.vouched(own.group, now)
	m.ofPeers.note(peers.applied, own.applied, maxPeerLag, now)
	m.ofLog.note(own.height, own.applied, own.logLag, now)
}

// behind returns an error that wraps ErrBehind, or nil.
func (m *lagMeter) behind(own standing, now time.Time) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if peers, _ := m.vouched(own.group, now); own.settled+1 < peers.settled {
		return fmt.Errorf("%w: it has committed cycle %d, and its peers cycle %d", ErrBehind, own.settled, peers.settled)
	}
	if height := m.ofPeers.overdue(own.applied, maxPeerLag, now); height != 0 {
		return fmt.Errorf("%w: it has applied block %d, and its peers had applied block %d more than %v ago", ErrBehind, own.applied, height, maxPeerLag)
	}
	if height := m.ofLog.overdue(own.applied, own.logLag, now); height != 0 {
		return fmt.Errorf("%w: it has applied block %d, and its own log has had block %d for more than %v", ErrBehind, own.applied, height, own.logLag)
	}
	return nil
}

// trails reports whether the peers had applied a later block longer ago than a limit.
func (m *lagMeter) trails(applied uint64, limit time.Duration, now time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ofPeers.overdue(applied, limit, now) != 0
}

// isolated returns an error unless the node and the peers that have lately reported make a quorum.
func (m *lagMeter) isolated(g protocol.Group, now time.Time) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, reports := m.vouched(g, now); reports+1 < g.Quorum() {
		return fmt.Errorf("it hears %d of its peers, and needs %d to know that it is not behind", reports, g.Quorum()-1)
	}
	return nil
}

// Health measures how far the node is behind its peers and its own log, and whom it hears.
type Health struct {
	*Self
	followers *Followers
	registrar *Registrar
	role      Role
	lag       lagMeter
	attention attention
	stride    stride

	// Only reviewRest uses these.
	heard   []protocol.NodeID
	stirred time.Time // when there was last a reason not to rest
}

func newHealth(self *Self, followers *Followers, registrar *Registrar, role Role) *Health {
	h := &Health{Self: self, followers: followers, registrar: registrar, role: role}
	self.Go(h.measureLag)
	self.Go(h.tellProgress)
	self.Links.Handle(TopicProgress, self.FromPeers(func(peer int, msg []byte) { h.lag.hear(peer, msg, time.Now()) }))
	registrar.OnPeerReplaced(func(peer int) { h.lag.forget(peer, h.Group, time.Now()) })
	return h
}

func (h *Health) standing() standing {
	own := standing{group: h.Group, logLag: maxPeerLag}
	own.height, own.applied, _ = h.followers.Progress()
	if h.mirror == nil {
		own.settled, _ = h.role.Settlement()
		own.logLag = min(max(2*time.Duration(h.Net().CycleMS)*time.Millisecond, maxPeerLag), maxLogLag)
	}
	return own
}

// measureLag notes how far the peers and this node's own log are, and tells the log how far the node is.
func (h *Health) measureLag(ctx context.Context) error {
	for ctx.Err() == nil {
		own := h.standing()
		h.lag.sample(own, time.Now())
		h.reviewAttention(own, time.Now())
		h.reviewStride(own, time.Now())
		h.followers.orderer.log.Applied(own.applied)
		h.reviewRest(own)
		idle.Beat(ctx, RetryInterval) // A beat that stretched would be taken for a lapse of attention.
	}
	return nil
}

// tellProgress tells the peers how far this node is.
func (h *Health) tellProgress(ctx context.Context) error {
	var telling idle.Routine
	var pulse idle.Pulse
	for h.mirror == nil && ctx.Err() == nil {
		if telling.Due(h.Resting()) {
			own := h.standing()
			for _, peer := range h.Peers(h.Group) {
				h.Links.Send(int(peer), transport.Urgent, TopicProgress, own.encode())
			}
		}
		pulse.Beat(ctx, RetryInterval)
	}
	return nil
}

// reviewRest decides what [Self.Resting] reports. A node with a mirror knows of no settled cycle, and never rests.
func (h *Health) reviewRest(own standing) {
	if h.mirror != nil {
		return
	}
	if heard := h.Hears(); !slices.Equal(heard, h.heard) || !h.Ready() || h.registrar.LogEpoch() < h.Net().Epoch() {
		h.heard = heard
		h.stirred = time.Now()
	}
	resting := time.Since(h.stirred) > restAfter && own.settled >= h.Net().Due(h.Now().Add(wakeBefore))
	if resting != h.Resting() {
		h.resting.Store(resting)
		h.Links.Rest(resting)
	}
}

// Readiness returns nil if the node is ready in the operator's sense, and otherwise says why it is not.
// Unlike the signing guard it fails again whenever the node falls behind. It never waits for a state machine.
func (h *Health) Readiness() error {
	if lack, lacks := h.Lack(); lacks {
		return fmt.Errorf("it does not sign: %w", lack)
	}
	if log := h.registrar.consensusLog; log != nil {
		if err := log.Trouble(); err != nil {
			return err
		}
	}
	if !h.Ready() {
		return errors.New("it has not caught up with its peers, and does not sign yet")
	}
	now := time.Now()
	if err := h.lag.behind(h.standing(), now); err != nil {
		return err
	}
	if h.mirror != nil {
		return h.mirror.Readiness()
	}
	if epoch := h.registrar.LogEpoch(); epoch < h.Net().Epoch() {
		return fmt.Errorf("its log is not past the handover to epoch %d, and may still need the retired key's vote", epoch+1)
	}
	return h.lag.isolated(h.Group, now)
}

// Hears lists the other nodes that this one has heard from in the last moment.
func (h *Health) Hears() (heard []protocol.NodeID) {
	for id := range protocol.NodeID(protocol.Nodes) {
		if id != h.ID && h.Links.Alive(int(id)) {
			heard = append(heard, id)
		}
	}
	return heard
}

func (h *Health) heardOf(g protocol.Group) (count int) {
	for _, id := range h.Hears() {
		if id.Group() == g {
			count++
		}
	}
	if g == h.Group && h.Ready() {
		count++
	}
	return count
}
