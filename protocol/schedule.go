package protocol

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	maxTime   = 1 << 46    // in Unix milliseconds: the year 4199
	maxPeriod = 86_400_000 // the longest cycle or deadline, in milliseconds
)

// A period is a run of cycles of one length. It starts at the cut-off of the cycle that it comes after.
type period struct {
	after     uint64
	start, ms int64
}

// Cutoff returns when a cycle is due to close. The first cycle is number 1, and none is after LastCycle.
func (n *Network) Cutoff(cycle uint64) time.Time {
	p := n.period(func(p period) bool { return p.after <= cycle })
	return time.UnixMilli(p.start + int64(cycle-p.after)*p.ms)
}

// Due returns the last cycle that is due to have closed at t, or 0.
func (n *Network) Due(t time.Time) uint64 {
	p := n.period(func(p period) bool { return p.start <= t.UnixMilli() })
	return p.after + uint64(max(t.UnixMilli()-p.start, 0)/p.ms)
}

// LastCycle returns the last cycle whose cut-off can be written down.
func (n *Network) LastCycle() uint64 { return n.Due(time.UnixMilli(1 << 62)) }

// period returns the last period that has begun.
func (n *Network) period(begun func(period) bool) period {
	for _, p := range slices.Backward(n.schedule) {
		if begun(p) {
			return p
		}
	}
	return period{start: n.Origin, ms: n.Original().CycleMS}
}

// CutStatement says that a cycle is due to have closed. Its root counts the changes of the
// cycle's length, so that what a clock said under one schedule closes nothing under the next.
func (n *Network) CutStatement(cycle uint64) Statement {
	s := Statement{Slot: Slot{Kind: Cut, Number: cycle}}
	binary.BigEndian.PutUint64(s.Root[len(s.Root)-8:], uint64(len(n.schedule)))
	return s
}
