package council

import "korvane.example/korvane/protocol"

// This file asserts what the package comment states. Only a bug in the council can fail these checks:
// what a member, a peer or a ledger sends is refused or ignored before it changes what they read.
// Each takes constant time.

// assert stops the process, because an authority must sign nothing from a state that may be wrong.
func assert(holds bool, invariant string) {
	if !holds {
		panic("the council has broken an invariant: " + invariant)
	}
}

// assertAfterBlock checks the state that a finished block leaves.
func (c *Council) assertAfterBlock() {
	assert(c.settled <= c.closed, "a cycle is cut before it settles")
	assert(c.carried.facts.Len() == c.carried.deals.Len(), "every carried obligation has its terms")
	for _, ledger := range protocol.Ledgers {
		s := &c.ledgers.Streams[ledger]
		assert(s.Accounted(), "every instruction has one receipt, or awaits it")
		assert(s.Flushed(), "a lock or a verdict is issued by the block that decides it")
	}
	if c.settling == nil || len(c.settling.attempts) == 0 {
		return
	}
	attempts := c.settling.attempts
	last := &attempts[len(attempts)-1]
	assert(last.Proposal.Cycle == c.settled+1 && last.Proposal.Cycle <= c.closed, "an attempt belongs to the oldest cycle that is cut and has no commit")
	assert(last.Proposal.Previous == c.previous, "an attempt follows from the last commit")
	assert(c.Reported() == c.settled, "both ledgers report a commit before the next attempt is made")
	assert(last.Verdict != protocol.Commit, "a commit ends its cycle")
	// A block makes at most one attempt, so earlier blocks have checked all the others.
	assert(len(attempts) == 1 || attempts[len(attempts)-2].Verdict == protocol.Abort, "an attempt is aborted before the next is made")
}

// assertMayDecide checks a verdict before it is given.
func (s *settlement) assertMayDecide(verdict protocol.Verdict) {
	assert(s.undecided() != nil, "a digest gets one verdict")
	for _, ledger := range protocol.Ledgers {
		assert(verdict != protocol.Commit || s.replies[ledger].final() == protocol.Locked, "a commit needs both ledgers' locks")
	}
}

// assertAccountsFor checks that a commit would neither lose nor double any of the obligations that were due.
func (c *Cycle) assertAccountsFor(due int) {
	assert(c.Settled+c.Carried+c.Rejected+c.Waiting == uint64(due), "every obligation that does not wait for its date is settled, carried or rejected")
}
