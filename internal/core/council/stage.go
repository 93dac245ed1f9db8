package council

import (
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A staging is what the ledgers have been sent of the next cycle, ahead of its first attempt. That attempt's locks bring only
// the difference, and use the stages up. A ledger that lacks its stage refuses, and the second attempt brings all its legs.
// The lists are replaced, and never changed.
type staging struct {
	roots [len(protocol.Groups)]protocol.Hash // of each ledger's last stage, or zero
	legs  []protocol.Leg
	// asked has the accounts that the stages have asked about. Receipts list any later change to them unasked.
	asked []protocol.Account
}

func (s *staging) empty() bool { return s.roots == [len(protocol.Groups)]protocol.Hash{} }

// part returns the shorter way to give a ledger its share of some legs: whole, or as a difference from the staged ones.
func (s *staging) part(ledger protocol.Group, legs []protocol.Leg, salt protocol.Salt) protocol.Part {
	legs = legsOf(ledger, legs)
	if difference, exact := protocol.SubtractLegs(legs, legsOf(ledger, s.legs)); exact && len(difference) < len(legs) {
		return protocol.Part{Salt: salt, Legs: difference, Staged: s.roots[ledger]}
	}
	return protocol.Part{Salt: salt, Legs: legs}
}

// stage has the present block send the ledgers the sorted legs of a draft of the oldest cycle without a commit, and ask
// about the accounts that held the draft back. It keeps both lists. Only the authorities may know the secret.
func (c *Council) stage(legs []protocol.Leg, wanting []protocol.Account, secret protocol.Hash) {
	assert(c.rules.StagesLegs() && (c.settling == nil || len(c.settling.attempts) == 0), "legs are staged only ahead of a cycle's attempts")
	news := sorted.Without(wanting, c.staged.asked)
	for _, ledger := range protocol.Ledgers {
		part := c.staged.part(ledger, legs, c.net.network().PartSalt(secret, c.settled+1, ledger))
		encoded := part.Encode()
		c.staged.roots[ledger] = encoded.Root()
		c.ledgers.Streams[ledger].AddForCycle(encoded.Stage())
		c.ledgers.InquireWithStage(c.net.network(), ledger, part.Salt, news)
	}
	c.staged.legs = legs
	c.staged.asked = sorted.Union(c.staged.asked, news)
}

// stagedLegs returns the legs of the last draft that was staged, until the cycle has an attempt.
func (c *Council) stagedLegs() []protocol.Leg { return c.staged.legs }

func (s *staging) append(b []byte, net *latestConfig) []byte {
	if !net.KeepsStagedLegs() {
		return b
	}
	b = wire.AppendBool(b, !s.empty())
	if s.empty() {
		return b
	}
	for _, ledger := range protocol.Ledgers {
		b = append(b, s.roots[ledger][:]...)
	}
	return protocol.AppendAccounts(protocol.AppendLegs(b, s.legs), s.asked)
}

func readStaging(r *wire.Reader, net *latestConfig) (s staging) {
	if !net.KeepsStagedLegs() || !r.Bool() {
		return s
	}
	for _, ledger := range protocol.Ledgers {
		s.roots[ledger] = r.Hash()
	}
	s.legs = protocol.ReadLegs(r)
	s.asked = protocol.ReadAccounts(r)
	r.Require(!s.empty())
	return s
}
