package sim

import (
	"cmp"
	"slices"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

const (
	tomorrow = cast.Today + 1
	// beforeMidnight is how long before midnight a run with dates begins.
	beforeMidnight = 2*cycleTime + cycleTime/2
)

// timing returns dates for a trade of today, or none.
func (m *members) timing() (t protocol.Timing) {
	t.MayHold = m.Holding && m.chance(70)
	if !m.Dating || m.chance(30) {
		return t
	}
	t.SettlementDate = pick(m.world, 0, cast.Today, tomorrow, tomorrow, tomorrow+1)
	if m.chance(50) {
		t.LastDay = max(t.SettlementDate, pick(m.world, cast.Today, tomorrow))
	}
	if m.chance(15) {
		t.AcceptByMS = uint64(m.Net.Origin + int64(m.now+m.between(0, 2*cycleTime)))
	}
	return t
}

func dayAt(ms int64) protocol.Date { return protocol.DateOf(time.UnixMilli(ms)) }

func (c *checker) dayOf(cycle uint64) protocol.Date { return dayAt(c.lawOf(cycle).cutoff(cycle)) }

// tooLate says whether a new trade of today has missed its time for acceptance or its last day.
func (c *checker) tooLate(o protocol.Obligation) protocol.Reason {
	cutoff := c.law().cutoff(c.closed + 1)
	if o.TradeDate == cast.Today && (o.AcceptByMS != 0 && int64(o.AcceptByMS) < cutoff || o.LastDay != 0 && o.LastDay < dayAt(cutoff)) {
		return protocol.TooLate
	}
	return protocol.OK
}

// early reports whether a cycle comes before an obligation's settlement date.
func (c *checker) early(o *saved, cycle uint64) bool { return c.dayOf(cycle) < o.SettlementDate }

// lastTry reports whether a cycle that leaves an obligation out must reject it. In a run, fail_days is 0.
func (c *checker) lastTry(o *saved, cycle uint64) bool {
	if !o.Dated() {
		return cycle >= o.first+o.queuedFor+o.awaited+c.lawOf(cycle).carry+c.lateCycles(o.first+o.queuedFor, cycle)
	}
	return c.lastDay(o) < dayAt(c.lawOf(cycle).cutoff(cycle)+c.lawOf(cycle+1).cycleMS)
}

func (c *checker) lastDay(o *saved) protocol.Date {
	return cmp.Or(o.LastDay, max(o.SettlementDate, c.dayOf(o.first)))
}

// outlasts reports whether an open obligation has had all the tries that a run can give it, which ends just after midnight.
func (c *checker) outlasts(o *saved) bool {
	blocks := func(other *saved) bool {
		return other.Dated() && other.Venue == o.Venue && !other.over && other.final.State == 0 && (other.PartyOf(o.Buyer) != 0 || other.PartyOf(o.Seller) != 0)
	}
	// A trade may be queued behind dated ones for days.
	return (o.Dated() || o.over && o.queuedFor > 0 && slices.ContainsFunc(c.saved, blocks)) && o.first <= c.committed && o.cancelled == 0 && c.dayOf(c.committed) >= tomorrow
}
