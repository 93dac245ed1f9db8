package heads

import (
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

// counterfoil is confirm, and returns what the member is given.
func (w *world) counterfoil(g protocol.Group, height uint64) protocol.Counterfoil {
	w.Helper()
	guard := w.nodes[g.Node(0)].guard
	cover := guard.Cover
	if g == council && !guard.StartChecked() { // A council that has started out of reach confirms only ballots, decrees and seals.
		cover = guard.CoverUnchecked
	}
	w.grow(height, seats(g)...)
	if err := cover(w.Context(), height); err != nil {
		w.Fatal(err)
	}
	c := guard.Counterfoil()
	if err := w.cast.Net.VerifyCounterfoil(g, c); err != nil || c.Height != height {
		w.Fatalf("block %d is confirmed with a counterfoil of block %d (error: %v)", height, c.Height, err)
	}
	return c
}

// show has a member show a counterfoil to every node of a group, and returns those that stamped it.
func (w *world) show(g protocol.Group, c protocol.Counterfoil) (signers []protocol.NodeID) {
	for _, id := range seats(g) {
		w.nodes[id].guard.Confront(w.Context(), c)
	}
	w.pass(beat)
	for _, s := range c.Stamps {
		signers = append(signers, g.Node(int(s.Signer)))
	}
	return signers
}

// backUp returns what starts the nodes on copies of the disks that they have now.
func (w *world) backUp(ids ...protocol.NodeID) (restore func()) {
	var disks []past
	for _, id := range ids {
		disks = append(disks, w.nodes[id].disk())
	}
	return func() {
		w.kill(ids...)
		w.pass(time.Second)
		for i, id := range ids {
			w.start(disks[i], id)
		}
		w.pass(2 * answerPatience)
	}
}

func TestAMembersCounterfoilStopsAGroupThatHasGoneBackOutOfReach(t *testing.T) {
	for _, g := range protocol.Groups {
		for restarts := range 3 {
			inWorld(t, func(w *world) {
				w.setApart(true, seats(g)...)
				restore := w.backUp(seats(g)...)
				for range restarts {
					w.backUp(seats(g)...)()
				}
				c := w.counterfoil(g, 20)
				restore()
				signers := w.show(g, c)
				w.want("once it is shown the counterfoil", Lack{Height: 20}, signers...)
				w.pass(2 * saveEvery)
				w.backUp(signers...)()
				w.want("after another restart", Lack{Height: 20}, signers...)
				w.grow(20, seats(g)...)
				w.pass(time.Second)
				w.want("with the blocks", Lack{}, seats(g)...)
			})
		}
	}
}

func TestOnlyACounterfoilThatExtendsItsOwnPastStopsAGroup(t *testing.T) {
	all := seats(reserve)
	forked := func(w *world) protocol.Counterfoil {
		w.change(all, func(n *node) { n.forkedAt = 11 })
		return w.counterfoil(reserve, 30)
	}
	for name, other := range map[string]func(w *world, restore func()) protocol.Counterfoil{
		"a fork": func(w *world, restore func()) protocol.Counterfoil {
			restore()
			return forked(w)
		},
		"too few stamps": func(w *world, _ func()) protocol.Counterfoil {
			c := w.counterfoil(reserve, 30)
			c.Stamps = c.Stamps[:2]
			return c
		},
		"one stamp three times": func(w *world, _ func()) protocol.Counterfoil {
			c := w.counterfoil(reserve, 30)
			c.Stamps = slices.Repeat(c.Stamps[:1], 3)
			return c
		},
		"another block's stamps": func(w *world, _ func()) protocol.Counterfoil {
			c := w.counterfoil(reserve, 20)
			c.Height++
			return c
		},
	} {
		for _, restarts := range []bool{false, true} {
			inWorld(t, func(w *world) {
				w.setApart(true, all...)
				restore := w.backUp(all...)
				if restarts {
					restore()
				}
				w.counterfoil(reserve, 20)
				putBack := w.backUp(all...)
				c := other(w, restore)
				putBack()
				w.show(reserve, c)
				w.pass(2 * stallPatience)
				w.want("with a counterfoil of "+name, Lack{}, all...)
			})
		}
	}
}

func TestTheFewKeepersInReachCoverAConfirmation(t *testing.T) {
	inWorld(t, func(w *world) {
		w.kill(seats(council)[:3]...)
		w.restart(seats(reserve)...)
		w.pass(2 * answerPatience)
		c := w.counterfoil(reserve, 11)
		w.start(past{height: 10}, seats(reserve)...)
		w.pass(time.Minute)
		for _, s := range c.Stamps {
			w.want("after the restore", Lack{Height: 11}, reserve.Node(int(s.Signer)))
			w.wantNeverReady(reserve.Node(int(s.Signer)))
		}
	})
}

// The keepers that have the true head are down, so the fork gets no further than counterfoils.
func TestAForkBesideFewKeepersDoesNotStopTheTrueDisks(t *testing.T) {
	inWorld(t, func(w *world) {
		all, few, rest := seats(reserve), seats(council)[:2], seats(council)[2:]
		restore := w.backUp(all...)
		w.kill(few...)
		w.counterfoil(reserve, 20)
		putBack := w.backUp(all...)
		w.kill(slices.Concat(all, rest)...)
		w.restart(few...)
		restore()
		w.change(all, func(n *node) { n.forkedAt = 11 })
		w.counterfoil(reserve, 30)
		putBack()
		w.restart(rest...)
		w.pass(2 * stallPatience)
		w.want("on the true disks", Lack{}, all...)
	})
}

func TestACounterfoilOutlastsItsOtherSigners(t *testing.T) {
	inWorld(t, func(w *world) {
		w.setApart(true, seats(reserve)...)
		restore := w.backUp(seats(reserve)...)
		c := w.counterfoil(reserve, 20)
		restore()
		for _, s := range c.Stamps[1:] {
			w.cast.Succeed(reserve.Node(int(s.Signer)))
		}
		w.show(reserve, c)
		w.cast.Succeed(0)
		w.pass(time.Second)
		w.want("after the handovers", Lack{Height: 20}, reserve.Node(0))
	})
}
