package council_test

import (
	"maps"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// The story's council does its jobs within their blocks. So a copy stands for an authority's, which sends the certificates first.
func TestATradeIsNotPendingOnceTheLedgersHaveSettledIt(t *testing.T) {
	knownbug.Expect(t, "status-trails-finality", `the trade is still pending`, func(t *testing.T) {
		w := story.New(t)
		w.Deposit("ada", cash, 10)
		w.Deposit("bob", "GILT", 1)
		trade := w.Trade("ada", "bob", "GILT", 1, 10)
		w.Cut()
		w.Instruct(protocol.Ledgers[:]...)
		c := council.New(w.Net, maps.Clone(w.CouncilRecords.(machine.Memory)))
		story.Want(t, "restoring", c.Restore(w.Council.Snapshot()), nil)
		council.Inline{Council: c, Contributions: w.Intake}.Apply(w.Height(protocol.Council), nil)

		var receipts []machine.Entry
		for _, g := range protocol.Ledgers {
			receipt, _ := machine.ParseEntry(w.Entry(last(w.Receipts[g])))
			receipts = append(receipts, receipt)
		}
		w.Report(protocol.Ledgers[:]...)
		c.Apply(w.Height(protocol.Council), receipts)
		if job := c.Job(); job != nil {
			story.Want(t, "what the copy has sent", job.Issued(),
				[]machine.Bulletin{last(w.Instructions[protocol.Ledgers[0]]), last(w.Instructions[protocol.Ledgers[1]])})
		}
		w.Instruct(protocol.Ledgers[:]...)
		w.Holds("bob", cash, 10, 0)
		w.Holds("ada", "GILT", 1, 0)
		ref, _ := w.Shards[w.Net.Shard(&trade.Identity)].Find(&trade.Identity)
		if !t.Failed() && c.Status(ref).State == outcome.Pending {
			t.Error("both ledgers have settled, and the trade is still pending")
		}
	})
}
