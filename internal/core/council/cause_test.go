package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func blamed(t *testing.T, w *story.World, o protocol.Obligation, member, asset string, knockOn bool) outcome.Status {
	t.Helper()
	got := w.Status(o)
	if got.ShortfallAmount.Account != w.Account(member, asset) || got.ShortfallAmount.Amount == 0 || got.KnockOn != knockOn {
		t.Errorf("%s buying %s from %s is %+v; want %s short of %s, and knock-on %v", o.Buyer, o.ISIN, o.Seller, got, member, asset, knockOn)
	}
	return got
}

// Ada has funded all that she owes on balance. Her buyer has no cash, so she cannot pay her seller.
func TestAMemberWhoseBuyerFailsIsNotBlamed(t *testing.T) {
	for _, rule := range []string{protocol.ExcludeObligation, protocol.ExcludeMember} {
		w := story.New(t, func(g *protocol.Genesis) { g.Exclusion = rule })
		w.Deposit("ada", cash, 123_456)
		w.Deposit("ada", "BUND", 100)
		w.Deposit("eve", "GILT", 100)
		purchase, sale := w.Trade("ada", "eve", "GILT", 100, 1_000_000), w.Trade("cyd", "ada", "BUND", 100, 1_000_000)
		for _, want := range []outcome.State{outcome.Carried, outcome.Carried, outcome.Carried, outcome.Rejected} {
			w.Settle()
			blamed(t, w, sale, "cyd", cash, false)
			story.Want(t, "the state", blamed(t, w, purchase, "ada", cash, true).State, want)
		}
	}
}

// Ada lacks the bonds that she has sold, so she lacks the cash for others, and cannot deliver those either.
func TestAMemberAnswersForWhatItsOwnShortfallCostsIt(t *testing.T) {
	w := story.New(t)
	w.Deposit("bob", cash, 1000)
	w.Deposit("cyd", "GILT", 10)
	w.Deposit("dee", cash, 1)
	w.Deposit("eve", cash, 1)
	first := w.Trade("bob", "ada", "BUND", 10, 1000)
	second := w.Trade("ada", "cyd", "GILT", 10, 1000)
	third := w.Trade("dee", "ada", "GILT", 10, 1)
	fourth := w.Trade("eve", "dee", "GILT", 10, 1)
	w.Settle()
	blamed(t, w, first, "ada", "BUND", false)
	blamed(t, w, second, "ada", cash, false)
	blamed(t, w, third, "ada", "GILT", false)
	blamed(t, w, fourth, "dee", "GILT", true)
}

// Ada's own failure costs her a cent that she does not need. It is her buyer's failure that stops her purchase.
func TestASmallFaultDoesNotMakeAKnockOnARootCause(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "GILT", 10)
	w.Deposit("bob", cash, 1)
	w.Deposit("eve", "GILT", 20)
	own := w.Trade("bob", "ada", "BUND", 1, 1)
	w.Trade("cyd", "ada", "GILT", 10, 1000)
	purchase := w.Trade("ada", "eve", "GILT", 20, 1000)
	w.Settle()
	blamed(t, w, own, "ada", "BUND", false)
	blamed(t, w, purchase, "ada", cash, true)
}

func TestAShortfallInOtherBusinessIsMarked(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Exclusion = protocol.ExcludeMember })
	w.Deposit("ada", "GILT", 10)
	w.Deposit("bob", cash, 100)
	w.Deposit("eve", cash, 100)
	short, other := w.Trade("bob", "ada", "BUND", 10, 100), w.Trade("eve", "ada", "GILT", 10, 100)
	w.Settle()
	story.Want(t, "the sale that was short is unrelated", blamed(t, w, short, "ada", "BUND", false).Unrelated, false)
	story.Want(t, "the other sale is unrelated", blamed(t, w, other, "ada", "BUND", false).Unrelated, true)
}

// Ada lacks cash and BUND for other business. A counterparty that it owes neither must not learn that.
func TestAnAmountOfZeroDrawsOnNoAccount(t *testing.T) {
	for _, lacks := range []string{cash, "BUND"} {
		w := story.New(t, func(g *protocol.Genesis) { g.Exclusion = protocol.ExcludeMember })
		w.Deposit("bob", "GILT", 20)
		w.Deposit("bob", cash, 100)
		var other protocol.Obligation
		if lacks == cash {
			w.Trade("ada", "bob", "GILT", 10, 100)
			other = w.DatedTrade(protocol.Timing{Kind: protocol.FreeDelivery}, "ada", "bob", "GILT", 10, 0)
		} else {
			w.Trade("bob", "ada", "BUND", 10, 50)
			other = w.DatedTrade(protocol.Timing{Kind: protocol.PaymentAlone}, "bob", "ada", "BUND", 0, 50)
		}
		w.Settle()
		story.Want(t, "that the lack of "+lacks+" is unrelated", blamed(t, w, other, "ada", lacks, false).Unrelated, true)
	}
}

// Bob is to pay Cyd 100, with 40 that Ada owes him and 60 of his own. Ada has nothing, and the council hears too late that Bob has withdrawn.
func TestAMemberThatWithdrawsWhatItNeedsIsARootCause(t *testing.T) {
	for _, rule := range []string{protocol.ExcludeObligation, protocol.ExcludeMember} {
		for name, c := range map[string]struct {
			beforeCutOff, afterLock uint64
			knockOn                 bool
		}{
			"what it can spare": {beforeCutOff: 10, knockOn: true},
			"more":              {beforeCutOff: 11},
			"after the lock":    {beforeCutOff: 1, afterLock: 69, knockOn: true},
		} {
			t.Run(rule+", "+name, func(t *testing.T) {
				w := story.New(t, func(g *protocol.Genesis) { g.Exclusion = rule })
				w.Deposit("bob", cash, 70)
				w.Deposit("bob", "GILT", 1)
				w.Deposit("cyd", "BUND", 1)
				w.Trade("ada", "bob", "GILT", 1, 40)
				purchase := w.Trade("bob", "cyd", "BUND", 1, 100)
				w.CheckBalances()
				w.Run()
				story.Want(t, "the withdrawal", w.Withdraw("bob", cash, c.beforeCutOff), protocol.OK)
				w.Cut()
				w.Instruct(reserve)
				w.Report(reserve)
				if c.afterLock > 0 {
					story.Want(t, "the later withdrawal", w.Withdraw("bob", cash, c.afterLock), protocol.OK)
					w.Reserve("eve", "dee", cash, 1) // Its receipt tells of that.
					w.Instruct(reserve)
					w.Report(reserve)
				}
				w.Run()
				wantAttempts(t, w, 1, "commit")
				blamed(t, w, purchase, "bob", cash, c.knockOn)
			})
		}
	}
}

func TestAHoldMakesAKnockOnUnderTheMemberRuleToo(t *testing.T) {
	for name, c := range map[string]struct {
		holder  protocol.Party
		cash    uint64
		knockOn bool
	}{
		"his seller holds it":               {seller, 100, true},
		"he holds it himself":               {buyer, 100, false},
		"he could not have paid for it too": {seller, 1, false},
	} {
		w := story.New(t, hourly, func(g *protocol.Genesis) { g.Exclusion = protocol.ExcludeMember })
		w.Deposit("ada", "GILT", 10)
		w.Deposit("bob", cash, c.cash)
		w.Deposit("cyd", cash, 50)
		bought, soldOn := w.DatedTrade(mayHold, "bob", "ada", "GILT", 10, 100), w.Trade("cyd", "bob", "GILT", 10, 50)
		w.Modify(bought, c.holder, hold)
		w.Settle()
		story.Want(t, "that Bob's failure to sell on is a knock-on, if "+name, w.Status(soldOn).KnockOn, c.knockOn)
	}
}
