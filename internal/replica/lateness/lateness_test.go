package lateness

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

const usualTrip, beatEvery = 30 * time.Millisecond, 100 * time.Millisecond

// A council exchanges heartbeats. Trip gives each round trip, or a negative one if it is lost.
type council struct {
	meters [protocol.Authorities]*Meter
	trip   func(from, to, beat int) time.Duration
	liars  []int // They accuse everybody.
}

func newCouncil(trip func(from, to, beat int) time.Duration, liars ...int) *council {
	c := &council{trip: trip, liars: liars}
	for i := range c.meters {
		c.meters[i] = New(protocol.Council.Node(i))
	}
	return c
}

func (c *council) run(beats int) {
	for beat := range beats {
		time.Sleep(beatEvery)
		for from, sender := range c.meters {
			said := sender.Report()
			if slices.Contains(c.liars, from) {
				said = wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, 0), 0), uint64(math.MaxUint64))
			}
			for to, m := range c.meters {
				if trip := c.trip(from, to, beat); trip >= 0 {
					m.Heard(from, trip, said)
				}
			}
		}
	}
}

func (c *council) want(t *testing.T, judge func(*Meter, protocol.NodeID) bool, slow ...int) {
	t.Helper()
	for i := range c.meters {
		if got := judge(c.meters[0], protocol.Council.Node(i)); got != slices.Contains(slow, i) {
			t.Errorf("node %d is judged slow: %v", i, got)
		}
	}
}

// linksOf gives the links of some nodes a round trip at one beat in so many, and all else the usual one.
func linksOf(trip time.Duration, every int, nodes ...int) func(from, to, beat int) time.Duration {
	return func(from, to, beat int) time.Duration {
		if beat%every == every-1 && (slices.Contains(nodes, from) || slices.Contains(nodes, to)) {
			return trip
		}
		return usualTrip
	}
}

func TestSlowNodesArePassedOverNamedAndCleared(t *testing.T) {
	for name, every := range map[string]int{"far": 1, "lossy": 4} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCouncil(linksOf(usualTrip, 1))
				c.run(1)
				c.trip = linksOf(230*time.Millisecond, every, 1, 4)
				c.run(keptTrips)
				c.want(t, (*Meter).Slow, 1, 4)
				c.want(t, (*Meter).Named)
				if !c.meters[1].Slow(1) || c.meters[0].Distance(protocol.Council) != usualTrip {
					t.Error("a slow node does not know it, or has changed the distance")
				}
				c.run(int(30 * time.Second / beatEvery)) // as internal/tools/README.md says
				c.want(t, (*Meter).Named, 1, 4)
				c.trip = linksOf(0, 1)
				c.run(keptTrips + 2)
				c.want(t, (*Meter).Slow)
			})
		})
	}
}

func TestANodeIsNotNamedForItsUsualDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minute = int(time.Minute / beatEvery)
		c := newCouncil(linksOf(230*time.Millisecond, 1, 4))
		c.run(minute)
		c.want(t, (*Meter).Slow, 4)
		c.want(t, (*Meter).Named)
		c.trip = linksOf(430*time.Millisecond, 1, 4)
		for _, named := range [][]int{{4}, {4}, nil} {
			c.run(minute)
			c.want(t, (*Meter).Named, named...)
			time.Sleep(24 * time.Hour)
		}
	})
}

func TestASlowDiskCountsAndAHiccupDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCouncil(linksOf(5*time.Second, keptTrips, 5))
		c.meters[3].Synced(time.Millisecond)
		c.meters[3].Synced(time.Second)
		for range keptSyncs {
			c.meters[2].Synced(100 * time.Millisecond)
		}
		c.run(keptTrips + 2)
		c.want(t, (*Meter).Slow, 2)
	})
}

func TestLiarsCannotHaveAnHonestNodePassedOverOrLengthenTheHolds(t *testing.T) {
	for lie, slow := range map[time.Duration][]int{0: nil, time.Hour: {5, 6}} {
		synctest.Test(t, func(t *testing.T) {
			// Two honest nodes have a bad link to a third, and suspect it.
			c := newCouncil(func(from, to, beat int) time.Duration {
				if min(from, to) == 2 && max(from, to) < 5 {
					return time.Second
				}
				return linksOf(lie, 1, 5, 6)(from, to, beat)
			}, 5, 6)
			c.run(keptTrips)
			c.want(t, (*Meter).Slow, slow...)
			if got := c.meters[0].Distance(protocol.Council); got != usualTrip {
				t.Errorf("with liars at %v the distance is %v", lie, got)
			}
		})
	}
}

func TestASlowNodeThatAQuorumNeedsIsNotPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCouncil(linksOf(time.Second, 1, 1))
		c.run(keptTrips)
		c.want(t, (*Meter).Slow, 1)
		c.trip = func(from, to, beat int) time.Duration {
			if max(from, to) >= 5 {
				return -1
			}
			return linksOf(time.Second, 1, 1)(from, to, beat)
		}
		c.run(keptTrips)
		c.want(t, (*Meter).Slow)
	})
}

// Three honest nodes are at one site, and two at another with the liars, whose heartbeats say that they are next door to everybody.
func TestLiarsWhoPoseAsNearCannotHaveDistantNodesPassedOver(t *testing.T) {
	const ocean = 150 * time.Millisecond
	for backedAfter, slow := range map[time.Duration][]int{ocean: nil, 2 * time.Millisecond: {3, 4}} {
		synctest.Test(t, func(t *testing.T) {
			c := newCouncil(func(from, to, _ int) time.Duration {
				if max(from, to) >= 5 || (from < 3) == (to < 3) {
					return time.Millisecond
				}
				return ocean
			}, 5, 6)
			for _, m := range c.meters {
				m.Backed(backedAfter) // Only if they really are near does a quorum do without the other site.
			}
			c.run(keptTrips)
			c.want(t, (*Meter).Slow, slow...)
		})
	}
}

func TestABadSpellThatIsOverNamesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCouncil(linksOf(usualTrip, 1))
		c.run(keptTrips)
		for range keptSyncs {
			c.meters[2].Synced(100 * time.Millisecond)
		}
		c.trip = linksOf(time.Second, 1, 5)
		c.run(keptTrips / 4)
		c.trip = linksOf(usualTrip, 1)
		c.run(2)
		c.want(t, (*Meter).Slow, 2, 5)
		// An idle network has no votes, and a heartbeat only now and then.
		for began := time.Now(); time.Since(began) < 5*time.Minute && !t.Failed(); c.run(1) {
			c.want(t, (*Meter).Named)
			time.Sleep(lifetime / 2)
		}
		c.meters[2].Synced(100 * time.Millisecond)
		c.run(2)
		c.want(t, (*Meter).Named, 2)
	})
}
