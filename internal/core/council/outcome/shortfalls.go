package outcome

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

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
// back the most. The rules are that cycle's.
func ShortfallsIn(records machine.Records, cycle uint64, rules *protocol.Network) []*ShortAccount {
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
	for shard := range rules.Shards {
		for page := range pagesFrom(records, cycle, intake.Ref{Shard: uint16(shard)}) {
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
