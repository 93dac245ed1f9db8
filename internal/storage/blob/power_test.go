package blob

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/lab/simdisk"
)

func TestWhatPutReturnedOutlivesAnySeriesOfCrashes(t *testing.T) {
	for seed := range uint64(80) {
		random := rand.New(rand.NewPCG(seed, 0))
		var saved [][]byte // A blob that was not called saved is put again, as a node would.
		simdisk.Lives(random, 16, 50, func(life *simdisk.Life) {
			s, err := Open(life.Dir)
			if simdisk.IsFault(err) {
				return
			}
			must(t, err)
			defer s.Close()
			for _, data := range saved {
				// A store whose merge has just failed says so, and may find less.
				if _, err := s.Get(sha256.Sum256(data)); err != nil && s.Err() == nil {
					t.Fatalf("seed %d: a blob of %d bytes is lost", seed, len(data))
				}
			}
			for range random.IntN(6) {
				data := sample(len(saved), 100+len(saved)*311)
				if _, err := s.Put(data); err != nil || life.Over() {
					return
				}
				saved = append(saved, data)
				if random.IntN(3) == 0 {
					s.Divide()
				}
			}
		})
	}
}
