package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
)

const (
	// putOffBytes is how much of a state machine's checkpoints may wait for a cut-off to pass. That is the records of about two million rows.
	putOffBytes = 96 << 20
	// unsavedBytes is how much of them may be in memory before the state machine waits for the disk. A single one may be larger.
	unsavedBytes = 128 << 20
)

// A saveQueue writes a state machine's checkpoints in the background, in order. Only the goroutine that runs the state machine may use it.
// Saving takes a seventh of what a row costs an authority, so several checkpoints may wait here while the rush before a cut-off needs the cores.
type saveQueue struct {
	pending []*pendingSave // oldest first
	failed  atomic.Bool
}

type pendingSave struct {
	bytes int
	hurry context.CancelFunc // ends its wait
	done  chan struct{}
}

// add has a checkpoint of so many bytes saved after a wait, and after those before it. Each builds on the last, so none is saved once one has failed.
// The queue grows only by checkpoints that have a wait. For any other, add first waits for the oldest.
func (q *saveQueue) add(bytes int, wait time.Duration, save func() error) {
	var previous *pendingSave
	if len(q.pending) > 0 {
		previous = q.pending[len(q.pending)-1]
	}
	q.pending = slices.DeleteFunc(q.pending, (*pendingSave).ended)
	for mustWait := wait == 0; len(q.pending) > 0 && (mustWait || q.bytes()+bytes > unsavedBytes); mustWait = false {
		q.finishOldest()
	}
	excess := q.bytes() + bytes - putOffBytes
	for _, p := range q.pending {
		if excess > 0 {
			p.hurry()
		}
		excess -= p.bytes
	}

	leisure, hurry := context.WithCancel(context.Background())
	p := &pendingSave{bytes: bytes, hurry: hurry, done: make(chan struct{})}
	q.pending = append(q.pending, p)
	go func() {
		defer close(p.done)
		defer hurry()
		idle.For(leisure, wait)
		if previous != nil {
			<-previous.done
		}
		if !q.failed.Load() && save() != nil {
			q.failed.Store(true)
		}
	}()
}

func (p *pendingSave) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (q *saveQueue) bytes() (sum int) {
	for _, p := range q.pending {
		sum += p.bytes
	}
	return sum
}

func (q *saveQueue) finishOldest() {
	q.pending[0].hurry()
	<-q.pending[0].done
	q.pending = slices.Delete(q.pending, 0, 1)
}

// hurry ends every wait.
func (q *saveQueue) hurry() {
	for _, p := range q.pending {
		p.hurry()
	}
}

// finish saves all that is queued now.
func (q *saveQueue) finish() {
	for len(q.pending) > 0 {
		q.finishOldest()
	}
}
