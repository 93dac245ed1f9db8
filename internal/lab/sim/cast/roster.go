package cast

import (
	"fmt"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// Successor returns a change that gives a seat to new keys, for which the cast can then
// sign. A ledger's issuer has consented to it.
func (c *Cast) Successor(id protocol.NodeID) protocol.ReplaceNode {
	name := fmt.Sprint("successor ", len(c.successors))
	change := protocol.ReplaceNode{Node: id, Info: protocol.NodeInfo{
		AttestKey: key(name).Public(), VoteKey: key(name + " vote").Public(), LinkKey: key(name + " link").Public(),
		PeerAddress: "successor.example:7000", APIAddress: "successor.example:8000",
	}}
	c.successors[change.Info.AttestKey] = key(name)
	if id.Group().IsLedger() {
		change.Consent = c.sign(issuer(id.Group()), c.Net.ConsentDigest(change))
	}
	return change
}

// Succeed begins the next epoch, in which a seat has new keys, and returns the handover.
func (c *Cast) Succeed(id protocol.NodeID) protocol.Handover {
	transition := protocol.Transition{Change: c.Successor(id), Previous: c.Net.Roster().HandoverRoot()}
	h := protocol.Handover{Attestation: c.Attest(transition.Claim(c.Net.Epoch() + 1)), Transition: transition}
	if err := c.Net.Learn(h); err != nil {
		panic(fmt.Sprintf("cast: %v", err))
	}
	return h
}

func (c *Cast) holder(epoch uint32, id protocol.NodeID) *edsig.PrivateKey {
	if roster, _ := c.Net.RosterOf(epoch); roster.Since(id) > 0 {
		return c.successors[roster.Node(id).AttestKey]
	}
	return attestKeys()[id]
}

// Approval returns an operator's signature of a digest.
func (c *Cast) Approval(digest protocol.Hash, authority int) protocol.SignatureShare {
	return protocol.SignatureShare{Signer: uint8(authority), Signature: c.sign(operator(authority), digest)}
}

// Witness returns a replica's share of a handover that recovers the council.
func (c *Cast) Witness(id protocol.NodeID, handover protocol.Claim) protocol.SignatureShare {
	return protocol.SignatureShare{Signer: uint8(id), Signature: c.sign(c.holder(c.Net.Epoch(), id), c.Net.ClaimDigest(handover))}
}

// Countersigned returns a handover as nodes tell it, once a ledger has countersigned it.
func (c *Cast) Countersigned(h protocol.Handover, ledger protocol.Group) protocol.News {
	return protocol.News{Handovers: []protocol.Handover{h}, Countersigned: new(c.AttestIn(h.Attestation.Epoch, h.Countersignature(ledger), 0, 1, 2))}
}
