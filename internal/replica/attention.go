package replica

import (
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

const (
	// maxLapse is how long a node may stand still, or trail its peers, and still take the time at which it sees a step for that step's own.
	maxLapse = 500 * time.Millisecond
	// regainAfter is long enough after a lapse for every peer to have said how far it is.
	regainAfter = idle.RestPeriod + maxLapse
)

// attention tells whether a node sees its group's steps as they happen. After a pause or a cut it sees them
// all at once, before anything else has shown that it is behind.
type attention struct {
	mu           sync.Mutex
	beat, lapsed time.Time
}

// note is called at each beat, so a gap between two calls is a pause.
func (a *attention) note(keepsUp bool, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !keepsUp || now.Sub(a.beat) > maxLapse {
		a.lapsed = now
	}
	a.beat = now
}

func (a *attention) held(now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return now.Sub(a.beat) <= maxLapse && now.Sub(a.lapsed) > regainAfter
}

func (h *Health) reviewAttention(own standing, now time.Time) {
	h.attention.note(h.Ready() && h.heardOf(h.Group) >= h.Group.Quorum() && !h.lag.trails(own.applied, maxLapse, now), now)
}

// Witnessed returns the time of a step that the node sees now. It is zero if the step may have come long before.
func (h *Health) Witnessed() time.Time {
	if !h.attention.held(time.Now()) {
		return time.Time{}
	}
	return h.Now()
}

// An OpenLock is the oldest attempt for which something may still be locked. Its cycle is zero if there is none.
type OpenLock struct {
	Cycle uint64
	// Witnessed is when the node saw it begin, as [Health.Witnessed] gave it.
	Witnessed time.Time
}

// Age returns how long the lock has stood. If the node did not see it begin, that is only a bound: no lock is older than its cycle's cut-off.
func (l OpenLock) Age(net *protocol.Network, now time.Time) (age time.Duration, bound bool) {
	switch {
	case l.Cycle == 0:
		return 0, false
	case l.Witnessed.IsZero():
		return max(now.Sub(net.FallsDue(l.Cycle)), time.Millisecond), true // An age of zero would say that nothing is locked.
	}
	return now.Sub(l.Witnessed), false
}
