package council

import (
	"cmp"
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// An Overview is where settlement stands. It takes no time to make, whatever the cycle's size.
type Overview struct {
	Closed, Settled uint64
	// Attempt is the number of the undecided attempt at cycle Settled+1, or 0.
	Attempt uint32
	Ledgers [len(protocol.Groups)]Exchange

	Carried, Waiting, Reservations, OpenRequests int
}

// An Exchange is how far the council has come with one ledger, by the numbers of instructions.
type Exchange struct {
	Issued, Received uint64
	// Awaited is the one whose receipt the undecided attempt, or else the next, needs.
	Awaited uint64
	// LastCommit carries the last commit, and LastVerdict the last verdict of either kind.
	LastCommit, LastVerdict uint64
	// Repaired counts the balances that the council had wrong, and the ledger has corrected, since the genesis.
	Repaired uint64
}

// Overview says where settlement stands.
func (c *Council) Overview() Overview {
	o := Overview{Closed: c.closed, Settled: c.settled, Carried: len(c.carried.refs), Waiting: c.waiting.size, Reservations: len(c.held.all), OpenRequests: len(c.open)}
	if attempt := c.settling.undecided(); attempt != nil {
		o.Attempt = attempt.Proposal.Attempt
	}
	for _, ledger := range protocol.Ledgers {
		s := &c.streams[ledger]
		o.Ledgers[ledger] = Exchange{Issued: s.issued, Received: s.received, LastCommit: s.lastCommit, LastVerdict: s.lastVerdict, Repaired: s.repaired}
		if c.settling != nil {
			o.Ledgers[ledger].Awaited = max(c.settling.replies[ledger].to, s.lastCommit)
		}
	}
	return o
}

// Locks returns the legs that the undecided attempt has for a ledger, which the caller must
// not modify, and the ledger's reply if it has come.
func (c *Council) Locks(ledger protocol.Group) ([]protocol.Leg, protocol.Outcome) {
	if c.settling.undecided() == nil {
		return nil, 0
	}
	return legsOf(ledger, c.settling.fit.Legs), c.settling.replies[ledger].outcome
}

// A ShortAccount is an account for want of which a cycle left obligations out.
type ShortAccount struct {
	Account protocol.Account
	// ShortfallAmount is the most that it lacked for any one of them.
	ShortfallAmount   int64
	Carried, Rejected uint64
	// KnockOn says that it was short only because others did not pay or deliver to its owner.
	KnockOn bool
}

// ShortfallsIn lists the accounts that were short in a settled cycle, first those that held
// back the most. Like [OutcomesIn], it does not make the council wait.
func ShortfallsIn(records machine.Records, cycle uint64, shards int) []*ShortAccount {
	accounts := map[protocol.Account]*ShortAccount{}
	count := func(o Outcome) bool {
		if o.ShortfallAmount.Amount == 0 {
			return true
		}
		a := accounts[o.ShortfallAmount.Account]
		if a == nil {
			a = &ShortAccount{Account: o.ShortfallAmount.Account, KnockOn: o.KnockOn}
			accounts[a.Account] = a
		}
		a.ShortfallAmount = max(a.ShortfallAmount, o.ShortfallAmount.Amount)
		if o.State == Carried {
			a.Carried++
		} else {
			a.Rejected++
		}
		return true
	}
	for shard := range shards {
		for _, page := range pagesIn(records, cycle, shard) {
			readPage(records, cycle, page, count)
		}
	}
	return slices.SortedFunc(maps.Values(accounts), func(a, b *ShortAccount) int {
		return cmp.Or(cmp.Compare(b.Carried+b.Rejected, a.Carried+a.Rejected), cmp.Compare(a.Account, b.Account))
	})
}

func pagesIn(records machine.Records, cycle uint64, shard int) []intake.Ref {
	pages, _ := machine.Lookup(records, contentsKey(cycle, uint16(shard)), func(r *wire.Reader) []intake.Ref { return wire.List(r, 3, protocol.ReadPosition) })
	return pages
}
