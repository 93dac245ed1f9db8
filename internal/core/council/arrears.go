package council

import (
	"iter"
	"math/big"

	"korvane.example/korvane/protocol"
)

const (
	// carriedPerPass is about how many obligations' sums [Arrears.Needs] keeps in memory at once.
	carriedPerPass = 1 << 20
	// carriedPerPause is how many it reads, or yields, between two pauses.
	carriedPerPause = 1 << 12
)

// Arrears are the obligations that a cycle carried. They never change, so they can be read after the council has been let go.
type Arrears struct {
	Cycle   uint64
	Network *protocol.Network
	carried carried
}

// Arrears returns those of the last cycle that is settled. It takes no time, however many they are.
func (c *Council) Arrears() Arrears {
	return Arrears{Cycle: c.settled, Network: c.Network(), carried: c.carried}
}

// Balance returns what an account can pay after the last commit, by its ledger's latest receipt.
func (c *Council) Balance(account protocol.Account) int64 { return c.ledgers.Balance(account) }

// An AccountNeed is what an account must have if every counterparty performs.
type AccountNeed struct {
	Account protocol.Account
	Needed  *big.Int
}

// Needs yields, in short lists, every account that must have something for all the arrears to settle. It sums them as
// a member's own [Funding] does. It calls pause often, and ends if that reports false.
func (a Arrears) Needs(pause func() bool) iter.Seq[[]AccountNeed] {
	return a.needs(1+a.carried.len()/carriedPerPass, pause)
}

func (a Arrears) needs(passes int, pause func() bool) iter.Seq[[]AccountNeed] {
	return func(yield func([]AccountNeed) bool) {
		var list []AccountNeed
		for pass := range passes {
			sums, whole := a.sums(func(m protocol.Member) bool { return int(m)%passes == pass }, pause)
			if !whole {
				return
			}
			for member, f := range sums {
				for _, need := range f.Needs(0, a.Cycle, Doubts{}).Days[0].Assets {
					if need.Needed.Sign() > 0 {
						list = append(list, AccountNeed{Account: protocol.AccountOf(member, need.Asset), Needed: need.Needed})
					}
					if len(list) == carriedPerPause {
						if !pause() || !yield(list) {
							return
						}
						list = nil
					}
				}
			}
		}
		yield(list)
	}
}

// sums counts the arrears of some members. All of them are due, so their dates do not matter.
func (a Arrears) sums(wanted func(protocol.Member) bool, pause func() bool) (sums map[protocol.Member]*Funding, whole bool) {
	sums = map[protocol.Member]*Funding{}
	for position := range a.carried.len() {
		if (position+1)%carriedPerPause == 0 && !pause() {
			return nil, false
		}
		terms := a.carried.terms(position)
		if !wanted(terms.Buyer) && !wanted(terms.Seller) {
			continue
		}
		e := a.carried.at(position)
		u := Unsettled{Terms: terms, Venue: e.venue, FirstCycle: e.ref.Cycle, HeldBy: e.heldBy, Queued: e.queued}
		if e.closes() && (*cycleRules)(a.Network).barOf(terms) == protocol.OK {
			u.FirstCycle = a.Cycle // It outlasts a bar that has been lifted.
		}
		for _, member := range [...]protocol.Member{terms.Buyer, terms.Seller} {
			if !wanted(member) {
				continue
			}
			if sums[member] == nil {
				sums[member] = NewFunding(a.Network, member, a.Cycle)
			}
			sums[member].Add(&u)
		}
	}
	return sums, true
}
