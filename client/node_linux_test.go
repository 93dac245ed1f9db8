package client

import (
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvane.example/korvane/protocol"
)

// A host that loses power during a handshake closes nothing. The client has nothing more to send, and
// may not dial again while it waits, so it must ask whether the connection still exists or it will not
// see the node come back.
func TestHandshakeWithAHostThatRestartedIsGivenUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	defer listener.Close()
	g := w.Network().Genesis
	g.Authorities = slices.Clone(g.Authorities)
	g.Authorities[0].APIAddress = listener.Addr().String()
	network, err := protocol.NewNetwork(g)
	w.must(err)

	transport := newNode(network, 0, dialTCP).transport
	conn, err := transport.DialContext(t.Context(), "tcp", listener.Addr().String())
	w.must(err)
	defer conn.Close()
	peer, err := listener.Accept()
	w.must(err)

	// The peer forgets the connection, and a filter keeps its reset from arriving.
	socket, err := conn.(*net.TCPConn).SyscallConn()
	w.must(err)
	var refused error
	w.must(socket.Control(func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		if refused = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); refused != nil {
			return
		}
		w.must(peer.(*net.TCPConn).SetLinger(0))
		w.must(peer.Close())
		time.Sleep(100 * time.Millisecond)
		w.must(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	if errors.Is(refused, unix.EPERM) && os.Getenv("CI") == "" {
		t.Skip("this kernel lets only root filter a TCP socket")
	}
	w.must(refused)

	w.must(conn.SetReadDeadline(time.Now().Add(transport.TLSHandshakeTimeout)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("a handshake would have waited out its whole limit: %v", err)
	}
}
