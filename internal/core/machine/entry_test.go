package machine_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

var all = machine.Streams(func(protocol.Slot) bool { return true })

// load returns the entries of a block for a state machine that wants them all.
func load(net *protocol.Network, g protocol.Group, epoch uint32, block [][]byte, fetch func(protocol.Hash) ([]byte, error)) ([]machine.Entry, error) {
	loaded, err := machine.Load(net, g, epoch, block, all, fetch)
	return loaded.Entries, err
}

var (
	abort       = protocol.Certificate{Verdict: protocol.Abort}
	instruction = cast.Instruction(protocol.TitleNet, 1, abort)
	receipt     = cast.Receipt(protocol.TitleNet, 1, protocol.Report{})
)

// long returns the instruction as an entry whose items are stored as this blob.
func long(c *cast.Cast, blob []byte, holders protocol.Group, signers ...int) []byte {
	stored := c.Attest(machine.StoredClaim(holders, instruction.Claim.Slot, sha256.Sum256(blob)), signers...)
	return machine.Entry{Attestation: c.Attest(instruction.Claim), Stored: &stored}.Encode()
}

func TestOnlyGenuineEntriesReachAStateMachine(t *testing.T) {
	c := cast.New()
	blob := wire.AppendChunks(nil, instruction.Items)
	with := func(b machine.Bulletin, items ...[]byte) []byte {
		return c.Entry(machine.Bulletin{Claim: b.Claim, Items: items})
	}
	const nowhere = protocol.Group(9)
	for name, entry := range map[string]struct {
		data []byte
		in   protocol.Group
	}{
		"an instruction":            {c.Entry(instruction), protocol.TitleNet},
		"a long instruction":        {long(c, blob, protocol.TitleNet), protocol.TitleNet},
		"a receipt":                 {c.Entry(receipt, 1, 2, 3), protocol.Council},
		"a cut":                     {c.Entry(cast.Cut(1), 0, 1, 2, 3, 4, 5, 6), protocol.Council},
		"four authorities":          {c.Entry(instruction, 0, 1, 2, 3), nowhere},
		"two replicas":              {c.Entry(receipt, 0, 1), nowhere},
		"one signer twice":          {c.Entry(instruction, 0, 1, 2, 3, 3), nowhere},
		"other items":               {with(instruction, receipt.Items...), nowhere},
		"an item more":              {with(instruction, instruction.Items[0], instruction.Items[0]), nowhere},
		"no items":                  {with(instruction), nowhere},
		"a cut with items":          {with(cast.Cut(1), []byte{1}), nowhere},
		"a blob that too few have":  {long(c, blob, protocol.TitleNet, 0, 1), nowhere},
		"a blob of the other group": {long(c, blob, protocol.ReserveLedger), nowhere},
		"a batch that too few have": {c.Entry(machine.Bulletin{Claim: intake.StoredClaim(0, 1, protocol.Hash{1})}, 0, 1), nowhere},
		"nothing from members":      {machine.Entry{}.Encode(), nowhere},
		"nothing at all":            {nil, nowhere},
	} {
		for _, g := range protocol.Groups {
			want := g == entry.in
			entries, err := load(c.Net, g, 0, [][]byte{entry.data}, func(protocol.Hash) ([]byte, error) {
				if !want {
					t.Errorf("%s makes %s wait for a blob", name, g)
				}
				return blob, nil
			})
			if _, _, admitted := machine.Admit(c.Net, g, entry.data); err != nil || admitted != want || (len(entries) == 1) != want {
				t.Errorf("%s at %s: admitted %v, loaded %d, error %v", name, g, admitted, len(entries), err)
			}
		}
	}
}

func TestABlobMustHoldTheListedItems(t *testing.T) {
	c := cast.New()
	blob := wire.AppendChunks(nil, receipt.Items)
	block := [][]byte{long(c, blob, protocol.TitleNet)}
	entries, err := load(c.Net, protocol.TitleNet, 0, block, func(protocol.Hash) ([]byte, error) { return blob, nil })
	if len(entries) != 0 || err != nil {
		t.Errorf("got %d entries and error %v", len(entries), err)
	}

	// To skip an entry whose blob is out of reach would part this replica from the rest.
	lost := errors.New("lost")
	_, err = load(c.Net, protocol.TitleNet, 0, block, func(protocol.Hash) ([]byte, error) { return nil, lost })
	story.Want(t, "error", err, lost)
}

func TestOtherSignersDoNotMakeAnotherEntry(t *testing.T) {
	c := cast.New()
	key := func(data []byte) protocol.Hash {
		key, _, _ := machine.Admit(c.Net, protocol.TitleNet, data)
		return key
	}
	story.Want(t, "key", key(c.Entry(instruction, 2, 3, 4, 5, 6)), key(c.Entry(instruction)))
	// An entry that Load will drop must not crowd the true one out of a pool.
	if key(long(c, []byte("junk"), protocol.TitleNet)) == key(c.Entry(instruction)) {
		t.Error("an entry with a useless blob has the key of the true one")
	}
}

func TestNoEntryThatOneNodeCanMakeBeginsBlocksAtFullSpeed(t *testing.T) {
	for kind, want := range map[protocol.Kind]bool{
		protocol.Moved: true, protocol.Mandates: true, protocol.GatewaySeals: true, protocol.ClockReadings: true, protocol.BatchStored: true,
		protocol.Cut: false, protocol.Instruction: false, protocol.Receipt: false, 0: false,
	} {
		var e machine.Entry
		e.Claim.Kind = kind
		if got := machine.CanWait(e.Encode()); got != want {
			t.Errorf("an entry of kind %v can wait: %v", kind, got)
		}
	}
}

func FuzzParseEntry(f *testing.F) {
	c := cast.New(cast.WithVenues)
	readings := machine.Readings{Replica: protocol.TitleNet.Node(1), UnixMS: []int64{1, 2}}
	mint := protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "1", Postings: []protocol.Posting{{Member: "ada", Asset: "GILT", Amount: 1}}}
	seeds := [][]byte{
		c.Entry(instruction), c.Entry(receipt), long(c, nil, protocol.TitleNet), cast.FromMembers(abort), cast.FromMembers(c.Transaction(mint)),
		cast.FromMembers(c.Request(protocol.Request{Action: protocol.Margin, ID: "1", Member: "ada", Beneficiary: "bob", Asset: protocol.CashName, Amount: 1})),
		machine.MandatesEntry(c.Mandate(protocol.Mandate{Member: "ada", Venue: "XAMS", Number: 1})).Encode(),
		c.Ballots(protocol.Motion{Lapses: 1, Changes: []protocol.Change{protocol.Suspend{Member: "ada"}}}, 0)[0],
		readings.Entry(c.Attest(readings.Claim(), 1)).Encode(),
		c.Entry(machine.Issue(machine.Memory{}, protocol.Slot{Kind: protocol.ClosingBalances, Stream: uint16(protocol.TitleNet), Number: 1}, [][]byte{protocol.Closing{}.Append(nil)})),
	}
	for _, kind := range []protocol.Kind{protocol.BatchStored, protocol.Cut, protocol.Deadline, protocol.BalanceCheckDue, protocol.Enacted, protocol.Renewal, protocol.RetentionCutoff} {
		seeds = append(seeds, c.Entry(machine.Bulletin{Claim: protocol.Claim{Slot: protocol.Slot{Kind: kind, Number: 1}}}))
	}
	seeds = append(seeds, machine.HandoverEntry(cast.New(cast.WithVenues).Succeed(protocol.Council.Node(3))).Encode())
	for _, seed := range seeds {
		f.Add(seed)
		for damaged := range mutate.Each(seed) {
			e, _ := machine.ParseEntry(damaged)
			machine.BallotIn(e)
			machine.ReadingsIn(e)
			machine.ParseHandover(damaged)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := machine.ParseEntry(data); err == nil {
			story.Want(t, "the encoding", e.Encode(), data)
		}
		for _, g := range protocol.Groups {
			entries, _ := load(c.Net, g, 0, [][]byte{data}, func(protocol.Hash) ([]byte, error) { return data, nil })
			if _, _, admitted := machine.Admit(c.Net, g, data); len(entries) > 0 && !admitted {
				t.Fatal("Load takes what Admit refuses")
			}
		}
	})
}
