package story

import (
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Away has five authorities say that the service was away in a cycle.
func (w *World) Away(cycle uint64) {
	w.t.Helper()
	w.Block(protocol.Council, w.ClockVote(protocol.Away, cycle))
}

// MakeUp has five authorities say that members have had the time to fund for which a cycle waits.
func (w *World) MakeUp() {
	w.t.Helper()
	owed, madeUp := w.Council.Owed()
	if len(owed) == 0 {
		w.t.Fatal("no cycle waits for funding")
	}
	w.Block(protocol.Council, w.Entry(machine.Bulletin{Claim: madeUp}))
}
