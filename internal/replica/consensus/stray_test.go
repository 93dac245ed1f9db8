package consensus

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// A quorum has made a second history. All but the fault budget get their disks back, one by one, and the rest run on.
// Those keep showing commits that the restored nodes once signed.
func TestAGroupGoesOnBesideNodesThatAreLeftOnAFork(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 7} {
		for _, lead := range []uint64{0, 1, 2 * nearBlocks} {
			t.Run(fmt.Sprint(size, " nodes, ahead by ", lead), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := withPast(t, size, 100)
					strays, sound := c.nodes[:c.chain.quorum], c.nodes[c.chain.quorum:]
					var mounts []func()
					for _, n := range strays {
						mounts = append(mounts, c.unmount(n))
						n.founded = false
						n.faulty.Store(true)
					}
					top := sound[0].open().Height()
					sound[0].stop()
					for _, n := range strays {
						n.open().StartVoting()
					}
					strays[0].growTo(top+lead, 100)
					c.start(sound...)
					for i, n := range strays[c.chain.faults:] {
						time.Sleep(longEnough)
						mounts[c.chain.faults+i]()
						n.start()
					}
					time.Sleep(longEnough)
					sound[0].order(3, 100)
					time.Sleep(longEnough)
					for _, n := range c.nodes[c.chain.faults:] {
						if l := n.log.Load(); l.Trouble() != nil || l.Height() != sound[0].log.Load().Height() {
							t.Errorf("node %d is at %+v, and says %v", n.id, l.Status(), l.Trouble())
						}
					}
				})
			})
		}
	}
}
