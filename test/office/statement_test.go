//go:build long

package office

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// Bob asks for the statement of a cycle that waits in a halt. Meanwhile a security is listed, and he deposits some of it.
func TestAStatementThatWaitsForItsCycleKnowsWhatIsListedMeanwhile(t *testing.T) {
	m := open(t, 0)
	const listed, faceValue = "XS0000000025", 700
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	first, _ := m.trade("first", plentiful, 1)
	waiting := m.submit(m.ada, first)
	m.awaitCutOf(waiting)

	var printed bytes.Buffer
	parent := t.TempDir()
	cmd := exec.CommandContext(m.ctx, harness.Korvane(t), "statement", "--genesis", m.GenesisPath(), "--member", "bob",
		"--cycle", fmt.Sprint(waiting), "--out", filepath.Join(parent, "statement"), "--timeout", "4m")
	cmd.Stdout = &printed
	cmd.Stderr = &printed
	m.must(cmd.Start())
	// The command makes a folder to write in once it has chosen its period.
	for begun := []os.DirEntry{}; len(begun) == 0; time.Sleep(20 * time.Millisecond) {
		var err error
		begun, err = os.ReadDir(parent)
		m.must(errors.Join(err, m.ctx.Err()))
	}

	m.must(m.Enact(m.ctx, m.client, protocol.List{ISIN: listed, FaceValue: faceValue}))
	issuer, err := m.IssuerKey(protocol.TitleNet)
	m.must(err)
	deposit := protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "new", Postings: []protocol.Posting{{Member: "bob", Asset: listed, Amount: 3}}}
	m.must(m.client.As("", issuer).SignTransaction(&deposit))
	results, err := m.client.As("", issuer).SubmitTransactions(m.ctx, deposit.Ledger, deposit)
	m.must(err)
	m.want("the deposit is applied", results[0].Applied(), "true")
	m.must(m.Enact(m.ctx, m.client, protocol.Resume{}))
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v: %s", err, &printed)
	}

	accounts, err := os.ReadFile(filepath.Join(parent, "statement", "accounts.csv"))
	m.must(err)
	if !strings.Contains(string(accounts), ",closing,"+listed+",3,,,3,0,3,21.00,EUR") {
		t.Errorf("three units have a face amount of 21.00, and the statement has:\n%s", accounts)
	}
}

// The list is held up in its first shard, since nobody reads what it prints. Meanwhile a security is listed, and gets a side in the second.
func TestAnAdviceOfASideKnowsWhatIsListedWhileItsListIsRead(t *testing.T) {
	m := open(t, 0)
	const listed, faceValue = "XS0000000025", 700
	sidesIn := func(shard, count int, isin string) {
		var sides []protocol.Obligation
		for i := 0; len(sides) < count; i++ {
			id := protocol.Identity{TradeDate: m.today, Buyer: "ada", Seller: "bob", TradeID: fmt.Sprint(i)}
			if m.Network().Shard(&id) == shard {
				sides = append(sides, protocol.Obligation{Identity: id, Terms: protocol.Terms{ISIN: isin, Quantity: 3, Cash: 1}, Side: protocol.Side{Reference: "A"}})
			}
		}
		answers, err := m.ada.SendSides(m.ctx, sides...)
		m.must(err)
		for _, a := range answers {
			m.want("the side is kept", a.Kept(), "true")
		}
	}
	sidesIn(0, 600, plentiful)

	dir := filepath.Join(t.TempDir(), "advices")
	cmd := exec.CommandContext(m.ctx, harness.Korvane(t), "unmatched", "--genesis", m.GenesisPath(), "--member", "ada", "--json", "--out", dir, "--timeout", "4m")
	printed, err := cmd.StdoutPipe()
	m.must(errors.Join(err, cmd.Start()))
	_, err = printed.Read(make([]byte, 1))
	m.must(err)
	m.must(m.Enact(m.ctx, m.client, protocol.List{ISIN: listed, FaceValue: faceValue}))
	sidesIn(1, 1, listed)
	_, err = io.Copy(io.Discard, printed)
	m.must(errors.Join(err, cmd.Wait()))

	// A list may lag, and so lack the new side.
	paths, err := filepath.Glob(filepath.Join(dir, "sese.024", "unmatched", "*.xml"))
	m.must(err)
	for _, path := range paths {
		advice, err := os.ReadFile(path)
		m.must(err)
		if bytes.Contains(advice, []byte(listed)) && !bytes.Contains(advice, []byte("<FaceAmt>21.00</FaceAmt>")) {
			t.Errorf("three units have a face amount of 21.00, and the advice is:\n%s", advice)
		}
	}
}
