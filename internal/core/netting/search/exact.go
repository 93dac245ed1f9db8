package search

import "slices"

const (
	// maxContested is the most entries on which solve is tried.
	maxContested = 64
	// solveSteps is enough to try every choice among 16 entries. Most are ruled
	// out early, so it usually covers many more.
	solveSteps = 1 << 17
)

// contested returns, oldest first, the entries that could ever be at risk: the
// debits of short accounts, then those of accounts that would be short without
// them, and so on. The best choice keeps all others. It returns nil if there
// are more than maxContested. Nothing may have been left out yet.
func (s *solver) contested(short []int32) []int32 {
	if len(short) > 2*maxContested {
		return nil
	}
	atRisk, worst := slices.Clone(short), map[int32]Sum{}
	var entries []int32
	for k := 0; k < len(atRisk); k++ {
		for _, i := range s.debits(atRisk[k]) {
			s.look(len(entries) + 2*len(atRisk))
			if slices.Contains(entries, i) {
				continue
			}
			entries = append(entries, i)
			if len(entries) > maxContested {
				return nil
			}
			for _, t := range &s.entries[i] {
				worst[t.to] = worst[t.to].Plus(-t.amount)
				if s.balance[t.to].Add(worst[t.to]).Negative() && !slices.Contains(atRisk, t.to) {
					atRisk = append(atRisk, t.to)
				}
			}
		}
	}
	slices.SortFunc(entries, func(i, j int32) int { return int(s.index[i] - s.index[j]) })
	return entries
}

// solve looks by branch and bound for the best choice among the contested
// entries, and adopts it unless the draft is worth more. It decides the oldest
// first and tries keeping before leaving out, so age breaks ties. It reports whether it has ruled out every better choice.
func (s *solver) solve(contested []int32) (best bool) {
	if len(contested) == 0 {
		return false
	}
	// Only a choice that loses less than toBeat is of use, so an equal one counts.
	left, toBeat := slices.Clone(s.excluded()), Sum{lo: 1}
	for _, i := range left {
		toBeat = toBeat.Plus(s.entries[i].value())
		s.flip(i)
	}
	// An undecided entry counts for its credits and not its debits, so an account
	// that is short on these optimistic balances is short whatever comes next.
	hope := slices.Clone(s.balance)
	for _, i := range contested {
		for _, t := range &s.entries[i] {
			hope[t.from] = hope[t.from].Plus(t.amount)
		}
	}
	var decide func(rest, out []int32, lost Sum)
	steps := 0
	branch := func(e *entry, cash, bonds int32, rest, out []int32, lost Sum) {
		cashWas, bondsWas := hope[cash], hope[bonds]
		hope[cash] = cashWas.Plus(-e[payment].amount)
		hope[bonds] = bondsWas.Plus(-e[delivery].amount)
		if !hope[cash].Negative() && !hope[bonds].Negative() && lost.Less(toBeat) {
			decide(rest, out, lost)
		}
		hope[cash] = cashWas
		hope[bonds] = bondsWas
	}
	decide = func(rest, out []int32, lost Sum) {
		if len(rest) == 0 {
			left = append(left[:0], out...)
			toBeat = lost
			return
		}
		steps++
		if steps <= solveSteps {
			e := &s.entries[rest[0]]
			branch(e, e[payment].from, e[delivery].from, rest[1:], out, lost)
			branch(e, e[payment].to, e[delivery].to, rest[1:], append(out, rest[0]), lost.Plus(e.value()))
		}
	}
	decide(contested, make([]int32, 0, len(contested)), Sum{})
	s.step(2 * steps)
	s.look(len(hope))
	for _, i := range left {
		s.flip(i)
	}
	return steps <= solveSteps
}
