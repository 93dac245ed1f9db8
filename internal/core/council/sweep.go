package council

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An obligation may be funded after its last turn. So from version 3, each attempt at a day's last cycle sweeps those that have no
// turn in it and would end with it. It goes through them in their lots, and settles each that fits by itself: first in the funds
// which the book cannot need, and after the fit in those which it has left. That takes memory only for accounts, and a bit for each obligation.
//
// One that cures a shortfall after the fit makes an exclusion false, so what was excluded is then fitted again (refit.go).
// That cannot be done in version 3, or under the rule that leaves members out whole. There it must come before the fit, and may have what a trial fit leaves.

// A sweep is what that has settled.
type sweep struct {
	settled sweptSet
	// debited has the sorted accounts that any of them draws on, and unfunded says that some did not fit.
	debited  []protocol.Account
	unfunded bool

	// These are not part of a snapshot.
	legs  []protocol.Leg
	value netting.Sum
	// budget is the steps that netting may take over the refits.
	budget int64
	// crowded says that some did not fit only because of what was left for the book.
	crowded bool
}

// sweepPasses bounds how often a sweep reads the lots, since an obligation may be funded by a later one.
const sweepPasses = 4

// A purse is one account's part in a sweep.
type purse struct {
	// aside is the part of its funds that the book's legs take.
	spare, aside, moved int64
	debited             bool
}

// canPay reports whether one account can pay another. Only false figures can leave no room in the second.
func (p *purse) canPay(to *purse, amount int64) bool {
	if amount == 0 {
		return true // even if the book needs more of the account than it has
	}
	p.debited = true
	return p.spare >= amount && max(to.spare, to.moved) <= math.MaxInt64-amount
}

func (p *purse) pay(to *purse, amount int64) {
	p.spare -= amount
	p.moved -= amount
	to.spare += amount
	to.moved += amount
}

// endsTurns reports whether the cycle ends a day while some obligations have no turn.
func (d *due) endsTurns() bool { return d.waiting.deferred > 0 && d.dates.day < d.nextDay }

func (d *due) sweeps() bool { return d.endsTurns() && d.dates.rules.SweepsLastTurns() }

// maySweep reports whether an obligation whose last day ends in its lot would be rejected only for want of a turn, given the cycle's last modification of each.
func (d *due) maySweep(r *lots.Row, modified []intake.Modification) bool {
	heldBy := r.HeldBy
	if i, found := slices.BinarySearchFunc(modified, intake.Modification{Ref: r.Ref}, compareModifications); found {
		heldBy = modified[i].HeldBy
	}
	if r.Repo.Leg() == protocol.CloseLeg && (d.barOfClose(r.Terms) != protocol.OK || r.Repo.FallsDue(r.Due).After(d.dates.cutoff)) {
		return false
	}
	return heldBy == 0 && r.Due <= d.dates.day && d.dates.day <= r.Last
}

// before sweeps ahead of the fit, and reports whether that took a trial fit. The tally then has no draft.
func (s *sweep) before(d *due, funds link.Funds, choose fitter) (tried bool) {
	*s = sweep{}
	if !d.sweeps() {
		return false
	}
	needed, _ := d.book.Whole()
	s.run(d, funds, debitsOf(needed), func(_, _ protocol.Account) bool { return true })
	if !s.crowded || !s.unfunded || d.refits() {
		return false
	}
	left := s.leaves(funds)
	trial := d.trialFit(left, choose)
	// An exclusion blames one account, but the other that it debits may lack something too.
	wanting := map[protocol.Account]bool{}
	for _, account := range trial.Wanting {
		wanting[account] = true
	}
	for _, short := range trial.Excluded {
		o := d.rows.Terms(short.Index)
		wanting[protocol.AccountOf(o.Buyer, protocol.Cash)] = true
		wanting[protocol.AccountOf(o.Seller, o.Security)] = true
	}
	s.run(d, left, debitsOf(trial.Legs), func(cash, bonds protocol.Account) bool { return wanting[cash] || wanting[bonds] })
	return true
}

// trialFit fits the book without the search. From version 4 the history records that choice too, so that an audit need not make it.
func (d *due) trialFit(funds link.Funds, choose fitter) netting.Fit {
	request := requestUnder(d.dates.rules, funds)
	if d.dates.rules.RefitsAfterSweeps() {
		return choose(d.book, request) // The member rule has no search.
	}
	request.WithoutSearch = true
	request.Thrifty = true
	return d.book.Fit(request)
}

func debitsOf(legs []protocol.Leg) []protocol.Leg {
	return slices.DeleteFunc(slices.Clone(legs), func(l protocol.Leg) bool { return l.Amount > 0 })
}

// after sweeps what a fit has left of the funds of its request, and adds all the sweep's legs to it.
func (s *sweep) after(d *due, request netting.Request, fit *netting.Fit, choose fitter) {
	last := fit.Legs
	for refits := 0; s.unfunded; refits++ {
		blamed, mayCure := blamedBy(fit), d.refits() && refits < maxRefits
		cured := false
		swept := s.run(d, link.Funds(request.Funds), last, func(cash, bonds protocol.Account) bool {
			cures := blamed(cash) || blamed(bonds)
			cured = cured || cures && mayCure
			return !cures || mayCure
		})
		if !cured {
			break
		}
		request.Funds = netting.Funds(moved(link.Funds(request.Funds), last, swept))
		last = s.refit(d, request, fit, choose)
	}
	if len(s.legs) > 0 {
		fit.Legs, _ = protocol.AddLegs(fit.Legs, s.legs) // Only false figures can make a sum too large, and no honest ledger then locks it.
	}
}

// blamedBy tells the accounts that a fit's exclusions blame. All are among those that it found wanting.
func blamedBy(fit *netting.Fit) func(protocol.Account) bool {
	blamed := make([]bool, len(fit.Wanting))
	for _, short := range fit.Excluded {
		if i, found := slices.BinarySearch(fit.Wanting, short.Account); found && short.ShortfallAmount > 0 {
			blamed[i] = true
		}
	}
	return func(account protocol.Account) bool {
		i, found := slices.BinarySearch(fit.Wanting, account)
		return found && blamed[i]
	}
}

// A credits says whether a sweep may settle what pays one account and delivers to another. It is asked only of what fits.
type credits func(cash, bonds protocol.Account) bool

// creditedBy returns the accounts that an obligation pays and delivers to. If it does only one of those, both are that account.
func creditedBy(o *netting.Obligation) (cash, bonds protocol.Account) {
	cash = protocol.AccountOf(o.Seller, protocol.Cash)
	bonds = protocol.AccountOf(o.Buyer, o.Security)
	switch {
	case o.Cash == 0:
		return bonds, bonds
	case o.Quantity == 0:
		return cash, cash
	}
	return cash, bonds
}

// run settles what fits in some funds beside the book's legs, and returns the legs of that.
func (s *sweep) run(d *due, funds link.Funds, book []protocol.Leg, may credits) (legs []protocol.Leg) {
	purses := map[protocol.Account]*purse{}
	purseOf := func(account protocol.Account) *purse {
		p := purses[account]
		if p == nil {
			p = &purse{spare: funds.Of(account)}
			if i, found := protocol.FindLeg(book, account); found {
				p.spare += min(book[i].Amount, math.MaxInt64-p.spare)
				p.aside = max(0, funds.Of(account)-p.spare)
			}
			purses[account] = p
		}
		return p
	}
	for pass, again := 0, true; again && pass < sweepPasses; pass++ {
		again = s.pass(d, purseOf, may) && s.unfunded
	}
	for _, account := range slices.Sorted(maps.Keys(purses)) {
		if purses[account].debited {
			s.debited = append(s.debited, account)
		}
		if moved := purses[account].moved; moved != 0 {
			legs = append(legs, protocol.Leg{Account: account, Amount: moved})
		}
	}
	slices.Sort(s.debited)
	s.debited = slices.Compact(s.debited)
	s.legs, _ = protocol.AddLegs(s.legs, legs)
	return legs
}

// pass goes once through the lots, and reports whether it has settled any.
func (s *sweep) pass(d *due, purseOf func(protocol.Account) *purse, may credits) (settled bool) {
	s.unfunded = false
	modified := sorted.LastOfEach(slices.Clone(d.modifiedEarly), compareModifications)
	var strand intake.Ref
	var number int
	for r := range d.dates.waiting.lots.DueBefore(d.history, d.nextDay) {
		if d.withdrawal.Reason(r) != protocol.LastDayOver {
			continue
		}
		number++
		if first := (intake.Ref{Cycle: r.Ref.Cycle, Shard: r.Ref.Shard}); first != strand {
			strand = first
			number = 0
		}
		if s.settled.of(strand).has(number) || !d.maySweep(r, modified) {
			continue
		}
		o := &r.Terms
		payer, payee := purseOf(protocol.AccountOf(o.Buyer, protocol.Cash)), purseOf(protocol.AccountOf(o.Seller, protocol.Cash))
		from, to := protocol.AccountOf(o.Seller, o.Security), protocol.AccountOf(o.Buyer, o.Security)
		if !payer.canPay(payee, o.Cash) || !purseOf(from).canPay(purseOf(to), o.Quantity) || !may(creditedBy(o)) {
			s.unfunded = true
			s.crowded = s.crowded || payer.spare >= o.Cash-payer.aside && purseOf(from).spare >= o.Quantity-purseOf(from).aside
			if d.dates.rules.RefitsAfterSweeps() && o.Quantity > 0 {
				purseOf(from).debited = true // The buyer may be able to pay in the last attempt, which has only what is covered.
			}
			continue
		}
		payer.pay(payee, o.Cash)
		purseOf(from).pay(purseOf(to), o.Quantity)
		s.settled.add(strand, number)
		s.value = s.value.Plus(o.Cash)
		settled = true
	}
	return settled
}

// leaves returns what the sweep leaves of some funds.
func (s *sweep) leaves(funds link.Funds) link.Funds {
	if len(s.legs) == 0 {
		return funds
	}
	return moved(funds, s.legs)
}

// moved returns a copy of some funds, after each list of legs in turn.
func moved(funds link.Funds, lists ...[]protocol.Leg) link.Funds {
	funds = funds.Frozen(nil)
	for _, legs := range lists {
		funds.Move(legs)
	}
	return funds
}

// outflows is [netting.Book.Outflows] for the last attempt. It has the most for each account that the sweep draws on.
func (s *settlement) outflows() []protocol.Leg {
	if len(s.sweep.debited) == 0 {
		return s.due.book.Outflows()
	}
	swept := make([]protocol.Leg, len(s.sweep.debited))
	for i, account := range s.sweep.debited {
		swept[i] = protocol.Leg{Account: account, Amount: math.MaxInt64}
	}
	return sorted.Overlay(s.due.book.Outflows(), swept, func(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) })
}

func (s *sweep) append(b []byte) []byte {
	return wire.AppendBool(protocol.AppendAccounts(s.settled.append(b), s.debited), s.unfunded)
}

func readSweep(r *wire.Reader) sweep {
	return sweep{
		settled:  readSweptSet(r),
		debited:  protocol.ReadAccounts(r),
		unfunded: r.Bool(),
	}
}
