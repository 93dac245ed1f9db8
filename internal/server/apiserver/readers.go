package apiserver

import (
	"cmp"
	"context"
	"time"
)

// Reads and handshakes have a share of a process, and settlement has the rest. Each class of reads has a ration of processor time, at
// which its callers take turns. Two things shrink all the rations.
//
// Settlement is dozens of short steps on many nodes, and each waits behind whatever is running. So from just before a cut-off until
// its cycle is settled there is a hush. It does not depend on who reads, so no crowd comes too suddenly.
//
// A process may also have fewer cores than it can see, as when nodes share a host. So a crowd gets only as much as leaves the process's timers on time.

const (
	// readersPart divides the cores, to give how many all classes of reads have together.
	readersPart = 2
	// leastRationedCores is what a smaller process counts as in its rations, which would otherwise be too few calls for its members.
	leastRationedCores = 4
	// A hush leaves hushScale of each ration, which is enough for the few who read at such a moment. A crowd may be left leastScale then.
	hushScale, leastScale = 1.0 / 64, 1.0 / 256
	// Outside a hush, a crowd has hushScale however late the timers are. Its handshakes have greetingScale, since writes may be waiting for them.
	greetingScale = 1.0 / 16
	// A class can save up its ration for rationSaved.
	rationSaved = 250 * time.Millisecond
	// maxDebt is the longest that a class waits for what it has spent. A turn that seemed dearer was waiting for a state machine.
	maxDebt = 200 * time.Millisecond

	// A hush begins this part of the floods' lead before the cut-off, and lasts for this part of a cycle after it at most, or for maxHush.
	hushLeadPart, hushPart = 4, 3
	maxHush                = 5 * time.Second
	// It outlasts this process's part in settlement by this part of what that took, up to maxLinger. Other nodes then still need its signatures.
	lingerPart, maxLinger = 2, 100 * time.Millisecond

	// Readers are a crowd once so many members and new connections have come within one crowdWindow, and until a whole one has had fewer who came or waited.
	crowdSize, crowdWindow = 48, time.Second
	// A crowd begins with crowdScale of the rations. After each probeEvery they halve if that timer was probeLate, and otherwise grow by probeGain.
	crowdScale            = 1.0 / 32
	probeEvery, probeLate = 10 * time.Millisecond, 3 * time.Millisecond
	probeGain             = 1.1

	// callTime is about what a call takes outside the processor's turns, for TLS, HTTP and its auth token. Each byte of its answer takes byteTime more.
	callTime, byteTime = 200 * time.Microsecond, 10 * time.Nanosecond
)

// A ration is processor time that comes at a steady rate.
type ration struct {
	// cores is the rate when nothing shrinks it.
	cores float64
	// credit is what was left at a time.
	credit time.Duration
	at     time.Time
}

// refill brings the credit up to date at a part of the full rate, and returns how long it will be until there is any.
func (r *ration) refill(now time.Time, scale float64) time.Duration {
	over := func(d time.Duration) time.Duration { return time.Duration(float64(d) * r.cores * scale) }
	r.credit = min(max(r.credit, -over(maxDebt))+over(min(now.Sub(r.at), rationSaved+maxDebt)), over(rationSaved))
	r.at = now
	return time.Duration(float64(-r.credit) / (r.cores * scale))
}

// A hush is the time in which reads give way to one cycle.
type hush struct {
	cycle               uint64
	from, cutoff, until time.Time
	lastSettled         uint64
}

func (h *hush) covers(now time.Time) bool { return !now.Before(h.from) && now.Before(h.until) }

// hushFor plans the hush of a cycle of some length, whose cut-off is no more than a lead away.
func (p *processor) hushFor(cycle uint64, cutoff time.Time, lead, length time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if settled := p.hush.lastSettled; settled < cycle { // This node's clock may be slow.
		p.hush = hush{cycle: cycle, from: cutoff.Add(-lead / hushLeadPart), cutoff: cutoff, until: cutoff.Add(min(length/hushPart, maxHush)), lastSettled: settled}
	}
}

// settled ends the hush soon, if it was for a cycle up to this one.
func (p *processor) settled(cycle uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := &p.hush
	if h.lastSettled < h.cycle && h.cycle <= cycle {
		now := time.Now()
		if end := now.Add(min(max(now.Sub(h.cutoff), 0)/lingerPart, maxLinger)); end.Before(h.until) {
			h.until = end
		}
		p.serve()
	}
	h.lastSettled = max(h.lastSettled, cycle)
}

// A throng tells when readers are a crowd, and how much they may then have.
type throng struct {
	// arrivals counts those who have come since the window began.
	arrivals int
	began    time.Time
	// scale is zero unless they are a crowd, which lasts until a time at least.
	scale float64
	until time.Time
	// slowHost makes each probe late. Only tests set it, since their clock is never late.
	slowHost time.Duration
}

// arrive counts a reader that was last seen at a time. It needs the lock, as do scale, untilRationed and setAlarm.
func (p *processor) arrive(seen *time.Time) {
	t, now := &p.throng, time.Now()
	if now.Sub(t.began) >= crowdWindow {
		t.arrivals = 0
		t.began = now
	}
	if seen.Before(t.began) {
		t.arrivals++
	}
	*seen = now
	if t.arrivals < crowdSize {
		return
	}
	t.until = now.Add(crowdWindow)
	if t.scale == 0 {
		t.scale = crowdScale
		p.probe()
	}
}

// probe goes on setting a crowd's scale by how late a timer is, for as long as there is a crowd.
func (p *processor) probe() {
	due := time.Now().Add(probeEvery)
	time.AfterFunc(probeEvery+p.throng.slowHost, func() {
		now := time.Now()
		p.mu.Lock()
		defer p.mu.Unlock()
		t := &p.throng
		if len(p.classes[Answering].backlogged) >= crowdSize || p.classes[Greeting].waiting() >= crowdSize {
			t.until = now.Add(crowdWindow)
		}
		switch {
		case now.After(t.until):
			t.scale = 0
			p.serve()
			return
		case now.Sub(due) >= probeLate:
			t.scale = max(t.scale/2, leastScale)
		case !p.hush.covers(now):
			t.scale = min(t.scale*probeGain, 1)
		}
		p.probe()
		p.serve()
	})
}

// waiting counts the turns that a class has yet to begin, up to a crowd's worth.
func (c *Cores) waiting() (turns int) {
	for _, u := range c.backlogged[:min(len(c.backlogged), crowdSize)] {
		turns += len(u.waiting)
	}
	return turns
}

// scale returns the part of its ration that a class now has.
func (c *Cores) scale(now time.Time) float64 {
	p := c.processor
	scale := cmp.Or(p.throng.scale, 1)
	switch {
	case p.hush.covers(now):
		return min(scale, hushScale)
	case c == &p.classes[Greeting]:
		return max(scale, greetingScale)
	}
	return max(scale, hushScale)
}

// untilRationed returns how long a class of reads must wait for what it has spent, or for the end of a hush.
func (c *Cores) untilRationed() time.Duration {
	now, p := time.Now(), c.processor
	wait := c.ration.refill(now, c.scale(now))
	if p.hush.covers(now) {
		return min(wait, p.hush.until.Sub(now))
	}
	return wait
}

// spend counts a turn's own time, and the estimate of what follows it. A full ration bounds only the latter, since a class has only so many cores.
func (c *Cores) spend(took, estimate time.Duration) {
	now := time.Now()
	scale := c.scale(now)
	c.ration.refill(now, scale)
	c.ration.credit -= estimate
	if scale < 1 {
		c.ration.credit -= took
	}
}

// setAlarm has the processor serve again once a class that waits for its ration has it. No turn may be left to end by then.
func (p *processor) setAlarm() {
	soonest, needed := maxDebt, false
	for i := range p.classes {
		if c := &p.classes[i]; c.reads && len(c.backlogged) > 0 && c.running == 0 {
			soonest = min(soonest, c.untilRationed())
			needed = true
		}
	}
	soonest = max(soonest, time.Millisecond) // Timers are no finer, and rounding must not make a loop.
	switch {
	case !needed:
	case p.alarm != nil:
		p.alarm.Reset(soonest)
	default:
		p.alarm = time.AfterFunc(soonest, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.serve()
		})
	}
}

// admit waits for a caller's turn to begin work that is spread over the standard library's goroutines. It fails only if ctx ends first.
// Seen says when the reader last came, or is nil for one that is known by its name.
func (c *Cores) admit(ctx context.Context, caller string, seen *time.Time, estimate time.Duration) error {
	c.processor.mu.Lock()
	if seen == nil {
		seen = &c.user(caller).seen
	}
	c.processor.arrive(seen)
	c.processor.mu.Unlock()
	t, err := c.take(ctx, caller)
	if err == nil {
		c.end(t, 0, estimate)
	}
	return err
}

// charge adds to the estimate for what a caller was admitted to do.
func (c *Cores) charge(caller string, estimate time.Duration) {
	c.processor.mu.Lock()
	defer c.processor.mu.Unlock()
	c.user(caller).position += estimate
	c.spend(0, estimate)
}
