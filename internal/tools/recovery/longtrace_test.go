package recovery

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// padReceipts gives each so many more payments. One tag stands for them all.
func (s scene) padReceipts(payments int) {
	s.editReceipts(func(report *protocol.Report) {
		report.Trace.Payments = append(report.Trace.Payments, make([]protocol.PaymentTag, payments)...)
	})
}

// editReceipts has the council take ReserveLedger's new receipts, after a change.
func (s scene) editReceipts(edit func(*protocol.Report)) {
	s.Instruct(cash)
	for i := s.Council.Received(cash); i < uint64(len(s.Receipts[cash])); i++ {
		receipt := &s.Receipts[cash][i]
		report, err := protocol.ParseReport(receipt.Items)
		must(s.t, err)
		edit(&report)
		*receipt = machine.Issue(machine.Memory{}, receipt.Claim.Slot, report.Items())
	}
	s.Report(cash)
}

func TestALostPaymentCountsOnceAmongMillions(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	lost := s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 90)
	s.Place(lost)
	for range 5 {
		s.Reserve("cyd", "bob", "CASH", 10)
		s.padReceipts(protocol.MaxTracedPayments - 1)
	}
	l := s.recoverCash()
	l.order(cast.FromMembers(&lost))
	story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd"), position(s.World, s.Ledgers[cash], "cyd"))
	story.Want(t, "the supply", s.audited().Cash, 190)
}

// Nobody signs for the blobs of a replay, so a proposer could name one that is nowhere.
func TestALongReplayIsRestoredAndNeverFetchedAgain(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	s.Reserve("ada", "bob", "CASH", 10)
	s.padReceipts(protocol.ChunkSize / 10)
	s.missCash()
	q := Request{Network: s.Net, History: s.dir}
	var node *config.Node
	for i := range cash.Size() {
		keys, err := config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key"))
		must(t, err)
		node = &config.Node{ID: cash.Node(i), Keys: keys, Folder: t.TempDir(), DataDir: t.TempDir(), Network: s.Net}
		q.Seats = append(q.Seats, protocol.ReplaceNode{Node: node.ID, Info: keys.Info("a.example:1", "a.example:2")})
	}
	plan, err := Draft(t.Context(), q)
	must(t, err)
	s.Enact(s.consented(plan))
	s.HandOver()
	must(t, Restore(t.Context(), Processes{node}, s.dir, plan, slog.New(slog.DiscardHandler)))

	blocks, blobs, err := plan.blocks(s.Net, 1)
	must(t, err)
	story.Want(t, "its manifests and chunks", len(blobs), 3)
	s.Keep(blobs...)
	l := s.recoveredLedger(plan)
	forged, err := machine.ParseEntry(blocks[0].Entries[0])
	must(t, err)
	forged.Stored.Claim.Root[0]++
	_, _, admitted := machine.Admit(s.Net, cash, forged.Encode())
	story.Want(t, "a forgery is admitted", admitted, false)
	_, err = machine.Load(s.Net, cash, 1, slices.Concat([][]byte{forged.Encode()}, blocks[0].Entries), l, func(protocol.Hash) ([]byte, error) {
		t.Error("a blob is fetched")
		return nil, nil
	})
	must(t, err)
}

func TestWhatIsLostAfterTheSwitchCountsOnceThoughTheExportIsOlder(t *testing.T) {
	s := newScene(t, func(g *protocol.Genesis) { g.Version = 2 })
	s.export(cash)
	lost := []protocol.Transaction{s.NewTransaction(protocol.Mint, "", "dee", "CASH", 7), s.NewTransaction(protocol.Mint, "", "cyd", "CASH", 90)}
	s.Place(lost[0])
	s.Trade("dee", "bob", "GILT", 1, 7)
	s.Settle()
	s.Settle()
	s.Enact(protocol.SetVersion{Version: 3})
	s.Run()
	s.Place(lost[1])
	s.Trade("cyd", "bob", "GILT", 1, 80)
	s.Settle()
	l := s.recoverCash()
	l.order(cast.FromMembers(&lost[0], &lost[1]))
	story.Want(t, "cyd's cash", position(s.World, l.Ledger, "cyd").Available, 10)
	owed := s.audited().Unrepaid
	story.Want(t, "what the issuer must still burn", []any{len(owed), owed[0].Member, owed[0].Amount}, []any{1, "dee", int64(7)})
	back := s.NewTransaction(protocol.Burn, "", "dee", "CASH", 7)
	back.ID = "recovery-1"
	back.Signature = s.SignAs("reserve issuer", s.Net.TransactionDigest(&back))
	l.order(cast.FromMembers(&back))
	story.Want(t, "dee's cash", position(s.World, l.Ledger, "dee").Available, 0)
}

func TestADepositIsOwedThoughNoPaymentWasLostAfterTheSwitch(t *testing.T) {
	s := newScene(t, func(g *protocol.Genesis) { g.Version = 2 })
	s.export(cash)
	s.Deposit("dee", "CASH", 7)
	s.Trade("dee", "bob", "GILT", 1, 7)
	s.Settle()
	s.Enact(protocol.SetVersion{Version: 3})
	s.Run()
	s.recoverCash()
	story.Want(t, "what is owed", s.audited().Unrepaid, []audit.Deposit{{Member: "dee", Asset: "CASH", Amount: 7}})
}
