package main

import "math/big"

var (
	one    = big.NewInt(1)
	curveD = new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), prime))
	twoD   = new(big.Int).Lsh(curveD, 1)
	rootM1 = new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(prime, 2), prime) // √-1
)

func fieldKernels() {
	kernel("mulAll", "r *element, a *element, b *element, n int", "DI SI DX CX", func() {
		eights(steps{"DI": 8, "SI": 8, "DX": 8}, steps{"DI": elementSize, "SI": elementSize, "DX": elementSize}, func() {
			save("DI", 0, tight, mul(load("SI", 0, tight), load("DX", 0, tight)))
		})
	})
	kernel("squareAll", "r *element, a *element, n int, times int", "R8 SI R9 DX", func() {
		squareOne := func(i int) func() {
			return func() { save("DI", i, tight, square(load("SI", i, tight))) }
		}
		repeat("DX", func() {
			text("MOVQ R8, DI")
			text("MOVQ R9, CX")
			if on.avx512 { // It has the registers for two at once, so it rounds n up.
				text("INCQ CX")
				text("SHRQ $1, CX")
				eights(nil, steps{"DI": 2 * elementSize, "SI": 2 * elementSize}, func() { zip(squareOne(0), squareOne(1)) })
			} else {
				eights(steps{"DI": 8, "SI": 8}, steps{"DI": elementSize, "SI": elementSize}, squareOne(0))
			}
			text("MOVQ R8, SI")
		})
	})
	kernel("carry", "r *element, a *element", "DI SI", func() {
		eight(steps{"DI": 8, "SI": 8}, func() { save("DI", 0, tight, load("SI", 0, loose)) })
	})
	kernel("trace", "r *vector, a *element", "DI SI", func() {
		eight(steps{"DI": 8, "SI": 8}, func() { store("(DI)", trace(load("SI", 0, loose))) })
	})
}

const messageSize = 96

func saveAddend(base string, x, y element) {
	save(base, 0, tight, sub(y, x))
	save(base, 1, tight, add(y, x))
	save(base, 2, tight, mul(mul(number(twoD), y), x))
}

// A point's x² is u/v, with u = y²-1 and v = dy²+1. If x = u(uv)^((p-5)/8), then vx² is u times
// a fourth root of 1. If that is -1, x needs a factor √-1. If it is ±√-1, there is no point.
func decompressKernels() {
	parse := func() (y, u, v element, sign *value) {
		w := records("SI", messageSize).gather(0)
		y[0] = low(51, w[0])
		for i := 1; i < 4; i++ {
			y[i] = low(51, op("VPORQ", down(64-13*i, w[i-1]), opImm("VPSLLQ", 13*i, w[i])))
		}
		y[4] = low(51, down(12, w[3]))
		yy := factor(square(y))
		return y, factor(sub(yy, number(one))), factor(add(mul(number(curveD), yy), number(one))), w[3]
	}
	kernel("beginRoots", "uv *element, in *message, n int", "DI SI CX", func() {
		eights(steps{"DI": 8, "SI": messageSize}, steps{"DI": elementSize, "SI": 8 * messageSize}, func() {
			_, u, v, _ := parse()
			save("DI", 0, tight, mul(u, v))
		})
	})
	kernel("endRoots", "r *addends, offCurve *vector, in *message, power *element, n int", "DI BX SI DX CX", func() {
		next := steps{"DI": 3 * elementSize, "BX": 64, "SI": 8 * messageSize, "DX": elementSize}
		eights(steps{"DI": 8, "BX": 8, "SI": messageSize, "DX": 8}, next, func() {
			y, u, v, sign := parse()
			x := factor(mul(load("DX", 0, tight), u))
			other := factor(mul(number(rootM1), x))
			vxx := mul(square(x), v)
			miss, otherMiss := trace(sub(vxx, u)), trace(add(vxx, u))
			missed := whereNegative(op("VPSUBQ", miss, constant(0)))
			store("(BX)", missed.choose(otherMiss, miss))
			x = canonical(choose(missed, other, x))
			// As ZIP-215 asks, y may exceed p, and x = 0 may have either sign.
			saveAddend("DI", negateWhere(whereNegative(xor(sign, opImm("VPSLLQ", 63, x[0]))), x), y)
		})
	})
}

// A point is (X:Y:Z:T) on -x²+y² = 1+dx²y², with XY = ZT. The formulas are Hisil, Wong,
// Carter and Dawson's. They have no exceptions, because -1 is a square and d is not.
type point struct{ x, y, z, t element }

func loadPoint(base string) point {
	return point{x: load(base, 0, loose), y: load(base, 1, loose), z: load(base, 2, loose), t: load(base, 3, loose)}
}

func savePoint(base string) func(int, element) {
	return func(i int, e element) { save(base, i, loose, e) }
}

// finish is the second half of an addition or a doubling.
func finish(e, f, g, h element, put func(int, element)) {
	for _, shared := range []*element{&e, &f, &g, &h} {
		*shared = factor(*shared)
	}
	put(0, mul(e, f))
	put(1, mul(g, h))
	put(2, mul(f, g))
	put(3, mul(e, h))
}

func finishSum(a, b, c, d element, put func(int, element)) {
	finish(sub(b, a), sub(d, c), add(d, c), add(b, a), put)
}

// addAddend adds an addend to a point, or subtracts it in the marked lanes. It asks for the coordinates of each in turn.
func addAddend(p, q func(int) element, negative mask, put func(int, element)) {
	x, y := p(0), p(1)
	difference, sum := factor(sub(y, x)), factor(add(y, x))
	qDifference, qSum := q(0), q(1)
	a := mul(difference, choose(negative, qSum, qDifference))
	b := mul(sum, choose(negative, qDifference, qSum))
	z := p(2)
	c := negateWhere(negative, mul(p(3), q(2)))
	finishSum(a, b, c, add(z, z), put)
}

// reader hands out the elements of each lane's record in turn, and gathers each as late as it can.
func (address addresses) reader(bound uint64) func(int) element {
	var words []*value
	return func(index int) element {
		for len(words) < 5*(index+1) {
			words = append(words, address.gather(8*len(words))...)
		}
		return each(func(i int) *value { return bounded(words[5*index+i], bound) })
	}
}

// writer takes the four elements of each lane's record in turn.
func (address addresses) writer(bound uint64) func(int, element) {
	var words []*value
	written := 0
	return func(_ int, e element) {
		e = carried(bound, e)
		words = append(words, e[:]...)
		for ; written+4 <= len(words); written += 4 {
			address.scatter(8*written, words[written:])
		}
	}
}

func pointKernels() {
	three := steps{"DI": 8, "SI": 8, "DX": 8}
	kernel("addPoints", "r *points, p *points, q *points", "DI SI DX", func() {
		eight(three, func() {
			p, q := loadPoint("SI"), loadPoint("DX")
			tt := mul(p.t, q.t)
			a := mul(sub(p.y, p.x), sub(q.y, q.x))
			b := mul(add(p.y, p.x), add(q.y, q.x))
			d := mul(add(p.z, p.z), q.z)
			finishSum(a, b, mul(number(twoD), tt), d, savePoint("DI"))
		})
	})
	kernel("toAddends", "r *addends, p *points, power *element", "DI SI DX", func() {
		eight(three, func() { // The power is Z^((p-5)/8), so 1/Z = Z^(p-2) = power^8·Z^3.
			p := loadPoint("SI")
			inverse := square(load("DX", 0, tight))
			for range 2 {
				inverse = mul(square(inverse), p.z)
			}
			saveAddend("DI", mul(p.x, inverse), mul(p.y, inverse))
		})
	})
	kernel("negate", "p *points", "DI", func() {
		eight(steps{"DI": 8}, func() {
			p, zero := loadPoint("DI"), number(new(big.Int))
			save("DI", 0, loose, sub(zero, p.x))
			save("DI", 3, loose, sub(zero, p.t))
		})
	})
	kernel("double", "p *points, times int", "DI CX", func() {
		eights(steps{"DI": 8}, nil, func() {
			p := loadPoint("DI")
			xx, yy := square(p.x), square(p.y)
			ss, zz := square(add(p.x, p.y)), square(p.z)
			h, g := add(xx, yy), sub(xx, yy)
			finish(sub(h, ss), add(g, add(zz, zz)), g, h, savePoint("DI"))
		})
	})
	kernel("addPicks", "p *points, q *picks, n int", "DI SI CX", func() {
		eights(steps{"DI": 8, "SI": 8}, steps{"SI": 128}, func() {
			for lane, r := range laneRegisters() {
				text("MOVQ %d(SI), %s", 128+8*lane, r) // The next pick's.
				text("PREFETCHT0 (%s)", r)
				text("PREFETCHT0 64(%s)", r)
				text("MOVQ %d(SI), %s", 8*lane, r)
			}
			p := func(i int) element { return load("DI", i, loose) }
			addAddend(p, addresses(pointed).reader(tight), whereNegative(memory("64(SI)")), savePoint("DI"))
		})
	})
}
