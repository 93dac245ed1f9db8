package recovery

import (
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/protocol"
)

// A trial, which logs what a council does after it has skipped a gap.
func TestSkippingAGap(t *testing.T) {
	lost, old := newScene(t), newScene(t)
	var short protocol.Obligation
	for _, s := range []scene{lost, old} {
		s.Settle()
		short = s.Trade("dee", "bob", "GILT", 1, 10)
	}
	inGap := lost.Trade("ada", "bob", "GILT", 1, 10)
	pledge := lost.Reserve("ada", "cyd", "CASH", 5)
	lost.Settle()
	var commit protocol.Hash
	for attempt := range uint32(4) {
		if applied, ok := lost.Ledgers[cash].Verdict(2, attempt); ok && applied.Verdict == protocol.Commit {
			commit = applied.Digest
		}
	}
	var taken [len(protocol.Groups)]uint64
	for _, g := range protocol.Ledgers {
		old.Instructions[g] = lost.Instructions[g]
		old.Instruct(g)
		taken[g] = old.Ledgers[g].Taken()
	}
	council.BeforeCut = func(c *council.Council) { c.Skip([]protocol.Hash{commit}, taken) }
	old.Cut()
	council.BeforeCut = func(*council.Council) {}
	old.Run()
	t.Logf("a trade that did not settle in the gap was %+v, and is now %+v", lost.Status(short), old.Status(short))
	t.Logf("one that did is sent again: %+v", old.Submit(inGap))
	old.End(protocol.Release, pledge)
	old.Settle()
	t.Logf("cycle %d has settled; bob has %+v, and ada %+v", old.Ledgers[cash].Settled(), old.Holding("bob", "CASH"), old.Holding("ada", "CASH"))
}
