package consensus

import (
	"os"
	"sync/atomic"
	"testing"
	"time"
)

func TestRefetch(t *testing.T) {
	c := newCluster(t, 4).startAll()
	c.nodes[0].order(20, 200_000)
	c.converge()
	loseFirstSegment := func(n *node) *Log {
		path := n.log.Load().store.path(1)
		n.stop()
		c.check(os.Remove(path))
		return n.open()
	}
	l := loseFirstSegment(c.nodes[3])
	if l.Status().Base == 1 {
		t.Fatal("no blocks were lost")
	}
	top := c.nodes[0].log.Load().Height()
	c.eventually("the first blocks are back", func() bool {
		l.Refetch()
		return l.Status().Base == 1 && l.Height() >= top
	})

	// When only as many as could be Byzantine claim to have more, nothing is thrown away.
	c.nodes[1].stop()
	c.nodes[3].stop()
	l = loseFirstSegment(c.nodes[2])
	// However slow the host, the one peer must have had its say.
	var claims atomic.Int64
	c.setDrop(func(from, to *node, msg []byte) bool {
		if from == c.nodes[0] && to == c.nodes[2] && msg[0] == kindStatus {
			claims.Add(1)
		}
		return false
	})
	for turn := 0; turn < 50 || claims.Load() < 5; turn++ {
		if l.Refetch(); l.Status().Base == 1 {
			t.Fatal("a log was emptied on one peer's word")
		}
		time.Sleep(10 * time.Millisecond)
	}
}
