package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

// A node that is paused or flooded accepts connections and says nothing. If each call dialled its own,
// the member would run out of files, and the node would wake to thousands of handshakes.
func TestCallsShareConnectionsToANodeThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var accepted atomic.Int64
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			accepted.Add(1)
		}
	}()
	g := newWorld(t).Network().Genesis
	g.Authorities = append([]protocol.NodeInfo{}, g.Authorities...)
	g.Authorities[0].APIAddress = listener.Addr().String()
	network, err := protocol.NewNetwork(g)
	if err != nil {
		t.Fatal(err)
	}

	c := New(network)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	var calls sync.WaitGroup
	for range 200 {
		calls.Go(func() { c.UnconfirmedInfo(ctx, 0) })
	}
	calls.Wait()
	if got := accepted.Load(); got > 10 {
		t.Errorf("200 calls opened %d connections", got)
	}
}
