package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestATradeThatEndsLateIsRememberedForADayMore(t *testing.T) {
	for _, dated := range []bool{false, true} {
		w := exchange(t, fourADay)
		w.Enact(protocol.Halt{})
		var timing protocol.Timing
		if dated {
			timing.LastDay = w.Today()
		}
		o := w.DatedTrade(timing, "ada", "bob", "GILT", 1, 10)
		cutMore(w, 4*uint64(w.Net.TradeDays+5))
		w.Enact(protocol.Resume{})
		w.Run()
		story.Want(t, "that it has ended", w.Status(o).Final(), true)
		for cycles := range 5 {
			_, due := w.Council.RetentionCutoff()
			story.Want(t, "that its date may be forgotten", due > o.TradeDate, cycles == 4)
			w.Settle()
		}
	}
}
