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
	c, dir := cast.New(), t.TempDir()
	open := func(dir string) *ProposerRecords {
		o := Options{Config: &config.Node{Network: c.Net, DataDir: dir}, Log: slog.New(slog.DiscardHandler)}
		return must(openProposerRecords(&Self{Options: o, Group: protocol.TitleNet}))
	}
	n := open(dir)
	seat := protocol.TitleNet.Node(2)
	n.judgeMaker(consensus.Block{Height: 1, Maker: 1}, "", 100)
	n.judgeMaker(consensus.Block{Height: 2, Maker: consensus.NoMaker}, machine.Forged, 0)
	for range 2 { // Two state machines find the same.
		n.judgeMaker(consensus.Block{Height: 3, Maker: seat.Index()}, machine.Forged, 0)
	}
	story.Want(t, "the proposers of junk", n.OfJunk(), []protocol.NodeID{seat})
	blocks, _ := n.of(seat)
	story.Want(t, "blocks", blocks, 1)
	story.Want(t, "after a restart", open(dir).OfJunk(), []protocol.NodeID{seat})
	council := t.TempDir()
	open(council).hearWorker(n.junk.encode())
	story.Want(t, "by a worker's word", open(council).OfJunk(), []protocol.NodeID{seat})
	c.Succeed(seat)
	story.Want(t, "after a handover", n.OfJunk(), nil)
}
