package shards

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/protocol"
)

func TestFeedsKeepAwayFromCutoffsButNeverStarve(t *testing.T) {
	for _, cycle := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 5 * time.Minute} {
		net := cast.New(func(g *protocol.Genesis) { g.CycleMS = cycle.Milliseconds() }).Net
		cutoff, stalled, settled := net.Cutoff(7), func() uint64 { return 0 }, func() uint64 { return 7 }
		for _, near := range []time.Duration{-5 * time.Millisecond, 0, 20 * time.Millisecond} {
			if untilLull(net, cutoff.Add(near), settled) == 0 {
				t.Errorf("with cycles of %v, feeds work %v after a cut-off", cycle, near)
			}
		}
		now := cutoff
		for wait := time.Duration(1); wait > 0; wait = untilLull(net, now, stalled) {
			now = now.Add(wait)
		}
		if now.Sub(cutoff) > cycle/2 {
			t.Errorf("with cycles of %v that do not settle, feeds wait for %v", cycle, now.Sub(cutoff))
		}
	}
}

func TestOneMemberCannotHaveManyCyclesIndexedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mallory, ada, calls = 0, 1, 32 // which is what the limiter lets in
		s, slow := &feedService{set: &Set{verdicts: new(verdicts)}}, make(chan struct{})
		var reading [2]atomic.Int32
		ask := func(member protocol.Member) {
			_, _ = s.page(t.Context(), cast.Members[member], 0, 0, func() (feed.Page, error) {
				reading[member].Add(1)
				<-slow
				return feed.Page{}, feed.ErrEarly
			})
		}
		for range calls {
			go ask(mallory)
		}
		synctest.Wait()
		go ask(ada)
		if synctest.Wait(); reading[mallory].Load() > 2 || reading[ada].Load() != 1 {
			t.Errorf("%d pages are being read for Mallory, and %d for Ada", reading[mallory].Load(), reading[ada].Load())
		}
		close(slow)
		if synctest.Wait(); reading[mallory].Load() != calls {
			t.Errorf("only %d of Mallory's pages were read in the end", reading[mallory].Load())
		}
	})
}

// The last cycle that was cut early keeps a cut-off which is days ahead.
func TestFeedsDoNotWaitForTheCutoffOfACycleThatWasCutEarly(t *testing.T) {
	const early = 8 * 288
	w := story.New(t)
	now := w.Net.Opened(1).Add(time.Minute)
	w.Block(protocol.Council, w.ClockVote(protocol.Cut, early))
	repair, _ := w.Council.Network().RepairAt(early+1, now)
	w.Approve(w.Motion(repair), 0, 1, 2, 3, 4)
	net := w.Council.Network()
	story.Want(t, "repairs", net.Repairs, 1)

	cycle := time.Duration(net.CycleMS) * time.Millisecond
	if wait := untilLull(net, now, func() uint64 { return early }); wait > cycle/2 {
		t.Errorf("with cycles of %v, and %v until the next cut-off, feeds wait for %v", cycle, net.Cutoff(early+1).Sub(now), wait)
	}
}
