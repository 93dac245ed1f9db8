package ledger

import (
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// In a replay the issuer advances what lost payments had brought. Those can be sent again, and the lost replicas' receipts name
// them all. So such a payment, and no other, first repays what was advanced to its payee.

// advances has what each account still owes. Below zero, that is [Ledger.withheld].
type advances map[protocol.Account]int64

// take returns as much of an amount as an account owes, which it then owes no more.
func (owed advances) take(a protocol.Account, amount int64) int64 {
	amount = min(amount, max(0, owed[a]))
	owed.add(a, -amount)
	return amount
}

func (owed advances) add(a protocol.Account, amount int64) {
	assert(amount >= -math.MaxInt64-min(0, owed[a]), "no more is withheld from an account than it can hold")
	owed[a] += min(amount, math.MaxInt64-max(0, owed[a]))
	if owed[a] == 0 {
		delete(owed, a)
	}
}

func (owed advances) legs() (legs []protocol.Leg) {
	for _, a := range slices.Sorted(maps.Keys(owed)) {
		legs = append(legs, protocol.Leg{Account: a, Amount: owed[a]})
	}
	return legs
}

func lostKey(tag protocol.PaymentTag) []byte   { return append([]byte{keyLost}, tag[:]...) }
func lostIDKey(tag protocol.PaymentTag) []byte { return append([]byte{keyLost}, tag.OfID()...) }

// recallPayments takes those that the lost replicas had answered.
func (l *Ledger) recallPayments(tags []protocol.PaymentTag) {
	for _, tag := range tags {
		l.putOnce(lostKey(tag), nil)
		l.putOnce(lostIDKey(tag), wire.AppendUint(nil, l.version))
	}
}

func (l *Ledger) everRecovered() bool { return l.replay.enacted > 0 || l.replaying() }

// lost reports whether the lost replicas had carried out a payment.
func (l *Ledger) lost(o *protocol.Transaction) bool {
	return l.everRecovered() && (l.recalls(l.net.PaymentTag(o)) || o.TakesBackAdvance() && l.recalls(l.net.PlainBurnTag(o)))
}

func (l *Ledger) recalls(tag protocol.PaymentTag) bool {
	_, recalled := l.records.Get(lostKey(tag))
	return recalled
}

// Supplants reports whether a new row has an id that the lost replicas had used up, and is not such a payment. It is not recorded, and
// has the answer that they would give. It need not have been checked.
func (l *Ledger) Supplants(o *protocol.Transaction) (Answer, bool) {
	if !l.everRecovered() || l.Waiting(o) {
		return Answer{}, false
	}
	version, used := machine.Lookup(l.records, lostIDKey(l.net.PaymentTag(o)), (*wire.Reader).Uint)
	if !used || l.lost(o) {
		return Answer{}, false
	}
	digest := l.net.TransactionDigest(o)
	for _, reason := range refusals {
		if l.recalls(o.Tag(digest, reason)) {
			return Answer{Reason: reason, Version: version}, true
		}
	}
	return Answer{Reason: protocol.IDReused, Version: version}, true
}

// dropDoubtful leaves in the queue behind a lock only what the lost replicas are known to have carried out. They may have
// refused any other, or let it be taken back, and its payer may then have paid anew.
func (l *Ledger) dropDoubtful() {
	if l.net.LeavesTraces() {
		l.waiting.keep(l.lost)
	}
}

// Outstanding reports whether such a payment cannot be carried out yet, as when the deposit that funded it is lost too. Its payee has had
// the money, so it must not be refused, and then paid anew. It gets no answer, and does not use up its id. It need not have been checked.
func (l *Ledger) Outstanding(o *protocol.Transaction) bool {
	if !l.lost(o) || l.net.CheckTransactionTerms(l.group, o) != protocol.OK {
		return false
	}
	reason := l.judge(o, l.postingsOf(o))
	return reason != protocol.OK && reason != protocol.WaitingForLock
}

// takesBackAdvance reports whether a burn is held against what is owed. A lost one is so only if it was the first time.
func (l *Ledger) takesBackAdvance(o *protocol.Transaction) bool {
	return l.replay.repayable && o.TakesBackAdvance() && !l.recalls(l.net.PlainBurnTag(o))
}

// splitByOwed returns what a ledger transaction may move, and what it would burn of an advance beyond what is still owed, and so
// of a member's own money.
func (l *Ledger) splitByOwed(o *protocol.Transaction, postings []protocol.Leg) (moved, excess []protocol.Leg) {
	if !l.takesBackAdvance(o) {
		return postings, nil
	}
	taken := advances{}
	for _, p := range postings {
		owed := min(p.Amount, max(0, l.advances[p.Account])-taken[p.Account])
		taken[p.Account] += owed
		if owed > 0 {
			moved = append(moved, protocol.Leg{Account: p.Account, Amount: owed})
		}
		if owed < p.Amount {
			excess = append(excess, protocol.Leg{Account: p.Account, Amount: p.Amount - owed})
		}
	}
	return moved, excess
}

// lessRepayments returns what a lost mint adds to the supply. Each account must still have room for the whole, until it has repaid.
func (l *Ledger) lessRepayments(postings []protocol.Leg) []protocol.Leg {
	added, minted := slices.Clone(postings), map[protocol.Account]int64{}
	for i, p := range postings {
		if p.Amount > math.MaxInt64-l.total(p.Account)-minted[p.Account] {
			return postings
		}
		added[i].Amount -= min(p.Amount, max(minted[p.Account], l.advances[p.Account])-minted[p.Account])
		minted[p.Account] += p.Amount
	}
	return added
}

// repay follows each ledger transaction that is carried out.
func (l *Ledger) repay(o *protocol.Transaction, postings []protocol.Leg) {
	switch {
	case l.takesBackAdvance(o):
		for _, p := range postings {
			l.advances.take(p.Account, p.Amount)
		}
	case o.Kind != protocol.Burn && len(l.advances) > 0 && l.lost(o):
		for _, p := range postings {
			if amount := l.advances.take(p.Account, p.Amount); amount > 0 {
				l.issue(p.Account, -amount)
				l.noteAdvance(p.Account, -amount, "repaid")
			}
		}
	}
}
