package netting

import (
	"math"
	"math/bits"
)

// A sum is a signed 128-bit total. It cannot wrap, since a book holds fewer
// than 2^31 amounts of fewer than 2^63 each.
type sum struct {
	hi int64
	lo uint64
}

func (s sum) plus(n int64) sum {
	lo, carry := bits.Add64(s.lo, uint64(n), 0)
	return sum{s.hi + n>>63 + int64(carry), lo}
}

func (s sum) add(t sum) sum {
	lo, carry := bits.Add64(s.lo, t.lo, 0)
	return sum{s.hi + t.hi + int64(carry), lo}
}

func (s sum) negative() bool { return s.hi < 0 }

func (s sum) less(t sum) bool { return s.hi < t.hi || s.hi == t.hi && s.lo < t.lo }

// exact reports whether s is within ±(2^63-1).
func (s sum) exact() bool {
	return s.hi == int64(s.lo)>>63 && int64(s.lo) != math.MinInt64
}

// capped returns the nearest number to s within ±(2^63-1).
func (s sum) capped() int64 {
	switch {
	case s.exact():
		return int64(s.lo)
	case s.negative():
		return -math.MaxInt64
	}
	return math.MaxInt64
}

// product multiplies two numbers that are not negative.
func product(a, b int64) sum {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	return sum{int64(hi), lo}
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
