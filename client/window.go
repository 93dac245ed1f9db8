package client

import (
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

const (
	// A window starts with one full call for each authority, and stays within these numbers of rows.
	firstWindow = protocol.Authorities * api.MaxRows
	minWindow   = 256
	maxWindow   = 32 * api.MaxRows
	// targetQueueing is how long a call should wait for its turn at an authority. It is enough that the member
	// never misses a turn. Any more rows wait better here, where they are in order and cost the authority nothing.
	targetQueueing = 400 * time.Millisecond

	// A window is congested while its calls wait congestedFrom for their turn, on average. Its calls then have at most congestedCall rows.
	// A full call can be all that a small authority lets be in progress, which would then stand idle between its stages.
	congestedFrom = 50 * time.Millisecond
	congestedCall = 1024

	// A call of under smallCall rows costs both sides more for being a call than for its rows. Only smallCallsAtOnce
	// calls are under way before such rows wait for more, and partCallsAtOnce before any call that is not full does.
	smallCall        = 64
	smallCallsAtOnce = 4
	partCallsAtOnce  = 32
	// maxGathering is the longest that a small call waits for more rows, beyond waiting for its place.
	maxGathering = 100 * time.Millisecond
	// unspacedCalls may follow a lull at once, whatever spacing the authorities advise. So only a stream of rows waits for that.
	unspacedCalls = 2
)

// A window bounds the rows that one member has under way in one shard. It has no clock and no lock.
type window struct {
	size     float64
	rows     int
	calls    int
	lastSent time.Time
	queued   time.Duration // a moving average
	// spacing is what the authorities advise. A call that is not full waits until spacedUntil.
	spacing     time.Duration
	spacedUntil time.Time
}

func (w *window) congested() bool { return w.queued >= congestedFrom }

// fullCall is the size of a call when plenty of rows wait. A window holds one for each authority, so that all seven take part.
func (w *window) fullCall() int {
	if w.congested() {
		return min(max(int(w.size)/(2*protocol.Authorities), smallCall), congestedCall)
	}
	return min(max(int(w.size)/protocol.Authorities, smallCall), api.MaxRows)
}

// next says how many of the waiting rows to send now. If none, and time alone would change that, it says how long to wait.
// Usual is how long a call has lately taken.
func (w *window) next(waiting int, usual time.Duration, now time.Time) (rows int, wait time.Duration) {
	rows = min(waiting, w.fullCall())
	switch {
	case rows > 0 && rows < w.fullCall() && now.Before(w.spacedUntil):
		return 0, w.spacedUntil.Sub(now)
	case rows == 0 || w.calls == 0:
		return rows, 0
	case w.rows+rows > int(w.size):
		return 0, 0
	case rows == w.fullCall(), rows >= smallCall && w.calls < partCallsAtOnce:
		return rows, 0
	case w.calls >= smallCallsAtOnce:
		return 0, 0
	}
	// The few small calls are spread over a round trip, and not sent in a clump.
	wait = w.lastSent.Add(min(usual/smallCallsAtOnce, maxGathering)).Sub(now)
	if wait > 0 {
		return 0, wait
	}
	return rows, 0
}

func (w *window) sent(rows int, now time.Time) {
	w.rows += rows
	w.calls++
	w.lastSent = now
	owed := min(max(w.spacedUntil.Sub(now), (1-unspacedCalls)*w.spacing), 0)
	w.spacedUntil = now.Add(owed + w.spacing)
}

// spaceAtMost ends the present spacing within some time.
func (w *window) spaceAtMost(limit time.Duration, now time.Time) {
	w.spacedUntil = now.Add(min(w.spacedUntil.Sub(now), limit))
}

func (w *window) ended(rows int) {
	w.rows -= rows
	w.calls--
}

// answered adapts the window to how long a call waited for its turn. Each row adds up to one row, or takes up to half
// a row. Two Byzantine authorities that always report a long wait therefore take less than five honest ones add.
// While no call queues, it grows even if it is not in use, so that it is wide open when a rush comes.
func (w *window) answered(rows int, queued time.Duration) {
	w.queued += (min(queued, targetQueueing) - w.queued) / 8
	spare := max(1-float64(queued)/float64(targetQueueing), -0.5)
	if spare < 0 || w.rows >= int(w.size)/2 || queued == 0 && w.queued < time.Millisecond {
		w.resize(spare * float64(rows))
	}
}

// refused shrinks the window after an authority has had no room for a call.
func (w *window) refused(rows int) { w.resize(-0.5 * float64(rows)) }

func (w *window) resize(by float64) { w.size = min(max(w.size+by, minWindow), maxWindow) }
