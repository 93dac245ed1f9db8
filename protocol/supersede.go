package protocol

import "slices"

// Follow is [Network.Learn] for a reader outside the logs, who sees no countersignatures. It may have been shown a handover that a lost
// council had signed, and that never took effect. The council's recovery then takes the place of that, and of all that followed it.
func (n *Network) Follow(handovers ...Handover) error { return n.learnAll(handovers, n.supersedes) }

// supersedes is asked of a genuine handover for an epoch that another has ended. Retired keys must not be able to undo their own
// retirement, so an honest holder of a seat at ReserveLedger, which signs last and only once, has to be among the signers.
func (n *Network) supersedes(h Handover) bool {
	latest := n.Roster()
	if !h.RecoversCouncil() || latest.Recovered(Council) > h.Attestation.Epoch {
		return false
	}
	outgoing, _ := n.RosterOf(h.Attestation.Epoch)
	holders := slices.DeleteFunc(slices.Clone(h.Attestation.Shares), func(s SignatureShare) bool {
		return NodeID(s.Signer).Group() != ReserveLedger || !latest.Keeps(outgoing, NodeID(s.Signer))
	})
	return len(holders) > ReserveLedger.Faults()
}
