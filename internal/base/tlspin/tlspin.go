// Package tlspin makes TLS 1.3 configurations that trust Ed25519 keys listed in
// genesis instead of a certificate authority. To them a certificate is only the
// envelope that TLS demands for a key, and the handshake itself proves that the other
// side holds the key. Its name is for stock clients, which cannot do without one.
package tlspin

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
)

// ErrWrongKey means that the other side is not who the roster says it should be.
var ErrWrongKey = errors.New("the other side's TLS key is not the one in the roster")

// Server is for the public API. It offers HTTP/2 and HTTP/1.1, and asks for no
// client certificate, because members sign their requests. Its own names the host of the address.
func Server(key ed25519.PrivateKey, address string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{envelope(key, address)},
		NextProtos:             []string{"h2", "http/1.1"},
		SessionTicketsDisabled: true,
	}
}

// Client accepts only the server that holds the given key. It names no
// application protocol: an http.Transport adds those that it is set up for.
func Client(server [32]byte) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection takes the place of the chain check.
		VerifyConnection:   require(func(key [32]byte) bool { return key == server }),
	}
}

// Anyone accepts a server with any key. It is only for fetching what proves itself.
func Anyone() *tls.Config {
	c := Client([32]byte{})
	c.VerifyConnection = require(func([32]byte) bool { return true })
	return c
}

// MutualServer accepts only clients that hold a key for which known is true.
func MutualServer(key ed25519.PrivateKey, known func(client [32]byte) bool) *tls.Config {
	c := Server(key, "")
	c.NextProtos = nil
	c.ClientAuth = tls.RequireAnyClientCert
	c.VerifyConnection = require(known)
	return c
}

// MutualClient is like [Client], and also proves that it holds key.
func MutualClient(key ed25519.PrivateKey, server [32]byte) *tls.Config {
	c := Client(server)
	c.Certificates = []tls.Certificate{envelope(key, "")}
	return c
}

// siblingName is the name of the server for which a client asks if it means to show the server's own key.
const siblingName = "sibling"

// Sibling is for a client that is another process of the same node as the server.
func Sibling(key ed25519.PrivateKey) *tls.Config {
	c := MutualClient(key, [32]byte(key.Public().(ed25519.PublicKey)))
	c.ServerName = siblingName
	return c
}

// ForSibling returns a [Server] that accepts only its own key if the client claims to be a [Sibling], and otherwise nil.
// Other clients are thus never asked for a key.
func ForSibling(server *tls.Config, hello *tls.ClientHelloInfo) *tls.Config {
	if hello.ServerName != siblingName {
		return nil
	}
	own := [32]byte(server.Certificates[0].PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey))
	c := server.Clone()
	c.ClientAuth = tls.RequireAnyClientCert
	c.VerifyConnection = require(func(key [32]byte) bool { return key == own })
	return c
}

// PeerKey returns the other side's key, if it showed an Ed25519 key. That it
// holds the key is proven only once the handshake is complete.
func PeerKey(state tls.ConnectionState) (key [32]byte, ok bool) {
	if len(state.PeerCertificates) == 0 {
		return key, false
	}
	public, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	copy(key[:], public)
	return key, ok
}

func require(known func([32]byte) bool) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if key, ok := PeerKey(state); !ok || !known(key) {
			return fmt.Errorf("%w: it showed %x", ErrWrongKey, key)
		}
		return nil
	}
}
