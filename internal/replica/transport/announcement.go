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

// maxAnnouncement bounds what an enquirer reads.
const maxAnnouncement = 8 << 20

var errForgedAnnouncement = errors.New("the announcement is not signed for this enquiry")

// An Announcement is what a process has posted, as it stood when it was asked.
type Announcement struct {
	// Key has signed it, for the network with this Genesis. It is for the enquirer to say whose key that is.
	Key, Genesis [32]byte
	Body         []byte
}

// A posted announcement has been hashed once for all enquirers.
type posted struct {
	body []byte
	hash [32]byte
}

// A challenge is drawn for each enquiry, so that an old answer is of no use.
type challenge [16]byte

// A seal goes before the body of an announcement.
type seal struct {
	Key, Genesis [32]byte
	Signature    [ed25519.SignatureSize]byte
}

// signed begins like nothing else that a link key signs, which is handshakes of TLS and its own certificate.
func (s seal) signed(c challenge, hash [32]byte) []byte {
	return slices.Concat([]byte("korvane notice\x00"), s.Genesis[:], c[:], hash[:])
}

// Post implements [Network].
func (m *Transport) Post(announcement []byte) {
	announcement = slices.Concat(m.config.Preface, announcement)
	m.announcement.Store(&posted{body: announcement, hash: sha256.Sum256(announcement)})
}

// answerEnquiry says nothing if there is no announcement yet.
func (m *Transport) answerEnquiry(raw net.Conn) {
	var c challenge
	_, err := io.ReadFull(raw, c[:])
	announcement := m.announcement.Load()
	if err != nil || announcement == nil {
		return
	}
	s := seal{Key: m.key, Genesis: m.config.Genesis}
	copy(s.Signature[:], ed25519.Sign(m.config.Key, s.signed(c, announcement.hash)))
	if binary.Write(raw, binary.BigEndian, s) == nil {
		_, _ = raw.Write(announcement.body) // The enquirer asks again.
	}
}

// Enquire reads the announcement of whoever listens for peers at an address. The enquirer shows no key, so
// this works between nodes that do not know each other.
func Enquire(ctx context.Context, from host.Host, address string) (Announcement, error) {
	raw, err := from.Dialer(new(net.Dialer))(ctx, "tcp", address)
	if err != nil {
		return Announcement{}, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	var greeted [len(greeting)]byte
	if _, err := io.ReadFull(raw, greeted[:]); err != nil {
		return Announcement{}, err
	}
	if greeted != greeting {
		return Announcement{}, errGreeting
	}
	var c challenge
	rand.Read(c[:])
	if _, err := raw.Write(append([]byte{enquiry}, c[:]...)); err != nil {
		return Announcement{}, err
	}
	var s seal
	if err := binary.Read(raw, binary.BigEndian, &s); err != nil {
		return Announcement{}, err
	}
	// A relay may end the connection with a reset. It is the signature that says whether the body is whole.
	body, err := io.ReadAll(io.LimitReader(raw, maxAnnouncement))
	if !ed25519.Verify(s.Key[:], s.signed(c, sha256.Sum256(body)), s.Signature[:]) {
		return Announcement{}, cmp.Or(err, errForgedAnnouncement)
	}
	return Announcement{Key: s.Key, Genesis: s.Genesis, Body: body}, nil
}
