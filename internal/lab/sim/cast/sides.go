package cast

import "korvane.example/korvane/protocol"

// OneSided adds its sender's signature to a side, a withdrawal or a cancellation request.
func (c *Cast) OneSided(o protocol.Obligation) protocol.Obligation {
	*o.Signature(o.Side.From) = c.SignAs(o.Sender(), c.Net.ObligationDigest(&o))
	return o
}

// Side returns one party's signed side of a trade.
func (c *Cast) Side(trade protocol.Obligation, from protocol.Party, reference string, tolerance uint64) protocol.Obligation {
	side := trade.AsSide(from, reference)
	side.Side.Tolerance = tolerance
	return c.OneSided(side)
}

// Withdrawal returns the signed withdrawal of a side.
func (c *Cast) Withdrawal(side protocol.Obligation) protocol.Obligation {
	return c.OneSided(new(side.SideID()).Withdrawal())
}

// Proviso returns a signer's signed proviso for a trade.
func (c *Cast) Proviso(trade protocol.Obligation, p protocol.Proviso, from protocol.Party, replaces uint64) protocol.Obligation {
	return c.OneSided(trade.WithProviso(p, from, "P", replaces))
}
