package consensus

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// prunedWithOneWiped returns a stopped cluster whose last node has nothing, and whose others have lost their first blocks.
func prunedWithOneWiped(t *testing.T) *cluster {
	c := newCluster(t, 4).startAll()
	c.nodes[0].order(60, 50_000)
	c.converge()
	c.nodes[3].stop()
	c.nodes[3].wipe()
	for _, n := range c.nodes[:3] {
		n.log.Load().Prune(25)
		if n.log.Load().Status().Base == 1 {
			t.Fatal("nothing was pruned")
		}
	}
	c.stopAll()
	return c
}

// On each of these links an answer takes longer than fetchTimeout.
func TestBlocksAfterAPrunedGapAreTakenHoweverLateTheyCome(t *testing.T) {
	for _, link := range []struct {
		roundTrip time.Duration
		mbit      float64
	}{{80 * time.Millisecond, 20}, {150 * time.Millisecond, 25}, {420 * time.Millisecond, 0}, {30 * time.Millisecond, 4}} {
		t.Run(fmt.Sprintf("%v,%vMbit", link.roundTrip, link.mbit), func(t *testing.T) {
			t.Parallel()
			c := prunedWithOneWiped(t)
			c.delay = link.roundTrip / 2
			c.rate.Store(int64(link.mbit * 1e6 / 8))
			began := time.Now()
			c.startAll().converge()
			t.Logf("it caught up in %v, and fetched %d bytes", time.Since(began).Round(time.Millisecond), c.nodes[3].fetched.Load())
		})
	}
}

// The peers that drip are never silent for fetchTimeout, and their answers are true. The log is too long to get from them within the test.
func TestPeersThatDripCannotHoldUpCatchingUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).startAll()
	c.nodes[0].order(24, 900_000)
	c.converge()
	wiped := c.nodes[3]
	wiped.stop()
	wiped.wipe()
	c.nodes[0].drip.Store(int64(fetchTimeout * 7 / 8))
	c.nodes[1].drip.Store(int64(fetchTimeout * 7 / 8))
	wiped.start()
	c.converge()
}

// orderLargeEntry gives each node the same megabyte, as happens with an instruction, and returns the last round that it took.
func (c *cluster) orderLargeEntry() (round int) {
	entry := c.entry(1_000_000)
	for _, n := range c.nodes {
		c.check(n.log.Load().Submit(entry, false))
	}
	c.eventually("the large entry ordered", func() bool {
		round = max(round, c.nodes[0].log.Load().Status().Round)
		return c.timesOrdered(entry) > 0
	})
	return round
}

func slowCluster(t testing.TB, size int, mbit float64) *cluster {
	c := newCluster(t, size)
	c.delay = 15 * time.Millisecond
	c.rate.Store(int64(mbit * 1e6 / 8))
	c.startAll().converge()
	c.nodes[0].order(1, 100)
	return c
}

// Timeouts that grew by a fixed step took 70 rounds. After 15 these would have passed a minute.
func TestALargeEntryOnASlowLinkTakesFewRounds(t *testing.T) {
	t.Parallel()
	if round := slowCluster(t, 4, 8).orderLargeEntry(); round > 15 {
		t.Errorf("it took until round %d", round)
	}
}

// Where messages come in bursts, a proposer seems absent at some moment of every wait, however long that has grown.
// If the wait for it then hardly grows, every round fails, and the waits for votes double with each.
func TestProposersThatOnlySeemAbsentTakeFewRounds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.delay = 200 * time.Millisecond
	c.unheard = true
	c.startAll().converge()
	entry := c.entry(100)
	for _, n := range c.nodes {
		c.check(n.log.Load().Submit(entry, false))
	}
	c.eventually("the entry ordered", func() bool {
		if round := c.nodes[0].log.Load().Status().Round; round > 15 {
			t.Fatalf("it is still not ordered in round %d", round)
		}
		return c.timesOrdered(entry) > 0
	})
}

// BenchmarkLargeEntryOnASlowLink orders a megabyte over 8 Mbit/s, and then another with what the timeouts have learnt.
func BenchmarkLargeEntryOnASlowLink(b *testing.B) {
	for _, size := range []int{4, 7} {
		b.Run(fmt.Sprint(size, "nodes"), func(b *testing.B) {
			for b.Loop() {
				c := slowCluster(b, size, 8)
				for _, which := range []string{"first", "second"} {
					began := time.Now()
					round := c.orderLargeEntry()
					b.ReportMetric(time.Since(began).Seconds(), which+"-s")
					b.ReportMetric(float64(round+1), which+"-rounds")
				}
				c.stopAll()
			}
		})
	}
}

func TestTimeoutsGrowAreRememberedAndDecay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const propose = cstypes.RoundStepPropose
		ts, height := newTimeouts(7, 2), int64(0)
		want := func(when string, least, most time.Duration) {
			t.Helper()
			if got := ts.at(propose); got < least || got > most {
				t.Errorf("%s the wait is %v, and not from %v to %v", when, got, least, most)
			}
		}
		proposes := func(proposer int, after time.Duration) {
			height++
			ts.began(timeout{Height: height, Round: 1, Step: propose})
			time.Sleep(after)
			ts.proposalArrived(proposer, height, 1)
		}

		for range 4 {
			ts.waitedOut(propose)
		}
		want("after four timeouts", 9*proposeTimeout, 9*proposeTimeout)
		for range 10_000 {
			ts.waitedOut(propose)
		}
		want("after a long stall", maxTimeout, maxTimeout)
		proposes(0, 0)
		want("at the next height", proposeTimeout, proposeTimeout)

		for proposer := range 7 {
			height++
			ts.began(timeout{Height: height, Step: propose})
			time.Sleep(time.Second)
			ts.proposalArrived(proposer, height, 0)
		}
		want("when this node began each height alone", proposeTimeout, proposeTimeout)

		for range 20 {
			proposes(5, time.Minute)
			proposes(6, time.Minute)
		}
		want("when only two proposers are late", proposeTimeout, proposeTimeout)
		proposes(0, time.Second)
		proposes(1, 0)
		want("when a third has needed a second", 2*time.Second, 2*time.Second)
		ts.proposalArrived(0, height-1, 1)
		time.Sleep(halfLife)
		want("half a minute later", time.Second, time.Second)
		time.Sleep(2 * halfLife)
		want("in the end", proposeTimeout, proposeTimeout)

		for proposer := range 7 {
			proposes(proposer, 2*maxRemembered)
		}
		want("when all are very late", proposeTimeout, maxRemembered)
	})
}

func TestOnlyAProposalOfASkippedRoundShowsThatAbsenceWasMisjudged(t *testing.T) {
	const propose = cstypes.RoundStepPropose
	ts := newTimeouts(7, 2)
	want := func(when string, trusted bool, wait time.Duration) {
		t.Helper()
		if ts.trustsAbsence() != trusted || ts.at(propose) != wait {
			t.Errorf("%s the trust in absence is %v and the wait is %v, and not %v and %v", when, ts.trustsAbsence(), ts.at(propose), trusted, wait)
		}
	}
	ts.began(timeout{Height: 2, Step: propose})
	ts.skip(0, 0)
	ts.skip(1, 1)
	ts.proposalArrived(0, 1, 0)
	ts.proposalArrived(0, 2, 7)
	ts.proposalArrived(2, 2, 2)
	want("after proposals of other rounds", true, proposeTimeout)
	for range 10 {
		ts.proposalArrived(0, 2, 0)
	}
	want("after copies of one that was given up", false, proposeTimeout*3/2)
	ts.began(timeout{Height: 3, Step: propose})
	ts.proposalArrived(1, 3, 1)
	want("at the next height", true, proposeTimeout)
}
