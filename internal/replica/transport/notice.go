package transport

import (
	"bytes"
	"context"
	"io"
	"net"
)

// enquiry takes the place of the TLS handshake, none of which begins with this byte.
const enquiry = '?'

// maxNotice bounds what an enquirer reads.
const maxNotice = 8 << 20

// Post implements [Network].
func (m *Transport) Post(notice []byte) { m.notice.Store(&notice) }

// answerEnquiry gives the notice to a caller who asks for it. Otherwise it returns all that the caller sends.
func (m *Transport) answerEnquiry(raw net.Conn) (_ io.Reader, answered bool) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(raw, first); err != nil {
		return nil, true
	}
	if first[0] != enquiry {
		return io.MultiReader(bytes.NewReader(first), raw), false
	}
	if notice := m.notice.Load(); notice != nil {
		_, _ = raw.Write(*notice) // The enquirer asks again.
	}
	return nil, true
}

// Enquire reads the notice of whoever listens for peers at an address. Neither side shows a key, so
// this works between nodes that do not know each other, and the notice must prove itself.
func Enquire(ctx context.Context, address string) ([]byte, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	var greeted [len(greeting)]byte
	if _, err := io.ReadFull(raw, greeted[:]); err != nil {
		return nil, err
	}
	if greeted != greeting {
		return nil, errGreeting
	}
	if _, err := raw.Write([]byte{enquiry}); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(raw, maxNotice))
}
