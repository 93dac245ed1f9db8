// Package timetable says when a cycle's drafts are worth calling for. Nothing replicated depends on it:
// each authority goes by its own timings, and the log decides where the marks are.
package timetable

import (
	"slices"
	"time"
)

const (
	// The first draft comes usualLead before the cut-off, or a part in usualPart of the cycle if that is less. A slow one comes earlier, up to half the cycle.
	usualLead, usualPart = 10 * time.Second, 6
	// So does that of a large book, which may take slowestRow for each obligation if it proves contested.
	slowestRow = 2500 * time.Nanosecond
	// A mend comes when a part in mendPart of the time has gone since the last mark, and leastMended obligations have come.
	mendPart, leastMended = 3, 1 << 13
	// It comes sooner if the obligations that wait would take a part in backlogPart of the time that is left.
	backlogPart = 6
	// voteTime is about how long a vote, or the cut, takes to be ordered. Only a mend that was delayed shows a slower log.
	voteTime, longestDelay = 100 * time.Millisecond, 500 * time.Millisecond
	// Each further draft comes when a part in shrinkage of the time is left.
	shrinkage = 4
	// remembered is how many cycles' first drafts are gone by.
	remembered = 4
)

// A Timetable remembers how long drafts have taken. The zero value is ready for use.
type Timetable struct {
	firsts []time.Duration
	// left is how long before its cut-off the last draft began, and expected is how long the next repair should take.
	left, expected time.Duration
	// marked is how long before its cut-off the last draft or mend began.
	// overhead is how much of that it would have taken with no new obligations, if it was a mend.
	marked, overhead time.Duration
	// called is how much time was left when this authority last voted for a mend, or zero once that has begun. delay is how much later that was.
	called, delay time.Duration
	// perRow is the least that any mend of the cycle has taken for each obligation, or zero.
	perRow time.Duration
}

// Note takes the timing of a draft that began with so much time left, and came after so many others of its cycle.
func (t *Timetable) Note(earlier int, left, took time.Duration) {
	t.left = left
	t.marked = left
	t.overhead = 0
	t.called = 0
	t.expected = took
	if earlier == 0 {
		t.firsts = append(t.firsts[max(0, len(t.firsts)+1-remembered):], took)
		t.expected = took / 2
		t.perRow = 0
		t.delay = 0
	}
}

// ExpectWhole says that the next draft will be a whole one. No mend can be made meanwhile, so none is called for that the cut would abandon.
func (t *Timetable) ExpectWhole() {
	if len(t.firsts) > 0 {
		t.expected = max(t.expected, 2*t.firsts[len(t.firsts)-1])
	}
}

// NoteCall takes the time that was left at this authority's first vote for a mend.
func (t *Timetable) NoteCall(left time.Duration) { t.called = left }

// NoteMend takes the time that was left when a mend began, how long it took, and how many obligations were new to it.
// What those cannot account for is overhead, as when a mend unties an auction's knots afresh.
func (t *Timetable) NoteMend(left, took time.Duration, rows int) {
	t.marked = left
	t.delay = max(0, t.called-left)
	t.called = 0
	t.overhead = max(took/4, took-t.perRow*time.Duration(rows))
	if perRow := took / time.Duration(max(1, rows)); t.perRow == 0 || perRow < t.perRow {
		t.perRow = perRow
	}
}

// MendDue reports whether to call for a mend, with so many obligations since the last mark and so much time left.
// Mends come ever closer together, so a rush of any size leaves little for the cut-off, and a steady market pays for only a dozen.
// One that runs past the cut-off does work that the cut would have had to, so it is called for as long as there is time for its overhead.
func (t *Timetable) MendDue(unfitted int, left, balanceCheck time.Duration) bool {
	ordering := max(min(balanceCheck/2, voteTime), min(t.delay, longestDelay)-voteTime)
	if unfitted < leastMended || left <= ordering+t.overhead {
		return false
	}
	return left <= t.marked-t.marked/mendPart || t.perRow*time.Duration(unfitted) >= left/backlogPart && left <= t.marked-t.marked/backlogPart
}

// Window returns how long before the cut-off it becomes time to call for a draft, and how long before it is too late.
// It is given how many the cycle has, how many obligations they lack, its length, and how long before the cut-off the balance check comes.
// The window is empty if no further draft is worth while.
func (t *Timetable) Window(drafts, unfitted int, cycle, balanceCheck time.Duration) (opens, closes time.Duration) {
	if drafts == 0 {
		slowest := slices.Max(append([]time.Duration{0}, t.firsts...))
		return min(max(min(usualLead, cycle/usualPart), 3*slowest, time.Duration(unfitted)*slowestRow, 4*balanceCheck), cycle/2), 2 * balanceCheck
	}
	expected := max(t.expected, t.overhead+t.perRow*time.Duration(unfitted))
	closes = 2*balanceCheck + expected
	opens = min(max(t.left/shrinkage, closes+balanceCheck+expected/2), t.left*2/3)
	return opens, closes
}
