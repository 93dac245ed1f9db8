package apiserver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// A turn is charged the time that it took, within these bounds. A longer one has been waiting for something, and not working.
const minCharge, maxCharge = 10 * time.Microsecond, 250 * time.Millisecond

// A processor runs callers' work on only some of the cores, so that however much arrives, the log and the state machines still run.
//
// A core that comes free goes to the class that has the fewest, and there to the caller that has had the least time, by
// start-time fair queueing. So a caller whose work is dear, as bad signatures are, gets fewer turns and no more time.
type processor struct {
	// slots is how many cores all classes share. A class that has none may take one more.
	slots  int
	floods *floods

	mu      sync.Mutex
	running int
	classes [classCount]Cores
}

// Cores is one class's way to the processor.
type Cores struct {
	processor      *processor
	most           int
	settles, reads bool

	running, pauses int
	// virtualTime is the furthest position from which a turn has begun.
	virtualTime time.Duration
	users       map[string]*coreUser // There are only so many members and peers.
	backlogged  []*coreUser          // those that wait, in the order in which they began to
}

// A coreUser is one caller's part of a class.
type coreUser struct {
	// position rises by the time that the caller has had. The lowest goes next.
	position time.Duration
	waiting  []chan struct{} // Each is closed when its turn begins.
}

// A coreTurn is one core, held by one caller.
type coreTurn struct {
	caller string
	user   *coreUser
	began  time.Time
}

func newProcessor(cores int) *processor {
	p := &processor{floods: newFloods(cores), slots: max(1, cores-max(1, cores/8))}
	for i, class := range classes {
		most := min(max(1, int(class.share*float64(cores))), p.slots)
		p.classes[i] = Cores{processor: p, most: most, settles: class.settles, reads: class.reads, users: map[string]*coreUser{}}
	}
	return p
}

// mayBegin needs the lock, as do begin, dequeue and serve.
func (c *Cores) mayBegin() bool {
	return c.pauses == 0 && c.running < c.most && (c.running == 0 || c.settles || c.processor.running < c.processor.slots)
}

func (c *Cores) begin(u *coreUser) {
	c.running++
	c.processor.running++
	c.virtualTime = max(c.virtualTime, u.position)
	u.position += minCharge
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
	return coreTurn{caller: caller, user: u, began: time.Now()}, nil
}

// join begins a turn, or else returns a channel that is closed when it has begun.
func (c *Cores) join(caller string) (*coreUser, chan struct{}) {
	c.processor.mu.Lock()
	defer c.processor.mu.Unlock()
	u := c.users[caller]
	if u == nil {
		u = new(coreUser)
		c.users[caller] = u
	}
	u.position = max(u.position, c.virtualTime)
	if c.mayBegin() { // Then nobody is waiting.
		c.begin(u)
		return u, nil
	}
	if len(u.waiting) == 0 {
		c.backlogged = append(c.backlogged, u)
	}
	begun := make(chan struct{})
	u.waiting = append(u.waiting, begun)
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
func (c *Cores) give(t coreTurn) {
	p, took := c.processor, min(time.Since(t.began), maxCharge)
	if c.reads {
		p.floods.read(t.caller, took)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	t.user.position += took
	c.running--
	p.running--
	p.serve()
}

// addPauses begins or ends one of a class's pauses, which may overlap.
func (c *Cores) addPauses(change int) {
	c.processor.mu.Lock()
	defer c.processor.mu.Unlock()
	c.pauses += change
	c.processor.serve()
}
