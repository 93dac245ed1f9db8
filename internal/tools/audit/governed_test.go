package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// Five authorities leave something out of the shards' audit logs that the council's has. Each log is sound in itself,
// and the council has netted just what the shards saved.
func TestAShardThatWasNotToldWhatTheCouncilDecidedIsFound(t *testing.T) {
	// An amendment applies from the next cycle, and a mandate at once.
	signed := func(w *story.World) {
		w.Settle()
		w.Trade("ada", "bob", "GILT", 1, 10)
	}
	fromVenue := func(w *story.World) {
		w.VenueTrade("XAMS", "ada", "bob", "GILT", 1, 10)
		w.Settle()
	}
	for name, test := range map[string]struct{ hidden, trade func(*story.World) }{
		"a replaced key": {trade: signed, hidden: func(w *story.World) {
			w.Approve(w.Motion(protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob again")}), 0, 1, 2, 3, 4)
		}},
		"a lowered mandate": {trade: fromVenue, hidden: func(w *story.World) { w.Give(w.NextMandate("bob", "XAMS", 0, 0)) }},
		"a suspension":      {trade: signed, hidden: func(w *story.World) { w.Approve(w.Motion(protocol.Suspend{Member: "bob"}), 0, 1, 2, 3, 4) }},
	} {
		t.Run(name, func(t *testing.T) {
			untold := withVenue(t)
			test.trade(untold)
			untold.Settle()

			w := withVenue(t)
			w.Shards = untold.Shards
			test.hidden(w)
			w.Settle()
			w.Settle()
			w.Holds("ada", "GILT", 1, 0)
			e := exportOf(t, untold)
			for _, name := range []auditlog.Name{auditlog.Council, auditlog.Ledger(protocol.TitleNet), auditlog.Ledger(protocol.ReserveLedger)} {
				e.put(name, file(t, w, name))
			}
			e.fails(auditlog.Council, "by the cut of cycle 1, shard-0.tape has other amendments or mandates")
		})
	}
}
