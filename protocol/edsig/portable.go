package edsig

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// This file checks signatures with a library, for processors that package lanes has no kernels for.

const (
	// minBatch is the fewest rows for which a sum beats single checks.
	minBatch = 4
	// sumOverhead is the fixed cost of a sum, counted in rows.
	sumOverhead = 4
	// searchBudget is how many times over a batch may be summed again in the
	// search for bad rows. Past that, single checks are the cheaper way.
	searchBudget = 2
	// shortRun is the most rows that are checked singly once both halves are known to fail.
	shortRun = 32
)

// A batch adds up its rows' equations, each times a secret random weight. The
// sum has small order if all hold, and otherwise all but certainly does not.
type batch struct {
	rows   []row
	valid  []bool
	budget int // Rows that may still be summed in the search for bad ones.

	// The rest is scratch space, kept to spare the allocator.
	random     []byte
	slots      map[*PublicKey]int // Where each key is in keyWeights.
	keyWeights []scalar.Scalar
	scalars    []*scalar.Scalar
	points     []*curve.EdwardsPoint
}

type row struct {
	equation
	claim     int
	z, zs, zh scalar.Scalar // The weight, and its products with s and h.
}

func (b *batch) verify(signedDigests []SignedDigest, valid []bool) {
	b.rows = slices.Grow(b.rows[:0], len(signedDigests))[:len(signedDigests)]
	n := 0
	for i := range signedDigests {
		if c := &signedDigests[i]; c.Key != nil && b.rows[n].decode(c.Key, &c.Digest, &c.Signature) {
			b.rows[n].claim = i
			n++
		}
	}
	rows := b.rows[:n]
	b.valid = valid
	b.budget = searchBudget * n
	if n < minBatch {
		b.checkSingly(rows)
		return
	}
	b.weigh(rows)
	b.search(rows, b.sum(rows))
}

// weigh gives each row a fresh weight of 128 bits.
func (b *batch) weigh(rows []row) {
	b.random = slices.Grow(b.random[:0], 16*len(rows))[:16*len(rows)]
	rand.Read(b.random)
	var z [32]byte
	for i := range rows {
		r := &rows[i]
		copy(z[:16], b.random[16*i:])
		must(r.z.SetBits(z[:]))
		r.zs.Mul(&r.z, &r.s)
		r.zh.Mul(&r.z, &r.h)
	}
}

// sum returns the total of [z]r + [zh]key - [zs]B over the rows. The terms of
// each key are merged, so most rows cost one point with a half-length scalar.
func (b *batch) sum(rows []row) *curve.EdwardsPoint {
	clear(b.slots)
	weights := slices.Grow(b.keyWeights[:0], len(rows)) // It must not move: scalars points into it.
	var base scalar.Scalar
	scalars := append(b.scalars[:0], &base)
	points := append(b.points[:0], curve.ED25519_BASEPOINT_POINT)
	for i := range rows {
		r := &rows[i]
		base.Add(&base, &r.zs)
		scalars = append(scalars, &r.z)
		points = append(points, &r.r)
		if slot, seen := b.slots[r.key]; seen {
			weights[slot].Add(&weights[slot], &r.zh)
			continue
		}
		b.slots[r.key] = len(weights)
		weights = append(weights, r.zh)
		scalars = append(scalars, &weights[len(weights)-1])
		points = append(points, &r.key.point)
	}
	base.Neg(&base)
	b.keyWeights = weights
	b.scalars = scalars
	b.points = points
	return new(curve.EdwardsPoint).MultiscalarMulVartime(scalars, points)
}

// search marks the valid rows, given their sum. Only the left half of a failing
// run is summed again, since the right half's sum is the difference.
func (b *batch) search(rows []row, sum *curve.EdwardsPoint) {
	half := len(rows) / 2
	switch {
	case sum.IsSmallOrder():
		for i := range rows {
			b.valid[rows[i].claim] = true
		}
	case half < minBatch || b.budget < half+sumOverhead:
		b.checkSingly(rows)
	default:
		b.budget -= half + sumOverhead
		left := b.sum(rows[:half])
		right := new(curve.EdwardsPoint).Sub(sum, left)
		if len(rows) <= shortRun && !left.IsSmallOrder() && !right.IsSmallOrder() {
			b.checkSingly(rows)
			return
		}
		b.search(rows[:half], left)
		b.search(rows[half:], right)
	}
}

func (b *batch) checkSingly(rows []row) {
	for i := range rows {
		b.valid[rows[i].claim] = rows[i].holds()
	}
}

// An equation is a decoded signature. It is valid if [8]([s]B - [h]key - r) is
// the identity. Single and batch checks share it, so they cannot decode differently.
type equation struct {
	key  *PublicKey
	r    curve.EdwardsPoint
	s, h scalar.Scalar
}

// decode fills in e, and reports whether the signature is well formed.
func (e *equation) decode(k *PublicKey, digest *[32]byte, sig *Signature) bool {
	if !scalar.ScMinimalVartime(sig[32:]) {
		return false
	}
	if _, err := e.r.SetCompressedY((*curve.CompressedEdwardsY)(sig[:32])); err != nil {
		return false
	}
	var signed [96]byte
	copy(signed[:], sig[:32])
	copy(signed[32:], k.encoded[:])
	copy(signed[64:], digest[:])
	hash := sha512.Sum512(signed[:])
	must(e.s.SetBits(sig[32:]))
	must(e.h.SetBytesModOrderWide(hash[:]))
	e.key = k
	return true
}

func (e *equation) holds() bool {
	negated := e.key.negated.Load()
	if negated == nil {
		negated = curve.NewExpandedEdwardsPoint(new(curve.EdwardsPoint).Neg(&e.key.point))
		e.key.negated.Store(negated)
	}
	var rest curve.EdwardsPoint
	return rest.ExpandedTripleScalarMulBasepointVartime(&e.h, negated, &e.s, &e.r).IsSmallOrder()
}

// must stands where a scalar is set from bytes, which fails only on a wrong length.
func must(_ *scalar.Scalar, err error) {
	if err != nil {
		panic(err)
	}
}
