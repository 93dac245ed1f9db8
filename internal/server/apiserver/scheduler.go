package apiserver

import (
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// A Scheduler decides whose work one process does next. It shares the process's cores, its memory and its room in the log
// among callers, by the tables in costs.go, and settlement goes before them all.
type Scheduler struct {
	node       *replica.Node
	processor  *processor
	rightOfWay *rightOfWay
	queues     [roomCount]*Queue
	checkPause checkPause
	// submissions is nil at a ledger.
	submissions *Submissions
}

// NewScheduler returns the scheduler of a node that has yet to run.
func NewScheduler(n *replica.Node) *Scheduler {
	s := newScheduler(n, parallel.Cores())
	if n != nil {
		s.processor.firmOf = func(caller string) string { return n.Net().FirmNamed(caller) }
	}
	return s
}

func newScheduler(n *replica.Node, cores int) *Scheduler {
	p := newProcessor(cores)
	s := &Scheduler{node: n, processor: p, rightOfWay: &rightOfWay{floods: newFloods(), hush: p.hushFor}}
	s.checkPause.checks = s.Cores(Checking)
	for room, r := range rooms {
		q := &Queue{node: n, rightOfWay: s.rightOfWay, firmOf: s.firmOf, fair: newFairQueue(Room(room).bounds(p.slots))}
		q.check = sync.OnceValue(func() func(*pb.Pass) protocol.Reason { return r.audience.check(n) })
		if r.ofStreams {
			q.streams = eviction.NewPool(r.size / minCost)
		}
		s.queues[room] = q
	}
	return s
}

// firmOf returns the name under which a caller's calls are counted. A firm's accounts share all that it has.
func (s *Scheduler) firmOf(caller string) string { return s.processor.firmOf(caller) }

// Queue returns the way into a room.
func (s *Scheduler) Queue(room Room) *Queue { return s.queues[room] }

// Cores returns the way to the processor for one class of work.
func (s *Scheduler) Cores(class Class) *Cores { return &s.processor.classes[class] }

// Settled tells the scheduler the last cycle for whose settlement this process has nothing more to do.
func (s *Scheduler) Settled(cycle uint64) {
	s.rightOfWay.settled(cycle)
	s.processor.settled(cycle)
	if b := s.queues[Obligations].brake; b != nil {
		b.settled(cycle)
	}
}

// Committed tells an authority's scheduler the last cycle whose certificate it has signed.
func (s *Scheduler) Committed(cycle uint64) { s.checkPause.committed(cycle) }

// Due tells an authority's scheduler that the cut-off of a cycle of this length has come, and how long a block takes, or 0 if that is not known.
// Distance is the round trip to the furthest quorum.
func (s *Scheduler) Due(cycle uint64, length, blockTime, distance time.Duration) {
	s.checkPause.due(cycle, length, blockTime)
	unhindered := maxTarget
	if blockTime > 0 { // A call may have to wait for one block to end. A block can seem to take no time after a stall, but needs a round trip and a half.
		unhindered = max(2*blockTime, 3*distance)
	}
	for _, room := range []Room{BondRequests, CashRequests, MixedRequests} {
		q := s.queues[room]
		q.mu.Lock()
		q.fair.pace.unhindered = unhindered
		q.mu.Unlock()
	}
}
