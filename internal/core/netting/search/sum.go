package search

import (
	"math"
	"math/bits"

	"korvane.example/korvane/internal/base/wire"
)

// A Sum is a signed 128-bit total. It cannot wrap, since a book holds fewer
// than 2^31 amounts of fewer than 2^63 each.
type Sum struct {
	hi int64
	lo uint64
}

// SumOf returns the Sum that equals n.
func SumOf(n int64) Sum { return Sum{hi: n >> 63, lo: uint64(n)} }

// Append appends the sum's encoding.
func (s Sum) Append(b []byte) []byte { return wire.AppendUint(wire.AppendInt(b, s.hi), s.lo) }

// ReadSum undoes Append.
func ReadSum(r *wire.Reader) Sum {
	return Sum{
		hi: r.Int(),
		lo: r.Uint(),
	}
}

// Plus returns s+n.
func (s Sum) Plus(n int64) Sum {
	lo, carry := bits.Add64(s.lo, uint64(n), 0)
	return Sum{hi: s.hi + n>>63 + int64(carry), lo: lo}
}

// Add returns s+t.
func (s Sum) Add(t Sum) Sum {
	lo, carry := bits.Add64(s.lo, t.lo, 0)
	return Sum{hi: s.hi + t.hi + int64(carry), lo: lo}
}

// Sub returns s-t.
func (s Sum) Sub(t Sum) Sum {
	lo, borrow := bits.Sub64(s.lo, t.lo, 0)
	return Sum{hi: s.hi - t.hi - int64(borrow), lo: lo}
}

// Negative reports whether s is below zero.
func (s Sum) Negative() bool { return s.hi < 0 }

// Less reports whether s is below t.
func (s Sum) Less(t Sum) bool { return s.hi < t.hi || s.hi == t.hi && s.lo < t.lo }

// Exact reports whether s is within ±(2^63-1).
func (s Sum) Exact() bool {
	return s.hi == int64(s.lo)>>63 && int64(s.lo) != math.MinInt64
}

// Capped returns the nearest number to s within ±(2^63-1).
func (s Sum) Capped() int64 {
	switch {
	case s.Exact():
		return int64(s.lo)
	case s.Negative():
		return -math.MaxInt64
	}
	return math.MaxInt64
}

// product multiplies two numbers that are not negative.
func product(a, b int64) Sum {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	return Sum{hi: int64(hi), lo: lo}
}

// cappedAdd adds two numbers that are not negative, stopping at 2^63-1.
func cappedAdd(a, b int64) int64 { return int64(min(uint64(a)+uint64(b), math.MaxInt64)) }

// cappedMulDiv returns a*b/c, rounded down and at most limit. No argument is
// negative, and c is not zero.
func cappedMulDiv(a, b, c, limit int64) int64 {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	if hi >= uint64(c) {
		return limit
	}
	q, _ := bits.Div64(hi, lo, uint64(c))
	return int64(min(q, uint64(limit)))
}

// shiftedRight divides by a power of two from 2 to 2^63, rounding down.
func (s Sum) shiftedRight(n uint) Sum { return Sum{hi: s.hi >> n, lo: s.lo>>n | uint64(s.hi)<<(64-n)} }

func greater(s, t Sum) Sum {
	if s.Less(t) {
		return t
	}
	return s
}
