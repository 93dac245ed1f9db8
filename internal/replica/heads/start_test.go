package heads

import (
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

// The handovers come between the check of an answer and its turn on the guard's goroutine.
func TestAHeadOfRetiredKeysIsDroppedThoughItWasCheckedJustBeforeTheHandovers(t *testing.T) {
	inWorld(t, func(w *world) {
		far := past{}.mark(Block, 1000)
		w.answerWith(seats(reserve), signed(far, w.cast.Attest(far.Claim(council), 0, 1, 2, 3, 4)))
		g := w.nodes[6].guard
		forged := g.call(w.Context(), g.keepers[len(g.keepers)-1])
		if len(forged.heads) != 1 {
			t.Fatalf("before the handovers it believes %d heads", len(forged.heads))
		}
		for i := range 3 {
			w.cast.Succeed(council.Node(i))
		}
		w.pass(time.Second)
		g.answers <- g.call(w.Context(), g.keepers[0])
		g.answers <- forged
		w.pass(2 * stallPatience)
		w.want("after three handovers", Lack{}, 6)
	})
}

func TestAStartWaitsUntilItCanTellWhetherItHasTheHead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow(20, seats(reserve)...)
		w.pass(time.Second)
		w.start(past{height: 90, pruned: 50, forkedAt: 11, readsFrom: time.Now().Add(2 * time.Second)}, seats(reserve)...)
		w.pass(3 * time.Second)
		w.wantNeverReady(seats(reserve)...)
		w.want("once it can read its audit log", Lack{Height: 20, Forked: true}, seats(reserve)...)

		w.start(past{height: 20, readsFrom: time.Now().Add(time.Hour)}, seats(reserve)...)
		w.pass(answerPatience + beat)
		w.want("with an audit record that has yet to be repaired", Lack{}, seats(reserve)...)
	})
}

func (w *world) wantNeverReady(ids ...protocol.NodeID) {
	w.Helper()
	w.change(ids, func(n *node) {
		if n.ready {
			w.Errorf("%s passed its guard first", n.id)
		}
	})
}

// It takes two handovers for a ledger's head to lapse, and the second waits until a quorum has carried its heads through the first.
func TestAHeadIsCarriedThroughEachHandoverBeforeTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		wantCarried := func(when string, want uint32) {
			t.Helper()
			w.pass(2 * askEvery)
			for _, id := range seats(reserve) {
				if got := w.nodes[id].guard.Carried(); got != want {
					t.Fatalf("%s, %s has carried its heads to epoch %d", when, id, got)
				}
			}
		}
		w.confirm(reserve, 20)
		w.setApart(true, seats(reserve)...)
		w.cast.Succeed(reserve.Node(0))
		wantCarried("out of reach", 0)
		w.setApart(false, seats(reserve)...)
		wantCarried("in reach", 1)

		w.start(past{height: 10, starts: []protocol.Start{{At: -1}}}, seats(reserve)...) // No counterfoil extends those disks.
		w.cast.Succeed(reserve.Node(1))
		wantCarried("after the restore", 0)
		w.want("after the second handover", Lack{Height: 20}, seats(reserve)...)
	})
}
