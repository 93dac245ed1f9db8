package archive

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/lab/simdisk"
)

// The contents stand for the checkpoint, which a node saves before it loads them. Days pass and are archived meanwhile.
func TestRecordsAreFoundAfterAnySeriesOfCrashes(t *testing.T) {
	for seed := range uint64(40) {
		random, h, count := rand.New(rand.NewPCG(seed, 0)), new(history), uint64(0)
		key := func(i uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byte(i % 2)}, i) }
		simdisk.Lives(random, 16, 80, func(life *simdisk.Life) {
			a, err := Open(life.Dir, func(error) {})
			if simdisk.IsFault(err) {
				return
			}
			must(t, err)
			defer a.Close()
			a.Series = Series{1: 1}
			for range 1 + random.IntN(5) {
				if _, err = a.Load(h.contents, h.fetch, h.fetch); err != nil || life.Over() {
					break
				}
				a.DropUnindexed()
				for i := range count + 2 {
					value, ok, archived, err := a.indexed(key(i))
					if !archived && !simdisk.IsFault(err) && (err != nil || ok != (i < count) || ok && !bytes.Equal(value, key(i))) {
						t.Fatalf("seed %d: record %d of %d gave %x, %t and %v", seed, i, count, value, ok, err)
					}
				}
				for end := count + 4; count < end; count++ {
					a.Put(key(count), key(count))
				}
				h.contents, err = h.contents.Extend(a.Seal(), uint32(2+count/40), uint32(count/40), h.put)
				must(t, err)
			}
			if !simdisk.IsFault(err) {
				must(t, err)
			}
		})
	}
}
