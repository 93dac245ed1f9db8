package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Every ledger transaction that a ledger answers is recorded for good, even a refusal, so each firm has a quota
// of transfers. The ledger has no clock. It renews the quotas at each commit, or at each balance check during a
// halt. The issuer's quota is far larger, and is renewed only in part each time.

// Postponed reports whether a ledger transaction's signer has spent its quota. Such a transaction gets no answer and
// does not use up its id.
func (l *Ledger) Postponed(o *protocol.Transaction) bool {
	if l.Recovering() || l.ShutOut() || l.KeyStopped(o.From) || l.traceIsFull(o) {
		return true
	}
	if o.Kind != protocol.Transfer {
		return l.issuerUsage >= l.issuerQuota
	}
	payer, isMember := l.net.Member(o.From)
	return isMember && l.usage[l.net.Firm(payer)] >= protocol.TransferQuota
}

// charge counts the weight of a ledger transaction's record against its signer's quota.
func (l *Ledger) charge(o *protocol.Transaction) {
	weight := protocol.TransactionWeight + len(o.Postings)
	if o.Kind != protocol.Transfer {
		l.issuerUsage += uint64(weight)
	} else if payer, isMember := l.net.Member(o.From); isMember {
		l.usage.Add(l.net.Firm(payer), weight)
	}
}

func (l *Ledger) renewQuotas() {
	l.usage = nil
	l.issuerUsage -= min(l.issuerUsage, protocol.IssuerQuotaPerCycle)
}

// takeRoom reports whether the ledger has room for the accounts that a transaction may open. If so, it counts them against a payer's quota.
func (l *Ledger) takeRoom(o *protocol.Transaction, postings []protocol.Leg) bool {
	if o.Kind == protocol.Transfer && l.group == protocol.ReserveLedger && l.net.OpensCashAccountsFreely() {
		return true
	}
	payer, isMember := l.net.Member(o.From)
	if o.Kind == protocol.Transfer && l.net.WeighsFirstPayments() {
		return l.takeRoomByPayments(o, payer, postings)
	}
	openings := l.openings(o.Kind, postings)
	if !l.hasRoomFor(o.Kind, openings) {
		return false
	}
	if isMember {
		l.usage.Add(l.net.Firm(payer), protocol.OpeningWeight*openings)
	}
	return true
}

// takeRoomByPayments takes an account for a new one if this payer has never paid it, which the payer knows. Whether
// it is empty is the payee's secret, and must show neither in the quota nor in the answer.
func (l *Ledger) takeRoomByPayments(o *protocol.Transaction, payer protocol.Member, postings []protocol.Leg) bool {
	var firsts []protocol.Account
	for _, p := range postings {
		if _, paid := l.records.Get(paidKey(payer, p.Account)); !paid {
			firsts = append(firsts, p.Account)
		}
	}
	slices.Sort(firsts)
	firsts = slices.Compact(firsts)
	// Accounts that were paid before may have been emptied, so those payments too must stop short of the limit.
	possible, most := len(l.net.Members)*max(1, len(l.net.Securities)), l.maxAccounts/4*3
	blur := l.blur(o)
	if len(firsts) > 0 && !l.hasAtMost(l.maxAccounts/2+blur-len(firsts)) ||
		possible+len(postings) > most && !l.hasAtMost(most+blur-len(postings)) {
		return false
	}
	for _, account := range firsts {
		l.records.Put(paidKey(payer, account), nil)
	}
	l.usage.Add(l.net.Firm(payer), protocol.OpeningWeight*len(firsts))
	return true
}

// blur returns how far past a limit a transfer may go. The count of accounts tells whether one was empty, and a payer that held it at a sharp limit could read it.
func (l *Ledger) blur(o *protocol.Transaction) int {
	if !l.net.BlursItsRoom() {
		return 0
	}
	draw := sha256.Sum256(append(transactionKey(o), l.secret[:]...))
	return int(binary.BigEndian.Uint64(draw[:]) % uint64(l.maxAccounts/32+1))
}

func paidKey(payer protocol.Member, account protocol.Account) []byte {
	return wire.AppendUint(wire.AppendUint([]byte{keyPaid}, payer), account)
}

// openings counts the postings of a mint or a transfer that pay an empty account.
func (l *Ledger) openings(kind protocol.TransactionKind, postings []protocol.Leg) (count int) {
	for _, p := range postings {
		if kind != protocol.Burn && l.total(p.Account) == 0 {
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
	return openings == 0 || l.hasAtMost(limit-openings)
}
