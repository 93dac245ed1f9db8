package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/internal/base/overhead"
	"korvane.example/korvane/internal/base/wary"
)

// The bulk lane is HTTP/2, on a connection that has been through the same handshake as the
// urgent one. It has two Connect procedures, whose messages are plain bytes.
var (
	// callSpec takes a packet, and gives the reply in chunks.
	callSpec = connect.Spec{Procedure: "/korvane.peer.Link/Call", StreamType: connect.StreamTypeServer}
	// pushSpec takes the lane's one-way messages as packets, for as long as the connection lasts.
	pushSpec = connect.Spec{Procedure: "/korvane.peer.Link/Push", StreamType: connect.StreamTypeClient}
)

const (
	// streamWindow lets one stream fill 400 Mbit/s at a round trip of 150 ms, from its first byte.
	streamWindow = 8 << 20
	// connectionWindow leaves room for calls when a slow handler has stopped the one-way messages.
	connectionWindow = 2 * streamWindow
	// maxStreams leaves room for cancelled calls whose end the other side has yet to see.
	maxStreams = 2 * maxCalls
	// maxUnsent is how much the kernel holds that it has not sent. What is there cannot be cancelled or overtaken.
	maxUnsent = 128 << 10

	maxHeaderBytes = 4 << 10
	lengthSize     = 4
)

func http2Config(window int) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          maxStreams,
		MaxReadFrameSize:              2 * ChunkSize,
		MaxReceiveBufferPerStream:     window / 2,
		MaxReceiveBufferPerConnection: window,
	}
}

// onlyHTTP2 says "unencrypted" because TLS lies below what net/http is given.
func onlyHTTP2() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

// A packet is a request or a one-way message: a topic's byte, and the body.
type packet struct {
	topic Topic
	body  []byte
}

// A chunk is part of a reply. Receiving one appends to its data.
type chunk struct{ prefix, data []byte }

type codec struct{}

func (codec) Name() string { return "korvane" }

func (codec) MarshalWrite(_ context.Context, w io.Writer, message any) error {
	var parts net.Buffers
	switch m := message.(type) {
	case *packet:
		parts = net.Buffers{{byte(m.topic)}, m.body}
	case *chunk:
		parts = net.Buffers{m.prefix, m.data}
	}
	_, err := parts.WriteTo(w)
	return err
}

func (codec) UnmarshalRead(_ context.Context, r io.Reader, message any) error {
	buffer, buffered := r.(*bytes.Buffer)
	if !buffered {
		buffer = new(bytes.Buffer)
		if _, err := buffer.ReadFrom(r); err != nil {
			return err
		}
	}
	switch m := message.(type) {
	case *packet:
		topic, err := buffer.ReadByte()
		if err != nil {
			return errMalformed
		}
		m.topic = Topic(topic)
		m.body = bytes.Clone(buffer.Bytes())
	case *chunk:
		m.data = append(m.data, buffer.Bytes()...)
	}
	return nil
}

// A bulkConn is what HTTP/2 runs on. It reports each read, charges the peer for its frames, and gives the kernel a write's TLS records together.
type bulkConn struct {
	net.Conn
	socket *corked
	peer   *peer
	meter  overhead.Meter
	heard  func()
	closed func()
	// dialled says that the peer is the server.
	dialled bool
}

func (c *bulkConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.heard()
		c.peer.charge(Bulk, c.meter.Cost(b[:n]))
	}
	if c.dialled && c.meter.Stray() {
		return 0, overhead.ErrStrayFrame
	}
	return n, err
}

func (c *bulkConn) Write(b []byte) (int, error) {
	c.socket.hold()
	n, err := c.Conn.Write(b)
	return n, errors.Join(err, c.socket.release())
}

// Close skips the farewell of TLS, which could block.
func (c *bulkConn) Close() error {
	c.closed()
	return c.socket.Close()
}

// A dialledStreams is the client's end of one HTTP/2 connection. It starts on first use, since
// the dialer may yet discard the connection.
type dialledStreams func() (*http.ClientConn, error)

func (d dialledStreams) roundTrip(request *http.Request) (*http.Response, error) {
	conn, err := d()
	if err != nil {
		return nil, err
	}
	response, err := conn.RoundTrip(request)
	if err == nil && request.URL.Path == pushSpec.Procedure {
		// Nobody reads this response, so whatever came in it would stay in memory.
		return nil, errors.Join(errPushAnswered, conn.Close(), response.Body.Close())
	}
	return response, err
}

func (o *outbound) newStreams() *connect.Client {
	window, release := o.peer.takeWindow(&o.peer.room.replyWindows)
	context.AfterFunc(o.ctx, release)
	transport := &http.Transport{
		Protocols: onlyHTTP2(), HTTP2: http2Config(window), DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			_, err := o.secure.Write(make([]byte, headerSize)) // The heartbeat by which we take the connection.
			return &bulkConn{Conn: o.secure, socket: o.socket, peer: o.peer, dialled: true, heard: o.heard, closed: func() { o.close(io.EOF) }}, err
		},
	}
	conn := sync.OnceValues(func() (*http.ClientConn, error) { return transport.NewClientConn(o.ctx, "http", "peer:80") })
	sender := wary.Sender{RoundTrip: dialledStreams(conn).roundTrip, Sever: func() { o.close(errDeaf) }, Patience: abandonTicks * tick}
	return connect.NewClient(connecthttp.NewTransport(sender, "http://peer",
		connecthttp.WithCodecs(codec{}), connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(lengthSize+ChunkSize)))
}

// ping makes a call on topic zero, which nobody serves. The refusal shows that the peer still hears us.
func (o *outbound) ping() {
	ctx, cancel := context.WithTimeout(WithMaxReply(o.ctx, 0), abandonTicks*tick)
	defer cancel()
	_, _ = exchange(ctx, o.streams, packet{}, new(atomic.Int64), func() {})
}

// writeStream sends the bulk lane's one-way messages.
func (o *outbound) writeStream() error {
	stream, err := o.streams.CallClientStream(o.ctx, pushSpec)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.SendHeaders(); err != nil {
		return err
	}
	return o.drain(func(frames []frame) error {
		for _, f := range frames {
			if err := stream.Send(&packet{topic: f.topic, body: f.body}); err != nil {
				return err
			}
		}
		return nil
	})
}

// readStream handles the bulk lane's one-way messages until their stream ends. It undoes Connect's framing itself, which is a byte
// of flags and a length, because Connect would keep a buffer of twice the longest message for each connection that waits.
func (in *inbound) readStream(stream io.Reader) error {
	var header [1 + lengthSize + 1]byte
	for {
		if _, err := io.ReadFull(stream, header[:]); err != nil {
			return err
		}
		flags := header[0]
		length := binary.BigEndian.Uint32(header[1:])
		topic := Topic(header[1+lengthSize])
		if flags != 0 || length == 0 || length > 1+MaxMessage {
			return errMalformed
		}
		err := in.receive(length-1, func() error {
			body := make([]byte, length-1)
			_, err := io.ReadFull(stream, body)
			if err == nil {
				in.deliver(topic, body)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
}

// serveStreams serves a bulk connection until it ends.
func (in *inbound) serveStreams() error {
	procedures := connect.NewServer()
	procedures.Register(connect.Method{Spec: callSpec, Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
		return in.guarded(func() error { return in.serveCall(ctx, stream) })
	}})
	calls := http.NewServeMux()
	connecthttp.Mount(calls, procedures, connecthttp.WithCodecs(codec{}), connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(1+in.peer.maxRequest()))
	mux := http.NewServeMux()
	mux.Handle("/", in.withinRoom(calls))
	var pushing atomic.Bool
	mux.HandleFunc(pushSpec.Procedure, func(_ http.ResponseWriter, r *http.Request) {
		defer in.raw.Close() // A connection has one such stream, so it has one unfinished message at most.
		if !pushing.Swap(true) {
			_ = in.guarded(func() error { return in.readStream(r.Body) }) // The peer dials again.
		}
	})
	window, release := in.peer.takeWindow(&in.peer.room.windows)
	defer release()
	server := &http.Server{
		Handler: mux, Protocols: onlyHTTP2(), HTTP2: http2Config(window), MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(in.peer.log.Handler(), slog.LevelDebug),
	}
	conns := make(chan net.Conn, 1)
	conns <- &bulkConn{
		Conn: in.secure, socket: in.socket, peer: in.peer, meter: overhead.FromClient(),
		heard: in.heard, closed: sync.OnceFunc(func() { close(conns) }),
	}
	return server.Serve(oneConn{conns: conns, address: in.raw.LocalAddr()})
}

// guarded makes Close wait for a handler, and keeps net/http from surviving a panic in it: a broken invariant must crash.
func (in *inbound) guarded(serve func() error) error {
	m := in.peer.transport
	m.serving.RLock()
	defer m.serving.RUnlock()
	if in.peer.ctx.Err() != nil {
		return ErrDown
	}
	defer func() {
		if r := recover(); r != nil {
			go panic(fmt.Sprintf("%v\n%s", r, debug.Stack()))
			select {}
		}
	}()
	return serve()
}

// A oneConn is a listener that gives one connection, and fails when that has closed.
type oneConn struct {
	conns   chan net.Conn
	address net.Addr
}

func (l oneConn) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l oneConn) Close() error   { return nil }
func (l oneConn) Addr() net.Addr { return l.address }
