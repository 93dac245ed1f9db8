package tlspin

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"testing"
)

func keyPair(seed byte) (ed25519.PrivateKey, [32]byte) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
	return key, [32]byte(key[32:])
}

// handshake returns the errors of both sides, joined.
func handshake(t *testing.T, server, client *tls.Config) error {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	served := make(chan error)
	go func() {
		c, err := l.Accept()
		if err == nil {
			defer c.Close()
			err = tls.Server(c, server).Handshake()
		}
		served <- err
	}()
	c, err := tls.Dial("tcp", l.Addr().String(), client)
	if err == nil {
		defer c.Close()
	}
	return errors.Join(err, <-served)
}

func TestOnlyPinnedKeysConnect(t *testing.T) {
	server, serverPublic := keyPair(1)
	client, clientPublic := keyPair(2)
	stranger, _ := keyPair(3)
	mutual := MutualServer(server, func(k [32]byte) bool { return k == clientPublic })

	if err := handshake(t, Server(server, ""), Client(serverPublic)); err != nil {
		t.Errorf("pinned server: %v", err)
	}
	if err := handshake(t, mutual, MutualClient(client, serverPublic)); err != nil {
		t.Errorf("pinned client: %v", err)
	}
	if err := handshake(t, Server(stranger, ""), Client(serverPublic)); !errors.Is(err, ErrWrongKey) {
		t.Errorf("strange server: %v", err)
	}
	if err := handshake(t, mutual, MutualClient(stranger, serverPublic)); !errors.Is(err, ErrWrongKey) {
		t.Errorf("strange client: %v", err)
	}
	if handshake(t, mutual, Client(serverPublic)) == nil {
		t.Error("a client without a key was accepted")
	}

	thiefServer, thiefClient := Server(server, ""), MutualClient(client, serverPublic)
	thiefServer.Certificates[0].PrivateKey = stranger
	thiefClient.Certificates[0].PrivateKey = stranger
	if handshake(t, thiefServer, Client(serverPublic)) == nil || handshake(t, mutual, thiefClient) == nil {
		t.Error("a copied certificate was accepted without its key")
	}

	old := Client(serverPublic)
	old.MinVersion, old.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	if handshake(t, Server(server, ""), old) == nil {
		t.Error("TLS 1.2 was accepted")
	}
}
