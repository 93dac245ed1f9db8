package lanes

import (
	"encoding/binary"
	"slices"
)

// A Verifier checks signatures by the rule of ZIP-215: S is below the group's order, R is any encoding of
// a point, and [8](R + [h]A - [S]B) is the identity. It keeps its memory from one batch to the next.
type Verifier struct {
	*workspace
	basePoint *basePoint
	adder     *adder // It is large, so it is made for the first sum.

	rows    []row
	decoded int // So many rows have their hash and their R. The others' messages are waiting.
	// These go by a row's place.
	hashes [][8]uint64
	r      []addends
}

type row struct {
	key   *Key // It is nil once R is known to be no point.
	valid *bool
	place int
	s     scalar
	z     weight
}

// MaxBatch is the most signatures in one batch. Larger ones would be no cheaper by the row.
const MaxBatch = 8192

// NewVerifier returns a verifier for a path with kernels that this processor can run.
func NewVerifier(path Path) *Verifier {
	if path == Portable || path > Best() {
		panic("this processor has no kernels for the path " + path.String())
	}
	v := &Verifier{workspace: &aligned[workspace](1)[0]}
	v.Path = path
	v.basePoint = v.prepareBasePoint()
	return v
}

// Add adds a signature to the batch. Check will say in valid whether it is good.
func (v *Verifier) Add(key *Key, digest *[32]byte, signature *[64]byte, valid *bool) {
	place := len(v.rows)
	if place == MaxBatch {
		panic("the batch is full")
	}
	*valid = false
	v.rows = slices.Grow(v.rows, 1)[:place+1]
	r := &v.rows[place]
	for i := range r.s {
		r.s[i] = binary.LittleEndian.Uint64(signature[32+8*i:])
	}
	if !r.s.belowOrder() {
		v.rows = v.rows[:place]
		return
	}
	r.key = key
	r.valid = valid
	r.place = place
	m := &v.messages[place-v.decoded]
	m.r = [32]byte(signature[:32])
	m.key = key.encoded
	m.digest = *digest
	if len(v.rows)-v.decoded == len(v.messages) {
		v.decode()
	}
}

// decode hashes the waiting messages, and decompresses their R.
func (v *Verifier) decode() {
	waiting := v.rows[v.decoded:]
	if len(waiting) == 0 {
		return
	}
	if v.decoded == len(v.hashes) {
		size := max(len(v.messages), 2*v.decoded)
		v.hashes = append(aligned[[8]uint64](size)[:0], v.hashes...)[:size]
		v.r = append(aligned[addends](size / 8)[:0], v.r...)[:size/8]
	}
	eights := (len(waiting) + 7) / 8
	v.sum512(&v.hashes[v.decoded:][:8*eights][0], &v.messages[0], eights)
	v.decompress(v.r[v.decoded/8:][:eights])
	for i := range waiting {
		if v.offCurve[i/8][i%8] != 0 {
			waiting[i].key = nil
		}
	}
	v.decoded = len(v.rows)
}

// Check judges the signatures that have been added, and empties the batch.
// The chance that any one sum passes a bad signature is 2^-128.
func (v *Verifier) Check() {
	rows := v.wellFormed()
	if len(rows) <= mostSingles {
		v.checkSingly(rows)
	} else {
		v.weigh(rows)
		v.search(rows, v.sum(rows))
	}
	clear(v.rows)
	v.rows = v.rows[:0]
	v.decoded = 0
}

func (v *Verifier) wellFormed() []row {
	v.decode()
	v.rows = slices.DeleteFunc(v.rows, func(r row) bool { return r.key == nil })
	v.decoded = len(v.rows)
	return v.rows
}

// mostSingles is the most rows for which single checks beat a sum.
const mostSingles = 48

// search marks the valid rows, given their sum. Only the left half of a failing run is summed, since the right half's
// sum is the difference. A single check costs only a few times a row of a sum, so the search follows one branch, and
// gives up where both halves fail. So no batch costs more than two sums and a single check for each row.
func (v *Verifier) search(rows []row, sum points) {
	if v.accept(rows, &sum) {
		return
	}
	for len(rows) > 2*mostSingles {
		left, right := rows[:len(rows)/2], rows[len(rows)/2:]
		leftSum := v.sum(left)
		if v.accept(left, &leftSum) {
			rows = right // Its sum is the same, but for a point of small order.
			continue
		}
		rightSum := leftSum
		v.negate(&rightSum)
		v.addPoints(&rightSum, &rightSum, &sum)
		if !v.accept(right, &rightSum) {
			break
		}
		rows = left
	}
	v.checkSingly(rows)
}

// accept marks all the rows valid if their sum has small order.
func (v *Verifier) accept(rows []row, sum *points) bool {
	if !v.smallOrder(sum)[0] {
		return false
	}
	for i := range rows {
		*rows[i].valid = true
	}
	return true
}
