package council_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// versionThree is the last in which anything is queued.
func versionThree(g *protocol.Genesis) { g.Version = 3 }

func versionTwo(g *protocol.Genesis) { g.Version = 2 }

// missCycles closes the open cycle and so many more at once.
func missCycles(w *story.World, cycles uint64) {
	w.Block(protocol.Council, w.ClockVote(protocol.Cut, w.Council.Closed()+1+cycles))
	w.Run()
}

// roomForOne gives Ada a mandate with room for one of the trades of sendQueue, in version 3 unless an edit says otherwise.
func roomForOne(t *testing.T, edits ...func(*protocol.Genesis)) *story.World {
	w := exchange(t, slices.Insert(edits, 0, versionThree)...)
	w.Give(w.NextMandate("ada", xams, 10, 0))
	return w
}

func sendQueue(w *story.World, count int, timing protocol.Timing) (trades []protocol.Obligation) {
	for range count {
		o := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 10)
		o.Timing = timing
		w.SubmitBundle(o)
		trades = append(trades, o)
	}
	return trades
}

// settleAndWant has a letter for each trade: settled, queued, carried, waiting for its date, over a mandate, or otherwise rejected.
func settleAndWant(t *testing.T, w *story.World, trades []protocol.Obligation, cycles ...string) {
	t.Helper()
	for _, want := range cycles {
		w.Settle()
		var got strings.Builder
		for _, o := range trades {
			switch s := w.Status(o); {
			case s.Queued():
				got.WriteString("q")
			case s.Reason == protocol.OverMandate:
				got.WriteString("o")
			default:
				got.WriteString(map[outcome.State]string{outcome.Settled: "s", outcome.Carried: "c", outcome.Waiting: "w", outcome.Rejected: "r"}[s.State])
			}
		}
		story.Want(t, "the trades", got.String(), want)
	}
}

func TestWhatBecomesOfAQueue(t *testing.T) {
	revoke := func(w *story.World, _ []protocol.Obligation) {
		w.Give(w.Mandate(protocol.Mandate{Member: "ada", Venue: xams, Number: 3, Revoke: true}))
	}
	limit := func(cash uint64) func(*story.World, []protocol.Obligation) {
		return func(w *story.World, _ []protocol.Obligation) { w.Give(w.NextMandate("ada", xams, cash, 0)) }
	}
	for name, c := range map[string]struct {
		meanwhile func(*story.World, []protocol.Obligation)
		want      []string
	}{
		"nothing happens": {func(*story.World, []protocol.Obligation) {}, []string{"ssqq", "sssq", "ssss"}},
		"it is revoked":   {revoke, []string{"sooo"}},
		"it is revoked, and given again": {func(w *story.World, trades []protocol.Obligation) {
			revoke(w, trades)
			limit(none)(w, trades)
		}, []string{"sooo"}},
		"it is lowered": {limit(9), []string{"sooo"}},
		"it is raised":  {limit(20), []string{"ssqq", "ssss"}},
		"a key is replaced": {func(w *story.World, _ []protocol.Obligation) {
			w.Approve(w.Motion(protocol.ReplaceKey{Member: "bob", Key: cast.Key("new")}), 0, 1, 2, 3, 4)
		}, []string{"ssqq", "ssoo"}},
		"one is cancelled": {func(w *story.World, trades []protocol.Obligation) {
			w.Submit(w.Obligation(trades[2].Cancellation()))
		}, []string{"ssrq", "ssrs"}},
	} {
		for version := 2; version <= 3; version++ {
			if version > 2 && name == "a key is replaced" {
				c.want = []string{"sooo"}
			}
			t.Run(name, func(t *testing.T) {
				w := roomForOne(t, func(g *protocol.Genesis) { g.Version = version })
				missCycles(w, 3)
				trades := sendQueue(w, 4, protocol.Timing{})
				settleAndWant(t, w, trades, "sqqq")
				c.meanwhile(w, trades)
				settleAndWant(t, w, trades, c.want...)
			})
		}
	}
}

func TestAQueueThatIsSavedBeforeTheOverdueCutWaitsToo(t *testing.T) {
	w := roomForOne(t)
	trades := sendQueue(w, 6, protocol.Timing{})
	missCycles(w, 3)
	settleAndWant(t, w, trades, "sssssq", "ssssss")
}

func TestOnlyARecentOutageQueuesAndNotForEver(t *testing.T) {
	w := roomForOne(t, versionTwo)
	missCycles(w, 1)
	settleAndWant(t, w, nil, "", "", "")
	settleAndWant(t, w, sendQueue(w, 6, protocol.Timing{}), "sqqqqq", "ssqqqq", "sssqqq", "ssssqq", "ssssso")
	settleAndWant(t, w, sendQueue(w, 2, protocol.Timing{}), "so")

	w = roomForOne(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	missCycles(w, 3)
	settleAndWant(t, w, sendQueue(w, 2, protocol.Timing{}), "so")
}

// Three cycles are disturbed, so the credit is 14, and each later cycle takes one.
func TestTheLastCycleWithCreditIsTheLastToQueue(t *testing.T) {
	for quiet, want := range map[int][]string{12: {"sqq", "ssq", "sss"}, 13: {"soo"}} {
		w := roomForOne(t)
		for range 3 {
			w.Away(w.Council.Closed() + 1)
			w.Settle()
		}
		for range quiet {
			w.Settle()
		}
		settleAndWant(t, w, sendQueue(w, 3, protocol.Timing{}), want...)
		settleAndWant(t, w, sendQueue(w, 2, protocol.Timing{}), "so")
	}
}

func TestAQueuedTradeKeepsAllItsTries(t *testing.T) {
	w := roomForOne(t, func(g *protocol.Genesis) { g.CarryCycles = 1 })
	missCycles(w, 3)
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "GILT", 1<<30, 10), w.VenueTrade(xams, "ada", "bob", "GILT", 1<<30, 10)}
	settleAndWant(t, w, trades, "cq", "rq", "rc", "rr")
}

func TestNothingIsQueuedBehindTradesThatWaitForTheirDates(t *testing.T) {
	w := roomForOne(t, versionTwo)
	missCycles(w, 3)
	trades := append(sendQueue(w, 2, protocol.Timing{SettlementDate: w.Today()}), sendQueue(w, 2, protocol.Timing{SettlementDate: w.Today().AddDays(2)})...)
	settleAndWant(t, w, trades, "sqqq", "ssqq", "sswq", "sswo")
}

func TestFromVersionThreeATradeIsQueuedBehindOneThatWaitsForItsDate(t *testing.T) {
	w := roomForOne(t, hourly)
	missCycles(w, 3)
	later := w.Today().AddDays(2)
	trades := append(sendQueue(w, 2, protocol.Timing{SettlementDate: w.Today()}), sendQueue(w, 2, protocol.Timing{SettlementDate: later})...)
	settleAndWant(t, w, trades, "sqqq", "ssqq", "sswq")
	for w.Today() < later {
		settleAndWant(t, w, trades, "sswq")
	}
	settleAndWant(t, w, trades, "sssq", "ssss")
}

func TestAVenueCannotQueueWithoutBound(t *testing.T) {
	// From version 3, the one that settles has held a place too.
	for version, beyond := range map[int]int64{2: 2, 3: 1} {
		w := roomForOne(t, smallQueues, func(g *protocol.Genesis) { g.Version = version })
		missCycles(w, 30)
		for range 6 {
			sendQueue(w, 40, protocol.Timing{})
			w.Settle()
		}
		story.Want(t, "the queue", w.Council.Cycle(w.Council.Settled()).Carried, uint64(w.Net.CatchUpTotal()+beyond))
	}
}

// Settlement stands still for three more cuts. Each of those cycles would give the next trade its room.
func TestARevocationStopsAQueueWhoseCyclesAreBehind(t *testing.T) {
	for name, c := range map[string]struct {
		mandate protocol.Mandate
		want    map[int]string // by version
	}{
		"it is revoked": {protocol.Mandate{Revoke: true}, map[int]string{2: "ssoooo", 3: "sooooo"}},
		"it is lowered": {protocol.Mandate{Limits: protocol.Limits{Cash: 9}}, map[int]string{2: "ssoooo", 3: "ssoooo"}},
		"it stays":      {protocol.Mandate{Limits: protocol.Limits{Cash: 10}}, map[int]string{2: "sssssq", 3: "sssssq"}},
	} {
		for version, want := range c.want {
			t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
				w := roomForOne(t, func(g *protocol.Genesis) { g.Version = version })
				missCycles(w, 3)
				trades := sendQueue(w, 6, protocol.Timing{})
				settleAndWant(t, w, trades, "sqqqqq")
				for range 3 {
					w.Cut()
				}
				c.mandate.Member, c.mandate.Venue, c.mandate.Number = "ada", xams, 3
				w.Give(w.Mandate(c.mandate))
				w.Run()
				settleAndWant(t, w, trades, want)
			})
		}
	}
}
