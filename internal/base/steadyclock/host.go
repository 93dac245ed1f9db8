package steadyclock

import "time"

var processStart = time.Now()

// Host reads this host's clocks.
func Host() Reading {
	// The process may be paused between its readings of two clocks, and that must not look like a jump.
	const maxSpread = time.Millisecond
	for {
		before := time.Now()
		running := runningTime()
		after := time.Now()
		if after.Sub(before) <= maxSpread && after.Round(0).Sub(before.Round(0)).Abs() <= maxSpread {
			return Reading{Wall: after.Round(0), Running: running}
		}
	}
}
