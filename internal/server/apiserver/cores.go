package apiserver

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// chunkRows is the size of one chunk of work: enough to verify signatures at the best price, and little enough that
// nobody waits long behind it.
const chunkRows = 1024

// Cores runs one kind of work on only some of the cores, so that however much arrives, the log and the
// state machines still run. One caller may use them all, but has no more chunks than that in line, so
// another waits only a moment.
type Cores struct {
	running chan struct{}
	inLine  sync.Map // a channel for each caller; there are only so many members and peers
	// resume, unless it is nil, is closed when work may start again.
	resume atomic.Pointer[<-chan struct{}]
}

// NewCores returns a share of this process's cores, and at least one.
func NewCores(share float64) *Cores {
	return &Cores{running: make(chan struct{}, max(1, int(share*float64(runtime.GOMAXPROCS(0)))))}
}

func (c *Cores) take(ctx context.Context, caller string) (line chan struct{}, err error) {
	known, ok := c.inLine.Load(caller)
	if !ok {
		known, _ = c.inLine.LoadOrStore(caller, make(chan struct{}, cap(c.running)))
	}
	line = known.(chan struct{})
	select {
	case line <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case c.running <- struct{}{}:
	case <-ctx.Done():
		<-line
		return nil, ctx.Err()
	}
	if resume := c.resume.Load(); resume != nil {
		<-*resume
	}
	return line, nil
}

func (c *Cores) give(line chan struct{}) {
	<-c.running
	<-line
}

// Pause starts no further work until a channel is closed, which must be within moments.
func (c *Cores) Pause(until <-chan struct{}) { c.resume.Store(&until) }

// Do runs one piece of work in its turn, unless ctx ends first.
func (c *Cores) Do(ctx context.Context, caller string, work func()) error {
	line, err := c.take(ctx, caller)
	if err == nil {
		defer c.give(line)
		work()
	}
	return err
}

// Stretch runs work of any length, which must call pause often to let others have their
// turn. Once ctx has ended that reports false, and the work should end too.
func (c *Cores) Stretch(ctx context.Context, caller string, work func(pause func() bool)) error {
	line, err := c.take(ctx, caller)
	if err != nil {
		return err
	}
	work(func() bool {
		if err == nil {
			c.give(line)
			line, err = c.take(ctx, caller)
		}
		return err == nil
	})
	if err == nil {
		c.give(line)
	}
	return err
}

// Map works through rows in chunks, side by side, and returns a result for each row.
func Map[Row, Result any](c *Cores, caller string, rows []Row, work func([]Row) []Result) []Result {
	return MapChunks(c, caller, rows, chunkRows, work)
}

// MapChunks is Map with chunks of at most so many rows.
func MapChunks[Row, Result any](c *Cores, caller string, rows []Row, most int, work func([]Row) []Result) []Result {
	results := make([]Result, len(rows))
	var chunks sync.WaitGroup
	count := (len(rows) + most - 1) / most
	for i := range count {
		from, to := i*len(rows)/count, (i+1)*len(rows)/count // A short last chunk would be dear by the row.
		line, _ := c.take(context.Background(), caller)
		chunk := func() {
			defer c.give(line)
			copy(results[from:], work(rows[from:to]))
		}
		if to == len(rows) {
			chunk()
		} else {
			chunks.Go(chunk)
		}
	}
	chunks.Wait()
	return results
}
