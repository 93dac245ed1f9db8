package recovery

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestACouncilIsRecoveredFromAnOldExport(t *testing.T) {
	knownbug.Expect(t, "recovery-dead-end", `Export a disk that had come further`, func(t *testing.T) {
		s := newScene(t)
		s.Trade("ada", "bob", "GILT", 1, 10)
		s.export(protocol.Council)
		s.Trade("ada", "bob", "GILT", 1, 10)
		s.Settle()
		s.export(bonds, cash)
		must(t, s.rehearse())
	})
}

func TestADepositThatVersionTwoHasLostCountsOnce(t *testing.T) {
	knownbug.Expect(t, "recovery-deposit-counts-twice", `cyd's cash: got 90`, func(t *testing.T) {
		s := newScene(t, func(g *protocol.Genesis) { g.Version = 2 })
		s.export(cash)
		lost := s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 90)
		s.Place(lost)
		s.Trade("cyd", "bob", "GILT", 1, 80)
		s.Settle()
		s.Enact(protocol.SetVersion{Version: 3})
		s.Run()
		l := s.recoverCash()
		l.send(lost)
		story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, 10)
	})
}

func TestALostTransferOfWhatIsWithheldIsMadeAgain(t *testing.T) {
	knownbug.Expect(t, "advance-overflows-supply", `'s cash: got`, func(t *testing.T) {
		s := newScene(t)
		lost := s.loseRoom(s.NewTransaction(protocol.Transfer, "dee", "bob", "CASH", hoard), s.NewTransaction(protocol.Burn, "", "bob", "CASH", hoard))
		s.sendAgain(s.recoverCash(), lost)
	})
}

// The burn lacks the mint's money, and the mint the burn's room.
func TestALostBurnAndALostMintThatNeedEachOtherAreMadeAgain(t *testing.T) {
	knownbug.Expect(t, "advance-overflows-supply", `cyd's cash: got`, func(t *testing.T) {
		s := newScene(t)
		s.Deposit("cyd", "CASH", 150)
		s.Deposit("dee", "CASH", hoard-150)
		s.export(cash)
		lost := []protocol.Transaction{s.NewTransaction(protocol.Burn, "", "cyd", "CASH", 150), s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 100)}
		for _, o := range lost {
			s.Place(o)
		}
		s.Trade("cyd", "bob", "GILT", 1, 100)
		s.Settle()
		l := s.recoverCash()
		for range lost {
			l.orderTogether(lost...)
			if ring := l.RingAmong(lost); len(ring) > 0 {
				l.orderTogether(ring...)
			}
		}
		s.wantLostBooks(l)
	})
}
