package sim

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A promise names a checker.
type promise string

// The five promises of the brief, and then our own.
const (
	oneCertificate promise = "one certificate" // for a digest, and every leg ends matching it
	exactlyOnce    promise = "exactly once"    // what is acknowledged settles once, or is rejected
	conservation   promise = "conservation"    // nets sum to zero, and settling leaves supply alone
	lockHolds      promise = "locks hold"      // only a certificate unlocks
	cycleOrder     promise = "cycle order"     // in settling, and in every read

	agreement     promise = "replicas agree" // byte for byte, and no honest node is proved to have equivocated
	auditable     promise = "auditable"      // a block that the audit log leaves out changes nothing
	threeAttempts promise = "three attempts" // are all that shortfalls may cost
	fundedSettles promise = "funded settles" // nothing is excluded from a cycle that everyone could pay for
	fiveApprove   promise = "five approve"   // or nothing changes, and what they approve is obeyed
	progress      promise = "progress"       // after healing
	noPanic       promise = "no panic"
)

// A checker sees all. It has one more replica of each group, which never fails and takes each block as
// it is decided. Every node must match that replica byte for byte, and that replica must match a model
// that reads the raw blocks and uses none of the state machines' logic.
type checker struct {
	*world
	replicas [len(protocol.Groups)]*replica
	council  *council.Council
	states   [len(protocol.Groups)][][][]byte // by follower, and by height less one

	instructions, receipts [len(protocol.Groups)][]machine.Bulletin
	signers                map[protocol.Claim]uint8 // the honest ones, as bits
	verdicts               map[protocol.Hash]protocol.Verdict

	// What members have really signed.
	transactions map[string]bool // by encoding
	requests     []protocol.Request

	books  [len(protocol.Groups)]*books
	shared sharedRecord
	// freeAfter is, by ledger, the first instruction after which it had no lock and no further instruction,
	// once the members had all their answers. It is zero until then.
	freeAfter [len(protocol.Groups)]uint64
	register
	statute
}

func newChecker(w *world) *checker {
	c := &checker{
		world: w, signers: map[protocol.Claim]uint8{}, verdicts: map[protocol.Hash]protocol.Verdict{},
		transactions: map[string]bool{}, register: newRegister(), statute: newStatute(w), shared: newSharedRecord(w),
	}
	for _, g := range protocol.Groups {
		c.replicas[g] = newReplica(w, g, nil)
		c.states[g] = make([][][]byte, len(c.replicas[g].followers))
	}
	for _, g := range protocol.Ledgers {
		c.books[g] = newBooks(c, g)
	}
	c.council = c.replicas[protocol.Council].council
	return c
}

// stream returns all that has been decided in a stream of instructions or receipts.
func (c *checker) stream(slot protocol.Slot) []machine.Bulletin {
	if slot.Kind == protocol.Instruction {
		return c.instructions[slot.Stream]
	}
	return c.receipts[slot.Stream]
}

func (c *checker) published(slot protocol.Slot) uint64 { return uint64(len(c.stream(slot))) }

// decided checks a block at the moment when a log decides it.
func (c *checker) decided(g protocol.Group, height uint64, block [][]byte) {
	c.note("block", g, height)
	var all output
	for i, f := range c.replicas[g].followers {
		snapshot, sum := f.snapshot(), f.sum
		out, state, _ := f.step(c.logs[g], func(hash protocol.Hash) ([]byte, error) { return c.blobs[hash], nil })
		// A ledger's snapshot has the height, and its books are held against the model after every block.
		if out.idle && (len(out.bulletins)+len(out.answered) > 0 || f.sum != sum || !g.IsLedger() && !bytes.Equal(f.snapshot(), snapshot)) {
			c.fail(auditable, "state machine %d of %s acts at height %d, where no entry had an effect", i, g, height)
		}
		c.states[g][i] = append(c.states[g][i], state)
		all.bulletins = append(all.bulletins, out.bulletins...)
		all.answered = append(all.answered, out.answered...)
	}
	entries := c.genuine(g, block)
	if g.IsLedger() {
		c.receipts[g] = append(c.receipts[g], all.bulletins...)
		c.books[g].follow(entries)
		c.noteFreedom(g)
		for _, b := range all.bulletins {
			if report, _ := protocol.ParseReport(b.Items); report.More {
				c.note("receipt with more pages", g, b.Claim.Number)
			}
		}
		return
	}
	first := len(c.laws) - 1
	c.height = height
	c.takeIn(entries, all.answered)
	for uint64(len(c.shared.cutAt)) < c.closed {
		c.shared.cutAt = append(c.shared.cutAt, c.now)
	}
	c.compareConfigVersions()
	c.conclude()
	for _, ledger := range protocol.Ledgers {
		if c.council.Overview().Ledgers[ledger].Repaired > 0 && !c.isRogue(ledger) {
			c.fail(fundedSettles, "the council had a balance wrong, though %s has told it nothing false", ledger)
		}
	}
	for _, b := range all.bulletins {
		c.instructions[b.Claim.Stream] = append(c.instructions[b.Claim.Stream], b)
		c.issued(b, c.laws[first:])
	}
}

// genuine returns the members' entries, and those that a quorum really signed.
// It knows every key, so it compares signatures and need not verify them. A
// forgery ends the block for its stream.
func (c *checker) genuine(log protocol.Group, block [][]byte) (entries []machine.Entry) {
	epoch := c.logs[log].epochs[c.logs[log].height()-1]
	quorum := func(a protocol.Attestation) bool {
		g, last := a.Claim.Speaker(), -1
		for _, share := range a.Shares {
			i := int(share.Signer)
			if i <= last || i >= g.Size() || c.AttestIn(epoch, a.Claim, i).Shares[0] != share {
				return false
			}
			last = i
		}
		return len(a.Shares) >= g.Quorum()
	}
	ended := map[protocol.Slot]bool{}
	for _, data := range block {
		e, err := machine.ParseEntry(data)
		if err != nil || e.Claim.Kind == protocol.NewRoster {
			continue
		}
		if e.Stored != nil && e.Stored.Claim.Speaker() == log && quorum(*e.Stored) {
			e.Items, _ = wire.Parse(c.blobs[e.Stored.Claim.Root], (*wire.Reader).Chunks)
		}
		s, good := e.Claim, len(e.Items) > 0
		if s.Kind == protocol.Moved {
			good = len(e.Items) == 1 && len(e.Shares) == 0 && s == protocol.Claim{Slot: protocol.Slot{Kind: protocol.Moved}, Root: protocol.Leaf(e.Items[0])}
		} else if s.Kind == protocol.Mandates {
			good = good && len(e.Shares) == 0 && s == protocol.Claim{Slot: protocol.Slot{Kind: protocol.Mandates}}
		} else if s.Kind.Lists() {
			good = good && quorum(e.Attestation) && protocol.TreeOf(e.Items).Claim(s.Slot) == s
		} else if s.Kind != 0 {
			good = !good && quorum(e.Attestation) && e.Stored == nil
		}
		stream := protocol.Slot{Kind: s.Kind, Stream: s.Stream}
		ended[stream] = ended[stream] || !good
		if !ended[stream] {
			entries = append(entries, e)
		}
	}
	return entries
}

// applied checks a node's state machine after each block, the first time or in a replay.
func (c *checker) applied(n *node, i int, state []byte) {
	if height := n.followers[i].height; !bytes.Equal(state, c.states[n.id.Group()][i][height-1]) {
		c.fail(agreement, "state machine %d of %s differs at height %d", i, n.id, height)
	}
}

// signed sees every true share. A certificate is taken to exist as soon as two Byzantine nodes could
// complete it, whether or not this seed has any.
func (c *checker) signed(n *node, b machine.Bulletin) {
	s := b.Claim
	before := c.signers[s]
	if n.byzantine || before>>n.id.Index()&1 == 1 {
		return
	}
	c.signers[s] |= 1 << n.id.Index()
	if s.Kind != protocol.Instruction && s.Kind != protocol.Receipt {
		return
	}
	if s.Number > c.published(s.Slot) || c.stream(s.Slot)[s.Number-1].Claim != s {
		c.fail(agreement, "%s signed a %s that its log has not decided", n.id, s.Slot)
	}
	if s.Kind == protocol.Receipt || bits.OnesCount8(c.signers[s]) != protocol.Council.Quorum()-protocol.Council.Faults() {
		return
	}
	for _, step := range stepsOf(b.Items) {
		if certificate, ok := step.(protocol.Certificate); ok {
			if first := c.verdicts[certificate.Digest]; first != 0 && first != certificate.Verdict {
				c.fail(oneCertificate, "digest %.4x has both certificates", certificate.Digest)
			}
			c.verdicts[certificate.Digest] = certificate.Verdict
		}
	}
}

// accused checks that evidence incriminates only Byzantine nodes.
func (c *checker) accused(evidence []protocol.Evidence) {
	for _, e := range evidence {
		if c.isRogue(e.A.Claim.Speaker()) {
			continue
		}
		c.note("evidence", e.A.Claim.Slot)
		if equivocated := c.Net.Equivocators(e); len(equivocated) != 1 || !c.nodes[equivocated[0]].byzantine {
			c.fail(agreement, "evidence about %s incriminates %v", e.A.Claim.Slot, equivocated)
		}
	}
}

func (c *checker) membersWait() bool {
	return !c.healed || len(c.members.unacked) > 0 || c.members.pending > 0
}

// noteFreedom is called after each block of a ledger.
func (c *checker) noteFreedom(g protocol.Group) {
	switch taken := len(c.receipts[g]); {
	case c.membersWait():
		c.freeAfter[g] = 0
	case c.freeAfter[g] == 0 && taken == len(c.instructions[g]) && c.books[g].lock == nil:
		c.freeAfter[g] = uint64(taken)
	}
}

// resolved reports whether a ledger has no lock, and the council has all its receipts. A corrupt ledger can have the
// other locked again as soon as it has reported an abort, time after time. So it is then enough that this has once been so.
func (c *checker) resolved(g protocol.Group) bool {
	if c.rogue != nil && c.freeAfter[g] > 0 && c.council.Received(g) >= c.freeAfter[g] {
		return true
	}
	return int(c.council.Received(g)) >= len(c.instructions[g]) && c.books[g].lock == nil
}

// unresolved says what has yet to come to an end, if anything, but for the queues. A corrupt ledger
// may stall cycles and its own reservations, but not intake or the other ledger.
func (c *checker) unresolved() string {
	if c.membersWait() {
		return "members still wait for answers"
	}
	for _, g := range protocol.Ledgers {
		if !c.isRogue(g) && !c.resolved(g) {
			return fmt.Sprintf("%s still has a lock, or owes a receipt", g)
		}
	}
	for _, n := range c.nodes {
		if !c.isRogue(n.id.Group()) && (!n.ready || n.main().height < n.log.height()) {
			return fmt.Sprintf("%s is behind", n.id)
		}
	}
	if waiting := c.ungoverned(); waiting != "" || c.rogue != nil {
		return waiting
	}
	if i := slices.IndexFunc(c.saved, func(o *saved) bool { return o.final.State == 0 && !c.outlasts(o) && !o.metQueue() }); i >= 0 {
		return fmt.Sprintf("%v is neither settled nor rejected", c.saved[i].Identity)
	}
	if c.council.Settled() < max(c.council.Closed(), uint64(c.healsAt/cycleTime)) || c.council.Reservations().OpenRequests() > 0 {
		return "a cycle or a request is still open"
	}
	return ""
}

// ending checks that the council and the ledgers tell one story of reservations, and returns their states.
func (c *checker) ending() (states []byte) {
	c.checkSeals()
	for _, q := range c.requests {
		g := c.Account(q.Member, q.Asset).Asset().Ledger()
		if r := c.council.Reservations().Reservation(q.Member, q.ID); r.Request == q && !c.isRogue(g) {
			want := c.books[g].stages[c.Net.ReservationDigest(&q)]
			if reason, _, _ := c.council.Reservations().Answer(&q); want == 0 && (reason == protocol.MemberSuspended || reason == protocol.SecurityDelisted) {
				c.note("reservation barred", q.ID)
				want = reservation.Refused
			}
			if r.Stage != want {
				c.fail(oneCertificate, "the council has reservation %s at stage %d, and its ledger at %d", q.ID, r.Stage, want)
			}
		}
	}
	for _, g := range protocol.Groups {
		states = append(states, c.replicas[g].main().snapshot()...)
	}
	return states
}
