package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"

	"korvane.example/korvane/internal/base/host"
)

// enquiry takes the place of the TLS handshake, none of which begins with this byte. A challenge follows it.
const enquiry = '?'

// maxNotice bounds what an enquirer reads.
const maxNotice = 8 << 20

var errForgedNotice = errors.New("the notice is not signed for this enquiry")

// A Notice is what a process has posted, as it stood when it was asked.
type Notice struct {
	// Key has signed it, for the network with this Genesis. It is for the enquirer to say whose key that is.
	Key, Genesis [32]byte
	Body         []byte
}

// A posted notice has been hashed once for all enquirers.
type posted struct {
	body []byte
	hash [32]byte
}

// A challenge is drawn for each enquiry, so that an old answer is of no use.
type challenge [16]byte

// A seal goes before the body of a notice.
type seal struct {
	Key, Genesis [32]byte
	Signature    [ed25519.SignatureSize]byte
}

// signed begins like nothing else that a link key signs, which is handshakes of TLS and its own certificate.
func (s seal) signed(c challenge, hash [32]byte) []byte {
	return slices.Concat([]byte("korvane notice\x00"), s.Genesis[:], c[:], hash[:])
}

// Post implements [Network].
func (m *Transport) Post(notice []byte) {
	notice = slices.Concat(m.config.Preface, notice)
	m.notice.Store(&posted{body: notice, hash: sha256.Sum256(notice)})
}

// answerEnquiry says nothing if there is no notice yet.
func (m *Transport) answerEnquiry(raw net.Conn) {
	var c challenge
	_, err := io.ReadFull(raw, c[:])
	notice := m.notice.Load()
	if err != nil || notice == nil {
		return
	}
	s := seal{Key: m.key, Genesis: m.config.Genesis}
	copy(s.Signature[:], ed25519.Sign(m.config.Key, s.signed(c, notice.hash)))
	if binary.Write(raw, binary.BigEndian, s) == nil {
		_, _ = raw.Write(notice.body) // The enquirer asks again.
	}
}

// Enquire reads the notice of whoever listens for peers at an address. The enquirer shows no key, so
// this works between nodes that do not know each other.
func Enquire(ctx context.Context, from host.Host, address string) (Notice, error) {
	raw, err := from.Dialer(new(net.Dialer))(ctx, "tcp", address)
	if err != nil {
		return Notice{}, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	var greeted [len(greeting)]byte
	if _, err := io.ReadFull(raw, greeted[:]); err != nil {
		return Notice{}, err
	}
	if greeted != greeting {
		return Notice{}, errGreeting
	}
	var c challenge
	rand.Read(c[:])
	if _, err := raw.Write(append([]byte{enquiry}, c[:]...)); err != nil {
		return Notice{}, err
	}
	var s seal
	if err := binary.Read(raw, binary.BigEndian, &s); err != nil {
		return Notice{}, err
	}
	// A relay may end the connection with a reset. It is the signature that says whether the body is whole.
	body, err := io.ReadAll(io.LimitReader(raw, maxNotice))
	if !ed25519.Verify(s.Key[:], s.signed(c, sha256.Sum256(body)), s.Signature[:]) {
		return Notice{}, cmp.Or(err, errForgedNotice)
	}
	return Notice{Key: s.Key, Genesis: s.Genesis, Body: body}, nil
}
