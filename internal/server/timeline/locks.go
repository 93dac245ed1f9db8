package timeline

import "korvane.example/korvane/protocol"

// A Lock is what one attempt has asked of a ledger that has yet to report its certificate.
type Lock struct {
	Ledger protocol.Group
	Cycle  uint64
	// Attempt is zero if the legs and the reply are not known.
	Attempt uint32
	Legs    []protocol.Leg
	// Reply is zero unless it is known, and Verdict is zero until there is one.
	Reply   protocol.Outcome
	Verdict protocol.Verdict
}

// NoteLocks keeps what the undecided attempt asks of each ledger, which the council forgets at the verdict. It follows each Observe or Restart.
func (r *Recorder) NoteLocks(asked func(protocol.Group) ([]protocol.Leg, protocol.Outcome)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.overview.Attempt == 0 {
		return
	}
	for _, ledger := range protocol.Ledgers {
		legs, reply := asked(ledger)
		r.open[len(r.open)-1].locks[ledger] = Lock{Attempt: r.overview.Attempt, Legs: legs, Reply: reply}
	}
}

// Locks lists all that a ledger may still hold, oldest first. The caller must not modify their legs.
func (r *Recorder) Locks() (locks []Lock) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.open {
		for _, ledger := range protocol.Ledgers {
			lock, certificate := p.locks[ledger], p.attempt().Ledgers[ledger].Certificate
			lock.Ledger = ledger
			lock.Cycle = p.times.Cycle
			switch {
			case certificate == 0:
			case certificate <= r.overview.Ledgers[ledger].Received:
				continue
			case p.commits:
				lock.Verdict = protocol.Commit
				lock.Reply = protocol.Locked
			default:
				lock.Verdict = protocol.Abort
			}
			locks = append(locks, lock)
		}
	}
	return locks
}
