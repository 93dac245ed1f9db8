package authority

import (
	"cmp"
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

// maxFollowed is how far a slow clock follows the others. A larger leap needs five authorities' own clocks.
const maxFollowed = 5 * time.Minute

// A moment is a reading of the node's clock, and of the one by which its timers run.
type moment struct{ node, timers time.Time }

// since returns how long the node's timers have had since an earlier moment. They stand still while the host is suspended, and its wall clock does not.
func (m moment) since(earlier moment) time.Duration {
	return max(m.timers.Sub(earlier.timers), min(m.timers.Round(0).Sub(earlier.timers.Round(0)), m.node.Sub(earlier.node)))
}

// A gap is a time, by the node's clock, for which the service was away.
type gap struct{ from, to time.Time }

// gaps are oldest first.
type gaps []gap

func (list *gaps) add(from, to time.Time) {
	g := *list
	if last := len(g) - 1; last >= 0 && !from.After(g[last].to) {
		g[last].to = later(g[last].to, to)
		return
	}
	g = append(g, gap{from: from, to: to})
	if len(g) > maxGaps {
		g[1].from = g[0].from
		g = g[1:]
	}
	*list = g
}

// A scope is how much of the service must be there.
type scope int

const (
	intakeOnly scope = iota // the council and every shard
	wholeService
)

// An uptime is what one authority makes of the nodes' pulses. The service is there while a quorum of each
// group, and of the authorities for each shard, keeps saying that it works, and settlement is not halted. Before this process started, it counts as away.
type uptime struct {
	mu sync.Mutex
	// working has when each node last said so.
	working [protocol.Nodes]moment
	// serving has, by shard, when each authority last said so and served it.
	serving [][protocol.Authorities]moment
	// halted is since when settlement has been, or zero.
	halted time.Time
	gaps   [wholeService + 1]gaps
	// ever says that the service has been there since this process started.
	ever bool

	// leads has how far this node's clock was ahead of each node's last pulse. ahead is the least that it is known to be wrong by at the most.
	leads [protocol.Nodes]time.Duration
	ahead time.Duration

	ledgerHeard bool
}

func newUptime(shards int) *uptime {
	u := &uptime{ahead: math.MaxInt64, serving: make([][protocol.Authorities]moment, shards)}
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
	for shard := range u.serving {
		if p.Working && from.Group() == protocol.Council && !p.Unserved.Has(shard) {
			u.serving[shard][from.Index()] = now
		}
	}
	u.leads[from] = now.node.Sub(p.Time)
	if g := from.Group(); g.IsLedger() {
		lead := u.leadOver(g)
		u.ahead = min(u.ahead, lead)
		u.ledgerHeard = u.ledgerHeard || lead < math.MaxInt64
	}
}

// leadOver returns how far this node's clock is ahead of the latest time that most of a group have reached. It needs the lock.
func (u *uptime) leadOver(g protocol.Group) time.Duration {
	return slices.Sorted(slices.Values(u.leads[g.Node(0):][:g.Size()]))[g.Size()/2]
}

// advance notes whether the service is away now. It needs the lock.
func (u *uptime) advance(now moment) {
	away := !u.halted.IsZero()
	from := [...]time.Time{intakeOnly: now.node, wholeService: cmp.Or(u.halted, now.node)}
	need := func(s scope, said []moment, g protocol.Group) {
		if since, lacking := lacksQuorum(now, said, g); lacking {
			from[s] = earlier(from[s], since)
			away = true
		}
	}
	for shard := range u.serving {
		need(intakeOnly, u.serving[shard][:], protocol.Council)
	}
	for _, g := range protocol.Ledgers {
		need(wholeService, u.working[g.Node(0):][:g.Size()], g)
	}
	if from[intakeOnly].Before(now.node) {
		u.gaps[intakeOnly].add(from[intakeOnly], now.node)
	}
	if away {
		u.gaps[wholeService].add(earlier(from[intakeOnly], from[wholeService]), now.node)
	}
	u.ever = u.ever || !away
}

// lacksQuorum takes when each node of a group last said that it works.
func lacksQuorum(now moment, said []moment, g protocol.Group) (since time.Time, lacking bool) {
	var silent []time.Time
	for _, at := range said {
		if now.since(at) > replica.ShortestOutage {
			silent = append(silent, at.node)
		}
	}
	if len(silent) <= g.Faults() {
		return since, false
	}
	slices.SortFunc(silent, time.Time.Compare)
	return silent[g.Faults()].Add(replica.PulsePeriod), true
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
func (u *uptime) lost(s scope, now moment, from, to time.Time) (lost time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.advance(now)
	for _, g := range u.gaps[s] {
		lost += max(0, earlier(g.to, to).Sub(later(g.from, from)))
	}
	return lost
}

// served returns for how long it has been there since a time.
func (u *uptime) served(s scope, now moment, from time.Time) time.Duration {
	return now.node.Sub(from) - u.lost(s, now, from, now.node)
}

// lastAway returns when the service was last away, and whether that was only before it first came up.
func (u *uptime) lastAway(now moment) (at time.Time, starting bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.advance(now)
	all := u.gaps[wholeService]
	return all[len(all)-1].to, len(all) == 1 || !u.ever
}

// unwitnessed returns by how much this node's clock is ahead of all that it can be checked against: a quorum of either ledger's
// clocks, and a time which the log shows to have passed. No clock jumps while its node runs, so one that has agreed once stays right.
// It is negative if most of every group are ahead of this clock, since with two authorities down the cuts would otherwise wait for it.
func (u *uptime) unwitnessed(now, passed time.Time) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ahead = min(u.ahead, now.Sub(passed))
	if lead := max(u.leadOver(protocol.Council), u.leadOver(protocol.TitleNet), u.leadOver(protocol.ReserveLedger)); lead < -replica.ShortestOutage && lead >= -maxFollowed {
		return lead
	}
	if u.ahead <= steadyclock.Tolerance {
		return 0
	}
	return u.ahead
}

// leadOverCuts returns how far this node's clock is ahead of the latest time that five working authorities have reached, or zero if there are not five.
func (u *uptime) leadOverCuts(now moment) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	var leads []time.Duration
	for id := range protocol.Authorities {
		if now.since(u.working[id]) <= replica.ShortestOutage {
			leads = append(leads, u.leads[id])
		}
	}
	if len(leads) < protocol.Council.Quorum() {
		return 0
	}
	slices.Sort(leads)
	return leads[protocol.Council.Quorum()-1]
}

// heardALedger reports whether a quorum of either ledger has told its time since this process started.
func (u *uptime) heardALedger() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.ledgerHeard
}
