package apiserver

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/overhead"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/internal/base/tlspin"
)

const (
	// handshakeTimeout is how long a TLS handshake may take, with its wait for a turn.
	handshakeTimeout = 10 * time.Second
	// A call with a good auth token earns its connection callCredit of overhead, and up to maxCallCredit can be
	// saved. Members' calls have their own rooms, so only what they do not account for waits at the turnstile.
	callCredit    = 200 * time.Microsecond
	maxCallCredit = 50 * time.Millisecond
)

// A secureListener does TLS for the API, so that it can ration the handshakes and see the frames of HTTP/2.
type secureListener struct {
	*serving.Port
	config    *tls.Config
	turnstile *overhead.Turnstile
	greeting  *Cores
}

func newSecureListener(port *serving.Port, config *tls.Config, greeting *Cores) secureListener {
	return secureListener{Port: port, config: config, turnstile: overhead.NewTurnstile(), greeting: greeting}
}

// A secureConnection is what net/http reads. It hides its TLS, which net/http would otherwise read for itself.
type secureConnection struct {
	net.Conn
	secure    *overhead.TLS
	below     *serving.Conn
	turnstile *overhead.Turnstile
	meter     overhead.Meter
	greeted   bool
	// credit is the overhead, in nanoseconds, that its members' calls have earned and it has not spent.
	credit atomic.Int64
}

func (l secureListener) Accept() (net.Conn, error) {
	accepted, err := l.Port.Accept()
	if err != nil {
		return nil, err
	}
	below := accepted.(*serving.Conn)
	config := l.config.Clone()
	// This is called once the client has spoken, and before any cryptography.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := l.turnstile.Wait(hello.Context(), below.Address); err != nil {
			return nil, err
		}
		return tlspin.ForSibling(l.config, hello), l.greeting.admit(hello.Context(), below.Address, new(time.Time), overhead.Turn)
	}
	c := &secureConnection{below: below, turnstile: l.turnstile, meter: overhead.FromClient()}
	c.secure = overhead.Server(below, config, c.charge)
	c.Conn = c.secure
	return c, nil
}

func (c *secureConnection) Read(b []byte) (int, error) {
	if !c.greeted {
		c.greeted = true
		ctx, cancel := context.WithTimeout(c.below.Open, handshakeTimeout)
		defer cancel()
		if err := c.secure.HandshakeContext(ctx); err != nil {
			return 0, err
		}
		if _, sibling := tlspin.PeerKey(c.secure.ConnectionState()); sibling {
			c.below.Exempt() // The council process passes all members' calls on to a worker over it.
		}
	}
	if err := c.charge(0); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(b)
	c.credit.Add(-int64(c.meter.Cost(b[:n])))
	return n, err
}

// charge takes from the connection's credit, and waits for turns until it owes no more than one.
func (c *secureConnection) charge(cost time.Duration) error {
	c.credit.Add(-int64(cost))
	for c.credit.Load() < -int64(overhead.Turn) {
		if err := c.turnstile.Wait(c.below.Open, c.below.Address); err != nil {
			return net.ErrClosed
		}
		c.credit.Add(int64(overhead.Turn))
	}
	return nil
}

// CloseWrite lets an HTTP/1 client that is still writing read its refusal.
func (c *secureConnection) CloseWrite() error { return c.secure.CloseWrite() }

// NetConn is how package serving finds its own connection.
func (c *secureConnection) NetConn() net.Conn { return c.below }

// earn is called for each call with a good auth token.
func (c *secureConnection) earn() {
	if c.credit.Load() < int64(maxCallCredit) {
		c.credit.Add(int64(callCredit))
	}
}
