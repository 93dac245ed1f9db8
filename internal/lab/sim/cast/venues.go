package cast

import (
	"encoding/binary"

	"korvane.example/korvane/protocol"
)

// Venues are those that WithVenues puts in a genesis. A venue's first key has the venue's own name.
var Venues = []string{"XAMS", "XETR"}

// WithVenues is an edit for [New].
func WithVenues(g *protocol.Genesis) {
	for _, name := range Venues {
		g.Venues = append(g.Venues, protocol.VenueInfo{Name: name, Key: Key(name), Limit: 1_000_000})
	}
}

// Bundle signs some trades of one venue with the key of this name, and gives each its salt.
func (c *Cast) Bundle(keyName string, seed uint64, trades []protocol.Obligation) (b protocol.Bundle, leaves []protocol.Hash) {
	b.Venue = trades[0].Venue
	binary.BigEndian.PutUint64(b.Seed[:], seed)
	leaves = b.Salt(trades)
	digest, _ := c.Net.BundleDigest(&b, leaves)
	b.Signature = c.SignAs(keyName, digest)
	return b, leaves
}

// Mandate adds the member's signature.
func (c *Cast) Mandate(m protocol.Mandate) protocol.Mandate {
	m.Signature = c.SignAs(m.Member, c.Net.MandateDigest(&m))
	return m
}
