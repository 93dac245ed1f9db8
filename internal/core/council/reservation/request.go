package reservation

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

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
func (d Desk) lookup(key requestKey) (a answered, open, ok bool) {
	if o, ok := d.open[key]; ok {
		return answered{request: o.request}, true, true
	}
	a, ok = machine.Lookup(d.records, key.record(keyRequest), func(r *wire.Reader) answered {
		return answered{
			request: protocol.ReadRequest(r),
			reason:  protocol.Reason(r.Text()),
		}
	})
	return a, false, ok
}

func (d Desk) answer(q *protocol.Request, reason protocol.Reason) {
	d.records.Put(keyOf(q).record(keyRequest), wire.AppendBytes(q.Append(nil), reason))
}

// Answered reports whether an encoded request has its final answer. It needs only the council's records, and so does not wait for the council.
func Answered(records machine.Records, row []byte) bool {
	q, err := wire.Parse(row, protocol.ReadRequest)
	_, answered := records.Get(keyOf(&q).record(keyRequest))
	return err == nil && answered
}

// Rows takes the members' requests of one block.
func (d Desk) Rows() machine.Rows[protocol.Request] {
	return machine.Rows[protocol.Request]{
		Read: protocol.ReadRequest,
		Answered: func(q *protocol.Request) bool {
			_, _, used := d.lookup(keyOf(q))
			return used && !d.TakesBack(q)
		},
		Postponed: d.Postponed,
		// A cut earlier in the block may have changed the configuration version.
		Check: func(requests []protocol.Request) []protocol.Reason { return d.net().CheckRequests(requests) },
		Take:  d.request,
	}
}

// Postponed reports whether a new request must wait for the next cut, because its signer has spent its
// quota. Every answer is recorded for good, even a refusal, and the quota bounds how fast those records grow.
func (d Desk) Postponed(q *protocol.Request) bool {
	if d.TakesBack(q) {
		return false
	}
	signer, isMember := d.net().Member(q.Signer())
	return isMember && d.usage[d.net().Firm(signer)] >= protocol.RequestQuota && (countsAlways(q) || d.refusal(q) != protocol.OK)
}

// countsAlways reports whether a request counts against its signer's quota even if it succeeds. A reservation can end only once, but have any number of parts.
func countsAlways(q *protocol.Request) bool { return q.Action.Reserves() || q.Action.TakesPart() }

// request takes a new request that is good in itself. Of a draw and a release, whichever is first in the log stands.
func (d Desk) request(q *protocol.Request) {
	if d.TakesBack(q) {
		d.takeBack(d.open[keyOf(q)])
		return
	}
	reason := d.refusal(q)
	if countsAlways(q) || reason != protocol.OK {
		signer, _ := d.net().Member(q.Signer())
		d.usage.Add(d.net().Firm(signer), 1)
	}
	switch {
	case reason != protocol.OK:
		d.answer(q, reason)
		d.hearReminder(q)
	case q.Action.Reserves():
		s := d.line(d.ledgerOf(q))
		s.Add(protocol.Reserve{Request: *q}.Append(nil))
		s.ExpectMove(d.accountOf(q), -int64(q.Amount))
		d.await(&openRequest{request: *q, digest: d.net().ReservationDigest(q), configVersion: d.net().ConfigVersion, behind: s.LastVerdict})
	default:
		r := d.Reservation(q.Member, q.Reservation)
		digest := d.net().ReservationDigest(&r.Request)
		if q.Amount < r.Left() {
			digest = d.certifyPart(digest, q)
		} else {
			d.certify(digest, q.Action.Verdict())
		}
		d.await(&openRequest{request: *q, digest: digest})
	}
}

// refusal says why the council would refuse a new request without asking a ledger.
func (d Desk) refusal(q *protocol.Request) protocol.Reason {
	if reason := d.barsRequest(q); reason != protocol.OK {
		return reason
	}
	if q.Action.Reserves() {
		member, _ := d.net().Member(q.Member)
		open := func(m protocol.Member) int64 {
			return int64(d.locking[d.net().MemberName(m)] + len(d.held.byParty[m][m]))
		}
		if d.net().SumOverFirm(member, open) >= protocol.MaxReservations {
			return protocol.TooManyReservations
		}
		return protocol.OK
	}
	r := d.Reservation(q.Member, q.Reservation)
	made := &r.Request
	switch differs := made.Asset != q.Asset || !q.Action.TakesPart() && r.Left() != q.Amount; {
	case r.Stage == Unknown, made.Beneficiary != q.Beneficiary, differs && !d.net().TellsWhenReservationsDiffer():
		return protocol.UnknownReservation // Only its beneficiary, who has signed this, may learn that there is one.
	case differs:
		return protocol.ReservationDiffers
	case r.Stage != Held:
		return protocol.NotHeld
	case q.Amount > r.Left():
		return protocol.MoreThanHeld
	}
	return protocol.OK
}

// barsRequest says why a request that is good in itself may not be carried out. What a suspended
// member has pledged can still be drawn, for that is what it was pledged for, and anything can be released.
func (d Desk) barsRequest(q *protocol.Request) protocol.Reason {
	member, _ := d.net().Member(q.Member)
	beneficiary, _ := d.net().Member(q.Beneficiary)
	asset, _ := d.net().Asset(q.Asset)
	switch {
	case q.Action.Reserves():
		return d.net().Bars(member, beneficiary, asset)
	case q.Action.Verdict() == protocol.Commit && d.net().Suspended(beneficiary):
		return protocol.MemberSuspended
	}
	return protocol.OK
}

// certify issues the one certificate of a reservation that is held.
func (d Desk) certify(digest protocol.Hash, verdict protocol.Verdict) {
	s := d.line(d.held.find(digest).Account.Asset().Ledger())
	s.addCertificate(digest, verdict, d.end(digest, verdict, s.Next()))
}

// end decides a reservation's verdict, which an instruction with this number will carry. It returns the credit that this will bring.
func (d Desk) end(digest protocol.Hash, verdict protocol.Verdict, instruction uint64) protocol.Leg {
	h := *d.held.find(digest)
	if h.Ending {
		panic("a reservation is about to get a second certificate")
	}
	h.Ending = true
	d.held.add(digest, &h)
	key := requestKey{signer: d.net().MemberName(h.Account.Member()), id: h.ID}
	d.records.Put(key.record(keyEnding), d.held.taken[digest].appendIfAny(d.ending(&h, verdict, instruction)))
	return h.credit(verdict, h.Amount)
}

// ending begins the record of a certificate on a reservation, or on a part of it.
func (d Desk) ending(h *Holding, verdict protocol.Verdict, instruction uint64) []byte {
	ending := link.InstructionSlot(h.Account.Asset().Ledger(), instruction).Append([]byte{byte(verdict)})
	if d.net().DatesReservations() {
		ending = wire.AppendUint(ending, h.Since)
	}
	return ending
}

// credit returns what a verdict on some of the reservation adds to the funds of its beneficiary or its maker.
func (h *Holding) credit(verdict protocol.Verdict, amount uint64) protocol.Leg {
	receiver := h.Account
	if verdict == protocol.Commit {
		receiver = protocol.AccountOf(h.Beneficiary, h.Account.Asset())
	}
	return protocol.Leg{Account: receiver, Amount: int64(amount)}
}

func (s line) addCertificate(digest protocol.Hash, verdict protocol.Verdict, credit protocol.Leg) {
	s.Add(protocol.Certificate{Digest: digest, Verdict: verdict}.Append(nil))
	s.ExpectMove(credit.Account, credit.Amount)
}

// accountOf returns the account that a request reserves from.
func (d Desk) accountOf(q *protocol.Request) protocol.Account {
	member, _ := d.net().Member(q.Member)
	asset, _ := d.net().Asset(q.Asset)
	return protocol.AccountOf(member, asset)
}

func (d Desk) ledgerOf(q *protocol.Request) protocol.Group {
	asset, _ := d.net().Asset(q.Asset)
	return asset.Ledger()
}

type signerAt struct {
	signer string
	ledger protocol.Group
}

// countOpen notes that a request has begun or ceased to await its ledger.
func (d Desk) countOpen(o *openRequest, change int) {
	ledger := d.ledgerOf(&o.request)
	d.openAt[ledger] += change
	d.openBy[signerAt{signer: o.request.Signer(), ledger: ledger}] += change
}

// await leaves a request open until a ledger's receipt answers it.
func (d Desk) await(o *openRequest) {
	d.open[keyOf(&o.request)] = o
	d.awaiting[o.digest] = o
	d.countOpen(o, 1)
	if o.request.Action.Reserves() {
		d.locking[o.request.Member]++
	}
}

// Hear takes a ledger's result for a reservation, and answers the open request, if any, that it speaks of.
func (d Desk) Hear(ledger protocol.Group, result protocol.Result) {
	if h := d.held.find(result.Digest); h != nil && h.Ending && h.Account.Asset().Ledger() == ledger {
		d.held.remove(result.Digest)
		delete(d.held.taken, result.Digest)
	}
	o := d.awaiting[result.Digest]
	if o == nil || o.blocked || d.ledgerOf(&o.request) != ledger {
		return
	}
	reason := protocol.OK
	switch {
	case !o.request.Action.Reserves():
	case result.Outcome == protocol.Blocked:
		d.block(o)
		return
	case result.Outcome == protocol.Locked:
		d.hold(o)
	default:
		reason = protocol.Shortfall
	}
	if o.released && reason == protocol.OK {
		d.certify(o.digest, protocol.Abort)
	}
	d.answer(&o.request, reason)
	d.forget(o)
}

// forget undoes await, for a request that is not blocked. The end of the block takes it out of the queue.
func (d Desk) forget(o *openRequest) {
	o.queued = false
	delete(d.awaiting, o.digest)
	delete(d.open, keyOf(&o.request))
	d.countOpen(o, -1)
	if o.request.Action.Reserves() {
		d.locking[o.request.Member]--
	}
}

// Answer says whether a request's id has been ordered, and whether the request
// has its answer. OK means that the ledger has applied it.
func (d Desk) Answer(q *protocol.Request) (reason protocol.Reason, ordered, final bool) {
	if d.TakesBack(q) {
		return protocol.OK, false, false
	}
	a, open, ok := d.lookup(keyOf(q))
	a.request.Signature = q.Signature
	if ok && a.request != *q && !(open && d.mayBeDropped(d.open[keyOf(q)])) {
		return protocol.IDReused, true, true
	}
	return a.reason, ok, ok && !open
}

// mayBeDropped reports whether an open request is a reservation whose key has been replaced. If a
// cycle's lock blocks it, it is not asked again, and leaves its id unused like anything else that such a key has signed.
func (d Desk) mayBeDropped(o *openRequest) bool {
	member, _ := d.net().Member(o.request.Member)
	return o.request.Action.Reserves() && d.net().KeyReplaced(member, o.configVersion)
}

// Took reports whether it was this very request, with this signature, that used its id.
func (d Desk) Took(q *protocol.Request) bool {
	a, _, ok := d.lookup(keyOf(q))
	return ok && a.request == *q
}

// OpenRequests returns how many requests await a ledger.
func (d Desk) OpenRequests() int { return len(d.open) }

// OpenRequestsAt returns how many requests await this ledger. Those that wait for a cycle are not counted.
func (d Desk) OpenRequestsAt(ledger protocol.Group) int { return d.openAt[ledger] }

// OpenRequestsBy returns how many of the requests that await this ledger a member's firm has signed.
func (d Desk) OpenRequestsBy(signer string, ledger protocol.Group) int {
	member, ok := d.net().Member(signer)
	if !ok {
		return 0
	}
	return int(d.net().SumOverFirm(member, func(m protocol.Member) int64 {
		return int64(d.openBy[signerAt{signer: d.net().MemberName(m), ledger: ledger}])
	}))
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
	// Since is the cycle that was open when it was locked. It is 0 until then, and for one that ended before version 4.
	Since uint64
	// IDUsed says that the stage is Unknown because another kind of request has the id.
	IDUsed bool
	// Parts is what has been taken under certificates of its own.
	Parts Taken
}

// Left returns what is still reserved, or what was when the reservation got its verdict.
func (r *Reservation) Left() uint64 { return r.Request.Amount - r.Parts.Drawn - r.Parts.Released }

// Reservation describes the reservation that a member made under an id.
func (d Desk) Reservation(member, id string) Reservation {
	key := requestKey{signer: member, id: id}
	a, open, ok := d.lookup(key)
	switch {
	case !ok || !a.request.Action.Reserves():
		return Reservation{Stage: Unknown, IDUsed: ok}
	case open:
		return Reservation{Stage: Locking, Request: a.request}
	case a.reason != protocol.OK:
		return Reservation{Stage: Refused, Request: a.request}
	}
	r, ended := machine.Lookup(d.records, key.record(keyEnding), readEnding)
	r.Request = a.request
	r.Stage = Held
	held := d.held.find(d.net().ReservationDigest(&a.request))
	if held != nil {
		r.Since = held.Since
		r.Parts = d.held.taken[held.digest]
	}
	if ended {
		r.Stage = stageAfter(r.Verdict, held != nil)
	}
	return r
}

func stageAfter(verdict protocol.Verdict, awaitsReceipt bool) Stage {
	switch {
	case awaitsReceipt:
		return Ending
	case verdict == protocol.Commit:
		return Drawn
	}
	return Released
}

func readEnding(r *wire.Reader) Reservation {
	ended := Reservation{
		Verdict:     protocol.Verdict(r.Byte()),
		Instruction: protocol.ReadSlot(r),
	}
	if r.Len() > 0 {
		ended.Since = r.Uint()
	}
	if r.Len() > 0 {
		ended.Parts = readTaken(r)
	}
	return ended
}
