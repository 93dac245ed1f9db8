package council_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// savedSoFar returns what a shard has saved for a cycle, from a place on.
func savedSoFar(w *story.World, shard int, cycle uint64, from int) intake.Chunk {
	contribution := w.Shards[shard].Contribution(cycle)
	p, _ := contribution.Chunk(w.Records[w.Shards[shard]], from, contribution.SoFar(from, 1<<16))
	return p
}

// outlookOn returns an outlook on all that is saved. It begins from a tally that has been given the first so many shards' chunks.
func outlookOn(w *story.World, tallied int) *council.Outlook {
	tally := w.Council.NewTally()
	for shard := range tallied {
		tally.Add(shard, savedSoFar(w, shard, tally.Cycle(), 0))
	}
	outlook := tally.Outlook()
	for shard := range w.Shards {
		for cycle, from := outlook.Next(shard); cycle <= w.Council.Closed()+1; cycle, from = cycle+1, 0 {
			outlook.Add(shard, cycle, council.Pack(savedSoFar(w, shard, cycle, from)))
		}
	}
	return outlook
}

func finishedOutlook(w *story.World, tallied int) *council.Outlook {
	outlook := outlookOn(w, tallied)
	outlook.Finish(w.Council.Network(), w.Council.MandateLog(), w.Height(protocol.Council))
	return outlook
}

// A foretelling is what an outlook said of one party to a trade, before the trade's first cycle had settled.
type foretelling struct {
	council.Overrun
	// next is the oldest cycle that had no commit.
	next uint64
}

// crowded is a random history in which mandates, dated limits and totals are often passed, and cycles often wait.
type crowded struct {
	*story.World
	*rand.Rand
	trades []protocol.Obligation
	firsts []uint64
	told   map[int][][2]foretelling // by index in trades, for the buyer and the seller
	// lent has the cycles that were cut before the previous commit.
	lent map[uint64]bool
}

func (w *crowded) trade() {
	var timing protocol.Timing
	if w.IntN(3) > 0 {
		timing.SettlementDate = w.Today().AddDays(w.IntN(2))
	}
	first := w.IntN(3)
	o, send := w.NewDatedTrade(timing, cast.Members[first], cast.Members[(first+1+w.IntN(2))%3], "GILT", 1+w.Uint64N(3), 1+w.Uint64N(50)), w.Submit
	if venue := w.IntN(3); venue > 0 {
		o = w.NewVenueTrade(cast.Venues[venue-1], o.Buyer, o.Seller, o.ISIN, o.Quantity, o.Cash)
		o.TradeDate = w.Today()
		o.Timing = timing
		send = w.SubmitBundle
	}
	if answer := send(o)[0]; answer.Reason == protocol.OK {
		w.trades = append(w.trades, o)
		w.firsts = append(w.firsts, answer.Cycle)
	}
}

func (w *crowded) foretell() {
	if w.lent == nil {
		w.lent = map[uint64]bool{}
	}
	if closed := w.Council.Closed(); closed > w.Council.Settled()+1 && w.Net.MeasuresOutages() {
		w.lent[closed] = true
	}
	outlook, net := finishedOutlook(w.World, w.IntN(len(w.Shards)+1)), w.Council.Network()
	for i, o := range w.trades {
		if w.firsts[i] <= w.Council.Settled() {
			continue
		}
		venue, _ := net.Venue(o.Venue)
		var both [2]foretelling
		for party, name := range []string{o.Buyer, o.Seller} {
			member, _ := net.Member(name)
			both[party] = foretelling{Overrun: outlook.Overrun(venue, member), next: w.Council.Settled() + 1}
		}
		w.told[i] = append(w.told[i], both)
	}
}

func (w *crowded) act() {
	switch n := w.IntN(100); {
	case n < 60:
		w.trade()
	case n < 70: // Only Ada's mandates have limits.
		w.Give(w.NextMandate("ada", cast.Venues[w.IntN(2)], w.Uint64N(200), w.Uint64N(800)))
	case n < 74:
		change := []protocol.Change{protocol.SetDatedLimit{Obligations: 1 + w.Int64N(8)}, protocol.SetTotal{Total: protocol.DatedTotal, Count: 1 + w.Int64N(24)}}[w.IntN(2)]
		if w.Council.Network().Allows(w.Motion(change)) == nil {
			w.Enact(change)
		}
	case n < 84:
		w.Cut()
	case n < 92:
		w.Exchange()
	default:
		w.Run()
	}
	w.foretell()
}

// firstReason returns why a trade's first cycle rejected or queued it.
func (w *crowded) firstReason(o protocol.Obligation) protocol.Reason {
	ref, _ := w.Shards[w.Net.Shard(&o.Identity)].Find(&o.Identity)
	status, _ := w.Council.Outcomes(ref.Cycle, int(ref.Shard)).Find(ref)
	return status.Reason
}

// borneOut reports whether the member has a trade from the venue that its first cycle has rejected for the reason.
func (w *crowded) borneOut(member, venue string, cycle uint64, reason protocol.Reason) bool {
	for i, o := range w.trades {
		if w.firsts[i] == cycle && o.Venue == venue && o.PartyOf(member) != 0 && w.firstReason(o) == reason {
			return true
		}
	}
	return false
}

// check holds all that was foretold of a trade against its outcome.
func (w *crowded) check(t *testing.T, i int) {
	o, first := w.trades[i], w.firsts[i]
	reason := w.firstReason(o)
	for _, both := range w.told[i] {
		if reason == protocol.DatedLimit && max(both[0].Dated, both[1].Dated) < first {
			t.Fatalf("trade %d had no room in cycle %d, but its parties were told %+v", i, first, both)
		}
		for party, name := range []string{o.Buyer, o.Seller} {
			told := both[party]
			switch {
			case name == "ada" && reason == protocol.OverMandate && told.Mandate < first:
				t.Fatalf("trade %d was over Ada's mandate in cycle %d, but she was told %+v", i, first, told)
			case told.Mandate > 0 && (name != "ada" || (told.Mandate == told.next && !w.lent[told.next] || !w.Net.HoldsTheMarket()) && !w.borneOut(name, o.Venue, told.Mandate, protocol.OverMandate)):
				t.Fatalf("%s was wrongly told of a mandate that is passed: %+v", name, told)
			case told.Dated == told.next && !w.borneOut(name, o.Venue, told.Dated, protocol.DatedLimit):
				t.Fatalf("%s was wrongly told that the next cycle has no room: %+v", name, told)
			}
		}
	}
}

// An outlook misses no trade that a limit will reject. It foretells no other, except behind a cycle that waits (B3), and in version 1 only of dated trades.
func TestAnOutlookForetellsWhatTheLimitsReject(t *testing.T) {
	outlookForetells(t, protocol.FirstVersion)
	outlookForetells(t, 2)
	outlookForetells(t, protocol.Version)
}

func outlookForetells(t *testing.T, version int) {
	for seed := range 3 * *weeksSeeds {
		t.Run(fmt.Sprint(version, "/", seed), func(t *testing.T) {
			t.Parallel()
			w := crowded{Rand: rand.New(rand.NewPCG(seed, 0)), told: map[int][][2]foretelling{}}
			w.World = exchange(t, fourADay, func(g *protocol.Genesis) {
				g.Version = version
				g.Shards = 1 + w.IntN(3)
				g.DatedLimit = 2 + w.Int64N(6)
				g.DatedTotal = 2 + w.Int64N(20)
			})
			for _, venue := range cast.Venues {
				w.Give(w.NextMandate("cyd", venue, none, none))
			}
			for range 150 {
				w.act()
			}
			w.Settle()
			rejected := map[protocol.Reason]int{}
			for i, o := range w.trades {
				w.check(t, i)
				rejected[w.firstReason(o)]++
			}
			if rejected[protocol.OverMandate]+rejected[protocol.DatedLimit] == 0 {
				t.Errorf("no limit was passed: %v", rejected)
			}
		})
	}
}

// A shard may be ahead of the council, which then lacks a commit that made room for the shard's newest trades.
func TestAnOutlookMakesUpNoOverrunWhileTheCouncilLacksACommit(t *testing.T) {
	w := exchange(t)
	w.Give(w.NextMandate("ada", xams, 100, 0), w.NextMandate("ada", xetr, 100, 0))
	first := w.VenueTrade(xams, "ada", "bob", "GILT", 1, 100)
	w.Cut()
	over := w.VenueTrade(xetr, "ada", "bob", "GILT", 1, 101)
	outlook, log, height := w.Council.NewTally().Outlook(), w.Council.MandateLog(), w.Height(protocol.Council)
	w.Run()
	later := w.VenueTrade(xams, "ada", "bob", "GILT", 1, 100)

	for shard := range w.Shards {
		outlook.Add(shard, 1, council.Pack(savedSoFar(w, shard, 1, 0)))
		outlook.Add(shard, 2, council.Pack(savedSoFar(w, shard, 2, 0)))
	}
	outlook.Finish(w.Net, log, height)
	w.Settle()
	ends(t, w, []protocol.Obligation{first, over, later}, protocol.OK, protocol.OverMandate, protocol.OK)
	story.Want(t, "Ada's overruns at the two venues", []council.Overrun{outlook.Overrun(1, 0), outlook.Overrun(2, 0)}, []council.Overrun{{}, {Mandate: 2}})
}
