package lanes

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
)

// An adder has what only sums need.
type adder struct {
	*bucketSpace
	random  rand.ChaCha8
	slots   []uint16 // A hash table of places in signers, from 1.
	signers []signer
	terms   []term
}

// bucketSpace has the buckets and what goes with them. It has no pointers.
type bucketSpace struct {
	buckets       [129]buckets // Digit 0 has one too, which nobody reads.
	running, part points
	choices       [fillRun + 1]choice
}

// fillRun is the most terms in one call of a kernel, during which the garbage collector cannot stop the goroutine.
const fillRun = 32

type signer struct {
	key *Key
	sum balance
}

// weigh gives each row a fresh secret weight.
func (v *Verifier) weigh(rows []row) {
	if v.adder == nil {
		v.adder = &adder{bucketSpace: &aligned[bucketSpace](1)[0]}
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	v.adder.random.Seed(seed)
	for i := range rows {
		rows[i].z = weight{v.adder.random.Uint64(), v.adder.random.Uint64()}
	}
}

// sum returns, in lane 0, the total of [z]R + [zh]A - [zs]B over at least one row. Each key's products
// are added up first, and unreduced. So most rows cost one term, and no reduction modulo the order.
func (v *Verifier) sum(rows []row) points {
	a := v.adder
	a.slots = slices.Grow(a.slots[:0], 4*len(rows))[:4*len(rows)]
	clear(a.slots)
	a.signers = a.signers[:0]
	a.terms = slices.Grow(a.terms[:0], len(rows))[:len(rows)]
	var base balance
	for i := range rows {
		r := &rows[i]
		low, high, negative := r.z.split()
		sum, h := &a.signerOf(r.key).sum[negative], &v.hashes[r.place]
		sum.low.addProduct((*scalar)(h[:4]), low, high)
		sum.high.addProduct((*scalar)(h[4:]), low, high)
		base[1-negative].low.addProduct(&r.s, low, high)
		a.terms[i].point = &v.r[r.place/8][0][0][r.place%8]
		a.terms[i].chunks = r.z
	}
	for i := range a.signers {
		a.addTerms(a.signers[i].key, &a.signers[i].sum)
	}
	a.addTerms(v.basePoint.key, &base)
	a.terms = slices.Grow(a.terms, 1)
	v.multiply(a.terms[:len(rows)], a.terms[len(rows):])
	return v.total
}

func (a *adder) signerOf(key *Key) *signer {
	at := int(uint64(key.tag) * uint64(len(a.slots)) >> 32)
	for a.slots[at] != 0 && a.signers[a.slots[at]-1].key != key {
		at = (at + 1) % len(a.slots)
	}
	if a.slots[at] == 0 {
		a.signers = append(a.signers, signer{key: key})
		a.slots[at] = uint16(len(a.signers))
	}
	return &a.signers[a.slots[at]-1]
}

func (a *adder) addTerms(key *Key, times *balance) {
	k := times.reduce().recode(chunkSigns)
	a.terms = append(a.terms, term{point: &key.halves[0][0], chunks: weight(k[:2])}, term{point: &key.halves[1][0], chunks: weight(k[2:])})
}

// widths says how to cut each chunk of 16 bits into digits, from the top, in a sum of n terms.
func widths(n int) []uint64 {
	if n < 480 {
		return []uint64{6, 5, 5}
	}
	return []uint64{8, 8}
}

var emptyBuckets = buckets(slices.Repeat([][20]uint64{{5: 1, 10: 1}}, 8))

// multiply leaves the sum of the terms in lane 0 of total, by Pippenger's buckets.
// Some terms point to a lane of addends, and the others to an addend.
func (v *Verifier) multiply(inLanes, inAddends []term) {
	p := v.adder.bucketSpace
	w, cuts := window{shift: 16}, widths(len(inLanes)+len(inAddends))
	for _, width := range cuts {
		w.bias = w.bias<<width | 1<<(width-1)
	}
	p.part = identity
	for i, width := range cuts {
		w.shift -= width
		w.half = 1 << (width - 1)
		w.mask = 1<<width - 1
		if i == 0 {
			w.mask = 1<<17 - 1 // The top digit keeps its carry, and so may equal half.
		} else {
			v.double(&p.part, int(width))
		}
		for digit := range w.half + 1 {
			p.buckets[digit] = emptyBuckets
		}
		for terms := range slices.Chunk(inLanes, fillRun) {
			v.chooseBuckets(&p.choices[0], &terms[0], &w, len(terms))
			v.fillFromLanes(&p.buckets[0], &terms[0], &p.choices[0], len(terms))
		}
		for terms := range slices.Chunk(inAddends, fillRun) {
			v.chooseBuckets(&p.choices[0], &terms[0], &w, len(terms))
			v.fillFromAddends(&p.buckets[0], &terms[0], &p.choices[0], len(terms))
		}
		v.readBuckets(&p.running, &p.buckets[w.half])
		for digit := w.half - 1; digit > 0; digit-- {
			v.readBuckets(&v.other, &p.buckets[digit])
			v.addPoints(&p.part, &p.part, &p.running)
			v.addPoints(&p.running, &p.running, &v.other)
		}
		v.addPoints(&p.part, &p.part, &p.running)
	}
	v.total.setLane(0, &p.part, 7)
	for lane := 6; lane >= 0; lane-- {
		v.other.setLane(0, &p.part, lane)
		v.double(&v.total, 16)
		v.addPoints(&v.total, &v.total, &v.other)
	}
}
