package audit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A recordedChoice is a [council.Chooser] that searches only to check an excuse of version 3. It holds what the history says that an attempt
// excluded to the rules, by its own arithmetic. The proposal's digest then shows that this is what the nodes chose.
type recordedChoice struct {
	encoded []byte // from the audit record that is being played
	// searches reports whether the rules of the cycle that is being settled have an excuse checked by the search.
	searches func() bool
	// passesOver says that the choice leaves an exchange by age unmade, with no excuse but its word that urgent obligations moved others.
	passesOver bool
}

// Choose implements council.Chooser.
func (r *recordedChoice) Choose(book netting.Book, request netting.Request) netting.Fit {
	next := wire.NewReader(r.encoded)
	fit := council.ReadChoice(next)
	if next.Failed() {
		panic(blocked{error: errors.New("an attempt is made, and the history does not say what it excluded")})
	}
	r.encoded = next.Rest() // An attempt that sweeps may choose again.
	c := newChoice(book, request, &fit)
	err := c.check()
	if err == nil && r.searches() {
		err = c.checkExcuses()
	}
	if err != nil {
		panic(blocked{error: fmt.Errorf("an attempt's exclusions break the rules: %w", err)})
	}
	r.passesOver = r.passesOver || c.passesOver
	return fit.Fit
}

func hasExcuse(fit *netting.Fit) bool { return len(fit.Spenders) > 0 || fit.Mended }

func (c *councilAudit) repeatsSearches() bool {
	c.settlingRules = c.Network().ForCycle(c.Settled()+1, c.settlingRules)
	return c.settlingRules.RepeatsExcusedSearches()
}

// maySearch reports whether the present block's choice has an excuse that can be checked.
func (c *councilAudit) maySearch() bool {
	if c.Marks().Len() == 0 || !c.repeatsSearches() {
		return false
	}
	fit, err := wire.Parse(c.recorded.encoded, council.ReadChoice)
	return err == nil && hasExcuse(&fit.Fit)
}

// checkExcuses takes an excuse only if the search gives that very choice.
func (c *choice) checkExcuses() error {
	if !hasExcuse(c.Fit) {
		return nil
	}
	request := c.request
	request.WithoutSearch = c.Unsearched
	if !bytes.Equal(council.AppendChoice(nil, new(c.book.Fit(request))), council.AppendChoice(nil, c.Fit)) {
		return errors.New("they blame netting's budget or a bug, and the search does not bear that out")
	}
	return nil
}

// recordedDraft returns the draft that the history says the present block staged. The ledgers' audit logs then show that they were sent just that.
func (c *councilAudit) recordedDraft() council.Draft {
	draft, err := wire.Parse(c.recorded.encoded, c.ReadDraft)
	if err != nil {
		panic(blocked{error: errors.New("a draft is staged, and the history does not say what its legs were")})
	}
	return draft
}

// A choice is a fit under examination.
type choice struct {
	*netting.Fit
	// blames stand for the accounts and amounts of a brief choice.
	blames  []council.Blame
	book    netting.Book
	request netting.Request
	// excluded has the obligation of each of the fit's shortfalls.
	excluded []netting.Tried
	// net has what each account gains from the obligations that are kept.
	net netSums
	// passesOver is set if an exchange by age is owed, and only Reordered excuses that.
	passesOver bool
}

func newChoice(book netting.Book, request netting.Request, fit *council.RecordedFit) *choice {
	return &choice{Fit: &fit.Fit, blames: fit.Blames, book: book, request: request, net: netSums{}}
}

type netSums map[protocol.Account]netting.Sum

// add counts an obligation as settled, or with a sign of -1 undoes that.
func (n netSums) add(o *netting.Obligation, sign int64) {
	for _, t := range transfersOf(o) {
		n[t.from] = n[t.from].Plus(-sign * t.amount)
		n[t.to] = n[t.to].Plus(sign * t.amount)
	}
}

type transfer struct {
	from, to protocol.Account
	amount   int64
}

// The two transfers of an obligation.
const (
	payment = iota
	delivery
)

func transfersOf(o *netting.Obligation) [2]transfer {
	return [...]transfer{
		payment:  {from: protocol.AccountOf(o.Buyer, protocol.Cash), to: protocol.AccountOf(o.Seller, protocol.Cash), amount: o.Cash},
		delivery: {from: protocol.AccountOf(o.Seller, o.Security), to: protocol.AccountOf(o.Buyer, o.Security), amount: o.Quantity},
	}
}

// check holds the fit to the rules, and gives it the legs and the loss that follow from its exclusions.
func (c *choice) check() error {
	fit := c.Fit
	for o := range c.book.Tried() {
		c.net.add(&o.Obligation, 1)
		if next := len(c.excluded); next < len(fit.Excluded) && fit.Excluded[next].Index == o.Position {
			c.excluded = append(c.excluded, o)
		}
	}
	if len(c.excluded) < len(fit.Excluded) {
		return fmt.Errorf("position %d is excluded, and the cycle does not try it", fit.Excluded[len(c.excluded)].Index)
	}
	if len(c.excluded) > 0 && len(c.shortAccounts()) == 0 {
		return errors.New("obligations are excluded, though all would fit together")
	}
	if c.request.Rule == netting.ByMember {
		return cmp.Or(c.checkByMember(), c.addUp(), c.checkFigures())
	}
	for i := range c.excluded {
		c.net.add(&c.excluded[i].Obligation, -1)
	}
	if err := cmp.Or(c.addUp(), c.spellOut(), c.checkFigures(), c.checkShortfalls()); err != nil {
		return err
	}
	return c.checkFairness()
}

// level returns what an account has left, which is negative if it is short.
func (c *choice) level(account protocol.Account) int64 {
	return c.net[account].Plus(c.request.Funds.Of(account)).Capped()
}

func (c *choice) shortAccounts() (short []protocol.Account) {
	for account, net := range c.net {
		if net.Negative() && c.level(account) < 0 {
			short = append(short, account)
		}
	}
	slices.Sort(short)
	return short
}

func (c *choice) spent(member protocol.Member) bool {
	_, found := slices.BinarySearch(c.Spenders, member)
	return found
}

func (c *choice) addUp() error {
	if short := c.shortAccounts(); len(short) > 0 {
		return fmt.Errorf("account %x is left short", uint64(short[0]))
	}
	c.Legs = nil
	for _, account := range slices.Sorted(maps.Keys(c.net)) {
		if amount := c.net[account].Capped(); amount != 0 {
			c.Legs = append(c.Legs, protocol.Leg{Account: account, Amount: amount})
		}
	}
	c.Lost = netting.Sum{}
	for i := range c.excluded {
		c.Lost = c.Lost.Plus(c.excluded[i].Cash)
	}
	return nil
}

// spellOut gives each exclusion of a brief choice the account and the amount that follow from its blame.
func (c *choice) spellOut() error {
	for i, blame := range c.blames {
		short, transfers := &c.Excluded[i], transfersOf(&c.excluded[i].Obligation)
		t := transfers[delivery]
		if blame.Party == protocol.BuyerParty {
			t = transfers[payment]
		}
		if lack := t.amount - c.level(t.from); blame.Party != 0 && lack > 0 {
			short.Account = t.from
			short.ShortfallAmount = lack
		}
		if council.BlameOf(short) != blame {
			return fmt.Errorf("position %d is given a shortfall that neither party had", short.Index)
		}
	}
	return nil
}

// checkFigures checks what a fit says beside its exclusions, as far as that can be done without the search.
func (c *choice) checkFigures() error {
	inBook := func(account protocol.Account) bool {
		_, found := c.net[account]
		return found
	}
	switch {
	case c.Steps < 0:
		return fmt.Errorf("it took %d steps", c.Steps)
	case c.LeastLost.Negative() || c.Lost.Less(c.LeastLost):
		return errors.New("it settles more than its own bound on the value")
	case !slices.IsSorted(c.Spenders) || slices.ContainsFunc(c.Spenders, func(m protocol.Member) bool { return !inBook(protocol.AccountOf(m, protocol.Cash)) }):
		return errors.New("the members who spent the budget are not a sorted list of the cycle's parties")
	case slices.ContainsFunc(c.Wanting, func(a protocol.Account) bool { return !inBook(a) }):
		return errors.New("it asks the ledgers about an account that has no part in the cycle")
	}
	for _, short := range c.Excluded {
		// Otherwise an obligation could be excluded on a figure that is too low.
		if _, asked := slices.BinarySearch(c.Wanting, short.Account); short.ShortfallAmount > 0 && !asked {
			return fmt.Errorf("it blames account %x, and does not ask its ledger about it", uint64(short.Account))
		}
	}
	return nil
}

// checkShortfalls makes sure that each exclusion has a true reason: an account that lacks just so much, or a budget that both parties have spent.
func (c *choice) checkShortfalls() error {
	for i, short := range c.Excluded {
		o := &c.excluded[i]
		fits, blamed := true, false
		for _, t := range transfersOf(&o.Obligation) {
			if lack := t.amount - c.level(t.from); lack > 0 {
				fits = false
				blamed = blamed || short.Account == t.from && short.ShortfallAmount == lack
			}
		}
		switch {
		case fits && (!c.spent(o.Buyer) || !c.spent(o.Seller)):
			return fmt.Errorf("position %d is excluded, though it would fit", o.Position)
		case fits && short != netting.Shortfall{Index: o.Position}, !fits && !blamed:
			return fmt.Errorf("position %d is given a shortfall that neither party had", o.Position)
		}
	}
	return nil
}

// checkByMember follows the rule that leaves nothing to choose. Short members go in waves, each judged on the levels that the last has left.
func (c *choice) checkByMember() error {
	business := map[protocol.Member][]netting.Tried{}
	for _, o := range c.excluded {
		business[o.Buyer] = append(business[o.Buyer], o)
		business[o.Seller] = append(business[o.Seller], o)
	}
	waves := map[protocol.Member]int{} // in which each member went
	lacks := map[protocol.Account]int64{}
	undone := map[int]bool{} // by position
	suspects := c.shortAccounts()
	for wave := 1; len(suspects) > 0; wave++ {
		var members []protocol.Member
		for _, account := range suspects {
			if level := c.level(account); level < 0 && cmp.Or(waves[account.Member()], wave) == wave {
				lacks[account] = -level
				waves[account.Member()] = wave
				members = append(members, account.Member())
			}
		}
		slices.Sort(members)
		suspects = nil
		for _, member := range slices.Compact(members) {
			for _, o := range business[member] {
				if !undone[o.Position] {
					undone[o.Position] = true
					c.net.add(&o.Obligation, -1)
					transfers := transfersOf(&o.Obligation)
					suspects = append(suspects, transfers[payment].to, transfers[delivery].to)
				}
			}
		}
	}
	for o := range c.book.Tried() {
		if !undone[o.Position] && waves[o.Buyer]+waves[o.Seller] > 0 {
			return fmt.Errorf("position %d is kept, though a party to it was short", o.Position)
		}
	}
	for i, short := range c.Excluded {
		o, member := &c.excluded[i], short.Account.Member()
		switch {
		case !undone[o.Position]:
			return fmt.Errorf("position %d is excluded, though neither party was short", o.Position)
		case member != o.Buyer && member != o.Seller || short.ShortfallAmount <= 0 || short.ShortfallAmount != lacks[short.Account]:
			return fmt.Errorf("position %d is given a shortfall that neither party had", o.Position)
		}
	}
	if len(c.Spenders) > 0 {
		return errors.New("it blames the budget, which cannot bind under the member rule")
	}
	return nil
}
