// Package idle lets time pass, for as long as a context lasts.
package idle

import (
	"context"
	"time"
)

// For waits until d has passed or ctx has ended, and returns ctx's error.
func For(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Beat waits until the time of day is next a multiple of the period, or ctx has ended, and returns ctx's error.
// Waking a process costs far more than most periodic tasks do, and those that wait here wake together.
func Beat(ctx context.Context, period time.Duration) error { return For(ctx, UntilBeat(period)) }

// UntilBeat returns how long [Beat] would wait.
func UntilBeat(period time.Duration) time.Duration {
	return period - time.Duration(time.Now().UnixNano())%period
}

// RestPeriod is how often a process that is at rest does what it otherwise does at each beat.
const RestPeriod = time.Second

// A Routine is a periodic task that is done less often at rest. The zero value is ready to use.
type Routine struct{ last time.Time }

// Due reports whether to do the task at this beat: always, unless resting, and then in the first beat of each RestPeriod.
func (r *Routine) Due(resting bool) bool {
	period := time.Now().Truncate(RestPeriod)
	due := !resting || !period.Equal(r.last)
	r.last = period
	return due
}
