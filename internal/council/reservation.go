package council

import (
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

// A reservation is a small proposal in a ledger's stream, with no deadline. Its
// digest is that of the member's request. A commit certificate draws it, and an
// abort certificate releases it.

type requestKey struct{ signer, id string }

func keyOf(q *protocol.Request) requestKey { return requestKey{q.Signer(), q.ID} }

func (k requestKey) record(kind byte) []byte {
	return append(wire.AppendBytes([]byte{kind}, k.signer), k.id...)
}

// An openRequest has been passed to a ledger, whose receipt will answer it.
type openRequest struct {
	request protocol.Request
	digest  protocol.Hash // of the reservation
}

// An answered request keeps its answer, even a refusal: a copy that arrives
// late must not succeed behind the sender's back.
type answered struct {
	request protocol.Request
	reason  protocol.Reason
}

// lookup finds the request that has used an id, and says whether it is still open.
func (c *Council) lookup(key requestKey) (a answered, open, ok bool) {
	if o, ok := c.open[key]; ok {
		return answered{request: o.request}, true, true
	}
	a, ok = machine.Lookup(c.records, key.record(keyRequest), func(r *wire.Reader) answered {
		return answered{protocol.ReadRequest(r), protocol.Reason(r.Text())}
	})
	return a, false, ok
}

func (c *Council) answer(q *protocol.Request, reason protocol.Reason) {
	c.records.Put(keyOf(q).record(keyRequest), wire.AppendBytes(q.Append(nil), reason))
}

// requestRows takes the members' requests of one block.
func (c *Council) requestRows() machine.Rows[protocol.Request] {
	return machine.Rows[protocol.Request]{
		Read: protocol.ReadRequest,
		Answered: func(q *protocol.Request) bool {
			_, _, used := c.lookup(keyOf(q))
			return used
		},
		// A cut earlier in the block may have changed the edition.
		Check: func(requests []protocol.Request) []protocol.Reason { return c.net.CheckRequests(requests) },
		Take:  c.request,
	}
}

// request takes a new request that is good in itself.
func (c *Council) request(q *protocol.Request) {
	switch {
	case c.barsRequest(q) != protocol.OK:
		c.answer(q, c.barsRequest(q))
	case q.Action.Reserves():
		c.pass(q, c.net.RequestDigest(q), protocol.Reserve{Request: *q})
	default:
		c.end(q)
	}
}

// end certifies a draw or a release. Whichever is first in the log stands.
func (c *Council) end(q *protocol.Request) {
	r := c.Reservation(q.Member, q.Reservation)
	switch made := &r.Request; {
	case r.Stage == Unknown || made.Beneficiary != q.Beneficiary || made.Asset != q.Asset || made.Amount != q.Amount:
		c.answer(q, protocol.UnknownReservation)
	case r.Stage != Held:
		c.answer(q, protocol.NotHeld)
	default:
		certificate := protocol.Certificate{Digest: c.net.RequestDigest(made), Verdict: protocol.Abort}
		if q.Action == protocol.Draw {
			certificate.Verdict = protocol.Commit
		}
		slot := c.pass(q, certificate.Digest, certificate)
		c.records.Put(keyOf(made).record(keyEnding), slot.Append([]byte{byte(certificate.Verdict)}))
	}
}

func (c *Council) ledgerOf(q *protocol.Request) protocol.Group {
	asset, _ := c.net.Asset(q.Asset)
	return asset.Ledger()
}

// pass puts a step in the next instruction, and leaves the request open.
func (c *Council) pass(q *protocol.Request, digest protocol.Hash, step protocol.Step) protocol.Slot {
	ledger := c.ledgerOf(q)
	s := &c.streams[ledger]
	s.forReservations = append(s.forReservations, step.Append(nil))
	c.await(&openRequest{*q, digest})
	return instructionSlot(ledger, s.next())
}

func (s *state) await(o *openRequest) { s.open[keyOf(&o.request)], s.awaiting[o.digest] = o, o }

// closeRequest answers the open request, if any, that a result speaks of.
func (c *Council) closeRequest(ledger protocol.Group, result protocol.Result) {
	o := c.awaiting[result.Digest]
	if o == nil || c.ledgerOf(&o.request) != ledger {
		return
	}
	reason := protocol.OK
	switch {
	case !o.request.Action.Reserves():
		c.held.remove(o.digest)
	case result.Outcome == protocol.Locked:
		c.hold(o)
	default:
		reason = protocol.Shortfall
	}
	c.answer(&o.request, reason)
	delete(c.awaiting, o.digest)
	delete(c.open, keyOf(&o.request))
}

// Answer says whether a request's id has been ordered, and whether the request
// has its answer. OK means that the ledger has applied it.
func (c *Council) Answer(q *protocol.Request) (reason protocol.Reason, ordered, final bool) {
	a, open, ok := c.lookup(keyOf(q))
	if a.request.Signature = q.Signature; ok && a.request != *q {
		return protocol.IDReused, true, true
	}
	return a.reason, ok, ok && !open
}

// OpenRequests returns how many requests await a ledger.
func (c *Council) OpenRequests() int { return len(c.open) }

// A Stage is how far a reservation has come.
type Stage uint8

// The stages, in the order of the API's states.
const (
	Unknown Stage = iota + 1
	Locking
	Refused
	Held
	Ending
	Drawn
	Released
)

// A Reservation is a member's request and what became of it.
type Reservation struct {
	Stage   Stage
	Request protocol.Request
	Verdict protocol.Verdict // zero until it has a certificate
	// Instruction is the one that carries the certificate.
	Instruction protocol.Slot
}

// Reservation describes the reservation that a member made under an id.
func (c *Council) Reservation(member, id string) Reservation {
	key := requestKey{member, id}
	a, open, ok := c.lookup(key)
	switch {
	case !ok || !a.request.Action.Reserves():
		return Reservation{Stage: Unknown}
	case open:
		return Reservation{Stage: Locking, Request: a.request}
	case a.reason != protocol.OK:
		return Reservation{Stage: Refused, Request: a.request}
	}
	r, ended := machine.Lookup(c.records, key.record(keyEnding), func(r *wire.Reader) Reservation {
		return Reservation{Verdict: protocol.Verdict(r.Byte()), Instruction: protocol.ReadSlot(r)}
	})
	switch r.Request = a.request; {
	case !ended:
		r.Stage = Held
	case c.awaiting[c.net.RequestDigest(&a.request)] != nil:
		r.Stage = Ending
	case r.Verdict == protocol.Commit:
		r.Stage = Drawn
	default:
		r.Stage = Released
	}
	return r
}
