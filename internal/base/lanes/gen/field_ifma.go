package main

import "math/bits"

// wholeWords has one limb in each word, for a multiplier that reads 52 bits. A product is left uncarried.
type wholeWords struct{}

func (wholeWords) limbs(word uint64) []uint64 { return []uint64{word} }
func (wholeWords) word(n uint64) uint64       { return n }
func (wholeWords) spell(n *value) *value      { return n }
func (wholeWords) plain(word *value) *value   { return word }
func (wholeWords) tight() uint64              { return 1<<51 + 1<<18 }
func (wholeWords) loose() uint64              { return 267 << 52 }
func (wholeWords) factor(a element) element   { return carried(1<<52-1, a) }

func (wholeWords) carry(a element) element {
	return each(func(i int) *value {
		rest, over := low(51, a[i]), down(51, a[(i+4)%5])
		switch {
		case i > 0:
			return plus(rest, over)
		case on.avx512:
			return madd(rest, constant(19), over, 0)
		}
		return plus(rest, times19(over))
	})
}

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

func (f wholeWords) mul(a, b element) element {
	var z columns
	if a == b { // Each product of unlike limbs is taken once, and doubled.
		unlike, like := func(i, j int) bool { return j < i }, func(i, j int) bool { return j == i }
		a = f.factor(a)
		z.add(a, a, 1, unlike)
		z.double()
		z.add(a, a, 0, unlike)
		z.add(a, a, 1, like)
		z.double()
		z.add(a, a, 0, like)
	} else {
		all := func(int, int) bool { return true }
		a = f.factor(a)
		b = f.factor(b)
		z.add(a, b, 1, all)
		z.double()
		z.add(a, b, 0, all)
	}
	return each(func(k int) *value { // 2^255 = 19.
		return plus(bounded(op("VPMULLQ", constant(19), z[k+5]), productOf(z[k+5].max, 19)), z[k])
	})
}
