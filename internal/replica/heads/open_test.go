package heads

import (
	"testing"
	"time"

	"korvane.example/korvane/test/knownbug"
)

func TestAGroupThatHasGoneBackConfirmsNothingOutOfReach(t *testing.T) {
	knownbug.Expect(t, "restored-group-serves-unasked", `passed its guard first`, func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.confirm(reserve, 20)
			w.setApart(true, seats(reserve)...)
			w.start(past{height: 10}, seats(reserve)...)
			w.pass(time.Minute)
			w.wantNeverReady(seats(reserve)...)
		})
	})
}

func TestAHeadOutlastsItsSigners(t *testing.T) {
	knownbug.Expect(t, "head-lapses-after-replacement", `after the handovers, .* whether it signs is true`, func(t *testing.T) {
		inWorld(t, func(w *world) {
			lost := past{}.mark(Block, 20)
			w.answerWith(seats(council), signed(lost, w.cast.Attest(lost.Claim(reserve), 0, 1, 2)))
			w.restart(seats(reserve)...)
			w.pass(time.Second)
			w.want("after the restore", Lack{Height: 20}, seats(reserve)...)
			w.cast.Succeed(reserve.Node(0))
			w.cast.Succeed(reserve.Node(1))
			w.pass(time.Second)
			w.want("after the handovers", Lack{Height: 20}, reserve.Node(3))
		})
	})
}

func TestAForkIsFoundThoughTheHeadsBlockIsPruned(t *testing.T) {
	knownbug.Expect(t, "fork-after-pruning", `on a pruned fork, .* whether it signs is true`, func(t *testing.T) {
		inWorld(t, func(w *world) {
			lost := past{}.mark(Block, 20)
			w.answerWith(seats(council), signed(lost, w.cast.Attest(lost.Claim(reserve))))
			w.start(past{height: 90, pruned: 50, forkedAt: 11}, seats(reserve)...)
			w.pass(time.Minute)
			w.want("on a pruned fork", Lack{Height: 20, Forked: true}, seats(reserve)...)
		})
	})
}

func TestTheFewKeepersInReachCoverAConfirmation(t *testing.T) {
	knownbug.Expect(t, "few-keepers-no-cover", `after the restore, .* whether it signs is true`, func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.kill(seats(council)[:3]...)
			w.restart(seats(reserve)...)
			w.pass(2 * answerPatience)
			w.confirm(reserve, 11)
			w.start(past{height: 10}, seats(reserve)...)
			w.pass(time.Minute)
			w.want("after the restore", Lack{Height: 11}, seats(reserve)...)
		})
	})
}
