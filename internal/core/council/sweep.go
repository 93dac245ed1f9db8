package council

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An obligation may be funded after its last turn. So from version 3, each attempt at a day's last cycle sweeps those that have no
// turn in it and would end with it. It goes through them once, in their lots, and settles each that fits by itself in the funds
// which the book does not need. That takes memory only for accounts, and a bit for each obligation.

// A sweep is what that has settled.
type sweep struct {
	settled lots.Refs
	// debited has the sorted accounts that any of them draws on, and unfunded says that some did not fit.
	debited  []protocol.Account
	unfunded bool

	// These are not part of a snapshot.
	legs  []protocol.Leg
	value netting.Sum
}

// A purse is one account's part in a sweep.
type purse struct {
	spare, moved int64
	debited      bool
}

// canPay reports whether one account can pay another. Only false figures can leave no room in the second.
func (p *purse) canPay(to *purse, amount int64) bool {
	p.debited = true
	return p.spare >= amount && max(to.spare, to.moved) <= math.MaxInt64-amount
}

func (p *purse) pay(to *purse, amount int64) {
	p.spare -= amount
	p.moved -= amount
	to.spare += amount
	to.moved += amount
}

// endsTurns reports whether the cycle ends a day while some obligations have no turn.
func (d *due) endsTurns() bool { return d.waiting.deferred > 0 && d.dates.day < d.nextDay }

func (d *due) sweeps() bool { return d.endsTurns() && d.dates.rules.SweepsLastTurns() }

// maySweep reports whether an obligation in a lot would be rejected only for want of a turn, given the cycle's last modification of each.
func (d *due) maySweep(r *lots.Row, modified []intake.Modification) bool {
	heldBy := r.HeldBy
	if i, found := slices.BinarySearchFunc(modified, intake.Modification{Ref: r.Ref}, compareModifications); found {
		heldBy = modified[i].HeldBy
	}
	_, cancelled := slices.BinarySearchFunc(d.cancelledInLots, r.Ref, intake.Ref.Compare)
	return heldBy == 0 && r.Due <= d.dates.day && d.dates.day <= r.Last && d.endInLot(r, cancelled) == protocol.LastDayOver
}

func (d *due) sweep(funds link.Funds) (s sweep) {
	if !d.sweeps() {
		return s
	}
	needed, _ := d.book.Whole()
	purses := map[protocol.Account]*purse{}
	purseOf := func(member protocol.Member, asset protocol.Asset) *purse {
		account := protocol.AccountOf(member, asset)
		p := purses[account]
		if p == nil {
			p = &purse{spare: funds.Of(account)}
			if i, found := protocol.FindLeg(needed, account); found {
				p.spare += min(0, needed[i].Amount)
			}
			purses[account] = p
		}
		return p
	}
	modified := sorted.LastOfEach(slices.Clone(d.modifiedEarly), compareModifications)
	for r := range d.dates.waiting.lots.DueBefore(d.history, d.nextDay) {
		if !d.maySweep(r, modified) {
			continue
		}
		o := &r.Terms
		payer, payee := purseOf(o.Buyer, protocol.Cash), purseOf(o.Seller, protocol.Cash)
		if !payer.canPay(payee, o.Cash) || !purseOf(o.Seller, o.Security).canPay(purseOf(o.Buyer, o.Security), o.Quantity) {
			s.unfunded = true
			continue
		}
		payer.pay(payee, o.Cash)
		purseOf(o.Seller, o.Security).pay(purseOf(o.Buyer, o.Security), o.Quantity)
		s.settled.Add(r.Ref)
		s.value = s.value.Plus(o.Cash)
	}
	for _, account := range slices.Sorted(maps.Keys(purses)) {
		if purses[account].debited {
			s.debited = append(s.debited, account)
		}
		if moved := purses[account].moved; moved != 0 {
			s.legs = append(s.legs, protocol.Leg{Account: account, Amount: moved})
		}
	}
	return s
}

// leaves returns what the sweep leaves of some funds.
func (s *sweep) leaves(funds link.Funds) link.Funds {
	if len(s.legs) > 0 {
		funds = funds.Frozen(nil)
		funds.Move(s.legs)
	}
	return funds
}

// outflows is [netting.Book.Outflows] for the last attempt. It has the most for each account that the sweep draws on.
func (s *settlement) outflows() []protocol.Leg {
	if len(s.sweep.debited) == 0 {
		return s.due.book.Outflows()
	}
	swept := make([]protocol.Leg, len(s.sweep.debited))
	for i, account := range s.sweep.debited {
		swept[i] = protocol.Leg{Account: account, Amount: math.MaxInt64}
	}
	return sorted.Overlay(s.due.book.Outflows(), swept, func(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) })
}

func (s *sweep) append(b []byte) []byte {
	return wire.AppendBool(protocol.AppendAccounts(s.settled.Append(b), s.debited), s.unfunded)
}

func readSweep(r *wire.Reader) sweep {
	return sweep{
		settled:  lots.ReadRefs(r),
		debited:  protocol.ReadAccounts(r),
		unfunded: r.Bool(),
	}
}
