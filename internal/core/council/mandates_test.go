package council_test

import (
	"bytes"
	"math"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

const (
	xams, xetr = "XAMS", "XETR"
	none       = protocol.NoLimit
)

// exchange returns a world in which Ada has cash and Bob has gilts, whose face value is 100. Both have mandates without limits.
func exchange(t *testing.T, edits ...func(*protocol.Genesis)) *story.World {
	w := story.New(t, append(edits, cast.WithVenues)...)
	w.Deposit("ada", protocol.CashName, 1_000_000)
	w.Deposit("bob", "GILT", 1000)
	for _, venue := range cast.Venues {
		w.Give(w.NextMandate("ada", venue, none, none), w.NextMandate("bob", venue, none, none))
	}
	return w
}

// ends fails the test unless each trade is rejected for the reason at its place, or else has settled.
func ends(t *testing.T, w *story.World, trades []protocol.Obligation, reasons ...protocol.Reason) {
	t.Helper()
	for i, o := range trades {
		if status := w.Status(o); !status.Final() || status.Reason != reasons[i] {
			t.Fatalf("trade %d is %+v, and should have ended with %q", i, status, reasons[i])
		}
	}
}

func TestAThiefCannotSellAMembersHoldingsForACentEach(t *testing.T) {
	w := exchange(t)
	w.Give(w.NextMandate("bob", xams, 1_000_000, 10*100))
	var trades []protocol.Obligation
	for _, units := range []uint64{900, 6, 5, 4, math.MaxInt64} {
		trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", units, 1))
	}
	w.Settle()
	ends(t, w, trades, protocol.OverMandate, protocol.OK, protocol.OverMandate, protocol.OK, protocol.OverMandate)
	w.Holds("bob", "GILT", 990, 0)
}

func TestTheCashLimitIsGrossAndForOneVenue(t *testing.T) {
	w := exchange(t)
	w.Give(w.NextMandate("ada", xams, 100, none))
	trades := []protocol.Obligation{
		w.VenueTrade(xams, "ada", "bob", "GILT", 2, 60),
		w.VenueTrade(xams, "bob", "ada", "GILT", 1, 41), // A sale gives no room back.
		w.VenueTrade(xetr, "ada", "bob", "GILT", 1, 500),
		w.Trade("ada", "bob", "GILT", 1, 500),
		w.VenueTrade(xams, "bob", "ada", "GILT", 1, 40),
	}
	w.Settle()
	trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 100))
	w.Settle()
	ends(t, w, trades, protocol.OK, protocol.OverMandate, protocol.OK, protocol.OK, protocol.OK, protocol.OK)
}

// A thief who saves one full limit in every cycle gets one in all, for as long as its trades stay open.
func TestOpenTradesOfEarlierCyclesCount(t *testing.T) {
	for name, keepOpen := range map[string]struct{ begin, next, end func(*story.World) }{
		"carried": {
			begin: func(w *story.World) { w.Withdraw("bob", "GILT", 1000) },
			next:  (*story.World).Settle,
			end:   func(w *story.World) { w.Deposit("bob", "GILT", 1000) },
		},
		"behind a ledger that is away": {begin: func(*story.World) {}, next: (*story.World).Cut, end: (*story.World).Run},
		"halted": {
			begin: func(w *story.World) { w.Enact(protocol.Halt{}) },
			next:  (*story.World).Settle,
			end:   func(w *story.World) { w.Enact(protocol.Resume{}) },
		},
	} {
		for version := protocol.FirstVersion; version <= protocol.Version; version++ {
			t.Log(name, "in version", version)
			w := exchange(t, func(g *protocol.Genesis) { g.Version = version })
			w.Give(w.NextMandate("ada", xams, 100, 0))
			keepOpen.begin(w)
			var trades []protocol.Obligation
			for range 3 {
				trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 100))
				keepOpen.next(w)
			}
			keepOpen.end(w)
			w.Settle()
			trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 100))
			w.Settle()
			behind := protocol.OverMandate
			if w.Net.HoldsTheMarket() && (name == "halted" || name == "behind a ledger that is away") {
				behind = protocol.OK // Each has waited for the one before it to settle.
			}
			ends(t, w, trades, protocol.OK, behind, behind, protocol.OK)
		}
	}
}

func TestLoweringOrRevokingAMandateIsNoWayOut(t *testing.T) {
	w := exchange(t)
	carried := w.VenueTrade(xams, "ada", "bob", "BUND", 1, 100)
	saved := w.VenueTrade(xams, "ada", "bob", "GILT", 1, 100)
	w.Give(w.NextMandate("ada", xams, 1, 0))
	over := w.VenueTrade(xams, "ada", "bob", "GILT", 1, 1)
	w.Give(w.NextMandate("ada", xams, none, none)) // Nor does raising one bring a trade back.
	w.Give(w.Mandate(protocol.Mandate{Member: "ada", Venue: xams, Number: 4, Revoke: true}))
	story.Want(t, "a new trade, and a retry", w.SubmitBundle(w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1), saved),
		[]protocol.Answer{{Reason: protocol.NoMandate}, {Cycle: 1}})
	w.Settle()
	w.Deposit("bob", "BUND", 1)
	w.Settle()
	ends(t, w, []protocol.Obligation{carried, saved, over}, protocol.OK, protocol.OK, protocol.OverMandate)
}

// Shards take turns within a block, so the tally may meet the later of two batches first.
func TestAMandateBetweenTwoBatchesOfOneBlock(t *testing.T) {
	for first := range 2 {
		w := exchange(t, func(g *protocol.Genesis) { g.Shards = 2 })
		inShard := func(shard int) protocol.Obligation {
			for {
				if o := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 100); w.Net.Shard(&o.Identity) == shard {
					return o
				}
			}
		}
		trades := []protocol.Obligation{inShard(first), inShard(1 - first)}
		w.Block(protocol.Council, w.BundleBatch(trades[0]), machine.MandatesEntry(w.NextMandate("ada", xams, 99, 0)).Encode(), w.BundleBatch(trades[1]))
		w.Settle()
		ends(t, w, trades, protocol.OK, protocol.OverMandate)
	}
}

func TestSumsPast64BitsStillCountAgainstALaterLimit(t *testing.T) {
	w := exchange(t, func(g *protocol.Genesis) { g.CarryCycles = 0 })
	var trades []protocol.Obligation
	for _, cash := range []uint64{math.MaxInt64, math.MaxInt64, 2} {
		trades = append(trades, w.VenueTrade(xams, "ada", "bob", "OAT", 1, cash))
	}
	w.Give(w.NextMandate("ada", xams, math.MaxInt64, 0))
	trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 1))
	w.Settle()
	trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 1))
	w.Settle()
	ends(t, w, trades, protocol.Shortfall, protocol.Shortfall, protocol.Shortfall, protocol.OverMandate, protocol.OK)
}

func TestASuspensionRejectsAllOfAVenuesUnsettledTrades(t *testing.T) {
	w := exchange(t)
	trades := []protocol.Obligation{w.VenueTrade(xams, "ada", "bob", "BUND", 1, 1)}
	w.Settle()
	trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 1), w.VenueTrade(xetr, "ada", "bob", "GILT", 1, 1), w.Trade("ada", "bob", "GILT", 1, 1))
	w.Enact(protocol.SuspendVenue{Venue: xams})
	w.Run()
	ends(t, w, trades, protocol.VenueSuspended, protocol.VenueSuspended, protocol.OK, protocol.OK)
	story.Want(t, "a new trade", w.SubmitBundle(w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1))[0].Reason, protocol.VenueSuspended)
}

func TestOneMotionEndsATheftAndKeepsTheVenueOpen(t *testing.T) {
	w := exchange(t)
	stolen := w.VenueTrade(xams, "ada", "bob", "GILT", 1000, 1)
	w.Enact(protocol.SuspendVenue{Venue: xams}, protocol.ReplaceVenueKey{Venue: xams, Key: cast.Key("new")}, protocol.ReinstateVenue{Venue: xams})
	w.Run()
	ends(t, w, []protocol.Obligation{stolen}, protocol.VenueSuspended)
	story.Want(t, "what the old key can send", w.SubmitBundle(w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1), stolen),
		[]protocol.Answer{{Reason: protocol.KeyReplaced}, {Cycle: 1}})
}

// A shard may be ahead of the council, and its trades must then wait in the tally for the mandates that came before them.
func TestATallyWaitsForTheMandatesThatItLacks(t *testing.T) {
	w := exchange(t)
	early := w.Council.NewTally()
	w.VenueTrade(xams, "ada", "bob", "GILT", 1, 100)
	w.Give(w.NextMandate("ada", xams, 150, 0))
	w.VenueTrade(xams, "ada", "bob", "GILT", 1, 51)
	w.VenueTrade(xams, "ada", "bob", "GILT", 2, 50)
	before := w.Council.Snapshot()
	w.Cut()

	early.Add(0, w.Intake(1)[0])
	story.Want(t, "what waits", []any{early.Queued(0), early.Complete()}, []any{2, false})
	open, complete := early.Outlook().Finish(w.Net, w.Council.MandateLog(), w.Height(protocol.Council))
	cash, face := open.Open(1, 1)
	story.Want(t, "what an outlook says that Bob has open", []any{cash, face, complete}, []any{uint64(150), uint64(300), true})
	early.Learn(w.Council.MandateLog())

	again := council.New(w.Net, machine.Memory{})
	if err := again.Restore(before); err != nil {
		t.Fatal(err)
	}
	cut, _ := machine.ParseEntry(w.Entry(cast.Cut(1)))
	again.Apply(math.MaxUint32, []machine.Entry{cut})
	job := again.Job()
	job.Run(early)
	again.Resume(job)
	if !bytes.Equal(again.Snapshot(), w.Council.Snapshot()) {
		t.Error("a tally that was begun before the mandate gives another proposal")
	}
}
