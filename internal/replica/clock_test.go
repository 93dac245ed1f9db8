package replica

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// A checkpoint's save, and a move to the archive folder, wait for a calm moment. That is never more than seconds away.
func TestWritingIsNotPutOffUntilTheCutoffOfACycleThatWasCutEarly(t *testing.T) {
	const early = 8 * 288
	w := story.New(t)
	now := w.Net.Opened(1).Add(time.Minute)
	w.Block(protocol.Council, w.ClockVote(protocol.Cut, early))
	repair, _ := w.Council.Network().RepairAt(early+1, now)
	w.Approve(w.Motion(repair), 0, 1, 2, 3, 4)
	story.Want(t, "repairs", w.Council.Network().Repairs, 1)

	self := &Self{Options: Options{
		Config: &config.Node{Network: w.Council.Network()},
		Clock:  steadyclock.New(func() steadyclock.Reading { return steadyclock.Reading{Wall: now} }),
	}}
	if wait := self.untilCalm(); wait > 2*time.Second {
		t.Errorf("with %v until the next cut-off, writing is put off for %v", self.Net().Cutoff(early+1).Sub(now), wait)
	}
	if wait := self.untilAfterRush(); wait > 20*time.Second {
		t.Errorf("a checkpoint is put off for %v", wait)
	}
}

func TestACheckpointWaitsFromTheRushUntilTheOutcomesAreOut(t *testing.T) {
	net := story.New(t).Net
	story.Want(t, "the cycle's length", net.CycleMS, 300_000)
	for sinceCutoff, want := range map[time.Duration]time.Duration{
		-13 * time.Second: 0, -11 * time.Second: 19 * time.Second, 5 * time.Second: 3 * time.Second, 9 * time.Second: 0,
	} {
		self := &Self{Options: Options{
			Config: &config.Node{Network: net},
			Clock:  steadyclock.New(func() steadyclock.Reading { return steadyclock.Reading{Wall: net.Cutoff(2).Add(sinceCutoff)} }),
		}}
		if wait := self.untilAfterRush(); wait != want {
			t.Errorf("%v from a cut-off, a checkpoint waits %v and not %v", sinceCutoff, wait, want)
		}
	}
}
