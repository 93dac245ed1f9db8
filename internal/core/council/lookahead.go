package council

import (
	"slices"

	"korvane.example/korvane/internal/core/council/sealbook"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Lookahead is a copy of the council's ballots, amendments and seals, and of the gateways' seals. Netting has no effect
// on those, so the copy can take further blocks while the council waits for a job. The council
// comes to the same state when it reaches those blocks. No instruction depends on the copy.
type Lookahead struct{ copy Council }

// Lookahead returns a copy that is ready for the council's next block.
func (c *Council) Lookahead() *Lookahead {
	return &Lookahead{copy: Council{state: state{governance: c.governance.Clone(), net: c.net, seals: slices.Clip(c.seals), gateways: c.gateways}}}
}

// Reads reports whether the copy must be given the entries with such a claim.
func (l *Lookahead) Reads(slot protocol.Slot) bool {
	return governance.Reads(slot) || slot.Kind == protocol.Enacted || slot.Kind == protocol.GatewaySeals
}

// Apply takes the entries of the next block that the copy Reads.
func (l *Lookahead) Apply(height uint64, entries []machine.Entry) {
	c := &l.copy
	gateways := c.gateways.Begin()
	for _, e := range entries {
		switch e.Claim.Kind {
		case protocol.Enacted:
			c.seal(e)
		case protocol.GatewaySeals:
			gateways.Apply(c.net.network(), e)
		default:
			c.governance.Apply(height, e)
			c.net = (*latestConfig)(c.governance.Network())
		}
	}
}

// Governance returns the copy's governance state machine, to be read.
func (l *Lookahead) Governance() *governance.StateMachine { return l.copy.governance }

// Seals is [Council.Seals], as far as the copy has come.
func (l *Lookahead) Seals() []protocol.Attestation { return l.copy.Seals() }

// Unsealed is [Council.Unsealed], as far as the copy has come.
func (l *Lookahead) Unsealed() (protocol.Claim, bool) { return l.copy.Unsealed() }

// GatewaySeals returns the last seal of each gateway's folder.
func (c *Council) GatewaySeals() sealbook.Book { return c.gateways }

// GatewaySeals is [Council.GatewaySeals], as far as the copy has come.
func (l *Lookahead) GatewaySeals() sealbook.Book { return l.copy.gateways }
