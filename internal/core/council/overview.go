package council

import (
	"cmp"
	"iter"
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
	// Deferred is how many obligations were due in cycle Settled, and had no turn.
	Deferred int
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
	o.Deferred = c.waiting.deferred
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
	// ShortfallAmount is the most that it is known to have lacked for any one of them, which was in AmountCycle. That is
	// an earlier cycle if that one is dated and has failed unchanged since, for no later amount is kept.
	ShortfallAmount   int64
	AmountCycle       uint64
	Carried, Rejected uint64
	// KnockOn says that it was short only because others did not pay or deliver to its owner.
	KnockOn bool
}

// ShortfallsIn lists the accounts that were short in a settled cycle, first those that held
// back the most. Like [OutcomesIn], it does not make the council wait.
func ShortfallsIn(records machine.Records, cycle uint64, shards int) []*ShortAccount {
	accounts := map[protocol.Account]*ShortAccount{}
	count := func(o Outcome) {
		if o.ShortfallAmount.Amount == 0 {
			return
		}
		a := accounts[o.ShortfallAmount.Account]
		if a == nil {
			a = &ShortAccount{Account: o.ShortfallAmount.Account}
			accounts[a.Account] = a
		}
		if cmp.Or(cmp.Compare(o.ShortfallAmount.Amount, a.ShortfallAmount), cmp.Compare(o.Cycle, a.AmountCycle)) > 0 {
			a.ShortfallAmount = o.ShortfallAmount.Amount
			a.AmountCycle = o.Cycle
			a.KnockOn = o.KnockOn
		}
		if o.State == Carried {
			a.Carried++
		} else {
			a.Rejected++
		}
	}
	for shard := range shards {
		for _, page := range pagesIn(records, cycle, shard) {
			readPage(records, cycle, page, func(o Outcome) bool {
				count(o)
				return true
			})
		}
		for o := range failingUnchanged(records, cycle, uint16(shard)) {
			count(o)
		}
	}
	return slices.SortedFunc(maps.Values(accounts), func(a, b *ShortAccount) int {
		return cmp.Or(cmp.Compare(b.Carried+b.Rejected, a.Carried+a.Rejected), cmp.Compare(a.Account, b.Account))
	})
}

// failingUnchanged yields a shard's dated obligations that a cycle left out as the one before had, and so made no exceptions.
func failingUnchanged(records machine.Records, cycle uint64, shard uint16) iter.Seq[Outcome] {
	return func(yield func(Outcome) bool) {
		last, found := nextOpen(records, cycle, intake.Ref{Shard: shard})
		for found {
			for page := StretchOf(last); page.Index <= last.Index; page.Index += protocol.PagePositions {
				for _, o := range latestOn(records, page, cycle) {
					if o.State == Carried && o.Cycle < cycle && !yield(o) {
						return
					}
				}
			}
			last, found = nextOpen(records, cycle, after(last, protocol.PagePositions))
		}
	}
}

func pagesIn(records machine.Records, cycle uint64, shard int) []intake.Ref {
	pages, _ := machine.Lookup(records, contentsKey(cycle, uint16(shard)), func(r *wire.Reader) []intake.Ref { return wire.List(r, 3, protocol.ReadPosition) })
	return pages
}
