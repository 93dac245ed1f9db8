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
	firstSeen map[mandatePair]sighting
}

// A sighting is of the first mandate that had the terms in force. Its time is zero if an earlier process may have seen that.
type sighting struct {
	number uint64
	at     time.Time
}

func (a *mandateAges) begin(now *mandatesInForce) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil {
		a.last = now
		a.firstSeen = map[mandatePair]sighting{}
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
		p := mandatePair{venue: venue, member: member}
		was := a.last.Of(venue, member)
		is := now.Of(venue, member)
		restated := is.Number == was.Number+1 && is.Limits == was.Limits && is.Live(now.net, member) && was.Live(now.net, member)
		if !restated {
			a.firstSeen[p] = sighting{number: is.Number, at: time.Now()}
		} else if _, known := a.firstSeen[p]; !known {
			a.firstSeen[p] = sighting{number: was.Number}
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
	if !ok || a.last.Of(p.venue, p.member).Number != standing.Number {
		if cycle := standing.ChangedIn(); cycle > 1 { // The first may take mandates before it opens.
			m.YoungerThanMs = uint64(max(0, clock.Sub(now.net.Opened(cycle)).Milliseconds()))
		}
		return
	}
	if !seen.at.IsZero() {
		m.YoungerThanMs = uint64(time.Since(seen.at).Milliseconds()) + 1
	}
	if seen.number < standing.Number {
		m.Restates = seen.number
	}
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
