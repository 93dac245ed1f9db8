package deploy

import (
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

func TestTheDefaultShardsFollowTheTotalAndTheCycle(t *testing.T) {
	for _, c := range []struct {
		total  int64
		cycle  time.Duration
		shards int
	}{
		{total: protocol.DefaultGenesis("").ObligationTotal, cycle: 5 * time.Minute, shards: 1},
		{total: 30_000_000, cycle: 5 * time.Minute, shards: 8},
		{total: 30_000_001, cycle: time.Hour, shards: 16},
		{total: 600_000, cycle: 2 * time.Second, shards: 4},
		{total: protocol.MaxObligationLimit, cycle: 0, shards: mostShardsUnasked},
	} {
		if got := ShardsFor(c.total, c.cycle); got != c.shards {
			t.Errorf("%d obligations in %v get %d shards, not %d", c.total, c.cycle, got, c.shards)
		}
	}
}
