package audit

import (
	"errors"
	"fmt"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/protocol"
)

// A dateBook holds each cycle to the dates that its obligations were signed with, and to the limit on those that are open.
type dateBook struct {
	// placedFrom is the first cycle in which the shards counted dated obligations, or zero. They do not count older ones.
	placedFrom uint64

	rules        *protocol.Network // the cycle's
	cycle        uint64
	day, nextDay protocol.Date
	// These are the cut-offs of the cycle and of the next, in Unix milliseconds.
	cutoffMS, nextMS int64
	turns            turnBook
	// open counts the dated obligations that the cycle leaves open, and grown has the parties to the new ones.
	open  map[shardParty]int64
	grown map[shardParty]bool
	// signed and bundled count the same obligations against the members' total, and against the venues'.
	signed, bundled totalBook
}

// A totalBook counts the dated obligations that a cycle leaves open under one total.
type totalBook struct {
	older, added int64
	// olderOf counts the older ones of each member, or of each venue.
	olderOf map[int]int64
}

func (b *totalBook) take(isNew bool, holders ...int) {
	if isNew {
		b.added++
		return
	}
	if b.olderOf == nil {
		b.olderOf = map[int]int64{}
	}
	b.older++
	for _, holder := range holders {
		b.olderOf[holder]++
	}
}

// within reports whether the older obligations left room for the new ones, in the common half or in some portions.
func (b *totalBook) within(total int64, holders int) bool {
	d := protocol.Divide(total, holders, 1)
	room := max(0, d.Common-b.older) + int64(holders)*d.Portion
	for _, count := range b.olderOf {
		room -= min(count, d.Portion)
	}
	return b.added <= room
}

type datedParty struct {
	member protocol.Member
	venue  protocol.Venue
}

// A shardParty is a firm in one shard, or in version 1, where the council counts, in them all.
type shardParty struct {
	datedParty
	shard uint16
}

// begin turns to a cycle that has been cut, given the latest configuration version.
func (b *dateBook) begin(net *protocol.Network, cycle uint64) {
	rules := net.ForCycle(cycle, b.rules)
	next := rules.Cutoff(cycle).Add(time.Duration(net.ForCycle(cycle+1, rules).CycleMS) * time.Millisecond)
	if b.placedFrom == 0 && rules.HoldsTheMarket() {
		b.placedFrom = cycle
	}
	*b = dateBook{placedFrom: b.placedFrom, rules: rules, cycle: cycle, day: rules.Day(cycle), nextDay: protocol.DateOf(next), open: map[shardParty]int64{}, grown: map[shardParty]bool{}, turns: b.turns}
	b.cutoffMS = rules.Cutoff(cycle).UnixMilli()
	b.nextMS = next.UnixMilli()
}

// take checks how an open obligation stands after the cycle, and notes that in it. An error completes a sentence about the obligation.
func (b *dateBook) take(d *due, status outcome.Status) error {
	if !d.timing.Dated() {
		if status.State == outcome.Waiting || status.Reason == protocol.DatedLimit {
			return errors.New("has no dates, and is treated as if it had")
		}
		return nil
	}
	isNew := d.ref.Cycle == b.cycle
	if isNew {
		d.lastDay = d.timing.LastDay
		if d.lastDay == 0 {
			d.lastDay = max(b.day, lastDayOfFail(b.rules, d.timing.SettlementDate))
		}
	}
	d.told = status
	failed := failedForGood(status) || status.Reason == protocol.LastDayOver || status.Reason == protocol.CloseFailed
	switch early, ends := b.early(d), d.lastDay < b.nextDay; {
	case early && (failed || status.State == outcome.Settled || status.State == outcome.Carried && !status.Queued()):
		return errors.New("is tried before its settlement date")
	case d.lastDay < b.day && status.State == outcome.Settled && b.rules.TakesTurns():
		return errors.New("settles after its last day")
	case !early && status.State == outcome.Waiting:
		return errors.New("is not tried, though its settlement date has come")
	case failed && !ends:
		return errors.New("is rejected before the end of its last day")
	case status.State == outcome.Carried && ends:
		return errors.New("is carried beyond its last day")
	case status.Reason == protocol.DatedLimit && (!isNew || b.placedFrom > 0):
		return errors.New("is rejected as over the limit of dated obligations, after it was admitted")
	case status.Final():
		return nil
	case status.LastDay != d.lastDay:
		return fmt.Errorf("is given the last day %d, and not %d", status.LastDay, d.lastDay)
	case d.ref.Cycle < b.placedFrom:
		return nil
	}
	if d.venue == 0 {
		b.signed.take(isNew, int(d.buyer), int(d.seller))
	} else {
		b.bundled.take(isNew, int(d.venue))
	}
	for _, member := range [...]protocol.Member{d.buyer, d.seller} {
		party := shardParty{datedParty: datedParty{member: b.rules.Firm(member), venue: d.venue}}
		if b.placedFrom > 0 {
			party.shard = d.ref.Shard
		}
		b.open[party]++
		if isNew {
			b.grown[party] = true
		}
	}
	return nil
}

// lastDayOfFail counts the open days after a settlement date.
func lastDayOfFail(rules *protocol.Network, settlementDate protocol.Date) protocol.Date {
	last := settlementDate
	for left := rules.FailDays; left > 0 && last < settlementDate.AddDays(protocol.MaxDays); {
		last = last.AddDays(1)
		if rules.IsOpenDay(last) {
			left--
		}
	}
	return last
}

// close checks that the cycle has taken nobody over the limit. A firm may be above one that has been lowered, or once it has been given an account.
func (b *dateBook) close() error {
	limit := b.rules.DatedLimit
	if shards := int64(b.rules.Shards); b.placedFrom > 0 {
		limit = (limit + shards - 1) / shards
	}
	for party := range b.grown {
		if b.open[party] > limit {
			return errors.New("a member is given more open dated obligations than the limit")
		}
	}
	if b.placedFrom > 0 {
		return nil // The totals count settled obligations too, which only the shards' own replay can follow.
	}
	if !b.signed.within(b.rules.DatedTotal, len(b.rules.Members)) || !b.bundled.within(b.rules.DatedTotal, len(b.rules.Venues)) {
		return errors.New("more dated obligations are admitted than the total has room for")
	}
	return nil
}
