package tlspin

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"testing"
)

// serveAs listens on loopback with the certificate for another address, or for its own if that is empty.
func serveAs(t *testing.T, key ed25519.PrivateKey, named string) (address string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	if named == "" {
		named = l.Addr().String()
	}
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				io.Copy(io.Discard, tls.Server(c, Server(key, named)))
			}()
		}
	}()
	return l.Addr().String()
}

func seeded(b byte) (ed25519.PrivateKey, [32]byte) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{b}, ed25519.SeedSize))
	return key, [32]byte(key[32:])
}

func TestAStockClientTrustsAFetchedCertificateAndNoOtherNode(t *testing.T) {
	key, public := seeded(1)
	otherKey, _ := seeded(2)
	address, other := serveAs(t, key, ""), serveAs(t, otherKey, "")
	der, err := Fetch(t.Context(), address, public)
	if err != nil {
		t.Fatal(err)
	}
	root, err := x509.ParseCertificate(der)
	if err != nil {
		t.Fatal(err)
	}
	stock := &tls.Config{RootCAs: x509.NewCertPool()}
	stock.RootCAs.AddCert(root)
	for at, trusted := range map[string]bool{address: true, serveAs(t, key, ""): true, other: false} {
		conn, err := tls.Dial("tcp", at, stock)
		if err == nil {
			conn.Close()
		}
		if trusted != (err == nil) {
			t.Errorf("want trust to be %v, got %v", trusted, err)
		}
	}
	if _, err := Fetch(t.Context(), other, public); !errors.Is(err, ErrWrongKey) {
		t.Errorf("from another node: %v", err)
	}
	if _, err := Fetch(t.Context(), serveAs(t, key, "bank.example:443"), public); !errors.Is(err, ErrUnnamed) {
		t.Errorf("from a node that claims another name: %v", err)
	}
}

func TestAnyHostGivesACertificateThatCanBeRead(t *testing.T) {
	key, _ := seeded(1)
	for address, name := range map[string]string{
		"[::1]:1": "::1", "Node.Example:1": "node.example", "bücher.example:1": "xn--bcher-kva.example",
		"node_0:1": "node_0", "": "", ":1": "", "[fe80::1%eth0]:1": "", "a b:1": "", "\xff:1": "", "node.example.:1": "", "..:1": "",
	} {
		c, err := x509.ParseCertificate(envelope(key, address).Certificate[0])
		if err == nil && name != "" {
			err = c.VerifyHostname(name)
		}
		if err != nil {
			t.Errorf("%q: %v", address, err)
		}
	}
}
