package replica

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// outgoingValidator is the transport's name for a retired node that must still help to decide its
// group's last blocks of an epoch. Only the log hears it.
const outgoingValidator = protocol.Nodes

// ErrRetired is wrapped by the fatal error of a node whose seat has gone to other keys.
var ErrRetired = errors.New("this node has been replaced")

// An announcement is what a node tells anyone who asks at its peer port. That is how a node
// with no links finds out why it has none.
type announcement struct {
	// deciding is the epoch whose validators decide the next block of its log, or 0 until it has
	// caught up. Its heads must also be [heads.Guard.Carried] so far. Nothing but its own signature proves this.
	deciding uint32
	// passed is the same for its log alone. A retired node goes by that, since a head may need the successor that is to have its host.
	passed uint32
	news   protocol.News
}

// notCarried is a bit in an announcement's epoch, which says that only its log has come so far.
const notCarried = 1 << 31

func readAnnouncement(r *wire.Reader) announcement {
	epoch := r.Uint32()
	posted := announcement{passed: epoch &^ notCarried, news: protocol.ReadNews(r)}
	if epoch == posted.passed {
		posted.deciding = epoch
	}
	return posted
}

// recallRosters learns the handovers on this disk. If that file is damaged, peers have the same.
func recallRosters(c *config.Node, log *slog.Logger) error {
	kept, err := loadSealed(rostersPath(c), log, protocol.ReadNews)
	c.Network.Hear(kept, func(protocol.Handover) bool { return true })
	return err
}

// KeepRosters saves the known handovers in a process's folder.
func KeepRosters(c *config.Node) error {
	return writeSealed(rostersPath(c), c.Network.NewsAfter(0).Append(nil))
}

func rostersPath(c *config.Node) string { return filepath.Join(c.DataDir, "rosters") }

// AwaitSeat reads the handovers on this disk. If no roster so far lists this node's keys,
// it then waits until one does. It must come before the links are made.
func AwaitSeat(ctx context.Context, c *config.Node, log *slog.Logger) error {
	if err := recallRosters(c, log); err != nil {
		return err
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	announcements := &enquirer{config: c, read: enquireFrom(c)}
	for turn := 0; ; turn++ {
		if _, listed := c.HoldsSeat(); listed {
			return nil
		}
		if turn%1200 == 0 {
			log.Info("waiting for the authorities to give the seat to this node's keys", "epoch", c.Network.Epoch())
		}
		// A handover proves itself, so any seat's address will do, this node's own included.
		asking.Go(func() { announcements.ask(ctx, protocol.NodeID(turn%protocol.Nodes)) })
		if idle.For(ctx, RetryInterval/2) != nil {
			return ctx.Err()
		}
	}
}

// A Registrar keeps a node in step with the roster. A countersigned handover proves itself, so the node acts on one
// as soon as it hears of it, from anyone: it stops hearing and counting the retired keys, and has its
// log order the handover. Its state machines go by the log alone.
type Registrar struct {
	*Self
	// Lost, unless nil, reports whether a group awaits its recovery, so that no handover can wait for it. Set it before the node runs.
	Lost func(protocol.Group) bool
	// Offers has a handover that the council wants a ledger to countersign. It is offered again and again.
	Offers chan protocol.Handover

	attester      *Attester
	evidence      *EvidenceFile
	announcements enquirer
	arrivals      arrivals
	forgets       []func(peer int) // fixed before the node runs

	consensusLog *resumedLog // nil at a node with a mirror
	news         chan struct{}
	linking      sync.Mutex  // keeps a retired key from being linked after its successor
	hosting      atomic.Bool // there is an outgoing validator
	// dismissals has a bit for each peer that has said that it needs no more votes from this retired node.
	dismissals atomic.Uint32
	// forgotten is the last roster up to which the retired keys' links have ended, and their words are forgotten.
	forgotten atomic.Pointer[protocol.Roster]

	roster *protocol.Roster // the last that the node has acted on
	posted [3]uint32        // the epochs by which the announcement was chosen
	hosted transport.Peer   // the outgoing validator
}

// newRegistrar must come before the log is opened.
func newRegistrar(n *Self, attester *Attester, evidence *EvidenceFile) *Registrar {
	r := &Registrar{Self: n, attester: attester, evidence: evidence, news: make(chan struct{}, 1), Offers: make(chan protocol.Handover, 1)}
	r.announcements = enquirer{config: n.Config, read: n.Enquire, standsAlone: r.standsAlone}
	r.roster, _ = n.Net().RosterOf(0)
	r.forgotten.Store(r.roster)
	n.Links.Handle(TopicHandovers, func(_ int, msg []byte) { r.hear(msg) })
	n.Links.AfterLate(r.forgetLate)
	n.Links.Serve(TopicHandovers, n.ForPeers(func(request []byte) ([]byte, error) {
		epoch, err := wire.Parse(request, (*wire.Reader).Uint32)
		return n.Net().NewsAfter(epoch).Append(nil), err
	}))
	n.Go(r.run)
	n.Go(r.askAround)
	n.Go(r.watchNewcomers)
	return r
}

// OnPeerReplaced adds a function that forgets what a node of this group has said. It is given that node's place in the group,
// once the seat has changed hands and the link to the retired key has ended, and again, on any goroutine, after each message
// that outlasts such a link. Call it before the node runs.
func (r *Registrar) OnPeerReplaced(forget func(peer int)) { r.forgets = append(r.forgets, forget) }

// forget drops what a seat's holder has said, if that is a peer.
func (r *Registrar) forget(seat protocol.NodeID) {
	if seat.Group() == r.Group && seat != r.ID {
		for _, forget := range r.forgets {
			forget(seat.Index())
		}
	}
}

// forgetLate follows a message that outlasted its link. If the key is retired, its word may have been noted after it was forgotten.
func (r *Registrar) forgetLate(from int, key [32]byte) {
	if seat := protocol.NodeID(from); from < protocol.Nodes && r.Net().Node(seat).LinkKey != key {
		r.forget(seat)
	}
}

// Replacing reports whether what is noted of a peer, which it names by its place in the group, may be a retired key's word.
// That is so from when the handover is known until the last forgetting has returned. Whoever is about to decide something for good
// asks this first, and then reads its notes. It takes no lock.
func (r *Registrar) Replacing(peer int) bool {
	seat, latest := r.Group.Node(peer), r.Net().Roster()
	if latest.Since(seat) == 0 || seat == r.ID {
		return false
	}
	return !latest.Keeps(r.forgotten.Load(), seat) || r.Links.Lingers(int(seat), latest.Node(seat).LinkKey)
}

func (r *Registrar) hear(list []byte) {
	news, _ := wire.Parse(list, protocol.ReadNews)
	if offer := r.Net().Hear(news, r.standsAlone); offer != nil {
		select {
		case r.Offers <- *offer:
		default:
		}
	}
	r.wake()
}

// standsAlone reports whether a handover needs no countersignature. A node that has yet to restore its state may have passed the switch.
func (r *Registrar) standsAlone(h protocol.Handover) bool {
	if r.configVersion.Load() == nil && r.Folder != nil && r.Folder.Version() >= protocol.CountersigningVersion {
		return false
	}
	return r.Net().StandsAlone(h)
}

// premature reports whether an entry is a handover that may never be countersigned. No honest node
// proposes such an entry or votes for it, so whatever a log has ordered needs no further proof.
// A forgery is none. It is ordered to no effect like any other junk, and its proposer is reported.
func (r *Registrar) premature(entry []byte) bool {
	h, ok := machine.ParseHandover(entry)
	if !ok {
		return false
	}
	if next, known := r.Net().RosterOf(h.Attestation.Epoch + 1); known && next.HandoverRoot() == h.Attestation.Claim.Root {
		return false
	}
	if r.standsAlone(h) {
		return false
	}
	err := r.Net().CheckHandover(h)
	return err == nil || errors.Is(err, protocol.ErrUnknownEpoch)
}

// Learn verifies a handover, and has the node act on it.
func (r *Registrar) Learn(h protocol.Handover) error {
	defer r.wake()
	return r.Net().Learn(h)
}

func (r *Registrar) wake() {
	select {
	case r.news <- struct{}{}:
	default:
	}
}

// validators returns the vote keys of this node's group.
func (r *Registrar) validators(epoch uint32) (keys []ed25519.PublicKey) {
	roster, _ := r.Net().RosterOf(epoch)
	for i := range r.Group.Size() {
		key := roster.Node(r.Group.Node(i)).VoteKey
		keys = append(keys, key[:])
	}
	return keys
}

// handover is the log's test of an entry.
func (r *Registrar) handover(epoch uint32, entry []byte) ([]ed25519.PublicKey, bool) {
	h, ok := machine.ParseHandover(entry)
	if !ok || h.Attestation.Claim.Number != uint64(epoch) || r.Net().Learn(h) != nil {
		return nil, false
	}
	r.wake()
	return r.validators(epoch), true
}

func (r *Registrar) retiredKey(node int, key ed25519.PublicKey) bool {
	return r.Net().Node(r.Group.Node(node)).VoteKey != protocol.Key(key)
}

// heirs returns the vote keys that have had a seat after this one. Earlier releases count no heir's vote. They are gone once
// ledgers countersign, which a node that is catching up can tell from the handovers.
func (r *Registrar) heirs(node int, key ed25519.PublicKey) (heirs []ed25519.PublicKey) {
	net, seat := r.Net(), r.Group.Node(node)
	if !r.retiredKey(node, key) {
		return nil
	}
	news := net.NewsAfter(0)
	if !net.Countersigns() && news.Countersigned == nil {
		return nil
	}
	for _, h := range slices.Backward(news.Handovers) {
		if h.Recovery != nil || h.Change.Node != seat {
			continue
		}
		if h.Change.Info.VoteKey == protocol.Key(key) {
			break
		}
		heirs = append(heirs, h.Change.Info.VoteKey[:])
	}
	return heirs
}

// awaits reports whether the log has yet to order the handover to an epoch.
func (r *Registrar) awaits(epoch uint64) bool {
	ordered, _ := r.consensusLog.Epochs()
	return epoch > uint64(ordered)
}

func (r *Registrar) run(ctx context.Context) error {
	for {
		if err := r.adopt(ctx); err != nil {
			return err
		}
		pause := time.Hour
		if r.consensusLog != nil && r.steerLog() {
			pause = RetryInterval / 10
		}
		select {
		case <-r.news:
		case <-time.After(pause):
		case <-ctx.Done():
			return nil
		}
	}
}

// adopt acts on the handovers that have been learned since it last ran.
func (r *Registrar) adopt(ctx context.Context) error {
	c, latest := r.Config, r.Net().Roster()
	if latest == r.roster {
		return nil
	}
	handovers := r.Net().HandoversAfter(0)[:latest.Epoch]
	fresh := handovers[r.roster.Epoch:]
	if until, _ := c.HoldsSeat(); until != 0 && until <= latest.Recovered(r.Group) {
		r.retired.Store(true) // Its log has ended, so nobody needs its votes.
		return errors.Join(r.farewell(), KeepRosters(c))
	}
	if until, _ := c.HoldsSeat(); until != 0 && !r.retired.Swap(true) {
		if r.consensusLog == nil {
			return r.farewell()
		}
		// Its votes need no state machine, and its state machines may now lack what only peers could give.
		go func() {
			if _, err := r.consensusLog.CaughtUp(ctx); err == nil {
				r.consensusLog.StartVoting()
			}
		}()
	}
	for _, h := range fresh {
		seats := seatsOf(h)
		r.attester.succeed(seats...)
		for _, seat := range seats {
			r.evidence.recount(seat)
			r.Log.Info("a seat has changed hands", "seat", seat.String(), "epoch", h.Attestation.Epoch+1)
		}
	}
	r.roster = latest
	if r.consensusLog != nil {
		r.consensusLog.Sweep()
		for id := range protocol.NodeID(protocol.Nodes) {
			if config.Linked(c.ID, id) {
				r.Links.Send(int(id), transport.Urgent, TopicHandovers, r.Net().NewsAfter(latest.Epoch-1).Append(nil))
				r.link(id)
			}
		}
	}
	for _, h := range fresh {
		for _, seat := range seatsOf(h) {
			r.forget(seat)
		}
	}
	r.forgotten.Store(latest)
	return KeepRosters(c)
}

// link joins this process to a seat's present holder, wherever that is now.
func (r *Registrar) link(id protocol.NodeID) {
	r.linking.Lock()
	defer r.linking.Unlock()
	r.Links.Link(int(id), transport.Peer{Key: r.Net().Node(id).LinkKey, Address: r.Config.Dials(id), Fallback: r.Config.Fallback(id)})
}

func seatsOf(h protocol.Handover) (seats []protocol.NodeID) {
	for _, seat := range h.Seats() {
		seats = append(seats, seat.Node)
	}
	return seats
}

// steerLog brings the log to the roster, and reports whether there is some way to go.
func (r *Registrar) steerLog() (behind bool) {
	ordered, deciding := r.consensusLog.Epochs()
	latest := r.roster.Epoch
	var claimed uint32
	if r.ready.Load() {
		claimed = deciding
	}
	if r.heads != nil && r.Net().CoversConfirmations() && r.heads.Carried() < claimed {
		claimed |= notCarried
	}
	if epochs := [3]uint32{claimed, deciding, latest}; epochs != r.posted {
		r.posted = epochs
		r.Links.Post(r.Net().NewsAfter(0).Append(wire.AppendUint(nil, claimed)))
	}
	if outgoing := r.outgoing(deciding); outgoing != r.hosted { // Its move may be learned after the handover.
		r.hosted = outgoing
		r.Links.Link(outgoingValidator, outgoing)
		r.hosting.Store(outgoing != transport.Peer{})
	}
	if ordered < latest && r.ready.Load() {
		_ = r.consensusLog.Submit(machine.HandoverEntry(r.Net().HandoversAfter(ordered)[0]).Encode(), false) // It is offered again.
	}
	return deciding < latest
}

// outgoing returns the first of an epoch's validators to have been retired, if there is one.
// An address under [peers] may be its own or its successor's, so that is tried as well as the roster's.
func (r *Registrar) outgoing(epoch uint32) transport.Peer {
	then, known := r.Net().RosterOf(epoch)
	for _, h := range r.Net().HandoversAfter(epoch) {
		if seat := h.Change.Node; known && h.Recovery == nil && seat.Group() == r.Group && seat != r.ID && !then.Keeps(r.roster, seat) {
			return transport.Peer{Key: then.Node(seat).LinkKey, Address: r.Net().LocatedIn(then, seat).PeerAddress, OtherAddress: r.Config.Override(seat), Only: TopicLog}
		}
	}
	return transport.Peer{}
}

// askAround asks each peer in turn for handovers, in case the news was lost. A node with a mirror
// asks its source, for as long as that answers.
func (r *Registrar) askAround(ctx context.Context) error {
	// Other groups answer no calls, and an announcement takes a connection, so theirs are read in one round of so many.
	const rounds = 3
	var asking idle.Routine
	var pulse idle.Pulse
	for turn := 0; pulse.Beat(ctx, RetryInterval) == nil; {
		if !asking.Due(r.Resting()) {
			continue
		}
		turn++
		id := protocol.NodeID(turn % protocol.Nodes)
		if r.consensusLog == nil && r.Links.Alive(int(r.ID)) {
			id = r.ID
		} else if !r.worthAsking(id) || id.Group() != r.Group && r.Links.Alive(int(id)) && turn/protocol.Nodes%rounds != 0 {
			continue
		}
		go r.ask(ctx, id)
	}
	return nil
}

// worthAsking reports whether to ask a seat for handovers. One to which this node never links is asked only
// while too few of the group are heard to include an honest node, since all the others may have been replaced.
func (r *Registrar) worthAsking(id protocol.NodeID) bool {
	if config.Linked(r.ID, id) {
		return true
	}
	heard := 0
	for i := range r.Group.Size() {
		if peer := r.Group.Node(i); peer != r.ID && r.Links.Alive(int(peer)) {
			heard++
		}
	}
	return id != r.ID && heard <= r.Group.Faults()
}

func (r *Registrar) ask(ctx context.Context, id protocol.NodeID) {
	if id.Group() == r.Group && r.Links.Alive(int(id)) && !r.retired.Load() {
		ctx, cancel := context.WithTimeout(ctx, enquiryTimeout)
		defer cancel()
		if reply, err := r.Links.Call(transport.WithMaxReply(ctx, transport.MaxMessage), int(id), TopicHandovers, wire.AppendUint(nil, r.Net().Epoch())); err == nil {
			r.hear(reply)
			return
		}
	}
	posted := r.announcements.ask(ctx, id)
	r.wake()
	// That peer needs no more votes from this node, and can give the others the blocks. It takes more than
	// could be Byzantine: a Byzantine node who then fell silent would leave too few to let the newcomer in.
	if until, _ := r.Config.HoldsSeat(); until != 0 && id.Group() == r.Group && posted.passed >= until {
		if peer := uint32(1) << id.Index(); bits.OnesCount32(r.dismissals.Or(peer)|peer) > r.Group.Faults() {
			r.Fatal(r.farewell())
		}
	}
}

func (r *Registrar) farewell() error {
	until, _ := r.Config.HoldsSeat()
	return fmt.Errorf("%w: %s has had other keys since epoch %d. Leave it down, and keep its key file until 'korvane may-destroy key' says yes", ErrRetired, r.ID, until)
}

// past reports whether a quorum of a group has caught up, and is decided by the validators of an epoch or a later one.
// An answer that comes too late for one try counts in the next.
func (r *Registrar) past(ctx context.Context, g protocol.Group, epoch uint32) bool {
	try, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := make(chan uint32, g.Size())
	ask := func(id protocol.NodeID) {
		posted, timedOut := r.announcements.askBriefly(try, id)
		if !timedOut {
			heard <- posted.deciding
			return
		}
		heard <- r.announcements.lately(id)
		r.announcements.askPatiently(ctx, id)
	}
	for i := range g.Size() {
		if id := g.Node(i); id == r.ID {
			_, deciding := r.consensusLog.Epochs()
			heard <- deciding
		} else {
			go ask(id)
		}
	}
	count := 0
	for i := 0; i < g.Size() && count < g.Quorum(); i++ {
		if <-heard >= epoch {
			count++
		}
	}
	return count == g.Quorum()
}

// unsteady returns a group that has yet to get past the last change of g's seats. A log has room for
// one outgoing validator, so to retire another sooner could leave g without a quorum for good, or with
// nobody who has its books. And a ledger that fell several of the council's handovers behind would
// still count so many retired keys that, with the Byzantine nodes, they could forge an instruction.
func (r *Registrar) unsteady(ctx context.Context, g protocol.Group) (_ protocol.Group, found bool) {
	var last uint32
	for i := range g.Size() {
		last = max(last, r.Net().Roster().Since(g.Node(i)))
	}
	for _, other := range protocol.Groups {
		if r.Lost != nil && r.Lost(other) {
			continue
		}
		if last > 0 && (other == g || g == protocol.Council) && !r.past(ctx, other, last) {
			return other, true
		}
	}
	return g, r.awaitsNewcomer(ctx, g)
}

// HandOver signs the handover that this node's council has published, once the seat's group can
// bear it, and gathers the outgoing roster's signatures. It returns once the epoch has begun.
func (r *Registrar) HandOver(ctx context.Context, epoch uint32, transition protocol.Transition) {
	change := transition.Change
	due := func() bool { return r.Net().Epoch() < epoch && ctx.Err() == nil }
	for said := map[protocol.Group]bool{}; due(); _ = idle.For(ctx, RetryInterval) {
		g, found := r.unsteady(ctx, change.Node.Group())
		if !found {
			break
		}
		if !said[g] {
			said[g] = true
			r.Log.Info("a handover waits for a quorum and any newcomer to be ready, and past the last one", "of", g.String(), "seat", change.Node.String())
		}
	}
	r.complete(ctx, transition.Claim(epoch), func(a protocol.Attestation) {
		offer := protocol.News{Handovers: []protocol.Handover{{Attestation: a, Transition: transition}}}
		if r.Net().Hear(offer, r.standsAlone) == nil {
			return
		}
		for id := protocol.Authorities; id < protocol.Nodes; id++ {
			r.Links.Send(id, transport.Urgent, TopicHandovers, offer.Append(nil))
		}
	})
}

// Countersign gathers this ledger's signatures on a handover that it has agreed to. It returns once the epoch has begun.
func (r *Registrar) Countersign(ctx context.Context, h protocol.Handover) {
	r.complete(ctx, h.Countersignature(r.Group), func(a protocol.Attestation) {
		r.Net().Hear(protocol.News{Handovers: []protocol.Handover{h}, Countersigned: &a}, r.standsAlone)
	})
}

// complete signs a claim until the epoch of its number has begun, and gives the group's attestation to use.
func (r *Registrar) complete(ctx context.Context, claim protocol.Claim, use func(protocol.Attestation)) {
	// Each says it again and again, and none on request, or a Byzantine node could have it signed sooner.
	for uint64(r.Net().Epoch()) < claim.Number && ctx.Err() == nil {
		r.attester.SayToAll(claim)
		wait, cancel := context.WithTimeout(ctx, 2*RetryInterval)
		if a, err := r.attester.AwaitQuorum(wait, claim, RetryInterval, func(silent []protocol.NodeID) { r.attester.Say(claim, silent...) }); err == nil {
			use(a)
			r.wake()
			_ = r.awaitEpoch(wait, uint32(claim.Number)) // It may wait for a ledger, or the tally may be of another epoch.
		}
		cancel()
	}
}

// awaitEpoch waits until the node knows the roster that a block goes by.
func (r *Registrar) awaitEpoch(ctx context.Context, epoch uint32) error {
	for r.Net().Epoch() < epoch {
		if idle.For(ctx, RetryInterval/20) != nil {
			return ctx.Err()
		}
	}
	return nil
}

// LogEpoch returns the epoch whose validators decide the next block of this node's log. A key that
// was retired in a later epoch still has its vote there. A node with a mirror returns 0.
func (r *Registrar) LogEpoch() uint32 {
	if r.consensusLog == nil {
		return 0
	}
	_, deciding := r.consensusLog.Epochs()
	return deciding
}
