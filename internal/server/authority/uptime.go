package authority

import (
	"cmp"
	"slices"
	"sync"
	"time"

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
	councilOnly scope = iota
	intakeOnly        // the council and every shard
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
	// last has each node's latest pulse, and holds is what this authority's own has said. One that is late reads the others' late too.
	last  [protocol.Nodes]replica.Pulse
	holds time.Duration
	// halted is since when settlement has been, or zero.
	halted time.Time
	gaps   [wholeService + 1]gaps
	// ever says that the service has been there since this process started.
	ever bool
	// away says that it was when that was last looked at.
	away bool

	self protocol.NodeID
	// onAway is told, under the lock, of the start of each outage. onBack is told of its end.
	onAway func(absent []absentee, halted bool)
	onBack func(lasted time.Duration)

	clocks
}

// An absentee is a node for want of which some quorum is lacking.
type absentee struct {
	node protocol.NodeID
	why  string
}

func newUptime(self protocol.NodeID, shards int) *uptime {
	return &uptime{
		self: self, clocks: clocks{ahead: unheard}, serving: make([][protocol.Authorities]moment, shards),
		onAway: func([]absentee, bool) {}, onBack: func(time.Duration) {},
	}
}

// hear takes a node's pulse.
func (u *uptime) hear(now moment, from protocol.NodeID, p replica.Pulse) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.advance(now)
	u.last[from] = p
	if from == u.self {
		u.holds = p.Holds
	}
	working := p.Trouble == replica.NoTrouble
	if working {
		u.working[from] = now
	}
	for shard := range u.serving {
		if working && from.Group() == protocol.Council && !p.Unserved.Has(shard) {
			u.serving[shard][from.Index()] = now
		}
	}
	u.hearTime(now, from, p.Time)
	u.noteLag(now)
}

// advance notes whether the service is away now. It needs the lock.
func (u *uptime) advance(now moment) {
	away := !u.halted.IsZero()
	from := [...]time.Time{councilOnly: now.node, intakeOnly: now.node, wholeService: cmp.Or(u.halted, now.node)}
	var absent [protocol.Nodes]bool
	need := func(s scope, said []moment, g protocol.Group) {
		missed := u.missed(now, said, g)
		if len(missed) <= g.Faults() {
			return
		}
		from[s] = earlier(from[s], said[missed[g.Faults()].Index()].node.Add(replica.PulsePeriod))
		away = true
		for _, id := range missed {
			absent[id] = true
		}
	}
	need(councilOnly, u.working[:protocol.Authorities], protocol.Council)
	for shard := range u.serving {
		need(intakeOnly, u.serving[shard][:], protocol.Council)
	}
	for _, g := range protocol.Ledgers {
		need(wholeService, u.working[g.Node(0):][:g.Size()], g)
	}
	for _, s := range [...]scope{councilOnly, intakeOnly} {
		if from[s].Before(now.node) {
			u.gaps[s].add(from[s], now.node)
		}
	}
	if away {
		u.gaps[wholeService].add(earlier(from[intakeOnly], from[wholeService]), now.node)
	}
	switch all := u.gaps[wholeService]; {
	case !u.ever || away == u.away:
	case away:
		u.onAway(u.explain(now, absent), !u.halted.IsZero())
	default:
		u.onBack(all[len(all)-1].to.Sub(all[len(all)-1].from))
	}
	u.away = away
	u.ever = u.ever || !away
}

// missed takes when each node of a group last said that it works. It returns those that have not for too long, the longest first.
// Strain excuses only a pulse that is late, and not one that has come and says otherwise.
func (u *uptime) missed(now moment, said []moment, g protocol.Group) (missed []protocol.NodeID) {
	for i, at := range said {
		id, limit := g.Node(i), replica.ShortestOutage
		if at == u.told[id] {
			limit = max(limit, u.last[id].Holds, u.holds)
		}
		if now.since(at) > limit {
			missed = append(missed, id)
		}
	}
	slices.SortFunc(missed, func(a, b protocol.NodeID) int { return said[a.Index()].node.Compare(said[b.Index()].node) })
	return missed
}

// explain says why some nodes are absent.
func (u *uptime) explain(now moment, absent [protocol.Nodes]bool) (list []absentee) {
	for id := range protocol.NodeID(protocol.Nodes) {
		switch last := u.last[id]; {
		case !absent[id]:
		case now.since(u.told[id]) > replica.ShortestOutage || last.Trouble == replica.NoTrouble && last.Unserved == (replica.ShardSet{}):
			list = append(list, absentee{node: id, why: "silent"})
		case last.Trouble != replica.NoTrouble:
			list = append(list, absentee{node: id, why: last.Trouble.String()})
		default:
			list = append(list, absentee{node: id, why: "shard_unserved"})
		}
	}
	return list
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
