// Package credit lends cash to a member that would be short in a cycle. A loan is a repo that opens in that cycle and closes in
// the next. The borrower's gateway sends its side shortly before the cut-off, and the lender's matches it. The network has no rule for this.
//
// Its invariants:
//
//   - A loan is in the folder, checked against its line in the same transaction, before its side is instructed. So gateways that act as one keep one limit.
//   - It stays there, and counts in full, until the network has shown that it is repaid or can never open. A new open can settle
//     while an old close does not, so a loan that is rolled counts twice for a moment.
//   - A lender values collateral by its own list alone.
//   - Every side is an ordinary instruction, which the daily sums can keep back for approval.
//
// journal/134-automatic-credit.md says why.
package credit

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"time"

	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	// IDPrefix begins the trade id of every loan. A lender leaves all other sides to its staff.
	IDPrefix = "credit-"
	// MaxLoans is the most that one line has in one cycle. A dealer's collateral is spread over some 2,000 bonds.
	MaxLoans = 4096
	// Percent is one percent of a price, a haircut or a rate.
	Percent = 1_000_000
	whole   = 100 * Percent
	// year is that of the money market.
	year = 360 * 24 * time.Hour
)

// The reasons for which a lender leaves a side unmatched, and the others with which a line's note begins.
const (
	overLimit    = "OVER_LIMIT"
	notEligible  = "NOT_ELIGIBLE"
	otherPrice   = "OTHER_PRICE"
	otherTerms   = "OTHER_TERMS"
	tooMany      = "TOO_MANY_LOANS"
	noCollateral = "NO_COLLATERAL"
	notMatched   = "NOT_MATCHED"
)

// A valuation is what a lender pays for one unit of a bond, as an exact fraction.
type valuation struct{ *big.Rat }

// valueOf is zero for a bond that is not on the list, or that the network does not trade.
func valueOf(net *protocol.Network, b store.Bond) valuation {
	if asset, listed := net.Asset(b.ISIN); !listed || asset == protocol.Cash || net.Delisted(asset) {
		return valuation{Rat: new(big.Rat)}
	}
	return valuation{Rat: new(big.Rat).SetFrac(product(net.FaceValue(b.ISIN), b.Price, whole-b.Haircut), product(whole, whole))}
}

// of rounds down.
func (v valuation) of(units uint64) uint64 {
	cash := product(units)
	return clip(cash.Quo(cash.Mul(cash, v.Num()), v.Denom()))
}

// unitsFor returns the fewest that are worth an amount.
func (v valuation) unitsFor(cash uint64) uint64 {
	units := product(cash)
	units.Mul(units, v.Denom()).Add(units, v.Num()).Sub(units, big.NewInt(1))
	return clip(units.Quo(units, v.Num()))
}

func product(factors ...uint64) *big.Int {
	p := big.NewInt(1)
	for _, f := range factors {
		p.Mul(p, new(big.Int).SetUint64(f))
	}
	return p
}

// clip returns the nearest amount that the network can carry.
func clip(n *big.Int) uint64 {
	switch {
	case n.Sign() < 0:
		return 0
	case n.IsInt64():
		return n.Uint64()
	}
	return math.MaxInt64
}

// plus and minus stay within those amounts too.
func plus(a, b uint64) uint64  { return min(a+b, math.MaxInt64) }
func minus(a, b uint64) uint64 { return a - min(a, b) }

// A term is the time for which a cycle's loans run, and their rate.
type term struct {
	cycle          uint64
	cutoff, closes time.Time
	rate           uint64
}

// termAt returns that of the cycle which is open at a time.
func termAt(net *protocol.Network, now time.Time, rate uint64) term {
	cycle := net.Due(now) + 1
	return term{cycle: cycle, cutoff: net.Cutoff(cycle), closes: net.Cutoff(cycle + 1), rate: rate}
}

// loan adds the interest, rounded to the nearest minor unit.
func (t term) loan(party, id, isin string, quantity, cash uint64) store.Loan {
	interest := product(cash, t.rate, uint64(t.closes.Sub(t.cutoff).Milliseconds()))
	interest.Add(interest, product(whole/2, uint64(year.Milliseconds()))).Quo(interest, product(whole, uint64(year.Milliseconds())))
	return store.Loan{
		Party: party, Date: protocol.DateOf(t.cutoff), ID: id, Cutoff: t.cutoff, Closes: t.closes,
		ISIN: isin, Quantity: quantity, Cash: cash, Repay: plus(cash, clip(interest)), State: store.Agreed,
	}
}

// has returns the loans that are to open in the term's cycle.
func (t term) has(loans []store.Loan) (own []store.Loan) {
	for _, l := range loans {
		if l.Cutoff.Equal(t.cutoff) {
			own = append(own, l)
		}
	}
	return own
}

// sideOf returns the firm's side of a loan. No later cycle can save it than the loan's own.
func sideOf(firm string, r store.Role, l store.Loan) protocol.Obligation {
	side := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: l.Date, Buyer: l.Party, Seller: firm, TradeID: l.ID},
		Terms: protocol.Terms{ISIN: l.ISIN, Quantity: l.Quantity, Cash: l.Cash, Timing: protocol.Timing{
			AcceptByMS: uint64(l.Cutoff.UnixMilli()), CloseMS: uint64(l.Closes.UnixMilli()), CloseCash: l.Repay,
		}},
		Side: protocol.Side{Reference: referenceOf(r, l)},
	}
	if r == store.Lender {
		side.Buyer = firm
		side.Seller = l.Party
	}
	return side
}

// referenceOf is the same at every gateway, and for all the terms that a borrower may offer under one trade id.
func referenceOf(r store.Role, l store.Loan) string {
	if r == store.Borrower {
		return l.ID
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", l.Date, l.Party, l.ID))
	return fmt.Sprintf("%sto-%x", IDPrefix, hash[:16])
}

func total(loans []store.Loan) (cash uint64) {
	for _, l := range loans {
		cash = plus(cash, l.Cash)
	}
	return cash
}

// note words what has gone wrong with a line in a cycle.
func note(reason string, cycle uint64, format string, args ...any) string {
	return fmt.Sprintf("%s: In cycle %d %s.", reason, cycle, fmt.Sprintf(format, args...))
}

func setNote(tx *store.Tx, r store.Role, party, text string) {
	line := tx.Line(r, party)
	if line.Limit > 0 && line.Note != text { // A line that is stopped keeps the note that says why.
		line.Note = text
		tx.SetLine(r, line)
	}
}
