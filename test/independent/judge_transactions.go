package main

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A usedID is an id as its signer has used it in one group.
type usedID struct {
	group      int
	signer, id string
}

// An outcome is what became of a ledger transaction or a reservation request that is not wrong in itself.
type outcome struct {
	usedID
	transaction         *pb.Order
	request             *pb.ReservationRequest
	firstSent, answered int64
	result              *pb.Result
	// signatures are those with which it was sent, and outdated says that one was refused as a replaced key's.
	signatures [][]byte
	outdated   bool
	waited     bool // for a lock, by some node's word
}

func (o *outcome) reason() string { return o.result.GetRefusal().GetReason() }
func (o *outcome) applied() bool  { return o.result != nil && o.result.Refusal == nil }

// A hold is a reservation that was asked for.
type hold struct {
	made  *outcome
	ended *outcome // the draw or release that was carried out, if any
	// from and to are where on its ledger it was locked, and ended.
	from, to window
	// parts are those that have been taken and left a rest. The books count each as a reservation of its own, made with this one.
	parts []*hold
	// amount is what the parts have left.
	amount int64
}

func (h *hold) drawn() bool {
	return h.ended != nil && isDraw(h.ended.request)
}

func (j *judge) transactionsAndRequests() {
	j.transactions, j.requests = map[hash]*outcome{}, map[hash]*outcome{}
	// take adds one more answer, or none, to what is known of a row.
	take := func(known map[hash]*outcome, digest hash, fresh outcome, e *entry, row signedRow, result *pb.Result, earns func(*configVersion) string) {
		if result != nil && j.wrongInItself(e, row, result.Refusal, earns) || atTheDoor(earns(j.net.latest())) {
			return
		}
		o := cmp.Or(known[digest], &fresh)
		known[digest], o.firstSent = o, min(o.firstSent, e.Sent)
		if !slices.ContainsFunc(o.signatures, func(s []byte) bool { return bytes.Equal(s, row.GetSignature()) }) {
			o.signatures = append(o.signatures, row.GetSignature())
		}
		switch {
		case result == nil:
		case result.Refusal.GetReason() == "QUOTA_SPENT" && o.transaction != nil: // No member's requests come near their quota.
		case result.Refusal.GetReason() == "WAITING_FOR_LOCK": // It is no answer, and the row must still get one in the end.
			o.waited = true
			j.hold(locksHold, "a mint, a draw or a release never waits for a lock", o.transaction.GetKind() != pb.Order_KIND_MINT && (o.request == nil || !ends(o.request)), e, row)
		case result.Refusal.GetReason() == "KEY_REPLACED":
			o.outdated = true
			j.hold(replacedKeys, "only a key that has been replaced is said to be", earns(j.newest(e.Got)) == "KEY_REPLACED", e, row)
		case o.result == nil:
			o.result, o.answered = result, e.Got
		default:
			j.hold(retriesSame, "a ledger transaction or request has one answer, at every node and time",
				result.Refusal.GetReason() == o.reason() && (result.Version == o.result.Version || o.reason() == "ID_REUSED"), e, o.usedID, result, "after", o.result)
		}
	}
	resultOf := func(e *entry, results []*pb.Result, i, rows int) *pb.Result {
		if e.response == nil || !j.hold(readsTrue, "there is an answer for each row", len(results) == rows, e) {
			return nil
		}
		return results[i]
	}
	for x := range sent[*pb.PlaceOrdersRequest, *pb.PlaceOrdersResponse](j) {
		ledger := groupOf(x.Node)
		for i, o := range x.q.Orders {
			take(j.transactions, j.net.transactionDigest(o, ledger), outcome{usedID: usedID{ledger, o.From, o.Id}, transaction: o, firstSent: x.Sent}, x.entry, o,
				resultOf(x.entry, x.r.GetResults(), i, len(x.q.Orders)), func(ed *configVersion) string { return j.net.checkTransaction(ed, o, ledger) })
		}
	}
	for x := range sent[*pb.ReserveRequest, *pb.ReserveResponse](j) {
		for i, q := range x.q.Requests {
			take(j.requests, j.net.requestDigest(q), outcome{usedID: usedID{council, signerOf(q), q.Id}, request: q, firstSent: x.Sent}, x.entry, q,
				resultOf(x.entry, x.r.GetResults(), i, len(x.q.Requests)), func(ed *configVersion) string { return j.net.checkRequest(ed, q) })
		}
	}
	for _, known := range []map[hash]*outcome{j.transactions, j.requests} {
		for digest, o := range known {
			if o.outdated && o.result == nil {
				delete(known, digest) // It has had no effect, and has not used its id.
			} else if o.outdated {
				j.hold(ownConfigVersion, "what was answered keeps its answer when its key is replaced", len(o.signatures) > 1, o.usedID, o.result)
			}
		}
	}
}

// A signedRow is a ledger transaction or a request.
type signedRow interface {
	proto.Message
	GetSignature() []byte
}

// reservations checks the use of ids and each reservation's life, and reports whether every row has had its answer.
func (j *judge) reservations() bool {
	complete := true
	users := map[usedID][]*outcome{}
	for _, known := range []map[hash]*outcome{j.transactions, j.requests} {
		for _, o := range known {
			complete = j.hold(locksHold, "in the end every ledger transaction and request has an answer", o.result != nil, o.usedID) && complete
			j.saw(neverOverdrawn, "a row that waited for a lock, and ended as "+cmp.Or(o.reason(), "carried out"), o.waited && o.result != nil)
			users[o.usedID] = append(users[o.usedID], o)
		}
	}
	for id, rivals := range users {
		j.saw(retriesSame, "an id with rival terms", len(rivals) > 1)
		owners := slices.DeleteFunc(rivals, func(o *outcome) bool { return o.reason() == "ID_REUSED" })
		if j.hold(retriesSame, "exactly one set of terms gets an id", len(owners) == 1, id, len(owners)) && id.group == council && !ends(owners[0].request) {
			j.holds[id] = &hold{made: owners[0], amount: int64(owners[0].request.Amount)}
			j.hold(badInput, "a good reservation is refused only for a shortfall", owners[0].applied() || owners[0].reason() == "SHORTFALL" || isBar(owners[0].reason()), id, owners[0].result)
		}
	}

	j.takeParts()
	var lost []*outcome
	for _, o := range j.requests {
		q := o.request
		if !ends(q) || o.reason() == "ID_REUSED" || isBar(o.reason()) {
			continue
		}
		h := j.holds[usedID{council, q.Member, q.Reservation}]
		if h == nil || q.Beneficiary != h.made.request.Beneficiary {
			j.hold(endedOnce, "nobody else ends it, and not on other terms", o.reason() == "UNKNOWN_RESERVATION", q, o.result)
		} else if h.hasPart(o) || j.refusedForParts(h, o) {
			continue
		} else if q.Asset != h.made.request.Asset || !isPart(q) && !h.mayHaveLeft(o) {
			// From version 4 the beneficiary is told that the terms differ, if the reservation came first.
			unknown := o.reason() == "UNKNOWN_RESERVATION" && (j.net.Version < 4 || o.firstSent <= h.made.answered)
			differs := o.reason() == "RESERVATION_DIFFERS" && j.net.protocolVersion(math.MaxUint64) >= 4
			j.hold(endedOnce, "nobody else ends it, and not on other terms", unknown || differs, q, o.result)
		} else if !o.applied() {
			lost = append(lost, o)
		} else if j.hold(endedOnce, "only what is held is ended, and once", h.made.applied() && h.ended == nil && q.Amount == uint64(h.amount), q) {
			h.ended = o
			j.saw(endedOnce, "a draw", h.drawn())
			j.saw(endedOnce, "a release", !h.drawn())
		}
	}
	j.releasesByMotion()
	for _, o := range lost {
		if h := j.holds[usedID{council, o.request.Member, o.request.Reservation}]; h.made.applied() && h.made.answered < o.firstSent {
			j.hold(endedOnce, "a beneficiary is refused only if another ending won", o.reason() == "NOT_HELD" && h.ended != nil && h.ended.firstSent < o.answered, o.request, o.result)
		}
	}
	j.reservationReads()
	j.reservationLists()
	return complete
}

// isCopy reports whether a request is one that was sent, with any of its signatures.
func (j *judge) isCopy(q *pb.ReservationRequest, o *outcome) bool {
	return q != nil && j.net.requestDigest(q) == j.net.requestDigest(o.request) && slices.ContainsFunc(o.signatures, func(s []byte) bool { return bytes.Equal(s, q.Signature) })
}

// verdictsOn returns those that are certified for a reservation, under any signature with which it was sent.
func (j *judge) verdictsOn(made *outcome) (verdicts []pb.Verdict) {
	for _, signature := range made.signatures {
		if verdict, ok := j.certified[j.net.reservationDigest(made.request, signature)]; ok {
			verdicts = append(verdicts, verdict)
		}
	}
	return verdicts
}

func (j *judge) reservationReads() {
	for x := range answered[*pb.GetReservationRequest, *pb.GetReservationResponse](j) {
		h, caller := j.holds[usedID{council, x.q.Member, x.q.Id}], x.q.Pass.Member
		if h == nil || caller != x.q.Member && caller != h.made.request.Beneficiary {
			j.hold(ownBusiness, "a reservation is only for its parties", x.r.State == pb.GetReservationResponse_STATE_UNKNOWN && x.r.Request == nil, x.entry, x.r)
			continue
		}
		if i := slices.IndexFunc(h.parts, func(p *hold) bool { return p.ended.id == x.q.Part }); i >= 0 {
			j.partRead(x.entry, x.r, h.parts[i])
			continue
		} else if x.q.Part != "" && (h.ended == nil || h.ended.id != x.q.Part || x.r.State == pb.GetReservationResponse_STATE_UNKNOWN && x.Sent <= j.quiet) {
			j.hold(endedOnce, "a part that was not taken is unknown", x.r.State == pb.GetReservationResponse_STATE_UNKNOWN, x.entry, x.r)
			continue
		}
		j.partsShown(x.entry, x.r, h)
		// The states that it has passed through, of which the last is final.
		life := []pb.GetReservationResponse_State{pb.GetReservationResponse_STATE_UNKNOWN, pb.GetReservationResponse_STATE_LOCKING, pb.GetReservationResponse_STATE_HELD}
		verdict := pb.Verdict_VERDICT_UNSPECIFIED
		switch {
		case !h.made.applied():
			life[2] = pb.GetReservationResponse_STATE_REFUSED
		case h.ended == nil || h.ended.firstSent > x.Got:
		case h.drawn():
			life, verdict = append(life, pb.GetReservationResponse_STATE_ENDING, pb.GetReservationResponse_STATE_DRAWN), commit
		default:
			life, verdict = append(life, pb.GetReservationResponse_STATE_ENDING, pb.GetReservationResponse_STATE_RELEASED), abort
		}
		if x.Sent > j.quiet {
			life = life[len(life)-1:]
		}
		if x.r.State < pb.GetReservationResponse_STATE_ENDING {
			verdict = pb.Verdict_VERDICT_UNSPECIFIED
		}
		j.hold(endedOnce, "its state and verdict are those that its requests were told", slices.Contains(life, x.r.State) && x.r.Verdict == verdict &&
			(x.r.State == pb.GetReservationResponse_STATE_UNKNOWN || j.isCopy(x.r.Request, h.made)), x.entry, x.q.Id, x.r.State, x.r.Verdict, "not in", life)
		digest := j.net.reservationDigest(h.made.request, x.r.Request.GetSignature())
		j.certificate(x.entry, x.r.Certificate, digest[:], x.r.Verdict)
	}
	for id, h := range j.holds {
		if h.ended != nil {
			verdicts, want := j.verdictsOn(h.made), abort
			if h.drawn() {
				want = commit
			}
			j.hold(endedOnce, "a draw has a commit certificate, and a release an abort", slices.Equal(verdicts, []pb.Verdict{want}), id, verdicts)
		}
	}
}
