package client

import (
	"testing"
	"time"

	"korvane.example/korvane/api"
)

func TestAFeedDoesNotWaitByItsOwnClockForCyclesThatItHasSeenCommitted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	last := w.Network().Due(time.Now()) + 10
	ctx, listed := AtLeast(w.ctx, api.PointOf(map[api.Mark]uint64{api.CycleMark: last})), 0
	for page, err := range w.alice.Outcomes(ctx, Cursor{Cycle: last - 1}, last) {
		w.must(err)
		listed += len(page.Outcomes)
	}
	if listed != 4 {
		t.Errorf("%d outcomes are listed", listed)
	}
}
