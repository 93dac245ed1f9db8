package authority

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// A pulsing is an authority's uptime among nodes whose pulses a test sends.
type pulsing struct {
	*uptime
	now time.Time
	// wrongBy is how far the authority's clock is ahead.
	wrongBy  time.Duration
	unserved [protocol.Nodes]replica.ShardSet
	holds    [protocol.Nodes]time.Duration
	trouble  [protocol.Nodes]replica.Trouble
}

func newPulsing() *pulsing {
	return &pulsing{uptime: newUptime(6, 3), now: time.Date(2030, 1, 2, 3, 0, 0, 0, time.UTC)}
}

func (p *pulsing) moment() moment { return moment{node: p.now.Add(p.wrongBy), timers: p.now} }

func (p *pulsing) pass(d time.Duration, silent ...protocol.NodeID) {
	for range d / replica.PulsePeriod {
		p.now = p.now.Add(replica.PulsePeriod)
		for id := range protocol.NodeID(protocol.Nodes) {
			if !slices.Contains(silent, id) {
				p.hear(p.moment(), id, replica.Pulse{Time: p.now, Unserved: p.unserved[id], Holds: p.holds[id], Trouble: p.trouble[id]})
			}
		}
	}
}

func (p *pulsing) votes() *outageVotes {
	n := &replica.Node{Self: &replica.Self{Options: replica.Options{Log: slog.New(slog.DiscardHandler)}}}
	return &outageVotes{node: n, uptime: p.uptime, now: p.moment, heard: func(protocol.Claim) int { return 0 }}
}

func TestEachShardNeedsAQuorumOfItsOwn(t *testing.T) {
	for shards, want := range map[[3]int]time.Duration{{0, 1, 2}: time.Minute, {2, 2, 0}: time.Minute, {1, 1, 1}: 56 * time.Second} {
		p := newPulsing()
		p.pass(5 * time.Second)
		began := p.now
		for id, shard := range shards {
			p.unserved[id].Add(shard)
		}
		p.pass(4 * time.Second)
		clear(p.unserved[:])
		p.pass(56 * time.Second)
		if served := p.served(wholeService, p.moment(), began); served != want {
			t.Errorf("three authorities lacked the shards %v for 4 s, and %s of a minute are served", shards, served)
		}
	}
}

// Cycles last a minute, and the hundredth is the day's last. Each outage ends 10 s into a cycle, or has the cut-off in its middle.
func TestACutNearTheEndOfADayWaitsForWhatAnOutageHasHeldUp(t *testing.T) {
	const s = time.Second
	authorities, ledger := []protocol.NodeID{0, 1, 2}, []protocol.NodeID{protocol.TitleNet.Node(0), protocol.TitleNet.Node(1)}
	dated, quiet, pressed := council.Stakes{Dated: true}, council.Stakes{AnyMandate: true}, council.Stakes{Dated: true, AnyMandate: true, VenueLastDay: 20300102}
	for name, c := range map[string]struct {
		stakes       council.Stakes
		silent       []protocol.NodeID
		cycle        uint64
		outage, wait time.Duration
		others       int
	}{
		"the last cut waits for the time that was lost": {dated, authorities, 100, 30 * s, 22*s - replica.PulsePeriod, 0},
		"and for at most a cycle":                       {dated, authorities, 100, 600 * s, 60 * s, 0},
		"or until three others have said it":            {dated, authorities, 100, 600 * s, 0, 3},
		"but not if nothing is dated":                   {council.Stakes{}, authorities, 100, 600 * s, 0, 0},
		"or if rows could be sent":                      {pressed, ledger, 100, 600 * s, 0, 0},
		"an earlier cut waits only for venues":          {dated, authorities, 99, 600 * s, 0, 0},
		"briefly":                                       {quiet, authorities, 99, 600 * s, 10 * s, 0},
		"unless a trade's last day is ending":           {pressed, authorities, 99, 600 * s, 60 * s, 0},
		"at other times it waits only for revocations":  {pressed, authorities, 20, 30 * s, 10 * s, 0},
		"and not after a blip":                          {pressed, authorities, 20, 9 * s, 0, 0},
		"even near the end of the day":                  {pressed, authorities, 99, 9 * s, 0, 0},
		"which a ledger does not hold up":               {pressed, ledger, 20, 600 * s, 0, 0},
	} {
		p := newPulsing()
		p.now = protocol.Date(20300103).Midnight().Add(-100*time.Minute - s)
		net, v := cast.New(func(g *protocol.Genesis) { g.Origin, g.CycleMS = p.now.UnixMilli(), 60_000 }).Net, p.votes()
		v.anyMandate, v.heard = c.stakes.AnyMandate, func(protocol.Claim) int { return c.others }
		p.now = net.Cutoff(c.cycle).Add(min(10*s, c.outage/2) - c.outage - time.Minute)
		p.pass(time.Minute)
		closed := net.Due(p.now)
		p.pass(c.outage, c.silent...)
		p.pass(replica.PulsePeriod)
		back := p.now
		for v.lastCut(net, c.stakes, 0, closed, net.Due(p.now), 0) < c.cycle {
			p.pass(replica.PulsePeriod)
		}
		if waited := p.now.Sub(back); waited != c.wait {
			t.Errorf("%s: it waited %s, and not %s", name, waited, c.wait)
		}
	}
}

// The outage ends before the cut-off. A release that is sent in the time that it took must still count.
// From version 4 the trade gets another try for that.
func TestTheCutOfALastTryWaitsForTheTimeThatIsOwed(t *testing.T) {
	for _, c := range []struct {
		version, carry int
		want           time.Duration
	}{{3, 0, 32 * time.Second}, {3, 1, 0}, {4, 0, 0}} {
		p := newPulsing()
		w := story.New(t, func(g *protocol.Genesis) { g.Version, g.CycleMS, g.CarryCycles = c.version, 60_000, c.carry })
		w.Trade("ada", "bob", "GILT", 1, 10)
		w.Away(1)
		v := p.votes()
		v.absence = w.Council.Absence()
		p.now = w.Net.Opened(1).Add(-10 * time.Second)
		p.pass(20 * time.Second)
		p.pass(30*time.Second, 0, 1, 2)
		for v.lastCut(w.Net, w.Stakes(), 0, 0, w.Net.Due(p.now), 0) == 0 {
			p.pass(replica.PulsePeriod)
		}
		story.Want(t, "the wait", p.now.Sub(w.Net.Cutoff(1)), c.want)
	}
}

func TestTheServiceIsAwayOnlyWhileAGroupLacksItsQuorum(t *testing.T) {
	for _, g := range protocol.Groups {
		p := newPulsing()
		p.pass(5 * time.Second)
		began := p.now
		var silent []protocol.NodeID
		for i := range g.Faults() {
			silent = append(silent, g.Node(i))
		}
		p.pass(time.Minute, silent...)
		if served := p.served(wholeService, p.moment(), began); served != time.Minute {
			t.Errorf("%s within its budget has served %s of a minute", g, served)
		}
		for _, outage := range []time.Duration{time.Second, time.Minute} {
			began = p.now
			p.pass(outage, append(silent, g.Node(g.Faults()))...)
			p.pass(10 * time.Second)
			if served := p.served(wholeService, p.moment(), began); served != 10*time.Second {
				t.Errorf("ten seconds after %s without %s, %s are served", outage, g, served)
			}
		}
	}
}

// Two replicas are silent for a while, or say that they do not work. The authority that listens is the seventh.
func TestStrainExcusesOnlyPulsesThatAreLate(t *testing.T) {
	const s = time.Second
	one, other := protocol.TitleNet.Node(0), protocol.TitleNet.Node(1)
	for name, c := range map[string]struct {
		strained    []protocol.NodeID
		trouble     replica.Trouble
		lasts, lost time.Duration
		why         string
	}{
		"they are starved":          {[]protocol.NodeID{one, other}, replica.NoTrouble, 3 * s, 0, ""},
		"the listener is":           {[]protocol.NodeID{6}, replica.NoTrouble, 3 * s, 0, ""},
		"only others say they are":  {[]protocol.NodeID{0, 1, protocol.TitleNet.Node(2)}, replica.NoTrouble, 3 * s, 3 * s, "silent"},
		"they are starved, and die": {[]protocol.NodeID{one, other}, replica.NoTrouble, 6 * s, 6 * s, "silent"},
		"their log stands still":    {[]protocol.NodeID{one, other, 6}, replica.LogStill, 3 * s, 3 * s, "log_still"},
	} {
		p := newPulsing()
		var told, want []absentee
		p.onAway = func(absent []absentee, _ bool) { told = append(told, absent...) }
		for _, id := range c.strained {
			p.holds[id] = 5 * s
		}
		p.pass(5 * s)
		began := p.now
		p.trouble[one], p.trouble[other] = c.trouble, c.trouble
		if c.trouble == replica.NoTrouble {
			p.pass(c.lasts, one, other)
		} else {
			p.pass(c.lasts)
		}
		clear(p.trouble[:])
		p.pass(10 * s)
		story.Want(t, name+": the time lost", p.lost(wholeService, p.moment(), began, p.now), c.lost)
		if c.lost > 0 {
			want = []absentee{{one, c.why}, {other, c.why}}
		}
		story.Want(t, name+": who is absent", told, want)
	}
}

func TestAFaultyMinorityCanNeitherFeignNorHideAnOutage(t *testing.T) {
	p := newPulsing()
	p.pass(5 * time.Second)
	began := p.now
	p.trouble[0], p.trouble[1] = replica.LogStill, replica.NoQuorum
	p.pass(time.Minute)
	story.Want(t, "the time that two have feigned", p.lost(wholeService, p.moment(), began, p.now), 0)
	clear(p.trouble[:])
	p.holds[0], p.holds[1] = replica.LongestPatience, replica.LongestPatience
	p.pass(time.Second)
	p.pass(2*time.Second, 2, 3, 4)
	p.pass(time.Second)
	story.Want(t, "the time for which three others were silent", p.lost(wholeService, p.moment(), began, p.now), 2*time.Second)
}

func TestNeitherAHaltNorTheTimeBeforeAStartIsServed(t *testing.T) {
	p := newPulsing()
	began := p.now.Add(-time.Hour)
	p.pass(replica.PulsePeriod + 3*time.Second)
	p.halt(p.moment(), true)
	p.pass(time.Minute)
	p.halt(p.moment(), false)
	p.pass(4 * time.Second)
	if served := p.served(wholeService, p.moment(), began); served != 7*time.Second {
		t.Errorf("%s are served", served)
	}
}

func TestAClockCountsOnlyAsFarAsItIsWitnessed(t *testing.T) {
	for _, wrongBy := range []time.Duration{0, 49 * time.Hour} {
		p := newPulsing()
		p.wrongBy = wrongBy
		lastCut := p.now.Add(-10 * time.Hour)
		for _, g := range protocol.Groups { // These are as wrong, or lie.
			for i := range map[bool]int{true: 2, false: 7}[g.IsLedger()] {
				p.hear(p.moment(), g.Node(i), replica.Pulse{Time: p.moment().node, Trouble: replica.NotReady})
			}
		}
		if got := p.unwitnessed(p.moment().node, lastCut); got != wrongBy+10*time.Hour {
			t.Errorf("with only the log to go by, a clock that is %s ahead is set back by %s", wrongBy, got)
		}
		p.pass(time.Second, protocol.TitleNet.Node(2), protocol.TitleNet.Node(3))
		if got := p.unwitnessed(p.moment().node, lastCut); got != wrongBy {
			t.Errorf("by one ledger's clocks, one that is %s ahead is set back by %s", wrongBy, got)
		}
	}
}

// Cycles 10 to 137 of a second each have been cut, and wait. Tries last four seconds.
func TestAnAuthoritySaysInAdvanceHowMuchOfABacklogIsServed(t *testing.T) {
	p := newPulsing()
	net := cast.New(func(g *protocol.Genesis) { g.Origin, g.CycleMS = p.now.UnixMilli(), 1000 }).Net
	p.pass(137 * time.Second)
	v := p.votes()
	v.closed, v.serviceWanted = 137, 4*time.Second
	for settled, want := range map[uint64][]uint64{9: {128, 32, 16, 12}, 129: {132}, 131: nil} {
		v.settled = settled
		if got := v.afterwards(net, 0); !slices.EqualFunc(got, want, func(s protocol.Claim, since uint64) bool { return s == council.ServedClaim(since, v.serviceWanted) }) {
			t.Errorf("after cycle %d it says %v, and not %v", settled, got, want)
		}
	}
}
