package council

import (
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// balanceCheck asks both ledgers for a receipt just before a cut-off, so that the first attempt can be
// fitted to what members have. Nothing waits for the answers.
func (c *Council) balanceCheck(e machine.Entry) {
	cycle := e.Claim.Number
	if cycle <= max(c.balanceChecked, c.closed) || !c.governance.Current(e.Claim) {
		e.Ignore()
		return
	}
	c.balanceChecked = cycle
	c.ledgers.CheckBalances(c.net.network())
}

// takeClosing keeps a ledger's closing balances, unless it is too late for a first attempt to use them.
func (c *Council) takeClosing(e machine.Entry) {
	if c.settling != nil {
		e.Ignore()
		return
	}
	c.ledgers.TakeClosing(c.net.network(), e)
}

// receive takes a ledger's next receipt, and hands its results to those who wait for them.
func (c *Council) receive(e machine.Entry) {
	if c.GivesUp(e.Claim.Speaker()) {
		e.Ignore()
		return
	}
	c.keepFigures(e.Claim.Speaker())
	report, taken := c.ledgers.Receive(c.net.network(), c.records, e)
	if !taken {
		return
	}
	for _, result := range report.Results {
		c.Reservations().Hear(e.Claim.Speaker(), result)
	}
	c.hear(e.Claim.Speaker(), report)
}

// Reservations returns the desk that takes and answers members' requests. It is good until the next Restore.
func (c *Council) Reservations() reservation.Desk {
	return c.reservations.At(c.governance, c.records, &c.ledgers)
}

// Took reports whether it was this very request, with this signature, that used its id.
func (c *Council) Took(q *protocol.Request) bool { return c.Reservations().Took(q) }

// ReceiptLimits returns the limits of up to so many of a ledger's next receipts, in order.
func (c *Council) ReceiptLimits(ledger protocol.Group, count int) []protocol.ReceiptLimit {
	if c.GivesUp(ledger) && c.net.ShutsOutLedgers() {
		return nil
	}
	return c.ledgers.ReceiptLimits(c.net.network(), ledger, count)
}

// SetPageSize replaces [protocol.PageAccounts], so that a small network can be made to
// page. Every replica must have the same size from its first block on.
func (c *Council) SetPageSize(accounts int) { c.ledgers.PageSize = accounts }

// ExpectsClosing returns the cycle that is about to be cut, if the ledgers' closing balances could help its first attempt. Otherwise it returns zero.
func (c *Council) ExpectsClosing() uint64 {
	if c.balanceChecked > c.closed && c.settled == c.closed && !c.net.Halted {
		return c.closed + 1
	}
	return 0
}

// BalanceChecked returns the last cycle whose balance check was ordered.
func (c *Council) BalanceChecked() uint64 { return c.balanceChecked }

// Answered reports whether the council has a ledger's receipts up to an instruction, and lacks none of their pages.
func (c *Council) Answered(ledger protocol.Group, instruction uint64) bool {
	return c.ledgers.Streams[ledger].Answered(instruction)
}

// Reported returns the last cycle whose commit both ledgers have reported.
func (c *Council) Reported() uint64 {
	if c.ledgers.KnowLastCommit() || c.concluding != nil {
		return c.settled
	}
	return c.settled - 1 // No attempt at the last was made until they had reported that one.
}

// Issued returns the number of the last instruction to a ledger.
func (c *Council) Issued(ledger protocol.Group) uint64 { return c.ledgers.Streams[ledger].Issued }

// Withholds reports whether an instruction is yet to be issued, because its block waits for its job, or because it has releases that wait their turn.
// A certificate in such an instruction cannot be proved yet.
func (c *Council) Withholds(instruction protocol.Slot) bool {
	return instruction.Number > c.ledgers.Streams[instruction.Stream].Issued
}

// Received returns the number of the last receipt taken from a ledger.
func (c *Council) Received(ledger protocol.Group) uint64 { return c.ledgers.Streams[ledger].Received }
