package overhead

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"time"
)

const (
	// keyUpdateCost is for two derivations of keys and a reply, and emptyRecordCost for a record with nothing in it.
	keyUpdateCost   = 25 * time.Microsecond
	emptyRecordCost = time.Microsecond

	recordHeaderSize = 5
	// sealSize is what TLS 1.3 adds to the contents of a record, and keyUpdateSize is the contents of a key update.
	sealSize      = 17
	keyUpdateSize = 5
)

// A TLS connection charges for the records that bring no plain text, such as key updates, which a [Meter] never sees.
type TLS struct {
	*tls.Conn
	below *records
}

// Server is [tls.Server]. Reading calls charge, which may hold it up, or fail it.
func Server(raw net.Conn, config *tls.Config, charge func(time.Duration) error) *TLS {
	below := &records{Conn: raw, charge: charge}
	return &TLS{Conn: tls.Server(below, config), below: below}
}

// Client is like [Server], for [tls.Client].
func Client(raw net.Conn, config *tls.Config, charge func(time.Duration) error) *TLS {
	below := &records{Conn: raw, charge: charge}
	return &TLS{Conn: tls.Client(below, config), below: below}
}

// Read is not safe for concurrent use.
func (c *TLS) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.below.unseen -= n
	return n, err
}

// records lies below TLS, and follows its records by their headers, which are in the clear.
type records struct {
	net.Conn
	charge func(time.Duration) error

	header  [recordHeaderSize]byte
	filled  int // of header
	payload int // bytes left of the present record

	// These are of the whole records that have been read since the last charge.
	count, empty int
	unseen       int // their contents, less the plain text that has come out
}

// Read first charges for what was read before. TLS asks for more only once it has handed on all the plain text of
// the whole records that it has, so whatever is still unseen was something else.
func (r *records) Read(b []byte) (int, error) {
	updates := min(r.count, (r.unseen+keyUpdateSize-1)/keyUpdateSize)
	cost := time.Duration(updates)*keyUpdateCost + time.Duration(r.empty)*emptyRecordCost
	r.count = 0
	r.empty = 0
	r.unseen = 0
	if cost > 0 {
		if err := r.charge(cost); err != nil {
			return 0, err
		}
	}
	n, err := r.Conn.Read(b)
	r.follow(b[:n])
	return n, err
}

func (r *records) follow(b []byte) {
	for len(b) > 0 {
		copied := copy(r.header[r.filled:], b)
		r.filled += copied
		b = b[copied:]
		if r.filled < recordHeaderSize {
			return
		}
		length := int(binary.BigEndian.Uint16(r.header[3:]))
		if copied > 0 {
			r.payload = length
		}
		skipped := min(r.payload, len(b))
		r.payload -= skipped
		b = b[skipped:]
		if r.payload > 0 {
			return
		}
		r.filled = 0
		r.count++
		r.unseen += max(length-sealSize, 0)
		if length <= sealSize {
			r.empty++
		}
	}
}
