package consensus

import "testing"

func TestALogTakesNoMoreBlocksWhileItsReaderIsStuck(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.maxBacklog = 2 * segmentSize
	c.startAll()
	n := c.nodes[3]
	l := n.log.Load()
	n.order(6, MaxEntry)
	c.converge()
	l.Applied(1)
	c.eventually("the node stop voting", func() bool { return !l.Status().Voting })
	height := l.Height()
	c.nodes[0].order(2*nearBlocks, 100)
	if l.Height() != height {
		t.Errorf("the log went from %d to %d, and its reader is still at 1", height, l.Height())
	}
	c.wantStored(l, 1, height)

	l.Applied(height)
	c.nodes[0].stop()
	n.order(1, 100)
	c.converge()
}
