package ledger_test

import (
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// TestManyLegs has enough legs that they are locked and applied on several cores.
func TestManyLegs(t *testing.T) {
	const members, opening = 50, 1 << 40
	m := newMarket(members, 4000, 20, 10)
	legs := cast.LegMap(m.legs)
	want := func(what string, l *ledger.Ledger, version uint64, commits int64, locked bool) {
		t.Helper()
		accounts := 0
		for member := range protocol.Member(members) {
			positions, _, ok := l.Positions(member, version)
			story.Want(t, what+" can be read", ok, true)
			for _, p := range positions {
				leg, held := legs[protocol.AccountOf(member, p.Asset)], int64(0)
				if accounts++; locked {
					held = max(-leg, 0)
				}
				if p.Locked != held || p.Available != opening+commits*leg-held {
					t.Fatalf("%s: member %d has %+v, with a leg of %d", what, member, p, leg)
				}
			}
		}
		story.Want(t, what+": accounts", accounts, 4000*20)
	}

	start := m.Version()
	m.settle()
	m.settle()
	for i, what := range []string{"the start", "the first lock", "the first commit", "the second lock", "the second commit"} {
		want(what, m.Ledger, start+uint64(i), int64(i/2), i%2 == 1)
	}

	// One debit among them all is short.
	m.legs[len(m.legs)-2].Amount, m.legs[len(m.legs)-1].Amount = -2*opening, 2*opening
	refused := m.propose()
	m.instruct(refused)
	want("a refused lock", m.Ledger, m.Version(), 2, false)
	m.instruct(protocol.Certificate{Digest: m.Net.ProposalDigest(&refused.Proposal), Verdict: protocol.Abort})

	m.legs = cast.SortedLegs(legs)
	again := m.propose()
	again.Proposal.Attempt++
	m.instruct(again)
	restored := ledger.New(m.Net, titleNet, machine.Memory{})
	story.Want(t, "restoring", restored.Restore(m.Snapshot()), nil)
	want("a restored lock", restored, m.Version(), 2, true)
}
