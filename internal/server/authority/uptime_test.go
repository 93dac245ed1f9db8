package authority

import (
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// A pulsing is an authority's uptime among nodes whose pulses a test sends.
type pulsing struct {
	*uptime
	now time.Time
	// wrongBy is how far the authority's clock is ahead.
	wrongBy time.Duration
}

func newPulsing() *pulsing {
	return &pulsing{uptime: newUptime(), now: time.Date(2030, 1, 2, 3, 0, 0, 0, time.UTC)}
}

func (p *pulsing) moment() moment { return moment{node: p.now.Add(p.wrongBy), timers: p.now} }

func (p *pulsing) pass(d time.Duration, silent ...protocol.NodeID) {
	for range d / replica.PulsePeriod {
		p.now = p.now.Add(replica.PulsePeriod)
		for id := range protocol.NodeID(protocol.Nodes) {
			if !slices.Contains(silent, id) {
				p.hear(p.moment(), id, replica.Pulse{Time: p.now, Working: true})
			}
		}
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
		if served := p.served(p.moment(), began); served != time.Minute {
			t.Errorf("%s within its budget has served %s of a minute", g, served)
		}
		for _, outage := range []time.Duration{time.Second, time.Minute} {
			began = p.now
			p.pass(outage, append(silent, g.Node(g.Faults()))...)
			p.pass(10 * time.Second)
			if served := p.served(p.moment(), began); served != 10*time.Second {
				t.Errorf("ten seconds after %s without %s, %s are served", outage, g, served)
			}
		}
	}
}

func TestNeitherAHaltNorTheTimeBeforeAStartIsServed(t *testing.T) {
	p := newPulsing()
	began := p.now.Add(-time.Hour)
	p.pass(replica.PulsePeriod + 3*time.Second)
	p.halt(p.moment(), true)
	p.pass(time.Minute)
	p.halt(p.moment(), false)
	p.pass(4 * time.Second)
	if served := p.served(p.moment(), began); served != 7*time.Second {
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
				p.hear(p.moment(), g.Node(i), replica.Pulse{Time: p.moment().node})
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
	for id := range p.working {
		p.working[id].timers = time.Now().Add(time.Hour) // However slow this test is, the pulses are fresh.
	}
	n := &replica.Node{Self: &replica.Self{Options: replica.Options{Clock: steadyclock.New(func() steadyclock.Reading { return steadyclock.Reading{Wall: p.now} })}}}
	v := &outageVotes{node: n, uptime: p.uptime, serviceWanted: 4 * time.Second}
	for settled, want := range map[uint64][]uint64{9: {128, 32, 16, 12}, 129: {132}, 131: nil} {
		v.settled = settled
		if got := v.afterwards(net, 0); !slices.EqualFunc(got, want, func(s protocol.Claim, since uint64) bool { return s == council.ServedClaim(since, v.serviceWanted) }) {
			t.Errorf("after cycle %d it says %v, and not %v", settled, got, want)
		}
	}
}
