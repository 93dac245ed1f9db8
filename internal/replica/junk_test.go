package replica

import (
	"log/slog"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/protocol"
)

type ledgerRole struct {
	noRole
	records machine.Records
}

func (l ledgerRole) Answered(row []byte) bool { return ledger.Answered(l.records, row) }

func TestAPeerCannotFillThePoolWithOldTransactions(t *testing.T) {
	w := story.New(t)
	mint := func() protocol.Transaction { return w.NewTransaction(protocol.Mint, "", "ada", "CASH", 1) }
	old, fresh := mint(), mint()
	w.Place(old)
	records := w.Records[w.Ledgers[old.Ledger]]
	n := &Node{Self: &Self{Options: Options{Config: &config.Node{Network: w.Net}}, Group: old.Ledger}, Attester: new(Attester), role: ledgerRole{records: records}}

	story.Want(t, "an old ledger transaction", n.vet(cast.FromMembers(old)), false)
	story.Want(t, "old ledger transactions around a new one", n.vet(cast.FromMembers(old, fresh, old)), false)
	story.Want(t, "new ledger transactions, and one that has just been answered", n.vet(cast.FromMembers(fresh, old, mint())), true)
}

func TestOnlyJunkIsHeldAgainstAProposer(t *testing.T) {
	n := &ProposerRecords{Self: &Self{Options: Options{Log: slog.New(slog.DiscardHandler)}, Group: protocol.TitleNet}}
	seat := protocol.TitleNet.Node(2)
	n.judgeMaker(consensus.Block{Height: 1, Maker: 1}, "", 100)
	n.judgeMaker(consensus.Block{Height: 2, Maker: consensus.NoMaker}, machine.Forged, 0)
	for range 2 { // Two state machines find the same.
		n.judgeMaker(consensus.Block{Height: 3, Maker: seat.Index()}, machine.Forged, 0)
	}
	story.Want(t, "the proposers of junk", n.OfJunk(), []protocol.NodeID{seat})
	story.Want(t, "blocks", n.of(seat).junkBlocks, 1)
	n.forgive(seat)
	story.Want(t, "after a handover", n.OfJunk(), nil)
}
