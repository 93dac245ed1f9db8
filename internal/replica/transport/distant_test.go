//go:build long

package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/test/knownbug"
)

// A slowPath is the way between two nodes, whose round trip a test can change.
type slowPath struct{ roundTrip atomic.Int64 }

func newSlowPath(roundTrip time.Duration) *slowPath {
	path := new(slowPath)
	path.roundTrip.Store(int64(roundTrip))
	return path
}

// distantRelay returns an address from which connections reach target over a long round trip.
func distantRelay(t *testing.T, target string, path *slowPath) string {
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
			go carryLate(near, far, path)
			go carryLate(far, near, path)
		}
	}()
	return l.Addr().String()
}

func carryLate(to, from net.Conn, path *slowPath) {
	type parcel struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan parcel, 1024)
	go func() {
		defer to.Close()
		for p := range underWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(underWay)
	for {
		b := make([]byte, 4<<10)
		n, err := from.Read(b)
		underWay <- parcel{data: b[:n], due: time.Now().Add(time.Duration(path.roundTrip.Load()) / 2)}
		if err != nil {
			return
		}
	}
}

// linkedOver starts two nodes that are a long round trip apart, waits for their links, and returns the first.
func linkedOver(t *testing.T, path *slowPath) *node {
	p := newPair(t)
	config := func(self int) Config {
		c := p.config(self)
		other := &c.Peers[1-self]
		other.Address = distantRelay(t, other.Address, path)
		return c
	}
	a, b := p.start(config(0)), p.start(config(1))
	eventually(t, "the links are up", func() bool { return a.reaches(1) && b.Alive(0) })
	return a
}

func TestAPeerIsLinkedHoweverDistant(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "peers-longest-round-trip", `gave up waiting until the links are up`, func(t *testing.T) { linkedOver(t, newSlowPath(4*time.Second)) })
}

func TestADistantPeerIsLinkedAndAnswersCalls(t *testing.T) {
	t.Parallel()
	const roundTrip = 2800 * time.Millisecond
	a := linkedOver(t, newSlowPath(roundTrip))
	if _, err := a.Call(t.Context(), 1, topicInbox, nil); err != nil {
		t.Errorf("a call over a round trip of %v: %v", roundTrip, err)
	}
	waitsForAHeartbeat(t, a, roundTrip)
}

func TestCallsGoOnWhenTheRoundTripHasGrown(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "peers-growing-round-trip", `calls fail while the answer to a heartbeat is on its way`, func(t *testing.T) {
		const roundTrip = 2800 * time.Millisecond
		path := newSlowPath(0)
		a := linkedOver(t, path)
		path.roundTrip.Store(int64(roundTrip))
		time.Sleep(2 * roundTrip) // A heartbeat has been answered over the longer way.
		waitsForAHeartbeat(t, a, roundTrip)
	})
}

// waitsForAHeartbeat checks that a node makes calls while a heartbeat's answer may still come, and not after that.
func waitsForAHeartbeat(t *testing.T, a *node, roundTrip time.Duration) {
	// A healthy bulk lane is silent until a heartbeat is due, and then until that is answered.
	distant := a.peer(1)
	distant.mu.Lock() // No tick passes meanwhile.
	defer distant.mu.Unlock()
	distant.out[Bulk].current.Load().silence.Store(heartbeatTicks[Bulk] + int32(roundTrip/tick))
	if !distant.callable() {
		t.Error("calls fail while the answer to a heartbeat is on its way")
	}
	distant.out[Bulk].current.Load().silence.Store(abandonTicks - 1)
	if distant.callable() {
		t.Error("calls are made though the heartbeat was never answered")
	}
}
