package lanes

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	library "github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Package edsig compares verdicts. These tests compare the points behind them, since single checks would hide a sum that fails wrongly.

func littleEndian(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

func randomNumber(random *rand.Rand) *big.Int {
	return toBig([]uint64{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()})
}

func libraryScalar(n *big.Int) *library.Scalar {
	b := littleEndian(new(big.Int).Mod(n, toBig(order[:])))
	s, _ := library.NewFromCanonicalBytes(b[:])
	return s
}

func encode(p *curve.EdwardsPoint) [32]byte { return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p) }

// randomPoint returns a multiple of B plus a point of small order.
func randomPoint(random *rand.Rand) (*library.Scalar, *curve.EdwardsPoint) {
	k := libraryScalar(randomNumber(random))
	p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, k)
	return k, p.Add(p, curve.EIGHT_TORSION[random.IntN(8)])
}

// A specimen is a signature whose R + [h]A - [s]B is [miss]B, and a point of small order.
type specimen struct {
	key       *Key
	digest    [32]byte
	signature [64]byte
	miss      int64
	valid     bool
}

// specimens makes n signatures by so many keys in turn.
func (v *Verifier) specimens(random *rand.Rand, n, keys int, miss func(i int) int64) []specimen {
	all := make([]specimen, n)
	for first := range keys {
		secret, public := randomPoint(random)
		key := v.NewKey(encode(public))
		for i := first; i < n; i += keys {
			nonce, point := randomPoint(random)
			r, digest := encode(point), littleEndian(randomNumber(random))
			all[i] = specimen{key: key, digest: digest, miss: miss(i)}
			hash := sha512.Sum512(slices.Concat(r[:], key.encoded[:], digest[:]))
			s, _ := library.NewFromBytesModOrderWide(hash[:])
			copy(all[i].signature[:], r[:])
			s.Mul(s, secret).Add(s, nonce).Sub(s, libraryScalar(big.NewInt(all[i].miss))).ToBytes(all[i].signature[32:])
		}
	}
	return all
}

func (v *Verifier) addAll(all []specimen) {
	for i := range all {
		v.Add(all[i].key, &all[i].digest, &all[i].signature, &all[i].valid)
	}
}

// isMultiple reports whether a lane has [k]B, and a point of small order.
func (v *Verifier) isMultiple(p points, lane int, k *big.Int) bool {
	v.double(&p, 3)
	inverse := new(big.Int).ModInverse(number(&p.z, lane), prime)
	x, y := times(number(&p.x, lane), inverse), times(number(&p.y, lane), inverse)
	want := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, libraryScalar(new(big.Int).Lsh(k, 3)))
	return littleEndian(y.SetBit(y, 255, x.Bit(0))) == encode(want)
}

func TestSumsAndSingleChecksReachTheRightPoint(t *testing.T) {
	onEachPath(t, func(t *testing.T, v *Verifier, random *rand.Rand) {
		for _, n := range []int{1, 2, 3, 4, 5, 7, 8, 9, 31, 32, 33, 63, 64, 65, 129, 300, 700} {
			all := v.specimens(random, n, 1+random.IntN(n), func(int) int64 { return random.Int64N(3) - 1 })
			v.addAll(all)
			rows, want := v.wellFormed(), new(big.Int)
			v.weigh(rows)
			for i := range all {
				if random.IntN(3) == 0 {
					rows[i].z = weight{extremeWord(random), extremeWord(random)}
				}
				z := signedValue(rows[i].z[:], 16)
				want.Add(want, z.Mul(z, big.NewInt(all[i].miss)))
			}
			if !v.isMultiple(v.sum(rows), 0, want) {
				t.Errorf("the sum of %d rows is wrong", n)
			}
			for some := range slices.Chunk(rows, 8) {
				v.evaluate(some)
				for lane, r := range some {
					if !v.isMultiple(v.total, lane, big.NewInt(all[r.place].miss)) {
						t.Fatalf("row %d of %d has the wrong point", r.place, n)
					}
				}
			}
			v.Check()
		}
	})
}

func TestPointsDecodeAsInTheLibrary(t *testing.T) {
	onEachPath(t, func(t *testing.T, v *Verifier, random *rand.Rand) {
		var numbers []*big.Int
		for i := range int64(38) {
			numbers = append(numbers, big.NewInt(i), new(big.Int).Add(prime, big.NewInt(i-19)))
		}
		for bit := range uint(255) {
			power := new(big.Int).Lsh(big.NewInt(1), bit)
			numbers = append(numbers, power, minus(power, big.NewInt(1)), minus(prime, power), randomNumber(random))
		}
		for i := range 2 * len(numbers) {
			encoded := littleEndian(numbers[i/2])
			encoded[31] ^= byte(i << 7)
			key := v.NewKey(encoded)
			want, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
			if (key == nil) != (err != nil) {
				t.Fatalf("%x is %v, but the library says %v", encoded, key, err)
			}
			if key == nil {
				continue
			}
			v.spread(&key.halves[0])
			inverse := new(big.Int).ModInverse(number(&v.total.z, 0), prime)
			x, y := times(number(&v.total.x, 0), inverse), times(number(&v.total.y, 0), inverse)
			if littleEndian(y.SetBit(y, 255, x.Bit(0))) != encode(want) {
				t.Fatalf("%x is the wrong point", encoded)
			}
		}
	})
}

// Only a row that is checked singly gives its key a table.
func TestALoneForgeryIsFoundByHalving(t *testing.T) {
	onEachPath(t, func(t *testing.T, v *Verifier, random *rand.Rand) {
		const n = 8*mostSingles + 3
		for _, forged := range []int{-1, 0, n / 3, n / 2, n - 1} {
			all := v.specimens(random, n, n, func(i int) int64 { return map[int]int64{forged: 1}[i] })
			v.addAll(all)
			v.Check()
			singly := 0
			for i, s := range all {
				if s.valid == (i == forged) {
					t.Fatalf("row %d is forged, and row %d is %v", forged, i, s.valid)
				}
				if s.key.table.Load() != nil {
					singly++
				}
			}
			if singly > 2*mostSingles || forged < 0 && singly > 0 {
				t.Errorf("row %d is forged, and %d rows were checked singly", forged, singly)
			}
		}
	})
}

func TestWeightsAreFresh(t *testing.T) {
	onEachPath(t, func(t *testing.T, v *Verifier, _ *rand.Rand) {
		seen, rows := map[uint64]bool{}, make([]row, 100)
		for _, v := range []*Verifier{v, v, NewVerifier(v.Path)} {
			v.weigh(rows)
			for _, r := range rows {
				seen[r.z[0]], seen[r.z[1]] = true, true
			}
		}
		if len(seen) != 3*2*len(rows) {
			t.Errorf("only %d words differ", len(seen))
		}
	})
}
