package deploy

import "time"

const (
	// shardRate is how many rows a second a shard is counted on for. Its thread can take eight times as many from venues, but far fewer sides.
	shardRate = 125_000
	// rushOf is the time in which a whole cycle's rows would come at the rate of a rush, when a third of them come in its last ten seconds.
	rushOf = 30 * time.Second
	// mostShardsUnasked keeps a total that was meant as no limit from dividing every member's limits too finely.
	mostShardsUnasked = 32
)

// ShardsFor returns the power of two of shards that can take the rush of a cycle with so many obligations. See journal/116-a-long-day.md.
func ShardsFor(obligations int64, cycle time.Duration) int {
	shards := 1
	for each := shardRate * min(cycle, rushOf).Milliseconds() / 1000; int64(shards)*each < obligations && shards < mostShardsUnasked; {
		shards *= 2
	}
	return shards
}
