package authority

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// agesPatience is for how long the answer to a mandate waits for its age to reach the disk.
const agesPatience = time.Second

// mandateAges says when this authority first saw each mandate. It cannot have told anybody of it before. So if five authorities
// first saw one after some moment, it had not been acknowledged by then. Nothing replicated depends on that.
// The ages are kept in a file. All that an old copy of it says is still true.
type mandateAges struct {
	path string
	// witnessed is no later than the true time, even by a fast clock.
	witnessed func() time.Time
	changed   chan struct{}

	mu sync.Mutex
	// last is nil until the whole log has been read once. What is in that may have been told by an earlier process.
	last      *mandatesInForce
	firstSeen map[mandatePair]sighting
	// unsaved is closed when the file has all of firstSeen, and saving when it has all that is being written. Either may be nil.
	unsaved, saving chan struct{}
}

// A sighting is when the mandate of some number was first seen.
type sighting struct {
	given uint64
	at    time.Time
	// byTimers is zero if that was by an earlier process.
	byTimers time.Time
}

func openMandateAges(path string, log *slog.Logger, witnessed func() time.Time) (*mandateAges, error) {
	a := &mandateAges{path: path, witnessed: witnessed, changed: make(chan struct{}, 1), firstSeen: map[mandatePair]sighting{}}
	type row struct {
		venue  protocol.Venue
		member protocol.Member
		given  uint64
		atMS   int64
	}
	rows, err := readChecked(path, log, func(r *wire.Reader) []row {
		return wire.List(r, 4, func(r *wire.Reader) row {
			return row{
				venue:  protocol.Venue(r.UpTo(protocol.MaxVenues)),
				member: protocol.Member(r.Uint32()),
				given:  r.Uint(),
				atMS:   r.Int(),
			}
		})
	})
	for _, row := range rows {
		a.firstSeen[mandatePair{venue: row.venue, member: row.member}] = sighting{given: row.given, at: time.UnixMilli(row.atMS)}
	}
	return a, err
}

// keep writes the file whenever there is something new.
func (a *mandateAges) keep(ctx context.Context) error {
	for {
		select {
		case <-a.changed:
			if err := a.save(); err != nil {
				return fmt.Errorf("saving the ages of mandates: %w", err)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (a *mandateAges) save() error {
	a.mu.Lock()
	body := wire.AppendUint(nil, len(a.firstSeen))
	for p, s := range a.firstSeen {
		body = wire.AppendInt(wire.AppendUint(wire.AppendUint(wire.AppendUint(body, p.venue), p.member), s.given), s.at.UnixMilli())
	}
	saved := a.unsaved
	a.saving = saved
	a.unsaved = nil
	a.mu.Unlock()
	if saved == nil {
		return nil
	}
	defer close(saved)
	return disk.WriteFile(a.path, withChecksum(body))
}

// awaitSaved gives the disk some time to take all that has been seen.
func (a *mandateAges) awaitSaved() {
	a.mu.Lock()
	saved := cmp.Or(a.unsaved, a.saving)
	a.mu.Unlock()
	if saved == nil {
		return
	}
	select {
	case <-saved:
	case <-time.After(agesPatience):
	}
}

func (a *mandateAges) begin(now *mandatesInForce) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil {
		a.last = now
	}
}

// see must come before anything is told of these mandates. It returns them.
func (a *mandateAges) see(now *mandatesInForce) *mandatesInForce {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil || now.Changes() <= a.last.Changes() {
		return now
	}
	at := a.witnessed()
	for venue, member := range now.ChangedSince(&a.last.Mandates) {
		p, given := mandatePair{venue: venue, member: member}, now.Of(venue, member).Given()
		if given != a.last.Of(venue, member).Given() && given != a.firstSeen[p].given {
			a.firstSeen[p] = sighting{given: given, at: at, byTimers: time.Now()}
			a.unsaved = cmp.Or(a.unsaved, make(chan struct{}))
			signal(a.changed)
		}
	}
	a.last = now
	return now
}

// describe adds what is known of a mandate's age. The clock is the one of the schedule.
func (a *mandateAges) describe(m *pb.MandateStatus, now *mandatesInForce, p mandatePair, clock time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	standing, seen := now.Of(p.venue, p.member), a.firstSeen[p]
	switch cycle := standing.GivenIn(); {
	case seen.given == standing.Given() && !seen.byTimers.IsZero():
		m.YoungerThanMs = uint64(time.Since(seen.byTimers).Milliseconds()) + 1
	case seen.given == standing.Given() && clock.After(seen.at):
		m.YoungerThanMs = uint64(clock.Sub(seen.at).Milliseconds()) + 1
	case cycle > 1: // The first may take mandates before it opens.
		m.YoungerThanMs = uint64(max(0, clock.Sub(now.net.Opened(cycle)).Milliseconds()))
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
