package shards

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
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
		s, slow := &feedService{set: &Set{verdicts: newVerdicts(nil, cast.New().Net.Original)}}, make(chan struct{})
		var reading [2]atomic.Int32
		ask := func(member protocol.Member) {
			_, _ = s.page(t.Context(), &pb.Pass{Member: cast.Members[member]}, 0, 0, func() (feed.Page, error) {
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

// The council can settle cycles with its peers' terms while its own shard is stuck. A whole page of such a cycle may be
// of older obligations, and may name as short a security that was listed after the shard's last cut.
func TestAShardThatHasNotCutACycleGivesNoPageOfIt(t *testing.T) {
	const pageOfOutcomes, listed = 4096, "US0378331005"
	carrying := func() *story.World {
		w := story.New(t, func(g *protocol.Genesis) {
			g.Exclusion = protocol.ExcludeMember
			g.CarryCycles = 5
			g.RaiseLimits(2 * pageOfOutcomes)
		})
		trades := make([]protocol.Obligation, pageOfOutcomes)
		for i := range trades {
			trades[i] = w.NewTrade("ada", "bob", "GILT", 1, 1)
		}
		w.Deposit("bob", "GILT", pageOfOutcomes)
		w.Submit(trades...)
		w.Settle()
		return w
	}
	stuck, level := carrying(), carrying()
	level.Enact(protocol.List{ISIN: listed, FaceValue: 100})
	level.Run()
	level.Deposit("ada", protocol.CashName, pageOfOutcomes)
	level.Deposit("bob", protocol.CashName, 1)
	level.Trade("bob", "ada", listed, 1, 1)
	level.Settle()

	ada, _ := level.Net.Member("ada")
	from := feed.Cursor{Cycle: level.Council.Settled()}
	decided := func(standing bool) func(context.Context, uint64, intake.Ref) (outcome.Outcomes, error) {
		return func(_ context.Context, cycle uint64, from intake.Ref) (outcome.Outcomes, error) {
			return outcome.Query{Cycle: cycle, From: outcome.StretchOf(from), Standing: standing}.Answer(level.CouncilRecords), nil
		}
	}
	firstLine := func(w *story.World, read func(*feed.Feed) (feed.Page, error)) string {
		cache, err := feed.OpenCache(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		shard := w.Shards[0]
		page, err := read(feed.New(feed.Source{
			Network: shard.Network, Records: w.Records[shard], Outcomes: decided(false), Unsettled: decided(true),
			Turn: func(_ context.Context, work func()) error {
				work()
				return nil
			},
			IndexTurn: func(_ context.Context, work func(machine.Records, feed.Batches)) error {
				work(w.Records[shard], w.Blob)
				return nil
			},
		}, cache))
		if err != nil {
			return err.Error()
		}
		return outcomeMessages(shard.Network(), "ada", page.Outcomes)[0].Status.Shortfall.Asset
	}
	for name, read := range map[string]func(*feed.Feed) (feed.Page, error){
		"outcomes": func(f *feed.Feed) (feed.Page, error) {
			return f.Outcomes(t.Context(), feed.Reader(ada), from, from.Cycle)
		},
		"exceptions": func(f *feed.Feed) (feed.Page, error) {
			return f.Exceptions(t.Context(), feed.Reader(ada), from, from.Cycle)
		},
		"unsettled": func(f *feed.Feed) (feed.Page, error) { return f.Unsettled(t.Context(), feed.Reader(ada), from, 1) },
	} {
		story.Want(t, name+" at a shard that is level", firstLine(level, read), listed)
		story.Want(t, name+" at one that is stuck", firstLine(stuck, read), feed.ErrEarly.Error())
	}
}
