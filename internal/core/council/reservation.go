package council

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A reservation is a small proposal in a ledger's stream, with no deadline. Its
// digest is that of the member's signed request. A commit certificate draws it, and an
// abort certificate releases it. Only its beneficiary can ask for either, but a
// motion of five operators can also have it released.

type requestKey struct{ signer, id string }

func keyOf(q *protocol.Request) requestKey { return requestKey{signer: q.Signer(), id: q.ID} }

func (k requestKey) record(kind byte) []byte {
	return append(wire.AppendBytes([]byte{kind}, k.signer), k.id...)
}

// An openRequest has been passed to a ledger, whose receipt will answer it.
type openRequest struct {
	request protocol.Request
	digest  protocol.Hash // of the reservation
	// released says that a motion has released the reservation, which gets its certificate as soon as it is locked.
	released bool

	// These are for a request that makes a reservation.
	configVersion uint32 // by which its key was checked
	behind        uint64 // the instruction with the last verdict on a cycle that the ledger takes before it
	queued        bool   // whether it has a place in its stream's queue
	blocked       bool   // whether it waits there to be asked again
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
		return answered{
			request: protocol.ReadRequest(r),
			reason:  protocol.Reason(r.Text()),
		}
	})
	return a, false, ok
}

func (c *Council) answer(q *protocol.Request, reason protocol.Reason) {
	c.records.Put(keyOf(q).record(keyRequest), wire.AppendBytes(q.Append(nil), reason))
}

// Answered reports whether an encoded request has its final answer. It needs only the council's records, and so does not wait for the council.
func Answered(records machine.Records, row []byte) bool {
	q, err := wire.Parse(row, protocol.ReadRequest)
	_, answered := records.Get(keyOf(&q).record(keyRequest))
	return err == nil && answered
}

// requestRows takes the members' requests of one block.
func (c *Council) requestRows() machine.Rows[protocol.Request] {
	return machine.Rows[protocol.Request]{
		Read: protocol.ReadRequest,
		Answered: func(q *protocol.Request) bool {
			_, _, used := c.lookup(keyOf(q))
			return used
		},
		Postponed: c.Postponed,
		// A cut earlier in the block may have changed the configuration version.
		Check: func(requests []protocol.Request) []protocol.Reason { return c.net.CheckRequests(requests) },
		Take:  c.request,
	}
}

// Postponed reports whether a new request must wait for the next cut, because its signer has spent its
// quota. Every answer is recorded for good, even a refusal, and the quota bounds how fast those records grow.
func (c *Council) Postponed(q *protocol.Request) bool {
	signer, isMember := c.net.Member(q.Signer())
	return isMember && c.usage[signer] >= protocol.RequestQuota && (q.Action.Reserves() || c.refusal(q) != protocol.OK)
}

// request takes a new request that is good in itself. Of a draw and a release, whichever is first in the log stands.
func (c *Council) request(q *protocol.Request) {
	reason := c.refusal(q)
	if q.Action.Reserves() || reason != protocol.OK {
		signer, _ := c.net.Member(q.Signer())
		c.usage.Add(signer, 1)
	}
	switch {
	case reason != protocol.OK:
		c.answer(q, reason)
	case q.Action.Reserves():
		s := &c.streams[c.ledgerOf(q)]
		s.forReservations = append(s.forReservations, protocol.Reserve{Request: *q}.Append(nil))
		s.expectMove(c.accountOf(q), -int64(q.Amount))
		c.await(&openRequest{request: *q, digest: c.net.ReservationDigest(q), configVersion: c.net.ConfigVersion, behind: s.lastVerdict})
	default:
		made, verdict := c.Reservation(q.Member, q.Reservation).Request, protocol.Abort
		if q.Action == protocol.Draw {
			verdict = protocol.Commit
		}
		digest := c.net.ReservationDigest(&made)
		c.certify(digest, verdict)
		c.await(&openRequest{request: *q, digest: digest})
	}
}

// refusal says why the council would refuse a new request without asking a ledger.
func (c *Council) refusal(q *protocol.Request) protocol.Reason {
	if reason := c.barsRequest(q); reason != protocol.OK {
		return reason
	}
	if q.Action.Reserves() {
		member, _ := c.net.Member(q.Member)
		if c.locking[q.Member]+len(c.held.byParty[member][member]) >= protocol.MaxReservations {
			return protocol.TooManyReservations
		}
		return protocol.OK
	}
	r := c.Reservation(q.Member, q.Reservation)
	switch made := &r.Request; {
	case r.Stage == Unknown || made.Beneficiary != q.Beneficiary || made.Asset != q.Asset || made.Amount != q.Amount:
		return protocol.UnknownReservation
	case r.Stage != Held:
		return protocol.NotHeld
	}
	return protocol.OK
}

// certify issues the one certificate of a reservation that is held.
func (c *Council) certify(digest protocol.Hash, verdict protocol.Verdict) {
	s := &c.streams[c.held.all[digest].Account.Asset().Ledger()]
	s.addCertificate(digest, verdict, c.end(digest, verdict, s.next()))
}

// end decides a reservation's verdict, which an instruction with this number will carry. It returns the credit that this will bring.
func (c *Council) end(digest protocol.Hash, verdict protocol.Verdict, instruction uint64) protocol.Leg {
	h := *c.held.all[digest]
	if h.Ending {
		panic("a reservation is about to get a second certificate")
	}
	h.Ending = true
	c.held.all[digest] = &h
	key := requestKey{signer: c.net.MemberName(h.Account.Member()), id: h.ID}
	c.records.Put(key.record(keyEnding), instructionSlot(h.Account.Asset().Ledger(), instruction).Append([]byte{byte(verdict)}))
	receiver := h.Account
	if verdict == protocol.Commit {
		receiver = protocol.AccountOf(h.Beneficiary, h.Account.Asset())
	}
	return protocol.Leg{Account: receiver, Amount: int64(h.Amount)}
}

func (s *stream) addCertificate(digest protocol.Hash, verdict protocol.Verdict, credit protocol.Leg) {
	s.forReservations = append(s.forReservations, protocol.Certificate{Digest: digest, Verdict: verdict}.Append(nil))
	s.expectMove(credit.Account, credit.Amount)
}

// accountOf returns the account that a request reserves from.
func (s *state) accountOf(q *protocol.Request) protocol.Account {
	member, _ := s.net.Member(q.Member)
	asset, _ := s.net.Asset(q.Asset)
	return protocol.AccountOf(member, asset)
}

func (s *state) ledgerOf(q *protocol.Request) protocol.Group {
	asset, _ := s.net.Asset(q.Asset)
	return asset.Ledger()
}

type signerAt struct {
	signer string
	ledger protocol.Group
}

// countOpen notes that a request has begun or ceased to await its ledger.
func (s *state) countOpen(o *openRequest, change int) {
	ledger := s.ledgerOf(&o.request)
	s.openAt[ledger] += change
	s.openBy[signerAt{signer: o.request.Signer(), ledger: ledger}] += change
}

// await leaves a request open until a ledger's receipt answers it.
func (s *state) await(o *openRequest) {
	s.open[keyOf(&o.request)] = o
	s.awaiting[o.digest] = o
	s.countOpen(o, 1)
	if o.request.Action.Reserves() {
		s.locking[o.request.Member]++
	}
}

// closeRequest takes a ledger's result for a reservation, and answers the open request, if any, that it speaks of.
func (c *Council) closeRequest(ledger protocol.Group, result protocol.Result) {
	if h := c.held.all[result.Digest]; h != nil && h.Ending && h.Account.Asset().Ledger() == ledger {
		c.held.remove(result.Digest)
	}
	o := c.awaiting[result.Digest]
	if o == nil || o.blocked || c.ledgerOf(&o.request) != ledger {
		return
	}
	reason := protocol.OK
	switch {
	case !o.request.Action.Reserves():
	case result.Outcome == protocol.Blocked:
		c.block(o)
		return
	case result.Outcome == protocol.Locked:
		c.hold(o)
	default:
		reason = protocol.Shortfall
	}
	if o.released && reason == protocol.OK {
		c.certify(o.digest, protocol.Abort)
	}
	c.answer(&o.request, reason)
	c.forget(o)
}

// forget undoes await, for a request that is not blocked. The end of the block takes it out of the queue.
func (s *state) forget(o *openRequest) {
	o.queued = false
	delete(s.awaiting, o.digest)
	delete(s.open, keyOf(&o.request))
	s.countOpen(o, -1)
	if o.request.Action.Reserves() {
		s.locking[o.request.Member]--
	}
}

// Answer says whether a request's id has been ordered, and whether the request
// has its answer. OK means that the ledger has applied it.
func (c *Council) Answer(q *protocol.Request) (reason protocol.Reason, ordered, final bool) {
	a, open, ok := c.lookup(keyOf(q))
	a.request.Signature = q.Signature
	if ok && a.request != *q && !(open && c.mayBeDropped(c.open[keyOf(q)])) {
		return protocol.IDReused, true, true
	}
	return a.reason, ok, ok && !open
}

// mayBeDropped reports whether an open request is a reservation whose key has been replaced. If a
// cycle's lock blocks it, it is not asked again, and leaves its id unused like anything else that such a key has signed.
func (c *Council) mayBeDropped(o *openRequest) bool {
	member, _ := c.net.Member(o.request.Member)
	return o.request.Action.Reserves() && c.net.KeyReplaced(member, o.configVersion)
}

// Took reports whether it was this very request, with this signature, that used its id.
func (c *Council) Took(q *protocol.Request) bool {
	a, _, ok := c.lookup(keyOf(q))
	return ok && a.request == *q
}

// OpenRequests returns how many requests await a ledger.
func (c *Council) OpenRequests() int { return len(c.open) }

// OpenRequestsAt returns how many requests await this ledger. Those that wait for a cycle are not counted.
func (c *Council) OpenRequestsAt(ledger protocol.Group) int { return c.openAt[ledger] }

// OpenRequestsBy returns how many of the requests that await this ledger a member has signed.
func (c *Council) OpenRequestsBy(signer string, ledger protocol.Group) int {
	return c.openBy[signerAt{signer: signer, ledger: ledger}]
}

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
	key := requestKey{signer: member, id: id}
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
		return Reservation{
			Verdict:     protocol.Verdict(r.Byte()),
			Instruction: protocol.ReadSlot(r),
		}
	})
	r.Request = a.request
	switch {
	case !ended:
		r.Stage = Held
	case c.held.all[c.net.ReservationDigest(&a.request)] != nil:
		r.Stage = Ending
	case r.Verdict == protocol.Commit:
		r.Stage = Drawn
	default:
		r.Stage = Released
	}
	return r
}
