package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
)

// A beating is a pulser whose beats and log a test makes.
type beating struct {
	*pulser
	now    time.Time
	height uint64
	said   []Pulse
}

func newBeating() *beating {
	now := time.Now().Truncate(time.Second)
	return &beating{pulser: newPulser(now), now: now}
}

func (b *beating) step(took time.Duration, waiting, hearsQuorum bool) {
	before := b.now
	b.now = b.now.Add(took)
	b.observe(b.now, b.height, waiting, hearsQuorum)
	if !b.now.Truncate(PulsePeriod).Equal(before.Truncate(PulsePeriod)) {
		b.said = append(b.said, b.pulse(true))
	}
}

// order has a block take each of some numbers of beats, while entries keep waiting.
func (b *beating) order(beats ...int) {
	for _, count := range beats {
		for range count - 1 {
			b.step(RetryInterval, true, true)
		}
		b.height++
		b.step(RetryInterval, true, true)
	}
}

func (b *beating) told(t Trouble) bool {
	return slices.ContainsFunc(b.said, func(p Pulse) bool { return p.Trouble == t })
}

// Each letter is half a second of a log: idle, with an entry that waits, or with new blocks and more that waits.
func TestPulsesTellOfALogThatStandsStill(t *testing.T) {
	for log, want := range map[string]string{
		"iiiiii":       "++++++",
		"bwbwbwbw":     "++++++++",
		"iwwbiii":      "++--+++",
		"iwwwwwwwbi":   "++------++",
		"bwwbwwbww":    "++--+--+-",
		"bwwbwwbwwbww": "++--+--+--++", // Three slow blocks in a row are load, and earn patience.
	} {
		b := newBeating()
		var got strings.Builder
		for i, step := range log {
			for range PulsePeriod / RetryInterval {
				b.height += map[rune]uint64{'b': 1}[step]
				b.step(RetryInterval, step != 'i', true)
			}
			got.WriteString(map[Trouble]string{NoTrouble: "+", LogStill: "-"}[b.said[i].Trouble])
		}
		if got.String() != want {
			t.Errorf("the log %s has the pulses %s, and not %s", log, &got, want)
		}
	}
}

// The numbers are the tenths of a second that blocks take.
func TestAStarvedLogIsThereWhileItOrders(t *testing.T) {
	quick := slices.Repeat([]int{1}, 210)
	for name, c := range map[string]struct {
		blocks []int
		away   bool
	}{
		"a rush":                             {[]int{1, 2, 3, 3, 4, 15, 3, 20, 15, 40, 90, 3}, false},
		"the same wait with no load":         {[]int{1, 1, 1, 15}, true},
		"or after two failed proposers":      {[]int{1, 5, 1, 5, 1, 15}, true},
		"or when the rush is over":           {slices.Concat([]int{9, 9, 9}, quick, []int{15}), true},
		"a wait that its load cannot excuse": {[]int{3, 3, 3, 30}, true},
		"or that no load can":                {[]int{9, 9, 9, 80, 80, 80, 105}, true},
	} {
		b := newBeating()
		b.order(c.blocks...)
		if b.told(LogStill) != c.away {
			t.Errorf("%s: that the log stood still is told as %v", name, !c.away)
		}
	}
}

func TestALogThatGrowsHasItsQuorumHoweverLateItsHeartbeats(t *testing.T) {
	b := newBeating()
	for range 50 {
		b.height++
		b.step(RetryInterval, true, false)
	}
	if b.told(NoQuorum) {
		t.Error("it says that it has no quorum")
	}
	for range 10 {
		b.step(RetryInterval, false, false)
	}
	if !b.told(NoQuorum) {
		t.Error("a second later, with no block, it still says that it works")
	}
}

func TestOnlyLateTimersLengthenWhatAPulseHolds(t *testing.T) {
	const late = 300 * time.Millisecond
	b := newBeating()
	want := func(when string, holds time.Duration) {
		t.Helper()
		p, err := wire.Parse(b.pulse(true).encode(true), readPulse)
		if err != nil || p.Holds != holds {
			t.Errorf("%s, a pulse holds for %s, and not %s (%v)", when, p.Holds, holds, err)
		}
	}
	b.order(9, 9, 9, 9)
	want("when peers slow the log", ShortestOutage)
	b.step(time.Minute, false, true)
	b.step(late, false, true)
	want("after a pause", ShortestOutage)
	b.step(late, false, true)
	want("when the node is starved", 2500*time.Millisecond)
	b.order(30)
	want("soon afterwards", ShortestOutage)
}

func TestAPulseOfVersion3IsStillRead(t *testing.T) {
	for trouble, want := range map[Trouble]Trouble{NoTrouble: NoTrouble, LogStill: UntoldTrouble} {
		if p, err := wire.Parse(Pulse{Trouble: trouble, Holds: time.Minute}.encode(false), readPulse); err != nil || p.Trouble != want || p.Holds != 0 {
			t.Errorf("one with the trouble %s is read as %+v (%v)", trouble, p, err)
		}
	}
	if _, err := wire.Parse(Pulse{Holds: time.Minute}.encode(true), readPulse); err == nil {
		t.Error("a pulse may hold for a minute")
	}
}

// Each letter is half a second in which some process serves the second shard, or none does.
func TestPulsesNameAShardThatNobodyServes(t *testing.T) {
	for word, want := range map[string]string{
		"sssnsnsss": "--+++++++", "sssnnssss": "--++--+++", "sssnnnnnss": "--++----++",
		"ssnsnsnsnnnnsss": "--+++++++++++++", // It is slow, and not away.
	} {
		now := time.Now()
		w := shardWatch{shards: make([]stallWatch, 2)}
		var got strings.Builder
		for _, step := range word {
			for range PulsePeriod / RetryInterval {
				now = now.Add(RetryInterval)
				w.hear(now, map[rune]ShardSet{'s': {0b11}, 'n': {0b01}}[step])
			}
			got.WriteString(map[bool]string{true: "-", false: "+"}[new(w.pulse(now)).Has(1)])
		}
		if got.String() != want || w.pulse(now) != (ShardSet{}) {
			t.Errorf("%s has the pulses %s, and not %s", word, &got, want)
		}
	}
}
