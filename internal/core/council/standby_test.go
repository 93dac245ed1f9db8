package council_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func oneADay(g *protocol.Genesis) { g.CycleMS, g.TradeDays = (24 * time.Hour).Milliseconds(), 14 }

// Without the outage, the flood would have been rejected in one cycle, and the last trade would have settled in the next.
func TestAFloodInAnOutageCostsNoLaterTrade(t *testing.T) {
	w := roomForOne(t, carry(0))
	w.Away(1)
	last := sendQueue(w, 9, protocol.Timing{})[8]
	for range 10 {
		w.Settle()
	}
	story.Want(t, "the last trade", w.Status(last).State, outcome.Settled)
}

// The patience is four cycles. Afterwards each cycle's own trade goes first, and after 16 patiences one that is over is rejected again.
func TestAQueueThatNeverDrainsCostsNoNewTrade(t *testing.T) {
	w := roomForOne(t, carry(0))
	w.Away(1)
	rest := sendQueue(w, 7, protocol.Timing{})[5:]
	settleAndWant(t, w, rest, "qq", "qq", "qq", "qq", "qq")
	for range 60 {
		settleAndWant(t, w, sendQueue(w, 1, protocol.Timing{}), "s")
	}
	settleAndWant(t, w, slices.Concat(rest, sendQueue(w, 2, protocol.Timing{})), "qqso", "sqso")
	w.Cut()
	revokeAda(w)
	settleAndWant(t, w, rest, "so")
}

func TestATradeWaitsOutAnyThatFillItsMandateUntilTheirDates(t *testing.T) {
	w := roomForOne(t, oneADay, carry(0))
	w.Away(1)
	trades := slices.Concat(sendQueue(w, 1, protocol.Timing{SettlementDate: w.Today().AddDays(protocol.MaxDays)}), sendQueue(w, 3, protocol.Timing{}))
	for range protocol.MaxDays {
		w.Settle()
	}
	settleAndWant(t, w, trades, "sqqq", "ssqq", "ssso")
}

// Without the outage the second trade would have been rejected, and so would have left room for the third.
func TestATradeWaitsBehindOneThatCameFromAQueue(t *testing.T) {
	w := roomForOne(t, oneADay, carry(0))
	w.Away(1)
	trades := slices.Concat(sendQueue(w, 1, protocol.Timing{}), sendQueue(w, 1, protocol.Timing{SettlementDate: w.Today().AddDays(7)}))
	settleAndWant(t, w, trades, "sq", "sw", "sw", "sw", "sw", "sw")
	settleAndWant(t, w, append(trades, sendQueue(w, 1, protocol.Timing{})...), "swq", "ssq", "sss")
	settleAndWant(t, w, sendQueue(w, 2, protocol.Timing{}), "so")
}

func TestATradeFromAQueueExcusesOnlyWhatWouldFitWithoutIt(t *testing.T) {
	w := roomForOne(t, oneADay, carry(0))
	w.Away(1)
	trades := slices.Concat(sendQueue(w, 1, protocol.Timing{}), sendQueue(w, 1, protocol.Timing{SettlementDate: w.Today().AddDays(7)}))
	settleAndWant(t, w, trades, "sq", "sw", "sw", "sw", "sw", "sw")
	settleAndWant(t, w, sendQueue(w, 3, protocol.Timing{}), "qoo", "qoo", "soo")
}

func TestAQueueGivesWayToTradesOnTheirLastDay(t *testing.T) {
	w := roomForOne(t, fourADay)
	for w.Today() < tomorrow {
		w.Settle()
	}
	w.Away(w.Council.Closed() + 1)
	trades := slices.Concat(sendQueue(w, 2, protocol.Timing{}), sendQueue(w, 1, until(tomorrow)))
	settleAndWant(t, w, trades, "sqq", "sqs")
	for range 2 {
		trades = append(trades, sendQueue(w, 1, until(tomorrow))...)
		settleAndWant(t, w, trades, "sq"+strings.Repeat("s", len(trades)-2))
	}
	story.Want(t, "the day", w.Today(), tomorrow.AddDays(1))
	settleAndWant(t, w, trades, "sssss")
}

// Cyd sells on what Ada does. Eve's sale depends on no queue.
func TestATradeKeepsItsTriesWhileAQueueKeepsItShort(t *testing.T) {
	w := roomForOne(t, carry(1))
	w.Deposit("bob", "BUND", 1)
	w.Deposit("cyd", cash, 1)
	w.Deposit("dee", cash, 2)
	w.Away(1)
	sendQueue(w, 3, protocol.Timing{})
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)}
	w.Settle()
	trades = append(trades, w.Trade("cyd", "ada", "BUND", 1, 1), w.Trade("dee", "cyd", "BUND", 1, 1), w.Trade("dee", "eve", "BUND", 1, 1))
	settleAndWant(t, w, trades, "qccc", "qccr", "sssr")
}

// Without the outage, the venue would have sent one trade in each of the day's last two cycles, and Ada would have released hers in time.
func TestAnOutageAtTheEndOfALastDayCostsNoTrade(t *testing.T) {
	w := roomForOne(t, fourADay)
	held := w.DatedTrade(protocol.Timing{LastDay: tomorrow, MayHold: true}, "ada", "bob", "GILT", 1, 10)
	w.Modify(held, buyer, hold)
	for w.Net.Day(w.Council.Closed()+3) <= tomorrow {
		w.Settle()
	}
	due := w.Council.Closed() + 2
	w.Away(due + 1)
	for w.Council.Closed() < due && w.Stakes().CutWait(w.Net, w.Council.Closed()+1, due) == 0 {
		w.Settle()
	}
	trades := append(sendQueue(w, 2, until(tomorrow)), held)
	story.Want(t, "the stakes", w.Stakes(), council.Stakes{Dated: true, VenueLastDay: tomorrow, AnyMandate: true})
	w.Modify(held, buyer, protocol.Conditions{})
	settleAndWant(t, w, trades, "sqs", "sss")
}

func TestABarGivesItsOwnReasonToWhatIsQueued(t *testing.T) {
	w := roomForOne(t)
	w.Away(1)
	trades := sendQueue(w, 3, protocol.Timing{})
	w.Settle()
	w.Enact(protocol.SuspendVenue{Venue: xams})
	w.Run()
	ends(t, w, trades, protocol.OK, protocol.VenueSuspended, protocol.VenueSuspended)
}

// The credit lasts for six cycles, and the queue for twenty.
func TestATradeKeepsItsTriesWhileAQueueOutlastsTheCredit(t *testing.T) {
	w := roomForOne(t, carry(1))
	w.Deposit("bob", "BUND", 2)
	w.Deposit("cyd", cash, 2)
	w.Deposit("dee", cash, 1)
	w.Give(w.NextMandate("cyd", xams, none, none), w.NextMandate("dee", xams, none, none))
	w.Away(1)
	sendQueue(w, 20, protocol.Timing{})
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10), w.Trade("cyd", "ada", "BUND", 1, 1), w.VenueTrade(xams, "dee", "cyd", "BUND", 1, 1)}
	settleAndWant(t, w, trades, append(slices.Repeat([]string{"qcc"}, 20), "sss")...)
}

// Ada's sale needs her purchase, which needs the sale's room.
func TestATradeThatHoldsUpTheQueueItAwaitsIsSparedOnlyOnCredit(t *testing.T) {
	w := exchange(t, versionThree, carry(1))
	w.Give(w.NextMandate("ada", xams, 10, none))
	w.Deposit("bob", "BUND", 1)
	w.Deposit("bob", cash, 10)
	w.Away(1)
	trades := []protocol.Obligation{w.VenueTrade(xams, "bob", "ada", "BUND", 1, 10), w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)}
	settleAndWant(t, w, trades, slices.Repeat([]string{"cq"}, 7)...)
	w.Settle()
	makeUpAll(w)
	settleAndWant(t, w, trades, "rs")
}

// The patience is four cycles, so the sixth trade stands by, and gets its room at the sixth cut.
func TestAReadCountsTheRoomThatWasGivenAtTheCut(t *testing.T) {
	w := roomForOne(t, carry(0))
	w.Away(1)
	settleAndWant(t, w, sendQueue(w, 6, protocol.Timing{})[5:], "q", "q", "q", "q", "q")
	story.Want(t, "what is open before it", adasOpenCash(w), 0)
	w.Cut()
	story.Want(t, "and after it", adasOpenCash(w), 10)
}

// The dated trade is within the mandate only because the second is queued.
func TestATradeWaitsBehindOneThatGotInBesideAQueue(t *testing.T) {
	w := roomForOne(t, oneADay, carry(0))
	w.Away(1)
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "GILT", 1, 5), w.VenueTrade(xams, "ada", "bob", "GILT", 1, 10), w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 5)}
	trades[2].SettlementDate = w.Today().AddDays(7)
	w.SubmitBundle(trades[2])
	settleAndWant(t, w, trades, "sqw", "sqw", "sqw", "sqw", "sqw", "sqw")
	cancel(w, trades[1])
	w.Settle()
	settleAndWant(t, w, sendQueue(w, 2, protocol.Timing{}), "qo", "so")
}

// The flood is more than 32 days of the mandate, and has had all its room for 26.
func TestAnOldFloodCostsNoNewTradeItsLastDay(t *testing.T) {
	w := roomForOne(t, fourADay, carry(0))
	w.Deposit("ada", cash, 2000)
	w.Deposit("bob", "GILT", 200)
	w.Away(1)
	sendQueue(w, 140, protocol.Timing{})
	for range 26 * 4 {
		w.Settle()
	}
	o := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 10)
	o.TradeDate, o.LastDay = w.Today(), w.Today().AddDays(2)
	w.SubmitBundle(o)
	for range 3 * 4 {
		w.Settle()
	}
	story.Want(t, "the new trade", w.Status(o).State, outcome.Settled)
}
