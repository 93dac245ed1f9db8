// Package overhead rations the processor time that a connection takes before any handler runs: its TLS handshake and
// records, and the frames of HTTP/2. That work is spread over goroutines of the standard library, so it is estimated and not measured.
package overhead

import (
	"bytes"
	"errors"
	"time"
)

// These are what a server spends. journal/34-worst-costs.md has the measurements.
const (
	// readCost is for one TLS record, frameCost for a frame that may need a reply, and requestCost for beginning a request.
	readCost    = 2 * time.Microsecond
	frameCost   = 4 * time.Microsecond
	requestCost = 30 * time.Microsecond
)

const (
	preface     = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	headerSize  = 9
	headersType = 1
	// The types of frame that a client has a use for are those up to continuationType, but for priorityType.
	priorityType     = 2
	continuationType = 9
)

// A Meter estimates what it costs to receive the plain text of one connection. Its zero value is for
// the bytes that a server sends. It is not safe for concurrent use.
type Meter struct {
	preface string // what is yet to come of it
	http1   bool
	header  [headerSize]byte
	filled  int // of header
	payload int // bytes left of the present frame
	stray   bool
}

// ErrStrayFrame is why a client closes a connection once [Meter.Stray] is true.
var ErrStrayFrame = errors.New("the server sent a kind of HTTP/2 frame that no node sends")

// Stray reports whether there has been a frame that a client has no use for. Package net/http must not
// be given one from a server, because it writes a line to the standard log for each, and reads on.
func (m *Meter) Stray() bool { return m.stray }

// FromClient returns a meter for the bytes that a client sends, in HTTP/2 or HTTP/1.
func FromClient() Meter { return Meter{preface: preface} }

// Cost takes the next bytes that were read, and returns what they cost.
func (m *Meter) Cost(b []byte) time.Duration {
	cost := readCost
	if n := min(len(b), len(m.preface)); !m.http1 && string(b[:n]) == m.preface[:n] {
		m.preface = m.preface[n:]
		b = b[n:]
	} else {
		m.http1 = true
		return cost + requestCost*time.Duration(bytes.Count(b, []byte("HTTP/1.")))
	}
	for len(b) > 0 {
		skipped := min(m.payload, len(b))
		m.payload -= skipped
		copied := copy(m.header[m.filled:], b[skipped:])
		m.filled += copied
		b = b[skipped+copied:]
		if m.filled < headerSize {
			break
		}
		m.filled = 0
		m.payload = int(m.header[0])<<16 | int(m.header[1])<<8 | int(m.header[2])
		cost += frameCost
		switch kind := m.header[3]; {
		case kind == headersType:
			cost += requestCost
		case kind == priorityType || kind > continuationType:
			m.stray = true
		}
	}
	return cost
}
