package protocol

import (
	"errors"
	"slices"
)

// An epoch can be ended by the council, or by both ledgers if they recover it. So that it is never both, the council's
// handover counts from version 2 on only once a ledger has countersigned it, and that ledger signs no recovery of the council
// in that epoch. Either ledger will do, so the loss of one holds up neither a waiting handover nor its own recovery.

// markCountersigned begins the encoding of a transition that has Countersigned set. No change has this tag.
const markCountersigned = 0

// ErrNotCountersigned means that a handover is sound, and lacks nothing but a ledger's countersignatures.
var ErrNotCountersigned = errors.New("no ledger has countersigned it")

// Countersignature returns what a ledger's replicas sign for the council's handover.
func (h Handover) Countersignature(ledger Group) Claim {
	signed := h.Attestation.Claim
	return Claim{Slot: Slot{Kind: Recovering, Stream: uint16(ledger), Number: signed.Number}, Root: signed.Root}
}

// With returns the council's handover with a ledger's attestation of [Handover.Countersignature]. Each such Signer is then a NodeID.
func (h Handover) With(countersigned Attestation) Handover {
	shares := slices.Clone(h.Attestation.Shares)
	for _, s := range countersigned.Shares {
		s.Signer = uint8(countersigned.Claim.Speaker().Node(int(s.Signer)))
		shares = append(shares, s)
	}
	h.Attestation.Shares = shares
	return h
}

// apart undoes With.
func (h Handover) apart() (council, ledger Attestation) {
	council = h.Attestation
	first := slices.IndexFunc(council.Shares, func(s SignatureShare) bool { return Authorities <= s.Signer && s.Signer < Nodes })
	if first < 0 {
		return council, ledger
	}
	g := NodeID(council.Shares[first].Signer).Group()
	ledger = Attestation{Claim: h.Countersignature(g), Epoch: council.Epoch, Shares: slices.Clone(council.Shares[first:])}
	for i := range ledger.Shares {
		ledger.Shares[i].Signer -= uint8(g.Node(0)) // Any other group's ends up out of range.
	}
	council.Shares = council.Shares[:first]
	return council, ledger
}

// verifyHandover checks a handover's signatures.
func (n *Network) verifyHandover(outgoing *Roster, h Handover) error {
	switch before := outgoing.handover; {
	case h.RecoversCouncil():
		return n.verifyWitnesses(h.Attestation, Ledgers[:]...)
	case h.ofFirstVersion() && before.ofFirstVersion() && outgoing.Epoch < n.rosters.countersignedFrom.Load():
		return n.Verify(h.Attestation)
	}
	council, ledger := h.apart()
	if err := n.Verify(council); err != nil {
		return err
	}
	if len(ledger.Shares) == 0 {
		return ErrNotCountersigned
	}
	return n.Verify(ledger)
}

func (t Transition) ofFirstVersion() bool { return !t.Countersigned && t.Recovery == nil }

// InForce declares that this configuration version was enacted. If it has ledgers countersign, all that share its rosters
// then insist on that from the epoch of the switch on, so that stolen keys cannot fall back on the form of version 1.
func (n *Network) InForce() {
	if !n.Recovers() || n.rosters.countersignedFrom.Load() != never {
		return
	}
	var epoch uint32
	for _, a := range n.amendments {
		if _, switches := a.Motion.SetsVersion(); switches || n.Original().Recovers() {
			break
		}
		for _, c := range a.Motion.Changes {
			if _, ok := c.(ReplaceNode); ok {
				epoch++
			}
		}
	}
	n.rosters.countersignedFrom.Store(epoch)
}

// Enacts reports whether an amendment has the change of seats that a transition makes, and no recovery up to an epoch has overtaken it.
func (n *Network) Enacts(t Transition, epoch uint32) bool {
	change := Change(t.Change)
	if t.Recovery != nil {
		change = *t.Recovery
	}
	return enacts(n.amendments, change) && !n.LapsedBy(change, epoch)
}

func enacts(amendments []Amendment, change Change) bool {
	return slices.ContainsFunc(amendments, func(a Amendment) bool { return slices.Contains(a.Motion.Changes, change) })
}
