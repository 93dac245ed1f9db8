package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestASkipLeavesAMandateAsItIs(t *testing.T) {
	w, venue := story.New(t, cast.WithVenues), cast.Venues[0]
	w.Deposit("ada", protocol.CashName, 1000)
	w.Deposit("bob", "GILT", 100)
	skip := func(member string, number uint64) protocol.Mandate {
		return w.Mandate(protocol.Mandate{Member: member, Venue: venue, Number: number, Skip: true})
	}
	w.Give(w.NextMandate("ada", venue, 100, 0), w.NextMandate("bob", venue, protocol.NoLimit, protocol.NoLimit))
	declined := w.NextMandate("ada", venue, 1000, 0)
	w.Give(skip("ada", 2), skip("cyd", 1))
	w.Give(declined)
	w.Settle()
	within, over := w.VenueTrade(venue, "ada", "bob", "GILT", 1, 100), w.VenueTrade(venue, "ada", "bob", "GILT", 1, 1)
	story.Want(t, "with only a skip", w.SubmitBundle(w.NewVenueTrade(venue, "cyd", "bob", "GILT", 1, 1))[0].Reason, protocol.NoMandate)
	w.Settle()
	story.Want(t, "the trades", []outcome.State{w.Status(within).State, w.Status(over).State}, []outcome.State{outcome.Settled, outcome.Rejected})
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	old := story.New(t, cast.WithVenues, func(g *protocol.Genesis) { g.Version = 2 })
	story.Want(t, "in version 2", old.Net.CheckMandateTerms(new(skip("ada", 2))), protocol.Malformed)
}
