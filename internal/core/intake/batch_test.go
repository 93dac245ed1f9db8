package intake_test

import (
	"math"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A Byzantine node keeps five authorities' attestation that they have a batch until all their disks have been replaced.
func TestABatchThatIsHeldBackLapses(t *testing.T) {
	for cycleMS, cuts := range map[int64]int{300_000: 2, 60_000: 2, 25_000: 4} {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = cycleMS })
		late := w.NewTrade("ada", "bob", "GILT", 10, 100)
		justInTime, heldBack := w.Batch(w.NewTrade("ada", "bob", "GILT", 10, 100)), w.Batch(late)
		for range cuts - 1 {
			w.Cut()
		}
		w.Block(protocol.Council, justInTime)
		story.Want(t, "batches answered", len(w.Answered), 1)

		w.Cut()
		w.LoseBlobs()
		w.Block(protocol.Council, heldBack)
		story.Want(t, "batches answered", len(w.Answered), 1)
		story.Want(t, "the retry", w.Submit(late), []protocol.Answer{{Cycle: uint64(cuts) + 1}})
	}
}

func TestABatchCannotNameACycleFarAhead(t *testing.T) {
	for cycleMS, timely := range map[int64][2]uint64{300_000: {100, 102}, 1000: {41, 161}} {
		net := story.New(t, func(g *protocol.Genesis) { g.CycleMS = cycleMS }).Net
		for cycle, want := range map[uint64]bool{0: false, timely[0] - 1: false, timely[0]: true, timely[1]: true, timely[1] + 1: false, math.MaxUint64: false} {
			if intake.Timely(net, cycle, 100) != want {
				t.Errorf("after 100 cycles of %d ms, that a batch of cycle %d is timely should be %v", cycleMS, cycle, want)
			}
		}
	}
}

func TestEveryBatchThatWasTimelyHasLapsedWhenLapsedBySays(t *testing.T) {
	for _, cycleMS := range []int64{700, 1000, 45_000, 300_000} {
		net := cast.New(func(g *protocol.Genesis) { g.CycleMS = cycleMS }).Net
		const closed = 100
		by, early := intake.LapsedBy(net, closed), false
		for cycle := range by + 10 {
			if intake.Timely(net, cycle, closed) {
				if !intake.Lapsed(net, cycle, by) {
					t.Errorf("at %d ms a cycle, a batch of cycle %d outlives cycle %d", cycleMS, cycle, by)
				}
				early = early || !intake.Lapsed(net, cycle, by-1)
			}
		}
		if !early {
			t.Errorf("at %d ms a cycle, all had lapsed before cycle %d", cycleMS, by)
		}
	}
}

// Every authority parses whatever a peer sends it as a batch, before it has checked any signature.
func TestABatchWithAnEmptyBundleAfterItsLastRowIsMalformed(t *testing.T) {
	net := cast.New().Net
	batch := intake.Batch{Rows: intake.SignedRows(net, bargain("T", 100)), Bundles: []intake.Bundle{{First: 1}}}
	defer func() {
		if fault := recover(); fault != nil {
			t.Errorf("parsing a batch of %d bytes panics: %v", len(batch.Encode()), fault)
		}
	}()
	if _, err := intake.ParseBatch(net, batch.Encode()); err != protocol.ErrMalformed {
		t.Errorf("got %v, want %v", err, protocol.ErrMalformed)
	}
}
