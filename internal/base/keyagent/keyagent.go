// Package keyagent signs with a key that another process holds, such as korvane-signer. It speaks the protocol
// of SSH agents on a Unix socket, in which an Ed25519 signature is a plain one.
package keyagent

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

// Calls is how many signatures one key asks for at once.
const Calls = 16

// patience is how long one signature may take.
const patience = 30 * time.Second

// A Key is an edsig.Signer. It connects anew for each signature, so its agent may be restarted at any time.
type Key struct {
	socket string
	public [32]byte
	calls  chan struct{}
}

// New returns the key with a public half, which the agent on a socket holds.
func New(socket string, public [32]byte) *Key {
	return &Key{socket: socket, public: public, calls: make(chan struct{}, Calls)}
}

// Public returns the encoded public key.
func (k *Key) Public() [32]byte { return k.public }

// Sign has the digest signed. It checks the signature, since a row with a bad one would be refused as its sender's fault.
func (k *Key) Sign(digest [32]byte) ([64]byte, error) {
	select {
	case k.calls <- struct{}{}:
	case <-time.After(patience): // Otherwise callers would pile up behind a token that has stalled.
		return [64]byte{}, fmt.Errorf("the signer on %s has not answered %d earlier requests; see its log", k.socket, Calls)
	}
	defer func() { <-k.calls }()
	signature, err := k.ask(digest[:])
	if err != nil {
		return [64]byte{}, fmt.Errorf("the signer on %s did not sign with the key %x; see that it runs, and its log: %w", k.socket, k.public, err)
	}
	if !ed25519.Verify(k.public[:], digest[:], signature.Blob) {
		return [64]byte{}, fmt.Errorf("the signer on %s made a signature that the key %x does not verify", k.socket, k.public)
	}
	return [64]byte(signature.Blob), nil
}

func (k *Key) ask(message []byte) (*ssh.Signature, error) {
	public, err := ssh.NewPublicKey(ed25519.PublicKey(k.public[:]))
	if err != nil {
		return nil, err
	}
	connection, err := net.DialTimeout("unix", k.socket, patience)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(patience)); err != nil {
		return nil, err
	}
	return agent.NewClient(connection).Sign(public, message)
}
