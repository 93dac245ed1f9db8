package lanes

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// A Key is a public key A. It is safe for concurrent use.
type Key struct {
	halves  [2]addend // A and [2^128]A, for sums.
	encoded [32]byte
	tag     uint32 // Places the key in a hash table. It is random, so nobody can choose keys that collide.
	// table takes 8 KB, and only single checks use it, so it is built on first use.
	table atomic.Pointer[[8]multiple]
}

// parts is how many pieces of 32 bits a scalar has.
const parts = 8

// A multiple has [m·2^(32i)]P for each part i. In a table, m counts from 1.
type multiple [parts]addend

// NewKey prepares a key for verifiers of any path. It returns nil if the bytes are not a point.
// It may not be called between Add and Check.
func (v *Verifier) NewKey(encoded [32]byte) *Key {
	var a [1]addends
	v.messages[0].r = encoded
	v.decompress(a[:])
	if v.offCurve[0][0] != 0 {
		return nil
	}
	k := &Key{halves: [2]addend{a[0].lane(0)}, encoded: encoded, tag: rand.Uint32()}
	v.spread(&k.halves[0])
	v.double(&v.total, 128)
	v.affine(a[:], []points{v.total})
	k.halves[1] = a[0].lane(0)
	return k
}

// fillTable works out multiples of p, in strides.
func (w *workspace) fillTable(table []multiple, p *addend) {
	w.spread(p)
	w.other = w.total
	for part := 1; part < parts; part++ {
		w.double(&w.total, 32)
		w.other.setLane(part, &w.total, 0)
	}
	w.total = identity
	projective, affine := aligned[points](stride), aligned[addends](stride)
	for ; len(table) > 0; table = table[stride:] {
		for i := range projective {
			w.addPoints(&w.total, &w.total, &w.other)
			projective[i] = w.total
		}
		w.affine(affine, projective)
		for i := range affine {
			for part := range parts {
				table[i][part] = affine[i].lane(part)
			}
		}
	}
}

// tableOf may spoil total and other.
func (w *workspace) tableOf(k *Key) *[8]multiple {
	table := k.table.Load()
	if table == nil {
		table = new([8]multiple)
		w.fillTable(table[:], &k.halves[0])
		k.table.Store(table)
	}
	return table
}

// A basePoint is B, with a table for digits of eight bits.
type basePoint struct {
	once  sync.Once
	key   *Key
	table *[128]multiple
}

// Each path works out its own, so that tests of one path rest on no other.
var basePoints [IFMA + 1]basePoint

func (v *Verifier) prepareBasePoint() *basePoint {
	b := &basePoints[v.Path]
	b.once.Do(func() {
		encoded := [32]byte(bytes.Repeat([]byte{0x66}, 32)) // y = 4/5
		encoded[0] = 0x58
		b.key = v.NewKey(encoded)
		b.table = new([128]multiple)
		v.fillTable(b.table[:], &b.key.halves[0])
	})
	return b
}
