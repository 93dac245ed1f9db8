// Package story wires one of each pure state machine together, so that a test can tell what happens
// one block at a time. Nothing moves unless the test says so.
//
// Every state machine has an understudy that is rebuilt from its snapshot before each block, is given
// only the entries that had an effect, and must then say the same. A block that has none is not given to it
// at all. So each story also tests a restart at each step, and that the audit log is enough to replay it.
package story

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"reflect"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// A World is the council, its shards and both ledgers.
type World struct {
	*cast.Cast
	Council *council.Council
	Shards  []*intake.Shard
	Ledgers [len(protocol.Groups)]*ledger.Ledger
	// Instructions and Receipts hold, by ledger, all that has been said so far.
	Instructions, Receipts [len(protocol.Groups)][]machine.Bulletin
	// Answered holds every batch that a shard has answered.
	Answered []intake.Answered
	// Records holds the history of each state machine above.
	Records map[any]machine.Records
	// CouncilRecords is the council's.
	CouncilRecords machine.Records
	// AuditLogs holds what each state machine has been given.
	AuditLogs map[auditlog.Name]*auditlog.Log
	// Junk holds what each state machine has found wrong with a block.
	Junk []machine.Junk

	t        testing.TB
	roles    [len(protocol.Groups)][]func(height uint64, block [][]byte)
	heights  [len(protocol.Groups)]uint64
	epochs   [len(protocol.Groups)]uint32
	blobs    map[protocol.Hash][]byte
	serial   uint64
	pageSize int
	inline   *council.Inline

	draftsEveryBook bool
	diaries         map[auditlog.Name]*diary
}

// New returns a world at genesis, under the rules of production as changed by the edits.
func New(t testing.TB, edits ...func(*protocol.Genesis)) *World {
	w := &World{Cast: cast.New(edits...), AuditLogs: map[auditlog.Name]*auditlog.Log{}, Records: map[any]machine.Records{}, t: t, blobs: map[protocol.Hash][]byte{}}
	for i := range w.Net.Shards {
		w.Shards = append(w.Shards, play(w, auditlog.Shard(i), &w.Answered, func(r machine.Records) *intake.Shard {
			return intake.NewShard(w.Net, i, r)
		}))
	}
	var issued []machine.Bulletin
	w.inline = new(council.Inline)
	w.inline = play(w, auditlog.Council, &issued, func(r machine.Records) *council.Inline {
		c := council.New(w.Net, r)
		if w.draftsEveryBook {
			c.DraftEveryBook()
		}
		if w.pageSize > 0 {
			c.SetPageSize(w.pageSize)
		}
		return &council.Inline{Council: c, Contributions: w.Intake, Chooser: w.inline.Chooser}
	})
	w.Council = w.inline.Council
	w.CouncilRecords = w.Records[w.inline]
	w.roles[protocol.Council] = append(w.roles[protocol.Council], func(uint64, [][]byte) {
		for _, b := range issued {
			w.Instructions[b.Claim.Stream] = append(w.Instructions[b.Claim.Stream], b)
		}
		issued = nil
	})
	for _, g := range protocol.Ledgers {
		w.Ledgers[g] = play(w, auditlog.Ledger(g), &w.Receipts[g], func(r machine.Records) *ledger.Ledger { return ledger.New(w.Net, g, r) })
	}
	return w
}

// play has a state machine and its understudy follow a group's log, and collects the output.
func play[M machine.StateMachine[[]Out], Out any](w *World, name auditlog.Name, said *[]Out, build func(machine.Records) M) M {
	records := machine.Memory{}
	g := name.Group
	diary := w.newDiary(name)
	lead := build(diary.of(records))
	spare := machine.Memory{}
	w.Records[lead] = records
	w.AuditLogs[name] = auditlog.New(name.StateMachine, diary.of(machine.Memory{}))
	var audited []byte // the snapshot after the last block in the audit log, while later blocks are not in it
	w.roles[g] = append(w.roles[g], func(height uint64, block [][]byte) {
		w.t.Helper()
		if audited == nil {
			audited = lead.Snapshot()
		}
		understudy := build(spare)
		if err := understudy.Restore(audited); err != nil {
			w.t.Fatalf("%T cannot restore its own snapshot: %v", lead, err)
		}
		loaded, _ := machine.Load(w.Net, g, w.epochs[g], block, lead, w.Blob)
		effortBefore, _ := effort(lead)
		out := lead.Apply(height, loaded.Entries)
		effective, blobs := loaded.Effective()
		w.AuditLogs[name].Record(height, w.epochs[g], effective, blobs, machine.ChoiceOf(lead)...)
		if junk := loaded.Junk(); junk != "" {
			w.Junk = append(w.Junk, junk)
		}
		if len(effective) == 0 {
			// A ledger's snapshot has the height, so it is compared after the next block that has an effect.
			if len(out) > 0 || !g.IsLedger() && !bytes.Equal(lead.Snapshot(), audited) {
				w.t.Fatalf("%T acts in block %d, which has no entry with an effect and so is in no audit log", lead, height)
			}
			return
		}
		audited = nil
		if !reflect.DeepEqual(out, understudy.Apply(height, effective)) || !bytes.Equal(lead.Snapshot(), understudy.Snapshot()) ||
			!bytes.Equal(machine.ChoiceOf(lead), machine.ChoiceOf(understudy)) {
			w.t.Fatalf("%T goes another way if it restarts before block %d, and is given only the entries that had an effect", lead, height)
		}
		total, finished := effort(lead)
		if again, finishedAgain := effort(understudy); again != total-effortBefore || finishedAgain != finished {
			w.t.Fatalf("%T would take its checkpoints at other heights if it restarted before block %d", lead, height)
		}
		diary.note(lead, height, w.AuditLogs[name])
		*said = append(*said, out...)
	})
	return lead
}

func effort(stateMachine any) (total uint64, finished bool) {
	if settler, ok := stateMachine.(machine.Settler); ok {
		return settler.Effort()
	}
	return 0, false
}

// SetPageSize has the council ask for so many changed accounts in a receipt. Call it before the first block.
func (w *World) SetPageSize(accounts int) {
	w.pageSize = accounts
	w.Council.SetPageSize(accounts)
}

// SetChooser has the council make its choices in another way than by the search, from the next block on.
func (w *World) SetChooser(chooser council.Chooser) {
	w.inline.Chooser = chooser
}

// Blob returns a batch that has been stored.
func (w *World) Blob(hash protocol.Hash) ([]byte, error) { return w.blobs[hash], nil }

// Keep has every node store some blobs.
func (w *World) Keep(blobs ...[]byte) {
	for _, blob := range blobs {
		w.blobs[sha256.Sum256(blob)] = blob
	}
}

// LoseBlobs has every copy of every batch vanish.
func (w *World) LoseBlobs() { clear(w.blobs) }

// Intake is the council's view of the shards.
func (w *World) Intake(cycle uint64) (contributions []intake.Chunk) {
	for _, shard := range w.Shards {
		contributions = append(contributions, shard.SoFar(cycle))
	}
	return contributions
}

// Block has a group's log order these entries, whatever they are.
func (w *World) Block(g protocol.Group, entries ...[]byte) {
	w.t.Helper()
	w.heights[g]++
	for _, apply := range w.roles[g] {
		apply(w.heights[g], entries)
	}
}

func (w *World) id() string {
	w.serial++
	return fmt.Sprint("id-", w.serial)
}

// Place has a ledger's log order a transaction, and returns what [World.Answer] then does.
func (w *World) Place(o protocol.Transaction) protocol.Reason {
	w.t.Helper()
	w.Block(o.Ledger, cast.FromMembers(o))
	return w.Answer(o)
}

// Answer returns the answer to a ledger transaction, or WaitingForLock if it is in its ledger's queue.
func (w *World) Answer(o protocol.Transaction) protocol.Reason {
	w.t.Helper()
	if w.Ledgers[o.Ledger].Waiting(&o) {
		return protocol.WaitingForLock
	}
	answer, ok := w.Ledgers[o.Ledger].Answer(&o)
	if !ok {
		w.t.Fatalf("transaction %s has no answer", o.ID)
	}
	return answer.Reason
}

// NewTransaction returns a signed ledger transaction with one posting and a fresh id.
func (w *World) NewTransaction(kind protocol.TransactionKind, from, member, asset string, amount uint64) protocol.Transaction {
	return w.Transaction(protocol.Transaction{
		Ledger: w.Account(member, asset).Asset().Ledger(), Kind: kind, ID: w.id(), From: from,
		Postings: []protocol.Posting{{Member: member, Asset: asset, Amount: amount}},
	})
}

// Deposit mints into an account. The council does not hear of it until the next receipt.
func (w *World) Deposit(member, asset string, amount uint64) {
	w.t.Helper()
	if reason := w.Place(w.NewTransaction(protocol.Mint, "", member, asset, amount)); reason != protocol.OK {
		w.t.Fatalf("a deposit of %d %s for %s: %s", amount, asset, member, reason)
	}
}

// Withdraw tries to burn from an account.
func (w *World) Withdraw(member, asset string, amount uint64) protocol.Reason {
	w.t.Helper()
	return w.Place(w.NewTransaction(protocol.Burn, "", member, asset, amount))
}

// Hear brings the council up to date with all balances. Any receipt does that,
// so it asks each ledger for a reservation that cannot be had.
func (w *World) Hear() {
	w.t.Helper()
	w.Reserve("eve", "dee", protocol.CashName, math.MaxInt64)
	w.Reserve("eve", "dee", "OAT", math.MaxInt64)
	w.Run()
}

// Ask has the council's log order a request, under a fresh id if it has none.
func (w *World) Ask(q protocol.Request) protocol.Request {
	w.t.Helper()
	if q.ID == "" {
		q.ID = w.id()
	}
	q = w.Request(q)
	w.Block(protocol.Council, cast.FromMembers(q))
	return q
}

// Reserve asks for margin to be held.
func (w *World) Reserve(member, beneficiary, asset string, amount uint64) protocol.Request {
	w.t.Helper()
	return w.Ask(protocol.Request{Action: protocol.Margin, Member: member, Beneficiary: beneficiary, Asset: asset, Amount: amount})
}

// End asks, as the beneficiary, for a reservation to be drawn or released.
func (w *World) End(action protocol.Action, made protocol.Request) protocol.Request {
	w.t.Helper()
	made.Action = action
	made.Reservation = made.ID
	made.ID = ""
	return w.Ask(made)
}

// NewTrade returns a signed obligation of today with a fresh id.
func (w *World) NewTrade(buyer, seller, isin string, quantity, cash uint64) protocol.Obligation {
	id := protocol.Identity{TradeDate: cast.Today, Buyer: buyer, Seller: seller, TradeID: w.id()}
	return w.Obligation(protocol.Obligation{Identity: id, Terms: protocol.Terms{ISIN: isin, Quantity: quantity, Cash: cash}})
}

// Trade has a new obligation saved.
func (w *World) Trade(buyer, seller, isin string, quantity, cash uint64) protocol.Obligation {
	w.t.Helper()
	o := w.NewTrade(buyer, seller, isin, quantity, cash)
	if answer := w.Submit(o)[0]; answer.Reason != protocol.OK {
		w.t.Fatalf("trade %s: %s", o.TradeID, answer.Reason)
	}
	return o
}

// Batch stores obligations of one shard, and returns the entry that orders them.
func (w *World) Batch(obligations ...protocol.Obligation) []byte {
	return w.BatchOf(w.Council.Network().ExamineObligations(obligations[:1])[0].ConfigVersion, obligations...)
}

// BatchOf is Batch for obligations that were checked by the keys of a configuration version.
func (w *World) BatchOf(configVersion uint32, obligations ...protocol.Obligation) []byte {
	w.serial++
	header := intake.Header{Shard: w.Net.Shard(&obligations[0].Identity), Nonce: w.serial, Cycle: w.Council.Closed() + 1, ConfigVersion: configVersion}
	batch := intake.Batch{Header: header, Rows: intake.SignedRows(w.Council.Network(), obligations...)}
	return w.Store(&batch)
}

// Store stores a batch, whatever is in it, and returns the entry that orders it.
func (w *World) Store(batch *intake.Batch) []byte {
	data := batch.Encode()
	hash := sha256.Sum256(data)
	w.blobs[hash] = data
	return w.Entry(machine.Bulletin{Claim: intake.StoredClaim(batch.Shard, batch.Cycle, hash)})
}

// Submit has a batch of one shard ordered, and returns its answers.
func (w *World) Submit(obligations ...protocol.Obligation) []protocol.Answer {
	w.t.Helper()
	w.Block(protocol.Council, w.Batch(obligations...))
	return w.Answered[len(w.Answered)-1].Answers
}

// CheckBalances says that the open cycle is about to close.
func (w *World) CheckBalances() {
	w.t.Helper()
	w.Block(protocol.Council, w.ClockVote(protocol.BalanceCheckDue, w.Council.Closed()+1))
}

// Cut closes the open cycle.
func (w *World) Cut() {
	w.t.Helper()
	w.Block(protocol.Council, w.ClockVote(protocol.Cut, w.Council.Closed()+1))
}

// Undecided returns the digest that awaits its verdict.
func (w *World) Undecided() protocol.Hash {
	w.t.Helper()
	digest, _, ok := w.Council.Undecided()
	if !ok {
		w.t.Fatal("no proposal is undecided")
	}
	return digest
}

// Expire has five authorities say that the undecided proposal is overdue.
func (w *World) Expire() {
	w.t.Helper()
	w.Block(protocol.Council, w.Entry(cast.Deadline(w.Undecided())))
}

// Instruct delivers to these ledgers the instructions that they have not taken.
func (w *World) Instruct(ledgers ...protocol.Group) {
	w.t.Helper()
	for _, g := range ledgers {
		for _, b := range w.Instructions[g][w.Ledgers[g].Taken():] {
			w.Block(g, w.Entry(b))
		}
	}
}

// Report delivers to the council the receipts of these ledgers that it has not taken.
func (w *World) Report(ledgers ...protocol.Group) {
	w.t.Helper()
	for _, g := range ledgers {
		for _, b := range w.Receipts[g][w.Council.Received(g):] {
			w.Block(protocol.Council, w.Entry(b))
		}
	}
}

// Exchange makes one round trip to both ledgers.
func (w *World) Exchange() {
	w.t.Helper()
	w.Instruct(protocol.Ledgers[:]...)
	w.Report(protocol.Ledgers[:]...)
}

// Quiet reports whether the council has the receipt of every instruction.
func (w *World) Quiet() bool {
	for _, g := range protocol.Ledgers {
		if int(w.Council.Received(g)) < len(w.Instructions[g]) {
			return false
		}
	}
	return true
}

// Run exchanges until nobody has more to say. Each commit takes a round trip of its own, which is not counted.
func (w *World) Run() {
	w.RunTellingShards(func(entries ...[]byte) { w.Block(protocol.Council, entries...) })
}

// RunTellingShards is Run for a caller who orders whatever the shards read.
func (w *World) RunTellingShards(order func(entries ...[]byte)) {
	w.t.Helper()
	settled := w.Council.Settled()
	for trips := uint64(0); !w.Quiet(); trips++ {
		if trips > 100+w.Council.Settled()-settled {
			w.t.Fatal("the council and the ledgers never fall quiet")
		}
		w.Exchange()
	}
	if count, ordered := w.Council.QueueCount(); count.Number > ordered {
		order(w.Entry(machine.Bulletin{Claim: count}))
	}
	if count, ordered := w.Council.OpenCount(); count.Cycle > ordered {
		order(w.Entry(count.Bulletin()))
	}
}

// Settle closes the open cycle, and runs it to its end.
func (w *World) Settle() {
	w.t.Helper()
	w.Cut()
	w.Run()
}

// Status says what became of a saved obligation.
func (w *World) Status(o protocol.Obligation) outcome.Status {
	w.t.Helper()
	ref, ok := w.Shards[w.Net.Shard(&o.Identity)].Find(&o.Identity)
	if !ok {
		w.t.Fatalf("trade %s is not saved", o.TradeID)
	}
	return w.Council.Status(ref)
}

// PartStatuses says what became of each part of a saved trade.
func (w *World) PartStatuses(o protocol.Obligation) (statuses []outcome.Status) {
	w.t.Helper()
	first, terms, ok := w.Shards[w.Net.Shard(&o.Identity)].FindTrade(&o.Identity)
	if !ok {
		w.t.Fatalf("trade %s is not saved", o.TradeID)
	}
	for part := range terms.PartCount() {
		statuses = append(statuses, w.Council.Status(intake.PartRef(first, part)))
	}
	return statuses
}

// Reshape returns the same trade with another shape, signed afresh.
func (w *World) Reshape(o protocol.Obligation, shape uint8) protocol.Obligation {
	o.Shape = shape
	return w.Obligation(o)
}

// Account names a holding, even of a member or in a security that an amendment has added.
func (w *World) Account(member, asset string) protocol.Account {
	m, _ := w.Council.Network().Member(member)
	a, _ := w.Council.Network().Asset(asset)
	return protocol.AccountOf(m, a)
}

// Holding returns an account as its ledger has it now.
func (w *World) Holding(member, asset string) ledger.Position {
	account := w.Account(member, asset)
	l := w.Ledgers[account.Asset().Ledger()]
	positions, _, _ := l.Positions(account.Member(), l.Version())
	for _, p := range positions {
		if p.Asset == account.Asset() {
			return p
		}
	}
	return ledger.Position{Asset: account.Asset()}
}

// Holds fails the test unless the account has so much available and so much locked.
func (w *World) Holds(member, asset string, available, locked int64) {
	w.t.Helper()
	if p := w.Holding(member, asset); p.Available != available || p.Locked != locked {
		w.t.Fatalf("%s has %d %s available and %d locked, want %d and %d", member, p.Available, asset, p.Locked, available, locked)
	}
}

// Want fails the test unless got is what is wanted.
func Want[T any](t testing.TB, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

// Height returns the number of the last block of a group's log.
func (w *World) Height(g protocol.Group) uint64 { return w.heights[g] }
