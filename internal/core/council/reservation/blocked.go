package reservation

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A reservation that only a cycle's lock or cover stands in the way of is not refused. The ledger says that it is
// blocked and goes on with its instructions, and the council keeps it open and asks again after the next verdict on a
// cycle. That is straight after a commit, but behind the lock that travels with an abort, so it cannot take the cover.
// A blocked reservation counts towards its member's [protocol.MaxReservations], which bounds the queue.
// From version 3 its member can also have it asked again by a reminder, since the council hears of no deposit meanwhile.
// It keeps its place there until it is answered or dropped, so that reservations are asked again in order of arrival.

// These bound how many blocked reservations one instruction carries. The rest follow in later instructions, which the receipts call for.
const (
	fewAskedAgain = 256
	maxAskedAgain = 1 << 14 // At most 5 MB.
)

// mayAskAgain returns how many blocked reservations the present block's instruction may carry. A verdict takes only a few along, so
// that it is not held up. Otherwise the queue must drain about as fast as members can fill it, since the next cycle's lock waits for that.
func (s line) mayAskAgain() int {
	if s.HasVerdict {
		return fewAskedAgain
	}
	return min(max(len(s.queue)/2, fewAskedAgain), maxAskedAgain)
}

// block takes a ledger's word that a lock is in a reservation's way. The first time, that puts it at the end of the queue.
func (d Desk) block(o *openRequest) {
	ledger := d.ledgerOf(&o.request)
	o.blocked = true
	d.countOpen(o, -1)
	d.line(ledger).enqueue(o)
}

func (s line) enqueue(o *openRequest) {
	if !o.queued {
		o.queued = true
		s.queue = append(s.queue, o)
	}
}

// askAgain adds to the cycle's steps those blocked reservations that a verdict has followed. It checks their keys and the bars
// afresh, and so must come after the block's last amendment, which the ledger takes first.
func (d Desk) askAgain(ledger protocol.Group) {
	s := d.line(ledger)
	if !s.HasVerdict && !s.Heard {
		return // The block may have no entry with an effect, and then no audit would see it.
	}
	verdict, limit := s.LatestVerdict(), s.mayAskAgain()
	for _, o := range s.queue {
		if !o.queued || o.behind >= verdict {
			continue
		}
		// One that the ledger takes ahead of the verdict may come back blocked, and must then go before those that follow.
		mayComeBack := !o.blocked && s.Received+1 < verdict
		if mayComeBack || s.askedAgain >= limit {
			break
		}
		if o.blocked {
			d.askOnceMore(s, o)
		}
	}
	s.closeGaps()
}

func (d Desk) askOnceMore(s line, o *openRequest) {
	if d.unblock(o) {
		o.behind = s.LatestVerdict()
		s.AddForCycle(protocol.Reserve{Request: o.request}.Append(nil))
		s.ExpectMove(d.accountOf(&o.request), -int64(o.request.Amount))
		s.askedAgain++
	}
}

// hearReminder notes the account of the blocked reservation, if any, that a refused request is a reminder of.
func (d Desk) hearReminder(q *protocol.Request) {
	o := d.open[requestKey{signer: q.Member, id: q.Reservation}]
	if !q.IsReminder() || o == nil || !o.blocked || !d.net().EndsWaitsEarly() {
		return
	}
	s := d.line(d.ledgerOf(&o.request))
	if s.reminded == nil {
		s.reminded = map[protocol.Account]bool{}
	}
	s.reminded[d.accountOf(&o.request)] = true
}

// askReminded asks again for the oldest blocked reservations of each such account, since a deposit may have come. Each try
// counts against its member's quota, as a new request does. An account whose turn after a verdict is yet to come waits for that.
func (d Desk) askReminded(ledger protocol.Group) {
	s := d.line(ledger)
	if s.reminded == nil {
		return
	}
	for _, o := range s.queue {
		if s.askedAgain >= fewAskedAgain {
			break
		}
		if !o.queued || !o.blocked || !s.reminded[d.accountOf(&o.request)] {
			continue
		}
		if account := d.accountOf(&o.request); o.behind < s.LatestVerdict() || d.usage[d.net().Firm(account.Member())] >= protocol.RequestQuota {
			delete(s.reminded, account)
		} else {
			d.usage.Add(d.net().Firm(account.Member()), 1)
			d.askOnceMore(s, o)
		}
	}
	s.reminded = nil
	s.closeGaps()
}

// AskAgainAheadOfLock serves the reservations that an earlier block's verdict left waiting, before the present block
// adds a lock that would block them again. Only a lock that travels with an abort goes first.
// If some are still left, the lock must wait. Their ledger then owes a receipt, and the block with that receipt goes on.
func (d Desk) AskAgainAheadOfLock() (allAsked bool) {
	allAsked = true
	for _, ledger := range protocol.Ledgers {
		s := d.line(ledger)
		if s.HasVerdict {
			continue
		}
		d.askAgain(ledger)
		if slices.ContainsFunc(s.queue, func(o *openRequest) bool { return o.blocked && o.behind < s.LastVerdict }) {
			allAsked = false
		}
	}
	return allAsked
}

// unblock ends a reservation's wait, and reports whether its ledger is to be asked again.
func (d Desk) unblock(o *openRequest) (stillOpen bool) {
	o.blocked = false
	d.countOpen(o, 1)
	if d.mayBeDropped(o) {
		d.forget(o) // Like anything else that such a key has signed, it leaves its id unused.
		return false
	}
	if reason := d.barsRequest(&o.request); reason != protocol.OK {
		d.answer(&o.request, reason)
		d.forget(o)
		return false
	}
	return true
}

// Blocked reports whether the request with this id is a reservation that waits for a cycle's verdict.
func (d Desk) Blocked(q *protocol.Request) bool {
	o := d.open[keyOf(q)]
	return o != nil && o.blocked
}

// TakesBack reports whether a request would take back such a reservation. One that is on its way to the ledger may yet be locked.
func (d Desk) TakesBack(q *protocol.Request) bool {
	return q.IsVoid() && d.Blocked(q) && d.net().EndsWaitsEarly()
}

func (d Desk) takeBack(o *openRequest) {
	o.blocked = false
	d.countOpen(o, 1)
	d.answer(&o.request, protocol.TakenBack)
	d.forget(o)
	d.backlogs[d.ledgerOf(&o.request)].takenBack = true
}

func (s line) closeGaps() {
	s.queue = slices.DeleteFunc(s.queue, func(o *openRequest) bool { return !o.queued })
	s.takenBack = false
}

func (s line) appendQueue(b []byte) []byte {
	return wire.AppendList(b, s.queue, func(o *openRequest, b []byte) []byte { return wire.AppendBool(append(b, o.digest[:]...), o.blocked) })
}

// readQueue needs the open requests.
func (d Desk) readQueue(r *wire.Reader, ledger protocol.Group) {
	for range r.Count(len(protocol.Hash{}) + 1) {
		o := d.awaiting[r.Hash()]
		if o == nil || o.queued || !o.request.Action.Reserves() || d.ledgerOf(&o.request) != ledger {
			r.Require(false)
			return
		}
		d.line(ledger).enqueue(o)
		if r.Bool() {
			d.block(o)
		}
	}
}
