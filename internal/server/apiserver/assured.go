package apiserver

import (
	"slices"
	"time"
)

// A window is sized by how long answers take. So it knows nothing of a rush until that has been answered, and it shrinks when answers
// are slow for reasons of their own, such as a checkpoint. Neither must keep out rows that the group has the processors for.
const (
	// assuredPerCore is how many rows venues may bring those in progress to, for each core, while answers are prompt. Seven of those are under half a second of work.
	// Members get no such credit: anybody could spend it on retries, which cost ten times as much.
	assuredPerCore = 12 << 10
	// A venue's row is a load of 1, and anybody else's is memberLoad, since it has signatures of its own.
	memberLoad = 4
	// However small its window, an authority takes the load that it can answer in its target time, at the rate of the best of its last provenSeconds.
	// The window finds the same in a lasting overload, so that builds no backlog.
	provenSeconds = 8
	// In a rush every stage is slower, and with an authority away so is the log. Calls then need longer than the target, and a window that is sized for
	// the target would leave cores idle. So venues' rows get rushDepth times as long, until answers have been slow for rushLasts. What lasts longer is a flood.
	rushDepth = 2
	rushLasts = 10 * time.Second
	// onsetLasts is how much of that time they keep their assured rows. By then the authority has shown what it can answer.
	onsetLasts = 2 * time.Second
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

func (c *queuedCall) loadOf(rows int) int {
	if c.ofVenue {
		return rows
	}
	return memberLoad * rows
}

// count adds a call's rows to those in progress, or with a sign of -1 takes them off.
func (q *fairQueue) count(c *queuedCall, sign int) {
	c.flow.inProgress += sign * c.rows
	q.inProgress += sign * c.rows
	q.load += sign * c.loadOf(c.rows)
	if c.ofVenue {
		q.ofVenues += sign * c.rows
	}
}

// strainedFor returns for how long the authority has counted as overloaded, or zero if it does not.
func (q *fairQueue) strainedFor(now time.Time) time.Duration {
	if !now.Before(q.strainedUntil) {
		return 0
	}
	return now.Sub(q.strainedSince)
}

// provenLoad returns the load below which calls begin although the window is full. Only venues' rows can make up what it gains in a rush.
func (q *fairQueue) provenLoad(now time.Time) int {
	if q.assured == 0 {
		return 0
	}
	inTarget := int(q.target().Seconds() * float64(q.answered.bestRate(now)))
	proven := min(q.assured, inTarget)
	if q.strainedFor(now) < rushLasts {
		proven = min(proven+q.ofVenues, rushDepth*inTarget)
	}
	return proven
}

// slowFrom returns how long a call must take to show that this authority is slow.
func (q *fairQueue) slowFrom(now time.Time) time.Duration {
	if q.assured > 0 && q.strainedFor(now) < rushLasts && 2*q.ofVenues > q.inProgress {
		return (1 + rushDepth) * q.target()
	}
	return 2 * q.target()
}
