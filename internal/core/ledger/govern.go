package ledger

import (
	"fmt"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Network returns the configuration version that the council's instructions have brought so far.
func (l *Ledger) Network() *protocol.Network { return l.net }

// permits reports whether the amendments among the steps can be made, and each step is of the version then in force. The ledger checks the
// operators' approvals for itself, so that not even five stolen nodes can change its rules.
func (l *Ledger) permits(steps []protocol.Step) bool {
	net := l.net
	var err error
	for _, step := range steps {
		stages := false
		switch step := step.(type) {
		case protocol.Amendment:
			net, err = net.Amend(step)
		case protocol.Split:
			if !net.SplitsReservations() {
				return false
			}
		case protocol.Stage:
			stages = true
		case protocol.Lock:
			stages = step.Part.Staged != protocol.Hash{}
		}
		if err != nil || stages && !net.StagesLegs() {
			return false
		}
	}
	machine.RequireKnown(net)
	return true
}

// amend moves to the next configuration version, and opens the books of its new members and securities.
func (l *Ledger) amend(a protocol.Amendment) {
	net, err := l.net.Amend(a)
	if err != nil {
		panic(fmt.Sprintf("amendment %d was checked, and yet: %v", a.ConfigVersion, err))
	}
	before := l.net.ConfigVersion
	l.net = net
	l.overtakeNotices(a)
	l.noteRecoveries(a)
	l.dropReplaced(before)
	if l.replaying() {
		l.dropDoubtful() // It may have been the switch.
	}
	l.portfolios = lengthened(l.portfolios, len(net.Members))
	l.supply = lengthened(l.supply, len(net.Securities)+1)
}

func lengthened[T any](s []T, length int) []T { return append(s, make([]T, length-len(s))...) }

// bars says why the configuration version forbids a ledger transaction. A suspended member may be paid,
// but moves nothing out. A delisted security may be moved and redeemed, but no more of it is issued.
func (l *Ledger) bars(o *protocol.Transaction) protocol.Reason {
	if payer, ok := l.net.Member(o.From); ok && (l.net.Suspended(payer) || l.Heard().Suspended(payer)) {
		return protocol.MemberSuspended
	}
	for _, p := range o.Postings {
		if asset, _ := l.net.Asset(p.Asset); o.Kind == protocol.Mint && (l.net.Delisted(asset) || l.Heard().Delisted(asset)) {
			return protocol.SecurityDelisted
		}
	}
	return protocol.OK
}
