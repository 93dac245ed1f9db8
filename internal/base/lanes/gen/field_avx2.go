package main

import (
	"math"
	"math/bits"
)

// AVX2's integer multiplier reads only 32 bits, but its fused multiply-add of doubles has the whole product before it
// rounds. So for whole numbers a and b with ab < 2^103, three instructions give H and L, with ab = 2^51·H + L:
//
//	high = round(ab + 2^103)          = 2^103 + 2^51·H    Doubles from 2^103 to 2^104 are 2^51 apart.
//	rest = (2^103 + 3·2^51) - high    = (3 - H)·2^51      This is exact,
//	low  = ab + rest                  = 3·2^51 + L        and so is this. Doubles from 2^52 to 2^53 are 1 apart.
//
// As integers, the bits of high are a constant plus H, and those of low a constant plus L.
// However the first step rounds, |L| < 2^51, so nothing depends on the processor's rounding mode.
const highBase, lowBase = 1 << 103, 3 << 51

func float(x float64) *value { return constant(math.Float64bits(x)) }

// doubles has the limbs that this kernel has converted.
var doubles = map[*value]*value{}

func asDouble(limb *value) *value {
	require(limb.max < 1<<52, "a limb could exceed a double's fraction")
	if doubles[limb] == nil {
		doubles[limb] = op("VSUBPD", float(1<<52), op("VPORQ", float(1<<52), limb))
	}
	return doubles[limb]
}

// A tally is a number from -below to above. Its bits are that plus an offset, modulo 2^64.
type tally struct {
	bits                 *value
	offset, below, above uint64
}

func (t tally) plus(u tally) tally {
	if t.bits == nil {
		return u
	}
	if u.bits == nil {
		return t
	}
	return tally{bits: op("VPADDQ", t.bits, u.bits), offset: t.offset + u.offset, below: sumOf(t.below, u.below), above: sumOf(t.above, u.above)}
}

func (t tally) times19() tally {
	sixteen := tally{bits: opImm("VPSLLQ", 4, t.bits), offset: 16 * t.offset, below: productOf(16, t.below), above: productOf(16, t.above)}
	return t.plus(t).plus(t.plus(sixteen))
}

// addProduct adds L to one tally, and H to another.
func addProduct(l, h *tally, a, b *value) {
	top, bottom := bits.Mul64(a.max, b.max)
	require(top < highBase>>64, "a product could reach 2^103")
	factors := []*value{asDouble(a), asDouble(b)}
	high := emit(instruction{op: "VFMADD231PD", sources: factors, tied: float(highBase)})
	rest := op("VSUBPD", high, float(highBase+lowBase))
	*h = h.plus(tally{bits: high, offset: math.Float64bits(highBase), above: (top<<13 | bottom>>51) + 1})
	low := emit(instruction{op: "VFMADD231PD", sources: factors, tied: rest})
	*l = l.plus(tally{bits: low, offset: math.Float64bits(lowBase), below: 1 << 51, above: 1 << 51})
}

func mulAVX2(a, b element) element {
	var z, unlike [10]tally
	for k := range 9 {
		for i := max(0, k-4); i <= min(k, 4); i++ {
			if j := k - i; a != b || i == j {
				addProduct(&z[k], &z[k+1], a[i], b[j])
			} else if i < j { // A square takes each product of unlike limbs once, and doubles it.
				addProduct(&unlike[k], &unlike[k+1], a[i], a[j])
			}
		}
		z[k] = z[k].plus(unlike[k].plus(unlike[k]))
	}
	return each(func(k int) *value { // 2^255 = 19, and adding 128p leaves no limb negative.
		sum, lift := z[k].plus(z[k+5].times19()), 128*primeLimb(k)
		require(sum.below <= lift, "a limb could be negative")
		return bounded(op("VPADDQ", constant(lift-sum.offset), sum.bits), sumOf(sum.above, lift))
	})
}
