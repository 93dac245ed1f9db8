package council

import (
	"time"

	"korvane.example/korvane/protocol"
)

// No last day moves, so what an outage holds up must reach the log before that day's cycles are cut: a release, a covering purchase,
// or a venue's trades, which need the room of the cycles that were missed. So from version 3 the authorities let those cuts wait.
// So does the cut of a last try that has had no reprieve, for the time that is owed to it. To the log they are merely late. The cycles keep their cut-offs and their days.

const (
	// backlogWait is how long a venue has to begin sending what an outage has held up.
	backlogWait = 10 * time.Second
	// drainCycles is how many cycles it takes to work off one that was missed, under a mandate that is 97% used.
	drainCycles = 32
)

// Stakes says what a cut could cost.
type Stakes struct {
	// Dated says that some dated obligation may be open.
	Dated bool
	// VenueLastDay is the earliest last day of the venues' trades that are new or queued, or zero.
	VenueLastDay protocol.Date
	// FirstTry is the latest cycle in which the tries began of an obligation that is now on its last, or zero.
	FirstTry   uint64
	AnyMandate bool
}

// UnknownStakes stands for those of a cycle whose obligations have yet to be tallied.
func UnknownStakes() Stakes { return Stakes{Dated: true, VenueLastDay: 1} }

// Stakes returns those of all that the tally has taken so far.
func (t *Tally) Stakes() Stakes {
	s := t.stakes
	if t.rows == nil && t.backlog.carried.len()+t.backlog.waiting.size > 0 {
		s = UnknownStakes()
	}
	if t.dates.rules.CarryCycles == 0 && t.rows != nil && t.rows.Len() > t.carried.len() {
		s.FirstTry = t.cycle
	}
	s.AnyMandate = t.venues.exposures.counts.Log.Taken > 0
	return s
}

func (t *Tally) beginStakes() {
	t.stakes.Dated = t.backlog.waiting.size > 0
	for position := range t.carried.len() {
		n := t.noteAt(position)
		savedFor, carry := t.firstCycleAt(position), uint64(t.backlog.rules.CarryCycles)
		t.stakes.add(n.last, n.queued)
		if !n.dated() && t.cycle-savedFor >= carry+uint64(n.spared) {
			t.stakes.FirstTry = max(t.stakes.FirstTry, n.firstTry(savedFor, t.cycle, carry))
		}
	}
}

func (s *Stakes) add(last protocol.Date, needsRoom bool) {
	s.Dated = s.Dated || last != 0
	if last != 0 && needsRoom && (s.VenueLastDay == 0 || last < s.VenueLastDay) {
		s.VenueLastDay = last
	}
}

// CutWait returns for how much service after its cut-off a cycle may stay open, if intake was away in it. The cycles up to another are due.
func (s Stakes) CutWait(net *protocol.Network, cycle, due uint64) time.Duration {
	length, last := Span{First: cycle, Last: cycle}.Length(net), net.FirstCycleFrom(cycle, net.Day(cycle).AddDays(1))-1
	nearEnd := last < due+drainCycles*(due+1-cycle)
	switch {
	case !net.MeasuresOutages():
		return 0
	case cycle == last && s.Dated:
		return length
	case !s.AnyMandate || !nearEnd:
		return 0
	case s.VenueLastDay != 0 && s.VenueLastDay <= net.Day(due+1):
		return length
	}
	return min(length, backlogWait)
}

// RevocationWait returns for how long the council must have been there after a cycle's cut-off, if it was away about then, before the cycle is cut.
func (s Stakes) RevocationWait(net *protocol.Network, cycle uint64) time.Duration {
	if !s.AnyMandate || !net.GrantsAllowances() {
		return 0
	}
	return min(Span{First: cycle, Last: cycle}.Length(net), backlogWait)
}
