package intake

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A client sends a row to several authorities, and may hear a refusal while one copy is held up on its way to the log.
// That copy must not be saved because the refusal has ended meanwhile, since nobody waits for it any more.
// So a row is put off if it came before what lets it in. A client who does still wait sends it again.

// A Moment is a place in the log, as finely as refusals depend on it.
type Moment struct {
	// Cycle is the open one, and Mandates counts those that have been taken.
	Cycle, Mandates uint64
}

// Now returns the moment that a batch is to name for rows that come now. It is zero while batches can name none.
func (s *Shard) Now() Moment {
	if !s.net.PutsOffStragglers() {
		return Moment{}
	}
	return Moment{Cycle: s.Open(), Mandates: s.governance.Mandates().Changes()}
}

func liveSinceKey(venue protocol.Venue, member protocol.Member, number uint64) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint([]byte{keyLiveSince}, venue), member), number)
}

// liveSince returns the count of mandates from which a member has had a live one without a break, up to one of its numbers.
func (s *Shard) liveSince(venue protocol.Venue, member protocol.Member, number uint64) uint64 {
	since, _ := machine.Lookup(s.records, liveSinceKey(venue, member, number), (*wire.Reader).Uint)
	return since
}

// takeMandates applies an entry of mandates, and records what liveSince needs.
func (s *Shard) takeMandates(height uint64, e machine.Entry) {
	before := *s.governance.Mandates()
	changes := s.governance.ApplyMandates(height, e)
	after := s.governance.Mandates()
	for _, c := range changes {
		was, is := before.Of(c.Venue, c.Member), after.Of(c.Venue, c.Member)
		since := after.Changes()
		if was.Live(s.net, c.Member) {
			since = s.liveSince(c.Venue, c.Member, was.Number)
		}
		if key := liveSinceKey(c.Venue, c.Member, is.Number); s.net.PutsOffStragglers() && !is.Revoked && !s.has(key) {
			s.records.Put(key, wire.AppendUint(nil, since))
		}
	}
}

// straggles reports whether a row that could be saved now came before something that it needs.
func (s *Shard) straggles(row *Row, came Moment) bool {
	mandates := s.governance.Mandates()
	if came == (Moment{}) || row.Kind.Cancels() && !row.Side.GivesUpClose() {
		return false
	}
	if venue := row.bundledBy(); venue != 0 && came.Mandates < mandates.Changes() {
		for _, party := range [...]protocol.Member{row.Buyer, row.Seller} {
			if last := mandates.Of(venue, party); last.ChangedIn() >= came.Cycle && s.liveSince(venue, party, last.Number) > came.Mandates {
				return true
			}
		}
	}
	lifted := &s.answering.lifted
	return came.Cycle < s.Open() && (row.TradeDate > lifted.latestDate || lifted.wasClosed(row.Timing.SettlementDate) || lifted.wasClosed(row.Timing.LastDay) ||
		lifted.members[row.Buyer] || lifted.members[row.Seller] || lifted.securities[row.Security] || lifted.venues[row.Venue])
}

// lifts has what the cuts since some cycle have let in.
type lifts struct {
	// latestDate is the latest trade date of that cycle.
	latestDate protocol.Date
	// These days have been closed at some time since then.
	weekend    protocol.Weekend
	holidays   []protocol.Date
	members    map[protocol.Member]bool
	securities map[protocol.Asset]bool
	venues     map[protocol.Venue]bool
}

func (l *lifts) wasClosed(day protocol.Date) bool {
	return day != 0 && (l.weekend != 0 && l.weekend&(1<<day.Midnight().Weekday()) != 0 || slices.Contains(l.holidays, day))
}

func (s *Shard) liftsSince(cycle uint64) (l lifts) {
	if cycle == 0 || cycle >= s.Open() {
		return l
	}
	_, l.latestDate = s.net.Window(cycle)
	if s.net.Since <= cycle {
		return l
	}
	l.members = map[protocol.Member]bool{}
	l.securities = map[protocol.Asset]bool{}
	l.venues = map[protocol.Venue]bool{}
	for _, amendment := range slices.Backward(s.net.Amendments()) {
		if amendment.Cycle <= cycle {
			break
		}
		for _, change := range amendment.Motion.Changes {
			switch c := change.(type) {
			case protocol.Reinstate:
				member, _ := s.net.Member(c.Member)
				l.members[member] = true
			case protocol.SetWeekend:
				l.weekend |= c.Days | s.net.ForCycle(cycle, nil).Weekend()
			case protocol.SetHoliday:
				l.holidays = append(l.holidays, c.Day)
			case protocol.List:
				security, _ := s.net.Asset(c.ISIN)
				l.securities[security] = true
			case protocol.ReinstateVenue:
				venue, _ := s.net.Venue(c.Venue)
				l.venues[venue] = true
			}
		}
	}
	return l
}
