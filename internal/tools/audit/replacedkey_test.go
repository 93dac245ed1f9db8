package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A transfer waits for a lock, is dropped with its key, and is signed again by the new key. No honest proposer
// puts all that in one block, but a Byzantine one may, and the history is still sound.
func TestATransferThatIsDroppedAndSignedAgainInOneBlockIsAudited(t *testing.T) {
	const reserve = protocol.ReserveLedger
	w := story.New(t)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "GILT", 10)
	w.Trade("ada", "bob", "GILT", 10, 100)
	w.Cut()
	w.Instruct(reserve)
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("new")})
	w.Expire()

	dropped := w.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 30)
	again := dropped
	again.Signature = w.SignAs("new", w.Net.TransactionDigest(&again))
	// The deposit has the next receipt list Ada's balance.
	block := [][]byte{cast.FromMembers(w.NewTransaction(protocol.Mint, "", "ada", "CASH", 1), dropped)}
	for _, instruction := range w.Instructions[reserve][w.Ledgers[reserve].Taken():] {
		block = append(block, w.Entry(instruction))
	}
	w.Block(reserve, append(block, cast.FromMembers(again))...)
	w.Holds("cyd", "CASH", 30, 0)
	w.Run()
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatal(report)
	}
}
