package netting

import (
	"slices"

	"korvane.example/korvane/protocol"
)

// An exchange for an urgent obligation may allow one by age, and that one another for an urgent obligation. So from version 3 the two
// take turns on a finished fit. Those by age then leave urgent obligations alone, so both keep to the order of urgent.go, and come to an end.

const (
	// The turns end after maxTurns, or once they have taken maxTurnSteps or the book's budget. Whoever is then owed an exchange is a spender.
	maxTurns     = 16
	maxTurnSteps = 1 << 27
	// FairerBudgets is how many times [Book.Budget] a fit may then take: for the first choice, for those steps, and for the last turn.
	FairerBudgets = 3
)

// makeFair makes the exchanges that a fit of ByObligation may still owe.
func (b Book) makeFair(fit Fit, request Request) Fit {
	if !request.Fairer {
		return b.favourUrgent(fit, request, false)
	}
	if b.small != nil && !fit.Unsearched && b.mayOweClaims(&fit, request.Funds) {
		fit = b.favourOlder(fit, request, nil)
	}
	fit = b.favourUrgent(fit, request, false)
	reordered, limit := fit.Reordered, fit.Steps+request.within(min(b.Budget(), request.partOf(maxTurnSteps)), pacedTurnSteps)
	for turn := 1; fit.Reordered; turn++ {
		before := fit.Excluded
		fit = b.favourOlder(fit, request, b.urgent)
		fit.Reordered = false
		if !sameExclusions(before, fit.Excluded) {
			fit = b.favourUrgent(fit, request, turn == maxTurns || fit.Steps >= limit)
		}
	}
	fit.Reordered = reordered
	return fit
}

func sameExclusions(a, b []Shortfall) bool {
	return slices.EqualFunc(a, b, func(a, b Shortfall) bool { return a.Index == b.Index })
}

// favourOlder takes a finished fit through the last stages of a large book. No urgent obligation gives way.
func (b Book) favourOlder(fit Fit, request Request, urgent []Urgency) Fit {
	f := newFitting(b.asLarge().undrafted(), request)
	f.searched = true
	f.Thrifty = f.Thrifty || f.paced() && f.size > pacedOwnSteps/exchangeShare
	f.urgent = newBitmap(f.length)
	for _, u := range urgent {
		f.urgent.add(u.Position)
	}
	f.stand()
	for _, short := range fit.Excluded {
		f.out.add(uint32(short.Index))
	}
	before := slices.Clone(f.out)
	room := newWaitingRoom(f)
	room.eachOut(func(*Obligation) bool { return true }, f.leaveOut)
	room.fill()
	room.exchange()
	if !slices.Equal(before, f.out) {
		asked := fit.Wanting
		fit.Excluded, fit.Lost = f.blame(f.lackingAccount)
		fit.Legs, fit.Wanting = f.movements()
		fit.Wanting = sortedSet(append(fit.Wanting, asked...))
	}
	fit.Spenders = sortedSet(append(f.spenders(), fit.Spenders...))
	fit.Steps += f.steps + 2*int64(f.count)
	return fit
}

// mayOweClaims reports whether a small book leaves out a carried or free delivery that its buyer could pay for, and newer ones make room for.
func (b Book) mayOweClaims(fit *Fit, funds Funds) bool {
	level := func(account protocol.Account) Sum {
		level := Sum{}.Plus(funds.Of(account))
		if i, found := protocol.FindLeg(fit.Legs, account); found {
			level = level.Plus(fit.Legs[i].Amount)
		}
		return level
	}
	lacks := map[protocol.Account]int64{} // the least that newer deliveries have yet to make up
	sieve := newBitmap(1 << 16)
	position, excluded := 0, fit.Excluded
	end := b.tally.claimsEnd()
	for _, list := range b.tally.lists {
		for i := 0; i < len(list) && (position < end || len(lacks) > 0); i++ {
			o, account := &list[i], debited(&list[i], delivery)
			if len(excluded) > 0 && excluded[0].Index == position {
				excluded = excluded[1:]
				if lack := o.Quantity - level(account).Capped(); b.tally.makesClaim(position, o) && level(debited(o, payment)).Capped() >= o.Cash && (lacks[account] <= 0 || lack < lacks[account]) {
					lacks[account] = max(1, lack)
					sieve.add(uint32(glimpse(account)))
				}
			} else if sieve.has(uint32(glimpse(account))) && lacks[account] > 0 {
				lacks[account] -= o.Quantity
				if lacks[account] <= 0 {
					return true
				}
			}
			position++
		}
	}
	return false
}
