package main

// This file is the load that takes parts of reservations, and what the judge holds them to.

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const drawPart, releasePart = pb.ReservationRequest_ACTION_DRAW_PART, pb.ReservationRequest_ACTION_RELEASE_PART

func isPart(q *pb.ReservationRequest) bool { return q.Action == drawPart || q.Action == releasePart }

func isDraw(q *pb.ReservationRequest) bool {
	return q.Action == pb.ReservationRequest_ACTION_DRAW || q.Action == drawPart
}

// adjustMargin takes parts of a new reservation, on an account that cycles want too, and then ends it.
func (r *run) adjustMargin(dice *rand.Rand) {
	q := r.reservation(dice, pick(dice, slices.Concat(thin[:1], rich[:4])), pick(dice, []string{cash, securities[0]}), 16+dice.Uint64N(40))
	if toTheEnd := dice.IntN(2) == 0; r.latestVersion() >= 4 && r.request(q) {
		r.drawOrRelease(r.takeParts(q, toTheEnd))
	}
}

// takeParts races two parts of which only one fits, takes another, and perhaps the rest as a part too. It returns the terms of what is left.
// The parts of one reservation differ in their amounts, so that a statement's movements can be told apart.
func (r *run) takeParts(q *pb.ReservationRequest, toTheEnd bool) *pb.ReservationRequest {
	rest := proto.CloneOf(q)
	take := func(action pb.ReservationRequest_Action, amount uint64) (took uint64) {
		terms := proto.CloneOf(q)
		terms.Amount = amount
		part := r.ending(terms, action)
		if r.request(part) {
			took = amount
		}
		r.insist(r.ctx, groups[council], 1, 1, &pb.GetReservationRequest{Pass: r.authToken(q.Member, council), Member: q.Member, Id: q.Id, Part: part.Id})
		return took
	}
	var drawn, released uint64
	race(func() { drawn = take(drawPart, q.Amount/2+1) }, func() { released = take(releasePart, q.Amount/2+2) })
	rest.Amount -= min(drawn+released, rest.Amount-2) // The judge says so if both have won.
	r.request(r.ending(q, pb.ReservationRequest_ACTION_DRAW))
	rest.Amount -= take([]pb.ReservationRequest_Action{drawPart, releasePart}[q.Amount%2], 1)
	if toTheEnd {
		take(drawPart, rest.Amount)
	}
	return rest
}

// takeParts gives each reservation the parts that were carried out. If they come to all of it, the one that was sent last has ended it instead.
func (j *judge) takeParts() {
	parts := slices.DeleteFunc(slices.Collect(maps.Values(j.requests)), func(o *outcome) bool { return !isPart(o.request) || !o.applied() })
	slices.SortFunc(parts, func(a, b *outcome) int { return cmp.Compare(a.firstSent, b.firstSent) })
	for _, o := range parts {
		q := o.request
		h := j.holds[usedID{council, q.Member, q.Reservation}]
		if h == nil || q.Beneficiary != h.made.request.Beneficiary || q.Asset != h.made.request.Asset {
			continue // It is judged like any other ending on the wrong terms.
		}
		j.saw(endedOnce, "a part that ends its reservation", q.Amount == uint64(h.amount))
		if j.hold(endedOnce, "no part is more than is left", h.made.applied() && q.Amount <= uint64(h.amount), q, h.amount) && q.Amount < uint64(h.amount) {
			h.amount -= int64(q.Amount)
			h.parts = append(h.parts, &hold{made: h.made, ended: o, amount: int64(q.Amount)})
			j.saw(endedOnce, "a part that is drawn", isDraw(q))
			j.saw(endedOnce, "a part that is released", !isDraw(q))
		}
	}
}

func (j *judge) holdsAndParts() (all []*hold) {
	for _, h := range j.holds {
		all = append(append(all, h), h.parts...)
	}
	return all
}

func (h *hold) hasPart(o *outcome) bool {
	return slices.ContainsFunc(h.parts, func(p *hold) bool { return p.ended == o })
}

// mayHaveTaken reports whether some of a reservation's parts can have come to an amount between two times. Those that were answered before the first all count.
func (h *hold) mayHaveTaken(amount, from, to int64, counts func(*hold) bool) bool {
	var maybe []int64
	for _, p := range h.parts {
		if !counts(p) {
			continue
		} else if p.ended.answered < from {
			amount -= p.amount
		} else if p.ended.firstSent <= to {
			maybe = append(maybe, p.amount)
		}
	}
	return reachable(amount, maybe)
}

func anyPart(*hold) bool { return true }

// mayHaveLeft reports whether a request's amount can have been just what was left.
func (h *hold) mayHaveLeft(o *outcome) bool {
	return h.mayHaveTaken(int64(h.made.request.Amount-o.request.Amount), o.firstSent, o.answered, anyPart)
}

// mayShowLeft is mayHaveLeft for a read, which can lag until the network is at rest.
func (h *hold) mayShowLeft(e *entry, left int64, atRest bool) bool {
	return left == h.amount && atRest || !atRest && h.mayHaveTaken(int64(h.made.request.Amount)-left, 0, e.Got, anyPart)
}

// refusedForParts judges a request that was refused because of what parts had left, and reports whether it was one.
func (j *judge) refusedForParts(h *hold, o *outcome) bool {
	left := int64(h.made.request.Amount)
	for _, p := range h.parts {
		if p.ended.firstSent <= o.answered {
			left -= p.amount
		}
	}
	switch q := o.request; {
	case o.reason() == "MORE_THAN_HELD":
		j.hold(endedOnce, "a part is refused as too large only if less may have been left", isPart(q) && q.Amount > uint64(left), q, left)
		j.saw(endedOnce, "a part that lost a race for what was left", q.Amount <= h.made.request.Amount)
		return true
	case o.reason() == "RESERVATION_DIFFERS":
		return !isPart(q) && left != int64(h.made.request.Amount) && (q.Amount != uint64(left) || !h.mayHaveTaken(int64(h.made.request.Amount)-left, o.firstSent, 0, anyPart))
	}
	return false
}

// causeOf returns the reservation, or its part, that explains a movement in a member's statement. It may be nil, and so may the reservation.
func (h *hold) causeOf(member string, m *pb.Movement) *hold {
	if h == nil {
		return nil
	}
	for _, cause := range append([]*hold{h}, h.parts...) {
		if cause.explains(member, m) {
			return cause
		}
	}
	return nil
}

func (j *judge) partsShown(e *entry, r *pb.GetReservationResponse, h *hold) {
	var from int64
	if e.Sent > j.quiet || r.Verdict != pb.Verdict_VERDICT_UNSPECIFIED {
		from = maxAmount // Every part came before the reservation's end.
	}
	j.hold(endedOnce, "a reservation shows what its parts have taken", h.mayHaveTaken(int64(r.PartsDrawn), from, e.Got, (*hold).drawn) &&
		h.mayHaveTaken(int64(r.PartsReleased), from, e.Got, func(p *hold) bool { return !p.drawn() }), e, r)
}

func (j *judge) partRead(e *entry, r *pb.GetReservationResponse, part *hold) {
	if r.State == pb.GetReservationResponse_STATE_UNKNOWN {
		j.hold(endedOnce, "in the end a part is known", e.Sent <= j.quiet, e)
		return
	}
	last, verdict := pb.GetReservationResponse_STATE_RELEASED, abort
	if part.drawn() {
		last = pb.GetReservationResponse_STATE_DRAWN
		verdict = commit
	}
	withheld := r.State == pb.GetReservationResponse_STATE_HELD && r.Verdict == pb.Verdict_VERDICT_UNSPECIFIED
	certified := (r.State == pb.GetReservationResponse_STATE_ENDING || r.State == last) && r.Verdict == verdict
	j.hold(endedOnce, "a part has its own request, and the verdict that it asked for", j.isCopy(r.Request, part.ended) && (withheld || certified), e, r)
	digest := j.net.reservationDigest(part.ended.request, r.Request.GetSignature())
	j.certificate(e, r.Certificate, digest[:], r.Verdict)
	j.saw(endedOnce, "a part's own certificate", r.Certificate != nil)
}
