// Package serving bounds what callers can make a listener hold: connections, calls, and answers that they do not read.
//
// Nobody is made to wait for room, since a few idle callers could then keep everybody out. Whoever has the most loses
// its oldest instead. A caller is a stranger, named by its address, until its handler has said who it is.
//
// A call is counted from before its handler begins until that has returned. An evicted call's stream is reset, which
// frees it at once, unless its connection takes no more bytes. It then counts against that connection, which can be closed.
package serving

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"korvane.example/korvane/internal/base/eviction"
)

const (
	// streamWindow is how much of a request HTTP/2 takes before a handler reads it.
	streamWindow = 1 << 20
	// maxFrame is the longest frame of HTTP/2. Each connection keeps a buffer for the longest that it has had.
	maxFrame = 64 << 10
	// stuckPart is the part of a room's bytes that may be held besides, by calls that ended on connections that are stuck.
	stuckPart = 4
)

// A Room is what one kind of caller may hold together.
type Room struct {
	Connections int
	// Bytes is for calls in progress.
	Bytes int
}

type pools struct{ connections, calls, stuck *eviction.Pool }

func (r Room) pools() pools {
	return pools{connections: eviction.NewPool(r.Connections), calls: eviction.NewPool(r.Bytes), stuck: eviction.NewPool(r.Bytes / stuckPart)}
}

// Limits are those of one port.
type Limits struct{ Strangers, Known Room }

// A Port is a listener that always accepts, and keeps to its limits.
type Port struct {
	net.Listener
	strangers, known pools
}

// NewPort returns a port that takes its connections from l.
func NewPort(l net.Listener, limits Limits) *Port {
	return &Port{Listener: l, strangers: limits.Strangers.pools(), known: limits.Known.pools()}
}

// Accept returns a [*Conn].
func (p *Port) Accept() (net.Conn, error) {
	raw, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return p.Admit(raw), nil
}

// NewServer returns a server that counts its calls. It must be given a [Port], or a listener whose
// connections lead to a port's by a method NetConn, as those of TLS do.
func NewServer(handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler: Counted(handler), ConnContext: WithConn,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 30 * time.Second, IdleTimeout: 10 * time.Minute, MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1024, MaxReadFrameSize: maxFrame, MaxReceiveBufferPerStream: streamWindow, SendPingTimeout: time.Minute,
		},
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

type connKey struct{}

// WithConn returns the context for the requests on a connection.
func WithConn(ctx context.Context, c net.Conn) context.Context {
	if upper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return WithConn(ctx, upper.NetConn())
	}
	return context.WithValue(ctx, connKey{}, c.(*Conn))
}
