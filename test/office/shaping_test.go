//go:build long

package office

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// Play checks each part against the promises, holds every member's feed against the statuses, and audits the history.
func TestShapedTradesKeepEveryPromise(t *testing.T) {
	for shape, workers := range map[generate.Shape]int{generate.Tight: 2, generate.Messy: 0} {
		t.Run(string(shape), func(t *testing.T) {
			w := harness.Workload(t, shape, func(o *generate.Options) { o.Cycles = 3 })
			options := replay.Options{ShapeAbove: 1_000_000, Feeds: true, Shards: 2, Workers: workers}
			run := harness.Play(t, w, harness.Options{Options: options})

			divided := false
			for i, part := range run.Record.Parts {
				divided = divided || part.Part > 1 && (part.Fate != run.Record.Parts[i-1].Fate || part.Cycle != run.Record.Parts[i-1].Cycle)
			}
			if len(run.Record.Parts) == 0 || shape == generate.Tight && !divided {
				t.Errorf("of %d parts, none ended otherwise than the one before it", len(run.Record.Parts))
			}
			for i, o := range run.Record.Outcomes {
				trade := &w.Trades[i]
				large := trade.Cash > 1_000_000 && trade.Quantity > 1
				if o.Answer == workload.Acknowledged && large != (o.Fate == workload.Shaped) {
					t.Fatalf("row %d, of %d units for %d, is %s", o.Row, trade.Quantity, trade.Cash, o.Fate)
				}
			}
		})
	}
}

func noOutcome(err error) bool {
	_, early := errors.AsType[*client.NoOutcomeError](err)
	return early
}

func TestACancellationTakesThePartsThatAreLeft(t *testing.T) {
	m := open(t, 2)
	m.transact(protocol.Mint, "some", nil, "bob", scarce, 37)
	trade, _ := m.trade("shaped", scarce, 750)
	trade.Quantity = 75
	trade.Terms = trade.Shaped(2) // Its parts have 37 and 38 units.
	cancellation := trade.Cancellation()
	m.must(errors.Join(m.ada.SignObligation(&trade), m.bob.SignObligation(&trade), m.ada.SignObligation(&cancellation), m.bob.SignObligation(&cancellation)))
	m.await(m.submit(m.ada, trade))

	funding, err := m.bob.Funding(m.ctx, nil)
	m.must(err)
	m.want("what Bob has yet to deliver", []any{funding.Obligations, funding.Needs[1].Asset, funding.Needs[1].Short}, "[1 "+scarce+" 38]")
	_, err = m.ada.ProvePart(m.ctx, trade.Identity, 2)
	m.want("the part that is carried has no proof", noOutcome(err), "true")

	results, err := m.bob.Cancel(m.ctx, cancellation)
	m.must(err)
	r := results[0]
	m.want("the cancellation", []any{r.Decided, r.Won, r.Taken, r.Status.State}, "[true false [2] shaped]")
	m.transact(protocol.Mint, "too late", nil, "bob", scarce, 38)
	m.await(r.Cycle)

	for part, want := range map[uint8]string{1: "[37 370 ]", 2: "[38 380 CANCELLED]"} {
		proof, err := m.ada.ProvePart(m.ctx, trade.Identity, part)
		for noOutcome(err) { // A worker hears of a commit a moment after the ledgers.
			proof, err = m.ada.ProvePart(m.ctx, trade.Identity, part)
		}
		m.must(err)
		proven, err := m.Network().VerifyOutcome(proof)
		m.must(err)
		m.want("what is proved", []any{proven.Quantity, proven.Cash, proven.Reason}, want)
	}
}

func TestTheLargestStatusCallIsAnswered(t *testing.T) {
	m := open(t, 0)
	var trades []protocol.Obligation
	var identities []protocol.Identity
	for serial := 0; len(trades) < api.MaxRows; serial++ {
		o := protocol.Obligation{
			Identity: protocol.Identity{TradeDate: m.today, Buyer: "ada", Seller: "bob", TradeID: fmt.Sprint(serial)},
			Terms:    protocol.Terms{ISIN: scarce, Quantity: math.MaxInt64, Cash: math.MaxInt64, Shape: protocol.MaxParts},
			Cancel:   true, // so that they are not netted in every cycle
		}
		if m.Network().Shard(&o.Identity) == 0 {
			m.must(errors.Join(m.ada.SignObligation(&o), m.bob.SignObligation(&o)))
			trades = append(trades, o)
			identities = append(identities, o.Identity)
		}
	}
	m.await(m.submit(m.ada, trades...))
	for cancelled := 0; cancelled < api.MaxRows*protocol.MaxParts; { // A status may lag.
		statuses, err := m.ada.Status(m.ctx, identities...)
		m.must(err)
		cancelled = 0
		for _, status := range statuses {
			for _, part := range status.Parts {
				if part.Reason == protocol.Cancelled {
					cancelled++
				}
			}
		}
	}
}
