package council_test

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// The mandate has room for one trade. Three cycles wait for a ledger, and the second has two trades.
func TestATradeWaitsForTheRoomThatAnOutageKeptFromItsMandate(t *testing.T) {
	ok, over := protocol.OK, protocol.OverMandate
	revoke := func(w *story.World) {
		w.Give(w.Mandate(protocol.Mandate{Member: "ada", Venue: xams, Number: 3, Revoke: true}))
	}
	for name, c := range map[string]struct {
		meanwhile func(*story.World)
		want      []protocol.Reason
		// Version 3 judges by the limit at the commit, and the end of a mandate stops an attempt that is under way.
		later []protocol.Reason
	}{
		"nothing happens": {func(*story.World) {}, []protocol.Reason{ok, ok, over, ok}, []protocol.Reason{ok, ok, ok, ok}},
		"it is revoked":   {revoke, []protocol.Reason{ok, over, over, over}, []protocol.Reason{ok, over, over, over}},
		"it is revoked, and given again": {func(w *story.World) {
			revoke(w)
			w.Give(w.NextMandate("ada", xams, none, none))
		}, []protocol.Reason{ok, over, over, over}, []protocol.Reason{ok, over, over, over}},
		"it is lowered": {func(w *story.World) { w.Give(w.NextMandate("ada", xams, 99, 0)) }, []protocol.Reason{ok, over, over, over}, []protocol.Reason{ok, over, over, over}},
		"it is raised":  {func(w *story.World) { w.Give(w.NextMandate("ada", xams, none, 0)) }, []protocol.Reason{ok, ok, over, ok}, []protocol.Reason{ok, ok, ok, ok}},
		"it is revoked once the first cycle has given its room back": {func(w *story.World) {
			for w.Council.Settled() == 0 {
				w.Exchange()
			}
			revoke(w)
			if err := w.Council.Restore(w.Council.Snapshot()); err != nil {
				t.Fatal(err)
			}
		}, []protocol.Reason{ok, ok, over, over}, []protocol.Reason{ok, over, over, over}},
	} {
		for version, want := range map[int][]protocol.Reason{2: c.want, 3: c.later} {
			t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
				w := exchange(t, func(g *protocol.Genesis) { g.Version = version })
				w.Give(w.NextMandate("ada", xams, 100, 0))
				var trades []protocol.Obligation
				for _, count := range []int{1, 2, 1} {
					for range count {
						trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 100))
					}
					w.Cut()
				}
				c.meanwhile(w)
				w.Run()
				if version > 2 {
					w.Settle()
				}
				ends(t, w, trades, want...)
			})
		}
	}
}
