package council

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A succession takes enacted changes of the roster to their handovers, one at a time. Each
// waits for both ledgers' receipts for its amendment, and then for the log to order the
// outgoing roster's signatures. Until then that roster serves, and nothing else waits.
type succession struct {
	epoch   uint32
	waiting []protocol.Change // each a ReplaceNode, or the Recovery of a ledger
	// told is, by ledger, the instruction that brings the last of them.
	told [len(protocol.Groups)]uint64
	// signing is the handover of the first, once that is published.
	signing *protocol.Transition

	previous protocol.Hash // the root of the last handover's claim
}

// replace queues a change whose amendment the present block issues to both ledgers.
func (c *Council) replace(change protocol.ReplaceNode) {
	if c.net.network().LapsedBy(change, c.roster.epoch) {
		return
	}
	c.roster.waiting = append(c.roster.waiting, change)
	for _, ledger := range protocol.Ledgers {
		c.roster.told[ledger] = c.ledgers.Streams[ledger].Next()
	}
}

// recoverLedger puts a ledger's recovery ahead of all that would wait for that ledger. The council then takes no receipt from the lost nodes.
// If it has taken one since the recovery was planned, that has no effect, for the new nodes would not be bound by that receipt.
func (c *Council) recoverLedger(change protocol.Recovery) {
	if c.Received(change.Group) != change.Taken[change.Group] || c.net.network().LapsedBy(change, c.roster.epoch) {
		return
	}
	place := 0
	if c.roster.signing != nil {
		place++
	}
	for place < len(c.roster.waiting) && isRecovery(c.roster.waiting[place]) {
		place++
	}
	c.roster.waiting = slices.Insert(slices.Clone(c.roster.waiting), place, protocol.Change(change))
}

func isRecovery(change protocol.Change) bool {
	_, ok := change.(protocol.Recovery)
	return ok
}

// Recovering reports whether a group's recovery is enacted, and awaits its handover.
func (c *Council) Recovering(g protocol.Group) bool {
	return slices.ContainsFunc(c.roster.waiting, func(change protocol.Change) bool {
		recovery, ok := change.(protocol.Recovery)
		return ok && recovery.Group == g
	})
}

// GivesUp reports whether the council takes no receipt from a ledger's present replicas. From version 3 the fifth approval of their recovery is enough.
func (c *Council) GivesUp(ledger protocol.Group) bool {
	return c.Recovering(ledger) || c.net.network().ShutsOut(ledger) || c.net.ShutsOutLedgers() && c.governance.Approved(func(change protocol.Change) bool {
		r, ok := change.(protocol.Recovery)
		return ok && r.Group == ledger && r.Taken[ledger] == c.Received(ledger)
	})
}

// succeed publishes the next handover, once both ledgers have answered.
func (c *Council) succeed() {
	s := &c.roster
	if len(s.waiting) == 0 || s.signing != nil {
		return
	}
	for _, ledger := range protocol.Ledgers {
		if c.ledgers.Streams[ledger].Received < s.told[ledger] && !isRecovery(s.waiting[0]) {
			return
		}
	}
	s.signing = new(c.Transition(s.waiting[0]))
	machine.Issue(c.records, s.signing.Claim(s.epoch+1).Slot, [][]byte{s.signing.Append(nil)})
}

// Transition returns what would end the epoch now, with a change of seats.
func (c *Council) Transition(change protocol.Change) protocol.Transition {
	t := c.net.network().TransitionOf(change)
	t.Previous = c.roster.previous
	t.Commits = outcome.CommitsIn(c.records).Head(c.settled)
	return t
}

// handOver takes the handover that the log has ordered. An honest authority signs
// only the one that it has published, so there can be no other, but for the council's own recovery.
func (c *Council) handOver(e machine.Entry) {
	s := &c.roster
	t, _ := wire.Parse(e.Items[0], protocol.ReadTransition) // Load has let through nothing else.
	if s.signing != nil && e.Claim == s.signing.Claim(s.epoch+1) {
		s.waiting = s.waiting[1:]
	} else if t.Recovery == nil || t.Recovery.Group != protocol.Council {
		panic("five authorities signed a handover that the council has not decided")
	}
	s.waiting = slices.DeleteFunc(slices.Clone(s.waiting), func(change protocol.Change) bool { return c.net.network().Overtaken(change, t) })
	machine.Take(c.records, e.Attestation)
	s.epoch++
	s.previous = e.Claim.Root
	s.signing = nil
}

// Epoch returns the number of handovers that the log has ordered.
func (c *Council) Epoch() uint32 { return c.roster.epoch }

// Handover returns the transition whose change both ledgers have taken, and that now
// needs the outgoing roster's signatures to begin the next epoch.
func (c *Council) Handover() (protocol.Transition, bool) {
	if c.roster.signing == nil {
		return protocol.Transition{}, false
	}
	return *c.roster.signing, true
}

func (s *succession) append(b []byte) []byte {
	b = wire.AppendList(wire.AppendUint(b, s.epoch), s.waiting, protocol.Change.Append)
	b = wire.AppendUint(wire.AppendUint(b, s.told[protocol.TitleNet]), s.told[protocol.ReserveLedger])
	b = append(b, s.previous[:]...)
	b = wire.AppendBool(b, s.signing != nil)
	if s.signing != nil {
		b = s.signing.Append(b)
	}
	return b
}

func readSuccession(r *wire.Reader) succession {
	s := succession{
		epoch:   r.Uint32(),
		waiting: wire.List(r, 100, protocol.ReadSeatChange),
	}
	s.told[protocol.TitleNet] = r.Uint()
	s.told[protocol.ReserveLedger] = r.Uint()
	s.previous = r.Hash()
	if r.Bool() {
		s.signing = new(protocol.ReadTransition(r))
		r.Require(len(s.waiting) > 0)
	}
	return s
}
