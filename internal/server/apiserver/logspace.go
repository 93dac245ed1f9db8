package apiserver

import (
	"context"
	"sync"
	"time"
)

const (
	// A room for rows on their way through a log starts at firstLogRoom, so that the first cut-off in a flood does not find it at its largest.
	leastLogRoom, firstLogRoom = 256, 4 << 10
	// It shrinks while its calls take longer than logStages times the quickest, and logBacklog more.
	// A request that the council refuses goes through one log, and one that it passes on through three.
	logStages, logBacklog = 3, 100 * time.Millisecond
)

// A callPace is how long calls take from their turn until their rows have been through the log.
type callPace struct {
	// quickest is the least time that any has taken, and usual a moving average.
	quickest, usual time.Duration
}

func (p *callPace) observe(took time.Duration) {
	p.quickest = min(p.quickest, took)
	p.usual += (took - p.usual) / 8
}

// lead is how long before floods stop for a cut-off the last of these calls should begin. One
// that began later would hardly make the cut, and settlement would wait behind it.
func (p *callPace) lead() time.Duration { return p.usual * 5 / 4 }

// windowStep returns by how much a window changes for each row of a call that took so long. Filled says that the window
// was well filled when the call began, so that a quick call says something about the window's size.
//
// A row adds up to half a row if it was quicker than the target, and takes up to half a row if
// it was slower. The window learns of its effect a round late, so larger steps make it swing.
func windowStep(took, target time.Duration, filled bool) float64 {
	step := max(1-float64(took)/float64(target), -1) / 2
	if step > 0 && !filled {
		return 0
	}
	return step
}

// A logSpace keeps a room as small as keeps its log busy. More rows would only wait in the log, where a cut or a lock cannot overtake them.
type logSpace struct {
	rightOfWay *rightOfWay
	quota      *quota
	most       int

	mu     sync.Mutex
	pace   callPace
	window float64
}

func newLogSpace(r *rightOfWay, q *quota) *logSpace {
	most := q.size
	q.resize(min(most, firstLogRoom))
	return &logSpace{rightOfWay: r, quota: q, most: most, window: float64(q.size), pace: callPace{quickest: maxTarget}}
}

// await takes room for a call in its turn. It returns what gives the room back, or nil.
// A flood's call whose turn comes too late for a cut-off leaves the room to others, and asks again afterwards.
func (l *logSpace) await(ctx context.Context, v *visit, caller string, rows int) (release func()) {
	arrived := time.Now()
	if !l.quota.await(ctx, caller, rows, v.patience()) {
		return nil
	}
	if time.Since(arrived) >= longQueueing && l.quota.exceeds(caller, 0) {
		l.rightOfWay.floods.exceeded(caller, v.procedure)
	}
	l.mu.Lock()
	lead := l.pace.lead()
	l.mu.Unlock()
	if y := l.rightOfWay.holds(caller, v.procedure, lead); y != nil {
		l.quota.give(caller, rows)
		v.waitOut(ctx, y, arrived)
		if ctx.Err() != nil || !l.quota.await(ctx, caller, rows, v.patience()) {
			return nil
		}
	}
	began, filled := time.Now(), l.quota.crowded()
	return func() {
		if v.ordered.Load() { // Otherwise a member could swell the room with rows that are refused at no cost.
			l.adapt(rows, time.Since(began), filled)
		}
		l.quota.give(caller, rows)
	}
}

func (l *logSpace) adapt(rows int, took time.Duration, filled bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace.observe(took)
	l.window += float64(rows) * windowStep(took, logStages*l.pace.quickest+logBacklog, filled)
	l.window = min(max(l.window, leastLogRoom), float64(l.most))
	l.quota.resize(int(l.window))
}
