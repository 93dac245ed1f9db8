package heads

import (
	"errors"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// confirm has a group order a block, and returns how long its first node holds the confirmation back.
func (w *world) confirm(g protocol.Group, height uint64) time.Duration {
	w.grow(height, seats(g)...)
	began := time.Now()
	if err := w.nodes[g.Node(0)].guard.Cover(w.Context(), height); err != nil {
		w.Fatal(err)
	}
	return time.Since(began)
}

func keepersOf(g protocol.Group) []protocol.NodeID {
	if g.IsLedger() {
		return seats(council)
	}
	return slices.Concat(seats(protocol.TitleNet), seats(reserve))
}

// The keepers lose their power at the same moment.
func TestWhatWasConfirmedAnInstantAgoIsNotLostUnnoticed(t *testing.T) {
	for _, g := range protocol.Groups {
		inWorld(t, func(w *world) {
			for height := uint64(11); height <= 20; height++ {
				if took := w.confirm(g, height); took > 0 {
					t.Errorf("a confirmation waits for %v", took)
				}
			}
			w.kill(seats(g)...)
			w.restart(keepersOf(g)...)
			w.start(past{height: 19}, seats(g)...)
			w.pass(time.Minute)
			w.want("after the restore", Lack{Height: 20}, seats(g)...)
		})
	}
}

func TestAConfirmationWaitsForPeersThatLagByAMoment(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow(11, 0)
		time.AfterFunc(10*time.Millisecond, func() { w.grow(11, seats(council)...) })
		began, g := time.Now(), w.nodes[0].guard
		if err := g.Cover(w.Context(), 11); err != nil || g.covered.Load() != 11 || time.Since(began) > 10*time.Millisecond {
			t.Errorf("after %v block %d is covered (error: %v)", time.Since(began), g.covered.Load(), err)
		}
	})
}

func TestConfirmationsGoOnWithoutKeepers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.change(keepersOf(council), func(n *node) { n.handle = func(int, []byte) {} })
		if first, next := w.confirm(council, 11), w.confirm(council, 12); first < coverPatience || first > coverPatience+beat || next > 0 {
			t.Errorf("with deaf keepers one confirmation waits for %v, and the next for %v", first, next)
		}
		w.restart(keepersOf(council)...)
		w.pass(repeatEvery + askEvery)
		if w.confirm(council, 13); w.nodes[0].guard.covered.Load() != 13 {
			t.Error("a confirmation does not wait for keepers that answer again")
		}
		w.kill(keepersOf(council)...)
		if took := w.confirm(council, 14); took > 0 {
			t.Errorf("with no keeper in reach a confirmation waits for %v", took)
		}
	})
}

func TestAConfirmationWaitsForKeepersThatHavePaused(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, id := range keepersOf(reserve) {
			w.paused[id].Store(true)
		}
		w.setApart(true, keepersOf(reserve)...)
		time.AfterFunc(2*time.Second, func() { w.setApart(false, keepersOf(reserve)...) })
		w.pass(time.Second)
		if took := w.confirm(reserve, 11); w.nodes[reserve.Node(0)].guard.covered.Load() != 11 {
			t.Errorf("a confirmation goes uncovered after %v", took)
		}
		w.setApart(true, keepersOf(reserve)...)
		w.pass(coverPatience)
		if took := w.confirm(reserve, 12); took > 0 {
			t.Errorf("a confirmation waits for %v for keepers that have long been silent", took)
		}
	})
}

// disown has keepers give up a group, and returns what comes of its next confirmation.
func (w *world) disown(g protocol.Group, until uint32, height uint64, keepers ...protocol.NodeID) error {
	for _, id := range keepers {
		w.nodes[id].guard.Disown(g, until)
	}
	w.grow(height, seats(g)...)
	return w.nodes[g.Node(0)].guard.Cover(w.Context(), height)
}

func TestAGroupThatIsGivenUpConfirmsNothing(t *testing.T) {
	for _, g := range protocol.Groups {
		inWorld(t, func(w *world) {
			keepers := keepersOf(g)
			if err := w.disown(g, 1, 11, keepers[:keepers[0].Group().Faults()]...); err != nil {
				t.Errorf("liars stop %s: %v", g, err)
			}
			if first, repeat := w.disown(g, 1, 12, keepers...), w.disown(g, 1, 12); !errors.Is(first, ErrDisowned) || !errors.Is(repeat, ErrDisowned) {
				t.Errorf("%s is given up, and gets the errors %v and %v", g, first, repeat)
			}
			if err := w.disown(g, 0, 13, keepers...); err != nil {
				t.Errorf("%s is let in again: %v", g, err)
			}
		})
	}
}

// One ledger's answers cover the head, while the other's last word is still that the council is given up.
func TestAGroupThatIsLetInAgainWaitsForItsSlowerKeepers(t *testing.T) {
	inWorld(t, func(w *world) {
		if err := w.disown(council, 1, 11, keepersOf(council)...); !errors.Is(err, ErrDisowned) {
			t.Fatalf("the council is given up, and gets the error %v", err)
		}
		w.pass(beat)
		w.change(seats(reserve), func(n *node) {
			handle := n.handle
			n.handle = func(from int, msg []byte) { time.AfterFunc(time.Second, func() { handle(from, msg) }) }
		})
		later := make(chan error, 1)
		time.AfterFunc(time.Second/2, func() { later <- w.nodes[0].guard.Cover(w.Context(), 12) })
		if first, second := w.disown(council, 0, 12, keepersOf(council)...), <-later; first != nil || second != nil {
			t.Errorf("the council is let in again, and gets the errors %v and %v", first, second)
		}
	})
}

func TestAGroupThatIsGivenUpConfirmsNothingOutOfReach(t *testing.T) {
	knownbug.Expect(t, "returning-group-leaves-untold-gap", `it confirms`, func(t *testing.T) {
		inWorld(t, func(w *world) {
			for _, id := range keepersOf(council) {
				w.nodes[id].guard.Disown(council, 1)
			}
			w.kill(keepersOf(council)...)
			if w.disown(council, 1, 11) == nil {
				t.Error("it confirms")
			}
		})
	})
}
