package ledger

import (
	"math/bits"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/protocol"
)

// lock locks all the debits or none. It checks everything that could ever stand
// in the way of a commit, because after "locked" nothing may. It also returns the accounts
// that have less than their debit or their cover, so that the council learns their true balances.
func (l *Ledger) lock(p *protocol.Proposal, part survey) (protocol.Result, []protocol.Account) {
	result := protocol.Result{Digest: l.net.ProposalDigest(p), Outcome: protocol.Refused}
	legs, overdrawn, ok := l.buildOnStage(part)
	if _, decided := l.Verdict(p.Cycle, p.Attempt); decided || l.pending != nil || p.Cycle != l.settled+1 || p.Previous != l.previous {
		return result, nil
	}
	l.pending = &pending{digest: result.Digest, cycle: p.Cycle, attempt: p.Attempt}
	if l.net.BlursItsRoom() {
		l.secret = part.Salt
	}
	if !ok {
		return result, nil
	}
	if part.balanced && l.grants(len(overdrawn) == 0, legs.of) {
		l.pending.locked = true
		l.pending.legs = legs
		result.Outcome = protocol.Locked
	}
	cover, short := l.cover(part.Cover)
	l.hold(holding{legs: l.pending.legs, cover: cover})
	return result, sorted.Union(overdrawn, short)
}

// cover returns what each account has of the cover that is asked of it, and lists those that have less.
func (b *books) cover(asked []protocol.Leg) (held spread, short []protocol.Account) {
	if len(asked) == 0 {
		return nil, nil
	}
	held = spreadOut(asked, len(b.portfolios))
	lacking := make(spread, len(held))
	eachMember(len(held), len(asked), func(m protocol.Member) {
		member, kept := b.portfolio(m), held[m][:0]
		for _, leg := range held[m] {
			if free := member.free(leg.Account.Asset()); free < leg.Amount {
				lacking[m] = append(lacking[m], leg)
				leg.Amount = free
			}
			if leg.Amount > 0 {
				kept = append(kept, leg)
			}
		}
		held[m] = kept
	})
	return held, accountsOf(lacking.byAccount())
}

// wellFormed reports whether all the accounts exist, and no cover is negative.
func wellFormed(net *protocol.Network, group protocol.Group, part protocol.Part) bool {
	for _, leg := range part.Legs {
		if !net.Holds(group, leg.Account) {
			return false
		}
	}
	for _, cover := range part.Cover {
		if !net.Holds(group, cover.Account) || cover.Amount < 0 {
			return false
		}
	}
	return true
}

// balanced reports whether each asset sums to zero. No credit can then overflow, since no asset's supply does.
// An honest council's legs fail this if its figures add up to more than any supply, for netting then caps
// a credit. That is a shortfall like any other, and the next attempt relies on the cover being held.
func balanced(legs []protocol.Leg) bool {
	var high, low uint64
	for i, leg := range legs {
		var carry uint64
		low, carry = bits.Add64(low, uint64(leg.Amount), 0)
		high += uint64(leg.Amount>>63) + carry
		lastOfAsset := i+1 == len(legs) || legs[i+1].Account.Asset() != leg.Account.Asset()
		if lastOfAsset && high|low != 0 {
			return false
		}
	}
	return true
}

// A holding is what a proposal locks: in each account, its debit or what it has of its cover, whichever is more.
type holding struct {
	legs  movement
	cover spread
}

func (h holding) amount(a protocol.Account) int64 { return max(-h.legs.amount(a), h.cover.amount(a)) }

// of lists what is locked in a member's accounts.
func (h holding) of(m protocol.Member) []protocol.Leg {
	var beyondCover []protocol.Leg
	for _, leg := range h.legs.of(m) {
		if covered := h.cover.amount(leg.Account); -leg.Amount > covered {
			beyondCover = append(beyondCover, protocol.Leg{Account: leg.Account, Amount: -leg.Amount - covered})
		}
	}
	held, _ := protocol.AddLegs(beyondCover, h.cover.of(m))
	return held
}

func (h holding) bytes() int { return h.legs.bytes() + h.cover.bytes() }
