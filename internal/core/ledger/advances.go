package ledger

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// What the issuer deposits in a recovery stands in for ledger transactions that are lost, and those can be sent again. Nothing tells
// them from new ones, so whatever an account is next paid repays its advance. Once all have been sent again, every balance is as if none had been lost.

// repay follows a deposit or a transfer.
func (l *Ledger) repay(postings []protocol.Leg) {
	for _, p := range postings {
		amount := min(p.Amount, l.advances[p.Account])
		if amount == 0 {
			continue
		}
		l.advances[p.Account] -= amount
		if l.advances[p.Account] == 0 {
			delete(l.advances, p.Account)
		}
		l.move(p.Account, -amount)
		l.supply[p.Account.Asset()] -= amount
		l.note(p.Account.Member(), Entry{Cause: Withdrawal, ID: "recovery-repaid", Changes: []Amount{{Asset: p.Account.Asset(), Amount: -amount}}})
	}
}

func (l *Ledger) appendAdvances(b []byte) []byte {
	if !l.net.RepaysAdvances() {
		return b
	}
	return wire.AppendList(b, slices.Sorted(maps.Keys(l.advances)), func(a protocol.Account, b []byte) []byte {
		return protocol.AppendLeg(b, protocol.Leg{Account: a, Amount: l.advances[a]})
	})
}

func (l *Ledger) readAdvances(r *wire.Reader) {
	l.advances = map[protocol.Account]int64{}
	if l.net.RepaysAdvances() {
		for _, owed := range wire.List(r, 3, protocol.ReadLeg) {
			r.Require(owed.Amount > 0)
			l.advances[owed.Account] = owed.Amount
		}
	}
}
