package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/protocol"
)

// A replay lacks the burns that are lost, so an advance may not fit in its asset's supply. The issuer then withholds the excess from
// accounts that the lost receipts show to have had less, or else from the richest. That is an advance below zero. It still counts for a burn, and is
// given back as soon as there is room. So something is withheld only while the supply is full.

// A surplus is for a rehearsal. It has how much more each account holds than the last receipt that listed it said.
type surplus struct {
	of map[protocol.Account]int64
	// listed has the balances in the receipt of the present instruction.
	listed []protocol.Leg
}

func (s *surplus) update(l *Ledger) {
	for _, balance := range s.listed {
		if !l.net.Holds(l.group, balance.Account) {
			continue // A later step opens it.
		}
		if more := l.free(balance.Account) - balance.Amount; more > 0 {
			s.of[balance.Account] = more
		} else {
			delete(s.of, balance.Account)
		}
	}
}

func (b *books) roomIn(asset protocol.Asset) int64 { return math.MaxInt64 - b.supply[asset] }

func (l *Ledger) withheld(a protocol.Account) int64 { return max(0, -l.advances[a]) }

// makeRoom withholds what a deposit needs, if it can. The legs are those of the step that is being funded.
func (l *Ledger) makeRoom(deposit protocol.Leg, legsOf func(protocol.Member) []protocol.Leg) {
	p, asset := &l.replay, deposit.Account.Asset()
	switch {
	case deposit.Amount <= l.roomIn(asset) || !p.repayable:
	case p.rehearsing:
		p.surplus.update(l)
		withhold := func(a protocol.Account, most int64) {
			spare, legs := l.available(a), legsOf(a.Member())
			if i, found := protocol.FindLeg(legs, a); found {
				spare += min(0, legs[i].Amount)
			}
			if amount := min(deposit.Amount-l.roomIn(asset), most, spare); a.Asset() == asset && amount > 0 {
				p.surplus.of[a] = max(0, p.surplus.of[a]-amount)
				l.advance(protocol.Leg{Account: a, Amount: -amount})
			}
		}
		for _, a := range slices.Sorted(maps.Keys(p.surplus.of)) {
			withhold(a, p.surplus.of[a])
		}
		// The receipts may have left the burnt accounts to a later page. The step fitted once, so the others can spare enough.
		for _, a := range l.richestFirst(asset) {
			withhold(a, math.MaxInt64)
		}
	default:
		for len(p.Funding) > 0 && p.Funding[0].Amount < 0 {
			l.advance(p.Funding[0].Leg)
		}
	}
}

func (l *Ledger) richestFirst(asset protocol.Asset) (accounts []protocol.Account) {
	for m := range protocol.Member(len(l.portfolios)) {
		accounts = append(accounts, protocol.AccountOf(m, asset))
	}
	slices.SortStableFunc(accounts, func(a, b protocol.Account) int { return cmp.Compare(l.available(b), l.available(a)) })
	return accounts
}

// burn takes first what is withheld from an account.
func (l *Ledger) burn(p protocol.Leg) {
	back := min(p.Amount, l.withheld(p.Account))
	l.issue(p.Account, back-p.Amount)
	l.noteGivenBack(p.Account, back)
}

// fullAssets lists those of some postings in which anything may be withheld.
func (l *Ledger) fullAssets(postings []protocol.Leg) (full []protocol.Asset) {
	for _, p := range postings {
		if asset := p.Account.Asset(); l.roomIn(asset) == 0 {
			full = append(full, asset)
		}
	}
	return full
}

// giveBack is given the assets that were full before a ledger transaction.
func (l *Ledger) giveBack(full []protocol.Asset) {
	if !slices.ContainsFunc(full, func(asset protocol.Asset) bool { return l.roomIn(asset) > 0 }) {
		return
	}
	for _, owed := range l.advances.legs() {
		if back := min(-owed.Amount, l.roomIn(owed.Account.Asset())); back > 0 {
			l.issue(owed.Account, back)
			l.noteGivenBack(owed.Account, back)
		}
	}
}

func (l *Ledger) noteGivenBack(a protocol.Account, amount int64) {
	if amount > 0 {
		l.advances.add(a, amount)
		l.noteAdvance(a, amount, "returned")
	}
}

// noteAdvance writes the entry of what the issuer has deposited or withdrawn for a recovery.
func (l *Ledger) noteAdvance(a protocol.Account, amount int64, id any) {
	cause := Deposit
	if amount < 0 {
		cause = Withdrawal
	}
	l.note(a.Member(), Entry{Cause: cause, ID: fmt.Sprint(protocol.AdvancePrefix, id), Changes: []Amount{{Asset: a.Asset(), Amount: amount}}})
}
