package audit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var chainSeeds = flag.Uint64("chains", 8, "how many histories TestRandomChainsBehindAQueuePassTheAudit plays")

// versionThree is the last in which anything is queued.
func versionThree(g *protocol.Genesis) { g.Version = 3 }

// withQueue has an outage up to some cycle queue Ada's purchases of so many gilts from Bob, which then settle one a cycle.
func withQueue(t *testing.T, away uint64, purchases int, edits ...func(*protocol.Genesis)) *story.World {
	w, venue := story.New(t, append(edits, cast.WithVenues, versionThree, func(g *protocol.Genesis) { g.CarryCycles = 1 })...), cast.Venues[0]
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
