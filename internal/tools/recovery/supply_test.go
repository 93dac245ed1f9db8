package recovery

import (
	"math"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// hoard fills the supply, beside Ada's 100.
const hoard = math.MaxInt64 - 100

// loseRoom loses some transactions that made room in a full supply, and then a deposit that is spent. It returns all that is lost.
func (s scene) loseRoom(lost ...protocol.Transaction) []protocol.Transaction {
	s.Deposit("dee", "CASH", hoard)
	s.export(cash)
	lost = append(lost, s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 80))
	for _, o := range lost {
		s.Place(o)
	}
	s.Reserve("cyd", "bob", "CASH", 30)
	s.Run()
	s.Trade("cyd", "bob", "GILT", 1, 50)
	s.Settle()
	return lost
}

// sendAgain expects the lost ledger's books to come back, and statements that add up to them.
func (s scene) sendAgain(l successor, lost []protocol.Transaction) {
	l.order(cast.FromMembers(&lost[len(lost)-1])) // This one is out of turn.
	for _, o := range lost {
		l.order(cast.FromMembers(&o))
	}
	s.wantLostBooks(l)
}

func TestALedgerIsRecoveredThoughALostBurnHadMadeRoomInTheSupply(t *testing.T) {
	for _, burns := range [][]uint64{{hoard}, {80}, {50, 50}} {
		s := newScene(t)
		var lost []protocol.Transaction
		for _, amount := range burns {
			lost = append(lost, s.NewTransaction(protocol.Burn, "", "dee", "CASH", amount))
		}
		lost = s.loseRoom(lost...)
		l := s.recoverCash()
		story.Want(t, "Ada's cash", position(s.World, l.Ledger, "ada").Available, 100)
		owed := s.audited().Unrepaid
		story.Want(t, "what is owed", owed, []audit.Deposit{{Member: "cyd", Asset: "CASH", Amount: 80}, {Member: "dee", Asset: "CASH", Amount: -80}})
		story.Want(t, "it is told as withheld", strings.Contains(owed[1].String(), "withholds 80 of CASH"), true)
		s.sendAgain(l, lost)
	}
}

func TestWhatIsWithheldComesBackAsSoonAsThereIsRoom(t *testing.T) {
	s := newScene(t)
	lost := s.loseRoom(s.NewTransaction(protocol.Transfer, "dee", "bob", "CASH", 500), s.NewTransaction(protocol.Burn, "", "bob", "CASH", 60), s.NewTransaction(protocol.Burn, "", "bob", "CASH", 440))
	s.sendAgain(s.recoverCash(), lost)
}

func TestRoomIsTakenFromSeveralAccounts(t *testing.T) {
	s := newScene(t)
	lost := s.loseRoom(s.NewTransaction(protocol.Burn, "", "ada", "CASH", 40), s.NewTransaction(protocol.Burn, "", "dee", "CASH", 40))
	l := s.recoverCash()
	story.Want(t, "Ada's cash", position(s.World, l.Ledger, "ada").Available, 60)
	s.sendAgain(l, lost)
}

func TestRoomIsMadeThoughNoReceiptShowsWhoseMoneyWasBurnt(t *testing.T) {
	s := newScene(t)
	s.Deposit("dee", "CASH", hoard)
	s.export(cash)
	lost := []protocol.Transaction{s.NewTransaction(protocol.Burn, "", "ada", "CASH", 80), s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 80)}
	for _, o := range lost {
		s.Place(o)
	}
	s.Reserve("cyd", "bob", "CASH", 30)
	s.editReceipts(func(report *protocol.Report) { report.Changed = nil }) // They are left to a later page.
	l := s.recoverCash()
	story.Want(t, "what is owed", s.audited().Unrepaid, []audit.Deposit{{Member: "cyd", Asset: "CASH", Amount: 30}, {Member: "dee", Asset: "CASH", Amount: -30}})
	s.sendAgain(l, lost)
}
