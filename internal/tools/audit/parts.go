package audit

import (
	"bytes"
	"fmt"

	"korvane.example/korvane/protocol"
)

// split holds a part of a reservation against its beneficiary's request and what is left, and then counts it as a lock of its own.
func (l *ledgerAudit) split(s protocol.Split, following [][]byte) error {
	net, q := l.Network(), &s.Request
	whole, digest := l.locks[s.Reservation], net.ReservationDigest(q)
	if !q.Action.TakesPart() || net.CheckRequestTerms(q) != protocol.OK || !signed(net, q) {
		return fmt.Errorf("five authorities asked for the part %q, which %q did not sign", q.ID, q.Beneficiary)
	}
	amount := int64(q.Amount)
	from, to := l.account(q.Member, q.Asset), l.account(q.Beneficiary, q.Asset)
	switch asked := (protocol.Certificate{Digest: digest, Verdict: q.Action.Verdict()}); {
	case whole.cycle != 0 || len(whole.legs) != 2 || whole.legs[0].Account != from || whole.legs[1].Account != to:
		return fmt.Errorf("the part %q is taken from what %q has not reserved for %q", q.ID, q.Member, q.Beneficiary)
	case amount >= whole.legs[1].Amount:
		return fmt.Errorf("the part %q takes %d, and its reservation has %d", q.ID, amount, whole.legs[1].Amount)
	case len(following) == 0 || !bytes.Equal(following[0], asked.Append(nil)):
		return fmt.Errorf("the part %q is not followed by the certificate that %q asked for", q.ID, q.Beneficiary)
	}
	of := func(amount int64) lock {
		return lock{legs: []protocol.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}}}
	}
	l.locks[s.Reservation] = of(whole.legs[1].Amount - amount)
	l.locks[digest] = of(amount)
	return nil
}
