package council

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// From version 3 the council does not guess at outages. Each authority measures the time for which the service is really there,
// and five of them tell the log that it was away in a cycle. Two rules follow.
//
//   - A cycle rejects nothing as short or held until its parties have had the time to fund that they would have had. From version 4 it gives
//     them another try if it can (reprieve.go). Otherwise the attempt is aborted, and the next waits until five authorities say that the time is made up.
//   - That cycle is disturbed, as a late one is, so it adds to the allowances (allowances.go), or in version 3 queues what is over a mandate.

// An Absence is the cycles in which the service was away. Two that one obligation can have met count as one.
type Absence struct {
	first, last uint64
	// overdue is oldest first, and is replaced to be changed.
	overdue []overdueCuts
	// counted is the last cycle whose time a cut has counted. See [Absence.Counts].
	counted uint64
	// counts has the cycles without a commit that count for other than one. It is oldest first, and is replaced to be changed.
	counts []cycleCounts

	reprieves reprieves
}

// A cycleCounts is some cycles, each of which counts for so many.
type cycleCounts struct {
	Span
	each uint64
}

// An overdueCuts is some cycles that took rows until the time of a later one than the next.
type overdueCuts struct {
	Span
	until uint64
}

// maxOverdue is how many of those are kept apart. Older ones merge, which can only lengthen a wait.
const maxOverdue = 32

// cut takes the cuts of some cycles. Those before the first that has open obligations no longer matter.
func (a *Absence) cut(cycles Span, unfinished uint64) {
	if a.last <= cycles.First+1 {
		return
	}
	list := slices.DeleteFunc(slices.Clone(a.overdue), func(o overdueCuts) bool { return o.Last < unfinished })
	cycles.Last = min(cycles.Last, a.last-2)
	if last := len(list) - 1; last >= 0 && list[last].until == a.last {
		cycles.First = list[last].First
		list = list[:last]
	}
	list = append(list, overdueCuts{Span: cycles, until: a.last})
	if len(list) > maxOverdue {
		list[1].First = list[0].First
		list = list[1:]
	}
	a.overdue = list
}

// reschedule works out again which cycles the outages cover, if amendments have changed the schedule.
func (a *Absence) reschedule(earlier, net *protocol.Network) {
	if !net.Reschedules(earlier) {
		return
	}
	a.last = net.Rescheduled(a.last, earlier)
	a.counted = net.Rescheduled(a.counted, earlier)
	a.overdue = slices.Clone(a.overdue)
	for i := range a.overdue {
		a.overdue[i].until = net.Rescheduled(a.overdue[i].until, earlier)
	}
}

// Counts returns for how many disturbed cycles the oldest one without a commit counts, if it is disturbed. That is fixed at its cut, since
// every attempt goes by it. It is usually one. But a cycle whose cut was overdue has taken the rows of all the cycles up to the one
// in which the service came back. It counts for all of those, and they count for none.
func (a Absence) Counts(cycle uint64) uint64 {
	if len(a.counts) > 0 && a.counts[0].First <= cycle && cycle <= a.counts[0].Last {
		return a.counts[0].each
	}
	return 1
}

// count fixes that for some cycles as they are cut.
func (a *Absence) count(cycles Span) {
	a.counts = slices.Clip(a.counts)
	if until := max(cycles.First, a.last); until > a.counted {
		if each := until - max(a.counted, cycles.First-1); each != 1 {
			a.counts = append(a.counts, cycleCounts{Span: Span{First: cycles.First, Last: cycles.First}, each: each})
		}
		a.counted = until
		cycles.First++
	}
	cycles.Last = min(cycles.Last, a.counted)
	if cycles.First <= cycles.Last {
		a.counts = append(a.counts, cycleCounts{Span: cycles})
	}
}

// commit forgets what a cycle counted for.
func (a *Absence) commit(cycle uint64) {
	if len(a.counts) > 0 && a.counts[0].Last == cycle {
		a.counts = a.counts[1:]
	}
}

// Took returns the span that is owed to an obligation whose tries began in a cycle, or zero if they met no outage.
func (a Absence) Took(first, carry uint64) Span {
	// Its cut may have been overdue when it was saved.
	if i := slices.IndexFunc(a.overdue, func(o overdueCuts) bool { return o.First <= first && first <= o.Last }); i >= 0 {
		first = a.overdue[i].until
	} else if a.first <= first && first < a.last {
		first++
	}
	if first == 0 || first > a.last || first+carry < a.first {
		return Span{}
	}
	return Span{First: max(first, a.first), Last: first + carry}
}

// MayConcern reports whether it ended so lately that a last try in a cycle can still be owed time.
func (a Absence) MayConcern(cycle, carry uint64) bool { return a.last > 0 && cycle <= a.last+carry }

// firstTry returns the cycle from which an obligation's time to fund counts, given the one of its last try.
func (n *note) firstTry(savedFor, cycle, carry uint64) uint64 {
	if n.wasQueued {
		return cycle - carry
	}
	return savedFor
}

// Absence returns the latest.
func (c *Council) Absence() Absence { return c.away }

// takeAway takes five authorities' word that the service was away in a cycle. That goes for the earlier ones without a commit too.
func (c *Council) takeAway(e machine.Entry) {
	cycle := e.Claim.Number
	if !c.net.KeepsOutages() || cycle <= max(c.away.last, c.settled) || !c.governance.Current(e.Claim) {
		e.Ignore()
		return
	}
	if c.away.last == 0 || c.settled > c.away.last+uint64(c.rules.CarryCycles) {
		c.away.first = c.settled + 1
	}
	c.away.last = cycle
}

// AwayUpTo returns the last cycle in which the log knows the service to have been away, or zero.
func (c *Council) AwayUpTo() uint64 { return c.away.last }

// disturbed reports whether an outage has touched the cycle that is being settled. Once true, it stays so until the commit.
func (c *Council) disturbed() bool {
	return c.rules.MeasuresOutages() && (c.settled < c.away.last || c.settling.late)
}

func disturbedKey(cycle uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyDisturbed}, cycle)
}

// A Span is some cycles in a row. It is made up once the service has been there, since the first opened, for as long as all of them last.
type Span struct{ First, Last uint64 }

// Length returns how long its cycles last.
func (s Span) Length(net *protocol.Network) time.Duration {
	return time.Duration(net.Elapsed(s.Last)-net.Elapsed(s.First-1)) * time.Millisecond
}

// A debt is the time to fund that a cycle owes, before it may use up some last tries or end some last days. Either span may be zero.
type debt struct{ tries, lastDay Span }

// debt returns what the last attempt owes.
func (c *Council) debt() (owed debt) {
	s, d := c.settling, c.due()
	if s.madeUp || c.unfinished() > c.away.last {
		return debt{}
	}
	// If the outage reaches the end of the day, a venue's trade that fails may keep its room through the last day of another.
	endsDay := d.cycle < c.away.last && d.nextDay == d.dates.day && c.net.Day(c.away.last+1) > d.dates.day
	endsDay = endsDay && (!c.rules.Reprieves() || d.room.HasWaiters()) // That other draws on an allowance, unless it is queued.
	table := d.triesUnder(s.carry)
	fail := func(owed *debt, position int) {
		if !endsDay && table.at(position)&hasDates == 0 && !table.ends(position, &s.carry.spared) {
			return
		}
		n, first := d.Tally.noteAt(position), d.firstCycleAt(position)
		s.carry.apply(&n, position)
		ends := d.expired(&n, first, s.carry)
		switch {
		case n.repo.OverAt(d.next): // Nothing has moved, and its term is over.
		case n.dated():
			// While others wait for their turns, this may be its last.
			if d.cycle <= c.away.last && (ends || d.waiting.deferred > 0 && n.last <= d.dates.day) {
				owed.lastDay = Span{First: d.cycle, Last: d.cycle}
			}
		case ends && (s.carry.crowded || !c.away.Reprieved(c.rules.network(), first)):
			if tries := c.away.Took(n.firstTry(first, d.cycle, s.carry.cycles), s.carry.cycles); tries.Last >= owed.tries.Last {
				owed.tries = tries
			}
		}
		if endsDay && d.cycle == max(first, c.away.first) && !ends && d.venueAt(position) != 0 && !d.room.Borrows(position) {
			owed.lastDay = Span{First: d.cycle, Last: d.cycle}
		}
	}
	parts := make([]debt, len(s.fit.Excluded)/leastStretch+1)
	parallel.Stretches(len(s.fit.Excluded), leastStretch, func(start, end int) {
		for _, short := range s.fit.Excluded[start:end] {
			fail(&parts[start/leastStretch], short.Index)
		}
	})
	for _, part := range parts {
		owed.lastDay = cmp.Or(part.lastDay, owed.lastDay)
		if part.tries.Last >= owed.tries.Last {
			owed.tries = part.tries
		}
	}
	for _, position := range d.held {
		fail(&owed, int(position))
	}
	if s.sweep.unfunded && d.cycle <= c.away.last {
		owed.lastDay = Span{First: d.cycle, Last: d.cycle}
	}
	if owed.tries != (Span{}) && owed.tries.Last <= d.cycle+1 && d.cycle < c.away.last && !c.overdue() {
		// The outage may have pushed a release or a covering purchase past the cut. This lasts until the cycle is late, and so spares.
		owed.tries = Span{First: d.cycle + 1, Last: d.cycle + 1}
	}
	return debt{tries: c.unserved(owed.tries), lastDay: c.unserved(owed.lastDay)}
}

// A service says for how long the service has been there since a cycle opened. The cycles of a backlog have mostly had their
// time before their turn comes. If each had to abort an attempt to learn that, a busy network would never catch up.
type service struct {
	since uint64
	ms    int64
}

// unserved returns a span, or zero if it is known to be made up.
func (c *Council) unserved(s Span) Span {
	if s != (Span{}) && s.First <= c.served.since && s.Length(c.net.network()).Milliseconds() <= c.served.ms {
		return Span{}
	}
	return s
}

// ServedClaim says that the service has been there for so long since a cycle opened.
func ServedClaim(since uint64, length time.Duration) protocol.Claim {
	claim := protocol.Claim{Slot: protocol.Slot{Kind: protocol.Served, Number: since}}
	binary.BigEndian.PutUint64(claim.Root[:], uint64(length.Milliseconds()))
	return claim
}

// Served returns the cycle of the last such claim that the log has. If the next cycle may owe time for
// want of a later one, it also returns the length that this must have, which is that of all an obligation's tries.
func (c *Council) Served() (since uint64, wanted time.Duration) {
	if c.unfinished() > c.away.last || c.served.since > c.settled+1 {
		return c.served.since, 0
	}
	return c.served.since, c.allTries()
}

func (c *Council) allTries() time.Duration {
	return time.Duration(int64(c.rules.CarryCycles+1)*c.rules.CycleMS) * time.Millisecond
}

func (c *Council) takeServed(e machine.Entry) {
	// The claim names no schedule, and a cycle that the log has not opened may yet get another time.
	unopened := c.net.TimesOutages() && e.Claim.Number > c.closed+1
	if !c.net.KeepsOutages() || unopened || e.Claim.Number <= c.served.since || e.Claim != ServedClaim(e.Claim.Number, c.allTries()) {
		e.Ignore()
		return
	}
	c.served = service{since: e.Claim.Number, ms: c.allTries().Milliseconds()}
}

// heedOutage is called when both ledgers have locked. It says why the attempt may not commit after all, if it may not.
func (c *Council) heedOutage() Cause {
	if !c.rules.MeasuresOutages() {
		return NoCause
	}
	s, d := c.settling, c.due()
	stands := c.heedReprieve()
	s.owed = c.debt()
	switch {
	case !stands, s.owed != debt{}, c.disturbed() && !s.disturbed && d.room.DependsOnOutage():
		return CauseOutage
	case c.mayHaveEndedMandates(s.mandates, s.configVersion) && d.queues().StoppedBy(c.endedMandates(c.governance.Mandates().Changes(), c.net.ConfigVersion)):
		return CauseMandate
	}
	return NoCause
}

// Owed returns the spans for which the oldest cycle without a commit waits, and the claim with which the authorities end that wait.
func (c *Council) Owed() (spans []Span, madeUp protocol.Claim) {
	s := c.settling
	if s == nil || s.owed == (debt{}) {
		return nil, madeUp
	}
	for _, span := range [...]Span{s.owed.tries, s.owed.lastDay} {
		if span != (Span{}) {
			spans = append(spans, span)
		}
	}
	return spans, protocol.Claim{Slot: protocol.Slot{Kind: protocol.MadeUp, Number: c.settled + 1}, Root: s.attempts[len(s.attempts)-1].Digest}
}

// takeMadeUp ends a cycle's wait for good.
func (c *Council) takeMadeUp(e machine.Entry) {
	if _, want := c.Owed(); e.Claim != want {
		e.Ignore()
		return
	}
	c.settling.owed = debt{}
	c.settling.madeUp = true
}

// waitsForFunding reports whether the next attempt must wait. It need not once the cycle has become late, which may spare all that it would have rejected.
func (c *Council) waitsForFunding() bool {
	s := c.settling
	if !s.late && c.late() && s.owed.lastDay == (Span{}) {
		s.owed = debt{}
	}
	return s.owed != debt{}
}

// appendOutages adds to a snapshot, from the version that has these rules on.
func (s *state) appendOutages(b []byte) []byte {
	if !s.net.KeepsOutages() {
		return b
	}
	b = s.mandates.queues.AppendPatience(wire.AppendUint(wire.AppendUint(b, s.away.first), s.away.last))
	b = wire.AppendList(b, s.away.overdue, func(o overdueCuts, b []byte) []byte { return wire.AppendUint(o.append(b), o.until) })
	b = wire.AppendInt(wire.AppendUint(b, s.served.since), s.served.ms)
	b = s.mandates.queues.AppendCount(b)
	b = s.mandates.queues.AppendBacklog(s.openCounts.append(b))
	if s.net.TimesOutages() {
		b = wire.AppendList(wire.AppendUint(b, s.away.counted), s.away.counts, func(c cycleCounts, b []byte) []byte { return wire.AppendUint(c.append(b), c.each) })
	}
	if s.net.KeepsReprieves() {
		b = s.away.reprieves.append(b)
	}
	if t := s.settling; t != nil {
		b = wire.AppendBool(wire.AppendBool(wire.AppendUint(b, t.mandates), t.disturbed), t.madeUp)
		b = t.sweep.append(t.owed.lastDay.append(t.owed.tries.append(b)))
	}
	return b
}

func (s *state) readOutages(r *wire.Reader) {
	if !s.net.KeepsOutages() {
		return
	}
	s.away.first = r.Uint()
	s.away.last = r.Uint()
	s.mandates.queues.ReadPatience(r)
	s.away.overdue = wire.List(r, 3, func(r *wire.Reader) overdueCuts {
		return overdueCuts{
			Span:  readSpan(r),
			until: r.Uint(),
		}
	})
	s.served.since = r.Uint()
	s.served.ms = r.Int()
	s.mandates.queues.ReadCount(r)
	s.openCounts = readOpenCounts(r)
	s.mandates.queues.ReadBacklog(r, s.net.Shards)
	if s.net.TimesOutages() {
		s.away.counted = r.Uint()
		s.away.counts = wire.List(r, 3, func(r *wire.Reader) cycleCounts {
			return cycleCounts{
				Span: readSpan(r),
				each: r.Uint(),
			}
		})
	}
	if s.net.KeepsReprieves() {
		s.away.reprieves = readReprieves(r)
	}
	if t := s.settling; t != nil {
		t.mandates = r.UpTo(s.governance.Mandates().Changes())
		t.disturbed = r.Bool()
		t.madeUp = r.Bool()
		t.owed.tries = readSpan(r)
		t.owed.lastDay = readSpan(r)
		t.sweep = readSweep(r)
		r.Require(t.owed == debt{} || len(t.attempts) > 0)
	}
}

func (s Span) append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, s.First), s.Last) }

func readSpan(r *wire.Reader) Span {
	return Span{
		First: r.Uint(),
		Last:  r.Uint(),
	}
}
