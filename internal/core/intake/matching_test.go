package intake_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

const buyer, seller = protocol.BuyerParty, protocol.SellerParty

// bargain returns an unsigned trade in which ada buys from bob.
func bargain(tradeID string, cash uint64) protocol.Obligation {
	return protocol.Obligation{
		Identity: protocol.Identity{TradeDate: cast.Today, Buyer: "ada", Seller: "bob", TradeID: tradeID},
		Terms:    protocol.Terms{ISIN: "GILT", Quantity: 4, Cash: cash},
	}
}

func reasonsOf(answers []protocol.Answer) string {
	var reasons []protocol.Reason
	for _, a := range answers {
		reasons = append(reasons, a.Reason)
	}
	return fmt.Sprint(reasons)
}

func sideStatus(w *story.World, side protocol.Obligation) intake.SideStatus {
	return w.Shards[w.Net.Shard(&side.Identity)].FindSide(new(side.SideID()))
}

func TestAPairWithATradeIDIsTheObligationOfThatIdentity(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", protocol.CashName, 103)
	w.Deposit("bob", "GILT", 4)
	sellers, buyers := w.Side(bargain("T", 103), seller, "B1", 0), w.Side(bargain("T", 100), buyer, "A1", 3)
	story.Want(t, "the first side", w.Submit(sellers), []protocol.Answer{{Reason: protocol.Unmatched}})
	matched := protocol.Answer{Cycle: 1, Match: protocol.Match{Cash: 103, Reference: "B1", Seal: sellers.Seal()}}
	story.Want(t, "the second, its retry, and plain rows in the same batch",
		w.Submit(buyers, buyers, w.Obligation(bargain("T", 103)), w.Obligation(bargain("T", 100))),
		[]protocol.Answer{matched, matched, {Cycle: 1}, {Reason: protocol.Conflict, Differs: protocol.TermCash}})
	story.Want(t, "later pairs",
		w.Submit(w.Side(bargain("T", 103), seller, "B2", 0), w.Side(bargain("T", 102), buyer, "A2", 1), w.Side(bargain("T", 102), buyer, "A3", 0)),
		[]protocol.Answer{{Cycle: 1, Match: protocol.Match{Cash: 103}}, {Cycle: 1, Match: protocol.Match{Cash: 103}}, {Reason: protocol.Conflict, Differs: protocol.TermCash}})
	w.Settle()
	wantSaved(t, w, 1, 1)
	w.Holds("bob", protocol.CashName, 103, 0)
	story.Want(t, "it may be held", w.Intake(1)[0].Runs[0].Timing.MayHold, true)
}

func TestSidesThatDifferAreBothToldInWhichTerm(t *testing.T) {
	w := story.New(t)
	other := bargain("T", 101)
	other.Quantity++
	buyers, sellers := w.Side(bargain("T", 100), buyer, "A1", 1), w.Side(other, seller, "B1", 0)
	told := protocol.Answer{Reason: protocol.Unmatched, Differs: protocol.TermQuantity}
	story.Want(t, "answers", w.Submit(buyers, sellers, buyers)[1:], []protocol.Answer{told, told})

	corrected := w.Side(bargain("T", 101), seller, "B2", 0)
	story.Want(t, "a change, and a second side", reasonsOf(w.Submit(w.Side(bargain("T", 101), seller, "B1", 0), corrected)), "[SIDE_CHANGED SIDE_EXISTS]")
	w.Submit(w.Withdrawal(sellers))
	story.Want(t, "the counterpart is withdrawn", sideStatus(w, buyers).CounterpartWithdrawn, true)
	story.Want(t, "the correction, and a late withdrawal", reasonsOf(w.Submit(corrected, w.Withdrawal(buyers))), "[ ALREADY_MATCHED]")
}

func TestAChangedSideIsNotToldOfATermThatIsTheSame(t *testing.T) {
	w := story.New(t)
	changed := protocol.Answer{Reason: protocol.SideChanged}
	story.Want(t, "another tolerance, and other cash",
		w.Submit(w.Side(bargain("T", 100), buyer, "A1", 0), w.Side(bargain("T", 100), buyer, "A1", 1), w.Side(bargain("T", 101), buyer, "A1", 0))[1:],
		[]protocol.Answer{changed, changed})
}

// OBLIGATION_LIMIT would tell the sender to try again after the cut-off, which cannot help.
func TestASecondSideUnderATradeIDIsToldSoBeforeAnyLimit(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationLimit = 2 })
	w.Trade("cyd", "bob", "GILT", 1, 1)
	w.Trade("cyd", "bob", "GILT", 1, 1)
	first, second := w.Side(bargain("T", 99), buyer, "A1", 0), w.Side(bargain("T", 100), buyer, "A2", 0)
	story.Want(t, "answers", reasonsOf(w.Submit(first, w.Side(bargain("T", 100), seller, "B1", 0), second, w.Withdrawal(first), second)),
		"[UNMATCHED UNMATCHED SIDE_EXISTS  OBLIGATION_LIMIT]")
}

func TestAWithdrawnSideCannotBeReplayedOrCountersigned(t *testing.T) {
	w := story.New(t)
	kept, overtaken := w.Side(bargain("T", 100), buyer, "A1", 0), w.Side(bargain("", 100), buyer, "A2", 0)
	story.Want(t, "withdrawals", reasonsOf(w.Submit(kept, w.Withdrawal(kept), w.Withdrawal(overtaken), w.Withdrawal(kept))), "[UNMATCHED   ]")
	story.Want(t, "replays beside their counterparts",
		reasonsOf(w.Submit(w.Side(bargain("T", 100), seller, "B1", 0), w.Side(bargain("", 100), seller, "B2", 0), kept, overtaken)),
		"[UNMATCHED UNMATCHED SIDE_WITHDRAWN SIDE_WITHDRAWN]")

	countersigned := w.Obligation(bargain("T", 100))
	countersigned.BuyerSignature = kept.BuyerSignature
	asSellers := kept.AsSide(seller, "A1")
	asSellers.SellerSignature = kept.BuyerSignature
	asWithdrawal := new(kept.SideID()).Withdrawal()
	asWithdrawal.BuyerSignature = kept.BuyerSignature
	moreTolerant, elsewhere := kept, kept
	moreTolerant.Side.Tolerance = 1
	elsewhere.TradeID = ""
	forgeries := []protocol.Obligation{countersigned, asSellers, asWithdrawal, moreTolerant, elsewhere}
	bad := slices.Repeat([]protocol.Reason{protocol.BadSignature}, len(forgeries))
	story.Want(t, "forgeries", w.Net.CheckObligations(forgeries), bad)
	story.Want(t, "forgeries in a batch", intake.CheckRows(w.Net, 0, intake.SignedRows(w.Net, forgeries...)), bad)
}

func TestAOneSidedRowThatIsWrongInItselfIsRefused(t *testing.T) {
	w := story.New(t, cast.WithVenues)
	side, pairID := w.Side(bargain("T", 100), buyer, "A1", 0), protocol.PairID("A1", "B1")
	for name, c := range map[string]struct {
		edit func(*protocol.Obligation)
		want protocol.Reason
	}{
		"no reference":              {edit: func(o *protocol.Obligation) { o.Side.Reference = "" }, want: protocol.BadID},
		"a pair's id":               {edit: func(o *protocol.Obligation) { o.TradeID = pairID }, want: protocol.BadID},
		"a venue":                   {edit: func(o *protocol.Obligation) { o.Venue = cast.Venues[0] }, want: protocol.BadSide},
		"a wide tolerance":          {edit: func(o *protocol.Obligation) { o.Side.Tolerance = protocol.MaxTolerance + 1 }, want: protocol.BadTolerance},
		"a seller's tolerance":      {edit: func(o *protocol.Obligation) { o.Side = protocol.Side{From: seller, Reference: "B", Tolerance: 1} }, want: protocol.BadTolerance},
		"a hold and a first cycle":  {edit: func(o *protocol.Obligation) { o.Side.Hold, o.Side.FirstCycle = true, 1 }, want: protocol.BadSide},
		"a withdrawal with terms":   {edit: func(o *protocol.Obligation) { o.Side.Withdraw = true }, want: protocol.BadSide},
		"a request with terms":      {edit: func(o *protocol.Obligation) { o.Cancel = true }, want: protocol.BadSide},
		"a side with a first cycle": {edit: func(o *protocol.Obligation) { o.Side.FirstCycle = 1 }, want: protocol.BadSide},
		"a request without one":     {edit: func(o *protocol.Obligation) { *o = o.CancellationRequest(buyer, 0) }, want: protocol.BadSide},
		"no cash":                   {edit: func(o *protocol.Obligation) { o.Cash = 0 }, want: protocol.BadAmount},
		"cash for a security":       {edit: func(o *protocol.Obligation) { o.ISIN = protocol.CashName }, want: protocol.BadISIN},
	} {
		o := side
		c.edit(&o)
		o = w.OneSided(o)
		story.Want(t, name, w.Net.CheckObligations([]protocol.Obligation{o})[0], c.want)
		story.Want(t, name+" in a batch", intake.CheckRows(w.Net, 0, intake.SignedRows(w.Net, o))[0], c.want)
	}
	squatter := w.Obligation(bargain(pairID, 1))
	squatters := []protocol.Obligation{squatter, w.Obligation(squatter.Cancellation())}
	story.Want(t, "signed rows under a pair's id", w.Net.CheckObligations(squatters), []protocol.Reason{protocol.BadID, protocol.BadID})
	story.Want(t, "those in a batch", intake.CheckRows(w.Net, 0, intake.SignedRows(w.Net, squatters...)), []protocol.Reason{protocol.BadID, protocol.BadID})
}

func TestASideCannotEnterTwoShards(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 8 })
	trade := bargain("", 100)
	home := w.Net.Shard(&trade.Identity)
	for i := range 8 {
		side := w.Side(trade, buyer, fmt.Sprint("A", i), 0)
		batch := intake.Batch{Header: intake.Header{Shard: i}, Rows: intake.SignedRows(w.Net, side)}
		if _, err := intake.ParseBatch(w.Net, batch.Encode()); (err == nil) != (i == home) {
			t.Errorf("a side of shard %d in a batch of shard %d: %v", home, i, err)
		}
		other := w.Side(trade, seller, fmt.Sprint("B", i), 0)
		pair := other.Trade(w.Submit(side, other)[1].Match)
		story.Want(t, "the pair", w.Status(pair).State, outcome.Pending)
		story.Want(t, "a request to cancel it", reasonsOf(w.Submit(w.OneSided(pair.CancellationRequest(buyer, 1)))), "[CANCELLATION_REQUESTED]")
	}
}

func TestASideWithoutATradeIDTakesTheNearestThatAgrees(t *testing.T) {
	takesTheOldestOfTheBest(t, protocol.Version, func(a, b uint64) uint64 { return max(a, b) - min(a, b) })
}

func TestInVersionOneASideTakesTheOldestThatAgrees(t *testing.T) {
	takesTheOldestOfTheBest(t, protocol.FirstVersion, func(_, _ uint64) uint64 { return 0 })
}

// The amounts lie round the edges of the index's bands.
func takesTheOldestOfTheBest(t *testing.T, version int, gap func(a, b uint64) uint64) {
	w, random := story.New(t, func(g *protocol.Genesis) { g.Version = version }), rand.New(rand.NewPCG(1, 2))
	var waiting []protocol.Obligation
	matches := 0
	for batch := range 30 {
		var rows []protocol.Obligation
		var want []string
		for i := range 20 {
			if len(waiting) > 0 && random.IntN(8) == 0 {
				at := random.IntN(len(waiting))
				rows = append(rows, w.Withdrawal(waiting[at]))
				want = append(want, "")
				waiting = slices.Delete(waiting, at, at+1)
				continue
			}
			side := bargain("", 1+uint64(random.IntN(12))*1250+uint64(random.IntN(2)))
			side.Quantity += uint64(random.IntN(2))
			if reference := fmt.Sprint(batch, ".", i); random.IntN(2) == 0 {
				side = w.Side(side, buyer, reference, []uint64{0, 1, 1250, protocol.MaxTolerance}[random.IntN(4)])
			} else {
				side = w.Side(side, seller, reference, 0)
			}
			rows = append(rows, side)
			at := -1
			for i, other := range waiting {
				if side.Matches(&other) && (at < 0 || gap(side.Cash, other.Cash) < gap(side.Cash, waiting[at].Cash)) {
					at = i
				}
			}
			if at >= 0 {
				want = append(want, waiting[at].Side.Reference)
				waiting = slices.Delete(waiting, at, at+1)
				matches++
			} else {
				want = append(want, "")
				waiting = append(waiting, side)
			}
		}
		for i, answer := range w.Submit(rows...) {
			story.Want(t, "the counterpart of "+rows[i].Side.Reference, answer.Match.Reference, want[i])
		}
	}
	story.Want(t, "what is left", w.Shards[0].UnmatchedSides(), len(waiting))
	w.Cut()
	wantSaved(t, w, 1, matches)
}

func TestASignedTradeEndsTheSidesUnderItsID(t *testing.T) {
	w := story.New(t)
	squatter, honest := w.Side(bargain("T", 1), buyer, "A1", 0), w.Side(bargain("T", 100), seller, "B1", 0)
	story.Want(t, "answers", reasonsOf(w.Submit(squatter, honest, w.Obligation(bargain("T", 100)), squatter, honest)), "[UNMATCHED UNMATCHED  CONFLICT ]")
	story.Want(t, "what is left", w.Shards[0].UnmatchedSides(), 0)
}

func TestCancellingTakesARequestFromEachParty(t *testing.T) {
	w := story.New(t)
	trade := bargain("T", 100)
	trade.Shape = 2
	buyers, sellers := w.OneSided(trade.CancellationRequest(buyer, 1)), w.OneSided(trade.CancellationRequest(seller, 1))
	story.Want(t, "before the match", reasonsOf(w.Submit(buyers, w.Side(trade, buyer, "A", 0), w.Side(trade, seller, "B", 0))), "[NOT_SAVED UNMATCHED ]")
	story.Want(t, "one party, twice", reasonsOf(w.Submit(buyers, buyers)), "[CANCELLATION_REQUESTED CANCELLATION_REQUESTED]")
	w.Settle()
	story.Want(t, "it is still due", w.Status(trade).State, outcome.Carried)
	story.Want(t, "both", w.Submit(sellers, buyers), []protocol.Answer{{Cycle: 2}, {Cycle: 2}})
	w.Settle()
	for _, part := range w.PartStatuses(trade) {
		story.Want(t, "a part", part.Reason, protocol.Cancelled)
	}
}

// Ada asks to cancel a side with a wrong price, is refused, and does as the refusal advises. She never asks to cancel the corrected
// trade. Her refused request is in a batch on every authority's disk, so one Byzantine authority can have it ordered again.
func TestARefusedRequestCannotCancelALaterTradeWithOtherTerms(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", protocol.CashName, 100)
	w.Deposit("bob", "GILT", 4)
	mistaken, corrected := w.Side(bargain("T", 1000), buyer, "A1", 0), bargain("T", 100)
	refused := w.OneSided(mistaken.CancellationRequest(buyer, 1))
	story.Want(t, "the mistake, the request, and the withdrawal", reasonsOf(w.Submit(mistaken, refused, w.Withdrawal(mistaken))), "[UNMATCHED NOT_SAVED ]")
	w.Settle()
	story.Want(t, "the corrected pair", reasonsOf(w.Submit(w.Side(corrected, buyer, "A2", 0), w.Side(corrected, seller, "B1", 0))), "[UNMATCHED ]")

	answers := w.Submit(refused, w.OneSided(corrected.CancellationRequest(seller, 2)))
	w.Settle()
	if status := w.Status(corrected); status.State != outcome.Settled {
		t.Errorf("a replay of ada's refused request and bob's own are answered %s, and the corrected trade is rejected as %s", reasonsOf(answers), status.Reason)
	}
}

func TestAThiefsSidesAndRequestsEndWithTheKey(t *testing.T) {
	w := story.New(t)
	trade, stolen := w.Trade("ada", "bob", "GILT", 1, 1), w.Side(bargain("", 100), buyer, "A1", 0)
	w.Submit(stolen, w.OneSided(trade.CancellationRequest(buyer, 1)))
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's second")})
	story.Want(t, "the side", sideStatus(w, stolen).Reason, protocol.SideExpired)
	story.Want(t, "the accomplice's rows", reasonsOf(w.Submit(w.Side(bargain("", 100), seller, "B1", 0), w.OneSided(trade.CancellationRequest(seller, 1)))),
		"[UNMATCHED CANCELLATION_REQUESTED]")
	story.Want(t, "another by the old key", reasonsOf(w.Submit(w.Side(bargain("", 100), buyer, "A2", 0))), "[KEY_REPLACED]")
}

func TestUnmatchedSidesExpire(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = 3_600_000 })
	brief := bargain("", 100)
	brief.AcceptByMS = uint64(w.Net.Cutoff(2).UnixMilli())
	first, second := w.Side(brief, buyer, "A1", 0), w.Side(bargain("T", 100), buyer, "A2", 0)
	w.Submit(first, second)
	w.Settle()
	story.Want(t, "in its last cycle", sideStatus(w, first).Reason, protocol.Unmatched)
	w.Settle()
	story.Want(t, "afterwards", sideStatus(w, first).Reason, protocol.SideExpired)
	story.Want(t, "its counterpart, and a replay", reasonsOf(w.Submit(w.Side(brief, seller, "B1", 0), first)), "[TOO_LATE SIDE_EXPIRED]")

	w.SettleUntil(cast.Today.AddDays(w.Net.TradeDays))
	story.Want(t, "on the window's last day", sideStatus(w, second).Reason, protocol.Unmatched)
	w.SettleUntil(cast.Today.AddDays(w.Net.TradeDays + 1))
	story.Want(t, "after it", sideStatus(w, second).Reason, protocol.SideExpired)
	w.SettleUntil(cast.Today.AddDays(w.Net.TradeDays + 3))
	story.Want(t, "what is in memory", w.Shards[0].UnmatchedSides(), 0)
	story.Want(t, "a replay", reasonsOf(w.Submit(second)), "[FORGOTTEN]")
}

// P6 lets a member list a few allegements from each sender. Sides that have expired must not take up those few places.
func TestExpiredSidesDoNotHideLiveOnesFromAShortList(t *testing.T) {
	w := story.New(t)
	brief := bargain("BRIEF", 100)
	brief.AcceptByMS = uint64(w.Net.Cutoff(1).UnixMilli())
	expiring, lasting := w.Side(brief, buyer, "A1", 0), w.Side(bargain("LASTING", 100), buyer, "A2", 0)
	story.Want(t, "both sides", reasonsOf(w.Submit(expiring, lasting)), "[UNMATCHED UNMATCHED]")
	w.Settle()
	story.Want(t, "their states", []protocol.Reason{sideStatus(w, expiring).Reason, sideStatus(w, lasting).Reason}, []protocol.Reason{protocol.SideExpired, protocol.Unmatched})

	bob, _ := w.Net.Member("bob")
	page, next := w.Shards[0].ListSides(intake.SideQuery{Member: bob, Allegements: true, MostEach: 1, Limit: 1024})
	if len(page) != 1 || page[0] != lasting.SideID() {
		t.Errorf("bob's oldest allegement from each member: got %v, and more pages: %v; want ada's side A2", page, next != nil)
	}
}

func TestAShortListGoesOnPastPagesOfExpiredSides(t *testing.T) {
	w := story.New(t)
	var sides []protocol.Obligation
	for i := range 12 {
		trade := bargain(fmt.Sprint(i), 100)
		if i%4 != 3 {
			trade.AcceptByMS = uint64(w.Net.Cutoff(1).UnixMilli())
		}
		sides = append(sides, w.Side(trade, buyer, "A", 0))
	}
	w.Submit(sides...)
	w.Settle()

	bob, _ := w.Net.Member("bob")
	var listed []protocol.SideID
	pages := 0
	for from := new(intake.SideCursor); from != nil; pages++ {
		var page []protocol.SideID
		page, from = w.Shards[0].ListSides(intake.SideQuery{Member: bob, Allegements: true, From: *from, MostEach: 2, Limit: 2})
		listed = append(listed, page...)
	}
	story.Want(t, "the two oldest that are live", listed, []protocol.SideID{sides[3].SideID(), sides[7].SideID()})
	story.Want(t, "pages of two sides", pages, 4)
}

func TestAFloodThatExpiresIsDroppedALittleAtATime(t *testing.T) {
	w := story.New(t)
	var flood []protocol.Obligation
	for i := range 1000 {
		side := new(bargain(fmt.Sprint(i), 1)).AsSide(buyer, "old")
		side.AcceptByMS = uint64(w.Net.Cutoff(1).UnixMilli())
		flood = append(flood, side)
	}
	w.Block(protocol.Council, w.BatchOf(0, flood...))
	w.Cut()
	story.Want(t, "after the cut", w.Shards[0].UnmatchedSides(), 1000)
	story.Want(t, "a new side in an expired one's place", reasonsOf(w.Submit(w.Side(bargain("999", 1), buyer, "new", 0))), "[UNMATCHED]")
	story.Want(t, "after one batch", w.Shards[0].UnmatchedSides(), 1000-65)
	for range 15 {
		w.Trade("cyd", "dee", "GILT", 1, 1)
	}
	story.Want(t, "in the end", w.Shards[0].UnmatchedSides(), 1)
	story.Want(t, "the new side's counterpart", reasonsOf(w.Submit(w.Side(bargain("999", 1), seller, "B", 0))), "[]")
}

// A Byzantine proposer can fill its blocks with copies of an old retention cut-off. Each must change
// nothing, and so must not have the shard look over all its unmatched sides.
func TestAStaleRetentionCutoffDoesNotSweepTheSides(t *testing.T) {
	w := story.New(t)
	w.Submit(w.Side(bargain("", 100), buyer, "A1", 0))
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's second")})
	before := w.Shards[0].Snapshot()
	w.Block(protocol.Council, w.ClockVote(protocol.RetentionCutoff, 0))
	story.Want(t, "that the snapshot is unchanged", bytes.Equal(w.Shards[0].Snapshot(), before), true)
}

// A shard does not look at signatures, so these sides have none.
func TestASendersUnmatchedSidesAreLimited(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.SideTotal = 16 * protocol.MaxUnmatchedSides })
	side := func(i int, tradeID string, cash uint64) protocol.Obligation {
		return new(bargain(tradeID, cash)).AsSide(buyer, fmt.Sprint(i))
	}
	submit := func(rows ...protocol.Obligation) []protocol.Answer {
		w.Block(protocol.Council, w.BatchOf(0, rows...))
		return w.Answered[len(w.Answered)-1].Answers
	}
	var rows []protocol.Obligation
	for i := range 257 {
		rows = append(rows, side(i, "", uint64(1+i)))
	}
	story.Want(t, "amounts that are near each other", reasonsOf(submit(rows...)[255:]), "[UNMATCHED SIDE_LIMIT]")
	rows = nil
	for i := 256; i < protocol.MaxUnmatchedSides; i++ {
		rows = append(rows, side(i, "", 1))
	}
	for batch := range slices.Chunk(rows, intake.MaxBatch) {
		submit(batch...)
	}
	over := side(-1, "T", 5)
	story.Want(t, "over the limit, its counterpart, and then a match", reasonsOf(submit(over, over.AsSide(seller, "B"), over)), "[SIDE_LIMIT UNMATCHED ]")
	story.Want(t, "after a withdrawal", reasonsOf(submit(new(rows[0].SideID()).Withdrawal(), side(-2, "U", 5))), "[ UNMATCHED]")
}

func TestSidesCannotFillTheDiskOrUseUpTheCounterpartysLimit(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationLimit = 2 })
	first, second, third := w.Side(bargain("", 1), buyer, "1", 0), w.Side(bargain("", 1), buyer, "2", 0), w.Side(bargain("", 1), buyer, "3", 0)
	story.Want(t, "sides and withdrawals", reasonsOf(w.Submit(first, w.Withdrawal(first), second, third, w.Withdrawal(third))),
		"[UNMATCHED  UNMATCHED OBLIGATION_LIMIT OBLIGATION_LIMIT]")
	story.Want(t, "the limit is noticed", w.Shards[0].LimitReached(), true)
	w.Trade("cyd", "bob", "GILT", 1, 1)
	w.Trade("cyd", "bob", "GILT", 1, 1)
	counterpart := w.Side(bargain("", 1), seller, "4", 0)
	story.Want(t, "a pair over the limit", reasonsOf(w.Submit(counterpart)), "[OBLIGATION_LIMIT]")
	w.Cut()
	story.Want(t, "in the next cycle", reasonsOf(w.Submit(counterpart, third)), "[ UNMATCHED]")
}

func TestAPairsProofHasBothSides(t *testing.T) {
	w := story.New(t)
	shaped := func(cash uint64) protocol.Obligation {
		trade := bargain("", cash)
		trade.Shape = 2
		return trade
	}
	sellers, buyers := w.Side(shaped(103), seller, "B1", 0), w.Side(shaped(100), buyer, "A1", 3)
	w.Submit(sellers)
	pair := buyers.Trade(w.Submit(w.NewTrade("ada", "bob", "GILT", 1, 1), sellers, buyers, buyers)[2].Match)
	w.Cut()
	shard := w.Shards[0]
	first, _ := shard.Find(&pair.Identity)
	row, _ := intake.FindRow(w.Records[shard], intake.PartRef(first, 1))
	blob, _ := w.Blob(row.Batch)
	proof, err := row.Prove(w.Net, blob)
	story.Want(t, "the error", err, nil)
	position, err := w.Net.Locate(&proof, 1)
	story.Want(t, "the proof", []any{position, err, proof.Obligation, proof.EarlierSide, proof.Trade()}, []any{intake.PartRef(first, 1), nil, buyers, sellers, pair})

	for _, other := range []protocol.Obligation{w.Side(shaped(102), seller, "B1", 0), w.Side(shaped(103), seller, "B2", 0), sellers.AsSide(seller, "B1"), buyers} {
		proof.EarlierSide = other
		if _, err := w.Net.Locate(&proof, 1); err == nil {
			t.Errorf("the proof holds with %+v as its earlier side", other)
		}
	}

	// After a restart the terms are read from the batch, whose row has the buyer's cash.
	want, _ := shard.Closed(1)
	story.Want(t, "a restart", shard.Restore(shard.Snapshot()), nil)
	got, _ := shard.Closed(1)
	story.Want(t, "the contribution", got, want)
}
