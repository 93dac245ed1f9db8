package localnet

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

func openFiles(t *testing.T) int {
	files, err := os.ReadDir("/proc/self/fd")
	must(t, err)
	return len(files)
}

// Each of the 178 relays holds a listener, and both ends of two connections and of two attempts.
func TestRelaysHoldFewSocketsWhilePeersAreSilent(t *testing.T) {
	const limit = 178*9 + 100
	before := openFiles(t)
	c := running(t, Options{Relays: true})
	hears(t, c, 0, "0123456789abcde")
	must(t, c.Partition(0, 7, 8))
	for _, id := range []protocol.NodeID{1, 2, 3, 11, 12} {
		must(t, c.Pause(id))
	}
	peak := 0
	// The nodes have most attempts open after five seconds. A slow machine can only make them fewer.
	for range 70 {
		time.Sleep(100 * time.Millisecond)
		peak = max(peak, openFiles(t)-before)
	}
	t.Logf("the relays held at most %d sockets", peak)
	if peak > limit {
		t.Errorf("that is more than %d", limit)
	}
	c.Heal()
	for _, id := range All() {
		must(t, c.Resume(id))
	}
	hears(t, c, 0, "0123456789abcde")
}

func TestARelayClosesAConnectionWhoseEndsBothDiedDuringACut(t *testing.T) {
	c, err := Create(t.TempDir(), smallGenesis(), Options{Relays: true})
	must(t, err)
	defer c.Close()
	r := c.relays[0][1][0]
	target, err := net.Listen("tcp", r.target())
	must(t, err)
	defer target.Close()
	before := openFiles(t)

	near, err := net.Dial("tcp", r.listener.Addr().String())
	must(t, err)
	far, err := target.Accept()
	must(t, err)
	r.cut()
	for _, end := range []net.Conn{near, far} {
		_, err = io.WriteString(end, "last words")
		must(t, err)
		must(t, end.(*net.TCPConn).SetLinger(0))
		must(t, end.Close())
	}
	r.heal()
	eventually(t, "the relay has closed its two sockets", func() bool { return openFiles(t) <= before })
}
