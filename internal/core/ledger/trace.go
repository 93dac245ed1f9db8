package ledger

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// tracedFloor is how much of its quota a member may use, however many payments the others have made since the last receipt.
const tracedFloor = protocol.TransferQuota / 32

// A tracer gathers the trace of the next receipts.
type tracer struct {
	protocol.Trace
	// untimed has the instructions that moved something, and whose blocks have no time yet, oldest first.
	untimed []untimedInstruction
	// moved says that the present instruction has moved something. It is not in a snapshot.
	moved bool
}

type untimedInstruction struct{ number, height uint64 }

// traceIsFull reports whether a payment must wait for a receipt. A lock may rest on it, so the very next one has to name it.
// Those that wait for a lock may be answered at any time, and so keep their room.
func (l *Ledger) traceIsFull(o *protocol.Transaction) bool {
	room := protocol.MaxTracedPayments
	if payer, isMember := l.net.Member(o.From); isMember && l.usage[l.net.Firm(payer)] >= tracedFloor {
		room /= 2
	}
	return len(l.trace.Payments)+len(l.waiting.transactions) >= room
}

func (l *Ledger) traceAnswer(o *protocol.Transaction, d decided) {
	if !l.net.LeavesTraces() {
		return
	}
	tag := o.Tag(d.digest, d.Reason)
	if d.Reason == protocol.OK && o.TakesBackAdvance() && !l.takesBackAdvance(o) {
		tag = l.net.PlainBurnTag(o)
	}
	l.trace.Payments = append(l.trace.Payments, tag)
}

// timed is told of each block's time, in order.
func (t *tracer) timed(height uint64, ms int64) {
	for ; len(t.untimed) > 0 && t.untimed[0].height == height; t.untimed = t.untimed[1:] {
		t.Times = append(t.Times, protocol.InstructionTime{Instruction: t.untimed[0].number, UnixMS: ms})
	}
}

// takeTrace returns that of the present instruction's receipt.
func (l *Ledger) takeTrace() protocol.Trace {
	t := &l.trace
	if t.moved && l.replay.appliedMS == 0 && l.net.LeavesTraces() {
		t.untimed = append(t.untimed, untimedInstruction{number: l.taken + 1, height: l.version})
	}
	return protocol.Trace{Payments: takeUpTo(&t.Payments, protocol.MaxTracedPayments), Times: takeUpTo(&t.Times, protocol.MaxTracedTimes)}
}

func takeUpTo[T any](queue *[]T, count int) []T {
	taken := (*queue)[:min(count, len(*queue))]
	*queue = append([]T(nil), (*queue)[len(taken):]...)
	return taken
}

// recallTimes takes the times that the lost replicas had agreed on.
func (l *Ledger) recallTimes(times []protocol.InstructionTime) {
	for _, at := range times {
		l.putOnce(cycleKey(keyLostTime, at.Instruction), wire.AppendInt(nil, at.UnixMS))
	}
	// A block may have survived without its time. Its new replicas have not seen it applied.
	known := map[uint64]int64{}
	for _, instruction := range l.trace.untimed {
		known[instruction.height] = max(known[instruction.height], l.lostTime(instruction.number))
	}
	l.trace.untimed = nil
	copies := l.group.Quorum() - 1 // These outweigh any readings that follow.
	if l.net.AwaitsLastReadings() {
		copies = l.group.Size() // Nor can any dispute them.
	}
	for i, block := range l.times.untimed {
		if ms := known[block.height]; ms != 0 {
			l.times.untimed[i].readings = slices.Repeat([]int64{ms}, copies)
		} else {
			l.putOnce(cycleKey(keyUndated, block.height), nil)
		}
	}
}

// lostTime returns when the lost replicas applied an instruction, or 0 if they did not get to say.
func (l *Ledger) lostTime(instruction uint64) int64 {
	ms, _ := machine.Lookup(l.records, cycleKey(keyLostTime, instruction), (*wire.Reader).Int)
	return ms
}

// putOnce is for what an earlier recovery may have brought too.
func (l *Ledger) putOnce(key, value []byte) {
	if _, there := l.records.Get(key); !there {
		l.records.Put(key, value)
	}
}

func (t *tracer) append(b []byte) []byte {
	return wire.AppendList(t.Append(b), t.untimed, func(i untimedInstruction, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, i.number), i.height)
	})
}

func readTracer(r *wire.Reader) tracer {
	return tracer{
		Trace: protocol.ReadTrace(r),
		untimed: wire.List(r, 2, func(r *wire.Reader) untimedInstruction {
			return untimedInstruction{
				number: r.Uint(),
				height: r.Uint(),
			}
		}),
	}
}
