package replica

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A slowDisk takes a second for each save, and notes their numbers.
type slowDisk struct {
	saveQueue
	mu    sync.Mutex
	saved []int
	added int
	fails int // the number of the save that fails
}

// queue returns how long the state machine was held up.
func (d *slowDisk) queue(bytes int, wait time.Duration) time.Duration {
	began := time.Now()
	d.added++
	number := d.added
	d.add(bytes, wait, func() error {
		time.Sleep(time.Second)
		if number == d.fails {
			return errors.New("the disk is full")
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.saved = append(d.saved, number)
		return nil
	})
	return time.Since(began)
}

func (d *slowDisk) want(t *testing.T, saved ...int) {
	t.Helper()
	synctest.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Equal(d.saved, saved) {
		t.Errorf("the checkpoints %v are saved, and %v should be", d.saved, saved)
	}
}

func TestCheckpointsWaitOutARushWithoutHoldingUpTheStateMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d slowDisk
		for left := 5 * time.Second; left > 0; left -= time.Second {
			if held := d.queue(checkpointBytes, left); held != 0 {
				t.Errorf("%v before the rush ends, the state machine waited %v", left, held)
			}
			time.Sleep(time.Second)
			d.want(t)
		}
		if held := d.queue(checkpointBytes, 0); held != time.Second {
			t.Errorf("after the rush the state machine waited %v, and not for one save", held)
		}
		d.want(t, 1)
		d.finish()
		d.want(t, 1, 2, 3, 4, 5, 6)
	})
}

func TestAFloodFillsMemoryWithOnlySoManyCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d slowDisk
		for range putOffBytes/checkpointBytes + 1 {
			d.queue(checkpointBytes, time.Hour)
		}
		time.Sleep(time.Minute)
		d.want(t, 1)
		for range 100 {
			d.queue(checkpointBytes, time.Hour)
			d.mu.Lock()
			if unsaved := (d.added - len(d.saved)) * checkpointBytes; unsaved > unsavedBytes {
				t.Fatalf("%d bytes are unsaved", unsaved)
			}
			d.mu.Unlock()
		}
		d.queue(2*unsavedBytes, time.Hour)
		if len(d.pending) != 1 {
			t.Errorf("%d checkpoints wait beside one that is over the limit by itself", len(d.pending)-1)
		}
		d.finish()
	})
}

func TestNoCheckpointIsSavedOnTopOfOneThatFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := slowDisk{fails: 2}
		for range 3 {
			d.queue(1, time.Second)
		}
		time.Sleep(time.Minute)
		d.queue(1, 0)
		d.finish()
		d.queue(1, 0)
		d.finish()
		d.want(t, 1)
	})
}
