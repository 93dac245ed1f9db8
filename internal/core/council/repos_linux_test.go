package council

import (
	"cmp"
	"runtime"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// withRepos plays a cycle in which half the trades are repos. One in ten closes within the next twelve cycles, and the others at midnight.
func (c *calendar) withRepos(held link.Funds) cycleCosts {
	cycle, midnight := c.settled+1, cast.Today.AddDays(1).Midnight()
	var legs []netting.Obligation
	var runs []intake.Run
	for i, o := range c.rows(cycleRows / 2) {
		closes := midnight
		if i%10 == 0 {
			closes = c.rules.Cutoff(cycle + 1 + uint64(i/10%12))
		}
		signed := protocol.Timing{CloseMS: uint64(closes.UnixMilli())}
		legs = append(legs, o, netting.Obligation{Buyer: o.Seller, Seller: o.Buyer, Security: o.Security, Quantity: o.Quantity, Cash: o.Cash})
		runs = append(runs,
			intake.Run{Height: cycle, Timing: signed, Leg: protocol.OpenLeg, Count: 1},
			intake.Run{Height: cycle, Timing: signed.OfPart(1), Leg: protocol.CloseLeg, Count: 1})
	}
	plain := c.rows(cycleRows / 2)
	runtime.GC()
	return c.settleRuns(held, runs, legs, plain)
}

// ampleFunds gives every member more than a day can take, of cash and of so many securities.
func ampleFunds(securities int) link.Funds {
	var legs []protocol.Leg
	for member := range protocol.Member(calendarMembers) {
		for asset := range protocol.Asset(securities + 1) {
			legs = append(legs, protocol.Leg{Account: protocol.AccountOf(member, asset), Amount: 1 << 56})
		}
	}
	slices.SortFunc(legs, func(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) })
	return link.FundsOf(legs)
}

// BenchmarkRepos is the council's part of a funded day of 11.5 million trades, of which half are repos, under the default rules. Give it -benchtime 1x and -v.
func BenchmarkRepos(b *testing.B) {
	c := newCalendar(b)
	held := ampleFunds(3000)
	var sales, day []cycleCosts
	for range 15 {
		plain := c.rows(cycleRows)
		runtime.GC()
		sales = append(sales, c.settle(held, nil, nil, plain))
	}
	report(b, "a cycle of sales", sales...)
	for c.Day() == cast.Today {
		day = append(day, c.withRepos(held))
	}
	report(b, "a cycle with repos", day...)
	b.Logf("%d closes wait, a snapshot has %d KB, and the heap has %d MB", c.waiting.size, len(c.Snapshot())>>10, liveMegabytes())
	resetPeak(b)
	report(b, "the overnight closes fall due", c.settle(held, nil, nil, nil))
	b.Logf("%d settled, in %.1f GB", c.Cycle(c.settled).Settled, peakGigabytes(b))
	if c.carried.len()+c.waiting.deferred > 0 {
		b.Errorf("%d failed, and %d had no turn", c.carried.len(), c.waiting.deferred)
	}
}

// BenchmarkLongRepos has each cycle of a month save a repo for a year. Lots are grouped by cycle, so a year of such cycles costs twelve times as much.
func BenchmarkLongRepos(b *testing.B) {
	c := newCalendar(b)
	held, o := ampleFunds(1), netting.Obligation{Seller: 1, Security: 1, Quantity: 1, Cash: 1}
	signed := protocol.Timing{CloseMS: uint64(cast.Today.AddDays(protocol.MaxRepoDays).Midnight().UnixMilli())}
	var month []cycleCosts
	for range 30 * cyclesPerDay {
		month = append(month, c.settleRuns(held, []intake.Run{
			{Height: c.settled + 1, Timing: signed, Leg: protocol.OpenLeg, Count: 1},
			{Height: c.settled + 1, Timing: signed.OfPart(1), Leg: protocol.CloseLeg, Count: 1},
		}, []netting.Obligation{o, {Buyer: 1, Security: 1, Quantity: 1, Cash: 1}}, nil))
	}
	report(b, "a cycle of the first day", month[:cyclesPerDay]...)
	report(b, "a cycle of the last day", month[len(month)-cyclesPerDay:]...)
}
