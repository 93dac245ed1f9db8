package ledger

import "korvane.example/korvane/protocol"

// Every ledger transaction that a ledger answers is recorded for good, even a refusal, so each member has a quota
// of transfers. The ledger has no clock. It renews the quotas at each commit, or at each balance check during a
// halt. The issuer's quota is far larger, and is renewed only in part each time.

// Postponed reports whether a ledger transaction's signer has spent its quota. Such a transaction gets no answer and
// does not use up its id.
func (l *Ledger) Postponed(o *protocol.Transaction) bool {
	if o.Kind != protocol.Transfer {
		return l.issuerUsage >= l.issuerQuota
	}
	payer, isMember := l.net.Member(o.From)
	return isMember && l.usage[payer] >= protocol.TransferQuota
}

// charge counts the weight of a ledger transaction's record against its signer's quota.
func (l *Ledger) charge(o *protocol.Transaction) {
	weight := protocol.TransactionWeight + len(o.Postings)
	if o.Kind != protocol.Transfer {
		l.issuerUsage += uint64(weight)
	} else if payer, isMember := l.net.Member(o.From); isMember {
		l.usage.Add(payer, weight)
	}
}

// chargeOpenings counts the accounts that a transfer has opened against its payer's quota.
func (l *Ledger) chargeOpenings(o *protocol.Transaction, openings int) {
	if payer, isMember := l.net.Member(o.From); isMember {
		l.usage.Add(payer, protocol.OpeningWeight*openings)
	}
}

func (l *Ledger) renewQuotas() {
	l.usage = nil
	l.issuerUsage -= min(l.issuerUsage, protocol.IssuerQuotaPerCycle)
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
