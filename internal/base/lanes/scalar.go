package lanes

import (
	"math/big"
	"math/bits"
)

// A scalar is a number of 256 bits. Words go from the lowest up, here and in all numbers of this file.
type scalar [4]uint64

// The group's order is 2^252 + (order1·2^64 + order0).
const order0, order1 = 0x5812631a5cf5d3ed, 0x14def9dea2f79cd6

var order = scalar{order0, order1, 0, 1 << 60}

func toBig(words []uint64) *big.Int {
	n := new(big.Int)
	for i := len(words) - 1; i >= 0; i-- {
		n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(words[i]))
	}
	return n
}

// residues has 2^256, 2^320 ... 2^640 modulo the order.
var residues = func() (r [7]scalar) {
	for i := range r {
		n := new(big.Int).Lsh(big.NewInt(1), uint(64*(i+4)))
		n.Mod(n, toBig(order[:]))
		for bit := range 256 {
			r[i][bit/64] |= uint64(n.Bit(bit)) << (bit % 64)
		}
	}
	return r
}()

func (s *scalar) belowOrder() bool {
	var borrow uint64
	for i := range s {
		_, borrow = bits.Sub64(s[i], order[i], borrow)
	}
	return borrow == 1
}

// recode rewrites a number below 2^254 in signed digits. Tops has the top bit of each digit of a word.
func (s scalar) recode(tops uint64) scalar {
	var carry uint64
	for i := range s {
		s[i], carry = bits.Add64(s[i], tops, carry)
		s[i] ^= tops
	}
	return s
}

// times returns the five words of a product.
func (s *scalar) times(word uint64) (p0, p1, p2, p3, p4 uint64) {
	h0, p0 := bits.Mul64(word, s[0])
	h1, p1 := bits.Mul64(word, s[1])
	h2, p2 := bits.Mul64(word, s[2])
	p4, p3 = bits.Mul64(word, s[3])
	p1, c := bits.Add64(p1, h0, 0)
	p2, c = bits.Add64(p2, h1, c)
	p3, c = bits.Add64(p3, h2, c)
	p4, _ = bits.Add64(p4, 0, c)
	return p0, p1, p2, p3, p4
}

// reduce returns a number below 2^254 that equals one of up to eleven words, modulo the order.
func reduce(words []uint64) (r scalar) {
	a0, a1 := words[0], words[1]
	a2, a3 := words[2], words[3]
	var a4, c uint64
	for i, word := range words[4:] { // The seven products are each below 2^317, so five words hold the total.
		p0, p1, p2, p3, p4 := residues[i].times(word)
		a0, c = bits.Add64(a0, p0, 0)
		a1, c = bits.Add64(a1, p1, c)
		a2, c = bits.Add64(a2, p2, c)
		a3, c = bits.Add64(a3, p3, c)
		a4, _ = bits.Add64(a4, p4, c)
	}
	// Now a = q·2^252 + rest, with q < 2^68. So a = rest + order - q·(order - 2^252), which is positive.
	var excess products
	excess.addProduct(&scalar{order0, order1}, a3>>60|a4<<4, a4>>60)
	a0, c = bits.Add64(a0, order0, 0)
	a1, c = bits.Add64(a1, order1, c)
	a2, c = bits.Add64(a2, 0, c)
	a3 = a3&(1<<60-1) + 1<<60 + c
	r[0], c = bits.Sub64(a0, excess[0], 0)
	r[1], c = bits.Sub64(a1, excess[1], c)
	r[2], c = bits.Sub64(a2, excess[2], c)
	r[3], _ = bits.Sub64(a3, excess[3], c)
	return r
}

// A weight is eight signed chunks of 16 bits. Its 2^128 values differ modulo the order.
type weight [2]uint64

// chunkSigns has the top bit of each chunk.
const chunkSigns = 0x8000800080008000

// split returns the weight's magnitude, and 1 if it is negative.
func (z weight) split() (low, high, negative uint64) {
	low, b := bits.Sub64(z[0]^chunkSigns, chunkSigns, 0)
	high, b = bits.Sub64(z[1]^chunkSigns, chunkSigns, b)
	low, c := bits.Add64(low^-b, b, 0)
	return low, (high ^ -b) + c, b
}

// products is a sum of up to MaxBatch products of 256 bits and 128, so it is below 2^397.
type products [7]uint64

func (p *products) addProduct(s *scalar, low, high uint64) {
	a0, a1, a2, a3, a4 := s.times(low)
	b1, b2, b3, b4, a5 := s.times(high)
	a1, c := bits.Add64(a1, b1, 0)
	a2, c = bits.Add64(a2, b2, c)
	a3, c = bits.Add64(a3, b3, c)
	a4, c = bits.Add64(a4, b4, c)
	a5, _ = bits.Add64(a5, 0, c)
	p[0], c = bits.Add64(p[0], a0, 0)
	p[1], c = bits.Add64(p[1], a1, c)
	p[2], c = bits.Add64(p[2], a2, c)
	p[3], c = bits.Add64(p[3], a3, c)
	p[4], c = bits.Add64(p[4], a4, c)
	p[5], c = bits.Add64(p[5], a5, c)
	p[6] += c
}

// A balance is the first of two numbers less the second. Each is low + 2^256·high.
type balance [2]struct{ low, high products }

// reduce first adds 2^448 times the order, which is more than the second number can be.
func (b *balance) reduce() scalar {
	var total [11]uint64
	copy(total[7:], order[:])
	for at, pair := range [2][2]*products{{&b[0].low, &b[1].low}, {&b[0].high, &b[1].high}} {
		var carry, borrow uint64
		for i := range total[4*at:] {
			var plus, minus uint64
			if i < len(products{}) {
				plus = pair[0][i]
				minus = pair[1][i]
			}
			word := &total[4*at+i]
			*word, carry = bits.Add64(*word, plus, carry)
			*word, borrow = bits.Sub64(*word, minus, borrow)
		}
	}
	return reduce(total[:])
}
