package council

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestAmendmentsBeyondAHandoversLimitWaitForTheNext(t *testing.T) {
	signers := cast.New()
	c := New(signers.Net, machine.Memory{})
	for configVersion := range uint32(protocol.MaxListedAmendments + 1) {
		m := protocol.Motion{Lapses: 1, Changes: []protocol.Change{protocol.SetCycle{MS: 60_000 + int64(configVersion)}}}
		a := protocol.Amendment{ConfigVersion: configVersion + 1, Cycle: 2, Motion: m}
		for authority := range protocol.Council.Quorum() {
			a.Approvals = append(a.Approvals, signers.Ballot(m, authority).Approval)
		}
		next, err := c.net.Amend(a)
		if err != nil {
			t.Fatal(err)
		}
		c.net = next
	}

	for seat, want := range []int{protocol.MaxListedAmendments, 1, 0} {
		c.roster.waiting = append(c.roster.waiting, signers.Successor(protocol.Council.Node(seat)))
		c.succeed()
		transition, _ := c.Handover()
		sent := protocol.Handover{Attestation: signers.Attest(transition.Claim(c.Epoch() + 1)), Transition: transition}
		h, err := wire.Parse(sent.Append(nil), protocol.ReadHandover)
		if err != nil || len(h.Amendments) != want {
			t.Fatalf("handover %d lists %d amendments, not %d: %v", seat+1, len(h.Amendments), want, err)
		}
		c.handOver(machine.HandoverEntry(h))
		if err := signers.Net.Learn(h); err != nil {
			t.Fatal(err)
		}
	}

	// The lists alone bring a new reader up to date, so it does not matter who made the seals.
	reader := signers.Net
	for _, a := range c.net.Amendments() {
		next, err := reader.AmendSealed(a, protocol.Attestation{})
		if err != nil {
			t.Fatalf("amendment %d is refused: %v", a.ConfigVersion, err)
		}
		reader = next
	}

	tooLong := signers.Net.HandoversAfter(0)[0]
	tooLong.Amendments = append(slices.Clone(tooLong.Amendments), protocol.Hash{})
	if _, err := wire.Parse(tooLong.Append(nil), protocol.ReadHandover); err == nil {
		t.Error("a handover may list more amendments than the limit")
	}
}
