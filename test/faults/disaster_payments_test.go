//go:build long

package faults

import (
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// The recovered ledger has no record of these ids. It knows them only from its receipts, with the burn's first try as refused.
func TestDrillLostPaymentsWithoutIDsAreMadeAgainOnceByTheirLines(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		genesis, member := d.Local.GenesisPath(), strings.ReplaceAll(outsider(1), " ", "~")
		exits := func(want int, line string) {
			if _, said, code := d.try("%s %s --asset CASH --genesis %s --timeout %v", line, member, genesis, hung); code != want {
				d.failf("%s exits with %d, and not %d: %s", line, code, want, said)
			}
		}
		const mint, burn = "mint --amount 5000 --to", "burn --amount 3000 --from"
		d.export("history", protocol.ReserveLedger)
		exits(3, burn)
		exits(0, mint)
		exits(0, burn)
		d.awaitState(d.save("settled", 100), client.Settled)
		d.awaitCash(outsider(1), 1000+5000-3000-100)
		d.awaitHeadsKept(reserve)
		d.loseReserve()

		d.export("history", protocol.Council, protocol.TitleNet)
		heirs := d.nominateAll(reserve)
		d.wantText(d.korvane("recover plan --genesis %s --history history plan.json new", genesis), "plan.json", "GAP")
		d.korvane("recover sign --genesis %s --history history --key %s plan.json", genesis, d.Local.IssuerKeyPath(protocol.ReserveLedger))
		d.enact("recover plan.json")
		d.restore(heirs, "history", "plan.json")
		d.awaitState(d.save("afterwards", 10), client.Settled)
		d.awaitCash(outsider(1), 1000-110)

		for range 2 {
			exits(9, mint)
			exits(9, burn)
			d.awaitCash(outsider(1), 1000+5000-3000-110)
		}
	})
}
