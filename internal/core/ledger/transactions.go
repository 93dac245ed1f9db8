package ledger

import (
	"crypto/sha256"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// An Answer says what became of a ledger transaction. It never changes, not even a refusal: a copy
// that arrives late must not succeed behind the sender's back.
type Answer struct {
	Reason  protocol.Reason
	Version uint64 // of the ledger, that first reflects it
	// Instruction is the one after whose verdict it was decided, if it had to wait for a cycle. See also [FundedIn].
	Instruction uint64
}

func transactionKey(o *protocol.Transaction) []byte {
	return append(wire.AppendBytes([]byte{keyTransaction}, o.From), o.ID...)
}

// A decided transaction is the record of the one that has used an id.
type decided struct {
	digest protocol.Hash
	// signature tells it from the same terms signed by another key.
	signature signatureTag
	Answer
}

// A signatureTag is a short hash. A part of the signature would not do, since a signer can choose its first half.
type signatureTag [16]byte

func tagOf(o *protocol.Transaction) signatureTag {
	hash := sha256.Sum256(o.Signature[:])
	return signatureTag(hash[:])
}

func (d *decided) encode() []byte {
	b := wire.AppendBytes(slices.Concat(d.digest[:], d.signature[:]), d.Reason)
	return wire.AppendUint(wire.AppendUint(b, d.Version), d.Instruction)
}

func readDecided(r *wire.Reader) (d decided) {
	d.digest = r.Hash()
	copy(d.signature[:], r.Take(len(d.signature)))
	d.Reason = protocol.Reason(r.Text())
	d.Version = r.Uint()
	d.Instruction = r.Uint()
	return d
}

// Answer returns the answer to a ledger transaction, once one with its id has been decided.
func (l *Ledger) Answer(o *protocol.Transaction) (Answer, bool) {
	answer, digest, ok := l.Decided(o.From, o.ID)
	if ok && digest != l.net.TransactionDigest(o) {
		answer.Reason = protocol.IDReused
	}
	return answer, ok
}

// Decided returns the answer and the digest of the ledger transaction that was decided under a signer's id. The issuer has no name.
func (l *Ledger) Decided(signer, id string) (Answer, protocol.Hash, bool) {
	d, ok := machine.Lookup(l.records, transactionKey(&protocol.Transaction{From: signer, ID: id}), readDecided)
	return d.Answer, d.digest, ok
}

// TimeOfAnswer returns when a ledger transaction was applied. It is zero for a refusal, and until the replicas have agreed on the time.
func (l *Ledger) TimeOfAnswer(a Answer) Time {
	if a.Reason != protocol.OK {
		return Time{}
	}
	return TimeOf(l.records, a.Version)
}

// Took reports whether it was this very transaction, with this signature, that was decided under its id.
func (l *Ledger) Took(o *protocol.Transaction) bool {
	d, ok := machine.Lookup(l.records, transactionKey(o), readDecided)
	return ok && d.signature == tagOf(o) && d.digest == l.net.TransactionDigest(o)
}

// Answered reports whether an encoded ledger transaction has been decided. It needs only the ledger's records, and so does
// not wait for the ledger.
func Answered(records machine.Records, row []byte) bool {
	o, err := wire.Parse(row, protocol.ReadTransaction)
	_, used := records.Get(transactionKey(&o))
	return err == nil && used
}

// transactionRows takes the members' ledger transactions of one block.
func (l *Ledger) transactionRows() machine.Rows[protocol.Transaction] {
	return machine.Rows[protocol.Transaction]{
		Read: protocol.ReadTransaction,
		Answered: func(o *protocol.Transaction) bool {
			_, used := l.records.Get(transactionKey(o))
			_, supplants := l.Supplants(o)
			return used || supplants || l.Waiting(o) && !l.TakesBack(o)
		},
		Postponed: func(o *protocol.Transaction) bool {
			return !l.TakesBack(o) && (l.Postponed(o) || l.CannotWait(o) || l.Outstanding(o))
		},
		// An instruction earlier in the block may have changed the configuration version.
		Check: func(transactions []protocol.Transaction) []protocol.Reason {
			return l.net.CheckTransactions(l.group, transactions)
		},
		Take: l.place,
	}
}

// place takes a new ledger transaction that is good in itself.
func (l *Ledger) place(o *protocol.Transaction) {
	if l.TakesBack(o) {
		l.takeBack(o)
		return
	}
	l.charge(o)
	l.decide(o, 0)
}

// decide answers a ledger transaction, or has it wait for a cycle. The instruction is the one that ends its wait, if any.
func (l *Ledger) decide(o *protocol.Transaction, instruction uint64) {
	reason := l.execute(o)
	if reason == protocol.WaitingForLock {
		l.waiting.add(o)
		return
	}
	l.answer(o, reason, instruction)
}

// refusals are all those that a ledger records.
var refusals = []protocol.Reason{
	protocol.Shortfall, protocol.TakenBack, protocol.MemberSuspended, protocol.SecurityDelisted, protocol.SupplyLimit, protocol.TooManyAccounts,
}

func (l *Ledger) answer(o *protocol.Transaction, reason protocol.Reason, instruction uint64) {
	assert(reason == protocol.OK || slices.Contains(refusals, reason), "a recovered ledger can tell each refusal from its tag")
	d := decided{digest: l.net.TransactionDigest(o), signature: tagOf(o)}
	d.Answer = Answer{Reason: reason, Version: l.version, Instruction: instruction}
	l.records.Put(transactionKey(o), d.encode())
	l.traceAnswer(o, d)
}

func (l *Ledger) postingsOf(o *protocol.Transaction) []protocol.Leg {
	postings := make([]protocol.Leg, len(o.Postings))
	for i, p := range o.Postings {
		postings[i] = protocol.Leg{Account: l.account(p.Member, p.Asset), Amount: int64(p.Amount)}
	}
	return postings
}

// judge says why a ledger transaction cannot be carried out now, for want of permission or of funds.
func (l *Ledger) judge(o *protocol.Transaction, postings []protocol.Leg) protocol.Reason {
	if reason := l.bars(o); reason != protocol.OK {
		return reason
	}
	postings, excess := l.splitByOwed(o, postings)
	if len(excess) > 0 && !l.lost(o) { // A lost one was within bounds, so another has repaid that in its place.
		return protocol.Shortfall
	}
	if o.Kind == protocol.Mint && len(l.advances) > 0 && l.lost(o) {
		postings = l.lessRepayments(postings)
	}
	payer, _ := l.net.Member(o.From)
	return l.obstacle(o.Kind, payer, postings)
}

// execute makes all the postings of a ledger transaction or none.
func (l *Ledger) execute(o *protocol.Transaction) protocol.Reason {
	postings := l.postingsOf(o)
	if reason := l.judge(o, postings); reason != protocol.OK {
		return reason
	}
	postings, excess := l.splitByOwed(o, postings)
	if !l.takeRoom(o, postings) {
		return protocol.TooManyAccounts
	}
	for _, p := range excess {
		l.noteAdvance(p.Account, p.Amount, "returned") // The statement has the whole burn.
	}
	payer, _ := l.net.Member(o.From)
	full := l.fullAssets(postings)
	for _, p := range postings {
		switch asset := p.Account.Asset(); o.Kind {
		case protocol.Mint:
			l.issue(p.Account, p.Amount)
		case protocol.Burn:
			l.burn(p)
		case protocol.Transfer:
			l.move(protocol.AccountOf(payer, asset), -p.Amount)
			l.move(p.Account, p.Amount)
		}
	}
	l.noteTransaction(o)
	l.repay(o, postings)
	l.giveBack(full)
	return protocol.OK
}

// obstacle finds the first source that a ledger transaction would overdraw. The source of a mint is
// the room left in the asset's supply. If only a cycle's lock is in the way, the reason is WaitingForLock.
func (l *Ledger) obstacle(kind protocol.TransactionKind, payer protocol.Member, postings []protocol.Leg) protocol.Reason {
	drawn := map[protocol.Account]int64{}
	blocked := false
	for _, p := range postings {
		source := p.Account
		var room int64
		reason := protocol.Shortfall
		if kind != protocol.Burn {
			source = protocol.AccountOf(payer, source.Asset())
		}
		if kind == protocol.Mint {
			room = l.roomIn(source.Asset())
			reason = protocol.SupplyLimit
		} else {
			room = l.free(source)
		}
		if kind == protocol.Burn {
			room += min(l.withheld(source), math.MaxInt64-room)
		}
		if p.Amount > room-drawn[source] {
			return reason
		}
		drawn[source] += p.Amount
		blocked = blocked || kind != protocol.Mint && drawn[source] > room-l.held.amount(source)
	}
	if blocked {
		return protocol.WaitingForLock
	}
	return protocol.OK
}
