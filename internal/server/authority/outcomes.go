package authority

import (
	"errors"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
)

var errUnsettled = errors.New("that cycle has not settled here")

// Outcomes implements [shards.Process]. It reads the council's records.
func (a *authority) Outcomes(q council.OutcomeQuery) (council.Outcomes, error) {
	var settled uint64
	a.council.View(func(c *council.Council) { settled = c.Settled() })
	if q.Cycle > settled {
		return nil, errUnsettled
	}
	return q.Answer(a.council.History()), nil
}

// serveOutcomes answers a worker's query.
func (a *authority) serveOutcomes(request []byte) ([]byte, error) {
	q, err := wire.Parse(request, council.ReadOutcomeQuery)
	if err != nil {
		return nil, err
	}
	list, err := a.Outcomes(q)
	return list.Append(nil), err
}
