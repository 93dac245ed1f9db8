package ledger

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// countersigning is the ledger's part in the council's handovers.
type countersigning struct {
	// agreed is the last that the replicas may countersign, or nil.
	agreed *protocol.Handover
	// lostAfter is, by ledger, the last cycle that had settled here when its latest recovery was enacted.
	lostAfter [len(protocol.Groups)]uint64
	// spoilt is the last block that had an offer or a notice before the protocol knew any. To earlier releases that is a forgery, which ends its stream.
	spoilt uint64
}

// WouldCountersign reports whether the offer of a handover, which the council has signed, has an effect in a block of some epoch.
func (l *Ledger) WouldCountersign(epoch uint32, h protocol.Handover) bool {
	_, has := l.Countersigns(epoch)
	witnessed := l.dismissal.witnessed
	if has || h.Attestation.Epoch != epoch || !l.net.Countersigns() || len(witnessed) > 0 && witnessed[0].Slot == h.Attestation.Claim.Slot {
		return false
	}
	r := h.Recovery
	if l.Dismissed(epoch) {
		// The council's recovery needs both ledgers. So if the other is lost now, its issuer's word must do, since no amendment comes here any more.
		return r != nil && r.Group != l.group && r.Earlier >= l.net.RecoveriesEnacted(r.Group)
	}
	// A council that heeds a recovery takes no more receipts from the lost ledger, and so can commit only the cycle under way.
	return l.net.Enacts(h) && (r == nil || l.settled <= l.countersigning.lostAfter[r.Group]+1)
}

// Countersigns returns the handover with which the ledger has agreed to end an epoch. It has the council's
// signatures, so the replicas can complete it even if the council is lost the next moment.
func (l *Ledger) Countersigns(epoch uint32) (protocol.Handover, bool) {
	if h := l.countersigning.agreed; h != nil && h.Attestation.Epoch == epoch {
		return *h, true
	}
	return protocol.Handover{}, false
}

func (l *Ledger) takeOffer(e machine.Entry, h protocol.Handover) {
	if !l.net.Countersigns() {
		l.countersigning.spoilt = l.version
	}
	if l.WouldCountersign(e.Epoch, h) {
		l.countersigning.agreed = &h
	} else {
		e.Ignore()
	}
}

// noteRecoveries is told of each amendment, once it is in force.
func (l *Ledger) noteRecoveries(a protocol.Amendment) {
	for _, change := range a.Motion.Changes {
		if r, ok := change.(protocol.Recovery); ok && l.net.Countersigns() {
			l.countersigning.lostAfter[r.Group] = l.settled
		}
	}
}

func (l *Ledger) appendCountersigning(b []byte) []byte {
	if !l.net.Countersigns() {
		return b
	}
	c := &l.countersigning
	for _, g := range protocol.Ledgers {
		b = wire.AppendUint(b, c.lostAfter[g])
	}
	b = wire.AppendBool(b, c.agreed != nil)
	if c.agreed != nil {
		b = c.agreed.Append(b)
	}
	return b
}

func (l *Ledger) readCountersigning(r *wire.Reader) {
	c := &l.countersigning
	*c = countersigning{}
	if !l.net.Countersigns() {
		return
	}
	for _, g := range protocol.Ledgers {
		c.lostAfter[g] = r.Uint()
	}
	if r.Bool() {
		c.agreed = new(protocol.ReadHandover(r))
	}
}
