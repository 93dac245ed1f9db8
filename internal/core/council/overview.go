package council

import (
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
	// AwaitsFunding says that cycle Settled+1 is giving members back the time that an outage took.
	AwaitsFunding bool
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
	o := Overview{Closed: c.closed, Settled: c.settled, Carried: c.carried.len(), Waiting: c.waiting.size, Reservations: c.reservations.Standing(), OpenRequests: c.Reservations().OpenRequests()}
	o.Deferred = c.waiting.deferred
	owed, _ := c.Owed()
	o.AwaitsFunding = len(owed) > 0
	if attempt := c.settling.undecided(); attempt != nil {
		o.Attempt = attempt.Proposal.Attempt
	}
	for _, ledger := range protocol.Ledgers {
		s := &c.ledgers.Streams[ledger]
		o.Ledgers[ledger] = Exchange{Issued: s.Issued, Received: s.Received, LastCommit: s.LastCommit, LastVerdict: s.LastVerdict, Repaired: s.Repaired}
		if c.settling != nil {
			o.Ledgers[ledger].Awaited = max(c.settling.replies[ledger].to, s.LastCommit)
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
