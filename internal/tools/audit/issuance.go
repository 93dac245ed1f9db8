package audit

import "korvane.example/korvane/protocol"

// An Issue is one posting of a mint or a burn, or a deposit that the issuer made in a recovery.
type Issue struct {
	Ledger string `json:"ledger"`
	// Cycle is the first whose closing balances include it.
	Cycle uint64 `json:"cycle"`
	// Kind is "mint", "burn" or "recovery". The last has no ID.
	Kind   string `json:"kind"`
	ID     string `json:"id"`
	Member string `json:"member"`
	Asset  string `json:"asset"`
	// Amount is negative for a burn.
	Amount int64 `json:"amount,string"`
}

// ListIssuance has the report of a sound history list every change of supply that this audit has looked at.
func (a *Audit) ListIssuance() { a.listsIssuance = true }

// issue books a change of supply.
func (l *ledgerAudit) issue(kind, id string, account protocol.Account, amount int64) {
	l.supply[account.Asset()] += amount
	if net := l.Network(); l.audit.listsIssuance {
		l.issued = append(l.issued, Issue{
			Ledger: l.name.Group.String(), Cycle: l.blockCycle, Kind: kind, ID: id,
			Member: net.MemberName(account.Member()), Asset: net.AssetName(account.Asset()), Amount: amount,
		})
	}
}
