package protocol

import (
	"errors"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
)

// A Decree is what five operators tell both ledgers when the council is lost, and so can enact no motion. The first dismisses
// the council: a ledger that has ordered it takes no instruction until the council is recovered. The second has the recovery.
type Decree struct {
	// Epoch is the one that it is to end.
	Epoch uint32
	// Lapses is in Unix milliseconds. A ledger has no clock, and goes by the cut-off of the last cycle that it has settled.
	Lapses int64
	// Transition is nil in a dismissal.
	Transition *Transition
	// Approvals are the operators' signatures of [Network.DecreeDigest], in rising order of signer.
	Approvals []SignatureShare
	// Witnesses are TitleNet's shares of the handover. ReserveLedger needs them first, and signs one handover at most.
	// So two decrees can neither both take effect, nor each keep the other from it.
	Witnesses []SignatureShare
}

func (d Decree) appendTerms(b []byte) []byte {
	b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, d.Epoch), uint64(d.Lapses)), d.Transition != nil)
	if d.Transition != nil {
		b = d.Transition.Append(b)
	}
	return b
}

// DecreeDigest returns what an operator signs to approve a decree.
func (n *Network) DecreeDigest(d Decree) Hash { return n.digest(labelDecree, d.appendTerms(nil)) }

// Append appends the decree's encoding.
func (d Decree) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendList(d.appendTerms(b), d.Approvals, SignatureShare.Append), d.Witnesses, SignatureShare.Append)
}

// ReadDecree undoes Append.
func ReadDecree(r *wire.Reader) (d Decree) {
	d.Epoch = r.Uint32()
	d.Lapses = int64(r.UpTo(maxTime))
	if r.Bool() {
		d.Transition = new(ReadTransition(r))
		r.Require(d.Transition.RecoversCouncil())
	}
	d.Approvals = wire.List(r, 65, ReadSignatureShare)
	d.Witnesses = wire.List(r, 65, ReadSignatureShare)
	return d
}

// Claim returns what the ledgers sign for a decree that has a recovery.
func (d Decree) Claim() Claim { return d.Transition.Claim(d.Epoch + 1) }

// CheckDecree says why a ledger with this configuration version can take a decree in no state.
func (n *Network) CheckDecree(ledger Group, d Decree) error {
	outgoing, known := n.RosterOf(d.Epoch)
	switch {
	case !n.Recovers():
		return errors.New("it needs a later protocol version")
	case !known:
		return ErrUnknownEpoch
	}
	if err := n.checkApprovals(n.DecreeDigest(d), d.Approvals); err != nil {
		return err
	}
	if needsWitnesses := d.Transition != nil && ledger == ReserveLedger; needsWitnesses {
		if err := n.verifyWitnesses(Attestation{Claim: d.Claim(), Epoch: d.Epoch, Shares: d.Witnesses}, TitleNet); err != nil {
			return fmt.Errorf("%s must sign it first: %w", TitleNet, err)
		}
	} else if len(d.Witnesses) > 0 {
		return ErrMalformed
	}
	if d.Transition == nil {
		return nil
	}
	return n.checkTransition(outgoing, *d.Transition)
}

// WithoutVoidApprovals leaves out the signatures that do not hold, so that one wrong key does not spoil five right ones. It returns their signers.
func (n *Network) WithoutVoidApprovals(d Decree) (_ Decree, void []int) {
	signatures := d.Approvals[:min(len(d.Approvals), Authorities)]
	d.Approvals = nil
	for _, s := range signatures {
		if n.Approves(n.DecreeDigest(d), s) {
			d.Approvals = append(d.Approvals, s)
		} else {
			void = append(void, int(s.Signer))
		}
	}
	return d, void
}

// IsWitness reports whether a share is a replica's, of a handover that recovers the council. Its Signer is the replica's NodeID.
func (n *Network) IsWitness(epoch uint32, handover Claim, s SignatureShare) bool {
	roster, known := n.RosterOf(epoch)
	return known && Authorities <= s.Signer && s.Signer < Nodes && n.signedBy(roster.attestKeys[s.Signer], n.ClaimDigest(handover), s.Signature)
}

// verifyWitnesses checks that a quorum of each of these ledgers has signed.
func (n *Network) verifyWitnesses(a Attestation, ledgers ...Group) error {
	var signed [len(Groups)]int
	for i, s := range a.Shares {
		if i > 0 && s.Signer <= a.Shares[i-1].Signer || !n.IsWitness(a.Epoch, a.Claim, s) {
			return ErrBadShare
		}
		signed[NodeID(s.Signer).Group()]++
	}
	for _, g := range ledgers {
		if signed[g] < g.Quorum() {
			return ErrNoQuorum
		}
	}
	return nil
}
