package audit_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// withBacklog has an outage up to some cycle hold up Ada's purchases of so many gilts from Bob. Her mandate has room for one, and an allowance.
func withBacklog(t *testing.T, away uint64, purchases int, edits ...func(*protocol.Genesis)) *story.World {
	w, venue := story.New(t, append(edits, cast.WithVenues, func(g *protocol.Genesis) { g.CarryCycles = 1 })...), cast.Venues[0]
	w.Deposit("ada", protocol.CashName, 1000)
	w.Deposit("bob", "GILT", 1000)
	w.Give(w.Allowing(protocol.MaxAllowance, w.NextMandate("ada", venue, 1, 0)), w.NextMandate("bob", venue, 1000, 1_000_000))
	w.Away(away)
	for range purchases {
		w.VenueTrade(venue, "ada", "bob", "GILT", 1, 1)
	}
	return w
}

// The allowance is drawn in full, lapses, is earned again, and ends with a revocation behind the cut.
func TestAHistoryWithAllowancesPasses(t *testing.T) {
	w, venue := withBacklog(t, 4, 2), cast.Venues[0]
	send := func(purchases int, cash uint64) {
		for range purchases {
			w.VenueTrade(venue, "ada", "bob", "GILT", 1, cash)
		}
	}
	send(1, 2) // It is over by itself.
	w.Settle()
	send(7, 1)
	settleCycles(w, 4)
	w.Away(w.Council.Closed() + 1)
	settleCycles(w, 20)
	send(2, 1)
	w.Settle()
	w.Away(w.Council.Closed() + 3)
	send(3, 1)
	w.Cut()
	w.Give(w.Mandate(protocol.Mandate{Member: "ada", Venue: venue, Number: 2, Revoke: true}))
	w.Run()
	settled, _ := passedAudit(t, w)
	story.Want(t, "settled", settled, 2+4+1+1)
}

// Ada's cap is one limit. What she draws waits for its date, and outlasts the allowance.
func TestAHistoryWithDrawsThatStayOpenPasses(t *testing.T) {
	w, venue := withBacklog(t, 1, 0), cast.Venues[0]
	w.Give(w.Allowing(1, w.NextMandate("ada", venue, 1, 0)))
	var last protocol.Obligation
	for range 2 {
		for range 2 {
			last = w.NewVenueTrade(venue, "ada", "bob", "GILT", 1, 1)
			last.SettlementDate = cast.Today.AddDays(2)
			w.SubmitBundle(last)
		}
		settleCycles(w, 8)
		w.Away(w.Council.Closed() + 1)
	}
	passedAudit(t, w)
	story.Want(t, "the last", w.Status(last).Reason, protocol.OverMandate)
}

// Dee has nothing, and sells for less than she buys. The backlog pays Bob, who has enough without it.
func TestABacklogSparesNoTradeOfADefaulter(t *testing.T) {
	for _, buyer := range []string{"eve", "bob"} {
		w := withBacklog(t, 1, 6)
		w.Deposit(buyer, protocol.CashName, 100)
		w.Deposit("cyd", "BUND", 1)
		w.Trade("dee", "cyd", "BUND", 1, 50)
		sale := w.Trade(buyer, "dee", "BUND", 1, 1)
		settleCycles(w, 1+2) // The first is a reprieve, for everybody.
		story.Want(t, "the end of a sale to "+buyer, w.Status(sale).Reason, protocol.Shortfall)
	}
}

// Ada sells on each gilt. The room that the outage hands on takes more of those sales than there are places to spare.
func TestAllThatReliesOnABacklogSettles(t *testing.T) {
	const sales = 18
	w := withBacklog(t, sales, sales, func(g *protocol.Genesis) { g.ObligationTotal, g.Shards = 16, 1 })
	w.Deposit("cyd", protocol.CashName, sales)
	for range sales {
		w.Trade("cyd", "ada", "GILT", 1, 1)
	}
	settleCycles(w, sales)
	settled, _ := passedAudit(t, w)
	story.Want(t, "settled", settled, 2*sales)
}

// Ada has nothing, and buys and sells on a gilt in each of four cycles. Her mandate has room for two trades, and after an outage her purchases come first.
func TestAFlatDealerLosesNoTradeToAnOutage(t *testing.T) {
	const cycles = 4
	rejected := func(t *testing.T, exclusion string, outage bool) uint64 {
		w, venue := story.New(t, cast.WithVenues, func(g *protocol.Genesis) { g.CarryCycles, g.Exclusion = 1, exclusion }), cast.Venues[0]
		w.Deposit("bob", "GILT", cycles)
		w.Deposit("cyd", protocol.CashName, cycles)
		w.Give(w.Allowing(protocol.MaxAllowance, w.NextMandate("ada", venue, 2, protocol.NoLimit)), w.NextMandate("bob", venue, cycles, protocol.NoLimit), w.NextMandate("cyd", venue, cycles, 0))
		buy := func() { w.VenueTrade(venue, "ada", "bob", "GILT", 1, 1) }
		sell := func() { w.VenueTrade(venue, "cyd", "ada", "GILT", 1, 1) }
		if exclusion == protocol.ExcludeMember { // Under this rule it is enough that the sales are tried without all the purchases.
			sell = func() { w.Trade("cyd", "ada", "GILT", 1, 1) }
		}
		if outage {
			w.Away(cycles)
			for _, send := range slices.Concat(slices.Repeat([]func(){buy}, cycles), slices.Repeat([]func(){sell}, cycles)) {
				send()
			}
		}
		for i := 0; i < cycles && !outage; i++ {
			buy()
			sell()
			w.Settle()
		}
		settleCycles(w, 10*cycles)
		settled, rejected := passedAudit(t, w)
		story.Want(t, "the trades that have ended", settled+rejected, 2*cycles)
		return rejected
	}
	for _, exclusion := range []string{protocol.ExcludeObligation, protocol.ExcludeMember} {
		t.Run(exclusion, func(t *testing.T) {
			story.Want(t, "those rejected without an outage", rejected(t, exclusion, false), 0)
			story.Want(t, "those rejected after one", rejected(t, exclusion, true), 0)
		})
	}
}

// The audit works out by itself what the allowances cover. Every third history begins with a queue of version 3.
func TestNoAllowancePassesItsCapWhateverElseHappens(t *testing.T) {
	const highestCap = 3
	for seed := range *chainSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFlood(t, seed, func(g *protocol.Genesis) {
				if seed%3 == 0 {
					versionThree(g)
				}
			})
			if seed%3 == 0 {
				f.Enact(protocol.SetVersion{Version: 4})
			}
			for range 60 {
				f.step()
				switch f.random.IntN(6) {
				case 0:
					f.Block(protocol.Council, f.ClockVote(protocol.Away, f.Council.Closed()+1+f.random.Uint64N(4)))
				case 1:
					f.Give(f.Allowing(f.random.Uint32N(highestCap+1), f.NextMandate("ada", "XAMS", floodLimit, 0)))
				case 2:
					settleCycles(f.World, 1)
				}
			}
			f.Run()
			passedAudit(t, f.World)
		})
	}
}

// A market is three dealers who each fill most of a mandate in every cycle, and sell on at once what they buy.
type market struct {
	*story.World
	random *rand.Rand
	// unsent has what the venue has yet to have saved, and sent all the others.
	unsent, sent []protocol.Obligation
}

const marketLimit = 100

func newMarket(t *testing.T) *market {
	m := &market{random: rand.New(rand.NewPCG(1, 2)), World: story.New(t, cast.WithVenues, func(g *protocol.Genesis) {
		g.Shards, g.CycleMS, g.Origin = 2, (5 * time.Minute).Milliseconds(), cast.Today.Midnight().UnixMilli()
	})}
	m.Deposit("bob", "GILT", 100_000)
	m.Deposit("eve", protocol.CashName, 1_000_000)
	for _, member := range []string{"ada", "cyd", "dee"} {
		m.Give(m.Allowing(protocol.MaxAllowance, m.NextMandate(member, "XAMS", marketLimit, 200)))
	}
	m.Give(m.NextMandate("bob", "XAMS", protocol.NoLimit, protocol.NoLimit), m.NextMandate("eve", "XAMS", protocol.NoLimit, 0))
	return m
}

// trade has each dealer, who owns nothing, buy from Bob and sell to Eve.
func (m *market) trade() {
	for _, dealer := range []string{"ada", "cyd", "dee"} {
		cash := marketLimit/2 - m.random.Uint64N(5)
		m.unsent = append(m.unsent, m.NewVenueTrade("XAMS", dealer, "bob", "GILT", 2, cash), m.NewVenueTrade("XAMS", "eve", dealer, "GILT", 2, cash))
	}
}

// send has the shards from one on save what the venue holds.
func (m *market) send(from int) {
	for shard := from; shard < m.Net.Shards; shard++ {
		elsewhere := func(o protocol.Obligation) bool { return m.Net.Shard(&o.Identity) != shard }
		if own := slices.DeleteFunc(slices.Clone(m.unsent), elsewhere); len(own) > 0 {
			m.SubmitBundle(own...)
			m.sent = append(m.sent, own...)
			m.unsent = slices.DeleteFunc(m.unsent, func(o protocol.Obligation) bool { return !elsewhere(o) })
		}
	}
}

func TestTenHoursOfOutageCostNoFundedTrade(t *testing.T) {
	const tenHours = 120
	for name, cycleAway := range map[string]func(*market){
		"the council": func(*market) {},
		"a ledger": func(m *market) {
			m.send(0)
			m.Away(m.Council.Closed() + 1)
			m.Cut()
		},
		"a shard": func(m *market) {
			m.send(1)
			m.Away(m.Council.Closed() + 1)
			m.Cut()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMarket(t)
			for range tenHours {
				m.trade()
				cycleAway(m)
			}
			m.Block(protocol.Council, m.ClockVote(protocol.Away, tenHours+1))
			m.send(0)
			for m.Council.Closed() < tenHours {
				m.Block(protocol.Council, m.ClockVote(protocol.Cut, min(m.Council.Closed()+32, tenHours)))
			}
			for range 2 * tenHours { // Run allows for fewer attempts.
				m.Exchange()
			}
			for range 3 {
				m.trade()
				m.send(0)
				settleCycles(m.World, 1)
			}
			for _, o := range m.sent {
				story.Want(t, "trade "+o.TradeID, m.Status(o).State, outcome.Settled)
			}
			settled, _ := passedAudit(t, m.World)
			story.Want(t, "settled", settled, 6*(tenHours+3))
		})
	}
}

// A thief sends 200 limits when the council is back from ten hours away.
func TestWhatAThiefSettlesAfterTenHours(t *testing.T) {
	for name, c := range map[string]struct {
		mandate protocol.Mandate
		want    uint64
	}{
		"the highest cap":              {protocol.Mandate{Limits: protocol.Limits{Cash: 1}, Allowance: protocol.MaxAllowance}, 122},
		"a cap of twelve":              {protocol.Mandate{Limits: protocol.Limits{Cash: 1}, Allowance: 12}, 13},
		"a revocation behind its rows": {protocol.Mandate{Revoke: true}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := withBacklog(t, 121, 200)
			c.mandate.Member, c.mandate.Venue, c.mandate.Number = "ada", cast.Venues[0], 2
			w.Give(w.Mandate(c.mandate))
			w.Settle()
			settled, rejected := passedAudit(t, w)
			story.Want(t, "settled, and rejected", []uint64{settled, rejected}, []uint64{c.want, 200 - c.want})
		})
	}
}
