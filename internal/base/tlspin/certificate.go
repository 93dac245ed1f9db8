package tlspin

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"

	"golang.org/x/net/idna"
)

// ErrUnnamed means that a server holds the right key, but that its certificate is not the one for its address.
var ErrUnnamed = errors.New("its certificate does not name just that address: it may run an earlier release")

// Fetch returns the certificate of the server at an address, for a client that cannot pin a key to take as its only root.
// It is the very one that [Server] makes, so that a Byzantine node cannot have itself trusted under other names, or as an issuer.
func Fetch(ctx context.Context, address string, key [32]byte) (der []byte, _ error) {
	conn, err := (&tls.Dialer{Config: Client(key)}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	shown := conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
	// What a certificate says does not depend on who signs it.
	want, err := x509.ParseCertificate(certify(key[:], address, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	if err != nil || !bytes.Equal(shown.RawTBSCertificate, want.RawTBSCertificate) {
		return nil, ErrUnnamed
	}
	return shown.Raw, nil
}

func envelope(key ed25519.PrivateKey, address string) tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{certify(key.Public().(ed25519.PublicKey), address, key)}, PrivateKey: key}
}

// certify makes the same bytes every time, so a saved certificate lasts as long as its key and host.
func certify(key ed25519.PublicKey, address string, signer ed25519.PrivateKey) []byte {
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: fmt.Sprintf("korvane %x", key[:16])}, // Clients look up their roots by name.
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "never".
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
	host, _, _ := net.SplitHostPort(address) // Without a host that X.509 can spell, it has no name.
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else if name, err := idna.ToASCII(host); err == nil && name != "" {
		template.DNSNames = []string{name}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key, signer)
	if err != nil {
		panic(fmt.Sprintf("tlspin: malformed private key: %v", err))
	}
	return der
}
