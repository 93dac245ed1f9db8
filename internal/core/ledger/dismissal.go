package ledger

import (
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A dismissal is what the operators have decreed of a council that is lost.
type dismissal struct {
	// until is the first epoch whose recovery of the council ends the dismissal, or 0.
	until uint32
	// witnessed has the handovers that the replicas may sign, all for one epoch.
	witnessed []protocol.Claim
	// judged is the last block that had a decree. A forged one is costly to check, so a block has only one.
	judged uint64
}

// Dismissed reports whether the ledger takes no instruction from the council of an epoch.
func (l *Ledger) Dismissed(epoch uint32) bool {
	if l.dismissal.until == 0 {
		return false
	}
	roster, _ := l.net.RosterOf(epoch)
	return roster.Recovered(protocol.Council) < l.dismissal.until
}

// DismissedUntil returns the first epoch whose recovery of the council ends its last dismissal, or 0.
func (l *Ledger) DismissedUntil() uint32 { return l.dismissal.until }

// Witnessed returns the epoch that the last recovery of the council for which the ledger may sign is to begin, or 0.
func (l *Ledger) Witnessed() uint64 {
	if len(l.dismissal.witnessed) == 0 {
		return 0
	}
	return l.dismissal.witnessed[0].Number
}

// JudgeDecree says why a decree would have no effect in a block of some epoch, and whether it has had its effect.
func (l *Ledger) JudgeDecree(epoch uint32, d protocol.Decree) (taken bool, _ error) {
	recovers := d.Transition != nil
	_, ending := l.Countersigns(epoch)
	switch witnessed := l.dismissal.witnessed; {
	case recovers && slices.Contains(witnessed, d.Claim()):
		return true, nil
	case d.Epoch != epoch:
		return false, fmt.Errorf("it is for epoch %d, and the ledger is in epoch %d", d.Epoch, epoch)
	case !recovers && l.Dismissed(epoch):
		return true, nil
	case d.Lapses <= l.net.Opened(l.settled+1).UnixMilli():
		return false, errors.New("it has lapsed")
	case l.replaying():
		return false, errors.New("the ledger's own recovery is not finished")
	case !recovers:
	case ending:
		return false, errors.New("the ledger has countersigned a handover that ends this epoch: plan again")
	case !l.Dismissed(epoch):
		return false, errors.New("the council has not been dismissed")
	case d.Transition.Recovery.Taken[l.group] != l.taken:
		return false, fmt.Errorf("it accounts for %d instructions, and the ledger has taken %d", d.Transition.Recovery.Taken[l.group], l.taken)
	case l.group == protocol.ReserveLedger && len(witnessed) > 0 && witnessed[0].Slot == d.Claim().Slot:
		return false, errors.New("the ledger has signed for another recovery")
	}
	return false, nil
}

// takeRecovering takes a replay, an offer, a notice or a decree.
func (l *Ledger) takeRecovering(e machine.Entry) {
	if l.countersigning.spoilt == l.version {
		e.Postpone()
		return
	}
	if h, ok := machine.OfferIn(e); ok {
		l.takeOffer(e, h)
		return
	}
	if t, ok := machine.NoticeIn(e); ok {
		l.takeNotice(e, t)
		return
	}
	if p, ok := machine.ReplayIn(e); ok {
		l.beginReplay(e, p)
		return
	}
	s := &l.dismissal
	d, _ := machine.DecreeIn(e) // Load has let through nothing else.
	if taken, err := l.JudgeDecree(e.Epoch, d); taken || err != nil {
		e.Ignore()
		return
	}
	if s.judged == l.version {
		e.Postpone()
		return
	}
	s.judged = l.version
	switch {
	case l.net.CheckDecree(l.group, d) != nil:
		e.Ignore()
	case d.Transition == nil:
		s.until = e.Epoch + 1
	default:
		claim := d.Claim()
		s.witnessed = append(slices.DeleteFunc(s.witnessed, func(old protocol.Claim) bool { return old.Slot != claim.Slot }), claim)
	}
}

func (s *dismissal) append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(b, s.until), s.witnessed, protocol.Claim.Append)
}

func readDismissal(r *wire.Reader) dismissal {
	return dismissal{
		until:     r.Uint32(),
		witnessed: wire.List(r, len(protocol.Hash{}), protocol.ReadClaim),
	}
}
