package apiserver

import (
	"slices"
	"time"
)

// A window is sized by how long answers take. So it knows nothing of a rush until that has been answered, and it shrinks when answers
// are slow for reasons of their own, such as a checkpoint. Neither must keep out rows that the group has the processors for.
const (
	// assuredPerCore is the load that a process may have in progress for each core, whatever its window is. Seven of those are under half a second of work.
	assuredPerCore = 12 << 10
	// A venue's row is a load of 1, and anybody else's is memberLoad, since it has signatures of its own.
	memberLoad = 4
	// An authority that is strained is assured only of what it can answer in its target time, at the rate of the best of its last provenSeconds.
	// The window finds the same in a lasting overload, so a host that is slower than its cores suggest builds no lasting backlog.
	provenSeconds = 8
)

// An answeredLoad has the load that was answered in each of the last seconds.
type answeredLoad struct {
	second   int64
	bySecond [provenSeconds]int
}

func (a *answeredLoad) turnTo(now time.Time) {
	for second := max(a.second, now.Unix()-provenSeconds) + 1; second <= now.Unix(); second++ {
		a.bySecond[uint64(second)%provenSeconds] = 0
	}
	a.second = max(a.second, now.Unix())
}

func (a *answeredLoad) add(load int, now time.Time) {
	a.turnTo(now)
	a.bySecond[uint64(a.second)%provenSeconds] += load
}

// bestRate returns the most that one of those seconds had.
func (a *answeredLoad) bestRate(now time.Time) int {
	a.turnTo(now)
	return slices.Max(a.bySecond[:])
}

func (f *flow) loadOfRow() int {
	if f.weight == venueWeight {
		return 1
	}
	return memberLoad
}

// assure returns the load below which calls begin although the window is full. Prompt says that answers are, and have lately been.
func (q *fairQueue) assure(prompt bool, now time.Time) int {
	if prompt || q.mostAssured == 0 {
		return q.mostAssured
	}
	return min(q.mostAssured, int(q.target().Seconds()*float64(q.answered.bestRate(now))))
}
