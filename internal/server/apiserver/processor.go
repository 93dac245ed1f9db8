package apiserver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// A turn is charged the time that it took, within these bounds. A longer one has been waiting for something, and not working.
const minCharge, maxCharge = 10 * time.Microsecond, 250 * time.Millisecond

// maxUsers is more than there are members and peers. Only strangers' addresses come to so many.
const maxUsers = 1 << 16

// A processor runs callers' work on only some of the cores, so that however much arrives, the log and the state machines still run.
//
// A core that comes free goes to the class that has the fewest, and there to the caller that has had the least time, by
// start-time fair queueing. So a caller whose work is dear, as bad signatures are, gets fewer turns and no more time.
type processor struct {
	cores int
	// slots is how many cores all classes share. A class that has none may take one more.
	slots int
	// readSlots is how many of those the classes of reads share.
	readSlots int
	// firmOf says whose share a caller uses.
	firmOf func(caller string) string

	mu               sync.Mutex
	running, reading int
	classes          [classCount]Cores
	hush             hush
	throng           throng
	// alarm serves the turns that wait only for their ration.
	alarm *time.Timer
}

// Cores is one class's way to the processor.
type Cores struct {
	processor      *processor
	most           int
	settles, reads bool
	ration         ration

	running, pauses int
	// virtualTime is the furthest position from which a turn has begun.
	virtualTime time.Duration
	users       map[string]*coreUser // Those that are idle are forgotten once there are very many.
	backlogged  []*coreUser          // those that wait, in the order in which they began to
}

// A coreUser is one caller's part of a class.
type coreUser struct {
	// position rises by the time that the caller has had. The lowest goes next.
	position time.Duration
	waiting  []chan struct{} // Each is closed when its turn begins.
	seen     time.Time       // when it last began a read
}

// A coreTurn is one core, held by one caller.
type coreTurn struct {
	user  *coreUser
	began time.Time
}

func newProcessor(cores int) *processor {
	p := &processor{cores: cores, slots: max(1, cores-max(1, cores/8)), readSlots: max(1, cores/readersPart)}
	p.firmOf = func(caller string) string { return caller }
	for i, class := range classes {
		most := min(max(1, int(class.share*float64(cores))), p.slots)
		p.classes[i] = Cores{
			processor: p, most: most, settles: class.settles, reads: class.reads, users: map[string]*coreUser{},
			ration: ration{cores: max(class.share*float64(max(cores, leastRationedCores)), 0.5)},
		}
	}
	return p
}

// mayBegin needs the lock, as do begin, dequeue and serve.
func (c *Cores) mayBegin() bool {
	p := c.processor
	shared := p.running < p.slots && (!c.reads || p.reading < p.readSlots)
	return c.pauses == 0 && c.running < c.most && (c.running == 0 || c.settles || shared) && (!c.reads || c.untilRationed() <= 0)
}

func (c *Cores) begin(u *coreUser) {
	c.addRunning(1)
	c.virtualTime = max(c.virtualTime, u.position)
	u.position += minCharge
}

func (c *Cores) addRunning(change int) {
	c.running += change
	c.processor.running += change
	if c.reads {
		c.processor.reading += change
	}
}

func (c *Cores) dequeue(u *coreUser, place int) {
	u.waiting = slices.Delete(u.waiting, place, place+1)
	if len(u.waiting) == 0 {
		c.backlogged = slices.DeleteFunc(c.backlogged, func(other *coreUser) bool { return other == u })
	}
}

// serve begins all the turns that may begin.
func (p *processor) serve() {
	for {
		var next *Cores
		for i := range p.classes {
			if c := &p.classes[i]; len(c.backlogged) > 0 && c.mayBegin() && (next == nil || c.running < next.running) {
				next = c
			}
		}
		if next == nil {
			p.setAlarm()
			return
		}
		u := slices.MinFunc(next.backlogged, func(a, b *coreUser) int { return cmp.Compare(a.position, b.position) })
		close(u.waiting[0])
		next.dequeue(u, 0)
		next.begin(u)
	}
}

// take waits for a caller's turn. It fails only if ctx ends first.
func (c *Cores) take(ctx context.Context, caller string) (coreTurn, error) {
	if err := ctx.Err(); err != nil {
		return coreTurn{}, err
	}
	u, begun := c.join(caller)
	if begun != nil {
		select {
		case <-begun:
		case <-ctx.Done():
			if c.giveUp(u, begun) {
				return coreTurn{}, ctx.Err()
			}
		}
	}
	return coreTurn{user: u, began: time.Now()}, nil
}

// user needs the lock.
func (c *Cores) user(caller string) *coreUser {
	caller = c.processor.firmOf(caller)
	u := c.users[caller]
	if u == nil {
		if len(c.users) >= maxUsers {
			maps.DeleteFunc(c.users, func(_ string, u *coreUser) bool { return len(u.waiting) == 0 })
		}
		u = new(coreUser)
		c.users[caller] = u
	}
	return u
}

// join begins a turn, or else returns a channel that is closed when it has begun.
func (c *Cores) join(caller string) (*coreUser, chan struct{}) {
	c.processor.mu.Lock()
	defer c.processor.mu.Unlock()
	u := c.user(caller)
	u.position = max(u.position, c.virtualTime)
	if len(c.backlogged) == 0 && c.mayBegin() {
		c.begin(u)
		return u, nil
	}
	if len(u.waiting) == 0 {
		c.backlogged = append(c.backlogged, u)
	}
	begun := make(chan struct{})
	u.waiting = append(u.waiting, begun)
	if c.reads {
		c.processor.serve()
	}
	return u, begun
}

// giveUp ends a wait. It reports false if the turn has begun meanwhile.
func (c *Cores) giveUp(u *coreUser, begun chan struct{}) bool {
	c.processor.mu.Lock()
	defer c.processor.mu.Unlock()
	place := slices.Index(u.waiting, begun)
	if place >= 0 {
		c.dequeue(u, place)
	}
	return place >= 0
}

// give ends a turn.
func (c *Cores) give(t coreTurn) { c.end(t, min(time.Since(t.began), maxCharge), 0) }

// end ends a turn that took some time, and is to be followed by some more work.
func (c *Cores) end(t coreTurn, took, estimate time.Duration) {
	p := c.processor
	p.mu.Lock()
	defer p.mu.Unlock()
	t.user.position += took + estimate
	if c.reads {
		c.spend(took, estimate)
	}
	c.addRunning(-1)
	p.serve()
}

// addPauses begins or ends one of a class's pauses, which may overlap.
func (c *Cores) addPauses(change int) {
	c.processor.mu.Lock()
	defer c.processor.mu.Unlock()
	c.pauses += change
	c.processor.serve()
}
