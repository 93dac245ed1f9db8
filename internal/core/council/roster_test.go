package council

import (
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// Three handovers retire enough keys to void every seal, however many amendments came before them.
func TestANewReaderFollowsAnyNumberOfAmendmentsPastHandovers(t *testing.T) {
	const amendments = 3100
	signers := cast.New()
	c := New(signers.Net, machine.Memory{})
	for configVersion := range uint32(amendments) {
		m := protocol.Motion{Lapses: 1, Changes: []protocol.Change{protocol.SetCycle{MS: 60_000 + int64(configVersion)}}}
		a := protocol.Amendment{ConfigVersion: configVersion + 1, Cycle: 2, Motion: m}
		for authority := range protocol.Council.Quorum() {
			a.Approvals = append(a.Approvals, signers.Ballot(m, authority).Approval)
		}
		next, err := c.Network().Amend(a)
		if err != nil {
			t.Fatal(err)
		}
		c.net = (*latestConfig)(next)
	}

	for seat := range 3 {
		c.roster.waiting = append(c.roster.waiting, signers.Successor(protocol.Council.Node(seat)))
		c.succeed()
		transition, _ := c.Handover()
		sent := protocol.Handover{Attestation: signers.Attest(transition.Claim(c.Epoch() + 1)), Transition: transition}
		h, err := wire.Parse(sent.Append(nil), protocol.ReadHandover)
		if err != nil {
			t.Fatal(err)
		}
		c.handOver(machine.HandoverEntry(h))
		if err := signers.Net.Learn(h); err != nil {
			t.Fatal(err)
		}
	}

	reader := signers.Net
	for i, a := range c.net.Amendments() {
		if _, err := reader.AmendSealed(a, protocol.Attestation{}, c.Network().AmendmentPath(uint64(i)^1, amendments)); err == nil {
			t.Fatalf("amendment %d is taken with its neighbour's path", a.ConfigVersion)
		}
		next, err := reader.AmendSealed(a, protocol.Attestation{}, c.Network().AmendmentPath(uint64(i), amendments))
		if err != nil {
			t.Fatalf("amendment %d is refused: %v", a.ConfigVersion, err)
		}
		reader = next
	}
}
