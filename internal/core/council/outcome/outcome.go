// Package outcome is what the council's cycles did with each obligation: the records in which a commit writes
// that down, and the queries and proofs that read it. Reading needs only the records, and never makes the council wait.
package outcome

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A State is how far a saved obligation has come.
type State uint8

// Settled and Rejected are final.
const (
	Pending State = iota + 1
	Carried
	Settled
	Rejected
	Waiting // for its settlement date
)

// A Status says what became of a saved obligation.
type Status struct {
	State  State
	Cycle  uint64          // in which it settled, was rejected, or was last left out; of a dated one, that last changed it
	Reason protocol.Reason // why it was rejected, or is queued or paused
	// ShortfallAmount says who lacked how much of what, if it is carried, or rejected for a shortfall. The
	// amount gives away a balance, so only that member may be told it. It is zero if only netting's budget
	// left the obligation out, or if it was held.
	ShortfallAmount protocol.Leg
	// KnockOn says that the member was short only because others did not pay or deliver to it.
	KnockOn bool
	// Unrelated says that the obligation does not draw on the account that was short, as can be when a member
	// is left out whole. The asset is then part of that member's other business, and nobody else may be told it.
	Unrelated bool
	// LastDay is set while a dated obligation is waiting or carried.
	LastDay protocol.Date
	// HeldBy says who was holding it, if that is why it was carried or rejected. It then has no shortfall.
	HeldBy protocol.Party
}

// Queued reports whether the obligation is carried until its mandates have room. It has a shortfall only if it was tried on lent room.
func (s Status) Queued() bool { return s.State == Carried && s.Reason == protocol.OverMandate }

// Paused reports whether the obligation is the close of a repo, and is carried untried during a suspension or a delisting.
func (s Status) Paused() bool {
	return s.State == Carried && (s.Reason == protocol.MemberSuspended || s.Reason == protocol.SecurityDelisted)
}

// Final reports whether the obligation is settled or rejected.
func (s Status) Final() bool { return s.State == Settled || s.State == Rejected }

// An Outcome is what one cycle did with one obligation.
type Outcome struct {
	Ref intake.Ref
	Status
}

// Outcomes lists, oldest first, the exceptions among what one cycle did with one shard's
// obligations: those that it carried, rejected, or settled late. All others that were saved
// for that cycle settled in it, and need no record each.
type Outcomes []Outcome

// Find returns the cycle's word on an obligation, if that is an exception.
func (list Outcomes) Find(ref intake.Ref) (Status, bool) {
	i, ok := slices.BinarySearchFunc(list, ref, func(o Outcome, ref intake.Ref) int { return o.Ref.Compare(ref) })
	if !ok {
		return Status{}, false
	}
	return list[i].Status, true
}

// Append appends the encoding of the outcomes.
func (list Outcomes) Append(b []byte) []byte {
	return wire.AppendList(b, list, func(o Outcome, b []byte) []byte { return o.appendStatus(wire.AppendUint(o.Ref.Append(b), o.Cycle)) })
}

// ReadOutcomes undoes Append.
func ReadOutcomes(r *wire.Reader) Outcomes {
	return wire.List(r, 8, func(r *wire.Reader) Outcome {
		return Outcome{
			Ref:    protocol.ReadPosition(r),
			Status: readStatus(r, r.Uint()),
		}
	})
}

func (s Status) appendStatus(b []byte) []byte {
	b = protocol.AppendLeg(wire.AppendBytes(append(b, byte(s.State)), s.Reason), s.ShortfallAmount)
	flags := uint64(s.LastDay)<<4 | uint64(s.HeldBy)<<2
	if s.KnockOn {
		flags |= 1
	}
	if s.Unrelated {
		flags |= 2
	}
	return wire.AppendUint(b, flags)
}

func readStatus(r *wire.Reader, cycle uint64) Status {
	s := Status{
		State:           State(r.Byte()),
		Cycle:           cycle,
		Reason:          protocol.Reason(r.Text()),
		ShortfallAmount: protocol.ReadLeg(r),
	}
	flags := r.Uint()
	s.KnockOn = flags&1 != 0
	s.Unrelated = flags&2 != 0
	s.HeldBy = protocol.Party(flags>>2) & protocol.BothParties
	s.LastDay = protocol.Date(flags >> 4)
	return s
}

// StatusOf follows an obligation without dates through the cycles up to the last one settled.
// find gives one cycle's word on it, as [Outcomes.Find] does.
func StatusOf(ref intake.Ref, settled uint64, find func(cycle uint64) (Status, bool)) Status {
	status := Status{State: Pending}
	for cycle := ref.Cycle; cycle <= settled && !status.Final(); cycle++ {
		var exception bool
		status, exception = find(cycle)
		if !exception {
			return Status{State: Settled, Cycle: cycle}
		}
	}
	return status
}

func outcomesOn(records machine.Records, cycle uint64, pages []intake.Ref) (list Outcomes) {
	for _, page := range pages {
		readPage(records, cycle, page, func(o Outcome) bool {
			list = append(list, o)
			return true
		})
	}
	return list
}

// StatusIn says what became of a saved obligation, up to the last cycle settled.
func StatusIn(records machine.Records, ref intake.Ref, settled uint64) Status {
	if status, dated := latestOn(records, ref.Page(), settled).Find(ref); dated {
		return status
	}
	return StatusOf(ref, settled, func(cycle uint64) (found Status, ok bool) {
		readPage(records, cycle, ref.Page(), func(o Outcome) bool {
			found = o.Status
			ok = o.Ref == ref
			return o.Ref.Index < ref.Index
		})
		return found, ok
	})
}

// ExceptionsIn returns the exceptions of a settled cycle, for one shard.
func ExceptionsIn(records machine.Records, cycle uint64, shard int) Outcomes {
	return outcomesOn(records, cycle, slices.Collect(pagesFrom(records, cycle, intake.Ref{Shard: uint16(shard)})))
}
