package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/overhead"
	"korvane.example/korvane/internal/base/wary"
)

// severAfter is how long a call that has ended may wait to write to its connection, before that is closed.
const severAfter = 30 * time.Second

// A dialer makes the connection under TLS.
type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// dialTCP is the usual dialer.
func dialTCP(ctx context.Context, network, address string) (net.Conn, error) {
	// A handshake sends no pings. These probes tell it that the host has restarted, and the kernel of one
	// that is only busy answers them.
	probes := net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 10}
	return (&net.Dialer{Timeout: 5 * time.Second, KeepAliveConfig: probes}).DialContext(ctx, network, address)
}

// DialWith has the client reach nodes through a function of the program's own, such as a proxy's. It should give up on
// a silent host within some seconds. The client does its own TLS over the connection, and so need not trust it.
func DialWith(dial func(ctx context.Context, network, address string) (net.Conn, error)) Option {
	return func(c *Client) { c.dialer = dial }
}

// newTransport does its own TLS, so that it can see the frames of HTTP/2. To net/http they are therefore "unencrypted".
func newTransport(trust *tls.Config, connect dialer) *http.Transport {
	transport := &http.Transport{
		Protocols:              new(http.Protocols),
		DialContext:            connect,
		TLSHandshakeTimeout:    10 * time.Second,
		IdleConnTimeout:        time.Minute,
		DisableCompression:     true,
		MaxResponseHeaderBytes: 16 << 10,
		// Until a handshake is through, each call would otherwise dial for itself. A connection that is full does not count.
		MaxConnsPerHost: 1,
		// Pings find a connection whose other end has vanished.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 7 * time.Second},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	trust = trust.Clone()
	trust.NextProtos = []string{"h2"}
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := transport.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := trust.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // The dialler has just parsed it.
		secure := tls.Client(raw, config)
		ctx, cancel := context.WithTimeout(ctx, transport.TLSHandshakeTimeout)
		defer cancel()
		if err := secure.HandshakeContext(ctx); err != nil {
			raw.Close()
			return nil, handshakeError(ctx, err)
		}
		return &connection{Conn: secure, raw: raw}, nil
	}
	return transport
}

var errSlowHandshake = errors.New("the TLS handshake timed out")

// handshakeError keeps the end of a handshake's own time from being taken for the end of the caller's.
func handshakeError(ctx context.Context, err error) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errSlowHandshake
	}
	return err
}

// A connection is the plain text of TLS with a node. It ends at a frame that would put a line in the program's log.
type connection struct {
	net.Conn
	raw   net.Conn
	meter overhead.Meter
}

func (c *connection) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.meter.Cost(b[:n])
	if c.meter.Stray() {
		return 0, overhead.ErrStrayFrame
	}
	return n, err
}

// Close skips the farewell of TLS, which could block.
func (c *connection) Close() error { return c.raw.Close() }

// exchange sends one request, and notes that the node has responded.
func (n *node) exchange(r *http.Request) (*http.Response, error) {
	var used atomic.Pointer[net.Conn]
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { used.Store(&got.Conn) }}
	sever := func() {
		if conn := used.Load(); conn != nil {
			(*conn).Close()
		}
	}
	sender := wary.Sender{RoundTrip: n.transport.RoundTrip, Sever: sever, Patience: severAfter}
	began := time.Now()
	response, err := sender.Do(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if err == nil {
		n.noteResponse(response.Header, time.Since(began))
	}
	return response, err
}

// direct stands in for an http.Client, which would follow a Byzantine node's redirect.
type direct struct{ *node }

func (d direct) Do(r *http.Request) (*http.Response, error) {
	response, err := exchangePoints(r, func(r *http.Request) (*http.Response, error) {
		return d.client.exchangeCounterfoils(d.node, r, d.exchange)
	})
	if err != nil {
		return nil, err
	}
	if err := d.heed(r, response); err != nil {
		response.Body.Close()
		return nil, err
	}
	if !wary.IsStream(r) {
		response.Body = http.MaxBytesReader(nil, response.Body, int64(d.maxBytes()))
	}
	return response, nil
}
