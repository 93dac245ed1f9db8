package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/quorum"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	// window is how many numbers of a stream are asked for, or gathered, at once.
	window = 64
	// Items up to alwaysAttached bytes go with every share, and up to maxAttached
	// with enough shares that each quorum has them. Longer ones go in fragments, or must be asked for.
	alwaysAttached = 4 << 10
	maxAttached    = 512 << 10
	// recallsPerPeer is how many of one peer's messages about archived slots are dealt with at a time.
	recallsPerPeer = 16
	// recallsPerSecond is how many slots those messages may be about. The transport does not meter work in the background.
	recallsPerSecond = 1024
)

func streamOf(slot protocol.Slot) protocol.Slot {
	return protocol.Slot{Kind: slot.Kind, Stream: slot.Stream}
}

// addressee returns the group that acts on a stream.
func addressee(slot protocol.Slot) protocol.Group {
	if slot.Kind == protocol.Instruction {
		return protocol.Group(slot.Stream)
	}
	return protocol.Council
}

func size(items [][]byte) (bytes int) {
	for _, item := range items {
		bytes += len(item)
	}
	return bytes
}

// An Attester signs this node's claims, sends the shares, and gathers the shares of others into attestations.
type Attester struct {
	*Self
	orderer  *Orderer
	evidence *EvidenceFile
	role     Role

	// These are fixed before the node runs.
	inboxes  map[protocol.Slot]*Inbox          // by stream, with Number 0
	closings *ClosingInbox                     // only at an authority
	records  map[protocol.Slot]machine.Records // where each of our own streams is published

	recalls [protocol.Nodes]recalls
	shares  shareWatch
	// OpenCount is the latest that this authority signs. The log orders it with its item.
	OpenCount atomic.Pointer[machine.Bulletin]

	mu      sync.Mutex
	tally   quorum.Tally
	waiting map[protocol.Claim]chan struct{}
}

// recalls bounds what one peer's messages about archived slots can cost.
type recalls struct {
	underWay atomic.Int32
	once     sync.Once
	slots    *rate.Limiter
}

// begin reports whether a message about so many slots may be dealt with. If so, call end afterwards.
func (r *recalls) begin(slots int) bool {
	r.once.Do(func() { r.slots = rate.NewLimiter(recallsPerSecond, recallsPerSecond) })
	if r.underWay.Add(1) > recallsPerPeer || !r.slots.AllowN(time.Now(), slots) {
		r.end()
		return false
	}
	return true
}

func (r *recalls) end() { r.underWay.Add(-1) }

func newAttester(self *Self, orderer *Orderer, evidence *EvidenceFile, role Role) *Attester {
	at := &Attester{
		Self:     self,
		orderer:  orderer,
		evidence: evidence,
		role:     role,
		inboxes:  map[protocol.Slot]*Inbox{},
		records:  map[protocol.Slot]machine.Records{},
		waiting:  map[protocol.Claim]chan struct{}{},
	}
	self.Links.Handle(TopicShare, at.onShare)
	self.Links.Handle(TopicFragment, at.onFragment)
	self.Links.Handle(TopicWant, at.onWant)
	self.Links.Serve(TopicItems, at.serveItems)
	self.Links.Serve(TopicChunk, at.serveChunk)
	return at
}

// Publishes says which records hold the bulletins of one of this group's streams.
func (at *Attester) Publishes(kind protocol.Kind, stream int, records machine.Records) {
	at.records[protocol.Slot{Kind: kind, Stream: uint16(stream)}] = records
}

// publishedManifests returns none if this node has published nothing in the slot.
func (at *Attester) publishedManifests(ctx context.Context, slot protocol.Slot) (s protocol.Claim, manifests machine.Manifests, err error) {
	if history := at.records[streamOf(slot)]; history != nil && at.Ready() {
		err = Recall(ctx, ArchivePatience, history, func(records machine.Records) { s, manifests, _ = machine.PublishedManifests(records, slot) })
	}
	return s, manifests, err
}

// published leaves out items that are too long to go with a share.
func published(records machine.Records, slot protocol.Slot) (machine.Bulletin, bool) {
	s, manifests, ok := machine.PublishedManifests(records, slot)
	b := machine.Bulletin{Claim: s}
	if manifests.Size() <= maxAttached {
		for _, o := range manifests {
			b.Items = append(b.Items, o.Body)
		}
	}
	return b, ok
}

// forMessage does what a peer's message asks of some slots' records. All that the peer sends on that lane waits meanwhile, so work that needs
// the archive folder is done again in the background. It is dropped if that peer has too much there already.
func (at *Attester) forMessage(from protocol.NodeID, slots int, history machine.Records, work func(machine.Records)) {
	if AtHand(history, work) == nil || !at.recalls[from].begin(slots) {
		return
	}
	go func() {
		defer at.recalls[from].end()
		_ = Recall(context.Background(), ArchivePatience, history, work) // A peer asks again for what it still needs.
	}()
}

// Sign returns this node's share, unless it has yet to catch up. Nothing else signs a claim.
func (at *Attester) Sign(s protocol.Claim) (protocol.Attestation, bool) {
	roster := at.Net().Roster()
	if !at.Ready() || roster.Node(at.ID).AttestKey != at.Config.Keys.Attest.Public() {
		return protocol.Attestation{}, false
	}
	signature, err := at.Config.Keys.Attest.Sign(at.Net().ClaimDigest(s))
	if err != nil {
		at.Fatal(fmt.Errorf("signing %s: %w", s.Slot, err))
	}
	return protocol.Attestation{Claim: s, Epoch: roster.Epoch, Shares: []protocol.SignatureShare{{Signer: uint8(at.ID.Index()), Signature: signature}}}, err == nil
}

// Say signs a claim, and sends the share to these nodes, which may include this one. A node that has
// not caught up says nothing.
func (at *Attester) Say(s protocol.Claim, to ...protocol.NodeID) {
	at.send(machine.Bulletin{Claim: s}, to)
}

// SayToAll signs a claim, and sends the share to the whole group.
func (at *Attester) SayToAll(s protocol.Claim) { at.Say(s, append(at.Peers(at.Group), at.ID)...) }

// Vouch tells a batch's origin that this node has stored it. Across distance it tells the whole group,
// so that the next proposer has the certificate one delay before the origin could forward it.
func (at *Attester) Vouch(s protocol.Claim, origin protocol.NodeID) {
	if at.Dispersed() {
		at.SayToAll(s)
	} else {
		at.Say(s, origin)
	}
}

// AnnounceClosing sends a ledger's closing balances to every authority.
func (at *Attester) AnnounceClosing(b machine.Bulletin) {
	at.trace("announced", b.Claim.Slot)
	at.send(b, at.Peers(protocol.Council))
}

// Announce sends an instruction or a receipt straight to each node that must act
// on it. This group hears too, so that each can prove it, and check itself.
func (at *Attester) Announce(b machine.Bulletin) {
	at.trace("announced", b.Claim.Slot)
	at.sendFragment(b)
	at.send(b, slices.Concat(at.Peers(addressee(b.Claim.Slot)), at.Peers(at.Group), []protocol.NodeID{at.ID}))
	at.shares.announced(b.Claim.Slot, at.linkedPeer)
}

func (at *Attester) send(b machine.Bulletin, to []protocol.NodeID) {
	if at.heads != nil && !at.heads.Heard() { // Its history may be a fork, which must not get into a sound group.
		to = slices.DeleteFunc(slices.Clone(to), func(id protocol.NodeID) bool { return id.Group() != at.Group })
	}
	share, ok := at.Sign(b.Claim)
	if !ok {
		return
	}
	bare := machine.Entry{Attestation: share}.Encode()
	var whole []byte
	for _, id := range to {
		switch {
		case id == at.ID:
			at.count(share)
		case at.attaches(b, id):
			if whole == nil {
				whole = machine.Entry{Attestation: share, Items: b.Items}.Encode()
			}
			at.Links.Send(int(id), transport.Urgent, TopicShare, whole)
		default:
			at.Links.Send(int(id), transport.Urgent, TopicShare, bare)
		}
	}
}

// attaches picks, for each receiver, one more sender than a quorum can leave out.
func (at *Attester) attaches(b machine.Bulletin, to protocol.NodeID) bool {
	if to.Group() == at.Group {
		return false
	}
	if b.Claim.Kind == protocol.ClosingBalances {
		return true // They are of use for a moment only, so nobody keeps or fetches them.
	}
	bytes := size(b.Items)
	turn := (b.Claim.Number + uint64(to) + uint64(at.ID)) % uint64(at.Group.Size())
	return bytes <= alwaysAttached || bytes <= maxAttached && turn <= uint64(at.Group.Faults())
}

func (at *Attester) onShare(from int, msg []byte) {
	if len(msg) > consensus.MaxEntry {
		return
	}
	sender := protocol.NodeID(from)
	e, err := machine.ParseEntry(msg)
	s := e.Claim
	if err != nil || len(e.Shares) != 1 || int(e.Shares[0].Signer) != sender.Index() || s.Speaker() != sender.Group() {
		return
	}
	inbox := at.inboxes[streamOf(s.Slot)]
	closing := s.Kind == protocol.ClosingBalances && at.closings != nil && size(e.Items) <= protocol.MaxClosingBytes
	if inbox == nil && !closing && sender.Group() != at.Group {
		return
	}
	at.mu.Lock()
	needed := at.tally.Needs(s, sender.Index())
	e.Epoch = at.tally.Epoch()
	at.mu.Unlock()
	if needed && !at.goodShare(e.Attestation) {
		return
	}
	at.shares.heard(sender, e.Attestation)
	if inbox != nil {
		inbox.receive(e, needed)
	} else if needed {
		at.count(e.Attestation)
	}
	if closing {
		at.closings.receive(e)
	}
}

// count tallies a verified share, and acts on the quorum if it makes one.
func (at *Attester) count(share protocol.Attestation) {
	s := share.Claim
	at.mu.Lock()
	if !at.stillHolds(share) {
		at.mu.Unlock()
		return
	}
	completed, evidence := at.tally.Add(s, share.Shares[0])
	a, attested := at.tally.Attested(s)
	done := at.waiting[s]
	if completed && done != nil {
		close(done)
		delete(at.waiting, s)
	}
	at.mu.Unlock()
	at.evidence.Report(evidence...)
	if completed && addressee(s.Slot) == at.Group {
		at.trace("attested", s.Slot)
	}

	switch {
	case attested && s.Kind.IsVote():
		// Also when this node repeats itself, which it does until the log has it.
		at.orderer.submitCommon(machine.Entry{Attestation: a})
	case attested && s.Kind == protocol.LeftOpen:
		if own := at.OpenCount.Load(); own != nil && own.Claim == s {
			at.orderer.submitCommon(machine.Entry{Attestation: a, Items: own.Items})
		}
	case completed && s.Kind == protocol.BatchStored && done == nil && at.Dispersed() && at.Ready() && !at.role.Spent(s):
		_ = at.orderer.log.Overheard(machine.Entry{Attestation: a}.Encode()) // The origin submits it until it is ordered.
	case completed && s.Kind == protocol.EntryStored:
		for _, inbox := range at.inboxes {
			inbox.pump()
		}
	}
}

// stillHolds reports whether the signer of a share has its seat in the tally's epoch. It needs at.mu.
func (at *Attester) stillHolds(share protocol.Attestation) bool {
	then, _ := at.Net().RosterOf(share.Epoch)
	now, _ := at.Net().RosterOf(at.tally.Epoch())
	return now.Keeps(then, share.Claim.Speaker().Node(int(share.Shares[0].Signer)))
}

// attested returns the attestation of exactly this claim.
func (at *Attester) attested(s protocol.Claim) (protocol.Attestation, bool) {
	at.mu.Lock()
	defer at.mu.Unlock()
	a, ok := at.tally.Attested(s)
	return a, ok && a.Claim == s
}

// attestationIn returns the attestation of the list in a slot, whatever it lists.
func (at *Attester) attestationIn(slot protocol.Slot) (protocol.Attestation, bool) {
	at.mu.Lock()
	defer at.mu.Unlock()
	return at.tally.Attested(protocol.Claim{Slot: slot})
}

// Attested reports whether this node has a quorum's signatures on the list in a slot.
func (at *Attester) Attested(slot protocol.Slot) bool {
	_, ok := at.attestationIn(slot)
	return ok
}

// heardFrom reports whether the tally has any share of one signer for a slot.
func (at *Attester) heardFrom(slot protocol.Slot, signer int) bool {
	at.mu.Lock()
	defer at.mu.Unlock()
	return at.tally.Heard(slot, signer)
}

// backing reports whether a claim is attested, and whether it is what one signer said first.
func (at *Attester) backing(s protocol.Claim, signer int) (attested, said bool) {
	at.mu.Lock()
	defer at.mu.Unlock()
	a, _ := at.tally.Attested(s)
	return a.Claim == s, at.tally.Said(s, signer)
}

// compare reports the shares in the tally that contradict an attestation.
func (at *Attester) compare(a protocol.Attestation) {
	at.mu.Lock()
	evidence := at.tally.Against(a)
	at.mu.Unlock()
	at.evidence.Report(evidence...)
}

// succeed stops counting the shares of some seats' last holders.
func (at *Attester) succeed(seats ...protocol.NodeID) {
	at.mu.Lock()
	defer at.mu.Unlock()
	at.tally.Succeed(seats...)
}

// AwaitQuorum waits until this group has attested a claim. Whenever the timeout runs out, which it does
// ever more slowly, it calls remind with the nodes that have yet to be heard, which may include this
// one.
func (at *Attester) AwaitQuorum(ctx context.Context, s protocol.Claim, timeout time.Duration, remind func(silent []protocol.NodeID)) (protocol.Attestation, error) {
	const maxTimeout = time.Second
	for {
		at.mu.Lock()
		if a, ok := at.tally.Attested(s); ok && a.Claim == s {
			at.mu.Unlock()
			return a, nil
		}
		done := at.waiting[s]
		if done == nil {
			done = make(chan struct{})
			at.waiting[s] = done
		}
		at.mu.Unlock()

		select {
		case <-done:
		case <-time.After(timeout):
			remind(at.silent(s))
			timeout = min(max(timeout+timeout/2, RetryInterval), maxTimeout)
		case <-ctx.Done():
			// Anyone else who waits for the same looks again when its timeout ends.
			at.mu.Lock()
			delete(at.waiting, s)
			at.mu.Unlock()
			return protocol.Attestation{}, ctx.Err()
		}
	}
}

// Heard returns how many nodes of this group are known to have signed a claim. Counting may stop at a quorum.
func (at *Attester) Heard(s protocol.Claim) int { return at.Group.Size() - len(at.silent(s)) }

func (at *Attester) silent(s protocol.Claim) (nodes []protocol.NodeID) {
	at.mu.Lock()
	defer at.mu.Unlock()
	for i := range at.Group.Size() {
		if !at.tally.Said(s, i) {
			nodes = append(nodes, at.Group.Node(i))
		}
	}
	return nodes
}

// Attest gathers the group's signatures on something that it has published.
// Peers sign it afresh if they have not done so within the given time.
func (at *Attester) Attest(ctx context.Context, s protocol.Claim, timeout time.Duration) (protocol.Attestation, error) {
	return at.AwaitQuorum(ctx, s, timeout, func(silent []protocol.NodeID) {
		for _, id := range silent {
			if id == at.ID {
				at.Say(s, id)
			} else {
				at.want(id, s.Slot, 1)
			}
		}
	})
}

// Prove returns the proof that a short item is in what this group published in a slot.
func (at *Attester) Prove(ctx context.Context, slot protocol.Slot, item []byte) (protocol.Proof, error) {
	s, manifests, err := at.publishedManifests(ctx, slot)
	if err != nil {
		return protocol.Proof{}, err
	}
	i := slices.IndexFunc(manifests, func(o protocol.Manifest) bool { return o.Size == len(item) && bytes.Equal(o.Body, item) })
	if i < 0 {
		return protocol.Proof{}, fmt.Errorf("the item is not in %s", slot)
	}
	a, err := at.Attest(ctx, s, 0)
	return protocol.Proof{Attestation: a, Index: uint32(i), Path: manifests.Tree().Path(i)}, err
}

func (at *Attester) want(from protocol.NodeID, first protocol.Slot, count int) {
	at.Links.Send(int(from), transport.Bulk, TopicWant, wire.AppendUint(first.Append(nil), count))
}

// mayRead keeps each ledger from the other's legs.
func (at *Attester) mayRead(reader protocol.NodeID, slot protocol.Slot) bool {
	return reader.Group() == at.Group || reader.Group() == addressee(slot)
}

func (at *Attester) onWant(from int, msg []byte) {
	r, reader := wire.NewReader(msg), protocol.NodeID(from)
	slot := protocol.ReadSlot(r)
	count := r.UpTo(window)
	if r.Done() != nil || !at.mayRead(reader, slot) {
		return
	}
	history := at.records[streamOf(slot)]
	if history == nil || !at.Ready() {
		return
	}
	at.forMessage(reader, int(count), history, func(records machine.Records) {
		for ; count > 0; count-- {
			b, ok := published(records, slot)
			if !ok {
				return
			}
			at.send(b, []protocol.NodeID{reader})
			slot.Number++
		}
	})
}

func (at *Attester) serveItems(from int, request []byte) ([]byte, error) {
	slot, err := wire.Parse(request, protocol.ReadSlot)
	if err != nil || !at.mayRead(protocol.NodeID(from), slot) {
		return nil, errNotYours
	}
	_, manifests, err := at.publishedManifests(context.Background(), slot)
	return manifests.Append(nil), err
}

// trace logs a step that a cycle waits for. bench/trace.py makes a timeline of these.
func (at *Attester) trace(step string, slot protocol.Slot, more ...any) {
	if slot.Kind == protocol.Cut && step == "ordered" || slot.Kind == protocol.Receipt && step == "attested" {
		at.role.Saw(slot)
	}
	if k := slot.Kind; k == protocol.Cut || k == protocol.Instruction || k == protocol.Receipt || k == protocol.ClosingBalances {
		at.Log.Debug(step, append([]any{"kind", k.String(), "stream", slot.Stream, "number", slot.Number}, more...)...)
	}
}

// Signers returns the first quorum whose shares for an instruction or a receipt reached this
// node, by their places in their group. Only recent ones are remembered.
func (at *Attester) Signers(slot protocol.Slot) (signers []uint32) {
	at.mu.Lock()
	defer at.mu.Unlock()
	a, _ := at.tally.Attested(protocol.Claim{Slot: slot})
	for _, share := range a.Shares {
		signers = append(signers, uint32(share.Signer))
	}
	return signers
}

var errNoSuchChunk = errors.New("there is no such chunk")

func (at *Attester) serveChunk(from int, request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	slot := protocol.ReadSlot(r)
	hash := r.Hash()
	if r.Done() != nil || !at.mayRead(protocol.NodeID(from), slot) {
		return nil, errNotYours
	}
	history := at.records[streamOf(slot)]
	if history == nil {
		return nil, errNoSuchChunk
	}
	var chunk []byte
	var found bool
	err := Recall(context.Background(), ArchivePatience, history, func(records machine.Records) { chunk, found = machine.Chunk(records, slot, hash) })
	if err == nil && !found {
		err = errNoSuchChunk
	}
	return chunk, err
}
