package authority

import (
	"sync"
	"time"

	"korvane.example/korvane/protocol"
)

const (
	// creditBytes is several times what an honest authority's gate lets it have under way.
	creditBytes = 64 << 20
	// leastCredit is still more than the gate of one of its workers does.
	leastCredit = 16 << 20
	// batchOverhead is what a batch costs beyond its length.
	batchOverhead = 1 << 10
	// forgiveAfter frees the credit of batches that an honest origin dropped in a crash.
	// A liar can therefore waste 1.5 GB a day, which is less than a day's obligations.
	forgiveAfter = time.Hour
)

// A credit bounds the batches that one origin can have us store and never have ordered.
type credit struct {
	limit   int
	ordered func(shard int, batch protocol.Hash) bool

	mu    sync.Mutex
	owed  int
	debts map[protocol.Hash]debt
}

type debt struct {
	shard, bytes int
	since        time.Time
}

// newCredit is for a process that runs so large a part of the shards. An authority's
// processes divide the credit, so that more workers do not mean more waste.
func newCredit(part float64, ordered func(shard int, batch protocol.Hash) bool) *credit {
	return &credit{limit: max(int(part*creditBytes), leastCredit), ordered: ordered, debts: map[protocol.Hash]debt{}}
}

// take reports whether a batch may be stored.
func (c *credit) take(shard int, batch protocol.Hash, bytes int, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, stored := c.debts[batch]; stored {
		return true
	}
	d := debt{shard, bytes + batchOverhead, now}
	if c.owed+d.bytes > c.limit {
		return false
	}
	c.debts[batch], c.owed = d, c.owed+d.bytes
	return true
}

// review looks at a few debts at random, and cancels those that are ordered or forgiven.
// Called once for each batch, it keeps up, and costs next to nothing until credit runs short.
func (c *credit) review(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	looks := 2
	if c.owed > c.limit/2 {
		looks = 64
	}
	for batch, d := range c.debts {
		if now.Sub(d.since) > forgiveAfter || c.ordered(d.shard, batch) {
			delete(c.debts, batch)
			c.owed -= d.bytes
		}
		if looks--; looks == 0 {
			return
		}
	}
}
