package group

import (
	"sync/atomic"
	"testing"

	"korvane.example/korvane/internal/group/mesh"
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestNoPieceOfAnOverlongReceiptIsFetched(t *testing.T) {
	const g = protocol.ReserveLedger
	records := machine.Memory{}
	b := machine.Issue(records, protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: 1}, [][]byte{noise(3 * protocol.PieceSize)})
	replica := &Node{Group: g, records: map[protocol.Slot]machine.Records{streamOf(b.Statement.Slot): records}}
	replica.ready.Store(true)
	asker := int(protocol.Council.Node(0))
	var pieces atomic.Int64
	in := linked(t, cast.New(), unreliable{nowhere(), func(topic mesh.Topic, request []byte) ([]byte, error) {
		if topic == TopicItems {
			return replica.serveItems(asker, request)
		}
		pieces.Add(1)
		return replica.servePiece(asker, request)
	}, g.Node(0)})
	in.node.ready.Store(false) // It has no key to sign with.
	in.Expect(0, []protocol.ReceiptLimit{{Results: 1, Balances: 600}})

	if err := in.fetchItems(t.Context(), b.Statement); err != nil {
		t.Fatal(err)
	}
	if pieces.Load() > 0 || len(in.contents) > 0 || in.refused != b.Statement {
		t.Errorf("%d pieces were fetched, and %d lists kept", pieces.Load(), len(in.contents))
	}
}

func TestAnOverlongReceiptThatComesWithItsSharesIsNotOrdered(t *testing.T) {
	c := cast.New()
	for name, report := range map[string]protocol.Report{
		"too many results":  {Results: make([]protocol.Result, 2)},
		"too many balances": {Changed: make([]protocol.Leg, 1000)},
	} {
		in := lonely(t, c)
		in.Expect(0, []protocol.ReceiptLimit{{Results: 1, Balances: 10}})
		b := cast.Receipt(protocol.ReserveLedger, 1, report)
		for signer := range protocol.ReserveLedger.Quorum() {
			in.receive(machine.Entry{Attestation: c.Attest(b.Statement, signer), Items: b.Items}, true)
		}
		if in.offered > 0 || len(in.contents) > 0 || len(in.fetch) > 0 {
			t.Errorf("%s: %d receipts were given to the log, %d kept and %d asked for", name, in.offered, len(in.contents), len(in.fetch))
		}
	}
}
