package council

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// rounds is how many attempts shortfalls may cost. Each gets an equal part of the cycle's
// budget, so a member who spends its share in one attempt leaves the next its whole part.
const rounds = int64(guaranteed) + 1

// Netting says what netting a cycle cost, over all its attempts.
type Netting struct {
	// Steps never passes Budget. A deadline or a halt starts the count of attempts again, and adds to Budget.
	Steps, Budget uint64
	// Spenders lists, sorted, the members whose obligations spent their whole share of the budget in some attempt.
	Spenders []protocol.Member
	// Excluded counts the obligations that would have fitted, and that the last attempt excluded because
	// of the budget. Both parties to each are among the Spenders.
	Excluded uint64
	// FellBack says that some attempt worked around a bug in netting, and so may have settled less than it could.
	FellBack bool
	// Value is that of the last attempt.
	Value Value
}

// Bound reports whether the budget bound.
func (n Netting) Bound() bool { return len(n.Spenders) > 0 }

// charge adds an attempt, which was made in this round.
func (n *Netting) charge(rules *cycleRules, r round, book netting.Book, fit netting.Fit, swept *sweep) {
	if r == optimistic && rules.NetsMoreFairly() {
		n.Budget += uint64(rounds * netting.FairerBudgets * book.Budget())
	} else if r == optimistic {
		n.Budget += uint64(rounds * book.Budget())
	}
	n.Budget += uint64(swept.budget)
	n.Steps += uint64(fit.Steps)
	n.Value = valueOf(book.Value().Add(swept.value), fit)
	n.Excluded = uint64(len(book.Unblamed(fit.Excluded)))
	n.FellBack = n.FellBack || fit.Unsearched || fit.Mended
	spenders := slices.Concat(n.Spenders, fit.Spenders)
	slices.Sort(spenders)
	n.Spenders = slices.Compact(spenders)
}

func (n Netting) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, n.Steps), n.Budget), n.Excluded)
	b = n.Value.append(wire.AppendBool(b, n.FellBack))
	return wire.AppendList(b, n.Spenders, func(m protocol.Member, b []byte) []byte { return wire.AppendUint(b, m) })
}

func readNetting(r *wire.Reader) (n Netting) {
	n.Steps = r.Uint()
	n.Budget = r.Uint()
	n.Excluded = r.Uint()
	n.FellBack = r.Bool()
	n.Value = readValue(r)
	n.Spenders = wire.List(r, 1, func(r *wire.Reader) protocol.Member { return protocol.Member(r.Uint32()) })
	return n
}

// rejection says why an obligation that the fit excluded for the last time is rejected.
func rejection(shortfall protocol.Leg) protocol.Reason {
	if shortfall.Amount == 0 {
		return protocol.NettingBudget
	}
	return protocol.Shortfall
}
