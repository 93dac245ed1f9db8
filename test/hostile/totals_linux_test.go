//go:build long

package hostile

import (
	"cmp"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

var totalsDivisor = flag.Int("totals-divisor", 4, "divide the default totals, and the memory of an authority's host, by this; with 1 the test needs 14 GB")

// A fullBook is a network in which nobody has any funds, and whose cycles close only when the test says so.
type fullBook struct {
	*cluster
	t      *testing.T
	clocks clockshift.Clocks
	offset time.Duration
	trades atomic.Int64
	// open is the cycle that takes rows now.
	open uint64
}

// Members and venues use up every total of version 1's default rules, with obligations that all fail.
// docs/operators/CAPACITY.md says that an authority then fits a host of 2 GB. A part of the totals must fit that part of the host,
// with an allowance for the program and its caches, which do not shrink with the totals.
func TestAnAuthorityFitsItsHostWhenEveryTotalIsUsedUp(t *testing.T) {
	t.Parallel()
	g := smallTotals()
	g.Version = protocol.FirstVersion
	fitsItsHost(t, g, 2e9, int64(*totalsDivisor))
}

// The same totals must fit the same host under the latest rules.
func TestAnAuthorityOfTheLatestVersionFitsItsHostWhenEveryTotalIsUsedUp(t *testing.T) {
	t.Parallel()
	fitsItsHost(t, smallTotals(), 2e9, int64(*totalsDivisor))
}

// Today's defaults must fit 8 GB in the same way. Only two books' worth is made to wait, since all that can would take thousands
// of cycles. The council's own tests weigh those, and what an outage hands on.
func TestAnAuthorityFitsEightGigabytesUnderTheDefaultRules(t *testing.T) {
	t.Parallel()
	g, divisor := protocol.DefaultGenesis("totals"), 16*int64(*totalsDivisor)
	g.DatedTotal = g.BookLimit()
	g.BookTotal = g.BookLimit() / divisor
	fitsItsHost(t, g, 8e9, divisor)
}

func smallTotals() protocol.Genesis {
	g := protocol.DefaultGenesis("totals")
	g.ObligationTotal, g.DatedTotal, g.SideTotal = 240_000, 600_000, 200_000
	return g
}

func fitsItsHost(t *testing.T, g protocol.Genesis, wholeHost, divisor int64) {
	const fixedPart = 250_000_000
	host := fixedPart + (wholeHost-fixedPart)/divisor
	g.ObligationTotal /= divisor
	g.DatedTotal /= divisor
	g.SideTotal /= divisor
	// Without limits of their own, two members can take the common half of a total.
	g.ObligationLimit = g.ObligationTotal
	g.DatedLimit = g.DatedTotal
	g.CycleMS = time.Hour.Milliseconds()
	g.Securities = []string{bond}
	var venues []string
	for i := range 21 {
		venues = append(venues, fmt.Sprint("venue", i))
		g.Venues = append(g.Venues, protocol.VenueInfo{Name: venues[i], Limit: g.ObligationTotal})
	}
	league := leagueOf(40)
	for _, name := range append([]string{mallory, trudy}, league...) {
		g.Members = append(g.Members, protocol.MemberInfo{Name: name})
	}
	b := &fullBook{t: t, clocks: clockshift.Clocks(t.TempDir()), open: 1}
	// The shipped program limits itself to 85% of its host in this way.
	env := []string{b.clocks.Env(), fmt.Sprint("GOMEMLIMIT=", wholeHost/divisor/100*85)}
	local := harness.Cluster(t, g, localnet.Options{Binary: harness.Build(t, clockshift.Program), Env: env})
	check(t, local.Start(t.Context(), time.Now()))
	b.cluster = join(local)
	t.Cleanup(func() { b.sdk.Close() })
	for _, venue := range venues {
		b.keys[venue] = must(config.ReadKey(b.VenueKeyPath(venue)))
	}
	each(venues, func(venue string) {
		for _, member := range []string{mallory, trudy} {
			must(b.as(member).SetMandate(t.Context(), venue, protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit}))
		}
	})

	// Each total has a common half, which must be taken before the portions.
	each(league[:8], func(sender string) { b.leaveUnmatched(sender, g.SideTotal/16) })
	each(league[8:], func(sender string) { b.leaveUnmatched(sender, g.SideTotal/2/int64(len(g.Members))) })
	takeCommonHalves := func(timing protocol.Timing, total int64) {
		each([]string{"", venues[0]}, func(venue string) { b.save(timing, venue, mallory, total/2) })
	}
	// Version 2 gives each member less of a cycle, so the dated total takes a cycle more.
	inCycle, datedCycles := g.ObligationTotal, int64(3)
	most := 2*int64(g.CarryCycles+1)*g.ObligationTotal + min(2*g.DatedTotal, g.BookLimit())
	if shared := b.net.IntakeShares().Shared; shared > 0 {
		inCycle, datedCycles = shared/int64(len(league)+4), max(4, 1+3*g.DatedTotal/2/g.ObligationTotal)
		most -= int64(g.CarryCycles+1) * (g.ObligationTotal/2 - inCycle*int64(len(league)))
	}
	takePortions := func(timing protocol.Timing, total int64) {
		each(league, func(buyer string) { b.save(timing, "", buyer, min(inCycle, total/2/int64(len(g.Members)))) })
		each(venues[1:], func(venue string) { b.save(timing, venue, mallory, total/2/int64(len(venues))) })
	}
	// Dated obligations count as new ones too, so their total takes several cycles.
	for _, take := range []func(protocol.Timing, int64){takeCommonHalves, takePortions} {
		for range datedCycles {
			take(protocol.Timing{LastDay: protocol.DateOf(b.net.Cutoff(0)).AddDays(10)}, g.DatedTotal/datedCycles)
			b.closeCycle()
		}
	}
	var last client.Cycle
	for range g.CarryCycles + 1 {
		takeCommonHalves(protocol.Timing{}, g.ObligationTotal)
		takePortions(protocol.Timing{}, g.ObligationTotal)
		last = b.closeCycle()
	}

	book := int64(last.Carried + last.Rejected)
	if book < most*95/100 {
		t.Errorf("the last cycle had %d obligations, and the rules allow %d", book, most)
	}
	for i := range protocol.Authorities {
		id := protocol.Council.Node(i)
		peak := b.Usage(id).PeakRSS
		t.Logf("with a book of %d obligations, %s has needed %d MB of its %d", book, id, peak/1e6, host/1e6)
		if peak > host {
			t.Errorf("%s has outgrown its host", id)
		}
	}
}

// each acts for all the names at once.
func each(names []string, act func(string)) {
	var all sync.WaitGroup
	for _, name := range names {
		all.Go(func() { act(name) })
	}
	all.Wait()
}

func (b *fullBook) leaveUnmatched(sender string, count int64) {
	sides := make([]protocol.Obligation, count)
	for i := range sides {
		sides[i] = b.trade(sender, trudy, "")
		sides[i].Cash = uint64(1 + i*8192)
		sides[i].Side.Reference = fmt.Sprintf("%064d", i)
	}
	for _, answer := range must(b.as(sender).SendSides(b.t.Context(), sides...)) {
		if !answer.Kept() {
			b.t.Errorf("a side of %s gets %+v", sender, answer.Answer)
			return
		}
	}
}

// save has a member buy from Trudy in so many obligations, or a few less. Trades of many parts need the fewest signatures.
func (b *fullBook) save(timing protocol.Timing, venue, buyer string, obligations int64) {
	trades := make([]protocol.Obligation, obligations/protocol.MaxParts)
	for i := range trades {
		trades[i] = b.venueTrade(venue, buyer, trudy, b.trades.Add(1))
		trades[i].Terms = protocol.Terms{ISIN: bond, Quantity: 1 << protocol.MaxParts, Cash: 1 << protocol.MaxParts, Shape: protocol.MaxParts, Timing: timing}
		if venue == "" {
			trades[i] = b.signTrade(trades[i], buyer, trudy)
		}
	}
	for _, answer := range must(b.as(cmp.Or(venue, buyer)).Submit(b.t.Context(), trades...)) {
		if !answer.Saved() || answer.Cycle != b.open {
			b.t.Errorf("a trade for cycle %d gets %+v", b.open, answer.Answer)
			return
		}
	}
}

// closeCycle lets an hour pass, and waits until every authority has settled the cycle.
func (b *fullBook) closeCycle() client.Cycle {
	b.offset += time.Hour
	check(b.t, b.clocks.Set(b.offset, b.offset, localnet.All()...))
	b.sdk.Close()
	b.sdk = client.New(b.net, client.ClockOffset(b.offset))
	for i := range protocol.Authorities {
		for {
			info, err := b.sdk.UnconfirmedInfo(b.t.Context(), protocol.Council.Node(i))
			if err == nil && info.SettledCycle >= b.open {
				break
			}
			check(b.t, b.Err())
			time.Sleep(50 * time.Millisecond)
		}
	}
	b.open++
	return must(b.as(trudy).Cycle(b.t.Context(), b.open-1))
}
