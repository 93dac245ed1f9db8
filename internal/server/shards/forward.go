package shards

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

// forwardTimeout ends a call that a worker sits on, whatever the member's own timeout.
const forwardTimeout = 30 * time.Second

// batcher returns the batcher from which this process answers for a shard, or an error for the caller.
func (set *Set) batcher(shard int) (*batcher, error) {
	if shard < 0 || shard >= len(set.batchers) {
		return nil, api.Error(protocol.Malformed)
	}
	if d := set.batchers[shard]; d != nil && set.process.Trusted() && d.serving() {
		return d, nil
	}
	return nil, api.Error(protocol.NotReady)
}

// fromWorker turns a worker's error into one for the member.
func fromWorker(err error) error {
	if err == nil {
		return nil
	}
	if wait := api.RetryAfter(err); wait > 0 {
		return api.RetryLater(wait)
	}
	if api.IsArchiveAway(err) {
		return api.ArchiveAway()
	}
	if reason := api.ReasonOf(err); reason != protocol.OK {
		return api.Error(reason)
	}
	return api.Error(protocol.NotReady)
}

// A split is the rows of one call, by the process that is to take them.
type split struct {
	here  []int
	away  map[*connect.Client][]int
	shard []int // of each row
}

// split divides rows, given the shard of each.
func (set *Set) split(shards []int) (split, error) {
	s := split{shard: shards, here: make([]int, 0, len(shards))}
	looked, workers := make([]bool, len(set.batchers)), make([]*connect.Client, len(set.batchers))
	for row, shard := range s.shard {
		if !looked[shard] {
			_, err := set.batcher(shard)
			looked[shard] = true
			if err != nil {
				workers[shard] = set.process.Elsewhere(shard)
				if workers[shard] == nil {
					return s, err
				}
			}
		}
		if worker := workers[shard]; worker == nil {
			s.here = append(s.here, row)
		} else if s.away == nil {
			s.away = map[*connect.Client][]int{worker: {row}}
		} else {
			s.away[worker] = append(s.away[worker], row)
		}
	}
	return s, nil
}

// forward starts a call to each worker. Call returns what is to be done with the response,
// and wait does that once all have come.
func (s split) forward(ctx context.Context, call func(context.Context, rpc.ClearingServiceClient, []int) (merge func(), err error)) (wait func() error) {
	if len(s.away) == 0 {
		return func() error { return nil }
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	calls, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	var merges []func()
	for worker, rows := range s.away {
		calls.Go(func() error {
			merge, err := call(ctx, rpc.NewClearingServiceClient(worker), rows)
			mu.Lock()
			defer mu.Unlock()
			merges = append(merges, merge)
			return err
		})
	}
	return func() error {
		defer cancel()
		if err := calls.Wait(); err != nil {
			return fromWorker(err)
		}
		for _, merge := range merges {
			merge()
		}
		return nil
	}
}

// pick returns the items at the given rows, which rise.
func pick[T any](items []T, rows []int) []T {
	if len(rows) == len(items) {
		return items
	}
	picked := make([]T, len(rows))
	for i, row := range rows {
		picked[i] = items[row]
	}
	return picked
}
