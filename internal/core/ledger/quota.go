package ledger

import "korvane.example/korvane/protocol"

// Every ledger transaction that a ledger answers is recorded for good, even a refusal, so each member has a quota
// of transfers. The ledger has no clock. It renews the quotas at each commit, or at each balance check during a
// halt. The issuer has no quota: it can do as it likes with its own ledger, and must be able to load a market.

// Postponed reports whether a ledger transaction's payer has spent its quota. Such a transaction gets no answer and
// does not use up its id.
func (l *Ledger) Postponed(o *protocol.Transaction) bool {
	payer, isMember := l.net.Member(o.From)
	return isMember && l.usage[payer] >= protocol.TransferQuota
}

// charge counts a ledger transaction's weight against its payer's quota.
func (l *Ledger) charge(o *protocol.Transaction, weight int) {
	if payer, isMember := l.net.Member(o.From); isMember {
		l.usage.Add(payer, weight)
	}
}

// openings counts the postings of a mint or a transfer that pay an empty account.
func (l *Ledger) openings(kind protocol.TransactionKind, postings []protocol.Leg) (count int) {
	for _, p := range postings {
		if kind != protocol.Burn && l.portfolios[p.Account.Member()].totals[p.Account.Asset()] == 0 {
			count++
		}
	}
	return count
}

// hasRoomFor reports whether a ledger transaction may open so many accounts. Transfers stop at half of
// the limit, so that members cannot use up the room which the issuer and settlement need.
func (l *Ledger) hasRoomFor(kind protocol.TransactionKind, openings int) bool {
	limit := l.maxAccounts
	if kind == protocol.Transfer {
		limit /= 2
	}
	if openings == 0 {
		return true
	}
	accounts := openings
	for i := range l.portfolios {
		accounts += len(l.portfolios[i].totals)
	}
	return accounts <= limit
}
