package council

import (
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/protocol"
)

// limited is the accounts in which a deposit could change a first attempt, each with one more than it was fitted to.
// Once a ledger's reply is complete, only those of its accounts remain that had so much.
//
// Listing them takes a pass over the book's accounts, and is seldom needed: mostly no account turns out to have more than was forecast.
type limited struct {
	listed []protocol.Leg
	// unlisted has, for each ledger whose accounts are not in the list yet, the funds to which the attempt was fitted.
	unlisted [len(protocol.Groups)]link.Funds
}

func limitedBy(fitted link.Funds) (l limited) {
	fitted = fitted.Kept()
	for _, ledger := range protocol.Ledgers {
		l.unlisted[ledger] = fitted
	}
	return l
}

// list adds a ledger's accounts that have less than their gross outflow. More in any other makes no difference to a fit.
func (l *limited) list(ledger protocol.Group, s *settlement) {
	held := l.unlisted[ledger]
	if held == nil {
		return
	}
	legs := legsOf(ledger, s.outflows())
	parallel.Stretches(len(legs), leastStretch, func(start, end int) {
		for i := start; i < end; i++ {
			if has := held.Of(legs[i].Account); has < legs[i].Amount {
				legs[i].Amount = has + 1
			} else {
				legs[i].Amount = 0
			}
		}
	})
	l.listed, _ = protocol.AddLegs(l.listed, slices.DeleteFunc(legs, func(leg protocol.Leg) bool { return leg.Amount == 0 }))
	l.unlisted[ledger] = nil
}

// hear takes the council's figures at a ledger's complete reply.
func (l *limited) hear(ledger protocol.Group, funds link.Funds, s *settlement) {
	if fitted := l.unlisted[ledger]; fitted != nil && !funds.Exceed(fitted, ledger) {
		l.unlisted[ledger] = nil
	}
	l.list(ledger, s)
	l.listed = slices.DeleteFunc(l.listed, func(leg protocol.Leg) bool {
		return leg.Account.Asset().Ledger() == ledger && funds.Of(leg.Account) < leg.Amount
	})
}
