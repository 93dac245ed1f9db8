package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
)

// A connection goes like this, with numbers in big-endian order:
//
//	acceptor  the greeting, in the clear
//	both      the TLS handshake, or else an enquiry with a challenge and the signed announcement, and no more
//	dialler   a hello
//	acceptor  its genesis hash
//	dialler   a heartbeat, if it takes this connection
//
// On the urgent lane the dialler then sends frames, and the acceptor echoes. On the bulk
// lane they speak HTTP/2, with the dialler as the client.
//
// The greeting names the version of all this. Since the dialler waits for it,
// knocking at a paused or overloaded node costs neither side any cryptography.
var greeting = [8]byte([]byte("korvane3"))

var (
	errGreeting  = errors.New("what listens there is not a peer port of this version of Korvane")
	errGenesis   = errors.New("the peer has a different genesis file: give both nodes the same one")
	errMalformed = errors.New("malformed frame")
)

type hello struct {
	Genesis [32]byte
	Process uint64
	Dial    uint64 // Rises with each connection that the process opens on the lane.
	Lane    Lane
	Worker  uint8
}

type kind uint8

const (
	kindHeartbeat kind = iota // Its body is empty, or as in stopwatch.go.
	kindMessage
	kinds
)

// A frame is written as kind (1 byte), topic (1), the body's length (4), body.
type frame struct {
	kind  kind
	topic Topic
	body  []byte
}

const (
	headerSize = 6
	// recordSize is the most that fits in one TLS record.
	recordSize = 16 << 10
)

// writeFrame leaves errors for Flush to report.
func writeFrame(w *bufio.Writer, f frame) {
	header := append(w.AvailableBuffer(), byte(f.kind), byte(f.topic))
	header = binary.BigEndian.AppendUint32(header, uint32(len(f.body)))
	_, _ = w.Write(header)
	_, _ = w.Write(f.body)
}

func bodyLength(header []byte) uint32 { return binary.BigEndian.Uint32(header[2:]) }

func readFrame(r *bufio.Reader) (frame, error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	f := frame{kind: kind(header[0]), topic: Topic(header[1])}
	length := bodyLength(header)
	if f.kind >= kinds || length > MaxMessage {
		return frame{}, fmt.Errorf("%w: kind %d, %d bytes", errMalformed, f.kind, length)
	}
	_, _ = r.Discard(headerSize) // Peek has buffered it.
	f.body = make([]byte, length)
	_, err = io.ReadFull(r, f.body)
	return f, err
}

// socketBuffer is how much goes to or from the kernel in one system call.
// Left alone, TLS would make a call for each record.
const socketBuffer = 128 << 10

// A corked connection sits below TLS, and can gather its records into few writes.
type corked struct {
	net.Conn
	mu      sync.Mutex // TLS may write an alert or a key update while it reads.
	holding bool
	held    []byte
	// heard, unless nil, is told whenever bytes arrive. TLS would tell only of whole records, which a thin line takes seconds to carry.
	heard func(bytes int)
}

func (c *corked) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 && c.heard != nil {
		c.heard(n)
	}
	return n, err
}

func (c *corked) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = append(c.held, b...)
	if c.holding && len(c.held) < socketBuffer {
		return len(b), nil
	}
	return len(b), c.flush()
}

func (c *corked) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holding = true
}

func (c *corked) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holding = false
	return c.flush()
}

func (c *corked) flush() error {
	if len(c.held) == 0 {
		return nil
	}
	_, err := c.Conn.Write(c.held)
	c.held = c.held[:0]
	return err
}

// A buffered connection sits below TLS, and reads through r. That begins as the bare connection, so
// that unauthenticated clients cost no buffer.
type buffered struct {
	net.Conn
	r io.Reader
}

func (c *buffered) Read(b []byte) (int, error) { return c.r.Read(b) }
