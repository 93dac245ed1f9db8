package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// forwards has so many trades for tomorrow saved.
func forwards(w *story.World, buyer, seller string, count int) (trades []protocol.Obligation) {
	for range count {
		trades = append(trades, w.DatedTrade(on(tomorrow), buyer, seller, "GILT", 1, 1))
	}
	return trades
}

// wantAdmitted fails the test unless the first so many of some trades wait, and the others are over a limit.
func wantAdmitted(t *testing.T, w *story.World, trades []protocol.Obligation, count int) {
	t.Helper()
	for i, o := range trades {
		if status := w.Status(o); i < count && status.State != outcome.Waiting || i >= count && status.Reason != protocol.DatedLimit {
			t.Fatalf("the first %d trades should be admitted, and trade %d is %+v", count, i, status)
		}
	}
}

// Of a total of 20, ten are common. Each of the five members has a portion of two, and each of the two venues one of five.
func TestALeagueTakesOnlyTheCommonHalfOfTheDatedTotal(t *testing.T) {
	w := exchange(t, hourly, firstVersion, func(g *protocol.Genesis) { g.DatedTotal = 20 })
	league := forwards(w, "cyd", "dee", 6)
	var stolen, rivals []protocol.Obligation
	for range 11 {
		stolen = append(stolen, venueTrade(w, on(tomorrow), xams, 1))
	}
	w.Settle()
	league = append(league, forwards(w, "cyd", "dee", 6)...)
	withLeague, honest := forwards(w, "eve", "dee", 3), forwards(w, "ada", "bob", 3)
	for range 6 {
		rivals = append(rivals, venueTrade(w, on(tomorrow), xetr, 1))
	}
	w.Settle()
	wantAdmitted(t, w, league, 10)
	wantAdmitted(t, w, withLeague, 2)
	wantAdmitted(t, w, honest, 2)
	wantAdmitted(t, w, stolen, 10)
	wantAdmitted(t, w, rivals, 5)

	w.Enact(protocol.Suspend{Member: "cyd"})
	w.Run()
	later := forwards(w, "ada", "bob", 7)
	w.Settle()
	wantAdmitted(t, w, later, 6)
}

func TestALowerDatedTotalRejectsNothingThatIsOpen(t *testing.T) {
	w := exchange(t, hourly, firstVersion)
	trades := forwards(w, "ada", "bob", 3)
	w.Settle()
	trades = append(trades, forwards(w, "ada", "bob", 3)...)
	w.Enact(protocol.SetTotal{Total: protocol.DatedTotal, Count: 1})
	trades = append(trades, forwards(w, "ada", "bob", 1)...)
	w.Settle()
	wantAdmitted(t, w, trades, 6)
	w.SettleUntil(tomorrow + 1)
	w.Holds("ada", "GILT", 6, 0)
}

func TestACancellationThatOvertakesADatedTradeTakesNobodysRoom(t *testing.T) {
	w := exchange(t, hourly, firstVersion, func(g *protocol.Genesis) { g.DatedLimit = 1 })
	bundled, signed := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1), w.NewDatedTrade(on(tomorrow), "ada", "bob", "GILT", 1, 1)
	bundled.Timing = on(tomorrow)
	story.Want(t, "the answers", []protocol.Answer{cancel(w, bundled), cancel(w, signed)}, []protocol.Answer{{Cycle: 1}, {Cycle: 1}})
	own := forwards(w, "ada", "bob", 2)
	w.Settle()
	wantAdmitted(t, w, own, 1)
	ends(t, w, []protocol.Obligation{bundled, signed}, protocol.Cancelled, protocol.Cancelled)
}

func TestACancellationSavesNoTradeOfASuspendedVenue(t *testing.T) {
	w := exchange(t, hourly, func(g *protocol.Genesis) { g.Version = 2 })
	saved, unsent := venueTrade(w, on(tomorrow), xams, 1), w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1)
	w.Enact(protocol.SuspendVenue{Venue: xams})
	story.Want(t, "of a trade that the venue has not sent", cancel(w, unsent), protocol.Answer{Reason: protocol.VenueSuspended})
	story.Want(t, "of one that is saved", cancel(w, saved), protocol.Answer{Cycle: 2})
	w.Enact(protocol.ReinstateVenue{Venue: xams})
	story.Want(t, "after the suspension", cancel(w, unsent), protocol.Answer{Cycle: 3})
}

func TestATradeThatABarRefusesCanBeCancelledForGood(t *testing.T) {
	gilt := exchange(t).NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1).ISIN
	for reason, c := range map[protocol.Reason]struct{ bar, lift protocol.Change }{
		protocol.VenueSuspended:   {protocol.SuspendVenue{Venue: xams}, protocol.ReinstateVenue{Venue: xams}},
		protocol.MemberSuspended:  {protocol.Suspend{Member: "bob"}, protocol.Reinstate{Member: "bob"}},
		protocol.SecurityDelisted: {protocol.Delist{ISIN: gilt}, protocol.List{ISIN: gilt, FaceValue: 100}},
	} {
		w := exchange(t, hourly)
		refused := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1)
		w.Enact(c.bar)
		story.Want(t, "the trade", w.SubmitBundle(refused)[0], protocol.Answer{Reason: reason})
		story.Want(t, "its cancellation", cancel(w, refused), protocol.Answer{Cycle: 2})
		w.Enact(c.lift)
		story.Want(t, "the trade, sent again", w.SubmitBundle(refused)[0], protocol.Answer{Cycle: 2})
		w.Settle()
		story.Want(t, "its end", w.Status(refused).Reason, protocol.Cancelled)
	}
}

func TestTwoSuspendedMembersSaveNothingByCancellations(t *testing.T) {
	w := exchange(t, hourly)
	w.Enact(protocol.Suspend{Member: "ada"}, protocol.Suspend{Member: "bob"})
	story.Want(t, "the answer", cancel(w, w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1)), protocol.Answer{Reason: protocol.MemberSuspended})
}

// The table of costs in internal/COSTS.md, and test/netting, measure hostile books of 200,000 obligations.
func TestTwoMembersCannotHaveALargerUndatedBookThanTheHostileOnesThatAreMeasured(t *testing.T) {
	g := protocol.DefaultGenesis("defaults")
	if book := int64(g.CarryCycles+1) * g.ObligationLimit; book > 200_000 {
		t.Errorf("two members can have %d obligations due in one cycle", book)
	}
}

// A hostile book of millions takes up to a minute, where one of 200,000 takes about one.
func TestTwoMembersCannotHaveMillionsOfObligationsDue(t *testing.T) {
	knownbug.Expect(t, "dated-pair-delays-finality", `obligations due in one cycle`, func(t *testing.T) {
		g := protocol.DefaultGenesis("defaults")
		if book := int64(g.CarryCycles+1)*g.ObligationLimit + min(g.DatedLimit, g.BookLimit()); book > 200_000 {
			t.Errorf("two members can have %d obligations due in one cycle", book)
		}
	})
}
