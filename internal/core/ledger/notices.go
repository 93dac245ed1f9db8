package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A ledger that cannot hear the council goes on serving. Notices let others tell it what it must stop meanwhile.

// Heard returns the latest configuration version that an instruction or a notice has told of.
func (l *Ledger) Heard() *protocol.Network { return cmp.Or(l.noticed, l.net) }

// JudgeNotice returns what the ledger would have heard of after a sealed notice in a block of some epoch, or why that would have no effect.
func (l *Ledger) JudgeNotice(epoch uint32, t protocol.Notice) (*protocol.Network, error) {
	switch {
	case !l.net.TakesNotices():
		return nil, errors.New("it has not heard of the switch to protocol version 3")
	case t.Seal.Epoch != epoch:
		return nil, fmt.Errorf("the seal is of epoch %d, and the ledger is in epoch %d", t.Seal.Epoch, epoch)
	}
	return l.Heard().Amend(t.Amendment)
}

func (l *Ledger) takeNotice(e machine.Entry, t protocol.Notice) {
	if !l.net.TakesNotices() {
		l.countersigning.spoilt = l.version
	}
	next, err := l.JudgeNotice(e.Epoch, t)
	if err != nil {
		e.Ignore()
		return
	}
	l.noticed = next
	l.waiting.keep(func(o *protocol.Transaction) bool { return !l.KeyStopped(o.From) })
}

// overtakeNotices follows each amendment. A recovered council may have lost the one that a notice told of, and enacted another.
// The keys that it stopped may be a thief's, and so stay stopped until the council ends them too.
func (l *Ledger) overtakeNotices(a protocol.Amendment) {
	before := a.ConfigVersion - 1
	if heard := l.Heard(); heard.Amendments()[before].Claim() != a.Claim() {
		signers := []string{""}
		for _, m := range l.net.Members {
			signers = append(signers, m.Name)
		}
		l.stopped = slices.DeleteFunc(signers, func(signer string) bool {
			return !slices.Contains(l.stopped, signer) && !heard.SignerReplaced(l.group, signer, before)
		})
		l.noticed = nil
	} else if heard.ConfigVersion == a.ConfigVersion {
		l.noticed = nil
	}
	l.stopped = slices.DeleteFunc(l.stopped, func(signer string) bool { return l.net.SignerReplaced(l.group, signer, before) })
}

// KeyStopped reports whether a notice has told of the end of a signer's present key. The issuer has no name.
func (l *Ledger) KeyStopped(signer string) bool {
	return slices.Contains(l.stopped, signer) || l.noticed != nil && l.noticed.SignerReplaced(l.group, signer, l.net.ConfigVersion)
}

// ShutOut reports whether these replicas are thought lost, so that whatever they did now would be left out of their recovery.
// A council that goes on settling with them shows that the recovery had no effect.
func (l *Ledger) ShutOut() bool {
	heard, enacted := l.Heard(), l.net.RecoveriesEnacted(l.group)
	replaced := enacted > l.replay.enacted && l.settled <= l.countersigning.lostAfter[l.group]+1
	return l.net.TakesNotices() && (replaced || heard.ShutsOut(l.group) || heard.RecoveriesEnacted(l.group) > enacted)
}

func (l *Ledger) appendNotices(b []byte) []byte {
	if !l.net.TakesNotices() {
		return b
	}
	b = wire.AppendList(b, l.stopped, func(signer string, b []byte) []byte { return wire.AppendBytes(b, signer) })
	return wire.AppendList(b, l.Heard().Amendments()[l.net.ConfigVersion:], protocol.Amendment.Append)
}

func (l *Ledger) readNotices(r *wire.Reader) {
	if !l.net.TakesNotices() {
		return
	}
	l.stopped = wire.List(r, 1, (*wire.Reader).Text)
	for _, a := range wire.List(r, 65, protocol.ReadAmendment) {
		if !r.Failed() {
			next, err := l.Heard().Amend(a)
			r.Require(err == nil)
			l.noticed = next
		}
	}
}
