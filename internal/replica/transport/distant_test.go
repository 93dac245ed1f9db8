//go:build long

package transport

import (
	"net"
	"testing"
	"time"
)

// distantRelay returns an address from which connections reach target over a long round trip.
func distantRelay(t *testing.T, target string, roundTrip time.Duration) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go carryLate(near, far, roundTrip)
			go carryLate(far, near, roundTrip)
		}
	}()
	return l.Addr().String()
}

// linkedOver starts two nodes that are a long round trip apart, waits for their links, and returns the first.
func linkedOver(t *testing.T, roundTrip time.Duration) *node {
	p := newPair(t)
	config := func(self int) Config {
		c := p.config(self)
		other := &c.Peers[1-self]
		other.Address = distantRelay(t, other.Address, roundTrip)
		return c
	}
	a, b := p.start(config(0)), p.start(config(1))
	eventually(t, "the links are up", func() bool { return a.reaches(1) && b.Alive(0) })
	return a
}

func TestAVeryDistantPeerIsLinked(t *testing.T) {
	t.Parallel()
	linkedOver(t, 4*time.Second)
}

func TestADistantPeerIsLinkedAndAnswersCalls(t *testing.T) {
	t.Parallel()
	const roundTrip = 2800 * time.Millisecond
	a := linkedOver(t, roundTrip)
	if _, err := a.Call(t.Context(), 1, topicInbox, nil); err != nil {
		t.Errorf("a call over a round trip of %v: %v", roundTrip, err)
	}
	// TestCallsFailOnceThePeerNoLongerHearsUs shows what follows from that.
	if distance := time.Duration(a.peer(1).out[Bulk].current.Load().distance) * tick; distance < roundTrip {
		t.Errorf("the handshake measured a round trip of %v", distance)
	}
}
