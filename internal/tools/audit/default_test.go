package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func (w repoWorld) enact(changes ...protocol.Change) {
	w.t.Helper()
	w.Enact(changes...)
	w.Run()
}

// loan has one member lend another 1 in cash.
func (w repoWorld) loan(lender, borrower string, timing protocol.Timing) protocol.Obligation {
	timing.Kind = protocol.PaymentAlone
	timing.CloseCash = 1
	w.Deposit(lender, "CASH", 1)
	return w.DatedTrade(timing, lender, borrower, "GILT", 0, 1)
}

func (w repoWorld) giveUp(o protocol.Obligation, from protocol.Party) protocol.Reason {
	first, _ := w.Shards[w.Net.Shard(&o.Identity)].Find(&o.Identity)
	request := w.OneSided(o.RequestToGiveUp(from, first.Cycle))
	story.Want(w.t, "the request's fault", w.Council.Network().CheckOneSided(&request), protocol.OK)
	return w.Submit(request)[0].Reason
}

// It asks nothing of the council, so that the audit is the first to see a planted bug.
func TestAHistoryWithADefaultPasses(t *testing.T) {
	w := newRepoWorld(t)
	w.repo("GILT", w.closeOn(9))
	w.Settle()
	w.Settle()
	w.enact(protocol.Suspend{Member: "bob"}, protocol.DeclareDefault{Member: "bob"})
	mustPassAudit(t, w.World)
}

func TestADefaultEndsAMembersClosesAndNobodyElses(t *testing.T) {
	for name, edit := range map[string]func(*protocol.Genesis){"in the book": func(*protocol.Genesis) {}, "in turns": func(g *protocol.Genesis) { g.BookTotal = 1 }} {
		t.Run(name, func(t *testing.T) {
			w := newRepoWorld(t, edit)
			term, others := w.repo("GILT", w.closeOn(9)), w.loan("ada", "cyd", w.closeOn(3))
			var due []protocol.Obligation
			for range 12 {
				due = append(due, w.loan("bob", "cyd", w.closeIn(2)))
			}
			w.Settle()
			story.Want(t, "that the default of a member in good standing is refused", w.Council.Network().Allows(w.Motion(protocol.DeclareDefault{Member: "bob"})) != nil, true)
			w.enact(protocol.Suspend{Member: "bob"})
			w.Settle()
			w.wantLegs(term, "settled", "waiting")
			w.enact(protocol.DeclareDefault{Member: "bob"})
			for _, o := range append(due, term) {
				w.wantLegs(o, "settled", "rejected DEFAULTED")
			}
			w.Holds("ada", "GILT", 10, 0)

			w.enact(protocol.Reinstate{Member: "bob"})
			later := w.loan("ada", "bob", w.closeIn(1))
			w.SettleUntil(w.Today().AddDays(10))
			w.wantLegs(others, "settled", "settled")
			w.wantLegs(later, "settled", "settled")
			w.Holds("ada", "GILT", 10, 0)
			w.wantDone()
		})
	}
}

func TestARepoThatADefaultFindsUnopenedNeverOpens(t *testing.T) {
	w := newRepoWorld(t)
	forward := w.closeOn(20)
	forward.SettlementDate = w.Today().AddDays(9)
	opened, waiting, short := w.repo("GILT", w.closeOn(5)), w.repo("GILT", forward), w.repo("OAT", w.closeOn(5))
	w.Settle()
	fresh := w.loan("bob", "ada", w.closeOn(5))
	w.Enact(protocol.Halt{})
	w.Cut()
	w.Enact(protocol.Suspend{Member: "bob"}, protocol.DeclareDefault{Member: "bob"}, protocol.Reinstate{Member: "bob"})
	after := w.loan("bob", "ada", w.closeIn(2))
	w.enact(protocol.Resume{})
	w.wantLegs(opened, "settled", "rejected DEFAULTED")
	for _, o := range []protocol.Obligation{waiting, short, fresh} {
		w.wantLegs(o, "rejected MEMBER_SUSPENDED", "rejected OPEN_REJECTED")
	}
	w.Settle()
	w.Settle()
	w.wantLegs(after, "settled", "settled")
	w.wantDone()
}

func TestAFirmsDefaultLeavesItsClientsReposToBeClosed(t *testing.T) {
	w := newRepoWorld(t)
	w.enact(protocol.SetOwner{Account: "cyd", Owner: "bob"})
	firms, clients := w.repo("GILT", w.closeIn(1)), w.loan("cyd", "ada", w.closeIn(1))
	w.Settle()
	w.enact(protocol.Suspend{Member: "bob"}, protocol.DeclareDefault{Member: "bob"})
	w.wantLegs(firms, "settled", "rejected DEFAULTED")
	w.wantLegs(clients, "settled", "carried MEMBER_SUSPENDED")
	w.enact(protocol.ReplaceKey{Member: "cyd", Key: cast.Key("moved")}, protocol.SetOwner{Account: "cyd", Owner: "ada"})
	w.Settle()
	w.wantLegs(clients, "settled", "settled")
	w.wantDone()
}

func TestAReinstatementVoidsAnOpenMotionOfDefault(t *testing.T) {
	w := newRepoWorld(t)
	w.enact(protocol.Suspend{Member: "bob"})
	w.Approve(w.Motion(protocol.DeclareDefault{Member: "bob"}), 0, 1, 2, 3)
	w.enact(protocol.Reinstate{Member: "bob"})
	story.Want(t, "the motion", w.Council.Governance().MotionStatuses()[1].State, governance.Void)
}

func TestACloseIsGivenUpOnlyByBothPartiesInGoodStanding(t *testing.T) {
	w := newRepoWorld(t)
	o, sale := w.repo("GILT", w.closeOn(9)), w.Trade("ada", "bob", "OAT", 1, 1)
	w.Settle()
	story.Want(t, "a sale", w.giveUp(sale, protocol.BuyerParty), protocol.NotSaved)
	story.Want(t, "one party", w.giveUp(o, protocol.BuyerParty), protocol.CancellationRequested)
	story.Want(t, "the other's plain request", w.Submit(w.OneSided(o.CancellationRequest(protocol.SellerParty, 1)))[0].Reason, protocol.CancellationRequested)
	story.Want(t, "a signed cancellation", w.Submit(w.Obligation(o.Cancellation()))[0].Reason, protocol.OK)
	w.enact(protocol.Suspend{Member: "ada"})
	story.Want(t, "during a suspension", w.giveUp(o, protocol.SellerParty), protocol.MemberSuspended)
	w.enact(protocol.Reinstate{Member: "ada"})
	w.wantLegs(o, "settled", "waiting")
	story.Want(t, "both", w.giveUp(o, protocol.SellerParty), protocol.OK)
	w.enact(protocol.Suspend{Member: "ada"})
	story.Want(t, "a retry", w.giveUp(o, protocol.BuyerParty), protocol.OK)
	w.Settle()
	w.wantLegs(o, "settled", "rejected CANCELLED")
	w.Holds("ada", "GILT", 10, 0)
	w.wantDone()
}

func TestNoOpenSettlesOnceItsCloseIsGivenUp(t *testing.T) {
	w := newRepoWorld(t)
	giveUp := func(o protocol.Obligation) {
		story.Want(t, "the requests", []protocol.Reason{w.giveUp(o, protocol.SellerParty), w.giveUp(o, protocol.BuyerParty)}, []protocol.Reason{protocol.CancellationRequested, protocol.OK})
	}
	forward := w.closeOn(20)
	forward.SettlementDate = w.Today().AddDays(9)
	fresh, waiting, short := w.repo("GILT", w.closeOn(5)), w.repo("GILT", forward), w.repo("OAT", w.closeOn(5))
	paused, closed := w.repo("GILT", w.closeIn(1)), w.loan("cyd", "ada", w.closeIn(1))
	giveUp(fresh)
	w.Settle()
	giveUp(waiting)
	giveUp(short)
	w.enact(protocol.Delist{ISIN: "GILT"})
	w.wantLegs(paused, "settled", "carried SECURITY_DELISTED")
	giveUp(paused)
	giveUp(closed)
	w.Settle()
	for _, o := range []protocol.Obligation{fresh, waiting, short} {
		w.wantLegs(o, "rejected CANCELLED", "rejected CANCELLED")
	}
	w.wantLegs(paused, "settled", "rejected CANCELLED")
	w.wantLegs(closed, "settled", "settled")
	w.wantDone()
}
