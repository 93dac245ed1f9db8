package replica

import (
	"sync"
	"time"
)

const (
	// maxTrail is how long after its peers a node may apply a block, and still be worth a member's write.
	maxTrail = time.Second
	// After a pause or a cut, a node waits rejoinAfter to hear how far its peers are, and must then be within rejoinTrail of them.
	rejoinAfter, rejoinTrail = 400 * time.Millisecond, 200 * time.Millisecond
)

// stride follows whether a node moves with its group.
type stride struct {
	mu           sync.Mutex
	beat, lapsed time.Time // lapsed is zero unless it has yet to rejoin
	trailing     bool
}

// note is called at each beat, so a gap between two calls is a pause. Trails says whether the peers are ahead by more than some time.
func (s *stride) note(linked bool, trails func(time.Duration) bool, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !linked || now.Sub(s.beat) > maxTrail:
		s.lapsed = now
	case now.Sub(s.lapsed) > rejoinAfter && !trails(rejoinTrail):
		s.lapsed = time.Time{}
	}
	s.beat = now
	s.trailing = trails(maxTrail)
}

func (s *stride) broken(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.beat.IsZero() && (s.trailing || !s.lapsed.IsZero() || now.Sub(s.beat) > maxTrail)
}

func (h *Health) reviewStride(own standing, now time.Time) {
	if h.mirror == nil {
		linked := h.Ready() && h.heardOf(h.Group) >= h.Group.Quorum()
		h.stride.note(linked, func(limit time.Duration) bool { return h.lag.trails(own.applied, limit, now) }, now)
	}
}

// OutOfStep reports whether a write would be confirmed sooner by another node: this one is cut off from its group, or is still catching up.
// It notices within half a second, where [Health.Readiness] takes several. A worker leaves that to its council process.
func (h *Health) OutOfStep() bool { return h.stride.broken(time.Now()) }
