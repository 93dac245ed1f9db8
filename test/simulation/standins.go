package simulation

import "korvane.example/korvane/internal/lab/sim/plant"

// Arithmetic on curves would take half of a run's time. So in a program from [Build], a signature is a hash of the public
// key and the message, and a key exchange is an exclusive or. Those tell every wrong signature and key from the right
// one, which is all that a run needs, since nothing in it tries to break them. Tests on real processes have the real ones.

// curveModule has the Ed25519 of package edsig and of CometBFT.
const curveModule = "github.com/oasisprotocol/curve25519-voi"

// cryptoEdits are in the toolchain's folder crypto.
var cryptoEdits = []plant.Edit{
	{"ed25519/ed25519.go", "import (", `import ("crypto/sha256"`},
	{"ed25519/ed25519.go", "\nfunc newKeyFromSeed(", `
func standIn(public, message []byte) []byte {
	h := sha256.Sum256(message)
	h = sha256.Sum256(append(h[:], public...))
	return append(h[:], h[:]...)
}
func newKeyFromSeed(`},
	ahead("ed25519/ed25519.go", "(signature []byte, err error) {", "return standIn(priv[32:], message), nil"),
	ahead("ed25519/ed25519.go", "privateKey PrivateKey, message []byte) []byte {", "return standIn(privateKey[32:], message)"),
	ahead("ed25519/ed25519.go", "message, sig []byte) bool {", "return string(sig) == string(standIn(publicKey, message))"),
	ahead("ecdh/x25519.go", "(dst, scalar, point []byte) {", "for i := range dst { dst[i] = scalar[i] ^ point[i] }; return"),
}

// curveEdits are in the folder primitives/ed25519 of a copy of curveModule.
var curveEdits = []plant.Edit{
	{"ed25519.go", "import (", `import (standard "crypto/ed25519"`},
	{"ed25519.go", "\nfunc newKeyFromSeed(", "\nfunc StandsIn(public, message, sig []byte) bool { return standard.Verify(public, message, sig) }\nfunc newKeyFromSeed("},
	ahead("ed25519.go", "(signature []byte, err error) {", "return standard.Sign([]byte(priv), message), nil"),
	ahead("ed25519.go", "opts *Options) (bool, error) {", "return StandsIn(publicKey, message, sig), nil"),
	ahead("ed25519_precomputation.go", "opts *Options) (bool, error) {", "return StandsIn(publicKey.compressed[:], message, sig), nil"),
	ahead("batch_verify.go", "expandedPublicKey *ExpandedPublicKey, message, sig []byte, opts *Options) {",
		"if expandedPublicKey != nil { publicKey = expandedPublicKey.compressed[:] }; e.canBeValid = StandsIn(publicKey, message, sig); return"),
	{"batch_verify.go", "\tif !v.anyInvalid && !v.anyCofactorless {", "return !v.anyInvalid, valid\nif false {"},
}

// ownEdits are in this module.
var ownEdits = []plant.Edit{
	// A log is pruned a file at a time, and a run is too short to fill one of the usual size.
	{"internal/replica/consensus/store.go", "segmentSize   = 1 << 20", "segmentSize = 1 << 14"},
	ahead("protocol/edsig/edsig.go", "Verify(digest [32]byte, sig Signature) bool {", "return ed25519.StandsIn(k.encoded[:], digest[:], sig[:])"),
	ahead("protocol/edsig/batch.go", "verify(signedDigests []SignedDigest, valid []bool) {",
		"for i, s := range signedDigests { valid[i] = s.Key != nil && s.Key.Verify(s.Digest, s.Signature) }; return"),
}

// ahead puts code at the start of the function whose first line ends with some text.
func ahead(file, ending, code string) plant.Edit {
	return plant.Edit{file, ending, ending + "\n" + code + "\n"}
}
