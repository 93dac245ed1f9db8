package main

import "math/bits"

// madd adds the low (0) or the high (1) 52 bits of a product to sum, which may be nil.
func madd(sum, a, b *value, half int) *value {
	require(a.max < 1<<52 && b.max < 1<<52, "a factor could exceed 52 bits")
	if sum == nil {
		sum = bounded(op("zero"), 0)
	}
	hi, lo := bits.Mul64(a.max, b.max)
	name, most := "VPMADD52LUQ", uint64(1<<52-1)
	if half == 1 {
		name = "VPMADD52HUQ"
		most = hi<<12 | lo>>52
	} else if hi == 0 {
		most = min(most, lo)
	}
	return bounded(emit(instruction{op: name, sources: []*value{a, b}, tied: sum}), sumOf(sum.max, most))
}

// columns are the ten limbs of a product. The high half of a product of limbs
// weighs 2^52, so it counts twice in the next column.
type columns [10]*value

// add adds one half of each wanted product of limbs.
func (z *columns) add(a, b element, half int, wanted func(i, j int) bool) {
	for i := 4; i >= 0; i-- {
		for j := 4; j >= 0; j-- {
			if wanted(i, j) {
				z[i+j+half] = madd(z[i+j+half], a[i], b[j], half)
			}
		}
	}
}

func (z *columns) double() {
	for k, v := range z {
		if v != nil {
			z[k] = plus(v, v)
		}
	}
}

func mulIFMA(a, b element) element {
	var z columns
	if a == b { // Each product of unlike limbs is taken once, and doubled.
		unlike, like := func(i, j int) bool { return j < i }, func(i, j int) bool { return j == i }
		z.add(a, a, 1, unlike)
		z.double()
		z.add(a, a, 0, unlike)
		z.add(a, a, 1, like)
		z.double()
		z.add(a, a, 0, like)
	} else {
		all := func(int, int) bool { return true }
		z.add(a, b, 1, all)
		z.double()
		z.add(a, b, 0, all)
	}
	return each(func(k int) *value { // 2^255 = 19.
		return plus(bounded(op("VPMULLQ", constant(19), z[k+5]), productOf(z[k+5].max, 19)), z[k])
	})
}
