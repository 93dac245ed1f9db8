package ledger

import (
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A replay takes all the cycles first, so lost transfers to and fro may each lack the other's money. A ring is some of
// those that leave no account short when they are all made. If one entry has just a ring, the issuer bridges
// what its payers lack on the way, and takes that back in the same step. So no money outlasts the entry.

// MaxRingPostings bounds a ring.
const MaxRingPostings = 4 * protocol.MaxPostings

// mayBeInRing reports whether a row is a lost transfer that only the want of money can keep from being made.
func (l *Ledger) mayBeInRing(o *protocol.Transaction) bool {
	if o.Kind != protocol.Transfer || !l.lost(o) || l.net.CheckTransactionTerms(l.group, o) != protocol.OK {
		return false
	}
	_, answered := l.Answer(o)
	return !answered && !l.Waiting(o) && !l.Postponed(o) && l.bars(o) == protocol.OK
}

// tryTogether returns what each account would lack at its lowest, and at the end, if some lost transfers were made in turn.
// It fails unless the supply has room to bridge them all, and so nothing overflows.
func (l *Ledger) tryTogether(rows []protocol.Transaction) (bridged, short advances, ok bool) {
	paid := map[protocol.Asset]int64{}
	gained, repaid := map[protocol.Account]int64{}, map[protocol.Account]int64{}
	bridged = advances{}
	for i := range rows {
		payer, _ := l.net.Member(rows[i].From)
		postings := l.postingsOf(&rows[i])
		for _, p := range postings {
			asset := p.Account.Asset()
			if p.Amount > l.roomIn(asset)-paid[asset] {
				return nil, nil, false
			}
			paid[asset] += p.Amount
			source := protocol.AccountOf(payer, asset)
			gained[source] -= p.Amount
			if lack := -(l.available(source) + gained[source]); lack > bridged[source] {
				bridged[source] = lack
			}
		}
		for _, p := range postings {
			repayment := min(p.Amount, max(0, l.advances[p.Account])-repaid[p.Account])
			repaid[p.Account] += repayment
			gained[p.Account] += p.Amount - repayment
		}
	}
	short = advances{}
	for a := range bridged {
		short.add(a, max(0, -(l.available(a)+gained[a])))
	}
	return bridged, short, true
}

// bridges returns what the payers of a ring need. It is empty if the rows are no ring. Since one of them must be outstanding,
// what is left of another entry in the audit log is never a ring.
func (l *Ledger) bridges(rows []protocol.Transaction) []protocol.Leg {
	ids, postings := map[transactionID]bool{}, 0
	for i := range rows {
		o := &rows[i]
		if ids[idOf(o)] || !l.mayBeInRing(o) {
			return nil
		}
		ids[idOf(o)] = true
		postings += len(o.Postings)
	}
	if postings > MaxRingPostings || len(l.trace.Payments)+len(l.waiting.transactions)+len(rows) > protocol.MaxTracedPayments ||
		!slices.ContainsFunc(rows, func(o protocol.Transaction) bool { return l.Outstanding(&o) }) || !l.hasAtMost(l.maxAccounts/2-3*postings) {
		return nil
	}
	bridged, short, ok := l.tryTogether(rows)
	if !ok || len(short) > 0 || slices.ContainsFunc(l.net.CheckTransactions(l.group, rows), func(r protocol.Reason) bool { return r != protocol.OK }) {
		return nil
	}
	return bridged.legs()
}

// takeRing reports whether a members' entry is a ring, which it then carries out.
func (l *Ledger) takeRing(e machine.Entry) bool {
	if !l.replay.repayable {
		return false
	}
	rows := machine.FromMembers(e, protocol.ReadTransaction)
	bridges := l.bridges(rows)
	if len(rows) < len(e.Items) || len(bridges) == 0 {
		return false
	}
	bridge := func(sign int64) {
		for _, leg := range bridges {
			l.issue(leg.Account, sign*leg.Amount)
			l.noteAdvance(leg.Account, sign*leg.Amount, "bridge")
		}
	}
	bridge(1)
	for i := range rows {
		l.charge(&rows[i])
		reason := l.execute(&rows[i])
		assert(reason == protocol.OK, "all of a ring is made")
		l.answer(&rows[i], reason, 0)
	}
	bridge(-1)
	return true
}

// RingAmong returns a ring of some well-signed ledger transactions, if it finds one. It drops those that fund no other, and the last payment of
// an account that would be short, until none is. So another order may find one that this does not.
func (l *Ledger) RingAmong(rows []protocol.Transaction) []protocol.Transaction {
	rows = slices.DeleteFunc(slices.Clone(rows), func(o protocol.Transaction) bool { return !l.mayBeInRing(&o) })
	for {
		payers := map[string]bool{}
		for i := range rows {
			payers[rows[i].From] = true
		}
		before := len(rows)
		rows = slices.DeleteFunc(rows, func(o protocol.Transaction) bool {
			return !slices.ContainsFunc(o.Postings, func(p protocol.Posting) bool { return payers[p.Member] })
		})
		if len(rows) < before {
			continue
		}
		_, short, _ := l.tryTogether(rows)
		if len(short) == 0 {
			break
		}
		for a := range short {
			for i, o := range slices.Backward(rows) {
				if payer, _ := l.net.Member(o.From); payer == a.Member() && slices.ContainsFunc(l.postingsOf(&o), func(p protocol.Leg) bool { return p.Account.Asset() == a.Asset() }) {
					rows = slices.Delete(rows, i, i+1)
					break
				}
			}
		}
	}
	if len(l.bridges(rows)) == 0 {
		return nil
	}
	return rows
}
