package apiserver

import (
	"time"

	"korvane.example/korvane/api"
)

// These are for the room of Submit.
const (
	// A process has at most maxWindow rows in progress for each core that its callers share, up to so many cores, whatever its window has grown to.
	maxWindow, windowCores = 32 << 10, 8
	// The window starts at firstWindow, so that the first burst after a restart is under a second of a small group's work.
	firstWindow = 4 << 10
	minWindow   = 512
	// A call should take targetBacklog longer, from its turn until its answer, than the quickest ever has. The window follows
	// that, because no fixed number of rows suits both a large host and a small one. More in progress would only wait
	// behind the processors, where nobody can be served first and a cut-off waits too.
	targetBacklog = 350 * time.Millisecond
	// The target stays within these bounds, however near or far the other authorities are.
	minTarget, maxTarget = 550 * time.Millisecond, 1500 * time.Millisecond

	// A member with at most lightRows here goes ahead without waiting. Only such calls get the last lightRoom rows of a process's most.
	lightRows = 16
	lightRoom = 2 << 10
	// maxAhead is the most rows that may have gone ahead. It leaves room for the largest call, however many members there are.
	maxAhead = maxWindow - lightRoom - api.MaxRows
)

// These are for the other rooms.
const (
	// smallCalls is how many of the largest calls that may go ahead would fill a room. Half as many may do so at once.
	smallCalls = 256
	// A room for rows on their way through a log starts at firstLogRoom, so that the first cut-off in a flood does not find it at its largest.
	leastLogRoom, firstLogRoom = 256, 4 << 10
	// It shrinks while its calls take longer than logStages times the quickest, and logBacklog more.
	// A request that the council refuses goes through one log, and one that it passes on through three.
	logStages, logBacklog = 3, 100 * time.Millisecond
)

// bounds is all in which one room's [fairQueue] differs from another's.
type bounds struct {
	// The window begins at first, and stays between least and widest.
	first, least, widest int
	// most bounds the rows in progress, of which the last reserve are only for calls that go ahead.
	most, reserve int
	// assured bounds both the rows and the load that may be in progress although the window is full.
	assured int
	// share, unless it is 0, is the most that one caller may have. It is for calls that may be stuck, whose room does not come round to others.
	share int
	// A window is well filled once one part in filledPart is in use.
	filledPart int
	// light returns the most rows with which one caller may go ahead of those that wait, and with which all together may.
	light func(window int) (each, all int)
	// aim returns how long a call should take. It is nil unless the rows go through a log.
	aim func(quickest time.Duration) time.Duration
}

// submitBounds returns the bounds for Submit, in a process whose callers share so many cores.
func submitBounds(cores int) bounds {
	most := maxWindow * min(cores, windowCores)
	return bounds{
		first: firstWindow, least: minWindow, widest: most, most: most, reserve: lightRoom, filledPart: 2, assured: assuredPerCore * cores,
		light: func(int) (int, int) { return lightRows, maxAhead },
		aim: func(quickest time.Duration) time.Duration {
			return min(max(quickest+targetBacklog, minTarget), maxTarget)
		},
	}
}

// memoryBounds returns the bounds of a room whose size is fixed.
func memoryBounds(size, share int) bounds {
	return bounds{
		first: size, least: size, widest: size, most: size + size/2, reserve: size / 2, share: share,
		filledPart: 3, // One caller may have only half.
		light: func(window int) (int, int) {
			each := max(window/smallCalls, min(size/smallCalls, minCost))
			return each, each * smallCalls / 2
		},
	}
}

// logBounds returns the bounds of a room for rows that a cut or a lock cannot overtake.
func logBounds(size, share int) bounds {
	b := memoryBounds(size, share)
	b.first = min(size, firstLogRoom)
	b.least = leastLogRoom
	b.aim = func(quickest time.Duration) time.Duration { return logStages*quickest + logBacklog }
	return b
}

// A callPace is how long calls take from their turn until their rows have been through the log.
type callPace struct {
	// quickest is the least time that any has taken, and usual a moving average.
	quickest, usual time.Duration
	// unhindered is what one would take through an idle log. If a room's first calls are a flood's, even the quickest takes far longer.
	unhindered time.Duration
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
