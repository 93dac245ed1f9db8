package council

import (
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A proposal fixes whether each obligation settles, is carried or is rejected, but names no cause and no amount. So the certificate waits
// neither for those nor for the records. The block that decides a commit issues its instructions first, and a job then concludes the cycle.
// Until that is done, readers find the attempt undecided.

// A conclusion is a block that has issued a commit, and waits for its job.
type conclusion struct {
	height       uint64
	instructions []machine.Bulletin
}

// certified reports whether the present block has decided a commit, and not yet concluded its cycle.
func (s *settlement) certified() bool {
	return s != nil && len(s.attempts) > 0 && s.attempts[len(s.attempts)-1].Verdict == protocol.Commit
}

// concludeNow is for a ballot, a cut, a vote for a draft or word of an outage that follows a commit in its block. No other entry depends on the conclusion, or can change it.
func (c *Council) concludeNow() {
	if c.settling.certified() {
		c.decideOutcomes()
		c.commit()
	}
}

// conclude finishes the block, once its job has decided the outcomes.
func (c *Council) conclude() []machine.Bulletin {
	block := c.concluding
	c.concluding = nil
	c.commit()
	c.mandates.queues.EndBlock(block.height, c.governance)
	c.advance() // It calls for no attempt before the ledgers have reported the commit.
	c.succeed()
	c.assertAfterBlock()
	return block.instructions
}

// keepFigures is called before a ledger's receipt changes the figures by which a reply is yet to be weighed. After a commit, any receipt changes them all.
func (c *Council) keepFigures(speaker protocol.Group) {
	s := c.settling
	if s == nil {
		return
	}
	for _, ledger := range protocol.Ledgers {
		if r := &s.replies[ledger]; r.unweighed && r.found == nil && (ledger == speaker || s.certified()) {
			r.found = c.ledgers.Funds.CopyOn(ledger)
		}
	}
}

// weighed returns the replies with what was missing at each, given the root causes by the figures to which the attempt was fitted.
func (c *Council) weighed(failed failures, roots []bool) [len(protocol.Groups)]reply {
	replies, excused := c.settling.replies, c.settling.excuses(c.rules, failed, roots)
	for _, ledger := range protocol.Ledgers {
		r := &replies[ledger]
		if r.found == nil {
			r.found = c.ledgers.Funds
		}
		if r.unweighed {
			r.missing = r.found.MissingFrom(legsOf(ledger, excused))
		}
	}
	return replies
}

// settlementToSave returns the settlement as a snapshot has it. It changes nothing.
func (c *Council) settlementToSave() *settlement {
	s := *c.settling
	for _, ledger := range protocol.Ledgers {
		s.limited.list(ledger, &s)
	}
	if slices.ContainsFunc(s.replies[:], func(r reply) bool { return r.unweighed }) {
		failed := s.due.failures(s.fit.Excluded)
		s.replies = c.weighed(failed, s.rootCauses(c.rules, failed, nil))
	}
	return &s
}

// reopen rebuilds what a snapshot lacks of an undecided attempt.
func (c *Council) reopen() {
	c.settling.carry = c.carrying()
}

// decideOutcomes works out what the commit of the last attempt does.
func (c *Council) decideOutcomes() {
	s, d := c.settling, c.due()
	failed := d.failures(s.fit.Excluded)
	roots := s.rootCauses(c.rules, failed, nil)
	// A member may have withdrawn so much that it was no knock-on after all.
	replies := c.weighed(failed, roots)
	if missing := slices.Concat(replies[protocol.ReserveLedger].missing, replies[protocol.TitleNet].missing); len(missing) > 0 {
		roots = s.rootCauses(c.rules, failed, missing)
	}
	end := d.decideOutcomes(s.fit.Excluded, roots, s.carry)
	assert(end.tree == s.attempts[len(s.attempts)-1].Proposal.Outcomes, "a commit gives the outcomes that were proposed")
	end.summary.assertAccountsFor(d.rows.Len() + d.withdrawn + end.unopened)
	s.cycleOutcomes = &end
}
