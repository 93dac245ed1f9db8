package ledger

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A transfer or a burn that fails only because of a cycle's lock or cover is not refused. It waits, and is
// tried again after each verdict on a cycle: straight after a commit, but after an abort only once the rest of that
// instruction has been carried out. The next attempt's lock travels with the abort, and must find the cover still there.
// From version 3 it is also carried out as soon as a credit covers it, and its signer can take it back.
//
// These limits count postings. They bound what the queue adds to an instruction, and leave every member some room
// whatever the others do. A ledger transaction for which there is no room is postponed, and so is not refused either.
const (
	waitingFloor     = 8       // one member may always have so many waiting
	waitingPerMember = 1 << 10 // and at most so many
	waitingInAll     = 1 << 13 // above their floors, members share so many
)

// FundedPasses bounds how often one block goes through the queue, since each payment may fund an earlier one.
const FundedPasses = 4

// FundedIn returns the [Answer.Instruction] of what is carried out in one of those passes.
func FundedIn(pass int) uint64 { return math.MaxUint64 - uint64(pass) }

// A waitingQueue holds the ledger transactions that wait for a cycle's verdict, oldest first. Each has used its id.
type waitingQueue struct {
	transactions []protocol.Transaction
	ids          map[transactionID]*protocol.Transaction
	postings     map[string]int // by the member whose room they take
	total        int
}

type transactionID struct{ signer, id string }

func idOf(o *protocol.Transaction) transactionID { return transactionID{signer: o.From, id: o.ID} }

// roomOwner names the member whose room a ledger transaction takes: the payer of a transfer, or the first holder in a burn.
func roomOwner(o *protocol.Transaction) string {
	if o.Kind == protocol.Transfer {
		return o.From
	}
	return o.Postings[0].Member
}

func (q *waitingQueue) hasRoomFor(o *protocol.Transaction) bool {
	own := q.postings[roomOwner(o)] + len(o.Postings)
	return own <= waitingFloor || own <= waitingPerMember && q.total+len(o.Postings) <= waitingInAll
}

func (q *waitingQueue) add(o *protocol.Transaction) {
	if q.ids == nil {
		q.ids = map[transactionID]*protocol.Transaction{}
		q.postings = map[string]int{}
	}
	q.transactions = append(q.transactions, *o)
	q.ids[idOf(o)] = new(*o)
	q.postings[roomOwner(o)] += len(o.Postings)
	q.total += len(o.Postings)
}

// takeAll empties the queue.
func (q *waitingQueue) takeAll() []protocol.Transaction {
	transactions := q.transactions
	*q = waitingQueue{}
	return transactions
}

// keep drops all others. They get no answer, and leave their ids unused.
func (q *waitingQueue) keep(kept func(*protocol.Transaction) bool) {
	for _, o := range q.takeAll() {
		if kept(&o) {
			q.add(&o)
		}
	}
}

// remove takes out the transaction at an index.
func (q *waitingQueue) remove(index int) protocol.Transaction {
	o := q.transactions[index]
	q.transactions = slices.Delete(q.transactions, index, index+1)
	q.forget(&o)
	return o
}

func (q *waitingQueue) forget(o *protocol.Transaction) {
	delete(q.ids, idOf(o))
	q.postings[roomOwner(o)] -= len(o.Postings)
	q.total -= len(o.Postings)
}

// Waiting reports whether a ledger transaction with this id is in the queue.
func (l *Ledger) Waiting(o *protocol.Transaction) bool { return l.waiting.ids[idOf(o)] != nil }

// CannotWait reports whether a new ledger transaction would have to wait for a cycle, and the queue has no room for it.
// It then gets no answer, and does not use up its id. The transaction need not have been checked.
func (l *Ledger) CannotWait(o *protocol.Transaction) bool {
	if len(l.waiting.transactions) == 0 || len(o.Postings) == 0 || l.waiting.hasRoomFor(o) {
		return false
	}
	return l.net.CheckTransactionTerms(l.group, o) == protocol.OK && l.judge(o, l.postingsOf(o)) == protocol.WaitingForLock
}

// decideWaiting tries each waiting ledger transaction again. Those that a lock still blocks keep their order.
func (l *Ledger) decideWaiting() {
	for _, o := range l.waiting.takeAll() {
		if !l.Outstanding(&o) {
			l.decide(&o, l.taken+1)
		}
	}
}

// decideFunded ends a block. If that has credited any account, it carries out what no longer needs to wait, and refuses nothing.
// In a recovery the credits are meant for the locks that are still to be replayed.
func (l *Ledger) decideFunded() {
	for pass := 0; pass < FundedPasses && l.credited && l.net.EndsWaitsEarly() && !l.Recovering() && !l.replaying(); pass++ {
		l.credited = false
		l.waiting.transactions = slices.DeleteFunc(l.waiting.transactions, func(o protocol.Transaction) bool {
			funded := l.judge(&o, l.postingsOf(&o)) == protocol.OK
			if funded {
				l.waiting.forget(&o)
				l.decide(&o, FundedIn(pass))
			}
			return funded
		})
	}
}

// TakesBack reports whether a row would take back one that waits. One that lost replicas have carried out must be made again.
func (l *Ledger) TakesBack(void *protocol.Transaction) bool {
	o, waits := l.waiting.ids[idOf(void)]
	return waits && void.IsVoid() && l.net.EndsWaitsEarly() && !l.Recovering() && !l.ShutOut() && !l.lost(o)
}

func (l *Ledger) takeBack(void *protocol.Transaction) {
	o := l.waiting.remove(slices.IndexFunc(l.waiting.transactions, func(o protocol.Transaction) bool { return idOf(&o) == idOf(void) }))
	l.answer(&o, protocol.TakenBack, 0)
}

// dropReplaced takes out of the queue what was signed with a key that is no longer its signer's since an earlier
// configuration version. Like anything else that such a key has signed, it gets no answer and leaves its id unused.
func (l *Ledger) dropReplaced(configVersion uint32) {
	l.waiting.keep(func(o *protocol.Transaction) bool { return !l.net.SignerReplaced(l.group, o.From, configVersion) })
}

func (q *waitingQueue) append(b []byte) []byte {
	return wire.AppendList(b, q.transactions, func(o protocol.Transaction, b []byte) []byte { return o.Append(b) })
}

func (l *Ledger) readWaiting(r *wire.Reader) {
	transactions := wire.List(r, 64, protocol.ReadTransaction)
	if slices.ContainsFunc(transactions, func(o protocol.Transaction) bool { return l.net.CheckTransactionTerms(l.group, &o) != protocol.OK }) {
		r.Require(false)
		return
	}
	for _, o := range transactions {
		r.Require(!l.Waiting(&o))
		l.waiting.add(&o)
	}
}
