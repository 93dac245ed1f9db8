package audit

import (
	"maps"
	"slices"

	"korvane.example/korvane/protocol"
)

// A Balance is what a member holds of an asset, in minor units of cash or in units of a security.
type Balance struct {
	Member string `json:"member"`
	Asset  string `json:"asset"`
	Amount int64  `json:"balance,string"`
	// Pledged is the part of the amount that reservations hold.
	Pledged int64 `json:"pledged,string"`
}

// ListBalances has the report of a sound history list the balances just after a cycle settled, as its statements close.
// Two ledgers' logs may end in different cycles, and only within one cycle do their balances belong together.
// So nothing is listed unless the report's figures reach that cycle.
func (a *Audit) ListBalances(cycle uint64) { a.balancesOf = &cycle }

// noteBalances keeps the balances as they are now, if they are wanted for this cycle. Call it at the end of the block
// that commits the cycle, which is where statements close: whatever waited for the cycle's lock has then been applied.
func (l *ledgerAudit) noteBalances(settled uint64) {
	if wanted := l.audit.balancesOf; wanted == nil || *wanted != settled {
		return
	}
	net := l.Network()
	for _, a := range slices.Sorted(maps.Keys(l.balances)) {
		if l.balances[a] != 0 {
			l.noted = append(l.noted, Balance{Member: net.MemberName(a.Member()), Asset: net.AssetName(a.Asset()), Amount: l.balances[a], Pledged: l.reserved[a]})
		}
	}
}

// notedBalances returns those of cash, and then those of securities.
func notedBalances(ledgers []*ledgerAudit) (all []Balance) {
	for _, l := range ledgers {
		if l.name.Group == protocol.ReserveLedger {
			all = slices.Concat(l.noted, all)
		} else {
			all = append(all, l.noted...)
		}
	}
	return all
}
