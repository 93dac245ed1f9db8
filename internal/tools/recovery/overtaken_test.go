package recovery

import (
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// witnessed has both ledgers order a council's plan, and returns its handover.
func (s scene) witnessed(p *Plan) protocol.Handover {
	d := s.approved(p.Decree, 5)
	for _, g := range protocol.Ledgers {
		s.Block(g, machine.DecreeEntry(d).Encode())
		taken, err := s.Ledgers[g].JudgeDecree(d.Epoch, d)
		must(s.t, err)
		story.Want(s.t, "the decree is taken", taken, true)
		for i := range g.Quorum() {
			d.Witnesses = append(d.Witnesses, s.Witness(g.Node(i), d.Claim()))
		}
	}
	return protocol.Handover{Attestation: protocol.Attestation{Claim: d.Claim(), Epoch: d.Epoch, Shares: d.Witnesses}, Transition: *d.Transition}
}

func (s scene) planCouncil() *Plan {
	s.export(protocol.Council)
	s.dismiss()
	plan, err := s.draft(protocol.Council)
	must(s.t, err)
	return plan
}

// wantSeatsAtRest checks that no handover is due or holds up a switch, and that the next one can be made.
func (s scene) wantSeatsAtRest() {
	s.t.Helper()
	s.Run()
	if transition, due := s.Council.Handover(); due {
		s.t.Fatalf("the council would sign: %v", transition.Seats())
	}
	holdsSwitch := func() bool { return machine.HandoverDue(s.Council.Network(), s.Net.Epoch()) }
	story.Want(s.t, "a switch must wait", holdsSwitch(), false)
	next := s.Successor(bonds.Node(1))
	s.Enact(next)
	s.Run()
	story.Want(s.t, "a switch must wait for the next", holdsSwitch(), true)
	s.HandOver()
	story.Want(s.t, "the next holder", s.Net.Node(next.Node), next.Info)
	story.Want(s.t, "a switch must still wait", holdsSwitch(), false)
}

// Operators who have lost two replicas may well try to replace them first.
func TestReplacementsThatWaitedForALostLedgerTakeNoSeatFromItsNewReplicas(t *testing.T) {
	s := newScene(t)
	s.Enact(s.Successor(cash.Node(3)))
	s.Run()
	s.HandOver()
	s.export(cash)
	s.Enact(s.Successor(cash.Node(0)))
	s.Enact(s.Successor(cash.Node(1)))
	other := s.Successor(protocol.Council.Node(2))
	s.Enact(other)
	s.missCash()
	plan, err := s.draft(cash)
	must(t, err)
	s.Enact(s.consented(plan))
	s.HandOver()
	s.Run()
	s.HandOver()
	story.Want(t, "the handover after the recovery", s.Net.HandoversAfter(2)[0].Change.Node, other.Node)
	s.wantSeatsAtRest()
}

func TestAReplacementThatALostCouncilWasSigningLapses(t *testing.T) {
	s := newScene(t)
	s.Enact(s.Successor(protocol.Council.Node(0)))
	s.Run()
	s.Order(s.witnessed(s.planCouncil()))
	s.wantSeatsAtRest()
}

// No amendment has the keys of a recovered council, so a motion can name them. Its handover could never be made.
func TestKeysThatARecoveredCouncilHoldsDoNotStopAllHandovers(t *testing.T) {
	s := newScene(t)
	before := s.Successor(cash.Node(0))
	s.Enact(before)
	plan := s.planCouncil()
	plan.Recovery().Nodes[0] = before.Info
	s.Order(s.witnessed(plan))
	s.wantSeatsAtRest()
	s.Enact(protocol.ReplaceNode{Node: protocol.Council.Node(1), Info: plan.Recovery().Nodes[1]})
	s.wantSeatsAtRest()
}

func TestARecoveryWhoseNodesNeverStartIsMadeAgainFromTheSameHistory(t *testing.T) {
	s := newScene(t)
	s.Trade("ada", "bob", "GILT", 1, 10)
	s.Cut()
	s.export(protocol.Council)
	s.Instruct(bonds, cash)
	s.Report(bonds, cash)
	s.Instruct(cash)
	want := []protocol.Kind{protocol.Receipt, protocol.Receipt} // The first handover vouches for the commit, and so must follow it.
	for range 2 {
		s.dismiss()
		plan, err := s.draft(protocol.Council)
		must(t, err)
		s.Order(s.witnessed(plan))
		blocks, _, err := plan.blocks(s.Net, s.Net.Epoch())
		must(t, err)
		var kinds []protocol.Kind
		for _, b := range blocks {
			loaded, err := machine.Load(s.Net, protocol.Council, b.Epoch, b.Entries, machine.Streams(func(protocol.Slot) bool { return true }), s.Blob)
			must(t, err)
			for _, e := range loaded.Entries {
				kinds = append(kinds, e.Claim.Kind)
			}
		}
		want = append(want, protocol.NewRoster)
		story.Want(t, "the entries that the new council takes", kinds, want)
	}

	s.export(cash)
	s.Deposit("ada", "CASH", 1)
	history := s.AuditLogs[auditlog.Ledger(cash)]
	last, height, _ := history.At(history.Head().AuditRecords)
	s.Run()
	for _, signed := range [][]protocol.Mark{{last.Mark(height)}, nil} { // The second time, that head is of retired keys.
		s.missCash()
		plan, err := s.draft(cash, signed...)
		must(t, err)
		story.Want(t, "a gap", plan.Recovery().HasGap(), true)
		s.Enact(s.consented(plan))
		s.HandOver()
	}
	s.wantSeatsAtRest()
}
