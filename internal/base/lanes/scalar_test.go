package lanes

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

// signedValue reads words as signed digits of some size.
func signedValue(words []uint64, size int) *big.Int {
	n := new(big.Int)
	for bit := 64*len(words) - size; bit >= 0; bit -= size {
		n.Lsh(n, uint(size)).Add(n, big.NewInt(int64(words[bit/64])<<(64-size-bit%64)>>(64-size)))
	}
	return n
}

func extremeWord(random *rand.Rand) uint64 {
	return []uint64{0, 1, math.MaxUint64, chunkSigns, ^uint64(chunkSigns), 0x7f807f807f807f80, 0x7df07df07df07df0, random.Uint64()}[random.IntN(8)]
}

func TestScalarsAtTheirBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	check := func(got scalar, want *big.Int) {
		t.Helper()
		if want.Sub(want, toBig(got[:])).Mod(want, toBig(order[:])).Sign() != 0 || got[3]>>62 != 0 {
			t.Fatalf("%x is off by %x, or too large", got, want)
		}
		for size, tops := range map[int]uint64{4: 0x8888888888888888, 8: 0x8080808080808080, 16: chunkSigns} {
			if digits := got.recode(tops); signedValue(digits[:], size).Cmp(toBig(got[:])) != 0 {
				t.Fatalf("%x is not %x in digits of %d bits", got, digits, size)
			}
		}
	}
	for round := range 5000 {
		var sum balance
		want := new(big.Int)
		for range 4 {
			z, x, usual := weight{extremeWord(random), extremeWord(random)}, [11]uint64{}, extremeWord(random)
			for i := range x {
				x[i] = []uint64{usual, extremeWord(random)}[round%2]
			}
			check(reduce(x[:]), toBig(x[:]))
			check(reduce(x[:8]), toBig(x[:8]))
			repeats := 1
			if round < 100 {
				repeats = MaxBatch / 4
			}
			low, high, negative := z.split()
			for range repeats {
				sum[negative].low.addProduct((*scalar)(x[:4]), low, high)
				sum[negative].high.addProduct((*scalar)(x[4:]), low, high)
			}
			product := signedValue(z[:], 16)
			want.Add(want, product.Mul(product, toBig(x[:8])).Mul(product, big.NewInt(int64(repeats))))
		}
		check(sum.reduce(), want)
	}
}

func TestOnlyScalarsBelowTheOrderAreTaken(t *testing.T) {
	for shifts := range 3 * 3 * 3 * 3 {
		s := order
		for i := range s {
			s[i] += uint64(shifts%3 - 1)
			shifts /= 3
		}
		if want := toBig(s[:]).Cmp(toBig(order[:])) < 0; s.belowOrder() != want {
			t.Errorf("%x: want %v", s, want)
		}
	}
}
