// Package steadyclock gives a node a time of day that does not jump.
//
// A host has a wall clock, which people and time servers set, and a count of running time, which nobody
// can set. A [Clock] reads the wall clock once, when the process starts, and from then on counts
// running time. It follows the wall clock only as fast as a crystal can drift. If the two come
// further apart than [Tolerance], it reports a jump and stops following.
//
// A Clock cannot tell a false jump from the correction of a wall clock that was wrong at the start.
// It treats both alike. An operator accepts a correction by restarting the node.
package steadyclock

import (
	"sync"
	"time"
)

const (
	// Tolerance is how far the wall clock may be from a Clock and still be followed. A leap second fits in it.
	Tolerance = 2 * time.Second
	// A Clock gains or loses at most one part in driftLimit of running time. That is 500 parts
	// in a million, which is the most that NTP corrects in a crystal's rate.
	driftLimit = 2000
	// JumpMemory is how long a jump is still reported after the wall clock has come back.
	JumpMemory = 15 * time.Minute
)

// A Reading is a host's two clocks at one instant.
type Reading struct {
	Wall time.Time
	// Running is the time since some fixed moment. It never decreases.
	Running time.Duration
}

// A Source reads a host's clocks. [Host] is the real one, and a test may supply another.
type Source func() Reading

// Shifted returns a source whose wall clock is ahead of this one's by a fixed amount.
func (s Source) Shifted(offset time.Duration) Source {
	return func() Reading {
		r := s()
		r.Wall = r.Wall.Add(offset)
		return r
	}
}

// A Clock tells the time of day, and never goes back. It is safe for concurrent use.
type Clock struct {
	source Source

	mu      sync.Mutex
	now     time.Time
	running time.Duration
	// jump is how far the wall clock was ahead when it was last beyond Tolerance, at the running time jumpSeen.
	jump     time.Duration
	jumpSeen time.Duration
}

// New returns a clock that starts at the source's wall time.
func New(source Source) *Clock {
	first := source()
	return &Clock{source: source, now: first.Wall.Round(0), running: first.Running}
}

// Now returns the time of day. Compare it only with other times of day, and not with time.Now.
func (c *Clock) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	return c.now
}

// Running returns the running time since some fixed moment before the clock was made.
func (c *Clock) Running() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	return c.running
}

// Jump returns how far the wall clock has jumped ahead, which is negative if it has jumped back.
// It is zero if the wall clock has been within Tolerance for the last JumpMemory.
func (c *Clock) Jump() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	if c.running-c.jumpSeen > JumpMemory {
		return 0
	}
	return c.jump
}

func (c *Clock) advance() {
	r := c.source()
	elapsed := max(0, r.Running-c.running)
	c.running += elapsed
	c.now = c.now.Add(elapsed)

	ahead := r.Wall.Round(0).Sub(c.now)
	if ahead.Abs() > Tolerance {
		c.jump = ahead
		c.jumpSeen = c.running
		return
	}
	drift := elapsed / driftLimit
	c.now = c.now.Add(min(max(ahead, -drift), drift))
}
