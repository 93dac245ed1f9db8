package replica

import (
	"strings"
	"testing"
	"time"
)

// Each letter is half a second of a log: idle, with an entry that waits, or with a new block and more that waits.
func TestPulsesTellOfALogThatStandsStill(t *testing.T) {
	for log, want := range map[string]string{
		"iiiiii":       "++++++",
		"bwbwbwbw":     "++++++++",
		"iwwbiii":      "++--+++",
		"iwwwwwwwbi":   "++------++",
		"bwwbwwbwwbww": "++--+--+--+-",
	} {
		now := time.Now()
		w := stallWatch{moved: now}
		var got strings.Builder
		for i, step := range log {
			w.observe(now.Add(time.Duration(i)*PulsePeriod), uint64(strings.Count(log[:i+1], "b")), step != 'i')
			got.WriteString(map[bool]string{true: "+", false: "-"}[w.pulse()])
		}
		if got.String() != want {
			t.Errorf("the log %s has the pulses %s, and not %s", log, &got, want)
		}
	}
}

// Each letter is half a second in which some process serves the second shard, or none does.
func TestPulsesNameAShardThatNobodyServes(t *testing.T) {
	for word, want := range map[string]string{"sssnsnsss": "--+++++++", "sssnnssss": "--++--+++", "sssnnnnnss": "--++----++"} {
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
