package ledger

import (
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// WouldCountersign reports whether the offer of a handover, which the council has signed, has an effect in a block of some epoch.
// A ledger signs a recovery of the council only after it has dismissed it, so it never signs both.
func (l *Ledger) WouldCountersign(epoch uint32, h protocol.Handover) bool {
	_, has := l.Countersigns(epoch)
	return !has && h.Attestation.Epoch == epoch && l.net.Recovers() && !l.Dismissed(epoch) && l.net.Enacts(h.Transition, epoch)
}

// Countersigns returns the handover with which the ledger has agreed to end an epoch. It has the council's
// signatures, so the replicas can complete it even if the council is lost the next moment.
func (l *Ledger) Countersigns(epoch uint32) (protocol.Handover, bool) {
	if h := l.dismissal.countersigned; h != nil && h.Attestation.Epoch == epoch {
		return *h, true
	}
	return protocol.Handover{}, false
}

func (l *Ledger) takeOffer(e machine.Entry, h protocol.Handover) {
	if l.WouldCountersign(e.Epoch, h) {
		l.dismissal.countersigned = &h
	} else {
		e.Ignore()
	}
}
