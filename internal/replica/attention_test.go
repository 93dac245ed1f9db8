package replica

import (
	"testing"
	"time"
)

func TestANodeTrustsItsTimesOnlyWhileItKeepsUp(t *testing.T) {
	var a attention
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		what          string
		beats         int
		every         time.Duration
		keepsUp, want bool
	}{
		{what: "just after its start", beats: 5, every: RetryInterval, keepsUp: true},
		{what: "later", beats: 20, every: RetryInterval, keepsUp: true, want: true},
		{what: "after a pause", beats: 1, every: time.Second, keepsUp: true},
		{what: "before every peer has reported", beats: 10, every: RetryInterval, keepsUp: true},
		{what: "once they have", beats: 10, every: RetryInterval, keepsUp: true, want: true},
		{what: "while it is behind", beats: 100, every: RetryInterval},
		{what: "once it has caught up", beats: 20, every: RetryInterval, keepsUp: true, want: true},
	} {
		for range step.beats {
			now = now.Add(step.every)
			a.note(step.keepsUp, now)
		}
		if a.held(now) != step.want {
			t.Errorf("%s, that the node trusts its times is %v", step.what, !step.want)
		}
	}
	if a.held(now.Add(time.Second)) {
		t.Error("a node trusts its times between a pause and its next beat")
	}
}
