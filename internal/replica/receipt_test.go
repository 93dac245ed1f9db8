package replica

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica/quorum"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

func TestNoChunkOfAnOverlongReceiptIsFetched(t *testing.T) {
	const g = protocol.ReserveLedger
	records := machine.Memory{}
	b := machine.Issue(records, protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: 1}, [][]byte{noise(3 * protocol.ChunkSize)})
	replica := &Attester{Self: &Self{Group: g}, records: map[protocol.Slot]machine.Records{streamOf(b.Claim.Slot): records}}
	replica.ready.Store(true)
	asker := int(protocol.Council.Node(0))
	var chunks atomic.Int64
	in := linked(t, cast.New(), unreliable{nowhere(), func(topic transport.Topic, request []byte) ([]byte, error) {
		if topic == TopicItems {
			return replica.serveItems(asker, request)
		}
		chunks.Add(1)
		return replica.serveChunk(asker, request)
	}, g.Node(0)})
	in.node.ready.Store(false) // It has no key to sign with.
	in.Expect(0, []protocol.ReceiptLimit{{Results: 1, Balances: 600}})

	if err := in.fetchItems(t.Context(), b.Claim); err != nil {
		t.Fatal(err)
	}
	if chunks.Load() > 0 || len(in.contents) > 0 || in.refused != b.Claim {
		t.Errorf("%d chunks were fetched, and %d lists kept", chunks.Load(), len(in.contents))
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
			in.receive(machine.Entry{Attestation: c.Attest(b.Claim, signer), Items: b.Items}, true)
		}
		if in.offered > 0 || len(in.contents) > 0 || len(in.fetch) > 0 {
			t.Errorf("%s: %d receipts were given to the log, %d kept and %d asked for", name, in.offered, len(in.contents), len(in.fetch))
		}
	}
}

// The tally keeps only a signer's latest shares, so a corrupt ledger can make it forget an attestation and attest another.
func TestALedgerThatAttestsManyReceiptsForOneNumberHasOneKept(t *testing.T) {
	c := cast.New()
	in := lonely(t, c)
	for i := range 10 {
		b := cast.Receipt(protocol.ReserveLedger, 1, protocol.Report{Changed: []protocol.Leg{{Amount: int64(i)}}})
		in.attester.tally = quorum.Tally{}
		for signer := range protocol.ReserveLedger.Quorum() {
			e := machine.Entry{Attestation: c.Attest(b.Claim, signer)}
			if signer == protocol.ReserveLedger.Quorum()-1 {
				e.Items = b.Items
			}
			in.receive(e, true)
		}
		if len(in.contents) != 1 || in.contents[b.Claim] == nil {
			t.Fatalf("after %d receipts, %d are kept", i+1, len(in.contents))
		}
	}
}

func TestALedgerThatAttestsManyLongReceiptsForOneNumberHasOneStored(t *testing.T) {
	const g = protocol.ReserveLedger
	slot := protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: 1}
	var replica atomic.Pointer[Attester]
	asker := int(protocol.Council.Node(0))
	in := linked(t, cast.New(), unreliable{Network: nowhere(), first: protocol.TitleNet.Node(0), serve: func(topic transport.Topic, request []byte) ([]byte, error) {
		if topic == TopicItems {
			return replica.Load().serveItems(asker, request)
		}
		return replica.Load().serveChunk(asker, request)
	}})
	in.node.ready.Store(false) // It has no key to sign with.
	in.Expect(0, []protocol.ReceiptLimit{{Results: 1, Balances: protocol.PageAccounts}})

	for i := range 3 {
		records, item := machine.Memory{}, noise(2*protocol.ChunkSize)
		item[0] = byte(i)
		b := machine.Issue(records, slot, [][]byte{item})
		next := &Attester{Self: &Self{Group: g}, records: map[protocol.Slot]machine.Records{streamOf(slot): records}}
		next.ready.Store(true)
		replica.Store(next)
		if err := in.fetchItems(t.Context(), b.Claim); err != nil {
			t.Fatal(err)
		}
		if stored := in.node.Fetcher.Blobs.Has(protocol.ManifestOf(item).ChunkHash(0)); stored != (i == 0) {
			t.Errorf("receipt %d: stored is %v", i+1, stored)
		}
	}
}

// A corrupt ledger may give the authorities different long receipts, so that no five store the same.
func TestAnotherLongReceiptIsStoredAfterAWaitThatDoubles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const g = protocol.ReserveLedger
		slot := protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: 1}
		var replica atomic.Pointer[Attester]
		asker := int(protocol.Council.Node(0))
		in := linked(t, cast.New(), unreliable{Network: nowhere(), first: protocol.TitleNet.Node(0), serve: func(topic transport.Topic, request []byte) ([]byte, error) {
			if topic == TopicItems {
				return replica.Load().serveItems(asker, request)
			}
			return replica.Load().serveChunk(asker, request)
		}})
		in.node.ready.Store(false) // It has no key to sign with.
		in.Expect(0, []protocol.ReceiptLimit{{Results: 1, Balances: protocol.PageAccounts}})

		for i, wait := range []time.Duration{0, time.Minute, 2 * time.Minute} {
			records, item := machine.Memory{}, noise(2*protocol.ChunkSize)
			item[0] = byte(i)
			b := machine.Issue(records, slot, [][]byte{item})
			next := &Attester{Self: &Self{Group: g}, records: map[protocol.Slot]machine.Records{streamOf(slot): records}}
			next.ready.Store(true)
			replica.Store(next)
			stored := func() bool {
				if err := in.fetchItems(t.Context(), b.Claim); err != nil {
					t.Fatal(err)
				}
				return in.node.Fetcher.Blobs.Has(protocol.ManifestOf(item).ChunkHash(0))
			}
			if wait > 0 {
				time.Sleep(wait * 3 / 4)
				story.Want(t, "stored before its wait is over", stored(), false)
				time.Sleep(wait / 4)
			}
			story.Want(t, "stored after its wait", stored(), true)
		}
	})
}

// Receipts are urgent, and so go before every batch in an honest proposer's block.
func TestAPeerCannotForwardReceiptsThatNobodyAskedFor(t *testing.T) {
	c := cast.New()
	in := lonely(t, c)
	in.Expect(0, []protocol.ReceiptLimit{{Balances: 10}})
	long := cast.Receipt(protocol.ReserveLedger, 1, protocol.Report{Changed: make([]protocol.Leg, 1000)})
	other := cast.Receipt(protocol.ReserveLedger, 2, protocol.Report{More: true})
	story.Want(t, "a receipt for no instruction", in.node.vet(c.Entry(receipt(2+receiptsAhead))), false)
	story.Want(t, "a receipt that is too long", in.node.vet(c.Entry(long)), false)
	story.Want(t, "the receipt that is due", in.node.vet(c.Entry(receipt(1))), true)
	story.Want(t, "the same again", in.node.vet(c.Entry(receipt(1))), true)
	story.Want(t, "a receipt for the lock that this node is netting", in.node.vet(c.Entry(receipt(2))), true)
	story.Want(t, "another for that number", in.node.vet(c.Entry(other)), false)
}
