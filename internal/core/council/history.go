package council

import (
	"encoding/binary"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Cause says why an attempt was aborted.
type Cause string

// The causes of an abort.
const (
	NoCause        Cause = ""
	CauseShortfall Cause = "shortfall" // a ledger refused the lock
	CauseDeposit   Cause = "deposit"   // funds had arrived that could change what settles
	CauseDeadline  Cause = "deadline"  // a receipt did not come in time
	CauseLate      Cause = "late"      // the next cycle was cut first, which spares something that the attempt would reject
	CauseOutage    Cause = "outage"    // it would reject something for which an outage has left too little time
	CauseMandate   Cause = "mandate"   // it gives room to a trade whose mandate has ended since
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
	a := Attempt{
		Proposal: protocol.ReadProposal(r),
		Digest:   r.Hash(),
		Verdict:  protocol.Verdict(r.Byte()),
	}
	if a.Verdict != 0 {
		a.Cause = Cause(r.Text())
		a.Instruction = protocol.ReadSlot(r)
	}
	return a
}

// A Cycle is the story of one cycle. The counts are set once it is committed.
type Cycle struct {
	Attempts                   []Attempt
	Settled, Carried, Rejected uint64
	// Waiting counts those that it put by for their settlement dates.
	Waiting uint64
	Netting Netting
	// Late says that it did not count among the tries of what it spared. It is a record of its own.
	Late bool
	// Disturbed says that it was late, or that the service was away in it. It is a record of its own, from version 3.
	Disturbed bool
}

func (c Cycle) append(b []byte) []byte {
	b = wire.AppendList(b, c.Attempts, Attempt.append)
	return c.Netting.append(wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, c.Settled), c.Carried), c.Rejected), c.Waiting))
}

func cycleKey(cycle uint64) []byte { return binary.BigEndian.AppendUint64([]byte{keyCycle}, cycle) }

// Cycle tells the story of a cycle so far.
func (c *Council) Cycle(cycle uint64) Cycle {
	if cycle == c.settled+1 && c.settling != nil {
		attempts := slices.Clone(c.settling.attempts)
		if last := len(attempts) - 1; c.settling.certified() {
			attempts[last] = Attempt{Proposal: attempts[last].Proposal, Digest: attempts[last].Digest}
		}
		return Cycle{Attempts: attempts}
	}
	return CycleIn(c.records, cycle)
}

// CycleIn tells the story of a settled cycle, to one who has the council's records.
func CycleIn(records machine.Records, cycle uint64) Cycle {
	story, committed := machine.Lookup(records, cycleKey(cycle), func(r *wire.Reader) Cycle {
		return Cycle{
			Attempts: wire.List(r, 1, readAttempt),
			Settled:  r.Uint(),
			Carried:  r.Uint(),
			Rejected: r.Uint(),
			Waiting:  r.Uint(),
			Netting:  readNetting(r),
		}
	})
	if committed {
		_, story.Late = records.Get(lateKey(cycle))
		_, story.Disturbed = records.Get(disturbedKey(cycle))
	}
	return story
}

// Status says what became of a saved obligation.
func (c *Council) Status(ref intake.Ref) outcome.Status {
	return outcome.StatusIn(c.records, ref, c.settled)
}

// Outcomes returns the exceptions of a settled cycle, for one shard.
func (c *Council) Outcomes(cycle uint64, shard int) outcome.Outcomes {
	return outcome.ExceptionsIn(c.records, cycle, shard)
}
