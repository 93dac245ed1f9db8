package protocol

import "math/bits"

// MaxParts is the largest shape: the most obligations into which one trade is divided.
const MaxParts = 16

// PartCount returns how many obligations a trade with these terms makes. It is 1 unless the trade is shaped, or is a repo.
func (t Terms) PartCount() int {
	if t.CloseMS != 0 {
		return 2
	}
	return max(1, int(t.Shape))
}

// Parts returns the terms of each obligation of a trade, in order. An unshaped trade is its own only part.
//
// Each part but the last takes half of the units that are left, rounded down, and the last takes the rest. Cash is
// rounded on what is left and not on each part, so the parts add up exactly, and each is within a cent of the trade's price.
// A free delivery is divided by its units alone, and a payment cannot be divided.
// If the trade is too small for its shape, which no saved trade is, Parts returns as many as it can make.
//
// The parts of a repo are its open and its close, in which the parties change places. See [Identity.ForLeg] and [Timing.OfPart].
func (t Terms) Parts() []Terms {
	if t.HasClose() {
		return t.legs()
	}
	parts := make([]Terms, 0, min(t.PartCount(), MaxParts))
	left := Terms{ISIN: t.ISIN, Quantity: t.Quantity, Cash: t.Cash, Timing: t.Timing}
	for len(parts)+1 < cap(parts) && left.Quantity > 1 {
		quantity := left.Quantity - left.Quantity/2
		high, low := bits.Mul64(t.Cash, quantity)
		cash, _ := bits.Div64(high, low, t.Quantity) // The quotient fits, since quantity < t.Quantity.
		if (cash == 0 || cash == left.Cash) && t.Kind.HasCash() {
			break
		}
		parts = append(parts, Terms{ISIN: t.ISIN, Quantity: left.Quantity - quantity, Cash: left.Cash - cash, Timing: t.Timing})
		left.Quantity = quantity
		left.Cash = cash
	}
	return append(parts, left)
}

// Shaped returns the terms with the largest shape that the trade allows, up to so many parts.
// They are unshaped if it cannot be divided at all. See [Terms.Divisible].
func (t Terms) Shaped(parts int) Terms {
	t.Shape = uint8(max(0, min(parts, MaxParts)))
	t.Shape = uint8(len(t.Parts()))
	if t.Shape == 1 || !t.Divisible() {
		t.Shape = 0
	}
	return t
}

// Divisible reports whether a trade like this may have a shape, if it is large enough. A payment alone may not, nor a repo.
func (t Terms) Divisible() bool { return t.Kind.HasQuantity() && !t.HasClose() }

// validShape reports whether the trade is unshaped, or divides into just as many parts as its shape says.
func (t Terms) validShape() bool { return t.Shape == 0 || t.Shaped(int(t.Shape)) == t }

// HasPart reports whether a number names one of the trade's obligations. The parts of
// a shaped trade or a repo count from 1, and the number 0 names any other trade.
func (t Terms) HasPart(number int) bool {
	if t.PartCount() == 1 {
		return number == 0
	}
	return 1 <= number && number <= t.PartCount()
}

// A PartOf places an obligation in its shaped trade or its repo. It is zero for any other trade.
type PartOf struct {
	// Part is the obligation's number, from 1, among so many Parts.
	Part  uint8 `json:"part,omitzero"`
	Parts uint8 `json:"parts,omitzero"`
	// TradeQuantity and TradeCash are those of the whole trade, as its parties signed it.
	TradeQuantity uint64 `json:"trade_quantity,omitzero,string"`
	TradeCash     uint64 `json:"trade_cash,omitzero,string"`
}

// PartOf returns the place of the trade's obligation with this index in [Terms.Parts].
func (t Terms) PartOf(index int) PartOf {
	if t.PartCount() == 1 {
		return PartOf{}
	}
	return PartOf{Part: uint8(index + 1), Parts: uint8(t.PartCount()), TradeQuantity: t.Quantity, TradeCash: t.Cash}
}

// Index undoes [Terms.PartOf]: it returns how many obligations of the same trade come before this one.
func (p PartOf) Index() int { return max(0, int(p.Part)-1) }
