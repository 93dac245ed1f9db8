package council

import (
	"cmp"
	"encoding/binary"
	"slices"

	"korvane.example/korvane/internal/intake"
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/netting"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

// A Cause says why an attempt was aborted.
type Cause string

// The causes of an abort.
const (
	NoCause        Cause = ""
	CauseShortfall Cause = "shortfall" // a ledger refused the lock
	CauseDeposit   Cause = "deposit"   // funds had arrived that let more settle
	CauseDeadline  Cause = "deadline"  // a receipt did not come in time
)

// An Attempt is a proposal and what became of it.
type Attempt struct {
	Proposal protocol.Proposal
	Digest   protocol.Hash
	Verdict  protocol.Verdict // zero while undecided
	Cause    Cause
	// Instruction is one that carries the certificate.
	Instruction protocol.Slot
}

func (a Attempt) append(b []byte) []byte {
	b = append(append(a.Proposal.Append(b), a.Digest[:]...), byte(a.Verdict))
	if a.Verdict != 0 {
		b = a.Instruction.Append(wire.AppendBytes(b, a.Cause))
	}
	return b
}

func readAttempt(r *wire.Reader) Attempt {
	a := Attempt{Proposal: protocol.ReadProposal(r), Digest: r.Hash(), Verdict: protocol.Verdict(r.Byte())}
	if a.Verdict != 0 {
		a.Cause, a.Instruction = Cause(r.Text()), protocol.ReadSlot(r)
	}
	return a
}

// A Cycle is the story of one cycle. The counts are set once it is committed.
type Cycle struct {
	Attempts                   []Attempt
	Settled, Carried, Rejected uint64
}

func (c Cycle) append(b []byte) []byte {
	b = wire.AppendList(b, c.Attempts, Attempt.append)
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, c.Settled), c.Carried), c.Rejected)
}

func cycleKey(cycle uint64) []byte { return binary.BigEndian.AppendUint64([]byte{keyCycle}, cycle) }

// Cycle tells the story of a cycle so far.
func (c *Council) Cycle(cycle uint64) Cycle {
	if cycle == c.settled+1 && c.settling != nil {
		return Cycle{Attempts: slices.Clone(c.settling.attempts)}
	}
	story, _ := machine.Lookup(c.records, cycleKey(cycle), func(r *wire.Reader) Cycle {
		return Cycle{wire.List(r, 1, readAttempt), r.Uint(), r.Uint(), r.Uint()}
	})
	return story
}

// carried is an obligation that has been left out of every cycle so far.
type carried struct {
	ref    intake.Ref
	terms  netting.Obligation
	lacked protocol.Leg // who lacked what, the last time
}

// A State is how far a saved obligation has come.
type State uint8

// Settled and Rejected are final.
const (
	Pending State = iota + 1
	Carried
	Settled
	Rejected
)

// A Status says what became of a saved obligation.
type Status struct {
	State  State
	Cycle  uint64       // in which it settled, was rejected, or was last left out
	Lacked protocol.Leg // who lacked what, if it is carried or rejected
}

func appendLeg(b []byte, l protocol.Leg) []byte {
	return wire.AppendInt(wire.AppendUint(b, l.Account), l.Amount)
}

func readLeg(r *wire.Reader) protocol.Leg {
	return protocol.Leg{Account: protocol.Account(r.Uint()), Amount: r.Int()}
}

func appendRef(b []byte, ref intake.Ref) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, ref.Cycle), ref.Shard), ref.Index)
}

func outcomeKey(ref intake.Ref) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 16), keyOutcome), ref.Cycle)
	return wire.AppendUint(wire.AppendUint(key, ref.Shard), ref.Index)
}

// conclude records the outcome of an obligation that did not settle in its
// first cycle. The many that did need no record each.
func (c *Council) conclude(ref intake.Ref, s Status) {
	c.records.Put(outcomeKey(ref), appendLeg(wire.AppendUint(append(make([]byte, 0, 32), byte(s.State)), s.Cycle), s.Lacked))
}

// Status says what became of a saved obligation.
func (c *Council) Status(ref intake.Ref) Status {
	if ref.Cycle > c.settled {
		return Status{State: Pending}
	}
	if i, ok := slices.BinarySearchFunc(c.carried, ref, func(o carried, ref intake.Ref) int {
		return cmp.Or(cmp.Compare(o.ref.Cycle, ref.Cycle), cmp.Compare(o.ref.Shard, ref.Shard), cmp.Compare(o.ref.Index, ref.Index))
	}); ok {
		return Status{State: Carried, Cycle: c.settled, Lacked: c.carried[i].lacked}
	}
	if s, ok := machine.Lookup(c.records, outcomeKey(ref), func(r *wire.Reader) Status {
		return Status{State(r.Byte()), r.Uint(), readLeg(r)}
	}); ok {
		return s
	}
	return Status{State: Settled, Cycle: ref.Cycle}
}
