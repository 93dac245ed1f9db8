package authority

import (
	"math"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// maxGaps is how many outages an authority keeps apart. Older ones merge, which can only lengthen a wait for funding.
const maxGaps = 1024

// A moment is a reading of the node's clock, and of the one by which its timers run.
type moment struct{ node, timers time.Time }

// since returns how long the node's timers have had since an earlier moment. They stand still while the host is suspended, and its wall clock does not.
func (m moment) since(earlier moment) time.Duration {
	return max(m.timers.Sub(earlier.timers), min(m.timers.Round(0).Sub(earlier.timers.Round(0)), m.node.Sub(earlier.node)))
}

// A gap is a time, by the node's clock, for which the service was away.
type gap struct{ from, to time.Time }

// An uptime is what one authority makes of the nodes' pulses. The service is there while a quorum of each
// group keeps saying that it works, and settlement is not halted. Before this process started, it counts as away.
type uptime struct {
	mu sync.Mutex
	// working has when each node last said so.
	working [protocol.Nodes]moment
	// halted is since when settlement has been, or zero.
	halted time.Time
	gaps   []gap // oldest first
	// ever says that the service has been there since this process started.
	ever bool

	// leads has how far this node's clock was ahead of each ledger replica's last pulse. ahead is the least that it is known to be wrong by at the most.
	leads [protocol.Nodes]time.Duration
	ahead time.Duration
}

func newUptime() *uptime {
	u := &uptime{ahead: math.MaxInt64}
	for id := range u.leads {
		u.leads[id] = math.MaxInt64
	}
	return u
}

// hear takes a node's pulse.
func (u *uptime) hear(now moment, from protocol.NodeID, p replica.Pulse) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.advance(now)
	if p.Working {
		u.working[from] = now
	}
	if g := from.Group(); g.IsLedger() {
		u.leads[from] = now.node.Sub(p.Time)
		leads := slices.Sorted(slices.Values(u.leads[g.Node(0):][:g.Size()]))
		u.ahead = min(u.ahead, leads[g.Quorum()-1])
	}
}

// advance notes whether the service is away now. It needs the lock.
func (u *uptime) advance(now moment) {
	from, away := now.node, !u.halted.IsZero()
	if away {
		from = u.halted
	}
	for _, g := range protocol.Groups {
		latest := slices.SortedFunc(slices.Values(u.working[g.Node(0):][:g.Size()]), func(a, b moment) int { return b.node.Compare(a.node) })
		if last := latest[g.Quorum()-1]; now.since(last) > replica.ShortestOutage {
			from = earlier(from, last.node.Add(replica.PulsePeriod))
			away = true
		}
	}
	switch last := len(u.gaps) - 1; {
	case !away:
		u.ever = true
	case last >= 0 && !from.After(u.gaps[last].to):
		u.gaps[last].to = later(u.gaps[last].to, now.node)
	default:
		u.gaps = append(u.gaps, gap{from: from, to: now.node})
	}
	if len(u.gaps) > maxGaps {
		u.gaps[1].from = u.gaps[0].from
		u.gaps = u.gaps[1:]
	}
}

func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }
func later(a, b time.Time) time.Time   { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// halt says whether settlement is halted.
func (u *uptime) halt(now moment, halted bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if halted != u.halted.IsZero() {
		return
	}
	u.advance(now)
	u.halted = time.Time{}
	if halted {
		u.halted = now.node
	}
}

// lost returns for how long the service has been away between two times.
func (u *uptime) lost(now moment, from, to time.Time) (lost time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.advance(now)
	for _, g := range u.gaps {
		lost += max(0, earlier(g.to, to).Sub(later(g.from, from)))
	}
	return lost
}

// served returns for how long it has been there since a time.
func (u *uptime) served(now moment, from time.Time) time.Duration {
	return now.node.Sub(from) - u.lost(now, from, now.node)
}

// lastAway returns when the service was last away, and whether that was only before it first came up.
func (u *uptime) lastAway(now moment) (at time.Time, starting bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.advance(now)
	return u.gaps[len(u.gaps)-1].to, len(u.gaps) == 1 || !u.ever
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
