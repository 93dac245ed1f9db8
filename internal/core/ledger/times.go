package ledger

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// maxStepBackMS is how much earlier than the block before it a block may seem, and still be given that
// block's time. Honest clocks differ a little. A longer step back means that they have been set right.
const maxStepBackMS = 1000

// A timetable agrees, after the event, on when each block that moved something was applied. Each replica
// reads its own clock as it applies a block, and has the log order its readings. The time of the block is the
// second earliest of three or four (disputes.go). One replica may be Byzantine, so that lies between two honest readings.
//
// The times are only for statements. No lock, verdict or balance depends on them or waits for them.
type timetable struct {
	timed   uint64         // how many blocks have their time
	untimed []untimedBlock // those that follow, oldest first
	// next has, for each replica, the number of the block after the last one that it has read.
	next [protocol.Replicas]uint64
	// waited has, likewise, the number after the last disputed block for which it has stopped waiting.
	waited [protocol.Replicas]uint64
	lastMS int64 // the time of the last block that has one
}

type untimedBlock struct {
	height        uint64
	settledBefore uint64  // the last cycle that earlier blocks had committed
	readings      []int64 // fewer than a quorum, unless this block or an earlier one is disputed
}

// awaitTime has the present block timed. It must be called before the block's commit, if it has one.
func (l *Ledger) awaitTime() {
	t := &l.times
	l.trace.moved = true
	if len(t.untimed) == 0 || t.untimed[len(t.untimed)-1].height != l.version {
		t.untimed = append(t.untimed, untimedBlock{height: l.version, settledBefore: l.settled})
	}
}

// firstUnread returns the number of the first block that has no time, and no reading by this replica.
func (t *timetable) firstUnread(replica int) uint64 { return max(t.next[replica], t.timed) }

// takeReadings counts a replica's readings, or its word that it has waited, and times the blocks that it then can.
func (l *Ledger) takeReadings(e machine.Entry) {
	t := &l.times
	r, ok := machine.ReadingsIn(e)
	count := t.countReadings
	if r.IsWaited() && l.net.AwaitsLastReadings() {
		count = l.countWait
	}
	if !ok || !count(r) {
		e.Ignore()
		return
	}
	for {
		ms, sure, decided := l.judgeTime()
		if !decided {
			break
		}
		l.giveTime(t.untimed[0].height, ms, sure)
		t.untimed = t.untimed[1:]
		t.timed++
	}
	l.publishTimed()
}

// countReadings reports false unless the readings go on from that replica's last ones and include
// a block that still needs them, so that no replica has more than one reading of a block kept.
func (t *timetable) countReadings(r machine.Readings) bool {
	replica, end := r.Replica.Index(), r.First+uint64(len(r.UnixMS))
	if r.First < t.next[replica] || r.First > t.firstUnread(replica) || end <= t.timed || end > t.timed+uint64(len(t.untimed)) {
		return false
	}
	for number := t.firstUnread(replica); number < end; number++ {
		block := &t.untimed[number-t.timed]
		block.readings = append(block.readings, r.UnixMS[number-r.First])
	}
	t.next[replica] = end
	return true
}

func (l *Ledger) giveTime(height uint64, ms int64, sure bool) {
	if !sure {
		l.records.Put(timeKey(height), wire.AppendInt(nil, ms))
		l.putOnce(cycleKey(keyUndated, height), nil)
		l.trace.timed(height, lostMS)
		return
	}
	t := &l.times
	if ms > t.lastMS || ms < t.lastMS-maxStepBackMS {
		t.lastMS = ms
	}
	l.records.Put(timeKey(height), wire.AppendInt(nil, t.lastMS))
	l.trace.timed(height, t.lastMS)
}

func (l *Ledger) publishTimed() {
	if len(l.times.untimed) == 0 {
		l.timedCycle.Store(l.settled)
	} else {
		l.timedCycle.Store(l.times.untimed[0].settledBefore)
	}
}

// Timed returns the last cycle whose commit and movements all have their times. It may be called at any time.
func (l *Ledger) Timed() uint64 { return l.timedCycle.Load() }

// NeedsTime reports whether the last block is one that replicas should read their clocks for.
func (l *Ledger) NeedsTime() bool {
	untimed := l.times.untimed
	return len(untimed) > 0 && untimed[len(untimed)-1].height == l.version
}

// Unread returns the heights of up to [machine.MaxReadings] blocks that await a reading
// by a replica, and the number of the first of them.
func (l *Ledger) Unread(replica protocol.NodeID) (first uint64, heights []uint64) {
	t := &l.times
	first = t.firstUnread(replica.Index())
	blocks := t.untimed[first-t.timed:]
	for _, block := range blocks[:min(len(blocks), machine.MaxReadings)] {
		heights = append(heights, block.height)
	}
	return first, heights
}

func timeKey(height uint64) []byte { return cycleKey(keyTime, height) }

// lostMS stands for a time that is [Time.Lost].
const lostMS = -1

// A Time says when a ledger applied something.
type Time struct {
	UnixMS int64
	// Lost says that too few of the replicas that knew were heard. It was no later than UnixMS.
	Lost bool
}

// Or returns the time of something in a block with this time, given its [Entry.FirstMS].
func (t Time) Or(firstMS int64) Time {
	switch firstMS {
	case 0:
		return t
	case lostMS:
		return Time{UnixMS: t.UnixMS, Lost: true}
	}
	return Time{UnixMS: firstMS}
}

// TimeOf returns, from a ledger's records, when it applied a block of a cycle that is timed.
func TimeOf(records machine.Records, height uint64) (t Time) {
	t.UnixMS, _ = machine.Lookup(records, timeKey(height), (*wire.Reader).Int)
	_, t.Lost = records.Get(cycleKey(keyUndated, height))
	return t
}

// Finality returns, from a ledger's records, when it applied the commit of a cycle that is timed.
func Finality(records machine.Records, cycle uint64) Time {
	firstMS, _ := machine.Lookup(records, cycleKey(keyFinal, cycle), (*wire.Reader).Int)
	height, _ := machine.Lookup(records, cycleKey(keyCommit, cycle), (*wire.Reader).Uint)
	return TimeOf(records, height).Or(firstMS)
}

func (t *timetable) append(b []byte, net *protocol.Network) []byte {
	b = wire.AppendInt(wire.AppendUint(b, t.timed), t.lastMS)
	for _, next := range t.next {
		b = wire.AppendUint(b, next)
	}
	if net.AwaitsLastReadings() {
		for _, end := range t.waited {
			b = wire.AppendUint(b, end)
		}
	}
	return wire.AppendList(b, t.untimed, func(block untimedBlock, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(b, block.height), block.settledBefore)
		return wire.AppendList(b, block.readings, func(ms int64, b []byte) []byte { return wire.AppendInt(b, ms) })
	})
}

func readTimetable(r *wire.Reader, net *protocol.Network) timetable {
	t := timetable{
		timed:  r.Uint(),
		lastMS: r.Int(),
	}
	for replica := range t.next {
		t.next[replica] = r.Uint()
	}
	if net.AwaitsLastReadings() {
		for replica := range t.waited {
			t.waited[replica] = r.Uint()
		}
	}
	t.untimed = wire.List(r, 3, func(r *wire.Reader) untimedBlock {
		return untimedBlock{
			height:        r.Uint(),
			settledBefore: r.Uint(),
			readings:      wire.List(r, 1, (*wire.Reader).Int),
		}
	})
	for replica := range t.next {
		r.Require(t.firstUnread(replica)-t.timed <= uint64(len(t.untimed)))
	}
	return t
}
