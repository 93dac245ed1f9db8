// Package progress shows how far a long job has come: as a bar on a terminal, and elsewhere as a line now and then.
package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

const (
	redrawEvery = 200 * time.Millisecond
	// LineEvery is how often progress is printed where there is no terminal to draw on.
	LineEvery = 10 * time.Second
)

// Show shows what count returns, until end is called. That leaves one line behind. Out may be nil.
func Show(out io.Writer, name string, count func() (done, total int64)) (end func()) {
	if out == nil {
		return func() {}
	}
	began := time.Now()
	line := func() {
		done, total := count()
		fmt.Fprintf(out, "%-24s%d of %d in %.1f s\n", name, done, total, time.Since(began).Seconds())
	}
	draw := line
	every := LineEvery
	erase := func() {}
	if IsTerminal(out) {
		bars := mpb.New(mpb.WithOutput(out), mpb.WithWidth(32), mpb.WithRefreshRate(redrawEvery))
		// A bar that is made with no total never completes by itself, and so can always be dropped.
		bar := bars.AddBar(0,
			mpb.PrependDecorators(decor.Name(fmt.Sprintf("%-23s", name))),
			mpb.AppendDecorators(decor.CountersNoUnit("%d of %d")))
		every = redrawEvery
		erase = func() {
			bar.Abort(true)
			bars.Wait()
		}
		draw = func() {
			done, total := count()
			bar.SetTotal(total, false)
			bar.SetCurrent(min(done, total))
		}
	}
	ticks, ended := time.NewTicker(every), make(chan struct{})
	var drawing sync.WaitGroup
	drawing.Go(func() {
		for {
			select {
			case <-ticks.C:
				draw()
			case <-ended:
				return
			}
		}
	})
	return func() {
		close(ended)
		drawing.Wait()
		erase()
		line()
	}
}

// IsTerminal reports whether a person is likely to be watching out.
func IsTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
