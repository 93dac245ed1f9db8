package apiserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
)

// keepCalling has so many goroutines call again and again, until the test ends.
func keepCalling(t *testing.T, callers int, call func(ctx context.Context, caller int)) {
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for caller := range callers {
		all.Go(func() {
			for t.Context().Err() == nil {
				call(t.Context(), caller)
			}
		})
	}
}

func TestCallersGetEqualTimeHoweverManyAndDearTheirCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := &newProcessor(4).classes[Checking]
		flood := func(caller string, calls int, each time.Duration) *atomic.Int64 {
			had := new(atomic.Int64)
			keepCalling(t, calls, func(ctx context.Context, _ int) {
				_ = cores.Do(ctx, caller, func() {
					time.Sleep(each)
					had.Add(int64(each))
				})
			})
			return had
		}
		ada, mallory := flood("ada", 8, time.Millisecond), flood("mallory", 500, 50*time.Millisecond)
		time.Sleep(10 * time.Second)
		if a, m := time.Duration(ada.Load()), time.Duration(mallory.Load()); min(a, m) < 14*time.Second {
			t.Errorf("of three cores for 10 s, Ada had %v and Mallory %v", a, m)
		}
	})
}

func TestAllClassesTogetherLeaveCoresFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProcessor(32)
		for _, class := range []Class{Checking, Decoding, Reading, Paging, Indexing, Recalling} {
			keepCalling(t, 64, func(ctx context.Context, caller int) {
				_ = p.classes[class].Do(ctx, fmt.Sprint(caller), func() { time.Sleep(time.Millisecond) })
			})
		}
		time.Sleep(10*time.Millisecond + time.Microsecond)
		p.mu.Lock()
		if p.running != 28 {
			t.Errorf("%d of 32 cores are taken, want 28", p.running)
		}
		p.mu.Unlock()
		began := time.Now()
		MapChunks(&p.classes[ServingTerms], "", make([]int, 8), 1, func(rows []int) []int {
			time.Sleep(time.Microsecond)
			return rows
		})
		if took := time.Since(began); took != time.Microsecond {
			t.Errorf("a cycle's terms took %v, and so have waited for a core", took)
		}
	})
}

func TestWorkThatIsStuckHoldsUpNoOtherClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProcessor(2)
		for class := range classCount {
			var begun atomic.Bool
			keepCalling(t, 3, func(ctx context.Context, _ int) {
				_ = p.classes[class].Do(ctx, "", func() {
					begun.Store(true)
					idle.For(ctx, time.Hour)
				})
			})
			synctest.Wait()
			if !begun.Load() {
				t.Errorf("%s waits for the classes before it", classes[class].work)
			}
		}
	})
}

func TestACallerThatHangsUpKeepsNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := &newProcessor(1).classes[Checking]
		var calls sync.WaitGroup
		for i := range 100 { // Some give up at the very moment of their turn.
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i/4)*time.Millisecond)
				defer cancel()
				_ = cores.Do(ctx, fmt.Sprint(i%7), func() { time.Sleep(time.Millisecond) })
			})
		}
		calls.Wait()
		if cores.running != 0 || len(cores.backlogged) != 0 {
			t.Errorf("%d cores are taken, and %d callers wait", cores.running, len(cores.backlogged))
		}
	})
}

// BenchmarkATurn is what the processor costs for each chunk of up to 1,024 rows.
func BenchmarkATurn(b *testing.B) {
	cores := &newProcessor(4).classes[Checking]
	for b.Loop() {
		_ = cores.Do(b.Context(), "ada", func() {})
	}
}
