package replica

import (
	"context"
	"sync"
	"time"
)

// roundRests is how many times as long as a round of a scrub took it puts off one that is asked for. Anybody may ask for one, and can so keep the disks busy only for a part of the time.
const roundRests = 3

// rounds says how lately a scrub has read all of its days.
type rounds struct {
	mu sync.Mutex
	// reading is when the round that is under way began, or zero. The others are of the one before.
	reading, began, ended time.Time
	whole                 bool
}

// run makes a round, which reports whether it has found or repaired everything.
func (r *rounds) run(round func() (whole bool)) {
	r.mu.Lock()
	r.reading = time.Now()
	r.mu.Unlock()
	whole := round()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.whole = whole
	r.began = r.reading
	r.ended = time.Now()
	r.reading = time.Time{}
}

func (c *checkpoints) scrubRecentRound(ctx context.Context) (err error) {
	c.recentRounds.run(func() bool {
		c.fetcher.Blobs.ForgetRecent() // A copy in memory says nothing of the disk.
		var sound bool
		if err = c.scrubRecentDays(ctx); err == nil {
			sound, err = c.scrubNewest(ctx)
		}
		return err == nil && sound && len(c.recentWants.hashes) == 0
	})
	return err
}

func (c *checkpoints) scrubArchivedRound(ctx context.Context) (err error) {
	c.archivedRounds.run(func() bool {
		err = c.scrubArchivedDays(ctx)
		return err == nil && len(c.archivedWants.hashes) == 0 && len(c.scrubSoon) == 0
	})
	return err
}

// wholeSince reports whether a round has found everything since some time. If it takes a new round to tell, it asks for one.
func (r *rounds) wholeSince(t time.Time, soon chan<- struct{}) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.whole && !r.began.Before(t) {
		return true
	}
	if r.reading.IsZero() && time.Since(r.ended) >= roundRests*r.ended.Sub(r.began) {
		select {
		case soon <- struct{}{}:
		default:
		}
	}
	return false
}

// ReadWholeSince reports whether this process has read all its history since some time, and has it intact. If not, it sees to that.
func (all *Followers) ReadWholeSince(t time.Time) bool {
	whole := all.logRounds.wholeSince(t, all.logSoon)
	for _, c := range all.byName {
		if c.awaited() {
			recent, archived := c.recentRounds.wholeSince(t, c.recentSoon), c.archivedRounds.wholeSince(t, c.scrubSoon)
			whole = whole && recent && archived && c.MissingDays() == 0
		}
	}
	return whole
}
