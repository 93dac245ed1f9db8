//go:build !linux

package steadyclock

import "time"

// runningTime is Go's monotonic clock. Where that stops while the host is suspended, waking is reported as a jump.
func runningTime() time.Duration { return time.Since(processStart) }
