package authority

import (
	"math"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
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
