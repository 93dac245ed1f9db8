package ledger

import (
	"slices"

	"korvane.example/korvane/protocol"
)

// Unfinished is the business that a ledger has begun and not ended. An audit that starts at a base opens its books with it.
type Unfinished struct {
	// Reservations has what a commit would move for each digest: the debit, and then the credit.
	Reservations map[protocol.Hash][]protocol.Leg
	// Locked has the same for the pending proposal, and Staged the legs that a lock may build on.
	Locked, Staged []protocol.Leg
	Waiting        []protocol.Transaction
}

// Unfinished returns that of a ledger which has just been restored.
func (l *Ledger) Unfinished() Unfinished {
	u := Unfinished{Reservations: map[protocol.Hash][]protocol.Leg{}, Waiting: slices.Clone(l.waiting.transactions)}
	for digest, r := range l.reservations {
		u.Reservations[digest] = []protocol.Leg{
			{Account: r.account, Amount: -r.amount},
			{Account: protocol.AccountOf(r.beneficiary, r.account.Asset()), Amount: r.amount},
		}
	}
	if l.Locked() {
		u.Locked = l.gather(l.pending.legs.count, l.pending.legs.of).byAccount()
	}
	if l.Staged() != (protocol.Hash{}) {
		u.Staged = l.staged.legs.byAccount()
	}
	return u
}
