package ledger

import (
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A block's time is the second earliest reading: members can see a block once two replicas have applied it. Three readings
// may not show that time. One early reading and two late ones can come from a liar, or from an outage whose other witness is yet
// to speak. Such a block is disputed, and waits for the fourth reading. If that does not come, it is given no time rather than a wrong one.
//
// The time is never before every honest reading. If two honest replicas have applied a block by some moment, any three
// readings include one of theirs, so the time is not later than that moment by more than these bounds.
const (
	// maxSpreadMS is how far apart the two earliest of three readings may be for the time to be given at once.
	maxSpreadMS = 1000
	// maxLateMS is how far apart they may be for it to be given at all, without the fourth.
	maxLateMS = 10_000
)

// judgeTime returns the time of the first block that has none, unless that must wait. If it is not sure, the time is only an upper bound.
func (l *Ledger) judgeTime() (ms int64, sure, decided bool) {
	t := &l.times
	if len(t.untimed) == 0 || len(t.untimed[0].readings) < l.group.Quorum() {
		return 0, false, false
	}
	readings := slices.Sorted(slices.Values(t.untimed[0].readings))
	earliest, ms := readings[0], readings[l.group.Faults()]
	impossible := earliest < t.lastMS-maxLateMS // No block is applied before the one that it follows.
	if !l.net.AwaitsLastReadings() || len(readings) >= l.group.Size() || earliest >= ms-maxSpreadMS || impossible {
		return ms, true, true
	}
	waited := 0
	for _, end := range t.waited {
		if end > t.timed {
			waited++
		}
	}
	return ms, earliest >= ms-maxLateMS, waited > l.group.Faults()
}

// Disputed returns the numbers of the blocks, from first to before end, that have three readings and no time, and for which a replica has not stopped waiting.
func (l *Ledger) Disputed(replica protocol.NodeID) (first, end uint64) {
	t := &l.times
	first = max(t.timed, t.waited[replica.Index()])
	end = first
	for l.net.AwaitsLastReadings() && end-t.timed < uint64(len(t.untimed)) && len(t.untimed[end-t.timed].readings) >= l.group.Quorum() {
		end++
	}
	return first, end
}

// countWait reports whether a replica has stopped waiting for any further disputed block.
func (l *Ledger) countWait(r machine.Readings) bool {
	first, end := l.Disputed(r.Replica)
	if r.First < first || r.First >= end {
		return false
	}
	l.times.waited[r.Replica.Index()] = r.First + 1
	return true
}
