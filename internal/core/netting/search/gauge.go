package search

// maxPressure caps what an account's lack adds to its running price.
const maxPressure = 1 << 52

// openPart is the part of an account's open stakes that counts towards its scale.
const openPart = 64

// A gauge prices an account. It counts securities in cents, at a whole price for a unit that
// is the account's own, so that all prices are on one scale and nobody can move another's.
type gauge struct {
	// settled is the price of a cent after the last sweep, in 2^-tensionBits. running adds the pressure of the present lack.
	running, settled int64
	// inverse is 2^62 over the lack that raises the running price by a cent. It is zero if the account cannot be short.
	inverse int64
	// forgone is how far below most the open stakes leave the account, and open how far they could.
	forgone, open int64
	// most is the highest balance that the account can still reach, in its own units and capped.
	most int64
	unit int64
	// largest is the most that a stake moves in it. For the whole of a cash account it is what is held back for later stakes.
	largest int64
}

// cents returns what some of an account's units count for, up to a limit.
func (g *gauge) cents(units, limit int64) int64 { return min(product(units, g.unit).Capped(), limit) }

// reach returns most in cents.
func (g *gauge) reach() int64 {
	if g.most < 0 {
		return -g.cents(-g.most, ceiling)
	}
	return g.cents(g.most, ceiling)
}

// scale returns the lack that should raise the running price by a cent, given the size of the largest stake that is open.
// No stake moves more than that in the account, so its product with the inverse cannot overflow.
func (g *gauge) scale(largest int64) int64 {
	return 1 + min(largest, g.largest, g.open) + g.open/openPart
}

// rescale gives a gauge a scale, and reports whether the stakes that remain could still leave it short.
func (g *gauge) rescale(scale int64) (live bool) {
	if g.open == 0 || g.reach() >= g.open {
		g.running = 0
		g.settled = 0
		g.inverse = 0
		return false
	}
	g.inverse = 1 << 62 / scale
	g.press()
	return true
}

// press sets the running price from the present lack.
func (g *gauge) press() {
	lack := g.forgone - g.reach()
	pressure := min(product(max(lack, -lack), g.inverse).shiftedRight(62-tensionBits).Capped(), maxPressure)
	if lack < 0 {
		pressure = -pressure
	}
	g.running = g.settled + pressure
}

// settle keeps half of the change in the price.
func (g *gauge) settle() {
	price := max(0, min(maxFractionalPrice, (g.settled+g.running)>>1))
	g.running += price - g.settled
	g.settled = price
}

// price returns the running price in 1/one, which is never negative.
func (g *gauge) price() int64 { return max(0, g.running) >> (tensionBits - oneBits) }

// weight returns how far an amount moves the running price, in 2^-30.
func (g *gauge) weight(amount int64) int64 { return amount * g.inverse >> 32 }

// debit takes a part of an amount, in 1/one, which may be negative. It is given the amount's weight.
func (g *gauge) debit(part, amount, weight int64) {
	g.running += part * weight
	g.forgone += part * amount >> oneBits
}
