// Package edsig signs and verifies 32-byte digests with Ed25519.
//
// Ed25519 libraries disagree about crafted signatures, and a disagreement would
// split replicas. This package follows one rule, ZIP-215, whether it checks one
// signature or thousands: S must be below the group order, R may be any
// encoding of a curve point, and the equation is multiplied by the cofactor.
// Keys are held to more than that rule asks: see [ParsePublicKey]. Whatever a
// standard RFC 8032 signer produces is accepted.
package edsig

import (
	"crypto/sha512"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A Signature is the point R followed by the scalar S, as in RFC 8032.
type Signature = [64]byte

// A Signer holds a private key, perhaps in a hardware module.
type Signer interface {
	// Public returns the encoded public key.
	Public() [32]byte
	// Sign signs the digest as a plain Ed25519 message. It is safe for concurrent use.
	Sign(digest [32]byte) (Signature, error)
}

// A PrivateKey is a [Signer] in memory.
type PrivateKey struct{ key ed25519.PrivateKey }

// NewKey derives a key from an RFC 8032 seed.
func NewKey(seed [32]byte) *PrivateKey {
	return &PrivateKey{key: ed25519.NewKeyFromSeed(seed[:])}
}

// Public returns the encoded public key.
func (k *PrivateKey) Public() [32]byte { return [32]byte(k.key[32:]) }

// Sign signs the digest. It never fails.
func (k *PrivateKey) Sign(digest [32]byte) (Signature, error) {
	return Signature(ed25519.Sign(k.key, digest[:])), nil
}

// A PublicKey is a checked and decompressed key. It is safe for concurrent use.
type PublicKey struct {
	encoded [32]byte
	point   curve.EdwardsPoint
	// negated holds multiples of -point. It takes 1.5 KB and only single checks
	// use it, so it is built on first use.
	negated atomic.Pointer[curve.ExpandedEdwardsPoint]
}

// ParsePublicKey decodes a key. It refuses points of small order, for which
// anyone can sign, and non-canonical encodings, which give one key two names.
func ParsePublicKey(b []byte) (*PublicKey, error) {
	if len(b) != 32 {
		return nil, fmt.Errorf("public key has %d bytes, not 32", len(b))
	}
	k := &PublicKey{encoded: [32]byte(b)}
	y := (*curve.CompressedEdwardsY)(&k.encoded)
	if !y.IsCanonicalVartime() {
		return nil, errors.New("public key is not encoded canonically")
	}
	if _, err := k.point.SetCompressedY(y); err != nil {
		return nil, errors.New("public key is not a point on the curve")
	}
	if k.point.IsSmallOrder() {
		return nil, errors.New("public key has small order, so anyone could sign for it")
	}
	return k, nil
}

// Bytes returns the encoded key.
func (k *PublicKey) Bytes() [32]byte { return k.encoded }

// Verify reports whether sig is the key's signature of the digest.
func (k *PublicKey) Verify(digest [32]byte, sig Signature) bool {
	var e equation
	return e.decode(k, &digest, &sig) && e.holds()
}

// An equation is a decoded signature. It is valid if [8]([s]B - [h]key - r) is
// the identity. Single and batch checks share it, so they cannot decode differently.
type equation struct {
	key  *PublicKey
	r    curve.EdwardsPoint
	s, h scalar.Scalar
}

// decode fills in e, and reports whether the signature is well formed.
func (e *equation) decode(k *PublicKey, digest *[32]byte, sig *Signature) bool {
	if !scalar.ScMinimalVartime(sig[32:]) {
		return false
	}
	if _, err := e.r.SetCompressedY((*curve.CompressedEdwardsY)(sig[:32])); err != nil {
		return false
	}
	var signed [96]byte
	copy(signed[:], sig[:32])
	copy(signed[32:], k.encoded[:])
	copy(signed[64:], digest[:])
	hash := sha512.Sum512(signed[:])
	must(e.s.SetBits(sig[32:]))
	must(e.h.SetBytesModOrderWide(hash[:]))
	e.key = k
	return true
}

func (e *equation) holds() bool {
	negated := e.key.negated.Load()
	if negated == nil {
		negated = curve.NewExpandedEdwardsPoint(new(curve.EdwardsPoint).Neg(&e.key.point))
		e.key.negated.Store(negated)
	}
	var rest curve.EdwardsPoint
	return rest.ExpandedTripleScalarMulBasepointVartime(&e.h, negated, &e.s, &e.r).IsSmallOrder()
}

// must stands where a scalar is set from bytes, which fails only on a wrong length.
func must(_ *scalar.Scalar, err error) {
	if err != nil {
		panic(err)
	}
}
