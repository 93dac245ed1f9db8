package replay

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/progress"
)

// watchEvery is how often a step's count is looked at.
const watchEvery = 200 * time.Millisecond

// A step is one stage of a replay, with a count of how far it has come.
type step struct {
	name  string
	total int
	done  atomic.Int64
	// timeout is how long the count may stand still, once quietUntil has passed.
	timeout    time.Duration
	quietUntil time.Time
	// beside counts the progress of other work for which the step waits. It counts only once the step's own work is done.
	beside atomic.Int64
}

// run does the step's work and shows its progress on out, which may be nil. If the
// count stands still for too long, it ends work's context and says so.
func (s *step) run(ctx context.Context, out io.Writer, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { s.watch(ctx, out, cancel) })
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	watching.Wait()
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	return nil
}

func (s *step) watch(ctx context.Context, out io.Writer, giveUp context.CancelCauseFunc) {
	defer progress.Show(out, s.name, func() (int64, int64) { return s.done.Load(), int64(s.total) })()
	count, moved := int64(0), time.Now()
	for idle.For(ctx, watchEvery) == nil {
		now := s.done.Load()
		if now >= int64(s.total) {
			now += s.beside.Load()
		}
		if now != count || time.Now().Before(s.quietUntil) {
			count = now
			moved = time.Now()
		}
		if time.Since(moved) > s.timeout {
			giveUp(fmt.Errorf("gave up at %d of %d, after %v without progress", s.done.Load(), s.total, s.timeout))
		}
	}
}
