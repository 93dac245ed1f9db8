//go:build long

package netting

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

var (
	overloadLasts = flag.Duration("overload", 3*time.Minute, "how long BenchmarkOverload keeps up its load")
	unbraked      = flag.String("unbraked", "", "a `program` of version 2, which has no brake, for BenchmarkOverload to run instead")
)

// BenchmarkOverload has two members send, as fast as they are acknowledged, obligations that take longer to net than to save.
// Settlement must fall behind, and then catch up though they go on. Whether it falls behind depends on the host, so this is no test.
//
//	go test -tags long ./test/netting -run '^$' -bench Overload -benchtime 1x -v
func BenchmarkOverload(b *testing.B) {
	const behind, caughtUp = 15 * time.Second, 10 * time.Second
	g, cast := protocol.DefaultGenesis("overload"), hostilebook.Strangers(0, 1)
	g.RaiseLimits(1_000_000)
	g.CycleMS = 2000
	g.Members = []protocol.MemberInfo{{Name: "mallory"}, {Name: "trudy"}}
	g.Securities = []string{generate.ISIN(0)}
	if *unbraked != "" {
		g.Version = 2
	}
	c := start(b, g, localnet.Options{Binary: *unbraked})
	c.mint(hostilebook.EightCents.Holdings(cast))

	ctx, stop := context.WithTimeout(c.ctx, *overloadLasts)
	defer stop()
	var senders sync.WaitGroup
	defer senders.Wait()
	var signed, saved atomic.Int64
	for sender := range protocol.Member(4) {
		senders.Go(func() {
			for ctx.Err() == nil {
				var trades []protocol.Obligation
				for _, row := range hostilebook.EightCents.Rows(cast, 200) {
					trades = append(trades, c.signShaped(int(signed.Add(1)), row))
				}
				if _, err := c.as(sender%2).Submit(ctx, trades...); err == nil {
					saved.Add(int64(len(trades)))
				}
			}
		})
	}
	var worst time.Duration
	recovered := false
	for second := 1; idle.For(ctx, time.Second) == nil; second++ {
		info, err := c.sdk.UnconfirmedInfo(ctx, protocol.Council.Node(second%protocol.Authorities))
		if err != nil {
			continue
		}
		late := max(0, time.Since(c.net.Cutoff(info.SettledCycle+1)))
		worst = max(worst, late)
		recovered = recovered || worst > behind && late < caughtUp
		if second%10 == 0 {
			b.Logf("%d trades are saved, and cycle %d is %v late", saved.Load(), info.SettledCycle+1, late.Round(time.Second))
		}
	}
	b.ReportMetric(worst.Seconds(), "s-late-at-worst")
	b.ReportMetric(0, "ns/op")
	if !recovered {
		b.Errorf("settlement was %v late at worst, and has not gone from over %v to under %v", worst, behind, caughtUp)
	}
}

// signShaped returns a trade of many parts at the row's price, which needs few signatures.
func (c *cluster) signShaped(id int, row hostilebook.Row) protocol.Obligation {
	return c.signed(protocol.Obligation{
		Identity: protocol.Identity{TradeDate: protocol.DateOf(c.net.Cutoff(0)), Buyer: c.net.MemberName(row.Buyer), Seller: c.net.MemberName(row.Seller), TradeID: fmt.Sprint(id)},
		Terms:    protocol.Terms{ISIN: c.net.AssetName(row.Security), Quantity: uint64(row.Quantity) << protocol.MaxParts, Cash: uint64(row.Cash) << protocol.MaxParts, Shape: protocol.MaxParts},
	}, row.Buyer, row.Seller)
}

// BenchmarkTooShortACycle has cycles of two round trips, and a lock and a commit take more. It says how late the oldest cycle without a commit is.
func BenchmarkTooShortACycle(b *testing.B) {
	for _, trading := range []bool{false, true} {
		b.Run(fmt.Sprint("trading=", trading), func(b *testing.B) {
			g := protocol.DefaultGenesis("too-short")
			g.CycleMS = 400
			g.Members = []protocol.MemberInfo{{Name: "ada"}, {Name: "bob"}}
			g.Securities = []string{generate.ISIN(0)}
			c := start(b, g, localnet.Options{RTT: 200 * time.Millisecond})
			c.mint([]protocol.Leg{{Account: protocol.AccountOf(0, protocol.Cash), Amount: 1 << 40}, {Account: protocol.AccountOf(1, 1), Amount: 1 << 40}})
			var senders sync.WaitGroup
			defer senders.Wait()
			var late time.Duration
			for tick := 1; tick <= 200; tick++ {
				time.Sleep(200 * time.Millisecond)
				if trading {
					senders.Go(func() {
						_, _ = c.as(0).Submit(c.ctx, c.signShaped(tick, hostilebook.Row{Seller: 1, Security: 1, Quantity: 1, Cash: 1}))
					})
				}
				if tick%50 != 0 {
					continue
				}
				info, err := c.sdk.UnconfirmedInfo(c.ctx, protocol.Council.Node(0))
				c.must(err)
				late = time.Since(c.net.Cutoff(info.SettledCycle + 1))
				b.Logf("cycle %d is %v late", info.SettledCycle+1, late.Round(100*time.Millisecond))
			}
			b.ReportMetric(late.Seconds(), "s-late")
			b.ReportMetric(0, "ns/op")
		})
	}
}
