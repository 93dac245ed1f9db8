package replica

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	// window is how many numbers of a stream are asked for, or gathered, at once.
	window = 64
	// Items up to alwaysAttached bytes go with every share, and up to maxAttached
	// with enough shares that each quorum has them. Longer ones must be asked for.
	alwaysAttached = 4 << 10
	maxAttached    = 512 << 10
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

// Publishes says which records hold the bulletins of one of this group's streams.
func (n *Node) Publishes(kind protocol.Kind, stream int, records machine.Records) {
	n.records[protocol.Slot{Kind: kind, Stream: uint16(stream)}] = records
}

func (n *Node) publishedManifests(slot protocol.Slot) (s protocol.Claim, manifests machine.Manifests, ok bool) {
	if records := n.records[streamOf(slot)]; records != nil && n.Ready() {
		return machine.PublishedManifests(records, slot)
	}
	return s, nil, false
}

// published leaves out items that are too long to go with a share.
func (n *Node) published(slot protocol.Slot) (machine.Bulletin, bool) {
	s, manifests, ok := n.publishedManifests(slot)
	b := machine.Bulletin{Claim: s}
	if manifests.Size() <= maxAttached {
		for _, o := range manifests {
			b.Items = append(b.Items, o.Body)
		}
	}
	return b, ok
}

// Sign returns this node's share, unless it has yet to catch up. Nothing else signs a claim.
func (n *Node) Sign(s protocol.Claim) (protocol.Attestation, bool) {
	roster := n.Net().Roster()
	if !n.Ready() || roster.Node(n.ID).AttestKey != n.Config.Keys.Attest.Public() {
		return protocol.Attestation{}, false
	}
	signature, err := n.Config.Keys.Attest.Sign(n.Net().ClaimDigest(s))
	if err != nil {
		n.Fatal(fmt.Errorf("signing %s: %w", s.Slot, err))
	}
	return protocol.Attestation{Claim: s, Epoch: roster.Epoch, Shares: []protocol.SignatureShare{{Signer: uint8(n.ID.Index()), Signature: signature}}}, err == nil
}

// Say signs a claim, and sends the share to these nodes, which may include this one. A node that has
// not caught up says nothing.
func (n *Node) Say(s protocol.Claim, to ...protocol.NodeID) {
	n.send(machine.Bulletin{Claim: s}, to)
}

// SayToAll signs a claim, and sends the share to the whole group.
func (n *Node) SayToAll(s protocol.Claim) { n.Say(s, append(n.Peers(n.Group), n.ID)...) }

// Announce sends an instruction or a receipt straight to each node that must act
// on it. This group hears too, so that each can prove it, and check itself.
func (n *Node) Announce(b machine.Bulletin) {
	n.trace("announced", b.Claim.Slot)
	n.send(b, slices.Concat(n.Peers(addressee(b.Claim.Slot)), n.Peers(n.Group), []protocol.NodeID{n.ID}))
}

func (n *Node) send(b machine.Bulletin, to []protocol.NodeID) {
	share, ok := n.Sign(b.Claim)
	if !ok {
		return
	}
	bare := machine.Entry{Attestation: share}.Encode()
	var whole []byte
	for _, id := range to {
		switch {
		case id == n.ID:
			n.count(share)
		case n.attaches(b, id):
			if whole == nil {
				whole = machine.Entry{Attestation: share, Items: b.Items}.Encode()
			}
			n.Links.Send(int(id), transport.Urgent, TopicShare, whole)
		default:
			n.Links.Send(int(id), transport.Urgent, TopicShare, bare)
		}
	}
}

// attaches picks, for each receiver, one more sender than a quorum can leave out.
func (n *Node) attaches(b machine.Bulletin, to protocol.NodeID) bool {
	if to.Group() == n.Group {
		return false
	}
	bytes := size(b.Items)
	turn := (b.Claim.Number + uint64(to) + uint64(n.ID)) % uint64(n.Group.Size())
	return bytes <= alwaysAttached || bytes <= maxAttached && turn <= uint64(n.Group.Faults())
}

func (n *Node) onShare(from int, msg []byte) {
	if len(msg) > consensus.MaxEntry {
		return
	}
	sender := protocol.NodeID(from)
	e, err := machine.ParseEntry(msg)
	s := e.Claim
	if err != nil || len(e.Shares) != 1 || int(e.Shares[0].Signer) != sender.Index() || s.Speaker() != sender.Group() {
		return
	}
	inbox := n.inboxes[streamOf(s.Slot)]
	if inbox == nil && sender.Group() != n.Group {
		return
	}
	n.mu.Lock()
	needed := n.tally.Needs(s, sender.Index())
	e.Epoch = n.tally.Epoch()
	n.mu.Unlock()
	if needed && n.Net().VerifyShares(e.Attestation) != nil {
		return
	}
	if inbox != nil {
		inbox.receive(e, needed)
	} else if needed {
		n.count(e.Attestation)
	}
}

// count tallies a verified share, and acts on the quorum if it makes one.
func (n *Node) count(share protocol.Attestation) {
	s := share.Claim
	n.mu.Lock()
	if !n.stillHolds(share) {
		n.mu.Unlock()
		return
	}
	completed, evidence := n.tally.Add(s, share.Shares[0])
	a, attested := n.tally.Attested(s)
	if done := n.waiting[s]; completed && done != nil {
		close(done)
		delete(n.waiting, s)
	}
	n.mu.Unlock()
	n.Report(evidence...)
	if completed && addressee(s.Slot) == n.Group {
		n.trace("attested", s.Slot)
	}

	switch {
	case attested && (s.Kind == protocol.Cut || s.Kind == protocol.Deadline || s.Kind == protocol.BalanceCheckDue || s.Kind == protocol.RetentionCutoff || s.Kind == protocol.Renewal || s.Kind == protocol.Enacted):
		// Also when this node repeats itself, which it does until the log has it.
		n.submitCommon(machine.Entry{Attestation: a})
	case completed && s.Kind == protocol.EntryStored:
		for _, inbox := range n.inboxes {
			inbox.pump()
		}
	}
}

// stillHolds reports whether the signer of a share has its seat in the tally's epoch. It needs n.mu.
func (n *Node) stillHolds(share protocol.Attestation) bool {
	then, _ := n.Net().RosterOf(share.Epoch)
	now, _ := n.Net().RosterOf(n.tally.Epoch())
	return now.Keeps(then, share.Claim.Speaker().Node(int(share.Shares[0].Signer)))
}

// attested returns the attestation of exactly this claim.
func (n *Node) attested(s protocol.Claim) (protocol.Attestation, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	a, ok := n.tally.Attested(s)
	return a, ok && a.Claim == s
}

// Attested reports whether this node has a quorum's signatures on the list in a slot.
func (n *Node) Attested(slot protocol.Slot) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, ok := n.tally.Attested(protocol.Claim{Slot: slot})
	return ok
}

// AwaitQuorum waits until this group has attested a claim. Whenever the timeout runs out, which it does
// ever more slowly, it calls remind with the nodes that have yet to be heard, which may include this
// one.
func (n *Node) AwaitQuorum(ctx context.Context, s protocol.Claim, timeout time.Duration, remind func(silent []protocol.NodeID)) (protocol.Attestation, error) {
	const maxTimeout = time.Second
	for {
		n.mu.Lock()
		if a, ok := n.tally.Attested(s); ok && a.Claim == s {
			n.mu.Unlock()
			return a, nil
		}
		done := n.waiting[s]
		if done == nil {
			done = make(chan struct{})
			n.waiting[s] = done
		}
		n.mu.Unlock()

		select {
		case <-done:
		case <-time.After(timeout):
			remind(n.silent(s))
			timeout = min(max(timeout+timeout/2, RetryInterval), maxTimeout)
		case <-ctx.Done():
			// Anyone else who waits for the same looks again when its timeout ends.
			n.mu.Lock()
			delete(n.waiting, s)
			n.mu.Unlock()
			return protocol.Attestation{}, ctx.Err()
		}
	}
}

// Heard returns how many nodes of this group are known to have signed a claim. Counting may stop at a quorum.
func (n *Node) Heard(s protocol.Claim) int { return n.Group.Size() - len(n.silent(s)) }

func (n *Node) silent(s protocol.Claim) (nodes []protocol.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range n.Group.Size() {
		if !n.tally.Said(s, i) {
			nodes = append(nodes, n.Group.Node(i))
		}
	}
	return nodes
}

// Attest gathers the group's signatures on something that it has published.
// Peers sign it afresh if they have not done so within the given time.
func (n *Node) Attest(ctx context.Context, s protocol.Claim, timeout time.Duration) (protocol.Attestation, error) {
	return n.AwaitQuorum(ctx, s, timeout, func(silent []protocol.NodeID) {
		for _, id := range silent {
			if id == n.ID {
				n.Say(s, id)
			} else {
				n.want(id, s.Slot, 1)
			}
		}
	})
}

// Prove returns the proof that a short item is in what this group published in a slot.
func (n *Node) Prove(ctx context.Context, slot protocol.Slot, item []byte) (protocol.Proof, error) {
	s, manifests, _ := n.publishedManifests(slot)
	i := slices.IndexFunc(manifests, func(o protocol.Manifest) bool { return o.Size == len(item) && bytes.Equal(o.Body, item) })
	if i < 0 {
		return protocol.Proof{}, fmt.Errorf("the item is not in %s", slot)
	}
	a, err := n.Attest(ctx, s, 0)
	return protocol.Proof{Attestation: a, Index: uint32(i), Path: manifests.Tree().Path(i)}, err
}

func (n *Node) want(from protocol.NodeID, first protocol.Slot, count int) {
	n.Links.Send(int(from), transport.Bulk, TopicWant, wire.AppendUint(first.Append(nil), count))
}

// mayRead keeps each ledger from the other's legs.
func (n *Node) mayRead(reader protocol.NodeID, slot protocol.Slot) bool {
	return reader.Group() == n.Group || reader.Group() == addressee(slot)
}

func (n *Node) onWant(from int, msg []byte) {
	r, reader := wire.NewReader(msg), protocol.NodeID(from)
	slot, count := protocol.ReadSlot(r), r.UpTo(window)
	if r.Done() != nil || !n.mayRead(reader, slot) {
		return
	}
	for range count {
		b, ok := n.published(slot)
		if !ok {
			return
		}
		n.send(b, []protocol.NodeID{reader})
		slot.Number++
	}
}

func (n *Node) serveItems(from int, request []byte) ([]byte, error) {
	slot, err := wire.Parse(request, protocol.ReadSlot)
	if err != nil || !n.mayRead(protocol.NodeID(from), slot) {
		return nil, errNotYours
	}
	_, manifests, _ := n.publishedManifests(slot)
	return manifests.Append(nil), nil
}

// trace logs a step that a cycle waits for. bench/trace.py makes a timeline of these.
func (n *Node) trace(step string, slot protocol.Slot, more ...any) {
	if n.Saw != nil && (slot.Kind == protocol.Cut && step == "ordered" || slot.Kind == protocol.Receipt && step == "attested") {
		n.Saw(slot)
	}
	if k := slot.Kind; k == protocol.Cut || k == protocol.Instruction || k == protocol.Receipt {
		n.Log.Debug(step, append([]any{"kind", k.String(), "stream", slot.Stream, "number", slot.Number}, more...)...)
	}
}
