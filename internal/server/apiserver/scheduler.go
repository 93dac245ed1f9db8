package apiserver

import (
	"runtime"

	"korvane.example/korvane/internal/replica"
)

// A Scheduler decides whose work one process does next. It shares the process's cores, its memory and its room in the log
// among callers, by the tables in costs.go, and settlement goes before them all.
type Scheduler struct {
	node       *replica.Node
	processor  *processor
	rightOfWay *rightOfWay
	// submissions is nil at a ledger.
	submissions *Queue
}

// NewScheduler returns the scheduler of a node that has yet to run.
func NewScheduler(n *replica.Node) *Scheduler {
	p := newProcessor(runtime.GOMAXPROCS(0))
	return &Scheduler{node: n, processor: p, rightOfWay: &rightOfWay{floods: p.floods}}
}

// Cores returns the way to the processor for one class of work.
func (s *Scheduler) Cores(class Class) *Cores { return &s.processor.classes[class] }

// Settled tells the scheduler the last cycle for whose settlement this process has nothing more to do.
func (s *Scheduler) Settled(cycle uint64) { s.rightOfWay.settled(cycle) }
