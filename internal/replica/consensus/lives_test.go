package consensus

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/lab/simdisk"
	"korvane.example/korvane/internal/storage/disk"
)

// A block counts as stored once append has returned, or a start has found it.
func TestStoredBlocksOutliveAnySeriesOfCrashes(t *testing.T) {
	block := func(height uint64) stored {
		return stored{Block: Block{Height: height}, record: bytes.Repeat([]byte{byte(height)}, []int{300, 5000, 300_000}[height%3])}
	}
	for seed := range uint64(30) {
		random, first, last := rand.New(rand.NewPCG(seed, 0)), uint64(1), uint64(0)
		simdisk.Lives(random, 12, 24, func(life *simdisk.Life) {
			var s *store
			err := disk.MkdirAll(life.Dir)
			if err == nil {
				s, err = openStore(life.Dir, func([]byte, uint64) bool { return true }, slog.New(slog.DiscardHandler))
			}
			if err == nil {
				defer s.close()
				for height := first; height <= last; height++ {
					if b, err := s.load(height); err != nil || !bytes.Equal(b.record, block(height).record) {
						t.Fatalf("seed %d: block %d of %d to %d gave %v", seed, height, first, last, err)
					}
				}
			}
			for steps := random.IntN(8); steps >= 0 && err == nil && !life.Over(); steps-- {
				_, last = s.span()
				if random.IntN(8) == 0 {
					first = max(first, last/2)
					err = s.prune(first)
				} else {
					err = s.append(block(last + 1))
				}
			}
			if err != nil && !simdisk.IsFault(err) {
				t.Fatalf("seed %d: %v", seed, err)
			}
		})
	}
}
