package transport

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// An overloaded peer is slow to greet, and slow in the handshake. Dialling it
// harder meanwhile is what keeps it overloaded.
func TestASlowPeerIsNotFlooded(t *testing.T) {
	for name, greets := range map[string]bool{"silent": false, "slow to shake hands": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			slow, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer slow.Close()
			var knocks, handshakes atomic.Int64
			go func() {
				for {
					c, err := slow.Accept()
					if err != nil {
						return
					}
					defer c.Close()
					if knocks.Add(1); greets {
						go func() {
							c.Write(greeting[:])
							if _, err := io.ReadFull(c, make([]byte, 1)); err == nil {
								handshakes.Add(1)
							}
						}()
					}
				}
			}()
			m, err := New(Config{
				Peers: []Peer{{Key: publicOf(0)}, {Key: publicOf(1), Address: slow.Addr().String()}}, Key: keyOf(0), Listen: "127.0.0.1:0",
			})
			if err != nil {
				t.Fatal(err)
			}
			start := time.Now()
			if err := m.Start(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Second)
			m.Close()
			// A slow host can only make these fewer.
			seconds := time.Since(start).Seconds()
			if got := float64(knocks.Load()) / float64(lanes); got > 3+2*seconds {
				t.Errorf("%v knocks on each lane in %.1f s", got, seconds)
			}
			if got := float64(handshakes.Load()) / float64(lanes); got > 1+seconds/2 {
				t.Errorf("%v handshakes on each lane in %.1f s", got, seconds)
			}
		})
	}
}

func publicOf(i int) [32]byte { return [32]byte(keyOf(i)[32:]) }
