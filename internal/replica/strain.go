package replica

import (
	"slices"
	"time"
)

// A busy node is late with everything, and must not be taken for one that has stopped. So how long something may stand still
// before it counts as away depends on how late it has lately been, when it did move. Nothing that is on time earns any patience.

const (
	// LongestPatience is after how long anything counts as away, however busy it was.
	LongestPatience = 10 * time.Second
	// patienceTimes is how many times its lateness something may be late once more.
	patienceTimes = 10
	// lateSteps is how many steps must have been so late. One or two are a pause or a failed proposer, and not load.
	lateSteps = 3

	// A strain of the node's own timers is soon forgotten, since it excuses silence, and so would hide a kill.
	timersMemory   = 3 * time.Second
	progressMemory = 2 * LongestPatience
)

// A strain has the steps of something that were late enough to earn patience, oldest first.
type strain []lateStep

type lateStep struct {
	ended time.Time
	earns time.Duration
}

// note takes a step that has ended now, and that a beat would have seen end if it had been in time.
func (s *strain) note(now time.Time, took time.Duration) {
	for len(*s) > 0 && now.Sub((*s)[0].ended) > progressMemory {
		*s = (*s)[1:]
	}
	late := min(took, LongestPatience) - RetryInterval
	if earns := min(PulsePeriod+patienceTimes*late, LongestPatience); earns > ShortestOutage {
		*s = append(*s, lateStep{ended: now, earns: earns})
	}
}

// patience returns for how long the next step may take, by those of some time until now.
func (s strain) patience(now time.Time, memory time.Duration) time.Duration {
	var earned []time.Duration
	for _, step := range s {
		if now.Sub(step.ended) <= memory {
			earned = append(earned, step.earns)
		}
	}
	if len(earned) < lateSteps {
		return ShortestOutage
	}
	slices.Sort(earned)
	return earned[len(earned)-lateSteps]
}
