package edsig

import (
	"sync"

	"korvane.example/korvane/internal/base/lanes"
)

// A SignedDigest says that Key signed Digest. One without a key is false.
type SignedDigest struct {
	Key       *PublicKey
	Digest    [32]byte
	Signature Signature
}

// maxBatch bounds the memory of one sum.
const maxBatch = lanes.MaxBatch

// VerifyAll reports for each claim what [PublicKey.Verify] would, but many
// times faster. (The chance that it passes a bad signature is about 2^-128.)
// It uses one goroutine. Claims by one signer are cheapest if they share one
// *PublicKey.
func VerifyAll(signedDigests []SignedDigest) []bool { return verifyOn(lanes.Best(), signedDigests) }

func verifyOn(path lanes.Path, signedDigests []SignedDigest) []bool {
	valid := make([]bool, len(signedDigests))
	v, pooled := verifiers[path].Get().(*verifier)
	if !pooled {
		v = &verifier{path: path, portable: batch{slots: map[*PublicKey]int{}}}
	}
	for at := 0; at < len(signedDigests); at += maxBatch {
		end := min(at+maxBatch, len(signedDigests))
		v.verify(signedDigests[at:end], valid[at:end])
	}
	verifiers[path].Put(v)
	return valid
}

var verifiers [lanes.IFMA + 1]sync.Pool

// A verifier has the memory that one goroutine needs on one path.
type verifier struct {
	path     lanes.Path
	portable batch
	inLanes  *lanes.Verifier
}

func (v *verifier) verify(signedDigests []SignedDigest, valid []bool) {
	if v.path == lanes.Portable {
		v.portable.verify(signedDigests, valid)
		return
	}
	if v.inLanes == nil {
		v.inLanes = lanes.NewVerifier(v.path)
	}
	for i := range signedDigests {
		if k := signedDigests[i].Key; k != nil && k.inLanes.Load() == nil {
			k.inLanes.CompareAndSwap(nil, v.inLanes.NewKey(k.encoded))
		}
	}
	for i := range signedDigests {
		if c := &signedDigests[i]; c.Key != nil {
			v.inLanes.Add(c.Key.inLanes.Load(), &c.Digest, &c.Signature, &valid[i])
		}
	}
	v.inLanes.Check()
}
