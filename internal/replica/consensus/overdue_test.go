package consensus

import (
	"testing"
	"testing/synctest"
	"time"
)

// The silent node's links stay up, and nobody takes it for slow, as when it has just begun to stutter.
func TestAProposerThatOwesVotesIsNotWaitedForUntilItIsHeardAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.delay = 15 * time.Millisecond
		c.startAll().longestBlock()
		c.setDrop(func(from, to *node, _ []byte) bool { return from.index == 0 || to.index == 0 })
		c.nodes[1].order(1, 100)
		if longest := c.longestBlock(); longest >= 6*c.delay {
			t.Errorf("a block took %v on the fake clock, which is more than five delays", longest)
		}

		c.heal()
		c.converge()
		if longest := c.longestBlock(); longest >= 4*c.delay {
			t.Errorf("once the node was back, a block took %v on the fake clock, so a round was lost", longest)
		}
	})
}

func TestArrivalsAreNeverEarlierThanTheyWere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a arrivals
		came := map[uint64]time.Time{}
		for _, top := range []uint64{0, 500, 501, 503, 560, 1000, 990, 991, 0, 1} {
			time.Sleep(time.Second)
			if top < a.last {
				clear(came)
			}
			a.reach(top)
			for height := uint64(1); height <= top; height++ {
				if came[height].IsZero() {
					came[height] = time.Now()
				}
				at := a.of(height)
				if at == nil || at.Before(came[height]) || height+timedBlocks > top && !at.Equal(came[height]) {
					t.Fatalf("at height %d, block %d came at %v, and not at %v", top, height, came[height], at)
				}
			}
			if at := a.of(top + 1); at != nil {
				t.Fatalf("at height %d, the next block came at %v", top, at)
			}
		}
	})
}
