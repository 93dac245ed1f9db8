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
