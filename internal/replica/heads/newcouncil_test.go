package heads

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// covers has a group order a block, and returns what comes of a member's confirmation at one of its nodes.
func (w *world) covers(id protocol.NodeID, height uint64) error {
	w.grow(height, seats(id.Group())...)
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	return w.nodes[id].guard.Cover(ctx, height)
}

func TestACouncilThatHasGoneBackConfirmsNothingOutOfReach(t *testing.T) {
	inWorld(t, func(w *world) {
		w.confirm(council, 11)
		w.pass(renewEvery + saveEvery) // A confirmation waits for one ledger, and either may be the first to come back.
		w.kill(keepersOf(council)...)
		w.start(past{height: 10}, seats(council)...)
		w.pass(time.Minute)
		w.change(seats(council), func(n *node) { n.forkedAt = 11 })
		for _, id := range seats(council) {
			if err := w.covers(id, 11); !errors.Is(err, ErrUnchecked) {
				t.Errorf("%s confirms a second block 11 (error: %v)", id, err)
			}
		}
		w.restart(keepersOf(council)...)
		w.pass(time.Minute)
		w.want("with the ledgers back", Lack{Height: 11, Forked: true}, seats(council)...)
		if w.covers(0, 12) == nil {
			t.Error("it confirms once a ledger has shown the fork")
		}
	})
}

func TestANewlyStartedCouncilWaitsForOneLedgersQuorum(t *testing.T) {
	inWorld(t, func(w *world) {
		w.kill(keepersOf(council)...)
		w.restart(seats(council)...)
		w.restart(slices.Concat(seats(reserve)[:2], seats(protocol.TitleNet)[:2])...)
		w.pass(time.Minute)
		if err := w.covers(0, 11); !errors.Is(err, ErrUnchecked) {
			t.Errorf("with two replicas of each ledger a confirmation gets the error %v", err)
		}
		w.grow(12, seats(council)...)
		began := time.Now()
		if err := w.nodes[0].guard.CoverUnchecked(w.Context(), 12); err != nil || time.Since(began) > beat {
			t.Errorf("a ballot waits for %v, and gets the error %v", time.Since(began), err)
		}
		w.restart(reserve.Node(2))
		if err := w.covers(0, 13); err != nil {
			t.Errorf("with three replicas of one ledger: %v", err)
		}
		w.kill(keepersOf(council)...)
		w.pass(time.Minute)
		if err := w.covers(0, 14); err != nil {
			t.Errorf("once the ledgers have gone again: %v", err)
		}
	})
}

func TestAnAuthorityTakesTheWordOfThreePeersAndNotOfTwo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.kill(keepersOf(council)...)
		all := seats(council)
		for i, restarted := range [][]protocol.NodeID{all[:4], all[3:], all[:1]} {
			w.restart(restarted...)
			w.pass(2 * time.Second)
			if err := w.covers(restarted[0], uint64(11+i)); err != nil {
				t.Errorf("after a restart of %v: %v", restarted, err)
			}
		}
		w.restart(all[:5]...)
		w.pass(time.Minute)
		if err := w.covers(0, 20); !errors.Is(err, ErrUnchecked) {
			t.Errorf("after a restart of five a confirmation gets the error %v", err)
		}
	})
}

func TestANewlyStartedLedgerConfirmsWithoutTheCouncil(t *testing.T) {
	inWorld(t, func(w *world) {
		w.kill(seats(council)...)
		w.restart(seats(reserve)...)
		w.pass(2 * time.Second)
		if took := w.confirm(reserve, 11); took > beat {
			t.Errorf("a confirmation waits for %v", took)
		}
	})
}

// This is the price of the test above.
func TestALedgerThatHasGoneBackConfirmsNothingOutOfReach(t *testing.T) {
	knownbug.Expect(t, "restored-group-serves-unasked", `it confirms a second block 11`, func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.confirm(reserve, 11)
			w.kill(keepersOf(reserve)...)
			w.start(past{height: 10}, seats(reserve)...)
			w.pass(time.Minute)
			if w.covers(reserve.Node(0), 11) == nil {
				t.Error("it confirms a second block 11")
			}
		})
	})
}
