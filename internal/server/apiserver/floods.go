package apiserver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/idle"
)

const (
	// A caller floods a write once floodCalls have asked for more than its share, over floodsAfter at least, and until nobody's has for floodLapses.
	// So one burst is no flood, and a flood outlasts being held.
	floodsAfter, floodLapses = 500 * time.Millisecond, 3 * time.Second
	floodCalls               = 3
	// A caller leaves a flood that goes on once it has kept to its share for lapsePerCaller for each caller in it, from floodLapses to flooderLapses.
	// Each member of a large league gets round to each of seven authorities only every few seconds. Beside a small league, one who calls so seldom is its victim.
	lapsePerCaller, flooderLapses = 25 * time.Millisecond, 10 * time.Second
	// Reads are a flood if, in the second or two before a cut-off, they took more than this part of the cores.
	busyPart = 8
	// callTime is about what a call takes outside the processor's turns, for TLS, HTTP and its auth token.
	callTime = 200 * time.Microsecond
)

// writes reports whether a procedure brings members' rows, for which a cut-off is a deadline.
func writes(procedure string) bool {
	switch procedure {
	case korvanev1connect.ClearingServiceSubmitProcedure, korvanev1connect.ClearingServiceReserveProcedure,
		korvanev1connect.MandateServiceSubmitMandatesProcedure, korvanev1connect.SealServiceSubmitSealProcedure, korvanev1connect.LedgerServicePlaceOrdersProcedure:
		return true
	}
	return false
}

// floods knows who is overloading a process, and with what. Each write is judged by itself, and all reads together.
//
// No amount of writing is a flood while there is room for it.
type floods struct {
	cores int

	mu      sync.Mutex
	writing map[string]overuse // by procedure
	// reading is the time that each caller's reads have taken since the last watch began.
	reading map[string]time.Duration
	// heavy is how much of that makes a caller part of a flood. It is zero if there is none.
	heavy time.Duration
}

// An overuse is the excesses of one write, since it last had none for floodLapses.
type overuse struct {
	excesses    map[string]excess // There are only so many members.
	last, swept time.Time
}

// of returns a caller's excess, which is zero if it has lapsed.
func (o overuse) of(caller string, now time.Time) excess {
	e, lapse := o.excesses[caller], min(max(time.Duration(len(o.excesses))*lapsePerCaller, floodLapses), flooderLapses)
	if now.Sub(e.last) >= lapse || now.Sub(o.last) >= floodLapses {
		return excess{}
	}
	return e
}

// An excess is a run of calls that asked for more than their caller's share.
type excess struct {
	first, last time.Time
	calls       int
}

func newFloods(cores int) *floods {
	return &floods{cores: cores, writing: map[string]overuse{}, reading: map[string]time.Duration{}}
}

// exceeded notes that a call was refused or kept waiting, and took its caller past its share.
func (f *floods) exceeded(caller, procedure string) {
	if !writes(procedure) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	o, now := f.writing[procedure], time.Now()
	if now.Sub(o.last) >= floodLapses {
		o.excesses = map[string]excess{}
	}
	if now.Sub(o.swept) >= time.Second {
		maps.DeleteFunc(o.excesses, func(_ string, e excess) bool { return now.Sub(e.last) >= flooderLapses })
		o.swept = now
	}
	e := o.of(caller, now)
	if e.calls == 0 {
		e.first = now
	}
	e.last = now
	e.calls++
	o.excesses[caller] = e
	o.last = now
	f.writing[procedure] = o
}

func (f *floods) read(caller string, took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reading[caller] += took
}

// watchReaders waits so long. If reads flood the process meanwhile, the flood is of the heaviest
// readers who make up half of it, and of whoever comes to half as much as one of them.
func (f *floods) watchReaders(ctx context.Context, wait time.Duration) {
	f.mu.Lock()
	clear(f.reading)
	f.heavy = 0
	f.mu.Unlock()
	began := time.Now()
	idle.For(ctx, wait)

	f.mu.Lock()
	defer f.mu.Unlock()
	var all, lighter time.Duration
	for _, took := range f.reading {
		all += took
	}
	if busyPart*all <= time.Since(began)*time.Duration(f.cores) {
		return
	}
	all -= f.reading[""] // Work that is done for all callers at once is no measure of any.
	delete(f.reading, "")
	for _, took := range slices.Sorted(maps.Values(f.reading)) {
		lighter += took
		if 2*lighter > all {
			f.heavy = took / 2
			return
		}
	}
}

// includes reports whether such a call is part of a flood.
func (f *floods) includes(caller, procedure string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !writes(procedure) {
		return f.heavy > 0 && f.reading[caller] >= f.heavy
	}
	e := f.writing[procedure].of(caller, time.Now())
	return e.last.Sub(e.first) >= floodsAfter && e.calls >= floodCalls
}
