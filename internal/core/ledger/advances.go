package ledger

import (
	"maps"
	"slices"

	"korvane.example/korvane/protocol"
)

// In a replay the issuer advances what lost payments had brought. Those can be sent again, and the lost replicas' receipts name
// them all. So such a payment, and no other, first repays what was advanced to its payee.

// advances has what each account still owes.
type advances map[protocol.Account]int64

// take returns as much of an amount as an account owes, which it then owes no more.
func (owed advances) take(a protocol.Account, amount int64) int64 {
	amount = min(amount, owed[a])
	if amount == owed[a] {
		delete(owed, a)
	} else {
		owed[a] -= amount
	}
	return amount
}

func (owed advances) legs() (legs []protocol.Leg) {
	for _, a := range slices.Sorted(maps.Keys(owed)) {
		legs = append(legs, protocol.Leg{Account: a, Amount: owed[a]})
	}
	return legs
}

func lostKey(tag protocol.PaymentTag) []byte { return append([]byte{keyLost}, tag[:]...) }

// repays reports whether the lost replicas had carried out a payment, and the issuer has stood in for it, or may be about to.
func (l *Ledger) repays(o *protocol.Transaction, postings []protocol.Leg) bool {
	if !l.replaying() && !slices.ContainsFunc(postings, func(p protocol.Leg) bool { return l.advances[p.Account] > 0 }) {
		return false
	}
	_, lost := l.records.Get(lostKey(l.net.PaymentTag(o)))
	return lost
}

// Outstanding reports whether such a payment cannot be carried out yet, as when the deposit that funded it is lost too. Its payee has had
// the money, so it must not be refused, and then paid anew. It gets no answer, and does not use up its id. It need not have been checked.
func (l *Ledger) Outstanding(o *protocol.Transaction) bool {
	if len(l.advances) == 0 && !l.replaying() || l.net.CheckTransactionTerms(l.group, o) != protocol.OK {
		return false
	}
	postings := l.postingsOf(o)
	if !l.repays(o, postings) {
		return false
	}
	reason := l.judge(o, postings)
	return reason != protocol.OK && reason != protocol.WaitingForLock
}

// repay follows each ledger transaction that is carried out.
func (l *Ledger) repay(o *protocol.Transaction, postings []protocol.Leg) {
	switch {
	case o.TakesBackAdvance():
		for _, p := range postings {
			l.advances.take(p.Account, p.Amount)
		}
	case !l.replaying() && l.repays(o, postings): // One that a replay carries out has survived, in the queue behind a lock.
		for _, p := range postings {
			if amount, asset := l.advances.take(p.Account, p.Amount), p.Account.Asset(); amount > 0 {
				l.move(p.Account, -amount)
				l.supply[asset] -= amount
				l.note(p.Account.Member(), Entry{Cause: Withdrawal, ID: protocol.AdvancePrefix + "repaid", Changes: []Amount{{Asset: asset, Amount: -amount}}})
			}
		}
	}
}
