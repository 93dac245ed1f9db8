package audit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

var chainSeeds = flag.Uint64("chains", 8, "how many histories TestRandomChainsBehindAQueuePassTheAudit plays")

// withQueue has an outage up to some cycle queue Ada's purchases of so many gilts from Bob, which then settle one a cycle.
func withQueue(t *testing.T, away uint64, purchases int, edits ...func(*protocol.Genesis)) *story.World {
	w, venue := story.New(t, append(edits, cast.WithVenues, func(g *protocol.Genesis) { g.CarryCycles = 1 })...), cast.Venues[0]
	w.Deposit("ada", protocol.CashName, uint64(purchases))
	w.Deposit("bob", "GILT", uint64(purchases))
	w.Give(w.NextMandate("ada", venue, 1, 0), w.NextMandate("bob", venue, 1000, 1_000_000))
	w.Away(away)
	for range purchases {
		w.VenueTrade(venue, "ada", "bob", "GILT", 1, 1)
	}
	return w
}

func settleCycles(w *story.World, cycles int) {
	for range cycles {
		w.Settle()
		if owed, _ := w.Council.Owed(); len(owed) > 0 {
			w.MakeUp()
			w.Run()
		}
	}
}

// Ada sells her gilts on, and spends the proceeds on a bund, which Dee buys back to back. Both lack something for that trade, and Dee is blamed.
func TestATradeThroughAFlatDealerKeepsItsTriesWhileItsBuyerAwaitsAQueue(t *testing.T) {
	w := withQueue(t, 1, 6)
	w.Deposit("cyd", protocol.CashName, 100)
	w.Deposit("cyd", "BUND", 1)
	trades := []protocol.Obligation{w.Trade("cyd", "ada", "GILT", 6, 100), w.Trade("ada", "dee", "BUND", 1, 90), w.Trade("dee", "cyd", "BUND", 1, 90)}
	settleCycles(w, 6)
	for _, trade := range trades {
		story.Want(t, "the sale by "+trade.Seller+" to "+trade.Buyer, w.Status(trade).State, outcome.Settled)
	}
	passedAudit(t, w)
}

// The queue would pay Bob, but nobody owes Dee the bund.
func TestAQueueSparesNoTradeWhoseSellerWouldBeShortAnyway(t *testing.T) {
	w := withQueue(t, 1, 6)
	trade := w.Trade("bob", "dee", "BUND", 1, 1)
	settleCycles(w, 2)
	story.Want(t, "its end", w.Status(trade).Reason, protocol.Shortfall)
	passedAudit(t, w)
}

// Dee has nothing, and sells for less than she buys. The queue would pay Bob, but he has enough without it.
func TestAQueueSparesNoTradeOfADefaulterWhoseBuyerHasEnough(t *testing.T) {
	end := func(t *testing.T, buyer string) protocol.Reason {
		w := withQueue(t, 1, 6)
		w.Deposit(buyer, protocol.CashName, 100)
		w.Deposit("cyd", "BUND", 1)
		w.Trade("dee", "cyd", "BUND", 1, 50)
		sale := w.Trade(buyer, "dee", "BUND", 1, 1)
		settleCycles(w, 2)
		return w.Status(sale).Reason
	}
	story.Want(t, "the end of a sale to one who has no queue", end(t, "eve"), protocol.Shortfall)
	knownbug.Expect(t, "queue-spares-a-defaulter", `that of a sale to Bob: got ,`, func(t *testing.T) {
		story.Want(t, "that of a sale to Bob", end(t, "bob"), protocol.Shortfall)
	})
}

// Ada sells on each gilt. The room that the outage hands on takes more of those sales than there are places to spare.
func TestAllThatAwaitsAQueueKeepsItsTries(t *testing.T) {
	const sales = 18
	rejected := func(t *testing.T, total int64) uint64 {
		w := withQueue(t, sales, sales, func(g *protocol.Genesis) { g.ObligationTotal, g.Shards = total, 1 })
		w.Deposit("cyd", protocol.CashName, sales)
		for range sales {
			w.Trade("cyd", "ada", "GILT", 1, 1)
		}
		settleCycles(w, sales)
		settled, rejected := passedAudit(t, w)
		story.Want(t, "the trades that have ended", settled+rejected, 2*sales)
		return rejected
	}
	story.Want(t, "those rejected with places for all", rejected(t, 100), 0)
	knownbug.Expect(t, "queue-spares-only-a-portion", `those rejected with few: got [1-9]`, func(t *testing.T) {
		story.Want(t, "those rejected with few", rejected(t, 16), 0)
	})
}

// The audit works out by itself which shortfalls await a queue, and must find the same.
func TestRandomChainsBehindAQueuePassTheAudit(t *testing.T) {
	members, bonds := []string{"ada", "bob", "cyd", "dee"}, []string{"GILT", "BUND"}
	for seed := range *chainSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			w := withQueue(t, 1, 7, func(g *protocol.Genesis) {
				g.Exclusion = []string{protocol.ExcludeObligation, protocol.ExcludeMember}[seed%2]
				if seed%3 == 0 {
					g.BookTotal = 1
				}
			})
			for _, member := range members[2:] {
				w.Give(w.NextMandate(member, cast.Venues[0], 6, protocol.NoLimit))
			}
			for range 8 {
				for range random.IntN(5) {
					pair, bond := random.Perm(len(members)), bonds[random.IntN(len(bonds))]
					buyer, seller, quantity, cash := members[pair[0]], members[pair[1]], 1+random.Uint64N(3), 1+random.Uint64N(5)
					switch random.IntN(8) {
					case 0:
						w.Deposit(buyer, protocol.CashName, cash)
						w.Deposit(seller, bond, quantity)
					case 1:
						w.VenueTrade(cast.Venues[0], buyer, seller, bond, quantity, cash)
					case 2:
						w.DatedTrade(protocol.Timing{LastDay: cast.Today.AddDays(random.IntN(2))}, buyer, seller, bond, quantity, cash)
					default:
						w.Trade(buyer, seller, bond, quantity, cash)
					}
				}
				settleCycles(w, 1)
			}
			passedAudit(t, w)
		})
	}
}

// Ada has nothing, and buys and sells on a gilt in each of four cycles. Her mandate has room for two trades, and after an outage her purchases come first.
func TestNoQueueJamsThoughEveryTradeIsFunded(t *testing.T) {
	const cycles = 4
	rejected := func(t *testing.T, exclusion string, outage bool) uint64 {
		w, venue := story.New(t, cast.WithVenues, func(g *protocol.Genesis) { g.CarryCycles, g.Exclusion = 1, exclusion }), cast.Venues[0]
		w.Deposit("bob", "GILT", cycles)
		w.Deposit("cyd", protocol.CashName, cycles)
		w.Give(w.NextMandate("ada", venue, 2, protocol.NoLimit), w.NextMandate("bob", venue, cycles, protocol.NoLimit), w.NextMandate("cyd", venue, cycles, 0))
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
			knownbug.Expect(t, "queue-jams", `those rejected after one: got [1-9]`, func(t *testing.T) {
				story.Want(t, "those rejected after one", rejected(t, exclusion, true), 0)
			})
		})
	}
}
