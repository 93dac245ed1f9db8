package apiserver

import (
	"maps"
	"sync"
	"time"

	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
)

const (
	// A caller floods a write once floodCalls have asked for more than its share, over floodsAfter at least, and until nobody's has for floodLapses.
	// So one burst is no flood, and a flood outlasts being held.
	floodsAfter, floodLapses = 500 * time.Millisecond, 3 * time.Second
	floodCalls               = 3
	// A caller leaves a flood that goes on once it has kept to its share for lapsePerCaller for each caller in it, from floodLapses to flooderLapses.
	// Each member of a large league gets round to each of seven authorities only every few seconds. Beside a small league, one who calls so seldom is its victim.
	lapsePerCaller, flooderLapses = 25 * time.Millisecond, 10 * time.Second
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

// floods knows who is overloading a process, and with what. Each write is judged by itself.
//
// No amount of writing is a flood while there is room for it.
type floods struct {
	mu      sync.Mutex
	writing map[string]overuse // by procedure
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

func newFloods() *floods { return &floods{writing: map[string]overuse{}} }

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

// includes reports whether such a call is part of a flood.
func (f *floods) includes(caller, procedure string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	e := f.writing[procedure].of(caller, time.Now())
	return e.last.Sub(e.first) >= floodsAfter && e.calls >= floodCalls
}
