package recovery

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestALedgersRecoveryHasEffectThoughItsLostReplicasAnswer(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	s.Enact(protocol.ShutOut{Ledger: cash})
	s.export(protocol.Council, bonds)
	plan, err := s.draft(cash)
	must(t, err)
	s.Instruct(cash)
	s.Report(cash)
	s.Enact(s.consented(plan))
	story.Want(t, "the recovery takes effect", s.Council.Recovering(cash), true)
	story.Want(t, "the new replicas are shut out", s.Council.Network().ShutsOut(cash), false)
}

func TestALedgerThatIsLetInAgainGoesOn(t *testing.T) {
	s := newScene(t)
	s.Enact(protocol.ShutOut{Ledger: cash})
	s.Instruct(cash)
	s.Report(cash)
	story.Want(t, "receipts taken meanwhile", s.Council.Received(cash), 0)
	s.Enact(protocol.ShutOut{Ledger: cash, Lift: true})
	s.Run()
	story.Want(t, "the last cycle settled", s.Ledgers[cash].Settled(), s.Council.Closed())
}

func TestReplicasThatAreThoughtLostTakeNoPayment(t *testing.T) {
	s := newScene(t)
	payment := s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 30)
	wantAnswered := func(when string, want bool) {
		s.Instruct(cash)
		s.Block(cash, cast.FromMembers(&payment))
		_, answered := s.Ledgers[cash].Answer(&payment)
		story.Want(t, "a payment is answered "+when, answered, want)
	}
	s.Enact(protocol.ShutOut{Ledger: cash})
	wantAnswered("after the shut-out", false)
	s.Enact(protocol.ShutOut{Ledger: cash, Lift: true})
	wantAnswered("once they are let in", true)

	payment = s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 30)
	s.export(cash)
	s.Enact(protocol.ShutOut{Ledger: cash})
	s.export(protocol.Council, bonds)
	plan, err := s.draft(cash)
	must(t, err)
	s.Enact(s.consented(plan))
	wantAnswered("after their recovery is enacted", false)
}

func TestNoReceiptOvertakesARecoveryThatHasFiveApprovals(t *testing.T) {
	story.Want(t, "the recovery takes effect", overtakeAfter(t, 5).Council.Recovering(cash), true)
}

func TestARecoveryThatIsOvertakenUsesUpNoKeys(t *testing.T) {
	knownbug.Expect(t, "recovery-motion-does-nothing", `recoveries that are enacted: got 1`, func(t *testing.T) {
		story.Want(t, "recoveries that are enacted", overtakeAfter(t, 4).Council.Network().RecoveriesEnacted(cash), 0)
	})
}

// overtakeAfter has replicas that nobody has shut out answer the council, once their recovery has so many approvals. It then gets the rest.
func overtakeAfter(t *testing.T, approvals int) scene {
	s, operators := newScene(t), []int{0, 1, 2, 3, 4, 5}
	s.export(cash)
	s.missCash()
	plan, err := s.draft(cash)
	must(t, err)
	m := s.Motion(s.consented(plan))
	s.Approve(m, operators[:approvals]...)
	s.Instruct(cash)
	s.Report(cash)
	s.Approve(m, operators[approvals:]...)
	s.Cut()
	return s
}
