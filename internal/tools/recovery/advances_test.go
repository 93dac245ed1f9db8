package recovery

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

func (s scene) audited() *audit.Figures {
	s.export(protocol.Groups[:]...)
	a, err := audit.New(s.Net, s.dir)
	must(s.t, err)
	report, err := a.Run(s.t.Context())
	must(s.t, err)
	story.Want(s.t, "the audit's finding", report.Finding, nil)
	return report.Figures
}

func TestWhatIsSentAgainAfterARecoveryCountsOnce(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	lost := []protocol.Transaction{s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 60), s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 30)}
	for _, o := range lost {
		s.Place(o)
	}
	s.Trade("cyd", "bob", "GILT", 1, 80)
	s.Settle()
	l := s.recoverCash()
	for _, o := range lost {
		l.order(cast.FromMembers(&o))
	}
	for _, name := range []string{"ada", "bob", "cyd"} {
		story.Want(t, name+"'s cash", position(s.World, l.Ledger, name), position(s.World, s.Ledgers[cash], name))
	}
	story.Want(t, "the supply", s.audited().Cash, 160)
}

// loseADeposit has the issuer advance 80 to cyd, for a lost deposit of 90.
func loseADeposit(t *testing.T) (scene, successor, protocol.Transaction) {
	s := newScene(t)
	s.export(cash)
	lost := s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 90)
	s.Place(lost)
	s.Trade("cyd", "bob", "GILT", 1, 80)
	s.Settle()
	return s, s.recoverCash(), lost
}

// takeBack returns a burn from cyd, with an id like that of an advance.
func (s scene) takeBack(amount uint64) protocol.Transaction {
	back := s.NewTransaction(protocol.Burn, "", "cyd", "CASH", amount)
	back.ID = "recovery-1"
	back.Signature = s.SignAs("reserve issuer", s.Net.TransactionDigest(&back))
	return back
}

func TestANewPaymentRepaysNoAdvance(t *testing.T) {
	s, l, lost := loseADeposit(t)
	for _, o := range []protocol.Transaction{s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 90), s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 5)} {
		l.order(cast.FromMembers(&o))
	}
	story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, 95)
	story.Want(t, "what is owed", s.audited().Unrepaid, []audit.Deposit{{Member: "cyd", Asset: "CASH", Amount: 80}})
	l.order(cast.FromMembers(&lost))
	story.Want(t, "cyd's cash with the lost deposit", position(s.World, l.Ledger, "cyd").Available, 105)
	story.Want(t, "what is owed then", s.audited().Unrepaid, nil)
}

func TestAnAdvanceThatTheIssuerTakesBackIsNotRepaidAgain(t *testing.T) {
	s, l, lost := loseADeposit(t)
	income, withdrawal, back := s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 60), s.NewTransaction(protocol.Burn, "", "cyd", "CASH", 10), s.takeBack(50)
	for _, o := range []protocol.Transaction{income, withdrawal, back, lost} {
		l.order(cast.FromMembers(&o))
	}
	story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, 90-80+60-10)
	story.Want(t, "the supply", s.audited().Cash, 100+90-10)
}

func TestALostPaymentIsNotRefusedForWantOfALostDeposit(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	deposit, payment := s.NewTransaction(protocol.Mint, "", "dee", "CASH", 30), s.NewTransaction(protocol.Transfer, "dee", "cyd", "CASH", 30)
	s.Place(deposit)
	s.Place(payment)
	s.Reserve("cyd", "bob", "CASH", 30)
	s.Run()
	l := s.recoverCash()
	l.order(cast.FromMembers(&payment))
	_, answered := l.Answer(&payment)
	story.Want(t, "it is answered before its deposit", answered, false)
	l.order(cast.FromMembers(&deposit), cast.FromMembers(&payment))
	for _, name := range []string{"cyd", "dee"} {
		story.Want(t, name+"'s cash", position(s.World, l.Ledger, name), position(s.World, s.Ledgers[cash], name))
	}
	story.Want(t, "the supply", s.audited().Cash, 130)
}

func TestNoOtherRowTakesTheIDOfALostPayment(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	lost := s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 30)
	s.Place(lost)
	s.Reserve("cyd", "bob", "CASH", 30)
	s.Run()
	l := s.recoverCash()
	for _, other := range []protocol.Transaction{lost.Void(), s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 31)} {
		other.ID = lost.ID
		other.Signature = s.SignAs("ada", s.Net.TransactionDigest(&other))
		l.order(cast.FromMembers(&other))
		answer, _ := l.Supplants(&other)
		story.Want(t, "the answer to other terms", answer.Reason, protocol.IDReused)
	}
	l.order(cast.FromMembers(&lost))
	story.Want(t, "the lost payment has its id", l.Took(&lost), true)
	story.Want(t, "what is owed", s.audited().Unrepaid, nil)
}

func TestALostPaymentIsNotRefusedThoughItsPayeeHasNoAdvance(t *testing.T) {
	for _, spender := range []string{"cyd", "ada"} { // ada needs no advance, so there is none at all.
		s := newScene(t)
		s.export(cash)
		chain := []protocol.Transaction{
			s.NewTransaction(protocol.Mint, "", "dee", "CASH", 30),
			s.NewTransaction(protocol.Transfer, "dee", "bob", "CASH", 30),
			s.NewTransaction(protocol.Transfer, "bob", "cyd", "CASH", 30),
		}
		for _, o := range chain {
			s.Place(o)
		}
		s.Reserve(spender, "bob", "CASH", 30)
		s.Run()
		l := s.recoverCash()
		for _, i := range []int{1, 0, 1, 2} {
			l.order(cast.FromMembers(&chain[i]))
		}
		for _, name := range []string{"bob", "cyd", "dee"} {
			story.Want(t, name+"'s cash after "+spender+"'s reservation", position(s.World, l.Ledger, name), position(s.World, s.Ledgers[cash], name))
		}
		story.Want(t, "the supply", s.audited().Cash, 130)
	}
}

func TestTheIssuerTakesBackNoMoreThanIsStillOwed(t *testing.T) {
	s, l, lost := loseADeposit(t)
	own := s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 100)
	l.order(cast.FromMembers(&own))
	wantRefused := func(id string, postings int) {
		back := s.NewTransaction(protocol.Burn, "", "cyd", "CASH", 50)
		back.ID = id
		back.Postings = slices.Repeat(back.Postings, postings)
		back.Signature = s.SignAs("reserve issuer", s.Net.TransactionDigest(&back))
		l.order(cast.FromMembers(&back))
		answer, _ := l.Answer(&back)
		story.Want(t, "the answer to "+id, answer.Reason, protocol.Shortfall)
	}
	wantRefused("recovery-too-much", 2)
	l.order(cast.FromMembers(&lost))
	wantRefused("recovery-too-late", 1)
	story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, 100+90-80)
	story.Want(t, "the supply", s.audited().Cash, 100+90)
}

func TestASecondRecoveryLetsTheIssuerTakeBackNoMore(t *testing.T) {
	s, l, lost := loseADeposit(t)
	l.order(cast.FromMembers(&lost))
	s.export(cash)
	l = s.recoverCash()
	back := s.takeBack(10)
	l.order(cast.FromMembers(&back))
	answer, _ := l.Answer(&back)
	story.Want(t, "the answer to a burn of what was repaid", answer.Reason, protocol.Shortfall)
}

// sendInEitherOrder loses two ledger transactions, and wants both made again, with the books and the statement adding up to cyd's cash.
func sendInEitherOrder(t *testing.T, lose func() (scene, [2]protocol.Transaction), want int64) {
	for first := range 2 {
		s, lost := lose()
		l := s.recoverCash()
		for _, i := range []int{first, 1 - first, first} {
			l.order(cast.FromMembers(&lost[i]))
		}
		for _, o := range lost {
			story.Want(t, "the answer to "+o.ID, l.send(o), protocol.OK)
		}
		story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, want)
		s.wantSoundStatement(l, "cyd")
		story.Want(t, "what is owed", s.audited().Unrepaid, nil)
	}
}

func TestALostBurnTakesBackOnlyWhatALostPaymentHasNotRepaid(t *testing.T) {
	for _, deposit := range []uint64{45, 90} {
		sendInEitherOrder(t, func() (scene, [2]protocol.Transaction) {
			s := newScene(t)
			s.export(cash)
			lost := s.NewTransaction(protocol.Mint, "", "cyd", "CASH", deposit)
			s.Place(lost)
			s.Deposit("cyd", "CASH", 35) // This one is never sent again.
			s.Trade("cyd", "bob", "GILT", 1, 80)
			s.Settle()
			l := s.recoverCash()
			l.send(s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 60))
			l.answer()
			s.export(cash)

			both := [2]protocol.Transaction{s.takeBack(50), lost}
			for _, o := range both {
				story.Want(t, "the first answer to "+o.ID, l.send(o), protocol.OK)
			}
			s.CheckBalances()
			l.answer()
			return s, both
		}, 60+int64(deposit)-80)
	}
}

func TestALostBurnFromBeforeAnyAdvanceIsAPlainOneWhateverItsID(t *testing.T) {
	for _, spent := range []uint64{0, 80} {
		sendInEitherOrder(t, func() (scene, [2]protocol.Transaction) {
			s := newScene(t)
			s.export(cash)
			both := [2]protocol.Transaction{s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 90), s.takeBack(10)}
			for _, o := range both {
				s.Place(o)
			}
			if spent > 0 {
				s.Trade("cyd", "bob", "GILT", 1, spent)
			}
			s.Settle()
			return s, both
		}, 90-10-int64(spent))
	}
}
