package authority

import (
	"math"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// With cycles shorter than a hold, each hold would begin before the last had ended.
func TestNoHoldForACutThatIsNotSaid(t *testing.T) {
	n := &replica.Node{Self: &replica.Self{Options: replica.Options{Config: &config.Node{Network: &protocol.Network{}}}}}
	n.Net().CycleMS = 50
	c := &clock{node: n, took: []time.Duration{time.Second}}
	start, elapsed := time.Now(), time.Duration(0)
	n.Clock = steadyclock.New(func() steadyclock.Reading { return steadyclock.Reading{Wall: start.Add(elapsed), Running: elapsed} })
	for ; elapsed < 100*time.Millisecond; elapsed += time.Millisecond {
		if c.readAt(c.node.Net(), c.node.Now(), math.MaxUint64); c.held != 0 {
			t.Fatalf("the log is held for cut %d, with none closed", c.held)
		}
	}
}

func TestTheCutsThatAStalledLogMissesAreSaidTogether(t *testing.T) {
	c := &clock{closed: 4}
	for due := uint64(4); due <= 20; due++ {
		if got := c.lastCutToSay(due, true); got != min(due, 5) {
			t.Fatalf("with cycle %d due, cuts are said up to %d", due, got)
		}
	}
	if got := c.lastCutToSay(20, false); got != 20 {
		t.Fatalf("once the log moves, cuts are said up to %d", got)
	}
}

func TestARestartedClockVotesForNoBalanceCheckOfAnOverdueCycle(t *testing.T) {
	p := newPulsing()
	start := p.now
	net := cast.New(func(g *protocol.Genesis) { g.Origin, g.CycleMS = start.Add(-10*time.Second).UnixMilli(), 1000 }).Net
	votes := p.votes()
	votes.founding = true
	n := votes.node
	n.Config = &config.Node{Network: net}
	n.Clock = steadyclock.New(func() steadyclock.Reading { return steadyclock.Reading{Wall: p.now, Running: p.now.Sub(start)} })
	c := &clock{node: n, outages: votes, drafter: drafter{gatherer: &gatherer{}}}
	checks := func() (cycles []uint64) {
		for range 10 {
			say, _ := c.read()
			for _, s := range say {
				if s.Kind == protocol.BalanceCheckDue {
					cycles = append(cycles, s.Number)
				}
			}
			p.now = p.now.Add(100 * time.Millisecond)
		}
		return slices.Compact(cycles)
	}
	if got := checks(); len(got) > 0 {
		t.Errorf("in cycle 11, with only the log to go by, it votes for the balance checks %v", got)
	}
	for i := range protocol.TitleNet.Quorum() {
		p.hear(p.moment(), protocol.TitleNet.Node(i), replica.Pulse{Time: p.now})
	}
	if got := checks(); !slices.Equal(got, []uint64{12}) {
		t.Errorf("in cycle 12, by a ledger's clocks, it votes for the balance checks %v", got)
	}
}
