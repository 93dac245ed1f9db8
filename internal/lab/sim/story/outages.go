package story

import (
	"korvane.example/korvane/internal/core/council"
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

// Stakes returns what an authority knows to be at stake in the open cycle.
func (w *World) Stakes() council.Stakes {
	if w.Council.Settled() < w.Council.Closed() {
		stakes := council.UnknownStakes()
		stakes.AnyMandate = w.Council.MandateLog().Taken() > 0
		return stakes
	}
	tally := w.Council.NewTally()
	for shard, chunk := range w.Intake(tally.Cycle()) {
		tally.Add(shard, chunk)
		tally.Reached(shard, w.Height(protocol.Council))
	}
	return tally.Stakes()
}
