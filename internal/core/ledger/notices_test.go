package ledger_test

import (
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func noticesOf(w *story.World) (notices []protocol.Notice) {
	for _, a := range w.Council.Network().Amendments() {
		notices = append(notices, protocol.Notice{Amendment: a, Seal: w.Attest(a.Claim())})
	}
	return notices
}

func notify(w *story.World, notices ...protocol.Notice) {
	for _, t := range notices {
		w.Block(protocol.ReserveLedger, machine.NoticeEntry(t).Encode())
	}
}

func TestANoticeStopsAThiefAtALedgerThatHearsNoCouncil(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("cyd", "CASH", 7)
	w.Deposit("bob", "GILT", 1)
	w.Trade("ada", "bob", "GILT", 1, 100)
	w.Cut()
	w.Instruct(protocol.ReserveLedger)
	burn, mint := w.NewTransaction(protocol.Burn, "", "ada", "CASH", 5), w.NewTransaction(protocol.Mint, "", "dee", "CASH", 5)
	w.Block(protocol.ReserveLedger, cast.FromMembers(&burn))

	w.Enact(protocol.Halt{})
	w.Enact(protocol.RevokeIssuerKey{Ledger: protocol.ReserveLedger})
	revocation := noticesOf(w)
	notify(w, revocation...)
	story.Want(t, "the thief's burn waits", w.Ledgers[protocol.ReserveLedger].Waiting(&burn), false)
	w.Block(protocol.ReserveLedger, cast.FromMembers(&mint))
	w.Holds("dee", "CASH", 0, 0)
	w.Place(w.NewTransaction(protocol.Transfer, "cyd", "dee", "CASH", 1))
	w.Holds("dee", "CASH", 1, 0)

	w.Enact(protocol.Suspend{Member: "cyd"})
	notify(w, noticesOf(w)...)
	w.Place(w.NewTransaction(protocol.Transfer, "cyd", "dee", "CASH", 1))
	w.Holds("dee", "CASH", 1, 0)

	w.Enact(issuerKey(w, "second", false, firstIssuer))
	w.Run()
	notify(w, revocation...)
	w.Block(protocol.ReserveLedger, cast.FromMembers(new(signedAs(w, "second", mint))))
	w.Holds("dee", "CASH", 6, 0)
	story.Want(t, "junk", len(w.Junk), 0)
}

func TestANoticeNeedsItsSealItsApprovalsAndItsVersion(t *testing.T) {
	for name, spoil := range map[string]func(*story.World, *protocol.Notice){
		"four seals":       func(_ *story.World, n *protocol.Notice) { n.Seal.Shares = n.Seal.Shares[:4] },
		"another's seal":   func(_ *story.World, n *protocol.Notice) { n.Amendment.Cycle++ },
		"an early version": nil,
		"four approvals": func(w *story.World, n *protocol.Notice) {
			n.Amendment.Approvals = n.Amendment.Approvals[:4]
			n.Seal = w.Attest(n.Amendment.Claim())
		},
	} {
		w := story.New(t, func(g *protocol.Genesis) {
			if spoil == nil {
				g.Version = 2
			}
		})
		w.Enact(protocol.Suspend{Member: "cyd"})
		notice := noticesOf(w)[0]
		if spoil != nil {
			spoil(w, &notice)
		}
		notify(w, notice)
		story.Want(t, "what it has heard of with "+name, w.Ledgers[protocol.ReserveLedger].Heard().ConfigVersion, 0)
	}
}

func TestAKeyStaysStoppedThoughARecoveredCouncilHasLostItsRevocation(t *testing.T) {
	w, lost := story.New(t), story.New(t)
	lost.Enact(protocol.RevokeIssuerKey{Ledger: protocol.ReserveLedger})
	notify(w, noticesOf(lost)...)
	w.Enact(protocol.Suspend{Member: "cyd"})
	w.Run()
	mint := w.NewTransaction(protocol.Mint, "", "dee", "CASH", 5)
	w.Block(protocol.ReserveLedger, cast.FromMembers(&mint))
	w.Holds("dee", "CASH", 0, 0)

	w.Enact(issuerKey(w, "second", false, firstIssuer))
	w.Run()
	w.Block(protocol.ReserveLedger, cast.FromMembers(new(signedAs(w, "second", mint))))
	w.Holds("dee", "CASH", 5, 0)
}
