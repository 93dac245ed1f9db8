package heads

import (
	"context"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

const oneWay = 15 * time.Millisecond

// drop has some nodes ignore the messages of one kind from some senders.
func (w *world) drop(kind byte, from func(int) bool, at ...protocol.NodeID) {
	w.change(at, func(n *node) {
		handle := n.handle
		n.handle = func(sender int, msg []byte) {
			if msg[0] != kind || !from(sender) {
				handle(sender, msg)
			}
		}
	})
}

// far puts all nodes one delay apart, and ends the world only when nothing is on its way.
func far(t *testing.T, plot func(*world)) {
	inWorld(t, func(w *world) {
		w.locked(func() { w.delay = oneWay })
		plot(w)
		for _, g := range protocol.Groups {
			w.kill(seats(g)...)
		}
		w.pass(time.Second)
	})
}

func TestAConfirmationWaitsForOneDelayInItsGroupAndARoundTripToTheKeepers(t *testing.T) {
	for _, g := range protocol.Groups {
		far(t, func(w *world) {
			w.drop(msgMarks, everyPeer, seats(g)...)
			for height := uint64(11); height <= 30; height++ {
				if took := w.confirm(g, height); took != 3*oneWay || w.nodes[g.Node(0)].guard.covered.Load() != height {
					t.Errorf("%s confirms block %d after %v", g, height, took)
				}
			}
		})
	}
}

func TestAForeseenBlockIsCoveredBeforeAnybodyWaits(t *testing.T) {
	far(t, func(w *world) {
		w.nodes[0].guard.Grew(11, false)
		w.grow(11, seats(council)...)
		w.nodes[0].guard.Grew(11, true)
		w.grow(14, seats(council)...)
		w.pass(3 * oneWay)
		if own, other := w.nodes[0].guard.covered.Load(), w.nodes[1].guard.covered.Load(); own != 11 || other >= 11 {
			t.Errorf("the node that foresaw block 11 has covered %d, and another %d", own, other)
		}
	})
}

func TestPeersOfTheLastReleaseAreAskedAtOnce(t *testing.T) {
	far(t, func(w *world) {
		w.drop(msgOffer, func(peer int) bool { return peer >= 3 }, 0)
		w.confirm(council, 11+offerLag)
		for height := uint64(12 + offerLag); height <= 30; height++ {
			if took := w.confirm(council, height); took != 4*oneWay || w.nodes[0].guard.covered.Load() != height {
				t.Errorf("block %d is confirmed after %v", height, took)
			}
		}
	})
}

func TestOffersThatAreLostAreAskedFor(t *testing.T) {
	far(t, func(w *world) {
		w.confirm(council, 11)
		w.drop(msgOffer, everyPeer, 0)
		if took := w.confirm(council, 12); took > 2*beat+4*oneWay || w.nodes[0].guard.covered.Load() != 12 {
			t.Errorf("the block is confirmed after %v", took)
		}
	})
}

func TestFalseOffersCountForNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.kill(seats(council)[4:]...)
		block := past{}.mark(Block, 11)
		forged := parcel{
			heads: []head{signed(block, w.cast.Attest(past{}.mark(Block, 10).Claim(council), 4))},
			foils: []protocol.Counterfoil{{Height: 11, Hash: block.Hash, Stamps: []protocol.Stamp{{SignatureShare: protocol.SignatureShare{Signer: 4}}}}},
		}
		w.nodes[0].handle(4, append([]byte{msgOffer}, forged.encode()...))
		w.grow(11, seats(council)[:4]...)
		g := w.nodes[0].guard
		g.Grew(11, true)
		w.pass(time.Second)
		if g.Kept() != 10 || g.Counterfoil().Height != 10 {
			t.Errorf("it has the head of block %d and the counterfoil of %d", g.Kept(), g.Counterfoil().Height)
		}
	})
}

func TestOneSeatCannotKeepAKeepersDiskBusy(t *testing.T) {
	inWorld(t, func(w *world) {
		keeper := w.nodes[reserve.Node(0)]
		w.locked(func() { keeper.saves = 0 })
		for i := range uint64(10_000) {
			keeper.handle(6, wire.AppendUint(wire.AppendUint(wire.AppendUint([]byte{msgDepositNow}, 1+i), keeper.guard.run), i))
			time.Sleep(100 * time.Microsecond)
		}
		w.locked(func() {
			if most := savesInARow + savesPerSecond + int(time.Second/rationedSave); keeper.saves > most {
				t.Errorf("one second of it cost %d saves", keeper.saves)
			}
		})
		w.kill(seats(protocol.TitleNet)...)
		w.kill(reserve.Node(1))
		if took := w.confirm(council, 11); took > 0 {
			t.Errorf("another seat waits for %v", took)
		}
	})
}

func TestAKeeperStopsAtOnceWhileASaveIsRationed(t *testing.T) {
	inWorld(t, func(w *world) {
		ctx, stop := context.WithCancel(w.Context())
		keeper := w.nodes[reserve.Node(0)]
		w.kill(keeper.id)
		signal(keeper.guard.rationed)
		go func() {
			time.Sleep(time.Millisecond)
			stop()
		}()
		began := time.Now()
		if err := keeper.guard.untilSaving(ctx, began); err == nil || time.Since(began) > time.Millisecond {
			t.Errorf("it ended after %v with %v", time.Since(began), err)
		}
	})
}
