package authority

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

const (
	// countLife is how long a count goes on, or its sums are kept, after its member last asked for it.
	countLife = 15 * time.Second
	// countsPerMember is how many may be under way for one member.
	countsPerMember = 16
	// allCountsBytes bounds the memory of them all. The member that has the most then loses its oldest.
	allCountsBytes = 256 << 20
	// countOverhead is what one takes besides its sums.
	countOverhead = 64 << 10
)

// A countKey is all that the sums of a count follow from.
type countKey struct {
	member        protocol.Member
	point         api.Point
	configVersion uint32
}

// A count adds up one member's sums from all the shards. If they have not kept those, that may take longer than a call may, so it outlives the calls that ask for it.
type count struct {
	pages, obligations atomic.Uint64
	expiry             *time.Timer

	done chan struct{} // The fields below do not change once this is closed.
	sums *council.Funding
	err  error
}

// counts has those that are under way, and those that have lately been asked for.
type counts struct {
	sums   sumsCall
	page   func(context.Context, shards.UnsettledRequest) (shards.UnsettledPage, error)
	memory *eviction.Pool

	mu      sync.Mutex
	byKey   map[countKey]*count
	running map[protocol.Member]int
}

// A sumsCall asks a shard for a member's sums. It fails with [shards.ErrNotHeld] if the shard's pages must be added up instead.
type sumsCall func(context.Context, shards.UnsettledRequest) (feed.Sums, error)

func newCounts(sums sumsCall, page func(context.Context, shards.UnsettledRequest) (shards.UnsettledPage, error)) *counts {
	return &counts{sums: sums, page: page, memory: eviction.NewPool(allCountsBytes), byKey: map[countKey]*count{}, running: map[protocol.Member]int{}}
}

// of returns a member's count at a point, which it begins if need be. It returns nil if the member has too many under way.
// A new count ends with the context, if not before.
func (all *counts) of(ctx context.Context, net *protocol.Network, member protocol.Member, point api.Point) *count {
	all.mu.Lock()
	defer all.mu.Unlock()
	key := countKey{member: member, point: point, configVersion: net.ConfigVersion}
	if c := all.byKey[key]; c != nil {
		c.expiry.Reset(countLife)
		return c
	}
	if all.running[member] == countsPerMember {
		return nil
	}
	ctx, end := context.WithCancel(ctx)
	c := &count{expiry: time.AfterFunc(countLife, end), done: make(chan struct{}), sums: council.NewFunding(net, member, point.At(api.CycleMark))}
	all.byKey[key] = c
	all.running[member]++
	go func() {
		defer end()
		place := &eviction.Place{Evict: end}
		defer all.memory.Leave(place)
		c.err = all.run(ctx, net, key, c, place)
		all.mu.Lock()
		all.running[member]--
		all.mu.Unlock()
		close(c.done)
		if c.err == nil {
			<-ctx.Done()
		}
		all.mu.Lock()
		defer all.mu.Unlock()
		c.expiry.Stop()
		delete(all.byKey, key)
	}()
	return c
}

func (all *counts) run(ctx context.Context, net *protocol.Network, key countKey, c *count, place *eviction.Place) error {
	name, settled := net.MemberName(key.member), key.point.At(api.CycleMark)
	all.memory.Join(place, name, countOverhead)
	var mu sync.Mutex
	// add has more of the sums counted, and notes the progress.
	add := func(obligations uint64, count func() (known bool)) error {
		mu.Lock()
		defer mu.Unlock()
		if !count() {
			return api.Error(protocol.NotReady) // The shard is a configuration version ahead.
		}
		c.pages.Add(1)
		c.obligations.Add(obligations)
		all.memory.Join(place, name, countOverhead+c.sums.Size())
		return nil
	}
	readers, reading := errgroup.WithContext(ctx)
	readers.SetLimit(pagesPerCaller)
	for shard := range net.Shards {
		readers.Go(func() error {
			q := shards.UnsettledRequest{Caller: name, Member: key.member, Shard: shard, From: feed.Cursor{Cycle: settled}, Batch: key.point.At(api.BatchMark(shard))}
			err := all.addSums(reading, q, net.ConfigVersion, c.sums, add)
			if errors.Is(err, shards.ErrNotHeld) {
				return all.addPages(reading, q, c.sums, add)
			}
			return err
		})
	}
	if err := readers.Wait(); err == nil || ctx.Err() == nil {
		return err
	}
	return api.Error(protocol.RetryLater)
}

// An adder runs count while nothing else changes the sums, and notes that so many more obligations have been read.
type adder func(obligations uint64, count func() (known bool)) error

func (all *counts) addSums(ctx context.Context, q shards.UnsettledRequest, configVersion uint32, into *council.Funding, add adder) error {
	q.Sums = true
	q.ConfigVersion = configVersion
	for visited := uint64(0); ctx.Err() == nil; {
		sums, err := all.sums(ctx, q)
		if err != nil {
			return err
		}
		if sums.Encoded != nil {
			return add(0, func() bool {
				_, err := into.Merge(sums.Encoded)
				return err == nil
			})
		}
		if err := add(max(sums.Visited, visited)-visited, func() bool { return true }); err != nil {
			return err
		}
		visited = max(sums.Visited, visited)
	}
	return ctx.Err()
}

func (all *counts) addPages(ctx context.Context, q shards.UnsettledRequest, into *council.Funding, add adder) error {
	for settled := q.From.Cycle; q.From.Cycle == settled && ctx.Err() == nil; {
		page, err := all.page(ctx, q)
		if err != nil {
			return err
		}
		if err := add(uint64(len(page.Obligations)), func() bool {
			return !slices.ContainsFunc(page.Obligations, func(u council.Unsettled) bool { return into.Add(&u) == 0 })
		}); err != nil {
			return err
		}
		q.From = page.Next
	}
	return ctx.Err()
}
