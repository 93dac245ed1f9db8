package apiserver

import (
	"slices"
	"time"

	"korvane.example/korvane/api"
)

const (
	// slowFor is how long one slow answer says that the next will be slow too.
	slowFor = 250 * time.Millisecond

	// storedWindows bounds the rows that a window leaves out, in case the shards are slower than the checks.
	storedWindows = 2
	// strainLasts is how long an authority counts as overloaded after its calls have, on average, taken longer than they should.
	// It goes on for as long as calls then queue, or each lull in an overload would let in a new backlog.
	strainLasts = 3 * time.Second

	// maxCredit is how far behind the others a member that has sent less than its share may stand. Without it such
	// a member would wait, after each call, for every member of a league to have one full call served.
	maxCredit = api.MaxRows

	// keepsPlace is how long a caller that has waited in vain keeps its place in a line of calls. It allows for a client that tries the other nodes first.
	keepsPlace = 30 * time.Second

	// A venue sends for many members, and only a motion can admit one. Its rows also cost a third as much to check.
	venueWeight = 32

	// A refused caller is told to stay away for as long as its calls have been waiting, within these bounds.
	minRetryAfter = 50 * time.Millisecond
	maxRetryAfter = time.Second
)

// A fairQueue decides whose rows go next in one room, by start-time fair queueing (Goyal, Vin and Cheng, 1996).
//
// Members that have calls waiting get equal numbers of rows, however many calls they make and however large.
// What one member does not use goes to the others, and a member that is alone gets everything.
// In a room with shares each has only one call waiting, and those go oldest first, so that the largest waits for just one of each other member.
// It has no clock and no lock.
type fairQueue struct {
	bounds
	// window is how many rows may be in progress. The call that fills it may overfill it.
	window     float64
	inProgress int
	waiting    int
	holders    int // the members with rows in progress
	// ahead counts those of the rows in progress that are light callers', and went ahead of a full window or of waiting calls.
	ahead int
	// held counts the rows of calls that have ended, which a [brake] has yet to let go. They count against no member, but the least window of them closes it.
	held int
	// stored counts those of the rows in progress that five authorities have checked and stored, and that did not go ahead.
	// The window leaves them out while it keepsUp, which it does not before strainedUntil.
	stored                       int
	keepsUp                      bool
	strainedSince, strainedUntil time.Time
	pace                         callPace
	// ofVenues counts those of the rows in progress that are venues'. While answers are prompt enough for a rush, they may go beyond the window, up to assured.
	ofVenues              int
	prompt, promptForRush bool
	// load weighs the rows in progress by their cost. Calls begin while it is below proven, even if the window is full.
	load, proven int
	answered     answeredLoad
	// begun has the calls in progress, oldest first.
	begun     []*queuedCall
	slowUntil time.Time
	// virtualTime is the furthest position from which a call has been served.
	virtualTime float64
	arrivals    float64
	members     map[string]*flow // There are only so many members.
	backlogged  []*flow          // those with calls waiting, in the order in which they began to wait
}

// A flow is one member's part of a fairQueue.
type flow struct {
	// position rises by each row that the member is served, divided by its weight. The member with the lowest goes next.
	position   float64
	weight     float64
	calls      []*queuedCall // oldest first
	waiting    int
	inProgress int
	// unsent counts the rows of its responses that are made and not yet sent.
	unsent int
	// held counts the rows that it has had go ahead, which a [brake] has yet to let go.
	held int
	// refusedAt is when it last had a call of which most rows never reached the log.
	refusedAt time.Time
	// gaveUpAt is zero unless its last call in the line waited in vain. Calls that go ahead leave it its place.
	gaveUpAt time.Time
}

// telling reports whether the time that a member's calls take says anything about the authority. Rows with bad signatures
// are slow by themselves, and the window does not shrink for them, so their sender could make the authority seem slow for good.
func (f *flow) telling(now time.Time) bool { return now.Sub(f.refusedAt) >= apartFor }

// A queuedCall waits until decided is closed. It has then either begun, or been refused.
type queuedCall struct {
	flow    *flow
	rows    int
	ofVenue bool
	arrived time.Time
	decided chan struct{}

	began             time.Time
	wentAhead, stored bool
	// among is how many rows were in progress once it had begun.
	among int
	// filled says that the window was well filled, so that the call's speed says something about the window's size.
	filled     bool
	retryAfter time.Duration // zero unless it was refused
}

func newFairQueue(b bounds) *fairQueue {
	return &fairQueue{bounds: b, window: float64(b.first), pace: callPace{quickest: maxTarget, unhindered: maxTarget}, members: map[string]*flow{}}
}

func (q *fairQueue) flowOf(member string) *flow {
	if q.members[member] == nil {
		q.members[member] = &flow{position: q.virtualTime - maxCredit, weight: 1}
	}
	return q.members[member]
}

// weigh sets a caller's weight. Nothing that the caller says of itself counts for that.
func (q *fairQueue) weigh(member string, isVenue bool) {
	f := q.flowOf(member)
	f.weight = 1
	if isVenue {
		f.weight = venueWeight
	}
}

// target is how long a call should take from its turn until its answer.
func (q *fairQueue) target() time.Duration { return q.aim(min(q.pace.quickest, q.pace.unhindered)) }

// slow reports whether calls take far longer than they should. The window cannot mend that if it is
// this authority that lags, while the others keep it busy with their batches.
func (q *fairQueue) slow(now time.Time) bool {
	return now.Before(q.slowUntil) || q.longestInProgress(now) > q.slowFrom(now)
}

func (q *fairQueue) longestInProgress(now time.Time) time.Duration {
	if oldest := slices.IndexFunc(q.begun, func(c *queuedCall) bool { return c.flow.telling(now) }); oldest >= 0 {
		return now.Sub(q.begun[oldest].began)
	}
	return 0
}

// start is the position from which a member's next call is served.
func (q *fairQueue) start(f *flow) float64 { return max(f.position, q.virtualTime-maxCredit) }

// place gives a member its position for a call that has just come.
func (q *fairQueue) place(f *flow, now time.Time) {
	q.arrivals++
	if q.share == 0 {
		f.position = q.start(f)
	} else if f.waiting == 0 && now.Sub(f.gaveUpAt) >= keepsPlace {
		f.position = q.arrivals
	}
}

// charge moves a member on by the rows that it is served. A place in a line of calls does not depend on them.
func (q *fairQueue) charge(f *flow, rows int) {
	if q.share == 0 {
		f.position += float64(rows) / f.weight
	}
}

// end is the position at which a member's waiting calls will all have been served.
func (q *fairQueue) end(f *flow) float64 { return q.start(f) + float64(f.waiting)/f.weight }

// last returns the member whose waiting calls would be served last.
func (q *fairQueue) last() (last *flow) {
	for _, f := range q.backlogged {
		if last == nil || q.end(f) >= q.end(last) {
			last = f
		}
	}
	return last
}

func (q *fairQueue) isLight(f *flow, rows int) bool {
	each, _ := q.light(int(q.window))
	return f.inProgress+f.waiting+f.unsent+f.held+rows <= each
}

func (q *fairQueue) mayGoAhead(f *flow, rows int) bool {
	more := rows
	if q.share > 0 { // Its one call in the line may wait for long, and must not keep its small ones out.
		more -= f.waiting
	}
	return q.isLight(f, more) && q.hasRoomAhead(rows)
}

func (q *fairQueue) hasRoomAhead(rows int) bool {
	_, all := q.light(int(q.window))
	return q.ahead+rows <= all && q.inProgress+rows <= q.most
}

// windowOpen reports whether a call that waits may begin. Light callers take up at most half of the
// window, however many rows they have. They do not wait, so a few dozen could otherwise keep it full for good.
func (q *fairQueue) windowOpen() bool {
	counted := q.inProgress - q.ahead + min(q.ahead, int(q.window)/2)
	leftOut := 0
	if q.prompt {
		leftOut = min(q.stored, storedWindows*int(q.window))
	}
	if q.promptForRush {
		leftOut = max(leftOut, min(q.ofVenues, q.assured-int(q.window)))
	}
	return q.held < minWindow && (counted-leftOut < int(q.window) || q.load < q.proven)
}

// review decides whether stored rows count against the window. It is sized by the load so far, and learns of a rush only a whole
// call later. Rows are stored in a third of that time, and at the pace of the group's processors. So while
// answers are prompt, a rush gets in as fast as it can be checked, and no more rows wait to be checked than ever did.
func (q *fairQueue) review(now time.Time) {
	q.prompt = q.assured > 0 && !now.Before(q.strainedUntil) && q.longestInProgress(now) <= q.target()
	q.promptForRush = q.assured > 0 && q.strainedFor(now) < onsetLasts && q.longestInProgress(now) <= rushDepth*q.target()
	q.keepsUp = q.stored > 0 && q.prompt
	q.proven = q.provenLoad(now)
}

// markStored notes that a call's rows only wait for the log and for their answers.
func (q *fairQueue) markStored(c *queuedCall, now time.Time) {
	if !c.stored && !c.wentAhead {
		c.stored = true
		q.stored += c.rows
		q.serve(now)
	}
}

func (q *fairQueue) hasRoom(rows int) bool {
	return q.windowOpen() && (q.inProgress+rows <= q.most-q.reserve || q.inProgress == 0)
}

// memberLimit is how many rows one member may have waiting. All members together may have twice that.
func (q *fairQueue) memberLimit() int {
	return max(int(q.window), min(q.inProgress, q.proven), api.MaxRows)
}

// overfull reports whether so many rows more would be too many to wait. Where members have shares, each may have one call wait.
func (q *fairQueue) overfull(rows int) bool {
	return q.share == 0 && q.waiting+rows > 2*q.memberLimit()
}

// overShare reports whether a member that has something here would have more than its share with so many rows more, or more than both
// an equal part and what it leaves for the others. So one that floods gets half at most.
func (q *fairQueue) overShare(f *flow, rows int) bool {
	const newcomers = 2
	may := int(q.window) / (q.holders + newcomers)
	if q.waiting == 0 {
		may = max(may, int(q.window)-q.inProgress-rows)
	}
	has := f.inProgress + f.unsent
	return has > 0 && has+rows > min(q.share, may)
}

// refuses reports whether a call of so many rows would be refused now.
func (q *fairQueue) refuses(f *flow, rows int) bool {
	switch {
	case q.share > 0:
		return f.waiting > 0 && !q.mayGoAhead(f, rows) || q.overShare(f, f.waiting+rows)
	case q.mayGoAhead(f, rows):
		return false
	case f.unsent >= q.most/2, f.waiting > 0 && f.waiting+rows > q.memberLimit():
		return true
	case q.waiting == 0 || !q.overfull(rows):
		return false
	}
	return q.end(f)+float64(rows)/f.weight >= q.end(q.last())
}

// exceeds reports whether so many rows more would take a member past its part of the window, and past what a light caller has.
func (q *fairQueue) exceeds(f *flow, rows int) bool {
	weights := f.weight
	for _, other := range q.backlogged {
		if other != f {
			weights += other.weight
		}
	}
	if q.share > 0 {
		return f.inProgress+f.waiting+f.unsent+rows > max(lightRows, min(q.share, int(q.window)/(int(weights)+q.holders)))
	}
	return f.inProgress+f.waiting+rows > max(lightRows, int(q.window*f.weight/weights))
}

func (q *fairQueue) retryAfter(f *flow, now time.Time) time.Duration {
	if len(f.calls) == 0 {
		f = q.last()
	}
	if f == nil {
		return minRetryAfter
	}
	return min(max(now.Sub(f.calls[0].arrived), minRetryAfter), maxRetryAfter)
}

// join begins a call, refuses it, or has it wait. To make room it refuses the calls that would be served last.
func (q *fairQueue) join(member string, rows int, now time.Time) *queuedCall {
	f := q.flowOf(member)
	c := &queuedCall{flow: f, rows: rows, ofVenue: f.weight == venueWeight, arrived: now, decided: make(chan struct{})}
	if q.refuses(f, rows) {
		c.retryAfter = q.retryAfter(f, now)
		close(c.decided)
		return c
	}
	q.place(f, now)
	q.review(now)
	if q.mayGoAhead(f, rows) && (q.waiting > 0 || !q.hasRoom(rows)) {
		q.goAhead(c, now)
		return c
	}
	if len(f.calls) == 0 {
		q.backlogged = append(q.backlogged, f)
	}
	f.calls = append(f.calls, c)
	f.waiting += rows
	q.waiting += rows
	q.serve(now)
	for q.overfull(0) {
		calls := q.last().calls
		q.refuse(calls[len(calls)-1], now)
	}
	return c
}

// serve begins waiting calls while the window has room.
func (q *fairQueue) serve(now time.Time) {
	q.review(now)
	for len(q.backlogged) > 0 && q.windowOpen() {
		next := q.backlogged[0]
		for _, f := range q.backlogged {
			if f.position < next.position {
				next = f
			}
		}
		c := next.calls[0]
		if !q.hasRoom(c.rows) {
			return
		}
		q.virtualTime = max(q.virtualTime, next.position)
		next.gaveUpAt = time.Time{}
		q.remove(c)
		q.begin(c, now)
	}
}

// serveLight gives the room of calls that went ahead to the light callers who found none, lowest position first.
// Otherwise those who call again at once would keep it for good.
func (q *fairQueue) serveLight(now time.Time) {
	for {
		var next *flow
		for _, f := range q.backlogged {
			if q.isLight(f, 0) && (next == nil || f.position < next.position) {
				next = f
			}
		}
		if next == nil || !q.hasRoomAhead(next.calls[0].rows) {
			return
		}
		c := next.calls[0]
		q.remove(c)
		q.goAhead(c, now)
	}
}

func (q *fairQueue) goAhead(c *queuedCall, now time.Time) {
	c.wentAhead = true
	q.ahead += c.rows
	q.begin(c, now)
}

func (q *fairQueue) begin(c *queuedCall, now time.Time) {
	q.charge(c.flow, c.rows)
	if c.flow.inProgress == 0 {
		q.holders++
	}
	q.count(c, 1)
	c.began = now
	q.begun = append(q.begun, c)
	c.among = q.inProgress
	c.filled = q.inProgress >= int(q.window)/q.filledPart
	close(c.decided)
}

func (q *fairQueue) remove(c *queuedCall) {
	f := c.flow
	f.calls = slices.DeleteFunc(f.calls, func(other *queuedCall) bool { return other == c })
	f.waiting -= c.rows
	q.waiting -= c.rows
	if len(f.calls) == 0 {
		q.backlogged = slices.DeleteFunc(q.backlogged, func(other *flow) bool { return other == f })
	}
}

// refuse ends the wait of a call, unless that has ended already.
func (q *fairQueue) refuse(c *queuedCall, now time.Time) {
	if !c.began.IsZero() || c.retryAfter > 0 {
		return
	}
	c.retryAfter = q.retryAfter(c.flow, now)
	c.flow.gaveUpAt = now
	q.remove(c)
	close(c.decided)
}

// vacate frees the room of a call that has begun.
func (q *fairQueue) vacate(c *queuedCall) {
	q.count(c, -1)
	if c.flow.inProgress == 0 {
		q.holders--
	}
	if c.wentAhead {
		q.ahead -= c.rows
	}
	if c.stored {
		q.stored -= c.rows
	}
	place := slices.Index(q.begun, c)
	q.begun = slices.Delete(q.begun, place, place+1)
}

// refill gives the room that a call has vacated to those who wait.
func (q *fairQueue) refill(c *queuedCall, now time.Time) {
	q.serve(now)
	if c.wentAhead {
		q.serveLight(now)
	}
}

// withdraw takes back a turn that was not used.
func (q *fairQueue) withdraw(c *queuedCall, now time.Time) {
	q.vacate(c)
	q.charge(c.flow, -c.rows)
	q.refill(c, now)
}

// finish ends a call that has begun, of which so many rows went through a log.
func (q *fairQueue) finish(c *queuedCall, ordered int, now time.Time) {
	q.vacate(c)
	if q.aim != nil {
		q.adapt(c, ordered, now)
	}
	q.refill(c, now)
}

// adapt keeps the window as small as keeps the log busy. Only the rows that went through
// the log count, or a member could swell it with rows that are refused at no cost.
func (q *fairQueue) adapt(c *queuedCall, ordered int, now time.Time) {
	took := now.Sub(c.began)
	if ordered > 0 {
		q.pace.observe(took)
		q.answered.add(c.loadOf(min(ordered, c.rows)), now)
	}
	if c.rows > minCost && ordered < c.rows/2 {
		c.flow.refusedAt = now
	}
	if ordered > 0 && took > q.slowFrom(now) && c.flow.telling(now) {
		q.slowUntil = now.Add(slowFor)
	}
	if q.pace.usual > q.target() || now.Before(q.strainedUntil) && c.began.Sub(c.arrived) >= longQueueing {
		if !now.Before(q.strainedUntil) {
			q.strainedSince = c.began
		}
		q.strainedUntil = now.Add(strainLasts)
	}
	step := float64(ordered) * windowStep(took, q.target(), c.filled)
	if step > 0 && q.keepsUp { // So many rows were not too many, and must not become so at the first slow answers.
		step = max(step, min(float64(ordered), float64(c.among)-q.window))
	}
	q.window = min(max(q.window+step, float64(q.least)), float64(q.widest))
}
