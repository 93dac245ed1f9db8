//go:build long

package hostile

import (
	"context"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

// The SDK sends a row again after each cut-off, until it has a place.
func TestEachDatedTradeGetsThePlaceOfOneThatHasSettled(t *testing.T) {
	t.Parallel()
	c := startWith(t, func(g *protocol.Genesis) { g.CycleMS, g.DatedLimit, g.Shards = 1000, 1, 1 })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for i := range 2 {
		o := c.trade(ada, bob, i)
		o.LastDay = o.TradeDate.AddDays(4)
		if answer := must(c.as(ada).Submit(ctx, c.signTrade(o, ada, bob)))[0]; !answer.Saved() {
			t.Fatalf("trade %d got %+v", i, answer)
		}
	}
}
