//go:build long

package faults

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// spread returns trades that share no account of bonds, in amounts that take nine bytes a leg.
func spread(members, securities int) *workload.Workload {
	spec := workload.Spec{Name: "spread", CycleMs: 1000}
	for i := range members {
		spec.Members = append(spec.Members, fmt.Sprint("M", i))
	}
	for i := range securities {
		spec.Securities = append(spec.Securities, fmt.Sprint("S", i))
	}
	w, quantity := workload.New(spec), int64(math.MaxInt64/members)
	for buyer := workload.Member(0); int(buyer) < members; buyer += 2 {
		w.Balances = append(w.Balances, workload.Balance{Member: buyer, Asset: workload.Cash, Amount: int64(securities)})
		for isin := workload.Asset(1); int(isin) <= securities; isin++ {
			w.Balances = append(w.Balances, workload.Balance{Member: buyer + 1, Asset: isin, Amount: quantity})
			w.Trades = append(w.Trades, workload.Trade{
				AtMs: 3000 + float64(len(w.Trades))/20, ID: w.InternTradeID(fmt.Sprint(isin)),
				Buyer: buyer, Seller: buyer + 1, ISIN: isin, Quantity: workload.Amount(quantity), Cash: 1,
			})
		}
	}
	return w
}

// TestEntriesTooLongForTheLog settles 132,000 legs in one cycle, just after 300,000 accounts were minted.
func TestEntriesTooLongForTheLog(t *testing.T) {
	t.Parallel()
	const outsiders = 100
	w := spread(44, 3000)
	tell(t, w, func(g *protocol.Genesis, _ *localnet.Options) { addOutsiders(g, outsiders) }, func(s *story) {
		// Three slow clocks put off every cut-off, so that all the business falls in one cycle.
		s.setClocks(-30*time.Minute, authorities[:3]...)
		for i := range outsiders {
			for isins := range slices.Chunk(w.Securities, protocol.MaxPostings) {
				mint := protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: fmt.Sprint(i, isins[0])}
				for _, isin := range isins {
					mint.Postings = append(mint.Postings, protocol.Posting{Member: outsider(i), Asset: isin, Amount: 1 << 48})
				}
				if result := s.issue(mint); !result.Applied() {
					s.failf("a mint was refused: %s", result.Reason)
				}
			}
		}
		last := w.Trades[len(w.Trades)-1]
		s.await("the last trade to be saved", func() bool {
			statuses, err := s.Member(last.Buyer).Status(s.ctx, s.Identity(&last))
			s.must(err)
			return statuses[0].State != client.Unknown
		})

		// The victims miss the long entries, and later find their copies damaged.
		s.kill(victims...)
		s.setClocks(0, authorities[:3]...)
		// The backlog of empty cycles that follows may have those blocks pruned, so they are looked for first.
		for _, g := range []protocol.Group{protocol.Council, protocol.TitleNet} {
			s.await(fmt.Sprintf("the log of %s to have an entry that was too long for it", g), func() bool {
				return slices.ContainsFunc(s.entries(g), func(e machine.Entry) bool { return e.Stored != nil })
			})
		}
		s.settles()
		s.start(victims...)
		s.kill(victims...)
		for _, id := range victims[:2] {
			for _, path := range slices.Concat(s.files(id, "blobs/large/*"), s.files(id, "blobs/segments/*")) {
				s.must(damages["flip"](path))
			}
		}
		s.start(victims...)
		s.leanOn(victims, nil)
	})
}

var manyLegs = flag.Int("legs", 3_000_000, "legs in the cycle of BenchmarkManyLegs")

// BenchmarkManyLegs settles one cycle with two legs for each obligation, while a member reads its positions.
func BenchmarkManyLegs(b *testing.B) {
	const members = 1000
	w := spread(members, *manyLegs/members)
	w.CycleMs, w.CarryCycles = int64(w.Trades[len(w.Trades)-1].AtMs)+20_000, 0
	var slowest time.Duration
	run := tell(b, w, func(_ *protocol.Genesis, o *localnet.Options) { o.Relays = false }, func(s *story) {
		s.sleep(time.Until(s.At(float64(w.CycleMs - 3000))))
		for end := s.At(float64(w.CycleMs + 10_000)); time.Now().Before(end); s.sleep(20 * time.Millisecond) {
			start := time.Now()
			_, err := s.Member(0).UnconfirmedPositions(s.ctx, titleNet[0], client.Query{Assets: w.Securities[:1]})
			s.must(err)
			slowest = max(slowest, time.Since(start))
		}
	})
	b.ReportMetric(run.Finality.WorstMs, "finality-ms")
	b.ReportMetric(float64(run.MeanLegs), "legs")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-read-ms")
	for _, p := range run.Processes {
		if p.Node == titleNet[0].String() || p.Node == authorities[0].String() {
			b.ReportMetric(float64(p.PeakBytes>>20), "MB/"+p.Node)
		}
	}
}
