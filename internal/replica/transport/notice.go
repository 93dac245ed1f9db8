package transport

import (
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
