package replica

import (
	"context"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/steadyclock"
)

// watchClock logs each jump of the host's clock. It also keeps reading that clock, so that an idle node notices a short jump too.
func (s *Self) watchClock(ctx context.Context) error {
	var logged time.Duration
	for idle.Beat(ctx, 2*RetryInterval) == nil {
		jump := s.Clock.Jump()
		if jump != 0 && (jump-logged).Abs() > steadyclock.Tolerance {
			s.Log.Warn("the host's clock has jumped; this node goes on by its running time, and would take the host's time at a restart", "by", jump)
			logged = jump
		}
		if jump == 0 {
			logged = 0
		}
	}
	return nil
}

// untilCalm says how long to put off a burst of writing, so that it does not fall on a cut-off.
func (s *Self) untilCalm() time.Duration {
	cycle := time.Duration(s.Net().CycleMS) * time.Millisecond
	return s.untilClearOfCutoff(min(cycle/3, time.Second), min(cycle/8, time.Second))
}

// untilAfterRush is untilCalm for a checkpoint. Most are due in the last seconds before a cut-off, since that is when trades bunch up.
// After the cut-off the cores are needed for some seconds more, by the rows that missed it and by the cycle's outcomes.
func (s *Self) untilAfterRush() time.Duration {
	cycle := time.Duration(s.Net().CycleMS) * time.Millisecond
	return s.untilClearOfCutoff(max(min(cycle/3, time.Second), min(cycle/10, 12*time.Second)), max(min(cycle/8, 2*time.Second), min(cycle/15, 8*time.Second)))
}

// untilClearOfCutoff says how long it is until the end of a stretch of time about a cut-off, or 0 outside it.
func (s *Self) untilClearOfCutoff(before, after time.Duration) time.Duration {
	now := s.Now()
	// After a repair of the schedule, the cut-off of the last cycle that is due may lie days ahead. The opening of the next does not.
	opened := s.Net().Opened(s.Net().Due(now.Add(before)) + 1)
	return min(max(0, opened.Add(after).Sub(now)), before+after)
}
