//go:build cgo

package main

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"golang.org/x/crypto/ssh"

	"korvane.example/korvane/internal/base/keyagent"
	"korvane.example/korvane/test/knownbug"
)

func TestACallerThatKnowsOnlyTheSocketGetsNoSignature(t *testing.T) {
	knownbug.Expect(t, "signer-serves-any-process", `has a signature`, func(t *testing.T) {
		t.Chdir(t.TempDir()) // A socket's path must be short.
		private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		key, badKey := ssh.NewSignerFromKey(private)
		listener, err := listen("socket")
		if err := errors.Join(badKey, err); err != nil {
			t.Fatal(err)
		}
		go serve(t.Context(), listener, key)
		if _, err := keyagent.New("socket", [32]byte(private.Public().(ed25519.PublicKey))).Sign([32]byte{}); err == nil {
			t.Error("a caller with no secret has a signature")
		}
	})
}
