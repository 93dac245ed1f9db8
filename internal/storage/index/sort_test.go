package index

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortAgreesWithComparingKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shared := range 20 {
		keys := make([][]byte, random.IntN(3000))
		tags := make([]Tag, len(keys))
		for i := range keys {
			keys[i] = bytes.Repeat([]byte{0xa5}, shared)
			for range random.IntN(20) {
				keys[i] = append(keys[i], byte(random.IntN(1<<(1+shared%8))))
			}
			tags[i] = Tag{Prefix: PrefixOf(keys[i]), Place: uint64(i)}
		}
		Sort(tags, make([]Tag, len(tags)), func(place uint64) []byte { return keys[place] })
		for i, want := range slices.SortedFunc(slices.Values(keys), bytes.Compare) {
			if got := keys[tags[i].Place]; !bytes.Equal(got, want) {
				t.Fatalf("with %d bytes shared, key %d is %x, and not %x", shared, i, got, want)
			}
		}
	}
}
