package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/quorum"
	"korvane.example/korvane/protocol"
)

// A node does, without goroutines, what packages group and authority do around the state machines.
// Like them it expects any message to be lost, and asks again.
type node struct {
	*world
	id  protocol.NodeID
	log *log

	byzantine, forgetful bool // either counts against the fault budget
	side                 int  // of a partition
	skew                 millis
	up, ready            bool

	disk
	memory
}

// disk survives a crash.
type disk struct {
	stored      uint64 // the height of its log
	checkpoints []checkpoint
	backup      []checkpoint // older ones, which an operator might restore by mistake
	held        map[protocol.Hash][]byte
}

// memory does not.
type memory struct {
	*replica
	tally     *quorum.Tally
	contents  map[protocol.Claim][][]byte
	batches   []*batch
	undecided protocol.Hash
	deadline  millis
	told      uint64 // the last version of a ledger whose closing balances it has told
}

func newNode(w *world, id protocol.NodeID) *node {
	n := &node{world: w, id: id, log: w.logs[id.Group()], disk: disk{held: map[protocol.Hash][]byte{}}, skew: w.between(-30, 30)}
	n.start()
	n.ready = true
	w.after(w.between(1, tickTime), n.tick)
	return n
}

func (n *node) peers() []*node { return n.group(n.id.Group()) }

func (n *node) start() {
	if n.up || n.isRogue(n.id.Group()) {
		return
	}
	n.up = true
	n.memory = memory{
		replica: newReplica(n.world, n.id.Group(), n.checkpoints),
		tally:   n.newTally(), contents: map[protocol.Claim][][]byte{},
	}
}

func (n *node) crash(downFor millis) {
	n.note("crash", n.id)
	n.up = false
	n.ready = false
	n.memory = memory{}
	n.after(downFor, n.start)
}

// forget leaves the node with an old disk, an empty one, or what a peer can give it.
func (n *node) forget() {
	old := n.disk
	n.disk = disk{held: map[protocol.Hash][]byte{}}
	switch peer := pick(n.world, n.peers()...); {
	case n.chance(30):
		n.note("old disk", n.id)
		n.checkpoints = old.backup
	case n.chance(50) && peer.up && !peer.byzantine:
		n.note("rebuilt from a peer", n.id, peer.id)
		n.checkpoints = slices.Clone(peer.checkpoints)
		n.held = maps.Clone(peer.held)
	default:
		n.note("empty disk", n.id)
	}
}

// tick is all that a node does again and again.
func (n *node) tick() {
	n.after(tickTime, n.tick)
	if !n.up {
		return
	}
	heard := 0
	for _, peer := range n.peers() {
		if n.reaches(n, peer) && n.reaches(peer, n) {
			n.stored = max(n.stored, peer.stored)
			heard++
		}
	}
	n.work()
	if !n.up {
		return
	}
	// This is the signing guard.
	behind := slices.ContainsFunc(n.followers, func(f *follower) bool { return f.height < n.stored })
	n.ready = n.ready || heard >= n.id.Group().Quorum() && !behind
	if !n.ready {
		return
	}
	for _, stream := range inboxes[n.id.Group()] {
		n.repair(stream)
	}
	n.handOver()
	if n.council != nil {
		n.readClock()
		n.pushBatches()
	} else {
		n.tellClosing()
	}
}

// tellClosing tells the council the closing balances of some versions that follow a balance check. Unlike a real
// replica it heeds no clock and pauses nothing, so they are often stale, which must cost no more than an attempt.
func (n *node) tellClosing() {
	l := n.ledger
	if l.Busy() && l.Pending() == (protocol.Hash{}) && l.Version() > n.told && l.Version()%2 == 0 {
		n.told = l.Version()
		n.say(l.Closing(), n.group(protocol.Council)...)
	}
}

// work applies the blocks that are on disk. Each state machine has its own pace and its own
// checkpoints, but the council cannot pass a shard.
func (n *node) work() {
	if !n.up {
		return
	}
	limit := n.stored
	for i, f := range n.followers {
		for f.height < n.stored && (f != n.main() || f.height < limit) {
			out, state, ok := f.step(n.log, n.fetch)
			if !ok {
				break
			}
			n.check.applied(n, i, state)
			if n.chance(4) {
				n.takeCheckpoint(i)
			}
			if !n.healed && n.ready && n.IntN(2000) == 0 {
				n.note("crash between deciding and signing")
				n.crash(n.between(1, cycleTime/2))
				return
			}
			n.emit(out)
		}
		limit = min(limit, f.height)
	}
	if n.council != nil {
		if digest, timeout, _ := n.council.Undecided(); digest != n.undecided {
			n.undecided = digest
			n.deadline = n.now + millis(timeout.Milliseconds())
		}
	}
}

func (n *node) takeCheckpoint(i int) {
	if n.checkpoints == nil {
		n.checkpoints = make([]checkpoint, len(n.followers))
	}
	if n.chance(30) {
		n.backup = slices.Clone(n.checkpoints)
	}
	n.checkpoints[i] = n.followers[i].checkpoint()
}

var errNoBlob = errors.New("no peer within reach gives the blob")

func (n *node) fetch(hash protocol.Hash) ([]byte, error) {
	for _, peer := range n.peers() {
		if blob, ok := peer.held[hash]; ok && (peer == n || !peer.byzantine && n.reaches(peer, n)) {
			n.held[hash] = blob
			return blob, nil
		}
	}
	return nil, errNoBlob
}

func (n *node) emit(out output) {
	for _, b := range out.bulletins {
		n.say(b, n.group(addressee(b.Claim.Slot))...)
	}
	for _, a := range out.answered {
		n.answered(a)
	}
}

// readClock is the only way in which time enters the council.
func (n *node) readClock() {
	net := n.council.Network()
	closed, due := n.council.Closed(), net.Due(time.UnixMilli(n.Net.Origin+int64(n.now+n.skew)))
	hasty := n.byzantine && n.chance(20)
	if hasty {
		due++
	}
	for cycle := closed + 1; cycle <= due; cycle++ {
		n.say(machine.Bulletin{Claim: n.council.Governance().ClockVote(protocol.Cut, cycle)}, n.peers()...)
	}
	// Renewals come at any moment here, even between the votes for a cut.
	if n.WrongClocks && !n.healed && n.chance(25) {
		n.say(machine.Bulletin{Claim: protocol.RenewalClaim(n.council.Governance().Round() + 1)}, n.peers()...)
	}
	if s, ok := n.council.Unsealed(); ok {
		n.say(machine.Bulletin{Claim: s}, n.peers()...)
	}
	if count, ordered := n.council.QueueCount(); count.Number > ordered {
		n.say(machine.Bulletin{Claim: count}, n.peers()...)
	}
	if vote := n.council.NextDraftStep().Vote; n.Drafting && vote.Kind != 0 {
		n.say(machine.Bulletin{Claim: vote}, n.peers()...)
	}
	if vote := n.council.NextDraftStep().Mend; n.Drafting && vote.Kind != 0 {
		n.say(machine.Bulletin{Claim: vote}, n.peers()...)
	}
	// Balance checks are early for some cycles, late for others, and too late for the rest.
	if balanceChecked := n.council.BalanceChecked(); balanceChecked <= due && (n.now+n.skew+millis(due%4)*cycleTime/6)/cycleTime > millis(due) {
		n.say(machine.Bulletin{Claim: n.council.Governance().ClockVote(protocol.BalanceCheckDue, due+1)}, n.peers()...)
	}
	if n.undecided != (protocol.Hash{}) && (n.now > n.deadline || hasty) {
		n.say(cast.Deadline(n.undecided), n.peers()...)
	}
}

// say signs, if the node has caught up, and sends the share.
func (n *node) say(b machine.Bulletin, to ...*node) {
	if !n.ready {
		return
	}
	if _, known := n.check.signers[b.Claim]; !known && !n.byzantine {
		// The whole group is about to sign this. Its shares cost less to verify
		// together than as they arrive, and the Network remembers the good ones.
		_ = n.Net.VerifyShares(n.Attest(b.Claim, []int{0, 1, 2, 3, 4, 5, 6}[:n.id.Group().Size()]...))
	}
	n.check.signed(n, b)
	contribution := n.contribution(b)
	falsehood := contribution
	if n.byzantine && n.chance(40) {
		falsehood = n.misbehave(b)
	}
	for _, peer := range to {
		e := contribution
		if n.byzantine && n.chance(70) {
			e = falsehood
		}
		n.send(n, peer, func() { peer.hear(e) })
	}
}

func (n *node) contribution(b machine.Bulletin) *machine.Entry {
	return &machine.Entry{Attestation: n.Attest(b.Claim, n.id.Index()), Items: b.Items}
}

// hear takes one node's share.
func (n *node) hear(e *machine.Entry) {
	s, share := e.Claim, e.Shares[0]
	completed := false
	if n.tally.Needs(s, int(share.Signer)) {
		if n.Net.VerifyShares(protocol.Attestation{Claim: s, Epoch: n.tally.Epoch(), Shares: e.Shares}) != nil {
			return
		}
		var evidence []protocol.Evidence
		completed, evidence = n.tally.Add(s, share)
		n.check.accused(evidence)
	}
	switch s.Kind {
	case protocol.Instruction, protocol.Receipt:
		fresh := n.contents[s] == nil && machine.Lists(s, e.Items)
		if fresh {
			n.contents[s] = e.Items
		}
		if completed || fresh {
			n.offer(s.Slot)
		}
	case protocol.ClosingBalances:
		if a, ok := n.tally.Attested(s); ok && completed && machine.Lists(s, e.Items) {
			n.note("closing balances", s.Slot)
			n.log.submit(n, machine.Entry{Attestation: a, Items: e.Items}.Encode())
		}
	case protocol.NewRoster:
		if a, ok := n.tally.Attested(s); ok {
			n.learn(machine.Entry{Attestation: a, Items: e.Items})
		}
	case protocol.BatchStored, protocol.Answers:
		if completed {
			n.advanceBatches()
		}
	default:
		// Also when this node repeats itself, which it does until the log has it.
		if a, ok := n.tally.Attested(s); ok && (completed || int(share.Signer) == n.id.Index()) {
			n.log.submit(n, machine.Entry{Attestation: a}.Encode())
		}
	}
}

// inboxes lists the streams that each group takes from the others.
var inboxes = [...][]protocol.Slot{
	protocol.Council:       {{Kind: protocol.Receipt, Stream: uint16(protocol.TitleNet)}, {Kind: protocol.Receipt, Stream: uint16(protocol.ReserveLedger)}},
	protocol.TitleNet:      {{Kind: protocol.Instruction, Stream: uint16(protocol.TitleNet)}},
	protocol.ReserveLedger: {{Kind: protocol.Instruction, Stream: uint16(protocol.ReserveLedger)}},
}

func addressee(slot protocol.Slot) protocol.Group {
	if slot.Kind == protocol.Instruction {
		return protocol.Group(slot.Stream)
	}
	return protocol.Council
}

// offer gives the log an instruction or a receipt, if it has all of it. Unlike a real node it does not
// wait for the turn, which leaves the order to the state machine.
func (n *node) offer(slot protocol.Slot) bool {
	a, ok := n.tally.Attested(protocol.Claim{Slot: slot})
	e := machine.Entry{Attestation: a, Items: n.contents[a.Claim]}
	if !ok || e.Items == nil || slot.Number <= n.taken(slot) {
		return false
	}
	if n.IntN(100) == 0 {
		e = n.storeAsBlob(e)
	}
	n.log.submit(n, e.Encode())
	return true
}

// repair offers again what the log has not taken, and asks for the first that is missing.
func (n *node) repair(slot protocol.Slot) {
	slot.Number = n.taken(slot) + 1
	for n.offer(slot) {
		slot.Number++
	}
	// A request for what nobody has published gets no answer, and need not be simulated.
	if slot.Number <= n.check.published(slot) {
		for _, peer := range n.group(slot.Speaker()) {
			n.want(peer, slot)
		}
	}
}

// want asks a peer to sign again what it has published.
func (n *node) want(peer *node, slot protocol.Slot) {
	n.send(n, peer, func() {
		f := peer.main()
		if slot.Kind == protocol.Answers {
			f = peer.followers[slot.Stream]
		}
		if b, ok := machine.Published(&f.records, slot); ok {
			peer.say(b, n)
		}
	})
}
