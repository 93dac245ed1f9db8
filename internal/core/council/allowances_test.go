package council_test

import (
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// allowAda gives Ada a mandate with room for one of the trades of sendQueue, and a cap on its allowance.
func allowAda(w *story.World, allowance uint32) {
	w.Give(w.Allowing(allowance, w.NextMandate("ada", xams, 10, 0)))
}

// withAllowance returns a world in which only Ada's mandate has one.
func withAllowance(t *testing.T, allowance uint32, edits ...func(*protocol.Genesis)) *story.World {
	w := exchange(t, edits...)
	allowAda(w, allowance)
	return w
}

func sendNow(w *story.World, count int) []protocol.Obligation {
	return sendQueue(w, count, protocol.Timing{})
}

func TestEachDisturbedCycleAddsALimitUpToTheCap(t *testing.T) {
	for name, c := range map[string]struct {
		allowance uint32
		away      uint64
		want      string
	}{
		"no outage":           {allowance: protocol.MaxAllowance, want: "soooooo"},
		"a blip":              {allowance: protocol.MaxAllowance, away: 1, want: "ssooooo"},
		"four cycles":         {allowance: protocol.MaxAllowance, away: 4, want: "sssssoo"},
		"a lower cap":         {allowance: 2, away: 4, want: "sssoooo"},
		"a mandate with none": {away: 4, want: "soooooo"},
	} {
		t.Run(name, func(t *testing.T) {
			w := withAllowance(t, c.allowance)
			if c.away > 0 {
				w.Away(c.away)
			}
			settleAndWant(t, w, sendNow(w, 7), c.want)
			// What has been drawn is gone, and the cycles that were counted ahead add nothing.
			for range 4 {
				settleAndWant(t, w, sendNow(w, 2), "so")
			}
		})
	}
}

func TestAnAllowanceLapses(t *testing.T) {
	const disturbed, tries = 3, 2
	for calm, want := range map[int]string{2*disturbed + 2*tries - 2: "ssss", 2*disturbed + 2*tries - 1: "sooo"} {
		w := withAllowance(t, protocol.MaxAllowance, carry(tries-1))
		w.Away(disturbed)
		for range disturbed + calm {
			w.Settle()
		}
		settleAndWant(t, w, sendNow(w, 4), want)
	}
}

func TestALaterOutageEarnsAfreshOnceTheAllowanceHasLapsed(t *testing.T) {
	w := withAllowance(t, 1, carry(0))
	for range 2 {
		w.Away(w.Council.Closed() + 1)
		settleAndWant(t, w, sendNow(w, 3), "sso")
		for range 4 {
			w.Settle()
		}
	}
}

// The thief dates its trades for one day, so what it has drawn is still open when the allowance lapses.
func TestOutagesThatFollowEachOtherNeverLeaveMoreOpenThanTheCap(t *testing.T) {
	w := withAllowance(t, 2, carry(0))
	for _, want := range []string{"wwo", "woo", "ooo"} {
		w.Away(w.Council.Closed() + 1)
		settleAndWant(t, w, sendQueue(w, 3, protocol.Timing{SettlementDate: tomorrow}), want)
		for range 4 {
			w.Settle()
		}
	}
}

func TestNoAllowanceCoversATradeThatIsOverTheLimitByItself(t *testing.T) {
	w := withAllowance(t, protocol.MaxAllowance)
	w.Give(w.Allowing(protocol.MaxAllowance, w.NextMandate("bob", xams, none, 200)))
	w.Away(9)
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "GILT", 1, 11), w.VenueTrade(xams, "ada", "bob", "GILT", 3, 1)}
	settleAndWant(t, w, append(trades, sendNow(w, 3)...), "oosss")
}

// Ada's limit is one trade, and Bob's three.
func TestEachPartyNeedsRoomOrAnAllowance(t *testing.T) {
	for allowance, want := range []string{"sssooo", "ssssss"} {
		w := withAllowance(t, protocol.MaxAllowance)
		w.Give(w.Allowing(uint32(allowance), w.NextMandate("bob", xams, none, 300)))
		w.Away(9)
		settleAndWant(t, w, sendNow(w, 6), want)
	}
}

func TestAnAllowanceGoesByTheMandateInForceWhenItsCycleIsNetted(t *testing.T) {
	for name, c := range map[string]struct {
		before uint32
		change func(*story.World)
		want   string
	}{
		"it is signed again":                   {0, func(w *story.World) { allowAda(w, 2) }, "ssso"},
		"its cap is lowered":                   {9, func(w *story.World) { allowAda(w, 1) }, "ssoo"},
		"its limit is lowered":                 {9, func(w *story.World) { w.Give(w.Allowing(9, w.NextMandate("ada", xams, 9, 0))) }, "sooo"},
		"it has none, and its limit is raised": {0, func(w *story.World) { w.Give(w.NextMandate("ada", xams, 40, 0)) }, "sooo"},
	} {
		t.Run(name, func(t *testing.T) {
			w := withAllowance(t, c.before)
			w.Away(9)
			trades := sendNow(w, 4)
			c.change(w)
			settleAndWant(t, w, trades, c.want)
		})
	}
}

// With a cut, an attempt that would settle them all is already under way.
func TestTheEndOfAMandateEndsItsAllowanceUpToTheCommit(t *testing.T) {
	ends := map[string]func(*story.World){
		"a revocation and a new mandate": func(w *story.World) {
			revokeAda(w)
			allowAda(w, protocol.MaxAllowance)
		},
		"a revocation": revokeAda,
		"a new key":    endsOfAMandate["a new key"],
	}
	for name, end := range ends {
		for cuts := range 2 {
			t.Run(name, func(t *testing.T) {
				w := withAllowance(t, protocol.MaxAllowance)
				w.Away(120)
				trades := sendNow(w, 6)
				for range cuts {
					w.Cut()
				}
				end(w)
				settleAndWant(t, w, trades, "sooooo")
			})
		}
	}
}

func TestWordOfAnOutageBringsTheAllowanceToAnAttemptThatIsUnderWay(t *testing.T) {
	w := withAllowance(t, protocol.MaxAllowance)
	trades := sendNow(w, 3)
	w.Cut()
	w.Away(1)
	settleAndWant(t, w, trades, "sso")
	story.Want(t, "the cause of the first abort", w.Council.Cycle(1).Attempts[0].Cause, council.CauseOutage)
}

// The node is restored while the attempt is under way, and the member has changed its mandate since that was made.
func TestASnapshotKeepsTheAllowancesOfAnAttempt(t *testing.T) {
	w := withAllowance(t, 3)
	w.Away(9)
	settleAndWant(t, w, sendNow(w, 2), "ss")
	trades := sendNow(w, 4)
	w.Cut()
	allowAda(w, 0)
	snapshot := w.Council.Snapshot()
	if err := w.Council.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	story.Want(t, "that the snapshot is the same again", slices.Equal(w.Council.Snapshot(), snapshot), true)
	settleAndWant(t, w, trades, "ssso")
}

func TestATradeOnTheAllowanceIsLikeAnyOther(t *testing.T) {
	w := withAllowance(t, protocol.MaxAllowance, carry(3))
	w.Away(3)
	trades := slices.Concat(sendNow(w, 1), sendQueue(w, 1, protocol.Timing{SettlementDate: tomorrow}))
	cancelled := sendNow(w, 1)[0]
	w.Submit(w.Obligation(cancelled.Cancellation()))
	trades = slices.Concat(trades, []protocol.Obligation{cancelled, w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)}, sendNow(w, 2))
	settleAndWant(t, w, trades, "swrcso")
	// The two that are open leave no room, and a revocation no longer stops them.
	settleAndWant(t, w, sendNow(w, 1), "o")
	revokeAda(w)
	story.Want(t, "the one that waits for its date", w.Status(trades[1]).State, outcome.Waiting)
}

// A ledger is away, so no room comes back while the venue sends a limit in every cycle. The mandate has no allowance.
func TestATradeIsJudgedBesideWhatTheCycleBeforeLeavesOpen(t *testing.T) {
	w := withAllowance(t, 0)
	var trades []protocol.Obligation
	for range 4 {
		trades = append(trades, sendNow(w, 2)...)
		w.Cut()
	}
	revokeAda(w)
	settleAndWant(t, w, trades, strings.Repeat("so", 4))
}

func TestAQueueDrainsAcrossTheSwitchAndNothingNewJoinsIt(t *testing.T) {
	w := roomForOne(t)
	missCycles(w, 5)
	queue := sendNow(w, 6)
	settleAndWant(t, w, queue, "sqqqqq")
	w.Enact(protocol.SetVersion{Version: 4})
	w.Run()
	settleAndWant(t, w, append(queue, sendNow(w, 1)...), "sssqqqo")

	// A new trade that the queue has left no room draws on an allowance, once the member has signed one.
	allowAda(w, protocol.MaxAllowance)
	w.Away(w.Council.Closed() + 1)
	settleAndWant(t, w, append(queue, sendNow(w, 2)...), "ssssqqso", "sssssqso", "ssssssso")
	settleAndWant(t, w, sendNow(w, 2), "so")
}

func TestARevocationStillEndsAQueueAfterTheSwitch(t *testing.T) {
	w := roomForOne(t)
	missCycles(w, 5)
	queue := sendNow(w, 6)
	w.Enact(protocol.SetVersion{Version: 4})
	w.Run()
	settleAndWant(t, w, queue, "ssqqqq")
	w.Cut()
	revokeAda(w)
	settleAndWant(t, w, queue, "ssoooo")
}

// Each story returns a trade on its last day, which without the outage would have had the room in that day's last cycle.
func TestNoTradeTakesTheRoomOfAnothersLastDayInAnOutage(t *testing.T) {
	onLastDay := func(w *story.World) protocol.Obligation { return sendQueue(w, 1, until(tomorrow))[0] }
	for name, play := range map[string]func(*story.World) protocol.Obligation{
		"one that is never funded, and keeps its try": func(w *story.World) protocol.Obligation {
			w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)
			w.Cut()
			return onLastDay(w)
		},
		"one that would have been over in the cycle before": func(w *story.World) protocol.Obligation {
			defer w.Cut()
			sendQueue(w, 2, until(tomorrow))
			return onLastDay(w)
		},
		"one of the cycle before, if the venue is back only after that cut": func(w *story.World) protocol.Obligation {
			w.Cut()
			return sendQueue(w, 2, until(tomorrow))[1]
		},
		"one of the next day": func(w *story.World) protocol.Obligation {
			w.VenueTrade(xams, "ada", "bob", "GILT", 1, 1)
			w.Cut()
			o := onLastDay(w)
			w.Cut()
			w.VenueTrade(xams, "ada", "bob", "GILT", 1, 9)
			return o
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := awayAtTheEndOfADay(t, carry(0), func(g *protocol.Genesis) { g.Version = protocol.Version })
			allowAda(w, protocol.MaxAllowance)
			o := play(w)
			w.Settle()
			makeUpAll(w)
			story.Want(t, "the trade on its last day", w.Status(o).State, outcome.Settled)
		})
	}
}

// The last trade was meant for the second cycle, and comes behind the first one's flood. It is told at once, and holds nothing back.
func TestAFloodLeavesNothingThatKeepsALaterDateFromTheArchive(t *testing.T) {
	w := withAllowance(t, protocol.MaxAllowance, oneADay, carry(0))
	w.Away(2)
	w.Cut()
	o := sendNow(w, 20)[19]
	for range 30 {
		w.Settle()
		story.Want(t, "the trade behind the flood", w.Status(o), outcome.Status{State: outcome.Rejected, Cycle: 2, Reason: protocol.OverMandate})
		next := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 10)
		next.TradeDate = w.Today()
		story.Want(t, "the answer to a new trade", w.SubmitBundle(next)[0].Reason, protocol.OK)
	}
	_, due := w.Council.RetentionCutoff()
	story.Want(t, "that a later date may be archived", due > o.TradeDate.AddDays(1), true)
}
