package story

import (
	"time"

	"korvane.example/korvane/internal/core/machine"

	"korvane.example/korvane/protocol"
)

// Motion returns a new motion of the first authority, which lapses in a day.
func (w *World) Motion(changes ...protocol.Change) protocol.Motion {
	net := w.Council.Network()
	lapses := net.Opened(w.Council.Closed() + 1).Add(24 * time.Hour)
	return protocol.Motion{Lapses: lapses.UnixMilli(), Repairs: net.Repairs, Note: w.id(), Changes: changes}
}

// ClockVote returns the entry in which five authorities vote for a cut, a balance check or a retention cut-off in
// the present round.
func (w *World) ClockVote(kind protocol.Kind, number uint64) []byte {
	return w.Entry(machine.Bulletin{Claim: w.Council.Governance().ClockVote(kind, number)})
}

// Approve has the council's log order these authorities' approvals.
func (w *World) Approve(m protocol.Motion, authorities ...int) {
	w.t.Helper()
	w.Block(protocol.Council, w.Ballots(m, authorities...)...)
}

// Enact has five approve the changes, and closes the open cycle. The ledgers have yet to be instructed.
func (w *World) Enact(changes ...protocol.Change) {
	w.t.Helper()
	m := w.Motion(changes...)
	if _, ok := m.SetsVersion(); ok {
		w.Block(protocol.Council, w.SwitchEntry(m))
	} else {
		w.Approve(m, 0, 1, 2, 3, 4)
	}
	w.Cut()
	if !w.Council.Network().Enacted(w.Net.MotionDigest(m)) {
		w.t.Fatalf("%v was not enacted: %v", changes, w.Council.Network().Allows(m))
	}
}

// HandOver has the council sign the handover that is due, and all three logs order it.
func (w *World) HandOver() {
	w.t.Helper()
	transition, ok := w.Council.Handover()
	if !ok {
		w.t.Fatal("no handover is due")
	}
	w.Order(w.Countersign(w.Offer(transition)))
}

// Order has every log order a handover.
func (w *World) Order(h protocol.Handover) {
	w.t.Helper()
	if err := w.Net.Learn(h); err != nil {
		w.t.Fatal(err)
	}
	for _, g := range protocol.Groups {
		w.Block(g, machine.HandoverEntry(h).Encode())
		w.epochs[g]++
	}
}
