//go:build long

package faults

import (
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A ledger is recovered from an old export, behind a gap, and then the council from one disk.
func TestFreezeRecovered(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		genesis := d.Local.GenesisPath()
		first, err := os.ReadFile(genesis)
		d.must(err)
		d.export("history", protocol.ReserveLedger)
		d.mintCash("lost", 600)
		d.awaitState(d.save("settled", 1200), client.Settled)
		d.awaitCash(outsider(2), 1200)
		d.awaitHeadsKept(reserve)
		d.loseReserve()
		d.export("history", protocol.Council, protocol.TitleNet)
		heirs := d.nominateAll(reserve)
		d.korvane("recover plan --genesis %s --history history plan.json new", genesis)
		d.korvane("recover sign --genesis %s --history history --key %s plan.json", genesis, d.Local.IssuerKeyPath(protocol.ReserveLedger))
		d.enact("recover plan.json")
		d.restore(heirs, "history", "plan.json")
		d.mintCash("later", 100)
		d.awaitState(d.save("between", 5), client.Settled)

		d.dropMessages("holding", titleNet...)
		open, cycle := d.save("open", 30), d.next()
		d.await("a cycle to wait for TitleNet", func() bool { return d.closed() > cycle })
		end := d.height(authorities...)
		d.await("the survivor to have the last block", func() bool { return d.infos(authorities[:1])[0].Applied >= end })
		d.kill(authorities...)
		d.dropMessages("", titleNet...)
		d.must(os.RemoveAll(filepath.Join(d.dir, "history")))
		heirs = d.nominateAll(authorities)
		d.korvane("export --history history%s", d.disks("--disk", authorities[0]))
		d.korvane("recover dismiss --genesis %s dismissal.json", genesis)
		d.decree("dismissal.json")
		d.export("history", protocol.Ledgers[:]...)
		d.korvane("recover plan --genesis %s --history history council.json new", genesis)
		d.decree("council.json")
		d.restore(heirs, "history", "council.json")
		d.awaitState(open, client.Settled)

		dir := filepath.Join(os.Getenv("FREEZE_INTO"), "recovered")
		d.export(dir, protocol.Groups[:]...)
		d.must(os.WriteFile(filepath.Join(dir, "genesis.json"), first, 0o600))
		report := d.korvane("audit --genesis %s --history %s --json", filepath.Join(dir, "genesis.json"), dir)
		d.must(os.WriteFile(filepath.Join(dir, "report.json"), []byte(report), 0o600))
	})
}
