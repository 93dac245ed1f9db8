package consensus

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// longestBlock orders an entry at each height of one turn of the group, and returns the longest that one took at the last node.
func (c *cluster) longestBlock() (longest time.Duration) {
	last := c.nodes[len(c.nodes)-1].log.Load()
	for range c.nodes {
		time.Sleep(2 * time.Second)
		entry, began, height := c.entry(100), time.Now(), last.Height()
		for _, n := range c.nodes {
			c.check(n.log.Load().Submit(entry, false))
		}
		c.eventually("a block", func() bool { return last.Height() > height && c.timesOrdered(entry) > 0 })
		longest = max(longest, time.Since(began))
	}
	return longest
}

func TestASlowProposersTurnCostsOneDelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.delay = 15 * time.Millisecond
		c.slow = func(_, node int) bool { return node == 0 }
		c.setDrop(func(from, to *node, msg []byte) bool {
			far := from.index == 0 || to.index == 0
			if l, msg := to.log.Load(), bytes.Clone(msg); far && l != nil {
				time.AfterFunc(400*time.Millisecond, func() { l.Receive(from.index, msg) })
			}
			return far
		})
		if longest := c.startAll().longestBlock(); longest >= 5*c.delay {
			t.Errorf("a block took %v on the fake clock, which is more than four delays", longest)
		}
	})
}

func TestBlocksAreDecidedWhoeverIsTakenForSlow(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(judge, node int) bool{
		"all":            func(int, int) bool { return true },
		"each by itself": func(judge, node int) bool { return judge == node },
		"all by half":    func(judge, _ int) bool { return judge%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 4)
				c.delay = 15 * time.Millisecond
				c.slow = slow
				c.startAll().nodes[1].order(2, 100)
				c.converge()
			})
		})
	}
}

func TestEachTurnIsTimedUntilAQuorumHasBackedIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.delay = 15 * time.Millisecond
		var turns atomic.Int64
		c.backed = func(took time.Duration) {
			turns.Add(1)
			if took != 2*c.delay {
				t.Errorf("a turn took %v on the fake clock, which is not the round trip", took)
			}
		}
		c.startAll().longestBlock()
		if got := int(turns.Load()); got < len(c.nodes) {
			t.Errorf("only %d turns were timed", got)
		}
	})
}

// The Byzantine nodes tell each judge something else, and change their word all the time.
func TestByzantineSchedulesEndInSecondsWhileViewsOfWhoIsSlowDiffer(t *testing.T) {
	t.Parallel()
	playSchedules(t, 5*time.Second, true, func(p *plotter) {
		spell := time.Duration(1+p.random.IntN(200)) * time.Millisecond
		p.slow = func(judge, node int) bool {
			suspect := slices.Contains(p.honest[:p.chain.faults], p.nodes[node])
			return suspect && rand.NewPCG(uint64(time.Now().UnixNano()/int64(spell)), uint64(judge*p.chain.size+node)).Uint64()%2 == 0
		}
	})
}

func TestOverheardEntriesLeaveRoomForANodesOwn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		l := c.nodes[0].open()
		for range maxShare / entryWeight {
			_ = l.Overheard(c.entry(100)) // It may refuse them.
		}
		c.check(l.Submit(c.entry(100), true))
	})
}

func TestBatchesWaitLongerOnlyAsBlocksTakeLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		p := newPool(0, 1)
		p.canWait = func([]byte) bool { return true }
		p.isBatch = func(entry []byte) bool { return string(entry) == "batch" }
		waitAfter := func(work time.Duration, entry string) time.Duration {
			for range 64 {
				p.tempo.began(time.Now().Add(-work - roundTrip*3/2))
				p.tempo.decided(roundTrip)
				p.began(time.Now())
			}
			began := time.Now()
			p.add(0, [32]byte{}, false, []byte(entry), true)
			<-p.ready()
			p.withdraw([32]byte{})
			return time.Since(began)
		}
		quiet, other, busy := waitAfter(time.Millisecond, "batch"), waitAfter(time.Millisecond, "ballot"), waitAfter(time.Second, "batch")
		if quiet != briskPeriod || other != blockPeriod || busy != blockPeriod {
			t.Errorf("a batch waits %v on a quiet host and %v on a busy one, and a ballot %v", quiet, busy, other)
		}
	})
}
