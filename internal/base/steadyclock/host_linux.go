package steadyclock

import (
	"time"

	"golang.org/x/sys/unix"
)

// runningTime is the crystal's own count, which a time server cannot speed up as it can
// CLOCK_MONOTONIC, plus the time for which the host has been suspended.
func runningTime() time.Duration {
	var raw, awake, sinceBoot unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &raw) != nil ||
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil ||
		unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot) != nil {
		return time.Since(processStart)
	}
	// The last two are read a moment apart, and truncating takes that noise out.
	suspended := time.Duration(sinceBoot.Nano() - awake.Nano()).Truncate(10 * time.Millisecond)
	return time.Duration(raw.Nano()) + suspended
}
