package machine_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// countFetches loads a block, and counts the blobs that it asks for.
func countFetches(t *testing.T, c *cast.Cast, g protocol.Group, reader machine.Reader, blob []byte, block ...[]byte) (loaded machine.Loaded, fetches int) {
	t.Helper()
	loaded, err := machine.Load(c.Net, g, 0, block, reader, func(protocol.Hash) ([]byte, error) {
		fetches++
		return blob, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return loaded, fetches
}

func batchEntry(c *cast.Cast, number int, signers ...int) []byte {
	return c.Entry(machine.Bulletin{Claim: intake.StoredClaim(0, 1, sha256.Sum256(wire.AppendUint(nil, number)))}, signers...)
}

func TestALongEntryIsFetchedOnceAndOnlyInItsTurn(t *testing.T) {
	c := cast.New()
	blob := wire.AppendChunks(nil, instruction.Items)
	block := slices.Repeat([][]byte{long(c, blob, protocol.TitleNet)}, 2048)
	l := ledger.New(c.Net, protocol.TitleNet, machine.Memory{})

	loaded, fetches := countFetches(t, c, protocol.TitleNet, l, blob, block...)
	story.Want(t, "fetches", fetches, 1)
	story.Want(t, "junk", loaded.Junk(), machine.Repeated)
	l.Apply(1, loaded.Entries)

	loaded, fetches = countFetches(t, c, protocol.TitleNet, l, blob, block[0])
	story.Want(t, "fetches in a later block", fetches, 0)
	story.Want(t, "junk in a stale entry", loaded.Junk(), "")

	old, _ := machine.ParseEntry(block[0])
	old.Attestation = c.Attest(cast.Instruction(protocol.TitleNet, 2, abort).Claim)
	loaded, fetches = countFetches(t, c, protocol.TitleNet, l, blob, old.Encode())
	story.Want(t, "fetches of an old blob for the next instruction", fetches, 0)
	story.Want(t, "junk", loaded.Junk(), machine.Forged)
}

func TestABatchIsFetchedOnceWhoeverSignedIt(t *testing.T) {
	c := cast.New()
	_, fetches := countFetches(t, c, protocol.Council, all, nil, batchEntry(c, 1), batchEntry(c, 1, 2, 3, 4, 5, 6), batchEntry(c, 1))
	story.Want(t, "fetches", fetches, 1)

	w := story.New(t)
	entry := w.BatchOf(1, w.NewTrade("ada", "bob", "GILT", 1, 1))
	w.Block(protocol.Council, entry)
	for _, shard := range w.Shards {
		_, fetches = countFetches(t, w.Cast, protocol.Council, shard, nil, entry)
		story.Want(t, "fetches of a batch that was answered", fetches, 0)
	}
}

func TestABlockBringsInOnlySoManyBytes(t *testing.T) {
	c := cast.New()
	batch := make([]byte, 1<<20)
	var batches, cuts [][]byte
	for i := range 100 {
		batches = append(batches, batchEntry(c, i))
		cuts = append(cuts, c.Entry(cast.Cut(uint64(i+1))))
	}
	loaded, fetches := countFetches(t, c, protocol.Council, all, batch, slices.Concat(batches, cuts)...)
	story.Want(t, "fetches", fetches, machine.MaxStreamBlobBytes/len(batch))
	story.Want(t, "entries", len(loaded.Entries), fetches+len(cuts))
	story.Want(t, "postponed", len(loaded.Postponed()), len(batches)-fetches)
	story.Want(t, "junk in a block that an honest node could make", loaded.Junk(), "")

	_, fetches = countFetches(t, c, protocol.Council, all, []byte("short"), batches...)
	story.Want(t, "fetches of short batches", fetches, len(batches))
	_, fetches = countFetches(t, c, protocol.Council, all, make([]byte, 2*machine.MaxStreamBlobBytes), batches...)
	story.Want(t, "fetches of blobs that are each over the limit", fetches, 1)
}

func TestNothingCanBeKeptOutBehindOtherEntries(t *testing.T) {
	w := story.New(t)
	old := w.ClockVote(protocol.Cut, 1)
	w.Block(protocol.Council, old)
	w.Block(protocol.Council, append(slices.Repeat([][]byte{old}, 2046), w.ClockVote(protocol.Cut, 2))...)
	story.Want(t, "the last cut", w.Council.Closed(), 2)

	ballot := w.Ballot(w.Motion(protocol.Suspend{Member: "eve"}), 0)
	forged := ballot
	forged.Approval.Signature = w.Ballot(ballot.Motion, 1).Approval.Signature
	request := protocol.Request{Action: protocol.Margin, ID: "id", Member: "ada", Beneficiary: "bob", Asset: "CASH", Amount: 1}
	bad := [][]byte{machine.BallotEntry(forged).Encode(), cast.FromMembers(request)}
	good := [][]byte{machine.BallotEntry(ballot).Encode(), cast.FromMembers(w.Request(request))}
	c := council.New(w.Net, machine.Memory{})
	loaded, _ := countFetches(t, w.Cast, protocol.Council, c, nil, slices.Concat(bad, good)...)
	c.Apply(1, loaded.Entries)
	var keys []protocol.Hash
	for _, entry := range good {
		key, _, _ := machine.Admit(w.Net, protocol.Council, entry)
		keys = append(keys, key)
	}
	story.Want(t, "the entries to order again", loaded.Postponed(), keys)
}

func heads(w *story.World) map[auditlog.Name]auditlog.Head {
	heads := map[auditlog.Name]auditlog.Head{}
	for name, t := range w.AuditLogs {
		heads[name] = t.Head()
	}
	return heads
}

func TestStaleEntriesAreNeitherKeptNorReported(t *testing.T) {
	w := story.New(t)
	transaction := w.NewTransaction(protocol.Mint, "", "ada", "CASH", 100)
	w.Place(transaction)
	w.Deposit("bob", "GILT", 10)
	request := w.Reserve("ada", "bob", "CASH", 1)
	batch := w.BatchOf(1, w.NewTrade("ada", "bob", "GILT", 1, 1))
	motion := protocol.Motion{Lapses: w.Net.Cutoff(9).UnixMilli(), Changes: []protocol.Change{protocol.Suspend{Member: "eve"}}}
	ballot := machine.BallotEntry(w.Ballot(motion, 0)).Encode()
	retentionCutoff := machine.Entry{Attestation: w.Attest(w.Net.ClockVote(protocol.RetentionCutoff, 20000101, 0))}.Encode()
	w.Block(protocol.Council, batch, ballot, retentionCutoff)
	w.Settle()
	before := heads(w)

	cash := protocol.ReserveLedger
	signed := func(s protocol.Claim) []byte { return machine.Entry{Attestation: w.Attest(s)}.Encode() }
	w.Block(protocol.Council, batch, ballot, retentionCutoff, cast.FromMembers(request), w.Entry(w.Receipts[cash][0]), w.Entry(cast.Cut(1)),
		w.Entry(cast.Receipt(cash, 99, protocol.Report{})),
		signed(protocol.Claim{Slot: protocol.Slot{Kind: protocol.BalanceCheckDue, Number: 1}}),
		signed(protocol.Claim{Slot: protocol.Slot{Kind: protocol.Deadline}}),
		signed(protocol.Claim{Slot: protocol.Slot{Kind: protocol.Enacted, Number: 1}}))
	w.Block(cash, cast.FromMembers(transaction), w.Entry(w.Instructions[cash][0]), w.Entry(cast.Instruction(cash, 99, abort)))
	story.Want(t, "the audit logs", heads(w), before)
	story.Want(t, "junk", w.Junk, nil)
}

func TestJunkIsReportedAndNotKept(t *testing.T) {
	c := cast.New()
	motion := protocol.Motion{Lapses: c.Net.Cutoff(9).UnixMilli(), Changes: []protocol.Change{protocol.Suspend{Member: "eve"}}}
	ballot := c.Ballot(motion, 0)
	ballot.Approval.Signature = c.Ballot(motion, 1).Approval.Signature
	theft := protocol.Request{Action: protocol.Margin, ID: "theft", Member: "ada", Beneficiary: "bob", Asset: "CASH", Amount: 1}
	for name, block := range map[string]struct {
		entry []byte
		junk  machine.Junk
	}{
		"random bytes":                   {entry: []byte("junk"), junk: machine.Malformed},
		"an entry of another log":        {entry: c.Entry(instruction), junk: machine.Malformed},
		"a batch of a shard that is not": {entry: c.Entry(machine.Bulletin{Claim: intake.StoredClaim(c.Net.Shards, 1, protocol.Hash{})}), junk: machine.Malformed},
		"a cut by two authorities":       {entry: c.Entry(cast.Cut(1), 0, 1), junk: machine.Forged},
		"random bytes as a row":          {entry: machine.Entry{Items: [][]byte{[]byte("junk")}}.Encode(), junk: machine.BadRow},
		"an unsigned request":            {entry: cast.FromMembers(theft), junk: machine.BadRow},
		"a forged ballot":                {entry: machine.BallotEntry(ballot).Encode(), junk: machine.BadBallot},
	} {
		t.Run(name, func(t *testing.T) {
			w := story.New(t)
			before := heads(w)
			w.Block(protocol.Council, block.entry)
			story.Want(t, "the audit logs", heads(w), before)
			story.Want(t, "junk", slices.Compact(w.Junk), []machine.Junk{block.junk})
		})
	}
}

func TestOnlyTheRowsThatHadAnEffectAreKept(t *testing.T) {
	clean, littered := story.New(t), story.New(t)
	old, fresh := clean.NewTransaction(protocol.Mint, "", "ada", "CASH", 1), clean.NewTransaction(protocol.Mint, "", "ada", "CASH", 2)
	clean.Place(old)
	clean.Place(fresh)
	littered.Place(old)
	rows := [][]byte{old.Append(nil), make([]byte, 1<<16), fresh.Append(nil), fresh.Append(nil)}
	littered.Block(fresh.Ledger, machine.Entry{Items: rows}.Encode())
	story.Want(t, "the audit logs", heads(littered), heads(clean))
}

// A proposer checks a row or a ballot by the keys of its own moment, and a cut may come before its block.
func TestAReplacedKeyIsNotJunk(t *testing.T) {
	w := story.New(t)
	request := w.Request(protocol.Request{Action: protocol.Margin, ID: "late", Member: "ada", Beneficiary: "bob", Asset: "CASH", Amount: 1})
	motion := protocol.Motion{Lapses: w.Net.Cutoff(9).UnixMilli(), Changes: []protocol.Change{protocol.Suspend{Member: "eve"}}}
	ballot := machine.BallotEntry(w.Ballot(motion, 0)).Encode()
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's second")}, protocol.ReplaceOperator{Authority: 0, Key: cast.Key("a second operator")})
	before := heads(w)
	w.Block(protocol.Council, cast.FromMembers(request), ballot)
	story.Want(t, "the audit logs", heads(w), before)
	story.Want(t, "junk", w.Junk, nil)
}

func TestAProposerKnowsInWhichEpochAnEntryHolds(t *testing.T) {
	c := cast.New()
	c.Succeed(protocol.Council.Node(0))
	newer := machine.Entry{Attestation: c.AttestIn(1, cast.Cut(1).Claim, 0, 1, 2, 3, 4)}.Encode()
	story.Want(t, "before the handover", machine.SignedIn(c.Net, 0, newer), false)
	story.Want(t, "after it", machine.SignedIn(c.Net, 1, newer), true)
}

// BenchmarkCostliestBlocks times the blocks that need the most signature checks, with none of them remembered.
func BenchmarkCostliestBlocks(b *testing.B) {
	c := cast.New()
	var batches, transactions [][]byte
	for i := range 2047 {
		batches = append(batches, batchEntry(c, i))
	}
	for bytes := 0; bytes < 3<<20; {
		var rows []protocol.Transaction
		for i := range machine.MaxRows {
			rows = append(rows, c.Transaction(protocol.Transaction{
				Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: fmt.Sprint(len(transactions), "/", i),
				Postings: []protocol.Posting{{Member: "ada", Asset: "CASH", Amount: 1}},
			}))
		}
		transactions = append(transactions, cast.FromMembers(rows...))
		bytes += len(transactions[len(transactions)-1])
	}
	b.Run("new batches", func(b *testing.B) {
		for b.Loop() {
			_, _ = machine.Load(cast.New().Net, protocol.Council, 0, batches, all, func(protocol.Hash) ([]byte, error) { return nil, nil })
		}
	})
	b.Run("new ledger transactions", func(b *testing.B) {
		for b.Loop() {
			net := cast.New().Net
			l := ledger.New(net, protocol.ReserveLedger, machine.Memory{})
			loaded, _ := machine.Load(net, protocol.ReserveLedger, 0, transactions, l, nil)
			l.Apply(1, loaded.Entries)
		}
		b.ReportMetric(float64(len(transactions)*machine.MaxRows), "rows")
	})
}

func TestStaleEntriesAndJunkCountAsWaste(t *testing.T) {
	w := story.New(t)
	mint := w.NewTransaction(protocol.Mint, "", "ada", "CASH", 1)
	l := ledger.New(w.Net, mint.Ledger, machine.Memory{})
	wasted := func(height uint64, entry []byte) int {
		loaded, _ := countFetches(t, w.Cast, mint.Ledger, l, nil, entry)
		l.Apply(height, loaded.Entries)
		return loaded.Wasted()
	}
	entry := cast.FromMembers(mint)
	story.Want(t, "the framing of a new row", wasted(1, entry), len(entry)-len(mint.Append(nil)))
	story.Want(t, "the same row again", wasted(2, entry), len(entry))
	story.Want(t, "junk", wasted(3, []byte("junk")), len("junk"))
	entry = w.Entry(cast.Instruction(mint.Ledger, 1, abort))
	story.Want(t, "an instruction in its turn", wasted(4, entry), 0)
	story.Want(t, "the same instruction again", wasted(5, entry), len(entry))
	entry = machine.Entry{Attestation: protocol.Attestation{Claim: protocol.Claim{Slot: protocol.Slot{Kind: protocol.NewRoster}}}, Items: [][]byte{make([]byte, 1<<10)}}.Encode()
	story.Want(t, "junk in the form of a handover, which no ledger reads", wasted(6, entry), len(entry))
}

func TestAForgeryBehindAStreamsLimitIsReported(t *testing.T) {
	c, batch := cast.New(), make([]byte, machine.MaxStreamBlobBytes)
	loaded, _ := countFetches(t, c, protocol.Council, all, batch, batchEntry(c, 0), batchEntry(c, 1, 0, 1))
	story.Want(t, "junk behind the limit", loaded.Junk(), machine.Forged)
}
