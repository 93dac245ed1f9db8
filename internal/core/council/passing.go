package council

import "korvane.example/korvane/protocol"

// An overdue cycle that has nothing to try need not wait for the ledgers' locks. Its commit goes in the same instruction as its
// lock, and the next cycle does not wait for the receipts. So a backlog of such cycles takes one block each.

// maxUnanswered is how far the council may then be ahead of a ledger, in instructions.
const maxUnanswered = 32

// passes reports whether the attempt that has just been made is for such a cycle.
func (c *Council) passes() bool {
	s := c.settling
	return c.rules.MeasuresOutages() && c.overdue() && len(s.attempts) == 1 && s.due.rows.Len() == 0 && c.waiting.size == 0
}

// pass commits it.
func (c *Council) pass() {
	for _, ledger := range protocol.Ledgers {
		c.settling.replies[ledger].outcome = protocol.Locked
		c.settling.replies[ledger].complete = true
	}
	c.decide(protocol.Commit, NoCause)
	c.ledgers.Commit(nil)
	c.concludeNow()
	c.passed = true
}
