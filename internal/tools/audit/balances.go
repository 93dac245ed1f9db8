package audit

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"korvane.example/korvane/internal/storage/auditlog"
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

// A LockInDoubt is a cycle's lock that a ledger still holds, and whose certificate no history has. A council
// that is lost may have committed it, and told members so. The last balances are those of an abort.
type LockInDoubt struct {
	Ledger string `json:"ledger"`
	Cycle  uint64 `json:"cycle,string"`
	// Digest is the proposal's, in hexadecimal. Both ledgers' locks of one attempt have the same.
	Digest string `json:"digest"`
	// IfCommitted is what a commit would add to each balance.
	IfCommitted []Move `json:"if_committed"`
}

// A Move is a change to what a member holds of an asset.
type Move struct {
	Member string `json:"member"`
	Asset  string `json:"asset"`
	Amount int64  `json:"amount,string"`
}

// A listing says which balances are wanted.
type listing struct {
	cycle uint64
	atEnd bool
}

// ListBalances has the report of a sound history list the balances just after a cycle settled, as its statements close.
// Two ledgers' logs may end in different cycles, and only within one cycle do their balances belong together.
// So nothing is listed unless both reach that cycle. The council's need not: each ledger's has the certificates.
func (a *Audit) ListBalances(cycle uint64) { a.listing = &listing{cycle: cycle} }

// ListLastBalances has it list what members hold where the ledgers' logs end, with all that moved after the last cycle.
// A certificate that only the council or the other ledger has is applied to its lock. Nothing is listed if the ledgers are further apart.
// A cycle's lock that is left is named in [Figures.LocksInDoubt].
func (a *Audit) ListLastBalances() { a.listing = &listing{atEnd: true} }

// noteBalances keeps the balances as they are now, if they are wanted for this cycle. Call it at the end of the block
// that commits the cycle, which is where statements close: whatever waited for the cycle's lock has then been applied.
func (l *ledgerAudit) noteBalances(settled uint64) {
	if wanted := l.audit.listing; wanted != nil && *wanted == (listing{cycle: settled}) {
		l.noted = l.list()
	}
}

func (l *ledgerAudit) list() (all []Balance) {
	net := l.Network()
	for _, a := range slices.Sorted(maps.Keys(l.balances)) {
		if l.balances[a] != 0 {
			all = append(all, Balance{Member: net.MemberName(a.Member()), Asset: net.AssetName(a.Asset()), Amount: l.balances[a], Pledged: l.reserved[a]})
		}
	}
	return all
}

// fill puts the balances in the figures, or says why there are none. It may change the audit's books.
func (wanted listing) fill(ctx context.Context, f *Figures, c *councilAudit, ledgers []*ledgerAudit) {
	behind, ahead := ledgers[0], ledgers[1]
	if behind.cycle > ahead.cycle {
		behind, ahead = ahead, behind
	}
	if !wanted.atEnd {
		if began := max(behind.days.start.Cycle, ahead.days.start.Cycle); wanted.cycle < began {
			f.NoBalances = fmt.Sprintf("this audit began after cycle %d, so it has no balances of cycle %d: audit without the results", began, wanted.cycle)
			return
		}
		if wanted.cycle >= behind.cycle {
			f.NoBalances = fmt.Sprintf("the history ends with cycle %d, so it has no balances of cycle %d", behind.cycle-1, wanted.cycle)
			return
		}
		f.Balances = notedBalances(ledgers)
		f.MovedSince = slices.ContainsFunc(ledgers, func(l *ledgerAudit) bool { return !slices.Equal(l.noted, l.list()) })
		return
	}
	for _, l := range ledgers {
		if err := l.checkEnd(ctx); err != nil {
			f.NoBalances = fmt.Sprintf("%v: export a later disk, or list the balances of a cycle and make good what came after it", err)
			return
		}
	}
	if err := cmp.Or(behind.obeyAll(ahead.certified), behind.obeyAll(c.certified), ahead.obeyAll(c.certified)); err != nil {
		f.NoBalances = fmt.Sprintf("a certificate that a ledger has yet to take does not fit its lock: %v", err)
		return
	}
	if behind.cycle != ahead.cycle {
		f.NoBalances = fmt.Sprintf("%s ends with cycle %d and %s with cycle %d, so their last balances do not belong together: export the first again",
			behind.name.File(), behind.cycle-1, ahead.name.File(), ahead.cycle-1)
		return
	}
	for _, l := range ledgers {
		l.noted = l.list()
		f.LocksInDoubt = append(f.LocksInDoubt, l.locksInDoubt()...)
	}
	f.Balances = notedBalances(ledgers)
}

// locksInDoubt returns the cycles' locks that the ledger holds. Those of reservations are in the balances, as pledged.
func (l *ledgerAudit) locksInDoubt() (all []LockInDoubt) {
	net := l.Network()
	for digest, held := range l.locks {
		if held.cycle == 0 {
			continue
		}
		moves := []Move{}
		for _, leg := range held.legs {
			moves = append(moves, Move{Member: net.MemberName(leg.Account.Member()), Asset: net.AssetName(leg.Account.Asset()), Amount: leg.Amount})
		}
		all = append(all, LockInDoubt{Ledger: l.name.Group.String(), Cycle: held.cycle, Digest: hex.EncodeToString(digest[:]), IfCommitted: moves})
	}
	slices.SortFunc(all, func(a, b LockInDoubt) int { return cmp.Compare(a.Digest, b.Digest) })
	return all
}

// obeyAll ends each lock whose certificate another group's history has.
func (l *ledgerAudit) obeyAll(certified verdictBook) error {
	for digest := range l.locks {
		if verdict, ok := certified.of(digest); ok {
			if err := l.obey(protocol.Certificate{Digest: digest, Verdict: verdict}); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkEnd fails if any salvaged disk or running keeper shows that the ledger had come further than its audit log.
func (l *ledgerAudit) checkEnd(ctx context.Context) error {
	signed, err := auditlog.Signed(l.audit.dir, l.audit.genesis, l.name.Group)
	if l.audit.KeptHeads != nil {
		signed = signed.Including(l.audit.KeptHeads(ctx, l.name.Group)...)
	}
	if err == nil && (signed.AuditRecords > l.signedHead.Claim.Number || l.salvage != nil && signed.Height > l.salvage.Height) {
		err = fmt.Errorf("%s ends before %s, for which a quorum has signed", l.name.File(), signed)
	}
	return err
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
