package shards

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

const (
	// keptOutcomes bounds what is cached, at 80 bytes each. A list counts for listOverhead more. A cycle of
	// 30 million has nearly 2 million, and each call that spans more than fit has them fetched again.
	keptOutcomes, listOverhead = 1 << 23, 16
	// leastKeptOutcomes is the bound under the smallest rules. It has room for a few whole stretches.
	leastKeptOutcomes = 1 << 20
	// recentCycles is how many of the last settled cycles have their exceptions cached for statuses. A question about an
	// older one reads only the pages that it needs, so it is cheap and pushes nothing out of the cache.
	recentCycles = 4
)

// verdicts is what the council has decided, as any process of the authority sees it.
// A settled cycle's outcomes never change, so each stretch of them is fetched once.
type verdicts struct {
	process                   Process
	net                       func() *protocol.Network
	closedCycle, settledCycle atomic.Uint64
	// certifiedCycle is the last whose commit the authority has signed ahead of its outcomes.
	certifiedCycle atomic.Uint64
	// fetching lets one list be fetched at a time, however members ask.
	fetching chan struct{}
	// recalling does the same for archived lists, which may be slow or out of reach.
	recalling chan struct{}
	inLine    sync.Map // a channel with one place for each caller
	trails    trailCache

	mu     sync.Mutex
	lists  map[listKey]outcome.Outcomes
	oldest []listKey
	size   int
}

type listKey struct {
	cycle    uint64
	stretch  intake.Ref
	standing bool
}

func newVerdicts(process Process, net func() *protocol.Network) *verdicts {
	return &verdicts{process: process, net: net, fetching: make(chan struct{}, 1), recalling: make(chan struct{}, 1), lists: map[listKey]outcome.Outcomes{}}
}

// learn reports whether a cycle has settled. It has one caller at a time. A council
// process that has restarted may be behind what it said before.
func (v *verdicts) learn(closed, settled uint64) bool {
	v.closedCycle.Store(max(closed, v.closedCycle.Load()))
	return v.settledCycle.Swap(max(settled, v.settled())) < settled
}

func (v *verdicts) settled() uint64 { return v.settledCycle.Load() }

// awaitCertified waits for the outcomes of a cycle that the ledgers may have settled already.
func (v *verdicts) awaitCertified(ctx context.Context) error {
	cycle, giveUp := v.certifiedCycle.Load(), time.Now().Add(catchUpTimeout)
	for pause := time.Millisecond; v.settled() < cycle; pause += pause / 4 {
		if time.Now().After(giveUp) || idle.For(ctx, pause) != nil {
			return api.Error(protocol.NotReady)
		}
	}
	return nil
}

func (v *verdicts) cycles() (closed, settled uint64) {
	settled = v.settled()
	return max(v.closedCycle.Load(), settled), settled
}

// statuses says what had become, by a settled cycle, of some saved obligations which are all dated or all not. A caller has one place in the line for
// lists that must be fetched, so its questions about old cycles hold up others by one list at most.
func (v *verdicts) statuses(ctx context.Context, caller string, settled uint64, refs []intake.Ref, dated bool) ([]outcome.Status, error) {
	known, _ := v.inLine.LoadOrStore(v.net().FirmNamed(caller), make(chan struct{}, 1))
	place := known.(chan struct{})
	inTurn := func(fetch func() (outcome.Outcomes, error)) (outcome.Outcomes, error) {
		select {
		case place <- struct{}{}:
			defer func() { <-place }()
			return fetch()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if dated {
		return v.trails.follow(refs, settled, func(wanted func() []intake.Ref) (outcome.Outcomes, error) {
			return inTurn(func() (outcome.Outcomes, error) { return v.standing(ctx, settled, wanted) })
		})
	}
	return followCycles(refs, settled, func(cycle uint64, due []intake.Ref) (outcome.Outcomes, error) {
		if cycle+recentCycles <= settled {
			return amongRefs(due, intake.Ref.Page, outcome.MaxQueryPages, func(pages []intake.Ref) (outcome.Outcomes, error) {
				return inTurn(func() (outcome.Outcomes, error) {
					return v.uncached(ctx, outcome.Query{Cycle: cycle, Pages: pages})
				})
			})
		}
		return amongRefs(due, outcome.StretchOf, 1, func(stretches []intake.Ref) (outcome.Outcomes, error) {
			if list, ok := v.cached(listKey{cycle: cycle, stretch: stretches[0]}); ok {
				return list, nil
			}
			return inTurn(func() (outcome.Outcomes, error) { return v.outcomes(ctx, cycle, stretches[0]) })
		})
	})
}

// amongRefs returns the exceptions of some obligations, which it sorts. It loads the parts that they are in, so many at a time.
func amongRefs(refs []intake.Ref, partOf func(intake.Ref) intake.Ref, atOnce int, load func(parts []intake.Ref) (outcome.Outcomes, error)) (found outcome.Outcomes, _ error) {
	slices.SortFunc(refs, intake.Ref.Compare)
	for len(refs) > 0 {
		var parts []intake.Ref
		covered := 0
		for ; covered < len(refs); covered++ {
			part := partOf(refs[covered])
			if len(parts) > 0 && part == parts[len(parts)-1] {
				continue
			}
			if len(parts) == atOnce {
				break
			}
			parts = append(parts, part)
		}
		list, err := load(parts)
		if err != nil {
			return nil, err
		}
		for _, ref := range refs[:covered] {
			if status, exception := list.Find(ref); exception {
				found = append(found, outcome.Outcome{Ref: ref, Status: status})
			}
		}
		refs = refs[covered:]
	}
	return found, nil
}

// walkedCycles is through how many cycles an obligation is followed one by one. Late cycles can carry it through hundreds more.
const walkedCycles = 8

// A cycleLoader returns a settled cycle's word on some obligations.
type cycleLoader func(cycle uint64, due []intake.Ref) (outcome.Outcomes, error)

// among is given those obligations by their indexes in refs.
func (load cycleLoader) among(cycle uint64, refs []intake.Ref, due []int) (outcome.Outcomes, error) {
	if len(due) == 0 {
		return nil, nil
	}
	dueRefs := make([]intake.Ref, len(due))
	for j, i := range due {
		dueRefs[j] = refs[i]
	}
	return load(cycle, dueRefs)
}

// followCycles is [outcome.StatusOf] for many obligations at once. It loads each cycle's word on all those that are due, and holds one at a time:
// a call may ask about thousands of cycles, and two members can give each of them a million exceptions.
func followCycles(refs []intake.Ref, settled uint64, load cycleLoader) ([]outcome.Status, error) {
	statuses := make([]outcome.Status, len(refs))
	byFirstCycle := map[uint64][]int{}
	for i, ref := range refs {
		statuses[i].State = outcome.Pending
		byFirstCycle[ref.Cycle] = append(byFirstCycle[ref.Cycle], i)
	}
	firstCycles := slices.Sorted(maps.Keys(byFirstCycle))
	var due, lingering []int
	for cycle := uint64(0); len(due) > 0 || len(firstCycles) > 0; cycle++ {
		if len(due) == 0 || len(firstCycles) > 0 && firstCycles[0] == cycle {
			cycle = firstCycles[0]
			firstCycles = firstCycles[1:]
			due = append(due, byFirstCycle[cycle]...)
		}
		if cycle > settled {
			break
		}
		list, err := load.among(cycle, refs, due)
		if err != nil {
			return nil, err
		}
		var onward []int
		for _, i := range due {
			status, exception := list.Find(refs[i])
			if !exception {
				status = outcome.Status{State: outcome.Settled, Cycle: cycle}
			}
			statuses[i] = status
			switch {
			case status.Final():
			case cycle+1 < refs[i].Cycle+walkedCycles:
				onward = append(onward, i)
			default:
				lingering = append(lingering, i)
			}
		}
		due = onward
	}
	return statuses, load.search(refs, statuses, lingering, 1, settled)
}

// search brings up to date the statuses of some carried obligations, whose last word is in a range of cycles unless
// they have it already. Each is an exception in every cycle up to its end and in none after, so the range can be halved.
func (load cycleLoader) search(refs []intake.Ref, statuses []outcome.Status, carried []int, low, high uint64) error {
	if len(carried) == 0 || low > high {
		return nil
	}
	middle := low + (high-low)/2
	var due, earlier, later []int
	for _, i := range carried {
		if statuses[i].Cycle < middle {
			due = append(due, i)
		} else {
			later = append(later, i)
		}
	}
	list, err := load.among(middle, refs, due)
	if err != nil {
		return err
	}
	for _, i := range due {
		status, exception := list.Find(refs[i])
		if !exception {
			earlier = append(earlier, i)
			continue
		}
		statuses[i] = status
		if !status.Final() {
			later = append(later, i)
		}
	}
	if err := load.search(refs, statuses, earlier, low, middle-1); err != nil {
		return err
	}
	return load.search(refs, statuses, later, middle+1, high)
}

// inFetchingTurn runs a fetch when no other is under way. One that needs the archive folder gives up that turn, and waits for the other.
func (v *verdicts) inFetchingTurn(ctx context.Context, fetch func(mayRecall bool) (outcome.Outcomes, error)) (outcome.Outcomes, error) {
	select {
	case v.fetching <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	list, err := fetch(false)
	<-v.fetching
	if !errors.Is(err, replica.ErrArchived) {
		return list, err
	}
	select {
	case v.recalling <- struct{}{}:
		defer func() { <-v.recalling }()
		return fetch(true)
	case <-time.After(replica.ArchivePatience):
		return nil, replica.ErrArchiveAway
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// uncached answers a query about some pages.
func (v *verdicts) uncached(ctx context.Context, q outcome.Query) (outcome.Outcomes, error) {
	return v.inFetchingTurn(ctx, func(mayRecall bool) (outcome.Outcomes, error) {
		return v.process.Outcomes(q, mayRecall)
	})
}

// standing returns the last exceptions, up to a settled cycle, on the pages that are wanted when its turn comes.
func (v *verdicts) standing(ctx context.Context, cycle uint64, wanted func() []intake.Ref) (outcome.Outcomes, error) {
	return v.inFetchingTurn(ctx, func(mayRecall bool) (outcome.Outcomes, error) {
		pages := wanted()
		if len(pages) == 0 {
			return nil, nil
		}
		return v.process.Outcomes(outcome.Query{Cycle: cycle, Pages: pages, Standing: true}, mayRecall)
	})
}

// outcomes returns the exceptions of a settled cycle in an obligation's stretch, or else in the shard's next stretch that has any.
func (v *verdicts) outcomes(ctx context.Context, cycle uint64, from intake.Ref) (outcome.Outcomes, error) {
	return v.stretch(ctx, listKey{cycle: cycle, stretch: outcome.StretchOf(from)})
}

// unsettled is outcomes for the obligations that a settled cycle left carried or waiting.
func (v *verdicts) unsettled(ctx context.Context, cycle uint64, from intake.Ref) (outcome.Outcomes, error) {
	return v.stretch(ctx, listKey{cycle: cycle, stretch: outcome.StretchOf(from), standing: true})
}

func (v *verdicts) stretch(ctx context.Context, key listKey) (outcome.Outcomes, error) {
	if list, ok := v.cached(key); ok {
		return list, nil
	}
	return v.inFetchingTurn(ctx, func(mayRecall bool) (outcome.Outcomes, error) {
		if list, ok := v.cached(key); ok {
			return list, nil
		}
		list, err := v.process.Outcomes(outcome.Query{Cycle: key.cycle, From: key.stretch, Standing: key.standing}, mayRecall)
		if err != nil {
			return nil, err
		}
		if len(list) > 0 {
			list = v.keep(listKey{cycle: key.cycle, stretch: outcome.StretchOf(list[0].Ref), standing: key.standing}, list)
		}
		return v.keep(key, list), nil
	})
}

// capacity returns how many exceptions are cached. That is the common half of as many cycles as can have obligations carried, so that the rules decide how large a host must be.
func (v *verdicts) capacity() int {
	net := v.net()
	book := min(int64(net.CarryCycles)+2, keptOutcomes) * net.ObligationTotal / 2
	return int(min(max(book, leastKeptOutcomes), keptOutcomes))
}

// keep caches a list, unless it is there already, and returns the one that is cached.
func (v *verdicts) keep(key listKey, list outcome.Outcomes) outcome.Outcomes {
	v.mu.Lock()
	defer v.mu.Unlock()
	if kept, ok := v.lists[key]; ok {
		return kept
	}
	v.size += len(list) + listOverhead
	for capacity := v.capacity(); v.size > capacity && len(v.oldest) > 0; {
		v.size -= len(v.lists[v.oldest[0]]) + listOverhead
		delete(v.lists, v.oldest[0])
		v.oldest = v.oldest[1:]
	}
	v.lists[key] = list
	v.oldest = append(v.oldest, key)
	return list
}

func (v *verdicts) cached(key listKey) (outcome.Outcomes, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	list, ok := v.lists[key]
	return list, ok
}
