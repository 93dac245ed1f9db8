package edsig

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"korvane.example/korvane/internal/base/lanes"
	"korvane.example/korvane/test/crafted"
)

// craftedBatch returns n claims by keys with every part of small order. So large a share is spoilt, or has no key.
func craftedBatch(t *testing.T, random *rand.Rand, n int, share float64) []SignedDigest {
	batch, keys := make([]SignedDigest, n), 1+random.IntN(min(n, 300)+1)
	for first := range keys {
		signer := crafted.NewSigner([32]byte{byte(first), byte(random.Uint32()), byte(random.Uint32())}, first%8)
		key := mustParse(t, signer.Public)
		for i := first; i < n; i += keys {
			digest := [32]byte{byte(i), byte(i >> 8)}
			batch[i] = SignedDigest{key, digest, signer.Sign(random, digest, random.Float64() < share)}
			if random.Float64() < share/10 {
				batch[i].Key = nil
			}
		}
	}
	for range random.IntN(n/4 + 1) { // Equal points meet in a sum.
		batch[random.IntN(n)] = batch[random.IntN(n)]
	}
	return batch
}

func verdictsOfZIP215(batch []SignedDigest) (want []bool) {
	for _, c := range batch {
		want = append(want, c.Key != nil && zip215(c))
	}
	return want
}

// checkPaths gives each path fresh keys, so that it works out their tables itself.
func checkPaths(t *testing.T, batch []SignedDigest) (want []bool) {
	t.Helper()
	want = verdictsOfZIP215(batch)
	for path := range lanes.Best() + 1 {
		for _, c := range batch {
			if c.Key != nil {
				c.Key.inLanes.Store(nil)
			}
		}
		for i, got := range verifyOn(path, batch) {
			if got != want[i] {
				t.Fatalf("the path %v says that claim %d of %d is %v: %x", path, i, len(batch), got, batch[i].Signature)
			}
		}
	}
	return want
}

func TestEveryPathJudgesCraftedBatchesAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, n := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 48, 49, 64, 65, 97, 129, 520} {
		for _, share := range []float64{0, 1.5 / float64(n+1), 0.9} {
			verdicts := checkPaths(t, craftedBatch(t, random, n, share))
			if someFalse := slices.Contains(verdicts, false); share == 0 && someFalse || share == 0.9 && n > 9 && !someFalse {
				t.Errorf("a share of %v is spoilt, but the verdicts are %v", share, verdicts)
			}
		}
	}
}

func TestGoroutinesShareFreshKeys(t *testing.T) {
	batch := craftedBatch(t, rand.New(rand.NewPCG(7, 8)), 100, 0.1)
	want := verdictsOfZIP215(batch)
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			if got := VerifyAll(batch); !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		})
	}
	all.Wait()
}

// FuzzPaths puts any bytes over one signature of a crafted batch.
func FuzzPaths(f *testing.F) {
	f.Add(uint64(1), uint8(5), uint8(0), []byte{})
	f.Add(uint64(2), uint8(200), uint8(2), crafted.OddEncodings[1][:])
	f.Fuzz(func(t *testing.T, seed uint64, size, spoilt uint8, bytes []byte) {
		random := rand.New(rand.NewPCG(seed, 0))
		batch := craftedBatch(t, random, 1+int(size), float64(spoilt)/255)
		copy(batch[random.IntN(len(batch))].Signature[:], bytes)
		checkPaths(t, batch)
	})
}

func TestAKeyThatIsUsedOnceJudgesAlike(t *testing.T) {
	for i, c := range craftedBatch(t, rand.New(rand.NewPCG(9, 10)), 200, 0.5) {
		if c.Key != nil && VerifyOnce(c.Key.encoded, c.Digest, c.Signature) != zip215(c) {
			t.Errorf("claim %d is judged wrongly: %x", i, c.Signature)
		}
	}
	if VerifyOnce([32]byte{1}, [32]byte{}, Signature{1}) {
		t.Error("a key of small order was accepted")
	}
}

func BenchmarkFreshKey(b *testing.B) {
	c := market(b, 1)[0]
	b.Run("kept", func(b *testing.B) {
		for b.Loop() {
			mustParse(b, c.Key.encoded).Verify(c.Digest, c.Signature)
		}
	})
	b.Run("once", func(b *testing.B) {
		for b.Loop() {
			VerifyOnce(c.Key.encoded, c.Digest, c.Signature)
		}
	})
}
