package edsig

import (
	"crypto/rand"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A SignedDigest says that Key signed Digest. One without a key is false.
type SignedDigest struct {
	Key       *PublicKey
	Digest    [32]byte
	Signature Signature
}

const (
	// maxBatch bounds the memory of one sum. Larger sums are no cheaper by the row.
	maxBatch = 8192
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

// VerifyAll reports for each claim what [PublicKey.Verify] would, but several
// times faster. (The chance that it passes a bad signature is about 2^-128.)
// It uses one goroutine. Claims by one signer are cheapest if they share one
// *PublicKey.
func VerifyAll(signedDigests []SignedDigest) []bool {
	valid := make([]bool, len(signedDigests))
	b := batches.Get().(*batch)
	defer batches.Put(b)
	for at := 0; at < len(signedDigests); at += maxBatch {
		end := min(at+maxBatch, len(signedDigests))
		b.verify(signedDigests[at:end], valid[at:end])
	}
	return valid
}

var batches = sync.Pool{New: func() any { return &batch{slots: map[*PublicKey]int{}} }}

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
