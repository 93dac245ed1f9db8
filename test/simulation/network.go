package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"korvane.example/korvane/protocol"
)

// window is how many unread bytes a connection holds before its writer must wait.
const window = 256 << 10

// grain rounds the times of arrival, so that a reader finds several writes at once, as it would on a real link.
const grain = time.Millisecond

// A Line says how a process is connected. It counts for both directions.
type Line struct {
	// Delay is added to each packet's way, and then up to Jitter more.
	Delay, Jitter time.Duration
	// Rate is in bytes a second, and is shared by all its connections. Zero is no limit.
	Rate int
}

// SetLine changes the line between a node's processes, present and future, and other nodes. Its clients are next door.
func (w *World) SetLine(id protocol.NodeID, line Line) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lines[id] = line
}

// Backlog returns how long a node's line needs for what it has been given. A better line does not hurry that.
func (w *World) Backlog(id protocol.NodeID) (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.living {
		if p.seat == id {
			longest = max(longest, time.Until(p.lineFree[0]), time.Until(p.lineFree[1]))
		}
	}
	return longest
}

// Cut implements localnet.Simulator. As on a real link, what was sent meanwhile arrives if the connection outlasts the cut.
func (w *World) Cut(from, to protocol.NodeID, cut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cut[from][to] != cut {
		w.cut[from][to] = cut
		w.stir()
	}
}

// elsewhere is the host to which nodes move.
var elsewhere = netip.AddrFrom4([4]byte{127, 0, 0, 2})

// Move has other nodes reach whoever listens at an address only at another one, which it returns.
func (w *World) Move(address string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	at := netip.MustParseAddrPort(address)
	w.moved[at] = true
	return netip.AddrPortFrom(elsewhere, at.Port()).String()
}

// PauseClients holds up all that clients send and are sent, or lets it through again.
func (w *World) PauseClients(paused bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clients.paused = paused
	w.stir()
}

// reaches reports whether packets get from one process to another at present. It needs w.mu.
func (w *World) reaches(from, to *process) bool {
	if from.paused || to.paused || from.hidden[to] || to.hidden[from] {
		return false
	}
	return from.seat == to.seat || !w.cut[from.seat][to.seat]
}

// stir has everybody who waits for a link look again, at the next instant. It needs w.mu.
func (w *World) stir() {
	if w.stirring {
		return
	}
	w.stirring = true
	time.AfterFunc(time.Microsecond, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.stirring = false
		w.changed.Broadcast()
		for _, p := range w.living {
			for _, c := range p.conns {
				c.wakeReader()
			}
		}
	})
}

// arrival returns when so many bytes that are sent now will have come. It needs w.mu.
func (w *World) arrival(from, to *process, bytes int) time.Time {
	at := time.Now()
	if from.seat != to.seat && from.seat != outside && to.seat != outside {
		for i, p := range []*process{from, to} {
			line := w.lines[p.seat]
			if free := &p.lineFree[i]; line.Rate > 0 {
				*free = later(*free, at).Add(time.Duration(bytes) * time.Second / time.Duration(line.Rate))
				at = *free
			}
			at = at.Add(line.Delay + time.Duration(w.dice.Int64N(int64(line.Jitter)+1)))
		}
	}
	return at.Truncate(grain).Add(grain)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

type listener struct {
	owner   *process
	address netip.AddrPort
	waiting chan net.Conn
	closed  chan struct{}
}

// Listen implements host.Machine. Twins may listen on one address.
func (p *process) Listen(address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	w := p.world
	w.mu.Lock()
	defer w.mu.Unlock()
	l := &listener{owner: p, address: at, waiting: make(chan net.Conn, 256), closed: make(chan struct{})}
	if !p.dead && at.Port() != 0 {
		w.listeners[at] = append(w.listeners[at], l)
		p.listeners = append(p.listeners, l)
	}
	return l, nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.waiting:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.owner.world.mu.Lock()
	defer l.owner.world.mu.Unlock()
	l.unbind()
	select {
	case <-l.closed:
	default:
		close(l.closed)
	}
	return nil
}

// unbind needs w.mu.
func (l *listener) unbind() {
	w := l.owner.world
	w.listeners[l.address] = slices.DeleteFunc(w.listeners[l.address], func(other *listener) bool { return other == l })
}

// Dial implements localnet.Simulator, for a client whom no cut affects.
func (w *World) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return w.clients.Dial(ctx, address)
}

// Dial implements host.Machine. Like TCP, it asks again each second while there is no way there and back.
func (p *process) Dial(ctx context.Context, address string) (net.Conn, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	for {
		c, wait, err := p.connect(at)
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			if c != nil {
				c.Close()
			}
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
		if c != nil {
			return c, nil
		}
	}
}

// connect makes one attempt, and says how long that takes. With neither a connection nor an error, nobody has answered.
func (p *process) connect(at netip.AddrPort) (_ *conn, takes time.Duration, _ error) {
	w := p.world
	w.mu.Lock()
	defer w.mu.Unlock()
	if at.Addr() == elsewhere {
		at = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), at.Port())
	} else if to := w.listeners[at]; w.moved[at] && len(to) > 0 && to[0].owner.seat != p.seat {
		return nil, grain, syscall.EHOSTUNREACH
	}
	if p.dead || len(w.listeners[at]) == 0 {
		return nil, grain, syscall.ECONNREFUSED
	}
	reachable := slices.DeleteFunc(slices.Clone(w.listeners[at]), func(l *listener) bool {
		return !w.reaches(p, l.owner) || !w.reaches(l.owner, p) || len(l.waiting) == cap(l.waiting)
	})
	if len(reachable) == 0 {
		return nil, time.Second, nil
	}
	l := reachable[w.dice.IntN(len(reachable))]
	p.port = max(p.port+1, 1024)
	near, far := p.newConn(netip.AddrPortFrom(p.ip, p.port)), l.owner.newConn(at)
	near.peer, far.peer = far, near
	l.waiting <- far
	return near, time.Until(w.arrival(p, l.owner, 0)) + time.Until(w.arrival(l.owner, p, 0)), nil
}

// A segment is the bytes of one write, or else the end of the connection.
type segment struct {
	at   time.Time
	data []byte
	end  error
}

// A conn is one end of a TCP connection. All its fields need w.mu.
type conn struct {
	owner   *process
	address netip.AddrPort
	peer    *conn

	in             []segment
	unread         int
	closed, abrupt bool
	// resetAt is when writes begin to fail, once the peer has closed.
	resetAt                     time.Time
	readDeadline, writeDeadline time.Time
	// The reader waits for the timer, and whoever has news for it sets that.
	reading       bool
	alarm         *time.Timer
	writerWaiting bool
}

func (p *process) newConn(address netip.AddrPort) *conn {
	c := &conn{owner: p, address: address, alarm: time.NewTimer(time.Hour)}
	c.alarm.Stop()
	p.conns = append(p.conns, c)
	return c
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.address) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer.address) }

// wakeReader sets the alarm for the next moment at which a read could return.
func (c *conn) wakeReader() {
	if !c.reading {
		return
	}
	at := c.readDeadline
	if len(c.in) > 0 && c.owner.world.reaches(c.peer.owner, c.owner) && (at.IsZero() || c.in[0].at.Before(at)) {
		at = c.in[0].at
	}
	switch {
	case c.closed:
		c.alarm.Reset(0)
	case at.IsZero():
		c.alarm.Stop()
	default:
		c.alarm.Reset(time.Until(at))
	}
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(b []byte) (n int, _ error) {
	w := c.owner.world
	w.mu.Lock()
	defer w.mu.Unlock()
	for {
		if c.closed {
			return 0, c.failure("read", net.ErrClosed)
		}
		if passed(c.readDeadline) {
			return 0, c.failure("read", os.ErrDeadlineExceeded)
		}
		for len(c.in) > 0 && passed(c.in[0].at) && w.reaches(c.peer.owner, c.owner) && n < len(b) {
			s := &c.in[0]
			if s.end != nil && n == 0 {
				return 0, s.end
			} else if s.end != nil {
				break
			}
			copied := copy(b[n:], s.data)
			n += copied
			s.data = s.data[copied:]
			if len(s.data) == 0 {
				c.in[0] = segment{}
				c.in = c.in[1:]
			}
		}
		if n > 0 || len(b) == 0 {
			c.unread -= n
			c.peer.wakeWriter()
			return n, nil
		}
		c.reading = true
		c.wakeReader()
		w.mu.Unlock()
		<-c.alarm.C
		w.mu.Lock()
		c.reading = false
	}
}

func (c *conn) wakeWriter() {
	if c.writerWaiting {
		c.owner.world.changed.Broadcast()
	}
}

func (c *conn) Write(b []byte) (n int, _ error) {
	w := c.owner.world
	w.mu.Lock()
	defer w.mu.Unlock()
	for n < len(b) {
		switch {
		case c.closed:
			return n, c.failure("write", net.ErrClosed)
		case passed(c.writeDeadline):
			return n, c.failure("write", os.ErrDeadlineExceeded)
		case passed(c.resetAt) && w.reaches(c.peer.owner, c.owner):
			return n, c.failure("write", syscall.EPIPE)
		case c.peer.unread >= window && Exact: // TLS and HTTP/2 write under a mutex.
			c.awaitRoom()
		default:
			data := slices.Clone(b[n:min(len(b), n+window/4)])
			w.note(c, data)
			c.send(segment{at: w.arrival(c.owner, c.peer.owner, len(data)), data: data})
			n += len(data)
		}
	}
	return n, nil
}

func (c *conn) awaitRoom() {
	w := c.owner.world
	for _, at := range []time.Time{c.writeDeadline, c.resetAt} {
		if at.After(time.Now()) {
			defer time.AfterFunc(time.Until(at), w.changed.Broadcast).Stop()
		}
	}
	c.writerWaiting = true
	w.changed.Wait()
	c.writerWaiting = false
}

func (c *conn) send(s segment) {
	to := c.peer
	if to.closed {
		return
	}
	to.in = append(to.in, s)
	to.unread += len(s.data)
	if len(to.in) == 1 {
		to.wakeReader()
	}
}

// SetLinger makes Close drop what has not arrived.
func (c *conn) SetLinger(int) error {
	c.owner.world.mu.Lock()
	defer c.owner.world.mu.Unlock()
	c.abrupt = true
	return nil
}

func (c *conn) Close() error {
	c.owner.world.mu.Lock()
	defer c.owner.world.mu.Unlock()
	c.close(0)
	return nil
}

// close needs w.mu. The peer hears of it after the silence.
func (c *conn) close(silence time.Duration) {
	if c.closed {
		return
	}
	w, peer := c.owner.world, c.peer
	c.closed = true
	c.in = nil
	c.owner.conns = slices.DeleteFunc(c.owner.conns, func(other *conn) bool { return other == c })
	end := segment{at: w.arrival(c.owner, peer.owner, 0).Add(silence), end: io.EOF}
	if c.abrupt {
		end.end = peer.failure("read", syscall.ECONNRESET)
		if lost := slices.IndexFunc(peer.in, func(s segment) bool { return !passed(s.at) }); lost >= 0 {
			peer.in = peer.in[:lost]
		}
	}
	peer.resetAt = end.at
	c.send(end)
	for _, side := range []*conn{c, peer} {
		side.wakeReader()
		side.wakeWriter()
	}
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // It cannot fail.
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.owner.world.mu.Lock()
	defer c.owner.world.mu.Unlock()
	c.readDeadline = t
	c.wakeReader()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.owner.world.mu.Lock()
	defer c.owner.world.mu.Unlock()
	c.writeDeadline = t
	c.wakeWriter()
	return nil
}

// note adds a write to the trace. It needs w.mu.
func (w *World) note(c *conn, data []byte) {
	var head [12]byte
	binary.BigEndian.PutUint64(head[:], uint64(time.Now().UnixNano()))
	binary.BigEndian.PutUint16(head[8:], c.address.Port())
	binary.BigEndian.PutUint16(head[10:], c.peer.address.Port())
	w.trace.Write(head[:])
	w.trace.Write(data)
	w.writes++
	if w.Packets != nil {
		fmt.Fprintf(w.Packets, "%s %s %s > %s %s, %d bytes, %08x\n", time.Now().Format("15:04:05.000000"),
			c.owner.name, c.address, c.peer.owner.name, c.peer.address, len(data), crc32.ChecksumIEEE(data))
	}
}

// Trace names every byte that has been sent so far, and its instant.
func (w *World) Trace() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return fmt.Sprintf("%d writes, %.12x", w.writes, w.trace.Sum(nil))
}
