package council

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A reservation that only a cycle's lock or cover stands in the way of is not refused. The ledger says that it is
// blocked and goes on with its instructions, and the council keeps it open and asks again after the next verdict on a
// cycle. That is straight after a commit, but behind the lock that travels with an abort, so it cannot take the cover.
// A blocked reservation counts towards its member's [protocol.MaxReservations], which bounds the queue.

// maxAskedAgain is how many blocked reservations one instruction may carry, since a verdict travels in it too.
// The rest follow in later instructions, which the receipts call for.
const maxAskedAgain = 256

// latestVerdict returns the instruction with the latest verdict on a cycle, which may be the present block's.
func (s *stream) latestVerdict() uint64 {
	if s.hasVerdict {
		return s.next()
	}
	return s.lastVerdict
}

// block puts an open reservation at the end of its ledger's queue.
func (s *state) block(o *openRequest) {
	stream := &s.streams[s.ledgerOf(&o.request)]
	o.blocked = true
	stream.blocked = append(stream.blocked, o)
}

// askAgain adds to the cycle's steps those blocked reservations that a verdict has followed. It checks their keys and the bars
// afresh, and so must come after the block's last amendment, which the ledger takes first.
func (c *Council) askAgain(ledger protocol.Group) {
	s := &c.streams[ledger]
	if !s.hasVerdict && !s.heard {
		return // The block may have no entry with an effect, and then no audit would see it.
	}
	for asked := 0; len(s.blocked) > 0 && s.blocked[0].behind < s.latestVerdict() && asked < maxAskedAgain; {
		o := s.blocked[0]
		s.blocked[0] = nil
		s.blocked = s.blocked[1:]
		o.blocked = false
		if c.mayBeDropped(o) {
			c.forget(o) // Like anything else that such a key has signed, it leaves its id unused.
			continue
		}
		if reason := c.barsRequest(&o.request); reason != protocol.OK {
			c.answer(&o.request, reason)
			c.forget(o)
			continue
		}
		o.behind = s.latestVerdict()
		s.forCycle = append(s.forCycle, protocol.Reserve{Request: o.request}.Append(nil))
		s.expectMove(c.accountOf(&o.request), -int64(o.request.Amount))
		asked++
	}
}

// Blocked reports whether the request with this id is a reservation that waits for a cycle's verdict.
func (c *Council) Blocked(q *protocol.Request) bool {
	o := c.open[keyOf(q)]
	return o != nil && o.blocked
}

func (s *stream) appendBlocked(b []byte) []byte {
	return wire.AppendList(b, s.blocked, func(o *openRequest, b []byte) []byte { return append(b, o.digest[:]...) })
}

// readBlocked needs the open requests.
func (s *state) readBlocked(r *wire.Reader, ledger protocol.Group) {
	for _, digest := range wire.List(r, len(protocol.Hash{}), (*wire.Reader).Hash) {
		o := s.awaiting[digest]
		if o == nil || o.blocked || !o.request.Action.Reserves() || s.ledgerOf(&o.request) != ledger {
			r.Require(false)
			return
		}
		s.block(o)
	}
}
