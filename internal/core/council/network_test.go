package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// The way to change the number of shards is a new genesis, which may well keep the name and the keys.
// If the old instructions were valid there, relaying them to one ledger would deliver bonds without payment.
func TestANewGenesisAcceptsNothingSignedForTheOld(t *testing.T) {
	old := story.New(t)
	mint := old.NewTransaction(protocol.Mint, "", "ada", cash, 1_000_000)
	old.Place(mint)
	old.Deposit("bob", "GILT", 10)
	trade := old.Trade("ada", "bob", "GILT", 10, 100)
	old.Settle()

	for name, change := range map[string]func(*protocol.Genesis){
		"origin": func(g *protocol.Genesis) { g.Origin++ },
		"shards": func(g *protocol.Genesis) { g.Shards++ },
	} {
		next := story.New(t, change)
		story.Want(t, "the old mint, with a new "+name, next.Net.CheckTransactions(protocol.ReserveLedger, []protocol.Transaction{mint})[0], protocol.BadSignature)
		story.Want(t, "the old trade, with a new "+name, next.Net.CheckObligations([]protocol.Obligation{trade})[0], protocol.BadSignature)
		for _, instruction := range old.Instructions[titleNet] {
			story.Want(t, "an old instruction, with a new "+name, next.Net.Verify(old.Attest(instruction.Claim)), protocol.ErrBadShare)
		}
	}
}
