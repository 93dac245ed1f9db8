package intake_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// heldUp makes a batch of a row that comes now, and returns a function that has it ordered.
func heldUp(w *story.World, o protocol.Obligation) func() protocol.Reason {
	net, rows := w.Council.Network(), []protocol.Obligation{o}
	batch := intake.Batch{Header: intake.Header{ConfigVersion: net.ConfigVersion, Came: w.Shards[0].Now()}}
	if o.FromVenue() {
		bundle, _ := w.Bundle(o.Venue, 1, rows)
		batch.Add(net, &bundle, rows...)
	} else {
		batch.Add(net, nil, rows...)
	}
	return func() protocol.Reason {
		batch.Cycle = w.Shards[0].Open()
		batch.Nonce = uint64(len(w.Answered))
		w.Block(protocol.Council, w.Store(&batch))
		return w.Answered[len(w.Answered)-1].Answers[0].Reason
	}
}

func TestACopyThatWasHeldUpIsNotSavedOnceItsRefusalHasEnded(t *testing.T) {
	venue := cast.Venues[0]
	grant := func(w *story.World) { w.Give(w.NextMandate("ada", venue, 1000, 1000)) }
	revoke := func(w *story.World) {
		m := w.NextMandate("ada", venue, 0, 0)
		m.Revoke = true
		w.Give(w.Mandate(m))
	}
	enact := func(c protocol.Change) func(*story.World) { return func(w *story.World) { w.Enact(c) } }
	bundled := func(w *story.World) protocol.Obligation { return w.NewVenueTrade(venue, "ada", "bob", "GILT", 1, 1) }
	signed := func(w *story.World) protocol.Obligation { return w.Obligation(bargain("T", 1)) }
	gilt := signed(story.New(t)).ISIN
	for _, c := range []struct {
		reason, afterwards protocol.Reason
		row                func(*story.World) protocol.Obligation
		bar, lift          func(*story.World)
	}{
		{reason: protocol.NoMandate, row: bundled, bar: revoke, lift: func(w *story.World) { grant(w); grant(w) }},
		{reason: protocol.VenueSuspended, row: bundled, bar: enact(protocol.SuspendVenue{Venue: venue}), lift: enact(protocol.ReinstateVenue{Venue: venue})},
		{reason: protocol.SecurityDelisted, row: signed, bar: enact(protocol.Delist{ISIN: gilt}), lift: enact(protocol.List{ISIN: gilt, FaceValue: 100})},
		{
			reason: protocol.MemberSuspended, afterwards: protocol.Unmatched, bar: enact(protocol.Suspend{Member: "bob"}), lift: enact(protocol.Reinstate{Member: "bob"}),
			row: func(w *story.World) protocol.Obligation { return w.Side(bargain("", 1), buyer, "A", 0) },
		},
		{
			reason: protocol.FutureTradeDate, bar: grant, lift: func(w *story.World) { w.SettleUntil(cast.Today.AddDays(1)) },
			row: func(w *story.World) protocol.Obligation { return w.Obligation(futureTrade("T", 2)) },
		},
	} {
		w := story.New(t, cast.WithVenues, func(g *protocol.Genesis) { g.CycleMS = time.Hour.Milliseconds() })
		grant(w)
		w.Give(w.NextMandate("bob", venue, 1000, 1000))
		c.bar(w)
		row := c.row(w)
		straggler := heldUp(w, row)
		story.Want(t, "the prompt copy", heldUp(w, row)(), c.reason)
		c.lift(w)
		story.Want(t, "the late copy after "+string(c.reason), straggler(), protocol.NotReady)
		story.Want(t, "a copy that is sent afterwards", heldUp(w, row)(), c.afterwards)
	}
}

func TestAChangeThatARowDoesNotNeedDoesNotPutItOff(t *testing.T) {
	w, venue := story.New(t, cast.WithVenues), cast.Venues[0]
	w.Give(w.NextMandate("ada", venue, 1000, 1000), w.NextMandate("bob", venue, 1000, 1000))
	w.Enact(protocol.Suspend{Member: "cyd"})
	order := heldUp(w, w.NewVenueTrade(venue, "ada", "bob", "GILT", 1, 1))
	w.Give(w.NextMandate("ada", venue, 2000, 2000), w.NextMandate("cyd", venue, 1, 1))
	w.Enact(protocol.Reinstate{Member: "cyd"})
	story.Want(t, "the answer", order(), protocol.OK)
}

func TestNoBatchNamesAMomentBeforeVersionThree(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = 2 })
	story.Want(t, "the moment", w.Shards[0].Now(), intake.Moment{})
	story.Want(t, "a header with one fits", (&intake.Header{Came: intake.Moment{Cycle: 1}}).Fits(w.Net), false)
}
