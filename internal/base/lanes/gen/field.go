package main

import (
	"math/big"
	"math/bits"
	"slices"
)

// An element is a number modulo p = 2^255-19 in each lane, as five limbs that weigh 2^0, 2^51 ... 2^204.
// Every operation works out the most that its result can be, and the generator stops if
// any input within the bounds could overflow or underflow.
type element [5]*value

const (
	mask51 = 1<<51 - 1
	tight  = 1<<51 + 1<<18 // Bounds a limb after a carry.
	loose  = 267 << 52     // Bounds a limb of a product, which is left uncarried.
)

func primeLimb(i int) uint64 { return [...]uint64{mask51 - 18, mask51, mask51, mask51, mask51}[i] }

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func bounded(v *value, most uint64) *value {
	v.max = most
	return v
}

func sumOf(a, b uint64) uint64 {
	sum, over := bits.Add64(a, b, 0)
	require(over == 0, "a sum could overflow")
	return sum
}

func productOf(a, b uint64) uint64 {
	over, product := bits.Mul64(a, b)
	require(over == 0, "a product could overflow")
	return product
}

func plus(a, b *value) *value     { return bounded(op("VPADDQ", a, b), sumOf(a.max, b.max)) }
func low(n int, a *value) *value  { return bounded(op("VPANDQ", constant(1<<n-1), a), 1<<n-1) }
func down(n int, a *value) *value { return bounded(opImm("VPSRLQ", n, a), a.max>>n) }

// plus19Times adds 19 times a carry.
func plus19Times(sum, carry *value) *value {
	if on.avx512 {
		return madd(sum, constant(19), carry, 0)
	}
	require(carry.max < 1<<32, "a carry could exceed 32 bits")
	return plus(sum, bounded(op("VPMULUDQ", constant(19), carry), 19*carry.max))
}

func (a element) within(bound uint64) bool {
	return !slices.ContainsFunc(a[:], func(limb *value) bool { return limb.max > bound })
}

func each(f func(i int) *value) (r element) {
	for i := range r {
		r[i] = f(i)
	}
	return r
}

func number(n *big.Int) element {
	n = new(big.Int).Mod(n, prime)
	return each(func(i int) *value {
		word := new(big.Int).Rsh(n, uint(51*i))
		return constant(word.And(word, big.NewInt(mask51)).Uint64())
	})
}

func mul(a, b element) element {
	if a == b {
		return square(a)
	}
	return on.mul(factor(a), factor(b))
}

func square(a element) element {
	a = factor(a)
	return on.mul(a, a)
}

func add(a, b element) element { return each(func(i int) *value { return plus(a[i], b[i]) }) }

// above returns a multiple of p that has no limb below b's.
func above(b element) element {
	times := uint64(1)
	for !b.within(productOf(times, primeLimb(0))) {
		times *= 2
	}
	return each(func(i int) *value { return constant(productOf(times, primeLimb(i))) })
}

func sub(a, b element) element {
	sum := add(above(b), a)
	return each(func(i int) *value { return bounded(op("VPSUBQ", b[i], sum[i]), sum[i].max) })
}

func negateWhere(m mask, a element) element {
	zero := above(a)
	return each(func(i int) *value { return bounded(m.takeFrom(zero[i], a[i]), zero[i].max) })
}

func choose(m mask, marked, other element) element {
	return each(func(i int) *value { return bounded(m.choose(marked[i], other[i]), max(marked[i].max, other[i].max)) })
}

// carried returns the element within a bound.
func carried(bound uint64, a element) element {
	if a.within(bound) {
		return a
	}
	r := each(func(i int) *value {
		if i == 0 {
			return plus19Times(low(51, a[0]), down(51, a[4]))
		}
		return plus(down(51, a[i-1]), low(51, a[i]))
	})
	require(r.within(bound), "one carry is not enough")
	return r
}

// factor makes an element fit to multiply. Calling it early lets several products share the work.
func factor(a element) element { return carried(tight, a) }

// canonical returns the least residue. After a carry a < 2p, and a >= p just if a+19 reaches 2^255.
func canonical(a element) element {
	a = carried(tight, a)
	q := constant(19)
	for i := range a {
		q = down(51, plus(a[i], q))
	}
	a[0] = plus19Times(a[0], q)
	for i := range 4 {
		a[i+1] = plus(a[i+1], down(51, a[i]))
	}
	return each(func(i int) *value { return low(51, a[i]) })
}

// trace returns 0 in the lanes where a is 0, and a positive number in the others.
func trace(a element) *value {
	a = canonical(a)
	all := a[0]
	for _, limb := range a[1:] {
		all = op("VPORQ", all, limb)
	}
	return all
}

// elementSize is the size of eight lanes' elements in memory.
const elementSize = 5 * 64

func load(base string, index int, bound uint64) element {
	return each(func(i int) *value { return bounded(memory(at(base, elementSize*index+64*i)), bound) })
}

func save(base string, index int, bound uint64, a element) {
	for i, word := range carried(bound, a) {
		store(at(base, elementSize*index+64*i), word)
	}
}
