package cast

import (
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// Key returns the key with this name. A member's first key has the member's own name.
func Key(name string) protocol.Key { return key(name).Public() }

// SignAs signs a digest with the key of this name.
func (c *Cast) SignAs(name string, digest protocol.Hash) edsig.Signature {
	return c.sign(key(name), digest)
}

// Ballot approves a motion with the key that the genesis lists for an authority's operator.
func (c *Cast) Ballot(m protocol.Motion, authority int) protocol.Ballot {
	return protocol.Ballot{Motion: m, Approval: protocol.SignatureShare{Signer: uint8(authority), Signature: c.sign(operator(authority), c.Net.MotionDigest(m))}}
}

// Ballots returns those authorities' ballots as entries of the council's log.
func (c *Cast) Ballots(m protocol.Motion, authorities ...int) (entries [][]byte) {
	for _, authority := range authorities {
		entries = append(entries, machine.BallotEntry(c.Ballot(m, authority)).Encode())
	}
	return entries
}

// Switch returns a motion that sets the version, with the first five operators' approvals and the readiness of all whom it does not leave behind.
func (c *Cast) Switch(m protocol.Motion) protocol.Switch {
	s := protocol.Switch{Petition: protocol.Petition{Motion: m}}
	for authority := range protocol.Council.Quorum() {
		s.Approvals = append(s.Approvals, c.Ballot(m, authority).Approval)
	}
	change, _ := m.SetsVersion()
	digest := c.Net.ReadinessDigest(c.Net.MotionDigest(m))
	for id := range protocol.NodeID(protocol.Nodes) {
		if !change.Leaves(c.Net.Roster(), id) {
			s.Readiness = append(s.Readiness, protocol.SignatureShare{Signer: uint8(id), Signature: c.sign(c.holder(c.Net.Epoch(), id), digest)})
		}
	}
	return s
}

// SwitchEntry returns that switch as an entry of the council's log. The next cut enacts it.
func (c *Cast) SwitchEntry(m protocol.Motion) []byte {
	return machine.SwitchEntry(c.Switch(m)).Encode()
}
