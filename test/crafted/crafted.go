// Package crafted makes the Ed25519 signatures on which verifiers are most likely to disagree.
package crafted

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Valid is the verdict of a library's own implementation of ZIP-215.
func Valid(public, digest [32]byte, signature [64]byte) bool {
	return ed25519.VerifyWithOptions(public[:], digest[:], signature[:], &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215})
}

// A Signer knows a key's secret scalar.
type Signer struct {
	Public [32]byte
	secret *scalar.Scalar
}

// NewSigner derives a key from an RFC 8032 seed, and adds to it one of the eight points of small order. Number 0 changes nothing.
func NewSigner(seed [32]byte, torsion int) Signer {
	hash := sha512.Sum512(seed[:])
	hash[0] &= 248
	hash[31] = hash[31]&127 | 64
	secret, _ := scalar.NewFromBytesModOrder(hash[:32])
	return Signer{Public: encode(secret, torsion), secret: secret}
}

func encode(k *scalar.Scalar, torsion int) [32]byte {
	p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, k)
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[torsion]))
}

func hashed(parts ...[]byte) *scalar.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	k, _ := scalar.NewFromBytesModOrderWide(hash[:])
	return k
}

func bytesOf(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

func numberOf(s *scalar.Scalar) *big.Int {
	b, _ := s.MarshalBinary()
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

// OddEncodings has the points of small order, and every y near 0 or the field's prime, each with both signs.
var OddEncodings = func() (all [][32]byte) {
	for torsion := range 8 {
		all = append(all, encode(scalar.New(), torsion))
	}
	for i := range int64(38) {
		top := new(big.Int).Lsh(big.NewInt(1), 255)
		all = append(all, bytesOf(big.NewInt(i)), bytesOf(top.Sub(top, big.NewInt(i+1))))
	}
	for _, e := range all {
		e[31] ^= 128
		all = append(all, e)
	}
	return all
}()

var ofSmallOrder = slices.DeleteFunc(slices.Clone(OddEncodings), func(e [32]byte) bool {
	p, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&e))
	return err != nil || !p.IsSmallOrder()
})

// Sign returns a valid signature that no honest signer would make. If it is to be spoilt, it has one thing wrong, which nearly always makes it invalid.
func (s Signer) Sign(random *rand.Rand, digest [32]byte, spoilt bool) (signature [64]byte) {
	nonce, flaw := hashed(digest[:], big.NewInt(random.Int64()).Bytes()), -1
	r := encode(nonce, random.IntN(8))
	if spoilt {
		flaw = random.IntN(7)
	}
	if flaw == 0 {
		nonce, r = scalar.New(), OddEncodings[random.IntN(len(OddEncodings))]
	} else if random.IntN(4) == 0 {
		nonce, r = scalar.New(), ofSmallOrder[random.IntN(len(ofSmallOrder))]
	}
	if flaw == 1 { // It would be valid for -R.
		r[31] ^= 128
	}
	h := hashed(r[:], s.Public[:], digest[:])
	n, order := numberOf(h.Add(h.Mul(h, s.secret), nonce)), numberOf(scalar.BASEPOINT_ORDER)
	switch flaw {
	case 2: // The equation holds.
		n.Add(n, order.Mul(order, big.NewInt(1+random.Int64N(14))))
	case 3:
		n.Add(order, big.NewInt(random.Int64N(3)-1))
	case 4, 5: // These cancel each other in a sum without weights.
		n.Add(n, big.NewInt(int64(2*flaw-9)))
	}
	end := bytesOf(n)
	signature = [64]byte(slices.Concat(r[:], end[:]))
	if flaw == 6 {
		signature[random.IntN(64)] ^= 1 << random.IntN(8)
	}
	return signature
}
