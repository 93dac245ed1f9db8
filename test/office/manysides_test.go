//go:build long

package office

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

var waitingSides = flag.Int("sides", 4_000, "how many sides wait at once; the default rules are for 6,000,000")

// The limits and totals are the default ones. The first member buys in half of the trades, and no seller sends
// anything until every buyer's side waits, the council has restarted, and one authority has lost its disk.
func TestAMarketsUnmatchedSidesAreKeptAndSettleWhenTheirPartnersCome(t *testing.T) {
	t.Parallel()
	const members, sellers, block = 600, 20, 500
	g := protocol.DefaultGenesis("sides")
	g.CycleMS = 1000
	g.Securities = []string{plentiful}
	for i := range members {
		g.Members = append(g.Members, protocol.MemberInfo{Name: fmt.Sprint("firm", i)})
	}
	m := &market{T: t, Cluster: harness.Cluster(t, g, localnet.Options{}), ctx: t.Context(), today: protocol.DateOf(time.Now())}
	m.must(m.Start(m.ctx, time.Now()))
	m.client = client.New(m.Network())
	t.Cleanup(m.client.Close)
	keys, err := m.MemberKeys()
	m.must(err)
	as := func(member int) *client.Handle { return m.client.As(g.Members[member].Name, keys[member]) }
	party := func(from protocol.Party, trade int) int {
		if from == protocol.SellerParty {
			return members - 1 - trade%sellers
		}
		return trade / block % 2 * (1 + trade/block/2%(members-sellers-1))
	}
	tradesOf := func(from protocol.Party) (trades [members][]int) {
		for trade := range *waitingSides {
			trades[party(from, trade)] = append(trades[party(from, trade)], trade)
		}
		return trades
	}
	side := func(from protocol.Party, trade int) protocol.Obligation {
		o := m.side(fmt.Sprint("T", trade), fmt.Sprint(from, trade), plentiful, 1)
		o.Buyer = g.Members[party(protocol.BuyerParty, trade)].Name
		o.Seller = g.Members[party(protocol.SellerParty, trade)].Name
		return o
	}
	send := func(from protocol.Party, right func(trade int, a client.Answer) bool) {
		began := time.Now()
		calls, ctx := errgroup.WithContext(m.ctx)
		calls.SetLimit(24)
		for member, trades := range tradesOf(from) {
			for some := range slices.Chunk(trades, 4000) {
				calls.Go(func() error {
					var sides []protocol.Obligation
					for _, trade := range some {
						sides = append(sides, side(from, trade))
					}
					answers, err := as(member).SendSides(ctx, sides...)
					for i, a := range answers {
						if err == nil && !right(some[i], a) {
							err = fmt.Errorf("the %s's side of trade %d gets %+v", from, some[i], a.Answer)
						}
					}
					return err
				})
			}
		}
		m.must(calls.Wait())
		t.Logf("%d sides of the %ss took %v", *waitingSides, from, time.Since(began))
	}
	for from, asset := range map[protocol.Party]string{protocol.BuyerParty: cash, protocol.SellerParty: plentiful} {
		held, _ := m.Network().Asset(asset)
		mint := protocol.Transaction{Ledger: held.Ledger(), Kind: protocol.Mint, ID: "opening"}
		for member, trades := range tradesOf(from) {
			if len(trades) > 0 {
				mint.Postings = append(mint.Postings, protocol.Posting{Member: g.Members[member].Name, Asset: asset, Amount: uint64(len(trades))})
			}
		}
		key, err := m.IssuerKey(mint.Ledger)
		m.must(err)
		m.must(m.client.As("", key).SignTransaction(&mint))
		results, err := m.client.As("", key).SubmitTransactions(m.ctx, mint.Ledger, mint)
		m.must(err)
		m.want("the funds are minted", results[0].Applied(), "true")
	}

	send(protocol.BuyerParty, func(_ int, a client.Answer) bool { return a.Kept() })
	council := localnet.All()[:protocol.Authorities]
	m.killAll(council)
	m.must(m.Wipe(council[0]))
	for _, nodes := range [][]protocol.NodeID{council[1:], council[:1]} {
		began := time.Now()
		m.startAll(nodes)
		t.Logf("%v were ready in %v", nodes, time.Since(began))
	}
	send(protocol.SellerParty, func(trade int, a client.Answer) bool {
		return a.Saved() && a.Match.Reference == side(protocol.BuyerParty, trade).Side.Reference
	})

	for member, trades := range tradesOf(protocol.SellerParty) {
		for paid := 0; paid < len(trades); time.Sleep(20 * time.Millisecond) {
			held, err := as(member).LedgerPositions(m.ctx, protocol.ReserveLedger, client.Query{})
			m.must(err)
			paid = int(held.Of(cash).Available)
			m.want("that nobody is paid twice", paid <= len(trades), "true")
		}
	}
	for _, id := range council {
		t.Logf("%s has needed %d MB", id, m.Usage(id).PeakRSS/1e6)
	}
	history := harness.Dir(t)
	m.must(audit.ExportTrial(m.ctx, m.client, history, m.GenesisPath(), 4*time.Minute, nil))
	auditor, err := audit.New(m.Network(), history)
	m.must(err)
	report, err := auditor.Run(m.ctx)
	m.must(err)
	m.want(fmt.Sprint("that the audit passes, finding ", report.Finding), report.Passed, "true")
}
