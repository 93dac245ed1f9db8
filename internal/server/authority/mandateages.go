package authority

import (
	"context"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/replica"
)

// mandateAges says when this process first saw each mandate. It cannot have told anybody of it before. So if five authorities
// first saw one after some moment, it had not been acknowledged by then. Nothing replicated depends on that.
type mandateAges struct {
	mu sync.Mutex
	// last is nil until the whole log has been read once. What is in that may have been told by an earlier process.
	last      *mandatesInForce
	firstSeen map[mandatePair]time.Time
}

func (a *mandateAges) begin(now *mandatesInForce) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil {
		a.last = now
		a.firstSeen = map[mandatePair]time.Time{}
	}
}

// see must come before anything is told of these mandates. It returns them.
func (a *mandateAges) see(now *mandatesInForce) *mandatesInForce {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil || now.Changes() <= a.last.Changes() {
		return now
	}
	for venue, member := range now.ChangedSince(&a.last.Mandates) {
		if now.Of(venue, member).Given() != a.last.Of(venue, member).Given() {
			a.firstSeen[mandatePair{venue: venue, member: member}] = time.Now()
		}
	}
	a.last = now
	return now
}

// describe adds what is known of a mandate's age. The clock is the one of the schedule.
func (a *mandateAges) describe(m *pb.MandateStatus, now *mandatesInForce, p mandatePair, clock time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	standing := now.Of(p.venue, p.member)
	seen, ok := a.firstSeen[p]
	if !ok || a.last.Of(p.venue, p.member).Given() != standing.Given() {
		if cycle := standing.GivenIn(); cycle > 1 { // The first may take mandates before it opens.
			m.YoungerThanMs = uint64(max(0, clock.Sub(now.net.Opened(cycle)).Milliseconds()))
		}
		return
	}
	m.YoungerThanMs = uint64(time.Since(seen).Milliseconds()) + 1
}

// beginAges reads the mandates as soon as the node is ready, since the first caller may come too late for that.
func (s *mandateService) beginAges(ctx context.Context) error {
	for idle.For(ctx, replica.RetryInterval) == nil {
		if !s.node.Ready() {
			continue
		}
		if _, _, err := s.latest(ctx); err == nil {
			break
		}
	}
	<-ctx.Done()
	return nil
}
