package replica

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

func TestALongReceiptIsFetchedOnlyIfItsFragmentsDoNotMakeIt(t *testing.T) {
	const g = protocol.ReserveLedger
	for _, c := range []struct {
		name    string
		bytes   int
		senders []int
		spoil   func(*fragment)
		fetches bool
	}{
		{name: "the first three", bytes: 3*protocol.ChunkSize + 1, senders: []int{0, 1, 2}},
		{name: "the last three", bytes: 3*protocol.ChunkSize + 1, senders: []int{1, 2, 3}},
		{name: "short enough for the log", bytes: maxAttached + 1, senders: []int{0, 2, 3}},
		{name: "too few", bytes: 2 * protocol.ChunkSize, senders: []int{0, 3}, fetches: true},
		{name: "a false byte", bytes: 2 * protocol.ChunkSize, senders: []int{1, 2, 3}, spoil: func(f *fragment) { f.data[100]++ }, fetches: true},
		{name: "a false size", bytes: 2 * protocol.ChunkSize, senders: []int{1, 2, 3}, spoil: func(f *fragment) { f.size++ }, fetches: true},
		{name: "a short one", bytes: 2 * protocol.ChunkSize, senders: []int{1, 2, 3}, spoil: func(f *fragment) { f.data = f.data[:1] }, fetches: true},
		{name: "of another claim", bytes: 2 * protocol.ChunkSize, senders: []int{0, 1, 2, 3}, spoil: func(f *fragment) { f.claim.Root[0]++ }},
	} {
		t.Run(c.name, func(t *testing.T) {
			records, items := machine.Memory{}, [][]byte{{1}, noise(c.bytes)}
			b := machine.Issue(records, protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: 1}, items)
			replica := &Attester{Self: &Self{Group: g}, records: map[protocol.Slot]machine.Records{streamOf(b.Claim.Slot): records}}
			replica.ready.Store(true)
			world, asker := cast.Sized(1000, 1000), int(protocol.Council.Node(0))
			var fetched atomic.Bool
			in := linked(t, world, unreliable{nowhere(), func(topic transport.Topic, request []byte) ([]byte, error) {
				fetched.Store(true)
				if topic == TopicItems {
					return replica.serveItems(asker, request)
				}
				return replica.serveChunk(asker, request)
			}, protocol.TitleNet.Node(0)})
			in.Expect(0, []protocol.ReceiptLimit{{Results: 1, Balances: protocol.ChunkSize}})
			in.node.ready.Store(false) // It has no key to sign with.
			for i, signer := range c.senders {
				f, _ := fragmentOf(b, g.Node(signer))
				if i == 0 && c.spoil != nil {
					c.spoil(&f)
				}
				in.attester.onFragment(int(g.Node(signer)), f.encode())
			}
			if err := in.fetchItems(t.Context(), b.Claim); err != nil {
				t.Fatal(err)
			}
			entry := machine.Entry{Attestation: world.Attest(b.Claim), Items: in.contents[b.Claim].items}
			if entry.Items == nil {
				entry.Stored = new(world.Attest(in.contents[b.Claim].stored))
			}
			loaded, err := machine.Load(world.Net, protocol.Council, 0, [][]byte{entry.Encode()}, machine.Streams(func(protocol.Slot) bool { return true }), in.fetcher.Blobs.Get)
			if err != nil || len(loaded.Entries) != 1 || !slices.EqualFunc(loaded.Entries[0].Items, items, bytes.Equal) || fetched.Load() != c.fetches {
				t.Errorf("the state machine is given %d entries, and %v. It is %v that they were fetched", len(loaded.Entries), err, fetched.Load())
			}
		})
	}
}

func TestAnyFiveAuthoritiesFragmentsMakeALock(t *testing.T) {
	items := [][]byte{noise(maxAttached + 3), {7}}
	b := machine.Issue(machine.Memory{}, protocol.Slot{Kind: protocol.Instruction, Stream: uint16(protocol.TitleNet), Number: 1}, items)
	for late := range protocol.Authorities {
		for later := range late {
			in := new(Inbox)
			at := &Attester{inboxes: map[protocol.Slot]*Inbox{streamOf(b.Claim.Slot): in}}
			for signer := range protocol.Authorities {
				if f, _ := fragmentOf(b, protocol.Council.Node(signer)); signer != late && signer != later {
					at.onFragment(int(protocol.Council.Node(signer)), f.encode())
				}
			}
			if got, _ := in.assemble(b.Claim); !slices.EqualFunc(got, items, bytes.Equal) {
				t.Errorf("without authorities %d and %d it makes %d items", late, later, len(got))
			}
		}
	}
}

func TestAnInboxKeepsOneShortFragmentFromEachSpeakerUntilItsNumberIsTaken(t *testing.T) {
	in, claim := lonely(t, cast.New()), receipt(1).Claim
	kept := func() (bytes int) {
		for _, f := range in.fragments {
			bytes += len(f.data)
		}
		return bytes
	}
	send := func(from protocol.NodeID, claim protocol.Claim, bytes int) {
		in.attester.onFragment(int(from), fragment{claim: claim, size: 1, data: make([]byte, bytes)}.encode())
	}
	speaker := protocol.ReserveLedger.Node(1)
	send(protocol.TitleNet.Node(0), claim, 1)
	send(protocol.Council.Node(1), claim, 1)
	send(speaker, claim, maxFragment+1)
	send(speaker, receipt(window+1).Claim, 1)
	in.attester.onFragment(int(speaker), wire.AppendUint(claim.Append(nil), 1))
	if kept() != 0 {
		t.Fatalf("it keeps %d bytes that it has no use for", kept())
	}
	send(speaker, receipt(2).Claim, 10)
	send(speaker, claim, 7)
	before := kept()
	in.Taken(1)
	if before != 7 || kept() != 0 {
		t.Errorf("it keeps %d bytes, and then %d", before, kept())
	}
}

func TestAFragmentThatFollowsTheAttestationEndsTheFetch(t *testing.T) {
	const g = protocol.ReserveLedger
	b := machine.Issue(machine.Memory{}, protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: 1}, [][]byte{{1}, noise(2 * protocol.ChunkSize)})
	var in testInbox
	send := func(signer int) {
		f, _ := fragmentOf(b, g.Node(signer))
		in.attester.onFragment(int(g.Node(signer)), f.encode())
	}
	last := sync.OnceFunc(func() { send(3) })
	in = linked(t, cast.Sized(1000, 1000), unreliable{nowhere(), func(transport.Topic, []byte) ([]byte, error) {
		last()
		return nil, errors.New("no peer answers")
	}, protocol.TitleNet.Node(0)})
	in.Expect(0, []protocol.ReceiptLimit{{Results: 1, Balances: protocol.ChunkSize}})
	in.node.ready.Store(false) // It has no key to sign with.
	send(0)
	send(1)
	for range 2 {
		if err := in.fetchItems(t.Context(), b.Claim); err != nil {
			t.Fatal(err)
		}
	}
	if in.contents[b.Claim] == nil {
		t.Error("the fragments have not made the receipt")
	}
}
