package authority

import (
	"context"
	"math/big"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/internal/server/shards"
)

// slowCounts has shards that take a second over each page, with one obligation and one page for each batch.
func slowCounts(read *atomic.Int64) *counts {
	notHeld := func(context.Context, shards.UnsettledRequest) (feed.Sums, error) {
		return feed.Sums{}, shards.ErrNotHeld
	}
	return newCounts(notHeld, func(ctx context.Context, q shards.UnsettledRequest) (shards.UnsettledPage, error) {
		page := shards.UnsettledPage{Next: q.From}
		if uint64(q.From.Row) == q.Batch {
			page.Next.Cycle++
			return page, nil
		}
		read.Add(1)
		page.Obligations = []council.Unsettled{{FirstCycle: 1}}
		page.Next.Row++
		return page, idle.For(ctx, time.Second)
	})
}

func atBatch(batch uint64) api.Point { return api.PointOf(apiserver.Counts{api.BatchMark(0): batch}) }

func TestACountGoesOnForAsLongAsItIsAskedFor(t *testing.T) {
	net := cast.New().Net
	synctest.Test(t, func(t *testing.T) {
		var read atomic.Int64
		all := slowCounts(&read)
		first := all.of(t.Context(), net, 0, atBatch(100))
		for range 20 {
			time.Sleep(10 * time.Second)
			if all.of(t.Context(), net, 0, atBatch(100)) != first {
				t.Fatal("the count was begun again")
			}
		}
		if <-first.done; first.err != nil || first.obligations.Load() != 100 || read.Load() != 100 {
			t.Errorf("it has %d obligations from %d pages: %v", first.obligations.Load(), read.Load(), first.err)
		}

		forsaken := all.of(t.Context(), net, 0, atBatch(101))
		time.Sleep(time.Minute)
		if <-forsaken.done; forsaken.err == nil || read.Load() > 120 || all.memory.Weight() > 0 {
			t.Errorf("%d pages were read, and %d bytes are kept: %v", read.Load(), all.memory.Weight(), forsaken.err)
		}
	})
}

func TestOneMembersCountsEndNobodyElses(t *testing.T) {
	net := cast.New().Net
	synctest.Test(t, func(t *testing.T) {
		all := slowCounts(new(atomic.Int64))
		all.memory = eviction.NewPool((countsPerMember + 4) * countOverhead)
		modest, refused := all.of(t.Context(), net, 1, atBatch(10)), 0
		for cycle := range uint64(1000) {
			if all.of(t.Context(), net, 0, atBatch(1).Join(api.PointOf(apiserver.Counts{api.CycleMark: cycle}))) == nil {
				refused++
			}
			time.Sleep(10 * time.Millisecond)
		}
		if <-modest.done; modest.err != nil || refused < 1000-11*countsPerMember {
			t.Errorf("%d of the flood's counts were refused, and the other ended with %v", refused, modest.err)
		}
	})
}

func TestPagesOfFundingHaveEachFlowOnce(t *testing.T) {
	const days, each = 3, flowsPerPage / 2
	var needs council.Needs
	for day := range int64(days) {
		needs.Days = append(needs.Days, council.DayNeeds{})
		for i := range int64(each) {
			n := big.NewInt(day*each + i)
			needs.Days[day].Assets = append(needs.Days[day].Assets, council.Need{Out: n, In: n, Needed: n, IfAdmitted: n})
		}
	}
	net := cast.New().Net
	first := fundingPage(net, needs, 0)
	second := fundingPage(net, needs, int(first.NextSkip))
	for day := range days {
		flows := append(first.Days[day].Flows, second.Days[day].Flows...)
		if len(flows) != each || flows[0].Out != needs.Days[day].Assets[0].Out.String() || second.NextSkip != 0 {
			t.Errorf("day %d has %d flows, and the next page skips %d", day, len(flows), second.NextSkip)
		}
	}
}
