package main

import (
	"math/big"
	"math/bits"
)

// An element is a number modulo p = 2^255-19 in each lane, as five words that weigh 2^0, 2^51 ... 2^204.
// A word is one limb or two, as the target's field has it, and so is its bound. Every operation works out the
// most that its result can be, and the generator stops if any input within the bounds could overflow or underflow.
type element [5]*value

// A field is a way to hold and multiply elements.
type field interface {
	// limbs cuts a word into its limbs.
	limbs(word uint64) []uint64
	// word spells a number below 2^51.
	word(n uint64) uint64
	// spell does that to a vector, and plain undoes it for any word.
	spell(n *value) *value
	plain(word *value) *value
	// tight bounds a word after a carry, and loose a word of a product.
	tight() uint64
	loose() uint64
	carry(a element) element
	// factor does the work on an operand that several products can share.
	factor(a element) element
	mul(a, b element) element
}

const mask51 = 1<<51 - 1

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
func up(n int, a *value) *value   { return bounded(opImm("VPSLLQ", n, a), productOf(a.max, 1<<n)) }

func times19(a *value) *value {
	if a.max < 1<<32 {
		return bounded(op("VPMULUDQ", constant(19), a), 19*a.max)
	}
	return plus(plus(plus(a, a), a), up(4, a))
}

// covers reports whether no limb of b exceeds a's.
func covers(a, b uint64) bool {
	for i, limb := range on.limbs(b) {
		if limb > on.limbs(a)[i] {
			return false
		}
	}
	return true
}

func (a element) within(bound uint64) bool {
	for _, word := range a {
		if !covers(bound, word.max) {
			return false
		}
	}
	return true
}

// wordSum adds limb by limb. A limb that overflowed into the next would come out smaller.
func wordSum(a, b uint64) uint64 {
	require(covers(sumOf(a, b), a), "a limb could overflow")
	return a + b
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
		return constant(on.word(word.And(word, big.NewInt(mask51)).Uint64()))
	})
}

func mul(a, b element) element { return on.mul(a, b) }
func square(a element) element { return on.mul(a, a) }

func add(a, b element) element {
	return each(func(i int) *value { return bounded(op("VPADDQ", a[i], b[i]), wordSum(a[i].max, b[i].max)) })
}

// above returns a multiple of p that has no limb below b's.
func above(b element) element {
	first, rest := on.word(mask51-18), on.word(mask51)
	for !b.within(first) {
		first = wordSum(first, first)
		rest = wordSum(rest, rest)
	}
	return element{constant(first), constant(rest), constant(rest), constant(rest), constant(rest)}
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
	require(marked.within(on.tight()) && other.within(on.tight()), "a choice is not between carried elements")
	return each(func(i int) *value { return bounded(m.choose(marked[i], other[i]), on.tight()) })
}

// carried returns the element within a bound.
func carried(bound uint64, a element) element {
	if !a.within(bound) {
		a = on.carry(a)
	}
	require(a.within(bound), "one carry is not enough")
	return a
}

// canonical returns the least residue, as five plain numbers of 51 bits.
func canonical(words element) element {
	a := wholeWords{}.carry(each(func(i int) *value { return on.plain(words[i]) }))
	// Now a < 2p, and a >= p just if a+19 reaches 2^255.
	q := constant(19)
	for i := range a {
		require(a[i].max <= wholeWords{}.tight(), "a number could reach 2p")
		q = down(51, plus(a[i], q))
	}
	a[0] = plus(a[0], times19(q))
	for i := range 4 {
		a[i+1] = plus(a[i+1], down(51, a[i]))
	}
	return each(func(i int) *value { return low(51, a[i]) })
}

func spell(plain element) element { return each(func(i int) *value { return on.spell(plain[i]) }) }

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
