package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/overhead"
	"korvane.example/korvane/internal/base/tlspin"
)

const (
	// maxHandshakes is the most connections that may be waiting to prove who they are.
	maxHandshakes = 512
	// maxHandshakeBytes is the most that an unauthenticated client can make us read.
	maxHandshakeBytes = 16 << 10
	// admitTimeout is how long a stranger has to show a peer's key, which takes two round trips.
	// A peer then has as long again to take the connection into use.
	admitTimeout = knockTimeout + handshakeTimeout
	// maxProcesses is how many processes on one key are heard at once. With only
	// one, twins would throw each other out for ever.
	maxProcesses = 2
	// echoEvery is the least time between echoes.
	echoEvery = tick / 2
)

var echo = []byte{0}

func (m *Transport) accept() {
	for m.ctx.Err() == nil {
		raw, err := m.listener.Accept()
		if err != nil {
			if m.ctx.Err() == nil && m.unauthenticated.allow() {
				m.log.Error("cannot accept peers", "err", err)
			}
			idle.For(m.ctx, tick) // Most likely we are out of file descriptors for now.
			continue
		}
		open, evict := context.WithCancel(m.ctx)
		context.AfterFunc(open, func() { raw.Close() })
		place := &eviction.Place{Evict: evict}
		m.handshakePool.Join(place, overhead.Address(raw), 1)
		m.goroutines.Go(func() {
			defer evict()
			in := m.admit(open, raw)
			m.handshakePool.Leave(place)
			if in != nil && in.attach() {
				defer in.detach()
				if m.config.Probe != nil && in.Lane == Urgent && in.peer.worker == 0 {
					m.goroutines.Go(in.probe)
				}
				defer context.AfterFunc(in.peer.ctx, func() { raw.Close() })()
				if err := in.read(); errors.Is(err, errMalformed) && in.peer.room.complaints.allow() {
					in.peer.log.Warn("closing the peer's connection", "err", err)
				}
			}
		})
	}
}

// admit returns nil unless a peer has dialled us and has taken the connection into use.
func (m *Transport) admit(ctx context.Context, raw net.Conn) *inbound {
	raw.SetDeadline(time.Now().Add(admitTimeout))
	if _, err := raw.Write(greeting[:]); err != nil {
		return nil
	}
	first := make([]byte, 1)
	if _, err := io.ReadFull(raw, first); err != nil || m.turnstile.Wait(ctx, overhead.Address(raw)) != nil {
		return nil
	}
	if first[0] == enquiry {
		m.answerEnquiry(raw)
		return nil
	}
	socket := &buffered{Conn: raw, r: io.LimitReader(io.MultiReader(bytes.NewReader(first), raw), maxHandshakeBytes)}
	in := &inbound{raw: raw, socket: &corked{Conn: socket}, evicted: make(chan struct{})}
	var owed time.Duration
	in.secure = overhead.Server(in.socket, m.tls, func(cost time.Duration) error {
		if in.peer != nil {
			return in.peer.afford(ctx, in.Lane, cost)
		}
		owed += cost
		for ; owed >= overhead.Turn; owed -= overhead.Turn {
			if err := m.turnstile.Wait(ctx, overhead.Address(raw)); err != nil {
				return err
			}
		}
		return nil
	})
	if err := in.secure.Handshake(); err != nil {
		if errors.Is(err, tlspin.ErrWrongKey) && m.unauthenticated.allow() {
			m.log.Warn("refused an unauthenticated client", "address", raw.RemoteAddr(), "err", err)
		}
		return nil
	}
	raw.SetDeadline(time.Now().Add(admitTimeout))
	key, _ := tlspin.PeerKey(in.secure.ConnectionState())
	socket.r = raw
	if binary.Read(in.secure, binary.BigEndian, &in.hello) != nil || in.Lane >= lanes {
		return nil
	}
	in.peer = m.caller(key, int(in.Worker))
	if in.peer == nil || in.knownOutdated() { // Our dialer says why.
		return nil
	}
	in.socket.heard = in.peer.count
	socket.r = bufio.NewReaderSize(raw, max(socketBuffer/int(max(in.peer.room.links.Load(), 1)), recordSize))
	if _, err := in.secure.Write(m.config.Genesis[:]); err != nil {
		return nil
	}
	if in.Genesis != m.config.Genesis {
		if in.peer.room.complaints.allow() {
			in.peer.log.Error("refused a peer", "err", errGenesis)
		}
		return nil
	}
	if _, err := io.ReadFull(in.secure, make([]byte, headerSize)); err != nil { // The first heartbeat.
		return nil
	}
	raw.SetDeadline(time.Time{})
	return in
}

// An inbound is a connection that a peer dialled.
type inbound struct {
	hello
	peer   *peer
	raw    net.Conn
	socket *corked
	secure *overhead.TLS

	silence  atomic.Int32  // Ticks since anything came.
	handling atomic.Bool   // Whether the reader is away in a handler.
	echoing  atomic.Bool   // Whether an echo is being sent on the reader's behalf.
	evicted  chan struct{} // Closed once the connection is out of use.
	echoed   time.Time     // The reader's own last echo.
}

// attach makes in the connection of its process, unless that has a newer one.
func (in *inbound) attach() bool {
	p := in.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	others := p.in[in.Lane]
	if i := slices.IndexFunc(others, func(o *inbound) bool { return o.Process == in.Process }); i >= 0 {
		if others[i].Dial > in.Dial {
			return false
		}
		others[i].evict()
	} else if len(others) == maxProcesses {
		others[0].evict()
	}
	p.in[in.Lane] = append(p.in[in.Lane], in)
	in.heard()
	p.connected.Store(len(p.in[Urgent]) > 0)
	if p.out[in.Lane].current.Load() == nil {
		signal(p.out[in.Lane].hurry)
	}
	return true
}

func (in *inbound) detach() {
	in.peer.mu.Lock()
	defer in.peer.mu.Unlock()
	if in.current() {
		in.evict()
		in.peer.connected.Store(len(in.peer.in[Urgent]) > 0)
	}
}

func (in *inbound) current() bool {
	select {
	case <-in.evicted:
		return false
	default:
		return true
	}
}

// evict needs peer.mu.
func (in *inbound) evict() {
	close(in.evicted)
	in.raw.Close()
	list := &in.peer.in[in.Lane]
	*list = slices.DeleteFunc(*list, func(o *inbound) bool { return o == in })
}

func (in *inbound) read() error {
	if in.Lane == Bulk {
		limitUnsent(in.raw)
		return in.serveStreams()
	}
	r := bufio.NewReaderSize(in, recordSize)
	for {
		header, err := r.Peek(headerSize)
		if err == nil {
			err = in.receive(bodyLength(header), func() error { return in.handleFrame(r) })
		}
		if err != nil {
			return err
		}
	}
}

func (in *inbound) handleFrame(r *bufio.Reader) error {
	f, err := readFrame(r)
	switch {
	case err != nil:
	case f.kind == kindMessage:
		in.deliver(f.topic, f.body)
	default:
		in.peer.metered(in.peer.budgets.messages[Urgent], len(f.body), func() { in.peer.onHeartbeat(f.body) })
	}
	return err
}

func (in *inbound) deliver(topic Topic, msg []byte) {
	p := in.peer
	in.handling.Store(true)
	defer in.handling.Store(false)
	select {
	case p.delivery[in.Lane] <- struct{}{}:
		defer func() { <-p.delivery[in.Lane] }()
	case <-in.evicted:
		return // Otherwise a peer could pile up readers behind a slow handler by dialling again.
	}
	p.metered(p.budgets.messages[in.Lane], len(msg), func() {
		p.delivering.Add(1)
		defer p.delivering.Add(-1)
		h := p.transport.handlers[topic]
		heard := p.ctx.Err() == nil && (p.Only == 0 || topic == p.Only) // A link ends a moment before its connections.
		if h != nil && heard && in.current() {                          // Its successor may have delivered later messages.
			h(p.index, msg)
			if late := p.transport.late; late != nil && p.ctx.Err() != nil {
				late(p.index, p.Key)
			}
		}
	})
}

// Read echoes whenever bytes arrive, and not only for heartbeats, because a
// heartbeat may be stuck behind a long frame on a slow link.
func (in *inbound) Read(b []byte) (int, error) {
	n, err := in.secure.Read(b)
	if err != nil {
		return n, err
	}
	in.heard()
	in.peer.charge(Urgent, recordCharge)
	if time.Since(in.echoed) >= echoEvery {
		in.echoed = time.Now()
		_, err = in.secure.Write(echo)
	}
	return n, err
}

func (in *inbound) heard() {
	in.silence.Store(0)
	in.peer.silence.Store(0)
}

func (in *inbound) tick() {
	if in.Lane == Bulk || !in.handling.Load() { // HTTP/2 goes on reading while a handler runs.
		if in.silence.Add(1) >= abandonTicks+heartbeatTicks[in.Lane]*int32(idle.RestPeriod/tick) { // The peer may be at rest.
			in.raw.Close()
		}
		return
	}
	// It is we who are slow. The peer must not be blamed, nor dial again.
	in.heard()
	if in.echoing.CompareAndSwap(false, true) {
		in.peer.transport.goroutines.Go(func() {
			_, _ = in.secure.Write(echo) // The reader will meet any error.
			in.echoing.Store(false)
		})
	}
}
