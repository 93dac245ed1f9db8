//go:build long

package office

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// BenchmarkAVenuesSDK reports the processor time that the SDK itself spends to sign and send a trade, and to verify its acknowledgement.
func BenchmarkAVenuesSDK(b *testing.B) {
	const rows = 100_000
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	g := protocol.DefaultGenesis("venue")
	g.RaiseLimits(1_000_000)
	g.Shards = 2
	g.Securities = []string{plentiful}
	g.Members = []protocol.MemberInfo{{Name: "ada"}, {Name: "bob"}}
	g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: protocol.MaxObligationLimit}}
	local := harness.Cluster(b, g, localnet.Options{})
	must(local.Start(b.Context(), time.Now()))
	c := client.New(local.Network())
	defer c.Close()
	keys, err := local.MemberKeys()
	must(err)
	for i, member := range g.Members {
		_, err := c.As(member.Name, keys[i]).SetMandate(b.Context(), exchange, protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit})
		must(err)
	}
	key, err := config.ReadKey(local.VenueKeyPath(exchange))
	must(err)
	venue, trades := c.As(exchange, key), make([]protocol.Obligation, rows)
	used := func() time.Duration {
		var usage syscall.Rusage
		must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}

	sent, before, today := 0, used(), protocol.DateOf(time.Now())
	for b.Loop() {
		for i := range trades {
			trades[i].Identity = protocol.Identity{TradeDate: today, Buyer: "ada", Seller: "bob", TradeID: strconv.Itoa(sent + i), Venue: exchange}
			trades[i].Terms = protocol.Terms{ISIN: plentiful, Quantity: 1000, Cash: 9_950_000}
		}
		_, err := venue.Submit(b.Context(), trades...)
		must(err)
		sent += rows
	}
	b.ReportMetric(float64((used()-before).Microseconds())/float64(sent), "µs/row")
}
