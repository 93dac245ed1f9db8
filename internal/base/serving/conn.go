package serving

import (
	"context"
	"net"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/base/overhead"
)

const (
	// usualConnections is more than a caller needs, since each carries a thousand calls at once.
	usualConnections = 4
	// stuckAfter is how long a write may take before its connection is stuck.
	stuckAfter = 50 * time.Millisecond
)

// A Conn is a connection that knows its place at its port.
type Conn struct {
	net.Conn
	// Address names the party at the other end.
	Address string
	// Open ends when the connection is closed or evicted.
	Open context.Context

	port       *Port
	end        context.CancelFunc
	place      eviction.Place
	stuckPlace eviction.Place
	sticking   *time.Timer

	mu      sync.Mutex
	room    *pools // nil once it is closed or exempt
	known   bool
	usual   bool // It is one of a known caller's first few, or exempt.
	writing time.Time
	wrote   time.Time
	stuck   bool
	// running is the overhead of the calls whose handlers have not returned, and returned is that of those which have during
	// this write. Package net/http keeps a call past its handler, until its last frame is written, and does not say when that is.
	// So peak is the most that both have come to since the connection last had nothing to write.
	running, returned, peak int
	// evicted is all that is held by the calls that were evicted, and whose handlers have not returned.
	evicted int
}

// Admit counts a connection as a stranger's.
func (p *Port) Admit(raw net.Conn) *Conn {
	c := &Conn{Conn: raw, Address: overhead.Address(raw), port: p, room: &p.strangers}
	c.Open, c.end = context.WithCancel(context.Background())
	c.place.Evict = func() {
		c.end()
		go c.Close()
	}
	c.stuckPlace.Evict = c.place.Evict
	c.sticking = time.AfterFunc(stuckAfter, c.stick)
	p.strangers.connections.Join(&c.place, c.Address, 1)
	return c
}

// BelongsTo counts the connection as that of the first known caller to use it.
func (c *Conn) BelongsTo(caller string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known {
		return
	}
	c.leave()
	c.room = &c.port.known
	c.usual = c.room.connections.Join(&c.place, caller, 1) <= usualConnections
	c.weigh()
}

// Exempt takes the connection out of every count. It is for one that carries the calls of many, so that none of them can have it closed.
func (c *Conn) Exempt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leave()
	c.usual = true
}

// leave needs c.mu. A call that is still running finds the connection no new place.
func (c *Conn) leave() {
	if c.room != nil {
		c.room.connections.Leave(&c.place)
		c.room.stuck.Leave(&c.stuckPlace)
	}
	c.room = nil
	c.known = true
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.end()
	c.mu.Lock()
	c.leave()
	c.mu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets an HTTP/1 client that is still writing read its refusal.
func (c *Conn) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (int, error) {
	c.change(func() {
		c.writing = time.Now()
		if c.writing.Sub(c.wrote) >= stuckAfter {
			c.peak = c.running
		}
	})
	c.sticking.Reset(stuckAfter)
	n, err := c.Conn.Write(b)
	c.sticking.Stop()
	c.change(func() {
		if c.stuck && c.room != nil {
			c.room.stuck.Leave(&c.stuckPlace)
		}
		c.stuck = false
		c.returned = 0
		c.writing = time.Time{}
		c.wrote = time.Now()
	})
	return n, err
}

func (c *Conn) stick() {
	c.change(func() { c.stuck = !c.writing.IsZero() && time.Since(c.writing) >= stuckAfter })
}

func (c *Conn) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	c.peak = max(c.peak, c.running+c.returned)
	c.weigh()
}

// weigh counts what only closing the connection would free. It needs c.mu.
func (c *Conn) weigh() {
	if c.stuck && c.room != nil && c.Open.Err() == nil {
		c.room.stuck.Join(&c.stuckPlace, c.RemoteAddr().String(), 1+c.peak-c.running+c.evicted)
	}
}
