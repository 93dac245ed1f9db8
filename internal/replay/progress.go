package replay

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

const (
	redrawEvery = 200 * time.Millisecond
	// lineEvery is how often progress is printed where there is no terminal to draw on.
	lineEvery = 10 * time.Second
)

// A step is one stage of a replay, with a count of how far it has come.
type step struct {
	name  string
	total int
	done  atomic.Int64
	// patience is how long the count may stand still, once quietUntil has passed.
	patience   time.Duration
	quietUntil time.Time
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
	show, end := s.display(out)
	defer end()
	count, moved := int64(0), time.Now()
	for sleep(ctx, redrawEvery) == nil {
		if now := s.done.Load(); now != count || time.Now().Before(s.quietUntil) {
			count, moved = now, time.Now()
		}
		show(count)
		if time.Since(moved) > s.patience {
			giveUp(fmt.Errorf("gave up at %d of %d, after %v without progress", count, s.total, s.patience))
		}
	}
}

// display returns functions that show the count, and that end the showing.
func (s *step) display(out io.Writer) (show func(int64), end func()) {
	if out == nil {
		return func(int64) {}, func() {}
	}
	began := time.Now()
	line := func() {
		fmt.Fprintf(out, "%-24s%d of %d in %.1f s\n", s.name, s.done.Load(), s.total, time.Since(began).Seconds())
	}
	if !isTerminal(out) {
		printed := began
		return func(int64) {
			if time.Since(printed) >= lineEvery {
				printed = time.Now()
				line()
			}
		}, line
	}
	bars := mpb.New(mpb.WithOutput(out), mpb.WithWidth(32), mpb.WithRefreshRate(redrawEvery))
	// The bar is one short of complete until the step ends, so that it can always be dropped.
	bar := bars.AddBar(int64(s.total)+1,
		mpb.PrependDecorators(decor.Name(fmt.Sprintf("%-23s", s.name))),
		mpb.AppendDecorators(decor.Any(func(st decor.Statistics) string { return fmt.Sprintf("%d of %d", st.Current, s.total) })))
	return func(count int64) { bar.SetCurrent(min(count, int64(s.total))) }, func() {
		bar.Abort(true)
		bars.Wait()
		line()
	}
}

func isTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
