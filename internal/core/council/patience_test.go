package council_test

import (
	"strings"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func revokeAda(w *story.World) {
	m := w.NextMandate("ada", xams, 0, 0)
	m.Revoke = true
	w.Give(w.Mandate(m))
}

var endsOfAMandate = map[string]func(*story.World){
	"a revocation": revokeAda,
	"a revocation between two raises": func(w *story.World) {
		w.Give(w.NextMandate("ada", xams, none, 0))
		revokeAda(w)
		w.Give(w.NextMandate("ada", xams, none, 0))
	},
	"a new key": func(w *story.World) { w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("new")}) },
}

// With a cut, an attempt that would settle the second trade is already under way.
func TestTheEndOfAMandateStopsAllThatIsCalledQueued(t *testing.T) {
	for name, end := range endsOfAMandate {
		for _, cuts := range []int{0, 1, 4} {
			t.Run(name, func(t *testing.T) {
				w := roomForOne(t)
				missCycles(w, 3)
				trades := sendQueue(w, 6, protocol.Timing{})
				settleAndWant(t, w, trades, "sqqqqq")
				for range cuts {
					w.Cut()
				}
				end(w)
				w.Run()
				settleAndWant(t, w, trades, "sooooo")
			})
		}
	}
}

func TestTheEndOfAMandateInAHaltStopsWhatWasNeverWithinIt(t *testing.T) {
	for name, end := range endsOfAMandate {
		t.Run(name, func(t *testing.T) {
			w := roomForOne(t)
			w.Enact(protocol.Halt{})
			var trades []protocol.Obligation
			for range 3 {
				trades = append(trades, sendQueue(w, 1, protocol.Timing{})...)
				w.Cut()
			}
			end(w)
			w.Enact(protocol.Resume{})
			settleAndWant(t, w, trades, "soo")
		})
	}
}

func TestARevocationBeforeATradeWasSavedDoesNotStopIt(t *testing.T) {
	w := roomForOne(t)
	w.Away(1)
	revokeAda(w)
	w.Give(w.NextMandate("ada", xams, 10, 0))
	settleAndWant(t, w, sendQueue(w, 2, protocol.Timing{}), "sq", "ss")
}

// The small trade is saved one or two cycles after the large one, whose seller is short, and before any room has come back.
func TestATradeWithinItsMandateIsNeverPushedOut(t *testing.T) {
	for cuts := 1; cuts <= 2; cuts++ {
		w := exchange(t, versionThree)
		w.Give(w.NextMandate("ada", xams, 15, 0))
		missCycles(w, 3)
		trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "GILT", 1, 6), w.VenueTrade(xams, "ada", "bob", "BUND", 1, 12)}
		for range cuts {
			w.Cut()
		}
		trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 5))
		w.Run()
		revokeAda(w)
		settleAndWant(t, w, trades, "sos")
	}
}

// With no outage, both come between a cut and its commit.
func TestATradeThatIsJudgedAgainPushesOutNone(t *testing.T) {
	w := exchange(t, versionThree)
	w.Give(w.NextMandate("ada", xams, 15, 0))
	w.VenueTrade(xams, "ada", "bob", "GILT", 1, 6)
	w.Cut()
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "GILT", 1, 12), w.VenueTrade(xams, "ada", "bob", "GILT", 1, 5)}
	w.Run()
	settleAndWant(t, w, trades, "os")
}

func TestTradesWaitBehindOneThatALedgersOutageSpares(t *testing.T) {
	w := roomForOne(t, carry(1))
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)}
	w.Cut()
	for range 3 {
		w.Cut()
		trades = append(trades, sendQueue(w, 1, protocol.Timing{})...)
	}
	settleAndWant(t, w, trades, "cqqq", "cqqq", "rqqq", "rsqq", "rssq", "rsss")
}

func TestAnyOutageQueuesWhatIsOver(t *testing.T) {
	for name, outage := range map[string]func(*story.World){
		"one that misses no cut": func(w *story.World) { w.Away(1) },
		"cuts that come one by one": func(w *story.World) {
			w.Cut()
			w.Settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := roomForOne(t)
			outage(w)
			settleAndWant(t, w, sendQueue(w, 3, protocol.Timing{}), "sqq", "ssq", "sss")
		})
	}
	w := roomForOne(t)
	settleAndWant(t, w, sendQueue(w, 3, protocol.Timing{}), "soo")
}

func TestWordOfAnOutageTakesBackARejectionForAMandate(t *testing.T) {
	w := roomForOne(t)
	trades := sendQueue(w, 2, protocol.Timing{})
	w.Cut()
	w.Away(1)
	w.Run()
	wantAttempts(t, w, 1, "outage", "commit")
	settleAndWant(t, w, trades, "ss")
}

// Cycles of two seconds are cut as 32 and 3. The patience is two for each, and two for the one try.
func TestPatienceCountsEveryCycleOfAnOutage(t *testing.T) {
	w := roomForOne(t, carry(0), func(g *protocol.Genesis) { g.CycleMS = 2000 })
	missCycles(w, 31)
	missCycles(w, 2)
	trades := sendQueue(w, 74, protocol.Timing{})
	for range 72 {
		w.Settle()
	}
	settleAndWant(t, w, append(trades[71:], sendQueue(w, 1, protocol.Timing{})...), "sqqs", "ssqs", "ssss")
	settleAndWant(t, w, sendQueue(w, 2, protocol.Timing{}), "so")
}

func TestATradeThatIsTooLargeAloneWaitsOnlyForAWholeCycle(t *testing.T) {
	w := roomForOne(t)
	w.Away(1)
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "GILT", 1, 20), w.VenueTrade(xams, "ada", "bob", "GILT", 1, 21)}
	settleAndWant(t, w, trades, "qq")
	w.Give(w.NextMandate("ada", xams, 20, 0))
	settleAndWant(t, w, trades, "qo", "so")
}

func TestAQueueOfVersionTwoDrainsAfterTheSwitch(t *testing.T) {
	w := roomForOne(t, versionTwo, carry(0))
	missCycles(w, 5)
	trades := sendQueue(w, 8, protocol.Timing{})
	settleAndWant(t, w, trades, "sqqqqqqq")
	w.Enact(protocol.SetVersion{Version: 3})
	w.Run()
	trades = append(trades, sendQueue(w, 1, protocol.Timing{})...)
	for range 6 {
		w.Settle()
	}
	settleAndWant(t, w, trades, "sssssssss")
}

func TestALowerTotalRejectsNothingThatIsQueued(t *testing.T) {
	w := roomForOne(t)
	missCycles(w, 30)
	trades := sendQueue(w, 40, protocol.Timing{})
	w.Enact(protocol.SetTotal{Total: protocol.ObligationTotal, Count: 2})
	w.Run()
	settleAndWant(t, w, trades, "ss"+strings.Repeat("q", 38))
}

func smallQueues(g *protocol.Genesis) { g.ObligationTotal, g.Shards = 4, 1 }

// offer sends trades one by one, and returns those that are put off.
func offer(t *testing.T, w *story.World, trades []protocol.Obligation) (putOff []protocol.Obligation) {
	t.Helper()
	for _, o := range trades {
		if reason := w.SubmitBundle(o)[0].Reason; reason != protocol.OK {
			story.Want(t, "the reason", reason, protocol.VenueLimit)
			putOff = append(putOff, o)
		}
	}
	return putOff
}

func newQueue(w *story.World, count int) (trades []protocol.Obligation) {
	for range count {
		trades = append(trades, w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 10))
	}
	return trades
}

func TestAFullQueueRejectsNothingThatWasAcknowledged(t *testing.T) {
	w := roomForOne(t, smallQueues)
	missCycles(w, 30)
	for range 6 {
		sendQueue(w, 40, protocol.Timing{})
		w.Settle()
		story.Want(t, "rejected for want of a place", w.Council.Cycle(w.Council.Settled()).Rejected, 0)
	}
}

func TestWhatAFullQueuePutsOffIsSavedAsItDrains(t *testing.T) {
	w := roomForOne(t, smallQueues)
	missCycles(w, 30)
	trades := newQueue(w, 50)
	left := offer(t, w, trades)
	story.Want(t, "put off at first", len(left), 16)
	for range len(trades) - 1 {
		w.Settle()
		left = offer(t, w, left)
	}
	settleAndWant(t, w, trades, strings.Repeat("s", len(trades)))
}

func TestNeitherUnsettledCyclesNorAnOldCountOverfillAQueue(t *testing.T) {
	w := roomForOne(t, smallQueues)
	missCycles(w, 30)
	old := intake.CountQueues(w.Net, 1, nil).Claim()
	trades := newQueue(w, 40)
	left := trades
	for range 6 {
		left = offer(t, w, left)
		story.Want(t, "put off", len(left), 6)
		w.Cut()
		w.Block(protocol.Council, w.Entry(machine.Bulletin{Claim: old}))
	}
	w.Run()
	story.Want(t, "put off by the cycle's own total", len(offer(t, w, left)), 4)
	settleAndWant(t, w, trades[:36], strings.Repeat("s", 7)+strings.Repeat("q", 29))
}
