package ledger

import (
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A stage is the legs that the council has sent ahead of its next lock. They lock nothing, and no member can see them.
// They are on accounts that exist, and each asset's sum to zero. The ledger keeps track of the accounts that they would
// overdraw, so a lock has to look only at those, and at the legs that it brings.
type stage struct {
	root      protocol.Hash // of the last part, or zero if nothing is staged
	legs      spread
	overdrawn map[protocol.Account]bool
}

// watch takes note of what an account now has free.
func (s *stage) watch(a protocol.Account, free int64) {
	if free < -s.legs.amount(a) {
		s.overdrawn[a] = true
	} else {
		delete(s.overdrawn, a)
	}
}

// Staged returns the root of the part that was staged last, or zero if the ledger has no staged legs.
func (b *books) Staged() protocol.Hash { return b.staged.root }

// stage adds a part to the staged legs, or begins them afresh. If it cannot, none are left, and a lock that builds on them is refused.
func (l *Ledger) stage(root protocol.Hash, part survey) {
	legs, overdrawn, ok := l.buildOnStage(part)
	if !ok || l.pending != nil || !part.balanced || legs.count > l.maxAccounts {
		return
	}
	l.staged = stage{root: root, legs: l.gather(legs.count, legs.of), overdrawn: make(map[protocol.Account]bool, len(overdrawn))}
	for _, a := range overdrawn {
		l.staged.overdrawn[a] = true
	}
}

// buildOnStage returns all the legs that a part stands for, and the accounts that they would overdraw. It uses up the stage.
// It fails if the part names another stage or an unknown account, or takes a leg out of range.
func (l *Ledger) buildOnStage(part survey) (legs movement, overdrawn []protocol.Account, ok bool) {
	var base stage
	if part.Staged != (protocol.Hash{}) {
		base = l.staged
	}
	l.staged = stage{}
	if base.root != part.Staged || !part.wellFormed {
		return movement{}, nil, false
	}
	legs = movement{staged: base.legs, rest: part.byMember}
	short := make(spread, len(l.portfolios))
	var added atomic.Int64
	var wrapped atomic.Bool
	eachMember(len(short), len(part.Legs), func(m protocol.Member) {
		member, staged := l.portfolio(m), base.legs.of(m)
		more := 0
		debits := make([]protocol.Leg, 0, lookupsAtOnce)
		for _, leg := range legs.rest[m] {
			staged = staged[sorted.Gallop(0, len(staged), func(i int) bool { return staged[i].Account >= leg.Account }):]
			// An account that could meet its staged leg can meet a smaller debit.
			doubtful := leg.Amount < 0 || base.overdrawn[leg.Account]
			exact := true
			if len(staged) > 0 && staged[0].Account == leg.Account {
				leg.Amount, exact = protocol.AddAmounts(staged[0].Amount, leg.Amount)
				more--
			}
			if !exact {
				wrapped.Store(true)
			}
			if leg.Amount != 0 {
				more++
			}
			if doubtful && leg.Amount < 0 {
				debits = append(debits, leg)
			}
			if len(debits) == lookupsAtOnce {
				short[m] = member.appendShort(short[m], debits)
				debits = debits[:0]
			}
		}
		short[m] = member.appendShort(short[m], debits)
		added.Add(int64(more))
	})
	legs.count = base.legs.count() + int(added.Load())
	for a := range base.overdrawn {
		if legs.rest.amount(a) == 0 {
			overdrawn = append(overdrawn, a)
		}
	}
	slices.Sort(overdrawn)
	return legs, sorted.Union(overdrawn, accountsOf(short.byAccount())), !wrapped.Load()
}

// lookupsAtOnce is how many balances are looked up in a loop that does nothing else. The processor then waits for several of them together.
const lookupsAtOnce = 64

// appendShort appends those of up to lookupsAtOnce debits that the member cannot meet.
func (h *portfolio) appendShort(short, debits []protocol.Leg) []protocol.Leg {
	var free [lookupsAtOnce]int64
	for i, leg := range debits {
		free[i] = h.free(leg.Account.Asset())
	}
	for i, leg := range debits {
		if free[i] < -leg.Amount {
			short = append(short, leg)
		}
	}
	return short
}

// appendStage ends a snapshot. It adds nothing unless legs are staged, and so nothing in version 1.
func (b *books) appendStage(snapshot []byte) []byte {
	if b.staged.root == (protocol.Hash{}) {
		return snapshot
	}
	return protocol.AppendLegs(append(snapshot, b.staged.root[:]...), b.staged.legs.byAccount())
}

// readStage needs the balances.
func (l *Ledger) readStage(r *wire.Reader) {
	if r.Len() == 0 || !l.net.StagesLegs() {
		return
	}
	root := protocol.Hash(r.Hash())
	l.stage(root, surveyOf(l.net, l.group, protocol.Part{Legs: l.readLegs(r)}))
	r.Require(l.staged.root != protocol.Hash{})
}
