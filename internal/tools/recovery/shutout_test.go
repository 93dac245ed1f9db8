package recovery

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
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
