package edsig

import (
	"bytes"
	stded25519 "crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"korvane.example/korvane/internal/base/lanes"
	"korvane.example/korvane/test/crafted"
)

// zip215 is the library's own implementation of the rule, used as the oracle.
func zip215(c SignedDigest) bool { return crafted.Valid(c.Key.encoded, c.Digest, c.Signature) }

func checkAgreement(t *testing.T, signedDigests []SignedDigest) (valid int) {
	t.Helper()
	verdicts := VerifyAll(signedDigests)
	for path := range lanes.Best() + 1 {
		for i, got := range verifyOn(path, signedDigests) {
			if single := verifyOn(path, signedDigests[i:i+1])[0]; got != verdicts[i] || single != got {
				t.Fatalf("claim %d of %d is %v, but on the path %v a batch says %v, and a single check %v", i, len(verdicts), verdicts[i], path, got, single)
			}
		}
	}
	for i, got := range verdicts {
		c := signedDigests[i]
		if single, want := c.Key.Verify(c.Digest, c.Signature), zip215(c); got != want || single != want {
			t.Fatalf("claim %d of %d: batch says %v, single %v, ZIP-215 %v", i, len(signedDigests), got, single, want)
		}
		if got {
			valid++
		}
	}
	return valid
}

func mustParse(t testing.TB, b [32]byte) *PublicKey {
	t.Helper()
	k, err := ParsePublicKey(b[:])
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func encode(p *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p)
}

// market returns n good claims by 600 signers, a few of whom sign most.
func market(t testing.TB, n int) []SignedDigest {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, uint64(n))), 1.1, 1, 599)
	private, public := map[uint64]*PrivateKey{}, map[uint64]*PublicKey{}
	signedDigests := make([]SignedDigest, n)
	for i := range signedDigests {
		m := zipf.Uint64()
		if private[m] == nil {
			private[m] = NewKey([32]byte{byte(m), byte(m >> 8)})
			public[m] = mustParse(t, private[m].Public())
		}
		digest := [32]byte{byte(i), byte(i >> 8)}
		sig, _ := private[m].Sign(digest)
		signedDigests[i] = SignedDigest{public[m], digest, sig}
	}
	return signedDigests
}

// spoil damages some claims in the way that is dearest to find: they still decode.
func spoil(signedDigests []SignedDigest, bad int) []SignedDigest {
	signedDigests = slices.Clone(signedDigests)
	for _, i := range rand.New(rand.NewPCG(2, uint64(bad))).Perm(len(signedDigests))[:bad] {
		signedDigests[i].Digest[31] ^= 1
	}
	return signedDigests
}

// smallOrderEncodings returns all 14 ways to write a point of small order.
func smallOrderEncodings() (all [][32]byte) {
	for _, p := range curve.EIGHT_TORSION {
		all = append(all, encode(p))
	}
	for _, s := range []string{
		"0100000000000000000000000000000000000000000000000000000000000080",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	} {
		b, _ := hex.DecodeString(s)
		all = append(all, [32]byte(b))
	}
	return all
}

func TestSignsAsTheStandardLibraryDoes(t *testing.T) {
	seed, digest := [32]byte{1}, [32]byte{2}
	sig, _ := NewKey(seed).Sign(digest)
	if want := stded25519.Sign(stded25519.NewKeyFromSeed(seed[:]), digest[:]); !bytes.Equal(sig[:], want) {
		t.Fatalf("signature %x, want %x", sig, want)
	}
}

func TestWeakKeysAreRefused(t *testing.T) {
	weak := [][]byte{nil, make([]byte, 31), make([]byte, 33), append([]byte{2}, make([]byte, 31)...)}
	for _, e := range smallOrderEncodings() {
		weak = append(weak, e[:])
	}
	for low := 0xed; low <= 0xff; low++ { // Every y from the field's prime up.
		weak = append(weak, slices.Concat([]byte{byte(low)}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, b := range weak {
		if _, err := ParsePublicKey(b); err == nil {
			t.Errorf("key %x was accepted", b)
		}
	}
}

func TestBadRowsAreFoundAndGoodOnesKept(t *testing.T) {
	for _, n := range []int{0, 1, 3, 4, 9, 64, 500} {
		signedDigests := market(t, n)
		for _, bad := range []int{0, min(1, n), n / 10, n / 2, n} {
			if valid := checkAgreement(t, spoil(signedDigests, bad)); valid != n-bad {
				t.Errorf("%d of %d are valid, want %d", valid, n, n-bad)
			}
		}
	}
	checkAgreement(t, spoil(market(t, maxBatch+5), 3))
	if VerifyAll([]SignedDigest{{}})[0] {
		t.Error("a claim without a key passed")
	}
}

func TestCraftedSignaturesPassEverywhere(t *testing.T) {
	secret, nonce := scalar.NewFromUint64(12345), scalar.NewFromUint64(67890)
	withTorsion := func(s *scalar.Scalar, torsion *curve.EdwardsPoint) [32]byte {
		p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		return encode(p.Add(p, torsion))
	}
	var signedDigests []SignedDigest
	sign := func(key *PublicKey, r [32]byte, nonce *scalar.Scalar) {
		c := SignedDigest{Key: key, Digest: [32]byte{byte(len(signedDigests))}}
		hash := sha512.Sum512(slices.Concat(r[:], key.encoded[:], c.Digest[:]))
		s, _ := scalar.NewFromBytesModOrderWide(hash[:])
		copy(c.Signature[:], r[:])
		s.Mul(s, secret).Add(s, nonce).ToBytes(c.Signature[32:])
		signedDigests = append(signedDigests, c)
	}
	for _, keyTorsion := range curve.EIGHT_TORSION {
		key := mustParse(t, withTorsion(secret, keyTorsion))
		for _, torsion := range curve.EIGHT_TORSION {
			sign(key, withTorsion(nonce, torsion), nonce)
		}
		for _, r := range smallOrderEncodings() {
			sign(key, r, scalar.New())
		}
	}
	if valid := checkAgreement(t, signedDigests); valid != len(signedDigests) {
		t.Errorf("%d of %d are valid", valid, len(signedDigests))
	}
	checkAgreement(t, spoil(signedDigests, 5))
}

func TestErrorsCannotCancel(t *testing.T) {
	signedDigests := market(t, 20)
	for i, shift := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
		s, _ := scalar.NewFromCanonicalBytes(signedDigests[i].Signature[32:])
		s.Add(s, shift).ToBytes(signedDigests[i].Signature[32:])
	}
	if valid := checkAgreement(t, signedDigests); valid != 18 {
		t.Errorf("%d are valid, want 18", valid)
	}
}

func TestUnreducedScalarIsRefused(t *testing.T) {
	signedDigests := market(t, 8)
	order, _ := scalar.BASEPOINT_ORDER.MarshalBinary()
	carry := 0
	for i, b := range order {
		carry += int(signedDigests[0].Signature[32+i]) + int(b)
		signedDigests[0].Signature[32+i], carry = byte(carry), carry>>8
	}
	if valid := checkAgreement(t, signedDigests); valid != 7 {
		t.Errorf("%d are valid, want 7", valid)
	}
}

func FuzzAgreement(f *testing.F) {
	good := market(f, 8)
	f.Add(good[0].Key.encoded[:], good[0].Signature[:])
	f.Fuzz(func(t *testing.T, key, sig []byte) {
		k, err := ParsePublicKey(key)
		if err != nil {
			return
		}
		c := SignedDigest{Key: k}
		copy(c.Signature[:], sig)
		checkAgreement(t, append(slices.Clone(good), c))
	})
}

func BenchmarkVerifyAll(b *testing.B) {
	for _, c := range [][2]int{{1, 0}, {2, 0}, {4, 0}, {5, 0}, {8, 0}, {32, 0}, {48, 0}, {64, 0}, {128, 0}, {512, 0}, {2048, 0}, {8192, 0},
		{32, 1}, {32, 32}, {2048, 1}, {2048, 4}, {2048, 20}, {2048, 200}, {2048, 2048}} {
		b.Run(fmt.Sprintf("rows=%d/bad=%d", c[0], c[1]), func(b *testing.B) {
			signedDigests := spoil(market(b, c[0]), c[1])
			VerifyAll(signedDigests) // Keys get their tables once.
			b.ReportAllocs()
			for b.Loop() {
				VerifyAll(signedDigests)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(signedDigests)), "µs/sig")
		})
	}
}

func BenchmarkVerify(b *testing.B) {
	c := market(b, 1)[0]
	for b.Loop() {
		c.Key.Verify(c.Digest, c.Signature)
	}
}

func BenchmarkSign(b *testing.B) {
	k := NewKey([32]byte{})
	for b.Loop() {
		k.Sign([32]byte{})
	}
}

func BenchmarkParsePublicKey(b *testing.B) {
	public := NewKey([32]byte{}).Public()
	for b.Loop() {
		ParsePublicKey(public[:])
	}
}
