package audit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var sweepSeeds = flag.Int("sweep-seeds", 12, "how many random last cycles to play")

// Fifty trades of a cent share a book of 20. Each case acts in their last cycle.
func TestAllThatIsFundedBeforeItsLastCycleSettles(t *testing.T) {
	fund := func(w *story.World, cash uint64) {
		w.Deposit("cyd", protocol.CashName, cash)
		w.Deposit("dee", "GILT", 50)
	}
	withdraw := func(w *story.World) { w.Place(w.NewTransaction(protocol.Burn, "", "cyd", protocol.CashName, 5)) }
	for name, c := range map[string]struct {
		act     func(*story.World, []protocol.Obligation)
		settled int
	}{
		"all are funded":  {func(w *story.World, _ []protocol.Obligation) { fund(w, 50) }, 50},
		"some are funded": {func(w *story.World, _ []protocol.Obligation) { fund(w, 33) }, 33},
		"the rest comes after the balance check": {func(w *story.World, _ []protocol.Obligation) {
			fund(w, 33)
			w.CheckBalances()
			w.Run()
			fund(w, 17)
		}, 50},
		"a withdrawal races each of two attempts": {func(w *story.World, _ []protocol.Obligation) {
			fund(w, 50)
			w.CheckBalances()
			w.Run()
			withdraw(w)
			w.Cut()
			w.Exchange()
			withdraw(w)
		}, 40},
		"they are funded after an outage": {func(w *story.World, _ []protocol.Obligation) {
			fund(w, 20)
			w.Away(w.Council.Closed() + 1)
			w.Settle()
			fund(w, 30)
			w.MakeUp()
		}, 50},
		"some are held, released or cancelled": {func(w *story.World, trades []protocol.Obligation) {
			fund(w, 50)
			for i := 0; i < len(trades); i += 5 {
				w.Modify(trades[i], protocol.SellerParty, protocol.Conditions{Hold: true})
				w.Modify(trades[i+1], protocol.BuyerParty, protocol.Conditions{Hold: true})
				w.Modify(trades[i+1], protocol.BuyerParty, protocol.Conditions{})
				w.Submit(w.Obligation(trades[i+2].Cancellation()))
			}
		}, 30},
	} {
		t.Run(name, func(t *testing.T) {
			w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 20 })
			timing := protocol.Timing{LastDay: cast.Today.AddDays(1), MayHold: true}
			var trades []protocol.Obligation
			for range 50 {
				trades = append(trades, w.DatedTrade(timing, "cyd", "dee", "GILT", 1, 1))
			}
			for w.Net.Day(w.Council.Closed()+2) <= timing.LastDay {
				w.Settle()
			}
			last := w.Council.Closed() + 1
			c.act(w, trades)
			if w.Council.Closed() < last {
				w.Cut()
			}
			w.Run()
			ends := map[outcome.State]int{outcome.Rejected: 0}
			for _, o := range trades {
				ends[w.Status(o).State]++
			}
			story.Want(t, "how they end", ends, map[outcome.State]int{outcome.Settled: c.settled, outcome.Rejected: 50 - c.settled})
			story.Want(t, "the value", w.Council.Cycle(last).Netting.Value.Settled, uint64(c.settled))
			w.Holds("dee", protocol.CashName, int64(c.settled), 0)
			if report := exportOf(t, w).audit(); !report.Passed {
				t.Fatalf("FAILED: %v", report.Finding)
			}
		})
	}
}

// Whichever of them have turns, each sale is older than the purchase that funds it. A new trade that fails would take all of Cyd's cash.
func TestASweepIsHeldUpNeitherByOrderNorByWhatFails(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 20 })
	timing := protocol.Timing{LastDay: cast.Today.AddDays(1)}
	var trades []protocol.Obligation
	for _, parties := range [][2]string{{"ada", "cyd"}, {"cyd", "dee"}} {
		for range 25 {
			trades = append(trades, w.DatedTrade(timing, parties[0], parties[1], "GILT", 1, 1))
		}
	}
	for w.Net.Day(w.Council.Closed()+2) <= timing.LastDay {
		w.Settle()
	}
	w.Deposit("ada", protocol.CashName, 25)
	w.Deposit("cyd", protocol.CashName, 25)
	w.Deposit("cyd", "GILT", 20)
	w.Deposit("dee", "GILT", 25)
	w.Trade("cyd", "eve", "BUND", 1, 1000)
	w.Settle()
	for i, o := range trades {
		story.Want(t, fmt.Sprint("trade ", i), w.Status(o).State, outcome.Settled)
	}
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
}

// Cyd has sold on the bond that she is buying. Her other purchases fail for their seller, and would take all her cash.
func TestASweepSettlesAPurchaseThatCoversAShortfall(t *testing.T) {
	for place := 0; place < 30; place += 7 {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 1 })
		ending, later := protocol.Timing{LastDay: cast.Today.AddDays(1)}, protocol.Timing{LastDay: cast.Today.AddDays(3)}
		var cover protocol.Obligation
		for i := range 30 {
			w.DatedTrade(later, "cyd", "dee", "BUND", 1, 100)
			if i == place {
				cover = w.DatedTrade(ending, "cyd", "dee", "GILT", 1, 100)
			}
		}
		for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
			w.Settle()
		}
		w.Deposit("ada", protocol.CashName, 1)
		w.Deposit("cyd", protocol.CashName, 100)
		w.Deposit("dee", "GILT", 1)
		onward := w.Trade("ada", "cyd", "GILT", 1, 1)
		if place%2 == 1 {
			w.DraftEveryBook()
			w.CheckBalances()
			w.Run()
			w.Draft()
		}
		w.Settle()
		story.Want(t, "the purchase", w.Status(cover).State, outcome.Settled)
		story.Want(t, "the sale", w.Status(onward).State, outcome.Settled)
		if report := exportOf(t, w).audit(); !report.Passed {
			t.Fatalf("FAILED: %v", report.Finding)
		}
	}
}

// Cyd's two purchases give her the bond, and Ada the cash, for a third trade between them. Her other purchases fail for their seller.
func TestASweepCuresBothLacksOfOneTrade(t *testing.T) {
	for place := 1; place < 30; place += 7 {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 1 })
		ending, later := protocol.Timing{LastDay: cast.Today.AddDays(1)}, protocol.Timing{LastDay: cast.Today.AddDays(3)}
		var trades []protocol.Obligation
		for i := range 30 {
			w.DatedTrade(later, "cyd", "dee", "BUND", 1, 100)
			w.DatedTrade(later, "cyd", "ada", "GILT", 5, 100)
			if i == place {
				trades = append(trades, w.DatedTrade(ending, "cyd", "dee", "GILT", 1, 100), w.DatedTrade(ending, "cyd", "ada", "BUND", 1, 100))
			}
		}
		for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
			w.Settle()
		}
		w.Deposit("cyd", protocol.CashName, 200)
		w.Deposit("dee", "GILT", 1)
		w.Deposit("ada", "BUND", 1)
		trades = append(trades, w.Trade("ada", "cyd", "GILT", 1, 1))
		w.Settle()
		for _, trade := range trades {
			story.Want(t, "the sale by "+trade.Seller, w.Status(trade).State, outcome.Settled)
		}
		if report := exportOf(t, w).audit(); !report.Passed {
			t.Fatalf("FAILED: %v", report.Finding)
		}
	}
}

// Cyd's cash pays for one purchase. The one that has a turn keeps it, though the other would cover a sale.
func TestASweepTakesNoFundsThatTheBookCanUse(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 1 })
	ending := protocol.Timing{LastDay: cast.Today.AddDays(1)}
	for i := range 30 {
		w.DatedTrade(protocol.Timing{LastDay: cast.Today.AddDays(3)}, "cyd", "dee", "BUND", 1, 1000)
		if i == 7 {
			w.DatedTrade(ending, "cyd", "dee", "GILT", 1, 100)
		}
	}
	for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
		w.Settle()
	}
	w.Deposit("cyd", protocol.CashName, 100)
	w.Deposit("dee", "GILT", 1)
	w.Deposit("bob", "BUND", 1)
	w.Trade("ada", "cyd", "GILT", 1, 1)
	tried := w.Trade("cyd", "bob", "BUND", 1, 100)
	w.Settle()
	story.Want(t, "the purchase that is tried", w.Status(tried).State, outcome.Settled)
}

// Cyd has sold on the bond of a purchase that has no turn. A fit without the search spends her cash on Bob's bonds, and the real one gives those to Eve.
func TestASweepUsesFundsThatOnlyTheTrialFitSpends(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 1 })
	ending := protocol.Timing{LastDay: cast.Today.AddDays(1)}
	var purchase protocol.Obligation
	for i := range 30 {
		w.DatedTrade(protocol.Timing{LastDay: cast.Today.AddDays(3)}, "cyd", "dee", "BUND", 1, 1000)
		if i == 7 {
			purchase = w.DatedTrade(ending, "cyd", "dee", "GILT", 1, 100)
		}
	}
	for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
		w.Settle()
	}
	w.Deposit("ada", protocol.CashName, 1)
	w.Deposit("cyd", protocol.CashName, 100)
	w.Deposit("eve", protocol.CashName, 1000)
	w.Deposit("dee", "GILT", 1)
	w.Deposit("bob", "OAT", 2)
	onward := w.Trade("ada", "cyd", "GILT", 1, 1)
	w.Trade("cyd", "bob", "OAT", 1, 100)
	rival := w.Trade("eve", "bob", "OAT", 2, 1000)
	w.Settle()
	story.Want(t, "Eve's trade", w.Status(rival).State, outcome.Settled)
	story.Want(t, "the purchase", w.Status(purchase).State, outcome.Settled)
	story.Want(t, "the sale", w.Status(onward).State, outcome.Settled)
	passedAudit(t, w)
}

// lastCycleUnder opens the last cycle of some trades, which have no turn in it. Each has a buyer, a seller and a security, and is of one unit for 100.
func lastCycleUnder(t *testing.T, rule string, terms ...[3]string) (w *story.World, trades []protocol.Obligation) {
	w = story.New(t, func(g *protocol.Genesis) {
		g.CycleMS, g.BookTotal, g.Exclusion = (6 * time.Hour).Milliseconds(), 1, rule
	})
	ending := protocol.Timing{LastDay: cast.Today.AddDays(1)}
	for i := range 60 {
		w.DatedTrade(protocol.Timing{LastDay: cast.Today.AddDays(3)}, "cyd", "dee", "BUND", 1, 1000)
		for j := 0; i == 20 && j < len(terms); j++ {
			trades = append(trades, w.DatedTrade(ending, terms[j][0], terms[j][1], terms[j][2], 1, 100))
		}
	}
	for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
		w.Settle()
	}
	return w, trades
}

// Ada sells on what she buys from Cyd, and has no cash but Eve's. So those two trades fit only together.
func TestASweptPurchaseCoversSalesThatFitOnlyTogether(t *testing.T) {
	w, trades := lastCycleUnder(t, protocol.ExcludeObligation, [3]string{"cyd", "dee", "GILT"})
	w.Deposit("cyd", protocol.CashName, 100)
	w.Deposit("dee", "GILT", 1)
	w.Deposit("eve", protocol.CashName, 5)
	trades = append(trades, w.Trade("ada", "cyd", "GILT", 1, 5), w.Trade("eve", "ada", "GILT", 1, 5))
	short := w.Trade("bob", "cyd", "GILT", 3, 1)
	w.Deposit("bob", protocol.CashName, 1)
	w.Settle()
	for _, trade := range trades {
		story.Want(t, "the sale by "+trade.Seller, w.Status(trade).State, outcome.Settled)
	}
	story.Want(t, "what another sale lacks", w.Status(short).ShortfallAmount.Amount, 3)
	passedAudit(t, w)
}

// Withdrawals abort two attempts, so the third has only the funds that the second has covered. Cyd's cash comes in between.
func TestASweepCoversTheSellerThoughTheBuyerCannotPayYet(t *testing.T) {
	w, trades := lastCycleUnder(t, protocol.ExcludeObligation, [3]string{"cyd", "dee", "GILT"})
	w.Deposit("dee", "GILT", 1)
	w.Deposit("ada", protocol.CashName, 3)
	w.Deposit("bob", "OAT", 3)
	for range 3 {
		w.Trade("ada", "bob", "OAT", 1, 1)
	}
	w.CheckBalances()
	w.Run()
	w.Withdraw("ada", protocol.CashName, 1)
	w.Cut()
	w.Exchange()
	w.Withdraw("ada", protocol.CashName, 1)
	w.Deposit("cyd", protocol.CashName, 100)
	w.Run()
	story.Want(t, "the attempts", len(w.Council.Cycle(w.Council.Settled()).Attempts), 3)
	story.Want(t, "the purchase", w.Status(trades[0]).State, outcome.Settled)
	passedAudit(t, w)
}

// Five members with scarce funds have many trades that end today, and a few new ones, some of them urgent. Some books are netted as large ones, from drafts.
func TestNoTradeEndsWithoutATurnWhileItsFundsAreLeftOver(t *testing.T) {
	t.Parallel()
	members, securities := []string{"ada", "bob", "cyd", "dee", "eve"}, []string{"GILT", "BUND"}
	for seed := range uint64(*sweepSeeds) {
		random := rand.New(rand.NewPCG(seed, 1))
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 8 })
		var trades []protocol.Obligation
		trade := func(count int, timing protocol.Timing) {
			for range count {
				parties := random.Perm(len(members))
				quantity, cash := 1+random.Uint64N(3), 10+random.Uint64N(90)
				switch timing.Kind = protocol.Sale; random.IntN(10) {
				case 0:
					timing.Kind, cash = protocol.FreeDelivery, 0
				case 1:
					timing.Kind, quantity = protocol.PaymentAlone, 0
				}
				trades = append(trades, w.DatedTrade(timing, members[parties[0]], members[parties[1]], securities[random.IntN(2)], quantity, cash))
			}
		}
		ending := protocol.Timing{LastDay: cast.Today.AddDays(1)}
		trade(40, ending)
		for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
			w.Settle()
		}
		for _, member := range members {
			w.Deposit(member, protocol.CashName, 1+random.Uint64N(150))
			w.Deposit(member, securities[random.IntN(2)], 1+random.Uint64N(4))
		}
		trade(10, protocol.Timing{})
		for _, o := range trades[len(trades)-int(seed%4):] {
			w.Modify(o, protocol.BuyerParty, protocol.Conditions{Urgent: true})
		}
		if seed%2 == 1 {
			w.DraftEveryBook()
			w.CheckBalances()
			w.Run()
			w.Draft()
		}
		w.Settle()
		for i, o := range trades {
			fits := w.Holding(o.Buyer, protocol.CashName).Available >= int64(o.Cash) && w.Holding(o.Seller, o.ISIN).Available >= int64(o.Quantity)
			if status := w.Status(o); status.State != outcome.Settled && fits {
				t.Errorf("seed %d: trade %d has its funds, and is left as %v", seed, i, status)
			}
		}
		passedAudit(t, w)
	}
}

// A chooserFunc stands in for the search.
type chooserFunc func(netting.Book, netting.Request) netting.Fit

func (f chooserFunc) Choose(book netting.Book, request netting.Request) netting.Fit {
	return f(book, request)
}

// The swept purchase gives Cyd one bond, for two sales. The search would settle the dearer one in the refit.
func TestTheAuditJudgesARefitWithoutMakingIt(t *testing.T) {
	for finding, refit := range map[string]func(cheap, dear int) []int{
		"":                    func(_, dear int) []int { return []int{dear} },
		"though it would fit": func(cheap, dear int) []int { return []int{cheap, dear} },
	} {
		w, _ := lastCycleUnder(t, protocol.ExcludeObligation, [3]string{"cyd", "dee", "GILT"})
		w.Deposit("cyd", protocol.CashName, 100)
		w.Deposit("dee", "GILT", 1)
		w.Deposit("ada", protocol.CashName, 50)
		cheap := w.Trade("ada", "cyd", "GILT", 1, 1)
		w.Trade("ada", "cyd", "GILT", 1, 50)
		w.SetChooser(chooserFunc(func(book netting.Book, request netting.Request) netting.Fit {
			if isRefit := request.Thrifty; !isRefit {
				return book.Fit(request)
			}
			var positions []int
			for o := range book.Tried() {
				positions = append(positions, o.Position)
			}
			others := positions[:len(positions)-2]
			return otherSearch{excludes: slices.Concat(others, refit(positions[len(others)], positions[len(others)+1]))}.Choose(book, request)
		}))
		w.CheckBalances()
		w.Run()
		w.Cut()
		if finding == "" {
			w.Run()
			story.Want(t, "the cheaper sale", w.Status(cheap).State, outcome.Settled)
			passedAudit(t, w)
		} else if report := exportOf(t, w).audit(); report.Passed || !strings.Contains(report.Finding.What, finding) {
			t.Errorf("want %q: %v", finding, report)
		}
	}
}

// The member rule keeps the trial fit, which is one more choice in the history. Cyd's purchases that have turns fail, and would take all her cash.
func TestATrialFitUnderTheMemberRuleIsRecorded(t *testing.T) {
	w, trades := lastCycleUnder(t, protocol.ExcludeMember, [3]string{"cyd", "dee", "GILT"})
	w.Deposit("cyd", protocol.CashName, 100)
	w.Deposit("dee", "GILT", 1)
	w.Deposit("bob", protocol.CashName, 1)
	w.Trade("bob", "cyd", "GILT", 1, 1)
	bonds := map[int64]bool{}
	w.SetChooser(chooserFunc(func(book netting.Book, request netting.Request) netting.Fit {
		bonds[request.Funds.Of(w.Account("cyd", "GILT"))] = true
		return book.Fit(request)
	}))
	w.Settle()
	story.Want(t, "Cyd's bonds in the choices that are asked for", bonds, map[int64]bool{0: true, 1: true})
	story.Want(t, "the purchase", w.Status(trades[0]).State, outcome.Settled)
	passedAudit(t, w)
}
