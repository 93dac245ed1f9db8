package intake_test

import (
	"math"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

const xams, xetr = "XAMS", "XETR"

// mandated returns a world in which Ada and Bob have given both venues a mandate.
func mandated(t *testing.T, edits ...func(*protocol.Genesis)) *story.World {
	w := story.New(t, append([]func(*protocol.Genesis){cast.WithVenues}, edits...)...)
	for _, venue := range cast.Venues {
		w.Give(w.NextMandate("ada", venue, 1000, 1000), w.NextMandate("bob", venue, 1000, 1000))
	}
	return w
}

// tried returns the reason with which the first venue's next trade is answered.
func tried(w *story.World, buyer, seller string) protocol.Reason {
	return w.SubmitBundle(w.NewVenueTrade(xams, buyer, seller, "GILT", 1, 1))[0].Reason
}

func TestATradeNeedsBothPartiesMandatesForItsOwnVenue(t *testing.T) {
	w := mandated(t)
	w.Give(w.NextMandate("cyd", xetr, 1000, 1000))
	answers := w.SubmitBundle(w.NewVenueTrade(xams, "ada", "cyd", "GILT", 1, 1), w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1), w.NewVenueTrade(xams, "cyd", "bob", "GILT", 1, 1))
	story.Want(t, "answers", answers, []protocol.Answer{{Reason: protocol.NoMandate}, {Cycle: 1}, {Reason: protocol.NoMandate}})
}

func TestAVenueCanNeitherProbeNorBlockOtherTrades(t *testing.T) {
	w := mandated(t, func(g *protocol.Genesis) { g.ObligationLimit = 2 })
	private, next := w.Trade("ada", "bob", "GILT", 10, 100), w.NewTrade("ada", "bob", "GILT", 20, 200)
	rivals := w.VenueTrade(xetr, "ada", "bob", "GILT", 30, 300)
	var guesses []protocol.Obligation
	for _, o := range []protocol.Obligation{private, next, rivals} {
		guess := w.NewVenueTrade(xams, "ada", "bob", "BUND", 1, 1)
		guess.TradeID = o.TradeID
		guesses = append(guesses, guess)
	}
	story.Want(t, "the answers to guessed ids", w.SubmitBundle(guesses...), []protocol.Answer{{Cycle: 1}, {Cycle: 1}, {Cycle: 1}})
	story.Want(t, "the parties' own trades, under those ids and within their limit", w.Submit(next, private), []protocol.Answer{{Cycle: 1}, {Cycle: 1}})
	story.Want(t, "the other venue's retry", w.SubmitBundle(rivals), []protocol.Answer{{Cycle: 1}})
}

func TestAShardCapsWhatAVenueSavesInACycle(t *testing.T) {
	w := mandated(t, func(g *protocol.Genesis) { g.Venues[0].Limit = 2 })
	first := w.VenueTrade(xams, "ada", "bob", "GILT", 1, 1)
	w.VenueTrade(xams, "bob", "ada", "GILT", 1, 1)
	story.Want(t, "a third trade", tried(w, "ada", "bob"), protocol.VenueLimit)
	story.Want(t, "a retry", w.SubmitBundle(first), []protocol.Answer{{Cycle: 1}})
	story.Want(t, "a cancellation", w.Submit(w.Obligation(first.Cancellation())), []protocol.Answer{{Cycle: 1}})
	w.VenueTrade(xetr, "ada", "bob", "GILT", 1, 1)
	w.Trade("ada", "bob", "GILT", 1, 1)
	w.Cut()
	story.Want(t, "a trade of the next cycle", tried(w, "ada", "bob"), protocol.OK)
}

func TestTheShardsPartsOfAVenuesLimitAddUpToNoMoreThanTheLimit(t *testing.T) {
	const limit = 5
	w := mandated(t, func(g *protocol.Genesis) {
		g.Shards = 2
		g.Venues[0].Limit = limit
	})
	saved := 0
	for range 40 {
		if tried(w, "ada", "bob") == protocol.OK {
			saved++
		}
	}
	story.Want(t, "the trades that two shards saved", saved, limit/2*2)
}

func TestOnlyTheNextMandateIsTaken(t *testing.T) {
	w := mandated(t)
	wide := w.NextMandate("ada", xams, protocol.NoLimit, protocol.NoLimit)
	w.Give(wide)
	w.Give(w.Mandate(protocol.Mandate{Member: "ada", Venue: xams, Number: 3, Revoke: true}))
	sameNumber, unbeatable, forged := wide, wide, wide
	sameNumber.Number = 3
	unbeatable.Number = math.MaxUint64
	forged.Number = 4
	w.Give(wide, w.Mandate(sameNumber), w.Mandate(unbeatable))
	story.Want(t, "junk, after replays", len(w.Junk), 0)
	w.Give(forged)
	story.Want(t, "junk, after a forgery", w.Junk[0], machine.BadRow)
	story.Want(t, "a trade", tried(w, "ada", "bob"), protocol.NoMandate)
	w.Give(w.Mandate(forged))
	story.Want(t, "a trade under the next mandate", tried(w, "ada", "bob"), protocol.OK)
}

func TestAMemberCanAlwaysRevoke(t *testing.T) {
	w := mandated(t)
	for range 2 * protocol.MandateQuota {
		w.Give(w.NextMandate("ada", xams, 1, 1))
	}
	w.Give(w.Mandate(protocol.Mandate{Member: "ada", Venue: xams, Number: protocol.MandateQuota + 1, Revoke: true}))
	again := w.NextMandate("ada", xams, 1, 1)
	w.Give(again)
	story.Want(t, "a trade once the quota is spent", tried(w, "ada", "bob"), protocol.NoMandate)
	w.Cut()
	w.Give(again)
	story.Want(t, "a trade in the next cycle", tried(w, "ada", "bob"), protocol.OK)
}

func TestANewKeyEndsTheMandatesOfTheOld(t *testing.T) {
	w := mandated(t)
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada again")})
	next := w.NextMandate("ada", xams, 1, 1)
	w.Give(next)
	story.Want(t, "a trade", tried(w, "ada", "bob"), protocol.NoMandate)
	next.Signature = w.SignAs("ada again", w.Net.MandateDigest(&next))
	w.Give(next)
	story.Want(t, "a trade under the new key's mandate", tried(w, "ada", "bob"), protocol.OK)
}

// allowing is mandated, with allowances for the first venue.
func allowing(t *testing.T) *story.World {
	w := mandated(t)
	for _, member := range []string{"ada", "bob"} {
		w.Give(w.Allowing(protocol.MaxAllowance, w.NextMandate(member, xams, 1000, 1000)))
	}
	return w
}
