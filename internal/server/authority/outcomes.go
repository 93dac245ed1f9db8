package authority

import (
	"errors"
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/server/shards"
)

var errUnsettled = errors.New("that cycle has not settled here")

// Outcomes implements [shards.Process]. It reads the council's records.
func (a *authority) Outcomes(cycle uint64, shard int) (council.Outcomes, error) {
	var settled uint64
	a.council.View(func(c *council.Council) { settled = c.Settled() })
	if cycle > settled {
		return nil, errUnsettled
	}
	return council.OutcomesIn(a.council.History(), cycle, shard), nil
}

// serveOutcomes gives a worker one page of a list of outcomes.
func (a *authority) serveOutcomes(request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	cycle := r.Uint()
	shard := int(r.UpTo(uint64(a.node.Net().Shards - 1)))
	from := int(r.UpTo(math.MaxInt32))
	if err := r.Done(); err != nil {
		return nil, err
	}
	list, err := a.Outcomes(cycle, shard)
	list = list[min(from, len(list)):]
	return list[:min(shards.OutcomesPerCall, len(list))].Append(nil), err
}
