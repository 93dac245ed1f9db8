package authority

import (
	"math"
	"testing"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A read waits while the council restores its peers' checkpoint, which may be many cycles and amendments further on.
func TestACycleThatCommitsDuringAReadHasItsOwnCutoff(t *testing.T) {
	const number = 3
	w := story.New(t)
	afterAStateSync := func(read func(*council.Council)) {
		w.Enact(protocol.SetCycle{MS: 2 * w.Net.CycleMS})
		for w.Run(); w.Council.Settled() < number; {
			w.Settle()
		}
		read(w.Council)
	}

	_, response, err := readCycle(afterAStateSync, func() *protocol.Network { return w.Council.Network() }, number)
	if err != nil {
		t.Fatal(err)
	}
	story.Want(t, "the state", response.State, pb.GetCycleResponse_STATE_COMMITTED)
	story.Want(t, "the cut-off", response.CutoffMs, w.Council.Network().Cutoff(number).UnixMilli())
}

// Longer cycles leave room for fewer before their cut-offs overflow.
func TestACycleIsRefusedByTheScheduleThatWouldGiveItsCutoff(t *testing.T) {
	for _, number := range []uint64{0, story.New(t).Net.LastCycle(), math.MaxUint64} {
		w := story.New(t)
		afterAnAmendment := func(read func(*council.Council)) {
			w.Enact(protocol.SetCycle{MS: 3 * w.Net.CycleMS})
			read(w.Council)
		}

		_, response, err := readCycle(afterAnAmendment, func() *protocol.Network { return w.Council.Network() }, number)
		if api.ReasonOf(err) != protocol.Malformed {
			t.Errorf("cycle %d has the cut-off %d, and the error %v", number, response.GetCutoffMs(), err)
		}
	}
}
