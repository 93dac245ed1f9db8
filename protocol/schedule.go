package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wire"
)

const (
	maxTime   = 1 << 46    // in Unix milliseconds: the year 4199
	maxPeriod = 86_400_000 // the longest cycle or deadline, in milliseconds
)

const timeLayout = "2006-01-02T15:04:05.000Z"

// A period is a run of cycles of one length. All times are in milliseconds.
type period struct {
	after uint64 // the last cycle before it
	// start is the cut-off of that cycle, unless a repair began the period. Then it is earlier.
	start int64
	ms    int64
	// elapsed is the total length of the cycles before it.
	elapsed int64
	// repair says that a repair began the period.
	repair bool
}

// due returns the last cycle whose cut-off, by this period's schedule, is no later than t.
func (p period) due(t time.Time) uint64 {
	return p.after + uint64(max(t.UnixMilli()-p.start, 0)/p.ms)
}

// Cutoff returns when a cycle is due to close. The first cycle is number 1, and none is after LastCycle.
// Cut-offs rise with the cycle, except where a [RepairSchedule] has set the schedule back.
func (n *Network) Cutoff(cycle uint64) time.Time {
	p := n.periodOf(cycle)
	return time.UnixMilli(p.start + int64(cycle-p.after)*p.ms)
}

// Opened returns when a cycle is due to open. That is the cut-off of the one before, unless a repair lies between them.
func (n *Network) Opened(cycle uint64) time.Time {
	return n.Cutoff(cycle).Add(-time.Duration(n.periodOf(cycle).ms) * time.Millisecond)
}

// Elapsed returns the total length of the cycles up to and including this one, in milliseconds. No repair changes it.
func (n *Network) Elapsed(cycle uint64) int64 {
	p := n.periodOf(cycle)
	return p.elapsed + int64(cycle-p.after)*p.ms
}

// Due returns the last cycle that is due to have closed at t, or 0. It never falls as t rises:
// the cycles that were cut too early count as due from the moment that a repair names.
func (n *Network) Due(t time.Time) uint64 {
	return n.period(func(p period) bool { return p.start <= t.UnixMilli() }).due(t)
}

// FirstCycleFrom returns the first cycle, from this one on, that closes on a day or later. That is the one which
// tries an obligation with this settlement date. A later cycle may close on an earlier day, if a repair lies between them.
func (n *Network) FirstCycleFrom(cycle uint64, day Date) uint64 {
	if day == 0 {
		return cycle
	}
	return n.FirstCycleAt(cycle, day.Midnight())
}

// FirstCycleAt is FirstCycleFrom for a time, such as that of a repo's close.
func (n *Network) FirstCycleAt(cycle uint64, t time.Time) uint64 {
	for n.Cutoff(cycle).Before(t) {
		next := n.periodOf(cycle).due(t.Add(-time.Millisecond)) + 1
		for _, p := range n.schedule {
			if p.after >= cycle {
				next = min(next, p.after+1)
			}
		}
		cycle = next
	}
	return cycle
}

// FallsDue returns the first time at which [Network.Due] reaches a cycle. That is its cut-off, unless it was cut too early and the schedule has been repaired since.
func (n *Network) FallsDue(cycle uint64) time.Time {
	ms := n.Cutoff(cycle).UnixMilli()
	for _, p := range n.schedule {
		if p.after >= cycle {
			ms = min(ms, p.start)
		}
	}
	return time.UnixMilli(ms)
}

// Booked returns the last cycle that statements count as closed at t. It differs from Due in that the cycles which
// were cut too early count only from the new cut-off of their repair. So a repair changes no day that is already over.
func (n *Network) Booked(t time.Time) uint64 {
	return n.period(func(p period) bool {
		if p.repair {
			return p.start+p.ms <= t.UnixMilli()
		}
		return p.start <= t.UnixMilli()
	}).due(t)
}

// LastCycle returns the last cycle whose cut-off can be written down.
func (n *Network) LastCycle() uint64 { return n.Due(time.UnixMilli(1 << 62)) }

func (n *Network) periodOf(cycle uint64) period {
	return n.period(func(p period) bool { return p.after < cycle })
}

// period returns the last period that has begun.
func (n *Network) period(begun func(period) bool) period {
	for _, p := range slices.Backward(n.schedule) {
		if begun(p) {
			return p
		}
	}
	return period{start: n.Origin, ms: n.Original().CycleMS}
}

// beginPeriod makes the configuration version's first cycle open at this time, and it and all later ones last so long.
func (n *Network) beginPeriod(start time.Time, ms int64) {
	after := n.Since - 1
	n.schedule = append(n.schedule, period{after: after, start: start.UnixMilli(), ms: ms, elapsed: n.Elapsed(after)})
	n.CycleMS = ms
}

// ClockVote returns an authority's vote for a Cut, a BalanceCheckDue, a Draft, a Mend, a RetentionCutoff or an Away. Its root names the vote
// round and counts the changes of the schedule. The vote has no effect once the log has moved on from either. Later
// roots sort higher.
func (n *Network) ClockVote(kind Kind, number, round uint64) Claim {
	s := Claim{Slot: Slot{Kind: kind, Number: number}}
	binary.BigEndian.PutUint64(s.Root[len(s.Root)-16:], round)
	binary.BigEndian.PutUint64(s.Root[len(s.Root)-8:], uint64(len(n.schedule)))
	return s
}

// RenewalClaim says that a vote round is to begin, and that the votes of earlier rounds are to count no more.
func RenewalClaim(round uint64) Claim {
	return Claim{Slot: Slot{Kind: Renewal, Number: round}}
}

// RepairSchedule sets the schedule back after wrong clocks have cut cycles too early. It gives the open
// cycle an earlier cut-off, and later cycles follow at the usual length. Closed cycles keep their cut-offs.
//
// It must be the only change in its motion. That motion is enacted by its fifth approval, because the next
// cut may be days away. It lapses if the cycle is cut first, so an unused one cannot be completed later.
type RepairSchedule struct {
	Cycle    uint64 // the open one
	CutoffMS int64  // in Unix milliseconds
}

// Append implements Change.
func (c RepairSchedule) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(append(b, tagRepairSchedule), c.Cycle), uint64(c.CutoffMS))
}

func readRepairSchedule(r *wire.Reader) RepairSchedule {
	return RepairSchedule{
		Cycle:    r.Uint(),
		CutoffMS: int64(r.UpTo(maxTime)),
	}
}

// String implements Change.
func (c RepairSchedule) String() string {
	return fmt.Sprintf("Repair the schedule: close the open cycle, number %d, at %s, and later cycles at the usual intervals after that.",
		c.Cycle, time.UnixMilli(c.CutoffMS).UTC().Format(timeLayout))
}

func (c RepairSchedule) check() error {
	if c.Cycle < 2 || c.CutoffMS < 1 || c.CutoffMS > maxTime {
		return errors.New("a repair of the schedule names a cycle after the first, and a Unix time in milliseconds")
	}
	return nil
}

func (c RepairSchedule) apply(n *Network) error {
	if c.Cycle != n.Since || c.Cycle > n.LastCycle() {
		return fmt.Errorf("cycle %d is not the open one", c.Cycle)
	}
	cutoff, scheduled := time.UnixMilli(c.CutoffMS), n.Cutoff(c.Cycle)
	if !cutoff.Before(scheduled) || c.CutoffMS <= n.Origin {
		return fmt.Errorf("the new cut-off must be after the network's origin, and before the present one, which is %s", scheduled.UTC().Format(timeLayout))
	}
	n.beginPeriod(cutoff.Add(-time.Duration(n.CycleMS)*time.Millisecond), n.CycleMS)
	n.schedule[len(n.schedule)-1].repair = true
	n.Repairs++
	return nil
}

// RepairAt returns the repair that closes the open cycle at the first time after now on which the
// schedule's cut-offs fall. It reports false if the schedule is not ahead of now.
func (n *Network) RepairAt(open uint64, now time.Time) (RepairSchedule, bool) {
	scheduled := n.Cutoff(open).UnixMilli()
	early := (scheduled - now.UnixMilli() - 1) / n.CycleMS
	return RepairSchedule{Cycle: open, CutoffMS: scheduled - early*n.CycleMS}, open > 1 && early > 0
}
