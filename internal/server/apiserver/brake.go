package apiserver

import (
	"maps"
	"sync"
	"time"
)

const (
	// slowCycles is how many cycles in a row must take longer to settle than they lasted. An outage makes only one do so.
	slowCycles = 3
	// tolerance is how late finality may be even so. Short cycles are often slow for a spell, and then catch up by themselves.
	tolerance = 15 * time.Second
	// brakedPart is the part of settlement's pace that intake then has. The rest clears the backlog.
	brakedPart = 0.75
	// lightPart is how much of that rate again the light callers have together, for going ahead. Their further rows wait like any others.
	lightPart = 1.0 / 6
	// leastRate is the rows a second that each process always lets in.
	leastRate = 500
	// maxHold is the longest that a call's rows are held.
	maxHold = time.Minute
)

// A schedule says when cycles open and close.
type schedule interface {
	Due(now time.Time) uint64
	Opened(cycle uint64) time.Time
	Cutoff(cycle uint64) time.Time
}

// A brake slows intake while cycles take longer to settle than they last, until settlement has caught up.
//
// Its rows are obligations, so a shaped trade counts for each of its parts.
// It delays no answer. It keeps the window closed until the rows that have come are paid for at
// its rate, and so the fair queue shares that rate as it does any other. Light callers still go ahead, each once its last rows are paid for. It lets go if commits stop coming, since
// that is an outage, which fewer rows would not shorten.
type brake struct {
	schedule func() schedule
	now      func() time.Time

	mu        sync.Mutex
	rows      map[uint64]int // that this process has had ordered, by the cycle that was open
	last      uint64         // the last cycle that is settled
	settledAt time.Time
	slow      int // cycles in a row
	// released is nil unless it is on. It is closed at lapses, if not before.
	released chan struct{}
	lapses   *time.Timer
	slowest  time.Duration // of the cycles since it last was off
	rate     float64
	// These are for the calls that have waited their turn, and for those that went ahead.
	paidUntil, aheadPaidUntil time.Time
}

// settled takes the last cycle that is settled.
func (b *brake) settled(cycle uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if cycle <= b.last {
		return
	}
	schedule, now := b.schedule(), b.now()
	first := b.last + 1
	took := min(now.Sub(b.settledAt), now.Sub(schedule.Cutoff(first)))
	rows := 0
	maps.DeleteFunc(b.rows, func(of uint64, count int) bool {
		if of <= cycle {
			rows += count
		}
		return of <= cycle
	})
	b.last = cycle
	b.settledAt = now
	b.slow++
	if took <= schedule.Cutoff(cycle).Sub(schedule.Opened(first)) {
		b.slow = 0
	}
	switch {
	case schedule.Due(now) <= cycle || now.Sub(schedule.Cutoff(cycle)) < tolerance/2:
		b.release()
	case b.released != nil || b.slow >= slowCycles && now.Sub(schedule.Cutoff(cycle)) > tolerance:
		b.apply(rows, max(took, time.Millisecond))
	}
}

// apply needs b.mu.
func (b *brake) apply(rows int, took time.Duration) {
	if b.released == nil {
		b.released = make(chan struct{})
		b.lapses = time.AfterFunc(time.Hour, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.release()
		})
	}
	b.rate = max(brakedPart*float64(rows)/took.Seconds(), leastRate)
	b.slowest = max(b.slowest, took)
	b.lapses.Reset(slowCycles * b.slowest)
}

// release needs b.mu.
func (b *brake) release() {
	if b.released != nil {
		close(b.released)
		b.lapses.Stop()
	}
	b.released = nil
	b.slow = 0
	b.slowest = 0
	b.paidUntil = time.Time{}
	b.aheadPaidUntil = time.Time{}
}

// limit returns the rows a second that it lets in, or 0 if it is off.
func (b *brake) limit() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.released == nil {
		return 0
	}
	return b.rate
}

// pay counts a call's rows that were ordered. If they are to be held, it returns a function that waits so long.
// Calls that went ahead have a rate of their own. They do not wait for the window, so they could keep it closed for good.
func (b *brake) pay(c *queuedCall, rows int) (hold func()) {
	if b == nil || rows == 0 {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.now()
	b.rows[b.schedule().Due(now)+1] += rows
	if b.released == nil {
		return nil
	}
	paidUntil, rate := &b.paidUntil, b.rate
	if c.wentAhead {
		paidUntil = &b.aheadPaidUntil
		rate *= lightPart
	}
	wait := min(max(paidUntil.Sub(now), 0)+time.Duration(float64(rows)/rate*float64(time.Second)), maxHold)
	*paidUntil = now.Add(wait)
	released := b.released
	return func() {
		select {
		case <-time.After(wait):
		case <-released:
		}
	}
}
