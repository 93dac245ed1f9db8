package governance_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// Those who are left behind have taken the switch for a forgery, and their state is no longer the others'. They must never be heard again.
func TestASwitchThatHasCountedIsEnactedWhateverElseIs(t *testing.T) {
	for name, replaced := range map[string]uint8{"its mover": 0, "one of its five": 4} {
		t.Run("the same cut replaces "+name, func(t *testing.T) {
			w := story.New(t, atFirstVersion)
			older, m := w.Motion(protocol.ReplaceOperator{Authority: replaced, Key: cast.Key("heir")}), w.Motion(w.Net.SwitchTo(2, 6))
			older.Mover = 1
			w.Approve(older, 1, 2, 3, 5, 6)
			w.Block(protocol.Council, w.SwitchEntry(m))
			w.Settle()
			story.Want(t, "the switch", state(w, m), "enacted 5")
			story.Want(t, "the replacement", state(w, older), "enacted 5")
			story.Want(t, "who is left behind", w.Ledgers[protocol.TitleNet].Network().LeftBehind(6), true)
		})
	}
	t.Run("the schedule is repaired before the cut", func(t *testing.T) {
		w := story.New(t, atFirstVersion)
		now := w.Net.Cutoff(1)
		w.Block(protocol.Council, cutTo(w, w.Net, uint64((protocol.MaxMotionLife+time.Hour).Milliseconds()/int64(w.Net.CycleMS))))
		m := w.Motion(w.Net.SwitchTo(2, 6))
		w.Block(protocol.Council, w.SwitchEntry(m))
		repair, _ := w.Net.RepairAt(w.Council.Closed()+1, now)
		w.Approve(w.Motion(repair), 0, 1, 2, 3, 4)
		story.Want(t, "the repairs", w.Council.Network().Repairs, 1)
		w.Cut()
		story.Want(t, "the switch", state(w, m), "enacted 5")
	})
}

// The newcomer was given its seat under the old version, so it may run the old release.
func TestASwitchWaitsForANodeThatHasBeenVotedIn(t *testing.T) {
	w := story.New(t, atFirstVersion)
	w.Enact(w.Successor(protocol.TitleNet.Node(2)))
	w.Run()
	m := w.Motion(second)
	w.Block(protocol.Council, w.SwitchEntry(m))
	story.Want(t, "with the readiness of the node that is leaving", state(w, m), "unknown")
	w.HandOver()
	w.Block(protocol.Council, w.SwitchEntry(m))
	story.Want(t, "with the newcomer's", state(w, m), "open 5")
}
