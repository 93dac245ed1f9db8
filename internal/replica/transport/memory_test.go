package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/grpc/test/bufconn"

	"korvane.example/korvane/internal/base/host"
)

// newPairInMemory returns a pair for a test on a fake clock. No time passes there while the test's host is busy,
// so a link falls silent only if the test or the transport has made it so.
func newPairInMemory(t testing.TB) *pair { return newPairOn(t, host.Host{Simulated: new(memory)}) }

// memory is a machine whose connections are buffers. The transport asks it for nothing else.
type memory struct {
	host.Machine
	mu        sync.Mutex
	listeners []memoryListener // Each one's port is its place here, counted from 1.
}

func (m *memory) Listen(string) (net.Listener, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := memoryListener{Listener: bufconn.Listen(1 << 20), port: len(m.listeners) + 1}
	m.listeners = append(m.listeners, l)
	return l, nil
}

func (m *memory) Dial(ctx context.Context, address string) (net.Conn, error) {
	m.mu.Lock()
	listeners := m.listeners
	m.mu.Unlock()
	for _, l := range listeners {
		if l.Addr().String() == address {
			return l.DialContext(ctx)
		}
	}
	return nil, fmt.Errorf("dial %q: %w", address, syscall.ECONNREFUSED)
}

type memoryListener struct {
	*bufconn.Listener
	port int
}

func (l memoryListener) Addr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: l.port}
}

func (l memoryListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return addressed{Conn: c}, err
}
