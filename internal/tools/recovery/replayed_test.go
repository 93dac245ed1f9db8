package recovery

import (
	"fmt"
	"math"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// A successor is ReserveLedger after its recovery.
type successor struct {
	*ledger.Ledger
	records machine.Memory
	order   func(entries ...[]byte)
	// answer has it take the council's new instructions, and the council all its receipts.
	answer func()
}

// recoverCash recovers ReserveLedger from the export. As at a node, each block is offered all the instructions that it lacks.
func (s scene) recoverCash(signed ...protocol.Mark) successor {
	s.missCash()
	plan, err := s.draft(cash, signed...)
	must(s.t, err)
	s.Enact(s.consented(plan))
	s.HandOver()

	records, name, epoch := machine.Memory{}, auditlog.Ledger(cash), s.Net.Epoch()
	l := ledger.New(s.Net, cash, records)
	s.AuditLogs[name] = auditlog.New(name.StateMachine, machine.Memory{})
	var receipts []machine.Bulletin
	apply := func(height uint64, epoch uint32, entries ...[]byte) {
		loaded, err := machine.Load(s.Net, cash, epoch, entries, l, s.Blob)
		must(s.t, err)
		receipts = append(receipts, l.Apply(height, loaded.Entries)...)
		l.File()
		effective, blobs := loaded.Effective()
		s.AuditLogs[name].Record(height, epoch, effective, blobs)
	}
	_, err = source{net: s.Net, dir: s.dir}.read(s.t.Context(), name, reading{upTo: math.MaxUint64}, func(_ *auditlog.Reader, b *auditlog.Block) error {
		if b != nil {
			entries, _ := b.Raw()
			apply(b.Height, b.Epoch, entries...)
		}
		return nil
	})
	must(s.t, err)
	blocks, blobs, err := plan.blocks(s.Net, epoch)
	must(s.t, err)
	s.Keep(blobs...)
	apply(blocks[0].Height, epoch, blocks[0].Entries...)
	for int(l.Taken()) < len(s.Instructions[cash]) {
		var block [][]byte
		for _, instruction := range s.Instructions[cash][l.Taken():] {
			block = append(block, s.Entry(instruction))
		}
		if l.Network().LeavesTraces() != s.Ledgers[cash].Network().LeavesTraces() { // Its snapshots are still those of an earlier version.
			must(s.t, l.Restore(l.Snapshot()))
		}
		apply(l.Version()+1, epoch, block...)
	}
	order := func(entries ...[]byte) {
		must(s.t, l.Restore(l.Snapshot()))
		apply(l.Version()+1, epoch, entries...)
	}
	answer := func() {
		for s.Council.Received(cash) < uint64(len(s.Instructions[cash])) {
			for _, instruction := range s.Instructions[cash][l.Taken():] {
				order(s.Entry(instruction))
			}
			for _, receipt := range receipts[s.Council.Received(cash):] {
				s.Block(protocol.Council, s.Entry(receipt))
			}
		}
	}
	return successor{Ledger: l, records: records, order: order, answer: answer}
}

// drawAndTrade has three cycles settle after ReserveLedger's export, each with a draw before it.
func drawAndTrade(t *testing.T, version int) scene {
	s := newScene(t, func(g *protocol.Genesis) { g.Version = version })
	s.export(cash)
	for range 3 {
		pledge := s.Reserve("ada", "cyd", "CASH", 20)
		s.Run()
		s.End(protocol.Draw, pledge)
		s.Run()
		s.Trade("ada", "bob", "GILT", 1, 1)
		s.Settle()
	}
	return s
}

func TestReplayedCyclesCloseAsTheyDid(t *testing.T) {
	s := drawAndTrade(t, protocol.Version)
	l, ada := s.recoverCash(), s.Account("ada", "CASH").Member()
	for cycle := uint64(1); cycle <= 3; cycle++ {
		story.Want(t, fmt.Sprint("Ada's closing of cycle ", cycle), ledger.Balances(l.records, ada, cycle), ledger.Balances(s.Records[s.Ledgers[cash]], ada, cycle))
		got, _, _ := l.Positions(ada, l.LastVersionOf(cycle))
		want, _, _ := s.Ledgers[cash].Positions(ada, s.Ledgers[cash].LastVersionOf(cycle))
		story.Want(t, fmt.Sprint("her positions in cycle ", cycle), got, want)
	}
}

func TestTheAuditListsTheBalancesOfReplayedCycles(t *testing.T) {
	for _, version := range []int{2, protocol.Version} {
		s := drawAndTrade(t, version)
		s.recoverCash()
		s.export(protocol.Groups[:]...)
		for cycle := int64(1); cycle <= 3; cycle++ {
			a, err := audit.New(s.Net, s.dir)
			must(t, err)
			a.ListBalances(uint64(cycle))
			report, err := a.Run(t.Context())
			must(t, err)
			story.Want(t, "the audit's finding", report.Finding, nil)
			story.Want(t, fmt.Sprint("Ada's cash after cycle ", cycle, " in version ", version), report.Figures.Balances[0], audit.Balance{Member: "ada", Asset: "CASH", Amount: 100 - 21*cycle})
		}
	}
}

func TestALedgerIsRecoveredFromAnExportOfVersionOne(t *testing.T) {
	s := newScene(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	s.export(cash)
	s.Deposit("ada", "CASH", 50)
	s.Trade("ada", "bob", "GILT", 1, 150)
	s.Settle()
	s.Enact(protocol.SetVersion{Version: 2})
	s.Run()
	s.missCash()
	plan, err := s.draft(cash)
	must(t, err)
	story.Want(t, "a gap, though no head shows it", plan.Recovery().HasGap(), true)
	must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil))
	s.Enact(s.consented(plan))
	s.HandOver()
	story.Want(t, "Bob's cash", position(s.World, s.recoveredLedger(plan), "bob").Available, 150)
}
