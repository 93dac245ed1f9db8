// Package wide has sums of amounts, which may pass 64 bits.
package wide

import (
	"math"
	"math/big"
	"math/bits"

	"korvane.example/korvane/internal/base/wire"
)

// A Uint is a whole number of 128 bits.
type Uint struct{ high, low uint64 }

// Of returns an amount as a Uint.
func Of[T int64 | uint64](amount T) Uint { return Uint{low: uint64(amount)} }

// Product returns that of two amounts.
func Product(a, b uint64) Uint {
	high, low := bits.Mul64(a, b)
	return Uint{high: high, low: low}
}

// Plus returns the sum.
func (u Uint) Plus(other Uint) Uint {
	low, carry := bits.Add64(u.low, other.low, 0)
	return Uint{high: u.high + other.high + carry, low: low}
}

// Add adds an amount that is not negative.
func (u *Uint) Add(amount int64) { *u = u.Plus(Of(amount)) }

// Minus returns the difference. It wraps around below zero.
func (u Uint) Minus(other Uint) Uint {
	low, borrow := bits.Sub64(u.low, other.low, 0)
	return Uint{high: u.high - other.high - borrow, low: low}
}

// Less reports whether it is below another.
func (u Uint) Less(other Uint) bool {
	return u.high < other.high || u.high == other.high && u.low < other.low
}

// Saturated returns it, or 2^64-1 if it is above that.
func (u Uint) Saturated() uint64 {
	if u.high > 0 {
		return math.MaxUint64
	}
	return u.low
}

// Big returns it as a new big.Int.
func (u Uint) Big() *big.Int {
	n := new(big.Int).SetUint64(u.high)
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(u.low))
}

// Append appends its encoding.
func (u Uint) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, u.high), u.low) }

// Read undoes [Uint.Append].
func Read(r *wire.Reader) Uint {
	return Uint{
		high: r.Uint(),
		low:  r.Uint(),
	}
}
