package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// A testInbox is an inbox with the node that it belongs to.
type testInbox struct {
	*Inbox
	node *Node
}

// cutUpTo is the role of a council that has cut so many cycles.
type cutUpTo struct {
	noRole
	last uint64
}

func (c cutUpTo) Spent(s protocol.Claim) bool { return s.Number <= c.last }

// lonely returns the inbox for ReserveLedger's receipts of an authority that has no peers.
func lonely(t *testing.T, c *cast.Cast) testInbox { return linked(t, c, nowhere()) }

func nowhere() transport.Network {
	return logWires{self: protocol.Council.Node(0), queues: new([protocol.Nodes]chan wired)}
}

// linked is the same on other links. They cannot be changed later, as the log uses them from the start.
func linked(t *testing.T, c *cast.Cast, links transport.Network) testInbox {
	id := protocol.Council.Node(0)
	seed := sha256.Sum256([]byte(id.String() + " vote"))
	n, err := Open(Options{
		Config: &config.Node{ID: id, Network: c.Net, DataDir: t.TempDir(), Keys: config.Keys{Vote: ed25519.NewKeyFromSeed(seed[:])}},
		Log:    slog.New(slog.DiscardHandler), Links: links, Fatal: func(err error) { t.Error(err) },
	}, noRole{}, Alone{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		n.Registrar.consensusLog.Close()
		n.Fetcher.Blobs.Close()
		n.Fetcher.lasting.Close()
	})
	n.ready.Store(true)
	return testInbox{Inbox: n.Inbox(protocol.Receipt, protocol.ReserveLedger, machine.Memory{}), node: n}
}

func receipt(number uint64) machine.Bulletin {
	return cast.Receipt(protocol.ReserveLedger, number, protocol.Report{})
}

func TestReceiptsThatNobodyAskedForAreNotOrdered(t *testing.T) {
	c := cast.New()
	in := lonely(t, c)
	in.Expect(0, make([]protocol.ReceiptLimit, 1))
	for number := uint64(1); number <= 5; number++ {
		for signer := range protocol.ReserveLedger.Quorum() {
			b := receipt(number)
			in.receive(machine.Entry{Attestation: c.Attest(b.Claim, signer), Items: b.Items}, true)
		}
	}
	if in.offered != 1 {
		t.Errorf("after one instruction, %d receipts were given to the log", in.offered)
	}
	in.Expect(0, make([]protocol.ReceiptLimit, 3))
	if in.offered != 3 {
		t.Errorf("after three instructions, %d receipts were given to the log", in.offered)
	}
}

func TestAPeerCannotForwardForgedOrSpentEntries(t *testing.T) {
	c := cast.New()
	in := lonely(t, c)
	in.Taken(2)
	in.node.role = cutUpTo{last: 7}
	good := c.Request(protocol.Request{Action: protocol.Margin, ID: "m", Member: "ada", Beneficiary: "bob", Asset: protocol.CashName, Amount: 1})
	forged := good
	forged.Amount++
	for name, entry := range map[string]struct {
		data []byte
		want bool
	}{
		"a good row":              {cast.FromMembers(good), true},
		"a forged row beside it":  {cast.FromMembers(good, forged), false},
		"no row beside it":        {machine.Entry{Items: [][]byte{good.Append(nil), {1}}}.Encode(), false},
		"the next receipt":        {c.Entry(receipt(3)), true},
		"a receipt that is taken": {c.Entry(receipt(2)), false},
		"the next cut":            {c.Entry(cast.Cut(8)), true},
		"a cut that is made":      {c.Entry(cast.Cut(7)), false},
	} {
		if got := in.node.vet(entry.data); got != entry.want {
			t.Errorf("%s: taken is %v", name, got)
		}
	}
}
