package recovery

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// exportWhileWaiting exports ReserveLedger while ada's payment of 30 to cyd waits for a lock of 80. Bob is short, so that lock will move nothing.
func exportWhileWaiting(t *testing.T) (scene, protocol.Transaction) {
	s := newScene(t)
	s.Trade("ada", "bob", "GILT", 100, 80)
	s.CheckBalances()
	s.Run()
	s.Place(s.NewTransaction(protocol.Burn, "", "bob", "GILT", 1))
	s.Cut()
	s.Instruct(cash)
	s.Report(cash)
	payment := s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 30)
	s.Block(cash, cast.FromMembers(&payment))
	story.Want(t, "it waits", s.Ledgers[cash].Waiting(&payment), true)
	s.export(cash)
	return s, payment
}

func (s scene) voidOf(o protocol.Transaction, signer string) protocol.Transaction {
	void := o.Void()
	void.Signature = s.SignAs(signer, s.Net.TransactionDigest(&void))
	return void
}

// send returns what the sender of a row is told, which is QuotaSpent if it has no answer.
func (l successor) send(o protocol.Transaction) protocol.Reason {
	l.order(cast.FromMembers(&o))
	if answer, ok := l.Answer(&o); ok {
		return answer.Reason
	}
	if answer, ok := l.Supplants(&o); ok {
		return answer.Reason
	}
	return protocol.QuotaSpent
}

func TestAReplayCarriesOutNothingThatWasTakenBack(t *testing.T) {
	for _, receiptFollows := range []bool{true, false} {
		s, payment := exportWhileWaiting(t)
		s.Block(cash, cast.FromMembers(new(s.voidOf(payment, "ada"))))
		answer, _ := s.Ledgers[cash].Answer(&payment)
		story.Want(t, "its answer", answer.Reason, protocol.TakenBack)
		if receiptFollows {
			s.Run()
		}
		history := s.AuditLogs[auditlog.Ledger(cash)]
		last, height, _ := history.At(history.Head().AuditRecords)
		l := s.recoverCash(last.Mark(height))
		story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, 0)
		story.Want(t, "it waits again", l.Waiting(&payment), false)
		if receiptFollows {
			story.Want(t, "the answer to a late copy", l.send(payment), protocol.TakenBack)
		}
		s.audited()
	}
}

func TestAReplayCarriesOutWhatWaitedAndWasCarriedOut(t *testing.T) {
	s, payment := exportWhileWaiting(t)
	s.Run()
	l := s.recoverCash()
	story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, 30)
	story.Want(t, "its answer", l.send(payment), protocol.OK)
}

func TestAWaitingPaymentRepaysItsAdvanceInTheReplay(t *testing.T) {
	s, _ := exportWhileWaiting(t)
	deposit := s.NewTransaction(protocol.Mint, "", "ada", "CASH", 10) // It ends the wait.
	s.Place(deposit)
	s.Reserve("cyd", "bob", "CASH", 30)
	s.Instruct(cash)
	s.Run()
	l := s.recoverCash()
	story.Want(t, "the deposit's answer", l.send(deposit), protocol.OK)
	story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd"), position(s.World, s.Ledgers[cash], "cyd"))
	story.Want(t, "the supply", s.audited().Cash, 110)
}

func TestALostRefusalStands(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	s.Place(s.NewTransaction(protocol.Transfer, "ada", "dee", "CASH", 100))
	refused := s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 30)
	s.Place(refused)
	s.Settle()
	l := s.recoverCash()
	story.Want(t, "the answer to a late copy", l.send(refused), protocol.Shortfall)
	story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, 0)
}

func TestALostBurnIsMadeAgainOnce(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	deposit, burn := s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 90), s.NewTransaction(protocol.Burn, "", "cyd", "CASH", 10)
	s.Place(deposit)
	s.Place(burn)
	s.Trade("cyd", "bob", "GILT", 1, 80)
	s.Settle()
	l := s.recoverCash()
	story.Want(t, "the answer to taking it back", l.send(s.voidOf(burn, "reserve issuer")), protocol.IDReused)
	story.Want(t, "its answer before the deposit", l.send(burn), protocol.QuotaSpent)
	l.send(s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 25))
	story.Want(t, "its answer once it is funded", l.send(burn), protocol.OK)
	story.Want(t, "cyd's cash, with the advance still owed", position(s.World, l.Ledger, "cyd").Available, 15)
	l.send(deposit)
	story.Want(t, "the supply", s.audited().Cash, 100+90-10)
}
