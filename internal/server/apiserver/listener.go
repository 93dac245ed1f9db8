package apiserver

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/base/overhead"
)

// So many connections are kept of those that have shown a good auth token, and of those that have not.
const (
	maxMemberConnections          = 8192
	maxUnauthenticatedConnections = 2048
)

// usualConnections is more than a member needs, since each carries a thousand calls at once.
const usualConnections = 4

// A listener always accepts. It makes room by closing an old connection of the member, or the
// unauthenticated client's address, that has the most.
type listener struct {
	net.Listener
	members, unauthenticated *eviction.Pool
}

func newListener(l net.Listener) listener {
	return listener{Listener: l, members: eviction.NewPool(maxMemberConnections), unauthenticated: eviction.NewPool(maxUnauthenticatedConnections)}
}

// Limit keeps a port with no auth tokens to so many connections, in the same way. A limit that stopped
// accepting instead would let one unauthenticated client's idle connections keep everybody out.
func Limit(l net.Listener, connections int) net.Listener {
	return listener{Listener: l, members: eviction.NewPool(0), unauthenticated: eviction.NewPool(connections)}
}

// A connection knows its place with the listener.
type connection struct {
	net.Conn
	listener                    listener
	address                     string
	asMember, asUnauthenticated eviction.Place
	known                       sync.Once
	// usual says that it is one of a member's first few, or a sibling's. It is set once it is known.
	usual bool
	// open ends when the connection is closed or evicted.
	open context.Context
	end  context.CancelFunc
	// credit is the overhead, in nanoseconds, that its members' calls have earned and it has not spent.
	credit atomic.Int64
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: raw, listener: l, address: overhead.Address(raw)}
	c.open, c.end = context.WithCancel(context.Background())
	c.asMember.Evict = func() {
		c.end()
		go raw.Close()
	}
	c.asUnauthenticated.Evict = c.asMember.Evict
	l.unauthenticated.Join(&c.asUnauthenticated, c.address, 1)
	return c, nil
}

// belongsTo counts the connection as that of the first member to use it. It is called for each call with a good auth token.
func (c *connection) belongsTo(member string) {
	if c.credit.Load() < int64(maxCallCredit) {
		c.credit.Add(int64(callCredit))
	}
	c.known.Do(func() {
		c.listener.unauthenticated.Leave(&c.asUnauthenticated)
		c.usual = c.listener.members.Join(&c.asMember, member, 1) <= usualConnections
	})
}

// belongsToSibling takes the connection out of every count. The council process passes all members' calls on to a
// worker over it, so no one of them must be able to have it closed.
func (c *connection) belongsToSibling() {
	c.known.Do(func() {
		c.listener.unauthenticated.Leave(&c.asUnauthenticated)
		c.usual = true
	})
}

func (c *connection) Close() error {
	c.end()
	c.known.Do(func() {}) // A call that is still running must not find it a new place.
	c.listener.unauthenticated.Leave(&c.asUnauthenticated)
	c.listener.members.Leave(&c.asMember)
	return c.Conn.Close()
}
