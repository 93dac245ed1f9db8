package authority

import (
	"math"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

const (
	// lagMemory is after how long without one a lag counts as a new spell.
	lagMemory = 5 * time.Minute
	// clockMemory is for how long a silent node's clock counts. So clocks that are wrong at different times do not add up.
	clockMemory = 10 * time.Second
	// unheard is the lead over a clock that does not count.
	unheard time.Duration = math.MaxInt64
)

// clocks is the part of an [uptime] that has the other nodes' times. The uptime's lock guards it.
type clocks struct {
	// leads has how far this node's clock was ahead of each node's last pulse, and told when that came.
	leads [protocol.Nodes]time.Duration
	told  [protocol.Nodes]moment
	// ahead is the least that this node's clock is known to be wrong by at the most.
	ahead       time.Duration
	ledgerHeard bool
	lag         lag
}

// A lag is the latest spell in which the cuts waited for a slow clock.
type lag struct {
	by    time.Duration
	until time.Time
	// sample is the lead over the fifth clock when that was last looked at. Pulses that have waited out a pause seem slow, but not twice.
	sample  time.Duration
	sampled moment
}

// hearTime takes the time of a node's pulse.
func (c *clocks) hearTime(now moment, from protocol.NodeID, at time.Time) {
	c.leads[from] = now.node.Sub(at)
	c.told[from] = now
	if g := from.Group(); g.IsLedger() {
		lead := c.leadOver(now, g, g.Quorum(), clockMemory)
		c.ahead = min(c.ahead, lead)
		c.ledgerHeard = c.ledgerHeard || lead != unheard
	}
}

// leadOver returns how far this node's clock is ahead of the latest time that so many of a group have reached, and have told of lately.
func (c *clocks) leadOver(now moment, g protocol.Group, many int, lately time.Duration) time.Duration {
	var leads []time.Duration
	for i := range g.Size() {
		if id := g.Node(i); now.since(c.told[id]) <= lately {
			leads = append(leads, c.leads[id])
		}
	}
	if len(leads) < many {
		return unheard
	}
	slices.Sort(leads)
	return leads[many-1]
}

// leadOverCuts returns the lead over the fifth clock of the authorities that work. It needs the lock.
func (u *uptime) leadOverCuts(now moment) time.Duration {
	working := clocks{leads: u.leads, told: u.working}
	return working.leadOver(now, protocol.Council, protocol.Council.Quorum(), replica.ShortestOutage)
}

// noteLag needs the lock.
func (u *uptime) noteLag(now moment) {
	l := &u.lag
	if now.since(l.sampled) < replica.ShortestOutage {
		return
	}
	lead := u.leadOverCuts(now)
	if lead == unheard {
		return
	}
	if twice := min(lead, l.sample); twice > fundingSlack {
		if now.node.Sub(l.until) > lagMemory {
			l.by = 0
		}
		l.by = max(l.by, twice)
		l.until = now.node.Add(replica.ShortestOutage)
	}
	l.sample = lead
	l.sampled = now
}

// opened returns when, by this node's clock, the cuts reached a time in the schedule. That clock is so far ahead of the schedule's.
func (u *uptime) opened(scheduled time.Time, ahead time.Duration) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lag.by <= ahead+fundingSlack {
		return scheduled.Add(ahead)
	}
	return later(scheduled.Add(ahead), earlier(scheduled.Add(u.lag.by), u.lag.until))
}

// unwitnessed returns by how much this node's clock is ahead of all that it can be checked against: a quorum of either ledger's
// clocks, and a time which the log shows to have passed. No clock jumps while its node runs, so one that has agreed once stays right.
func (u *uptime) unwitnessed(now, passed time.Time) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ahead = min(u.ahead, now.Sub(passed))
	if u.ahead <= steadyclock.Tolerance {
		return 0
	}
	return u.ahead
}

// reached returns the latest time that two replicas of each ledger have reached, and also three authorities or a third replica of each.
func (u *uptime) reached(now moment) (_ time.Time, known bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	over := func(g protocol.Group, many int) time.Duration {
		return u.leadOver(now, g, many, replica.ShortestOutage)
	}
	overLedgers := func(many int) time.Duration {
		return max(over(protocol.TitleNet, many), over(protocol.ReserveLedger, many))
	}
	lead := max(overLedgers(protocol.TitleNet.Faults()+1), min(over(protocol.Council, protocol.Council.Faults()+1), overLedgers(protocol.TitleNet.Quorum())))
	return now.node.Add(-lead), lead != unheard
}

// cutTime returns the time that the cuts go by, if five authorities work. This node's clock must be set back by so much.
func (u *uptime) cutTime(now moment, ahead time.Duration) (_ time.Time, known bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	fifth := u.leadOverCuts(now)
	return now.node.Add(-max(fifth, ahead)), fifth != unheard
}

// faster counts the authorities that work, and whose clocks are well ahead of this one's.
func (u *uptime) faster(now moment) (count int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for id := range protocol.Authorities {
		if now.since(u.working[id]) <= replica.ShortestOutage && u.leads[id] < -fundingSlack {
			count++
		}
	}
	return count
}

// heardALedger reports whether a quorum of either ledger has told its time since this process started.
func (u *uptime) heardALedger() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.ledgerHeard
}
