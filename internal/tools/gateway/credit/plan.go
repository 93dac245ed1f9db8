package credit

import (
	"cmp"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// marginPart is the part of its purchases that a borrower asks for beyond its shortfall: 5%. Trades go on arriving after it has
// asked, and a dealer that lacks a little loses a lot, since its purchases are its collateral.
const marginPart = 20

// A flow is what a member holds of an asset, and what all that is due moves. Short is what it lacks if everybody performs.
type flow struct{ holds, out, in, short uint64 }

// end is what is left then.
func (f flow) end() uint64 {
	if f.short > 0 {
		return 0
	}
	return minus(plus(f.holds, f.in), f.out)
}

// A book is all that a borrower goes by.
type book struct {
	term
	line  store.Line
	loans []store.Loan
	cash  flow
	bonds map[string]flow
	value func(isin string) valuation
}

// due returns the loans that the cycle is to close.
func (b *book) due() []store.Loan {
	return slices.DeleteFunc(slices.Clone(b.loans), func(l store.Loan) bool { return l.State == store.Agreed || l.Closes.After(b.cutoff) })
}

// purchases is the cash that goes out for anything else.
func (b *book) purchases() uint64 {
	out := b.cash.out
	for _, l := range b.due() {
		out = minus(out, l.Repay)
	}
	return out
}

// need is what to borrow.
func (b *book) need() uint64 {
	return minus(plus(b.cash.short, b.purchases()/marginPart), b.cash.end())
}

// A pledge is some units of a bond that can be collateral.
type pledge struct {
	isin        string
	units, cash uint64
	value       valuation
}

// pledges has first the bonds that the cycle cannot need, and then those that it buys. Each list has the most valuable first.
func (b *book) pledges() []pledge {
	returned := map[string]uint64{}
	for _, l := range b.due() {
		returned[l.ISIN] = plus(returned[l.ISIN], l.Quantity)
	}
	var lists [2][]pledge
	for isin, f := range b.bonds {
		if f.end() == 0 {
			continue
		}
		value, spare := b.value(isin), min(f.end(), minus(plus(f.holds, returned[isin]), f.out))
		for i, units := range [...]uint64{spare, f.end() - spare} {
			if cash := value.of(units); cash > 0 {
				lists[i] = append(lists[i], pledge{isin: isin, units: units, cash: cash, value: value})
			}
		}
	}
	for _, list := range lists {
		slices.SortFunc(list, func(p, q pledge) int { return cmp.Or(cmp.Compare(q.cash, p.cash), cmp.Compare(p.isin, q.isin)) })
	}
	return slices.Concat(lists[:]...)
}

// plan returns the loans to ask for. If they do not cover the shortfall, it says what is lacking and why.
func (b *book) plan() (loans []store.Loan, lacking uint64, why string) {
	need, left := b.need(), minus(b.line.Limit, total(b.loans))
	why = noCollateral
	if left < need {
		why = overLimit
	}
	for _, p := range b.pledges() {
		wanted := min(need, left)
		if wanted == 0 {
			break
		}
		if len(loans) == MaxLoans {
			why = tooMany
			break
		}
		units := min(p.units, p.value.unitsFor(wanted))
		cash := min(p.value.of(units), left)
		if !fairValue(cash, p.value.of(units)) {
			continue
		}
		loans = append(loans, b.loan(b.line.Party, fmt.Sprintf("%s%d-%d", IDPrefix, b.cycle, len(loans)+1), p.isin, units, cash))
		need = minus(need, cash)
		left -= cash
	}
	// With nothing else to pay, a loan that lets no close settle would only cost interest.
	if has := plus(plus(b.cash.holds, b.cash.in), total(loans)); b.purchases() == 0 && !slices.ContainsFunc(b.due(), func(l store.Loan) bool { return l.Repay <= has }) {
		loans = nil
	}
	return loans, minus(b.cash.short, total(loans)), why
}

// fairValue reports whether collateral covers a loan. It may be worth twice as much at most, or a borrower could use up the lender's daily sum of face value for a cent.
func fairValue(cash, value uint64) bool { return cash > 0 && cash <= value && cash >= value/2 }

// An offer is a borrower's side.
type offer struct {
	protocol.Identity
	protocol.Terms
}

// judge returns the loan that an offer asks for, and why not to make it. Left is what the line has left, and made is how many loans it has in this cycle.
func (t term) judge(o offer, value valuation, left uint64, made int) (_ store.Loan, reason, why string) {
	l := t.loan(o.Seller, o.TradeID, o.ISIN, o.Quantity, o.Cash)
	switch side := sideOf(o.Buyer, store.Lender, l); {
	case side.Identity != o.Identity || side.Terms != o.Terms:
		return l, otherTerms, "was no repo of one cycle at your rate"
	case value.Sign() == 0:
		return l, notEligible, "offered " + o.ISIN + ", which is not on your list"
	case !fairValue(o.Cash, value.of(o.Quantity)):
		return l, otherPrice, "did not value " + o.ISIN + " as your list does"
	case o.Cash > left:
		return l, overLimit, "would have passed the limit"
	case made >= MaxLoans:
		return l, tooMany, fmt.Sprintf("came after %d others", MaxLoans)
	}
	return l, "", ""
}
