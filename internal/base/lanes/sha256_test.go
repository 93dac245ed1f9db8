package lanes

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// ways lists all that this processor can run.
func ways() (all []Hashing) {
	for path := range Best() + 1 {
		all = append(all, Hashing{path, false})
		if path != Portable && BestHashing().extensions {
			all = append(all, Hashing{path, true})
		}
	}
	return all
}

func checkSums(t *testing.T, prefix []byte, messages [][]byte) {
	t.Helper()
	for _, way := range ways() {
		sums := make([][32]byte, len(messages))
		way.Sum256(sums, prefix, func(room []byte, i int) []byte {
			if i%3 == 0 {
				return messages[i]
			}
			return append(room, messages[i]...)
		})
		for i, message := range messages {
			if sums[i] != sha256.Sum256(slices.Concat(prefix, message)) {
				t.Fatalf("%v: message %d of %d, with %d+%d bytes, has the wrong hash", way, i, len(messages), len(prefix), len(message))
			}
		}
	}
}

func TestHashesOfEveryLengthInAnyCompany(t *testing.T) {
	source, data := rand.NewChaCha8([32]byte{}), make([]byte, 2000)
	source.Read(data)
	random := rand.New(source)
	for size := range 600 {
		alike, mixed := make([][]byte, 16+size%35), make([][]byte, size%51)
		for i := range alike {
			alike[i] = data[i:][:size]
		}
		for i := range mixed {
			mixed[i] = data[size+i:][:random.IntN(size+1)]
		}
		for _, prefix := range [][]byte{nil, {1}, data[:size%100]} {
			checkSums(t, prefix, alike)
			checkSums(t, prefix, mixed)
		}
	}
}

func FuzzHashes(f *testing.F) {
	f.Add([]byte{0}, bytes.Repeat([]byte("a row,"), 20))
	f.Fuzz(func(t *testing.T, prefix, messages []byte) { checkSums(t, prefix, bytes.Split(messages, []byte(","))) })
}

func BenchmarkSum256(b *testing.B) {
	data := make([]byte, 1<<20)
	for _, c := range [][2]int{{1024, 40}, {1024, 64}, {1024, 200}, {1024, 500}, {2, 64}, {fewestInLanes, 64}} {
		for _, way := range ways() {
			sums := make([][32]byte, c[0])
			least(b, fmt.Sprintf("messages=%d/bytes=%d/%v", c[0], c[1]+1, way), len(sums), func() {
				way.Sum256(sums, data[:1], func(_ []byte, i int) []byte { return data[i*c[1]:][:c[1]] })
			})
		}
	}
}
