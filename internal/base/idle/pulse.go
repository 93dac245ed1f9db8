package idle

import (
	"context"
	"slices"
	"time"
)

// slack is how many times its usual lateness a pulse leaves between its beats.
const slack = 10

// stretches are the periods of a pulse that has slowed. Each divides [RestPeriod], so that pulses still wake together.
var stretches = [...]time.Duration{RestPeriod / 5, RestPeriod / 2, RestPeriod}

// A Pulse paces housekeeping: heartbeats, and whatever is repeated in case it was lost.
//
// A host that is short of processor time answers late, and to repeat more for that reason would make it later still.
// So a pulse slows in proportion to how late its own beats wake, as far as the pace of rest. Nothing that a peer
// says or withholds can slow it, and nor does a single pause. The zero value is ready to use.
type Pulse struct {
	late  [5]time.Duration // of the last beats
	beats int
}

// Beat is like the function [Beat], but waits longer while the process is short of processor time.
func (p *Pulse) Beat(ctx context.Context, period time.Duration) error {
	wait := UntilBeat(p.stretch(period))
	due := time.Now().Add(wait)
	err := For(ctx, wait)
	p.woke(time.Since(due))
	return err
}

func (p *Pulse) woke(late time.Duration) {
	p.late[p.beats%len(p.late)] = late
	p.beats++
}

func (p *Pulse) stretch(period time.Duration) time.Duration {
	late := p.late
	slices.Sort(late[:])
	for _, longer := range stretches {
		if period < slack*late[len(late)/2] {
			period = max(period, longer)
		}
	}
	return period
}
