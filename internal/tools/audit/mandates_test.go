package audit_test

import (
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func withVenue(t *testing.T, edits ...func(*protocol.Genesis)) *story.World {
	w := story.New(t, append(edits, cast.WithVenues, func(g *protocol.Genesis) { g.Shards = 2 })...)
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 100)
	w.Give(w.NextMandate("ada", "XAMS", 100, 0), w.NextMandate("bob", "XAMS", protocol.NoLimit, 1000))
	return w
}

func TestAHistoryWithVenuesPasses(t *testing.T) {
	w := withVenue(t)
	w.SubmitBundle(w.NewVenueTrade("XAMS", "cyd", "bob", "GILT", 1, 1)) // has no mandate
	w.VenueTrade("XAMS", "ada", "bob", "BUND", 1, 30)                   // is carried
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 60)
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 20) // is over
	w.Give(w.NextMandate("ada", "XAMS", 10, 0))
	w.Settle()
	w.Settle()
	w.Enact(protocol.SuspendVenue{Venue: "XAMS"})
	w.Run()
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
}

func TestAHistoryWithAMandateOfAFormerKeyPasses(t *testing.T) {
	w := withVenue(t)
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 10)
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("new")})
	w.SubmitBundle(w.NewVenueTrade("XAMS", "ada", "bob", "GILT", 1, 20)) // has no mandate
	renewed := w.NextMandate("ada", "XAMS", 100, 0)
	renewed.Signature = w.SignAs("new", w.Net.MandateDigest(&renewed))
	w.Give(renewed)
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 30)
	w.Settle()
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatal(report)
	}
	story.Want(t, "settled", report.Figures.Settled, 2)
}

func TestABundleThatItsVenueDidNotSignIsFound(t *testing.T) {
	w := withVenue(t)
	trades := []protocol.Obligation{w.NewVenueTrade("XAMS", "ada", "bob", "GILT", 1, 60)}
	bundle, _ := w.Bundle("XAMS", 1, trades)
	trades[0].Cash = 1
	batch := intake.Batch{Header: intake.Header{Shard: w.Net.Shard(&trades[0].Identity), Cycle: 1}}
	batch.Add(w.Net, &bundle, trades...)
	w.Block(protocol.Council, w.Store(&batch))
	w.Settle()
	if report := exportOf(t, w).audit(); report.Passed || !strings.Contains(report.Finding.What, "bad bundle") {
		t.Fatalf("the audit says %+v", report.Finding)
	}
}

func TestAHistoryWithAQueueAfterAnOutagePasses(t *testing.T) {
	w := withVenue(t, versionThree)
	w.Block(protocol.Council, w.ClockVote(protocol.Cut, w.Council.Closed()+9))
	w.Run()
	var last protocol.Obligation
	for i := range 12 {
		last = w.NewVenueTrade("XAMS", "ada", "bob", []string{"GILT", "GILT", "BUND"}[i%3], 1, 40)
		last.Timing = map[int]protocol.Timing{3: {SettlementDate: w.Today()}, 4: {SettlementDate: w.Today().AddDays(1)}}[i]
		w.SubmitBundle(last)
	}
	for range 8 {
		w.Settle()
	}
	story.Want(t, "that the last is queued", w.Status(last).Queued(), true)
	w.Give(w.Mandate(protocol.Mandate{Member: "ada", Venue: "XAMS", Number: 2, Revoke: true}))
	w.Settle()
	story.Want(t, "that it has ended", w.Status(last).Final(), true)
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
}

// A last try waits for funding, one queue outlasts its patience, and another ends with its member's key.
func TestAHistoryWithWaitsAfterAShortOutagePasses(t *testing.T) {
	w := withVenue(t, versionThree)
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 51)
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 51) // is over, with no outage
	w.Settle()
	w.Trade("cyd", "bob", "GILT", 1, 10)
	queue := func(trades int) {
		w.Away(w.Council.Closed() + 1)
		for range trades {
			w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 51)
		}
	}
	queue(14)
	for range 14 {
		w.Settle()
		if owed, _ := w.Council.Owed(); len(owed) > 0 {
			w.MakeUp()
			w.Run()
		}
	}
	queue(3)
	w.Settle()
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("new")})
	w.Settle()
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	story.Want(t, "settled", report.Figures.Settled, 16)
}

// The last trade has room only long after the outage, and then has all its tries.
func TestAHistoryWithAQueuedTradeThatProvesShortPasses(t *testing.T) {
	w := withVenue(t, versionThree)
	w.Settle()
	w.Away(w.Council.Closed() + 1)
	for range 4 {
		w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 51)
	}
	short := w.VenueTrade("XAMS", "ada", "bob", "BUND", 1, 51)
	for range 12 {
		w.Settle()
	}
	story.Want(t, "its end", w.Status(short).Reason, protocol.Shortfall)
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Errorf("FAILED: %v", report.Finding)
	}
}

// Each day's trade leaves the end of a flood no room. A sale waits for a purchase that is queued.
func TestAHistoryWithAQueueThatStandsByPasses(t *testing.T) {
	w := withVenue(t, versionThree, func(g *protocol.Genesis) { g.CycleMS, g.CarryCycles = (24 * time.Hour).Milliseconds(), 0 })
	w.Deposit("cyd", protocol.CashName, 1)
	w.Deposit("ada", protocol.CashName, 2000)
	w.Away(1)
	var last protocol.Obligation
	for range 6 {
		last = w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 51)
	}
	sale := w.Trade("cyd", "ada", "GILT", 3, 1)
	for day := 0; day < 40; day++ {
		if day > 4 {
			o := w.NewVenueTrade("XAMS", "ada", "bob", "GILT", 1, 51)
			o.TradeDate = w.Today()
			w.SubmitBundle(o)
		}
		w.Settle()
	}
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	story.Want(t, "the sale", w.Status(sale), outcome.Status{State: outcome.Settled, Cycle: 3})
	story.Want(t, "the last of the flood", w.Status(last), outcome.Status{State: outcome.Rejected, Cycle: 33, Reason: protocol.OverMandate})
}

// The limit is 100. The waiter gets no room, for the sake of a trade whose cycle is never cut.
func TestAHistoryThatEndsJustBehindABacklogPasses(t *testing.T) {
	w := withVenue(t, versionThree)
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 10)
	w.Cut()
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 100)
	w.Cut()
	w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 90)
	w.Run()
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	story.Want(t, "settled", report.Figures.Settled, 1)
}
