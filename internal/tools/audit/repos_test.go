package audit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var repoSeeds = flag.Uint64("repo-seeds", 4, "how many histories TestHistoriesWithReposPass plays")

// A repoWorld has four cycles in a day. In its repos, ada lends 100 against 10 of bob's bonds, and gets 101 back.
type repoWorld struct {
	*story.World
	t *testing.T
}

func newRepoWorld(t *testing.T, edits ...func(*protocol.Genesis)) repoWorld {
	w := story.New(t, append(edits, func(g *protocol.Genesis) { g.CycleMS, g.CarryCycles = (6 * time.Hour).Milliseconds(), 1 })...)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "CASH", 1)
	w.Deposit("bob", "GILT", 10)
	return repoWorld{World: w, t: t}
}

func (w repoWorld) repo(isin string, timing protocol.Timing) protocol.Obligation {
	timing.Kind = protocol.Repo
	timing.CloseCash = 101
	o := w.DatedTrade(timing, "ada", "bob", isin, 10, 100)
	story.Want(w.t, "the repo's fault", w.Council.Network().CheckObligations([]protocol.Obligation{o})[0], protocol.OK)
	return o
}

var stateNames = map[outcome.State]string{outcome.Carried: "carried", outcome.Settled: "settled", outcome.Rejected: "rejected", outcome.Waiting: "waiting"}

func (w repoWorld) wantLegs(o protocol.Obligation, want ...string) {
	w.t.Helper()
	var got []string
	for _, s := range w.PartStatuses(o) {
		got = append(got, stateNames[s.State]+string(s.Reason))
	}
	story.Want(w.t, "the open and the close", got, want)
}

func TestACloseFollowsItsOpenAndItsTime(t *testing.T) {
	w := newRepoWorld(t)
	atOnce := w.repo("GILT", protocol.Timing{CloseDate: w.Today()})
	w.Settle()
	w.wantLegs(atOnce, "settled", "carriedAWAITS_OPEN")
	w.Holds("ada", "GILT", 10, 0)
	w.Settle()
	w.wantLegs(atOnce, "settled", "settled")
	w.Holds("ada", "CASH", 101, 0)

	w.Deposit("bob", "CASH", 1)
	timed := w.repo("GILT", protocol.Timing{CloseDate: w.Today().AddDays(2), CloseTime: 1300})
	for w.Net.Cutoff(w.Council.Closed() + 1).Before(timed.CloseDate.At(1300)) {
		w.Settle()
		w.wantLegs(timed, "settled", "waiting")
	}
	w.Settle()
	w.wantLegs(timed, "settled", "settled")
	wantPassed(t, w.World)
}

func TestACloseEndsInTheCommitThatRejectsItsOpen(t *testing.T) {
	w := newRepoWorld(t)
	soon, inAYear := w.repo("OAT", protocol.Timing{CloseDate: w.Today()}), w.repo("OAT", protocol.Timing{CloseDate: w.Today().AddDays(366)})
	forward := w.repo("GILT", protocol.Timing{SettlementDate: w.Today().AddDays(9), CloseDate: w.Today().AddDays(40)})
	w.Settle()
	w.wantLegs(inAYear, "carried", "waiting")
	w.Submit(w.Obligation(forward.Cancellation()))
	w.Settle()
	w.wantLegs(soon, "rejectedSHORTFALL", "rejectedOPEN_REJECTED")
	w.wantLegs(inAYear, "rejectedSHORTFALL", "rejectedOPEN_REJECTED")
	w.wantLegs(forward, "rejectedCANCELLED", "rejectedCANCELLED")
	story.Want(t, "waiting", w.Council.Overview().Waiting, 0)
	wantPassed(t, w.World)
}

func TestNoPartyHoldsOrEndsACloseAlone(t *testing.T) {
	const buyer, seller = protocol.BuyerParty, protocol.SellerParty
	w := newRepoWorld(t)
	o := w.repo("GILT", protocol.Timing{CloseDate: w.Today().AddDays(2), MayHold: true})
	w.Submit(w.OneSided(o.CancellationRequest(buyer, 1)))
	w.Settle()
	// The seller has the cash, and only now uses the consent that the buyer gave before.
	w.Submit(w.OneSided(o.CancellationRequest(seller, 1)), w.Obligation(o.Cancellation()), w.OneSided(o.CloseCancellationRequest(seller, 1)))
	w.Modify(o, seller, protocol.Conditions{Hold: true, Urgent: true})
	w.SettleUntil(o.CloseDate.AddDays(1))
	w.wantLegs(o, "settled", "settled")

	o, first := w.repo("GILT", protocol.Timing{CloseDate: w.Today().AddDays(200)}), w.Council.Closed()+1
	w.Settle()
	w.Submit(w.OneSided(o.CloseCancellationRequest(seller, first)), w.OneSided(o.CloseCancellationRequest(buyer, first)))
	w.Settle()
	w.wantLegs(o, "settled", "rejectedCANCELLED")
	wantPassed(t, w.World)
}

func TestABarOnlyDefersACloseUnlessAMotionNamesIt(t *testing.T) {
	w := newRepoWorld(t)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "OAT", 10)
	timing := protocol.Timing{CloseDate: w.Today().AddDays(2), CloseLastDay: w.Today().AddDays(2)}
	kept, named := w.repo("GILT", timing), w.repo("OAT", timing)
	w.Settle()
	w.Enact(protocol.Suspend{Member: "bob"})
	w.Run()
	w.SettleUntil(timing.CloseLastDay.AddDays(2))
	w.wantLegs(named, "settled", "carriedMEMBER_SUSPENDED")
	w.Enact(protocol.EndRepos{Member: "bob", ISIN: "OAT"}, protocol.Reinstate{Member: "bob"})
	w.Run()
	w.Settle()
	w.wantLegs(named, "settled", "rejectedREPO_ENDED")
	w.wantLegs(kept, "settled", "settled")
	if w.Council.Network().Allows(w.Motion(protocol.EndRepos{Member: "bob"})) == nil {
		t.Error("a motion can end the repos of a member in good standing")
	}
	wantPassed(t, w.World)
}

// Nothing can be transferred from a suspended member, so whoever has its key must not give its bonds away in this way either.
func TestASuspendedMemberCannotGiveUpAClose(t *testing.T) {
	const buyer, seller = protocol.BuyerParty, protocol.SellerParty
	for _, askedBefore := range []bool{false, true} {
		w := newRepoWorld(t)
		o := w.repo("GILT", protocol.Timing{CloseDate: w.Today().AddDays(3)})
		thief, accomplice := w.OneSided(o.CloseCancellationRequest(seller, 1)), w.OneSided(o.CloseCancellationRequest(buyer, 1))
		w.Settle()
		if askedBefore {
			w.Submit(thief)
		}
		w.Enact(protocol.Suspend{Member: "bob"})
		w.Run()
		for _, answer := range w.Submit(thief, accomplice) {
			story.Want(t, "the answer", answer.Reason, protocol.MemberSuspended)
		}
		w.Enact(protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob again")}, protocol.Reinstate{Member: "bob"})
		w.Run()
		story.Want(t, "the answer under the new key", w.Submit(accomplice)[0].Reason, protocol.CancellationRequested)
		w.SettleUntil(o.CloseDate.AddDays(1))
		w.wantLegs(o, "settled", "settled")
		wantPassed(t, w.World)
	}
}

func TestARequestForACloseKeepsItsOwnAnswerUnderAFormerKey(t *testing.T) {
	const buyer, seller = protocol.BuyerParty, protocol.SellerParty
	w := newRepoWorld(t)
	timing := protocol.Timing{CloseDate: w.Today().AddDays(9)}
	givenUp, other := w.repo("GILT", timing), w.repo("OAT", timing)
	w.Settle()
	sent, neverSent := w.OneSided(givenUp.CloseCancellationRequest(seller, 1)), w.OneSided(other.CloseCancellationRequest(seller, 1))
	answer := w.Submit(w.OneSided(givenUp.CloseCancellationRequest(buyer, 1)), sent)[1]
	story.Want(t, "the first answer", answer, protocol.Answer{Cycle: 2})
	w.Submit(w.OneSided(other.CancellationRequest(buyer, 1)), w.OneSided(other.CancellationRequest(seller, 1)))
	w.Enact(protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob again")})
	w.Run()
	story.Want(t, "the later answers", w.Submit(sent, neverSent), []protocol.Answer{answer, {Reason: protocol.KeyReplaced}})
	w.Settle()
	wantPassed(t, w.World)
}

// A repoHistory mixes repos into a crowded one.
type repoHistory struct {
	crowdedHistory
	repos  []protocol.Obligation
	firsts []uint64
}

func (h *repoHistory) act() {
	today, open := h.Today(), h.Council.Closed()+1
	approve := func(changes ...protocol.Change) {
		if m := h.Motion(changes...); open > 1 && h.Council.Network().Allows(m) == nil {
			h.Approve(m, 0, 1, 2, 3, 4)
		}
	}
	i, party := len(h.repos)-1-h.IntN(1+min(len(h.repos), 12)), protocol.Party(1+h.IntN(2))
	switch n := h.IntN(100); {
	case n < 35 || i < 0:
		timing := []protocol.Timing{{}, {LastDay: today}, {SettlementDate: today.AddDays(h.IntN(3))}}[h.IntN(3)]
		timing.Kind, timing.CloseCash, timing.MayHold = protocol.Repo, 1+h.Uint64N(4), true
		timing.CloseDate, timing.CloseTime = max(today, timing.SettlementDate).AddDays(h.IntN(3)*h.IntN(2)), protocol.TimeOfDay(100*h.IntN(24)*h.IntN(2))
		timing.CloseLastDay = timing.CloseDate * protocol.Date(h.IntN(2))
		first := h.IntN(3)
		o := h.NewDatedTrade(timing, cast.Members[first], cast.Members[(first+1+h.IntN(2))%3], []string{"GILT", "OAT"}[h.IntN(2)], 1+h.Uint64N(6), 2)
		if h.Submit(h.Side(o, party, o.TradeID, 0), h.Side(o, party.Other(), o.TradeID, 0))[1].Reason == protocol.OK {
			h.repos, h.firsts = append(h.repos, o), append(h.firsts, open)
		}
	case n < 39:
		h.Submit(h.Obligation(h.repos[i].Cancellation()))
	case n < 42:
		h.Submit(h.OneSided(h.repos[i].CloseCancellationRequest(party, h.firsts[i])), h.OneSided(h.repos[i].CloseCancellationRequest(protocol.BuyerParty, h.firsts[i])))
	case n < 52:
		h.Modify(h.repos[i], party, protocol.Conditions{Hold: h.IntN(2) == 0, Urgent: h.IntN(2) == 0})
	case n < 60:
		h.Place(h.NewTransaction(protocol.Mint, "", cast.Members[h.IntN(3)], []string{"GILT", "OAT", protocol.CashName}[h.IntN(3)], 5))
	case n < 66:
		suspend, delist := protocol.Suspend{Member: "cyd"}, protocol.Delist{ISIN: "OAT"}
		approve([][]protocol.Change{{suspend}, {delist}, {protocol.EndRepos{Member: "cyd", Quantity: 2}}, {delist, protocol.EndRepos{ISIN: "OAT", FromCycle: open - 1}}}[h.IntN(4)]...)
	case n < 70:
		approve(protocol.SetHoliday{Day: today.AddDays(h.IntN(3)), Closed: h.IntN(3) == 0})
	case n < 80:
		approve(protocol.Reinstate{Member: "cyd"})
		approve(protocol.List{ISIN: "OAT", FaceValue: h.Net.FaceValue("OAT")})
	default:
		h.crowdedHistory.act()
	}
}

// The audit holds each cycle to the rules of repos, by books of its own.
func TestHistoriesWithReposPass(t *testing.T) {
	for seed := range *repoSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newRepoWorld(t, cast.WithVenues, func(g *protocol.Genesis) { g.Shards, g.FailDays, g.BookTotal = 2, 1, []int64{0, 8}[seed%2] })
			h := repoHistory{crowdedHistory: crowdedHistory{World: w.World, Rand: rand.New(rand.NewPCG(seed, 0))}}
			for range 24 {
				for range h.IntN(16) {
					h.act()
				}
				w.Settle()
			}
			for _, o := range h.repos {
				legs := w.PartStatuses(o)
				if opening, closing := legs[0], legs[1]; opening.State == outcome.Rejected && (closing.State != outcome.Rejected || closing.Cycle != opening.Cycle) ||
					closing.State == outcome.Settled && (opening.State != outcome.Settled || closing.Cycle <= opening.Cycle) {
					t.Errorf("the open is %+v, and the close %+v", opening, closing)
				}
			}
			wantPassed(t, w.World)
		})
	}
}
