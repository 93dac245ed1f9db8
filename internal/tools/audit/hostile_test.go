package audit_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/protocol"
)

var hostileSeeds = flag.Uint64("hostile", 8, "how many seeds TestAnyBatchThatPassesItsChecksCanBeAuditedProvedAndRead runs")

// A hostileHistory is written by members, a venue, an origin and a proposer that are all in league. They
// use few identities, so that rows of every kind meet, and order entries as no honest proposer would.
type hostileHistory struct {
	*story.World
	*rand.Rand
	serial uint64
	rows   []protocol.Obligation
	// everyKind mixes in free deliveries, payments and repos.
	everyKind bool
}

func oneOf[T any](h *hostileHistory, choices ...T) T { return choices[h.IntN(len(choices))] }

func (h *hostileHistory) trade() (o protocol.Obligation) {
	today := h.Today()
	o.TradeDate = today.AddDays(oneOf(h, 0, 0, 0, 0, 1, -1))
	o.Buyer = oneOf(h, "ada", "ada", "cyd")
	o.Seller = oneOf(h, "bob", "bob", "ada")
	o.TradeID = fmt.Sprint(h.IntN(12))
	o.ISIN = oneOf(h, "GILT", "GILT", "GILT", "BUND")
	o.Quantity = oneOf[uint64](h, 16, 16, 16, math.MaxInt64)
	o.Cash = oneOf[uint64](h, 100, 100, 101, 4096, math.MaxInt64)
	o.Shape = oneOf[uint8](h, 0, 0, 2, 16)
	o.Timing = oneOf(h, protocol.Timing{}, protocol.Timing{}, protocol.Timing{MayHold: true},
		protocol.Timing{SettlementDate: today.AddDays(2)}, protocol.Timing{LastDay: today.AddDays(6)},
		protocol.Timing{AcceptByMS: uint64(h.Council.Network().Cutoff(h.Council.Closed() + 1).UnixMilli())})
	if h.everyKind {
		h.giveKind(&o, protocol.MaxRepoDays)
	}
	return o
}

func (h *hostileHistory) giveKind(o *protocol.Obligation, longest int) {
	o.Kind = oneOf(h, protocol.Sale, protocol.FreeDelivery, protocol.PaymentAlone, protocol.Repo, protocol.Repo, protocol.Repo, protocol.RepoOpen+protocol.TradeKind(h.IntN(3)))
	switch {
	case h.IntN(10) == 0, o.Kind == protocol.Sale:
	case o.Kind == protocol.FreeDelivery:
		o.Cash = 0
	case o.Kind == protocol.PaymentAlone:
		o.Quantity = 0
	default:
		o.Shape = oneOf(h, 0, 0, 0, o.Shape)
		o.CloseCash = oneOf[uint64](h, 1, 101, 101, math.MaxInt64)
		o.CloseDate = cmp.Or(o.SettlementDate, o.TradeDate).AddDays(oneOf(h, 0, 0, 1, 5, longest))
		o.CloseTime = oneOf[protocol.TimeOfDay](h, 0, 0, 1200, 2359)
		o.CloseLastDay = oneOf(h, 0, o.CloseDate, o.CloseDate.AddDays(7))
	}
}

// row returns a new row, or one about the same trade as an earlier row.
func (h *hostileHistory) row() protocol.Obligation {
	o := h.trade()
	if len(h.rows) > 0 && h.IntN(3) > 0 {
		earlier := h.rows[len(h.rows)-1-h.IntN(min(len(h.rows), oneOf(h, 4, 4, 1000)))]
		o.Identity = earlier.Identity
		if earlier.Terms != (protocol.Terms{}) && !earlier.CancelsClose() && h.IntN(8) > 0 {
			o.Terms = earlier.Terms
		}
	}
	party, reference := oneOf(h, protocol.BuyerParty, protocol.SellerParty), fmt.Sprint(h.IntN(3))
	saved := o.Identity
	if saved.TradeID == "" {
		saved.TradeID = protocol.PairID(reference, fmt.Sprint(h.IntN(3)))
	}
	switch h.IntN(13) {
	case 0:
		return h.Obligation(o.Cancellation())
	case 1:
		first, _ := h.Shards[h.Net.Shard(&saved)].Find(&saved)
		if h.everyKind && h.IntN(3) > 0 {
			return h.OneSided(saved.CloseCancellationRequest(party, cmp.Or(first.Cycle, h.Council.Closed()+1)))
		}
		return h.OneSided(saved.CancellationRequest(party, cmp.Or(first.Cycle, h.Council.Closed()+1)))
	case 6, 7, 8:
		return h.OneSided(saved.Modification(party, reference, protocol.Conditions{Version: h.Uint64N(3), Hold: h.IntN(2) == 0, Urgent: h.IntN(2) == 0}))
	case 2, 3:
		o.Venue = "XAMS"
		return o
	case 4:
		o.Venue = ""
		return h.Obligation(o)
	case 5:
		return h.Withdrawal(o.AsSide(party, reference))
	}
	o.Venue = ""
	o.TradeID = oneOf(h, o.TradeID, o.TradeID, "")
	o.Cash -= oneOf[uint64](h, 0, 0, 1)
	return h.Side(o, party, reference, oneOf[uint64](h, 0, protocol.MaxTolerance)*uint64(party&protocol.BuyerParty))
}

// batches returns an entry for each shard that some new rows belong to. It leaves out the rows that no honest authority would vouch for.
func (h *hostileHistory) batches() (entries [][]byte) {
	net := h.Council.Network()
	batches := make([]intake.Batch, net.Shards)
	version := oneOf(h, 0, net.ConfigVersion)
	for range oneOf(h, 1, 10, 100) {
		o := h.row()
		var bundle *protocol.Bundle
		if o.FromVenue() {
			h.serial++
			signed, leaves := h.Bundle(o.Venue, h.serial, []protocol.Obligation{o, o, o})
			bundle = new(signed.Keep(leaves, []int{h.IntN(3)}))
		}
		alone := intake.Batch{Header: intake.Header{Shard: net.Shard(&o.Identity), ConfigVersion: version}}
		alone.Add(net, bundle, o)
		if parsed, err := intake.ParseBatch(net, alone.Encode()); err == nil && parsed.Check(net) == protocol.OK {
			batches[alone.Shard].Add(net, bundle, o)
			h.rows = append(h.rows, o)
		}
	}
	for shard := range batches {
		h.serial++
		batches[shard].Header = intake.Header{Shard: shard, Nonce: h.serial, Cycle: h.Council.Closed() + 1, ConfigVersion: version}
		if len(batches[shard].Rows) > 0 {
			entries = append(entries, h.Store(&batches[shard]))
		}
	}
	return entries
}

func (h *hostileHistory) block() {
	var entries [][]byte
	for range 1 + h.IntN(4) {
		switch h.IntN(8) {
		case 0:
			entries = append(entries, h.ClockVote(protocol.Cut, h.Council.Closed()+1+oneOf[uint64](h, 0, 0, 0, 1, 3)))
		case 1:
			_, due := h.Council.RetentionCutoff()
			entries = append(entries, h.ClockVote(protocol.RetentionCutoff, uint64(due)))
		case 2, 3:
			limit := func() uint64 { return oneOf[uint64](h, 0, 500, 20_000, math.MaxInt64, protocol.NoLimit) }
			entries = append(entries, machine.MandatesEntry(h.NextMandate(oneOf(h, "ada", "bob", "cyd"), "XAMS", limit(), limit())).Encode())
		default:
			entries = append(entries, h.batches()...)
		}
	}
	h.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	h.Block(protocol.Council, entries...)
}

func (h *hostileHistory) barOrRest() {
	m := h.Motion(oneOf[protocol.Change](h, protocol.Suspend{Member: "bob"}, protocol.Reinstate{Member: "bob"}, protocol.Reinstate{Member: "bob"},
		protocol.EndRepos{Member: "bob", Counterparty: "cyd"}, protocol.SetWeekend{Days: protocol.Weekend(h.IntN(127) & h.IntN(127))}))
	if h.Council.Network().Allows(m) == nil {
		h.Approve(m, 0, 1, 2, 3, 4)
	}
}

// checkProofsAndFeed holds each obligation's proof, and the feed of Ada and Bob, against what the council was handed.
func (h *hostileHistory) checkProofsAndFeed(t *testing.T, index int) {
	shard := h.Shards[index]
	net, records := shard.Network(), h.Records[shard]
	cache, err := feed.OpenCache(t.TempDir())
	must(t, err)
	atOnce := func(_ context.Context, work func()) error {
		work()
		return nil
	}
	f := feed.New(feed.Source{
		Shard: uint16(index), Network: shard.Network, Records: records, Turn: atOnce,
		IndexTurn: func(_ context.Context, work func(machine.Records, feed.Batches)) error {
			work(records, h.Blob)
			return nil
		},
		Outcomes: func(_ context.Context, cycle uint64, from intake.Ref) (outcome.Outcomes, error) {
			return outcome.Query{Cycle: cycle, From: outcome.StretchOf(from)}.Answer(h.CouncilRecords), nil
		},
	}, cache)
	told := map[intake.Ref]feed.Outcome{}
	for reader := range feed.Reader(2) {
		for at := (feed.Cursor{Cycle: 1}); at.Cycle <= h.Council.Settled(); {
			page, err := f.Outcomes(t.Context(), reader, at, h.Council.Settled())
			must(t, err)
			for _, o := range page.Outcomes {
				told[o.Ref] = o
			}
			at = page.Next
		}
	}
	for cycle := uint64(1); cycle <= h.Council.Settled(); cycle++ {
		chunk, _ := shard.Closed(cycle)
		for i, terms := range chunk.Terms {
			ref := intake.Ref{Cycle: cycle, Shard: uint16(index), Index: uint32(i)}
			row, _ := intake.FindRow(records, ref)
			blob, _ := h.Blob(row.Batch)
			proof, err := row.Prove(net, blob)
			must(t, err)
			located, err := net.Locate(&proof, cycle)
			must(t, err)
			trade := proof.Trade()
			trade.Terms = trade.Parts()[max(proof.Part, 1)-1]
			trade.Identity = trade.ForLeg(trade.Kind)
			story.Want(t, "the proof", []any{located, intake.TermsOf(net, &trade)}, []any{ref, terms})
			o, status := told[ref], h.Council.Status(ref)
			story.Want(t, "the feed", []any{o.TradeID, o.Terms, o.Status.State, o.Status.Reason}, []any{trade.TradeID, terms, status.State, status.Reason})
		}
	}
}

func TestAnyBatchThatPassesItsChecksCanBeAuditedProvedAndRead(t *testing.T) {
	playHostileHistories(t, false)
}

func TestAnyBatchOfEveryKindCanBeAuditedProvedAndRead(t *testing.T) { playHostileHistories(t, true) }

func playHostileHistories(t *testing.T, everyKind bool) {
	for seed := range *hostileSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &hostileHistory{Rand: rand.New(rand.NewPCG(seed, 0)), everyKind: everyKind}
			h.World = story.New(t, cast.WithVenues, func(g *protocol.Genesis) {
				g.Shards = oneOf(h, 1, 3)
				g.CycleMS = oneOf[int64](h, 6, 24) * 3_600_000
				g.TradeDays = 1
				g.CarryCycles = 2
				g.ObligationLimit = oneOf[int64](h, 60, 10_000)
				g.DatedLimit = oneOf[int64](h, 10, 10_000)
			})
			h.Deposit("ada", "CASH", 20_000)
			h.Deposit("bob", "GILT", 2000)
			changes := []protocol.Change{
				protocol.SuspendVenue{Venue: "XAMS"}, protocol.ReinstateVenue{Venue: "XAMS"}, protocol.Admit{Member: "fay", Key: cast.Key("fay")},
				protocol.ReplaceKey{Member: "cyd", Key: cast.Key("cyd again")}, protocol.ReplaceVenueKey{Venue: "XAMS", Key: cast.Key("XAMS again")},
			}
			for range 40 {
				h.block()
				switch h.IntN(12) {
				case 0:
					if len(changes) > 0 {
						h.Approve(h.Motion(changes[0]), 0, 1, 2, 3, 4)
						changes = changes[1:]
					}
				case 1, 2, 3:
					h.Exchange()
				case 4, 5:
					h.Run()
				case 6, 7, 8:
					if everyKind {
						h.barOrRest()
					}
				}
			}
			h.Settle()
			if report := exportOf(t, h.World).audit(); !report.Passed {
				t.Fatal(report)
			}
			for shard := range h.Shards {
				h.checkProofsAndFeed(t, shard)
			}
		})
	}
}
