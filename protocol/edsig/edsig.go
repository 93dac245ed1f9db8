// Package edsig signs and verifies 32-byte digests with Ed25519.
//
// Ed25519 libraries disagree about crafted signatures, and a disagreement would
// split replicas. This package follows one rule, ZIP-215, whether it checks one
// signature or thousands: S must be below the group order, R may be any
// encoding of a curve point, and the equation is multiplied by the cofactor.
// Keys are held to more than that rule asks: see [ParsePublicKey]. Whatever a
// standard RFC 8032 signer produces is accepted.
//
// The arithmetic is package lanes' on processors with AVX2 or AVX-512 IFMA, and a
// library's on the others. All give the same answers.
package edsig

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"korvane.example/korvane/internal/base/lanes"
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
	// Each path works out what else it needs when it first needs it, so a key that never signs costs little.
	negated atomic.Pointer[curve.ExpandedEdwardsPoint] // Multiples of -point.
	inLanes atomic.Pointer[lanes.Key]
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
	return VerifyAll([]SignedDigest{{Key: k, Digest: digest, Signature: sig}})[0]
}

// VerifyOnce is [ParsePublicKey] and [PublicKey.Verify] for a key that the caller does not keep.
// It uses the library on every processor, since a key's tables for the lanes cost several checks.
func VerifyOnce(key, digest [32]byte, sig Signature) bool {
	k, err := ParsePublicKey(key[:])
	return err == nil && verifyOn(lanes.Portable, []SignedDigest{{Key: k, Digest: digest, Signature: sig}})[0]
}
