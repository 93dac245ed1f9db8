package shards

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
)

const (
	// keptOutcomes bounds what is cached, at 64 bytes each. A list counts for listOverhead more. A cycle of
	// 30 million has nearly 2 million, and each call that spans more cycles than fit has them fetched again.
	keptOutcomes, listOverhead = 1 << 23, 16
)

// verdicts is what the council has decided, as any process of the authority sees it.
// A settled cycle's outcomes never change, so each list is fetched once.
type verdicts struct {
	process                   Process
	closedCycle, settledCycle atomic.Uint64
	// fetching lets one list be fetched at a time, however members ask.
	fetching chan struct{}
	inLine   sync.Map // a channel with one place for each caller

	mu     sync.Mutex
	lists  map[listKey]council.Outcomes
	oldest []listKey
	size   int
}

type listKey struct {
	cycle uint64
	shard int
}

func newVerdicts(process Process) *verdicts {
	return &verdicts{process: process, fetching: make(chan struct{}, 1), lists: map[listKey]council.Outcomes{}}
}

// learn reports whether a cycle has settled. It has one caller at a time. A council
// process that has restarted may be behind what it said before.
func (v *verdicts) learn(closed, settled uint64) bool {
	v.closedCycle.Store(max(closed, v.closedCycle.Load()))
	return v.settledCycle.Swap(max(settled, v.settled())) < settled
}

func (v *verdicts) settled() uint64 { return v.settledCycle.Load() }

func (v *verdicts) cycles() (closed, settled uint64) {
	settled = v.settled()
	return max(v.closedCycle.Load(), settled), settled
}

// statuses says what became of some saved obligations of one shard. A caller has one place in the line
// for lists that must be fetched, so its questions about old cycles hold up others by one list at most.
func (v *verdicts) statuses(ctx context.Context, caller string, shard int, refs []intake.Ref) ([]council.Status, error) {
	return followCycles(refs, v.settled(), func(cycle uint64) (council.Outcomes, error) {
		if list, ok := v.cached(listKey{cycle: cycle, shard: shard}); ok {
			return list, nil
		}
		known, _ := v.inLine.LoadOrStore(caller, make(chan struct{}, 1))
		place := known.(chan struct{})
		select {
		case place <- struct{}{}:
			defer func() { <-place }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		return v.outcomes(ctx, cycle, shard)
	})
}

// followCycles is [council.StatusOf] for many obligations at once. It loads each cycle's list once, and holds one at a time:
// a call may ask about thousands of cycles, and two members can give each of them a million exceptions.
func followCycles(refs []intake.Ref, settled uint64, load func(cycle uint64) (council.Outcomes, error)) ([]council.Status, error) {
	statuses := make([]council.Status, len(refs))
	byFirstCycle := map[uint64][]int{}
	for i, ref := range refs {
		statuses[i].State = council.Pending
		byFirstCycle[ref.Cycle] = append(byFirstCycle[ref.Cycle], i)
	}
	firstCycles := slices.Sorted(maps.Keys(byFirstCycle))
	var due []int
	for cycle := uint64(0); len(due) > 0 || len(firstCycles) > 0; cycle++ {
		if len(due) == 0 || len(firstCycles) > 0 && firstCycles[0] == cycle {
			cycle = firstCycles[0]
			firstCycles = firstCycles[1:]
			due = append(due, byFirstCycle[cycle]...)
		}
		if cycle > settled {
			break
		}
		list, err := load(cycle)
		if err != nil {
			return nil, err
		}
		for _, i := range due {
			status, exception := list.Find(refs[i])
			if !exception {
				status = council.Status{State: council.Settled, Cycle: cycle}
			}
			statuses[i] = status
		}
		due = slices.DeleteFunc(due, func(i int) bool { return statuses[i].State >= council.Settled })
	}
	return statuses, nil
}

// outcomes returns the exceptions of a settled cycle, for one shard.
func (v *verdicts) outcomes(ctx context.Context, cycle uint64, shard int) (council.Outcomes, error) {
	key := listKey{cycle: cycle, shard: shard}
	if list, ok := v.cached(key); ok {
		return list, nil
	}
	select {
	case v.fetching <- struct{}{}:
		defer func() { <-v.fetching }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if list, ok := v.cached(key); ok {
		return list, nil
	}
	list, err := v.process.Outcomes(cycle, shard)
	if err != nil {
		return nil, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.size += len(list) + listOverhead
	for v.size > keptOutcomes && len(v.oldest) > 0 {
		v.size -= len(v.lists[v.oldest[0]]) + listOverhead
		delete(v.lists, v.oldest[0])
		v.oldest = v.oldest[1:]
	}
	v.lists[key] = list
	v.oldest = append(v.oldest, key)
	return list, nil
}

func (v *verdicts) cached(key listKey) (council.Outcomes, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	list, ok := v.lists[key]
	return list, ok
}

// OutcomesPerCall keeps a council process's reply on [replica.TopicOutcomes] to some megabytes.
const OutcomesPerCall = 1 << 19
