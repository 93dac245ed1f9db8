package main

// This file is the load that meets the network's limits: a thief's reservations, and a member that spends its quota.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
)

var (
	robbed      = rich[10] // makes no reservations but those that motions release
	spendthrift = rich[11] // spends its quota of transfers
)

// releaseByMotion releases one reservation, those for a beneficiary, and then all. A draw races the first motion.
func (r *run) releaseByMotion(dice *rand.Rand) {
	var made []*pb.ReservationRequest
	for _, beneficiary := range []string{rich[5], rich[5], rich[6], rich[6], rich[7]} {
		q := r.reservation(dice, robbed, pick(dice, []string{cash, securities[0]}), 1+dice.Uint64N(1000))
		q.Beneficiary = beneficiary
		r.request(r.signRequest(q))
		made = append(made, q)
	}
	draw := func(q *pb.ReservationRequest) { r.request(r.ending(q, pb.ReservationRequest_ACTION_DRAW)) }
	delay := upTo(dice, 2*cycle)
	race(func() {
		sleep(r.ctx, delay)
		draw(made[3])
	}, func() {
		r.enact(r.ctx, dice, change{kind: releaseReservations, name: robbed, id: made[0].Id}, change{kind: releaseReservations, name: robbed, beneficiary: rich[6]})
	})
	draw(made[0]) // It is too late.
	draw(made[1]) // The motion did not cover it.
	r.insist(r.ctx, groups[council], 3, 3, &pb.ListReservationsRequest{Pass: r.authToken(robbed, council)})
	r.enact(r.ctx, dice, change{kind: releaseReservations, name: robbed})
	for _, q := range made {
		for sleep(r.ctx, 10*time.Millisecond) {
			read, _ := r.insist(r.ctx, groups[council], 1, 1, &pb.GetReservationRequest{Pass: r.authToken(robbed, council), Member: robbed, Id: q.Id}).(*pb.GetReservationResponse)
			if state := read.GetState(); state == pb.GetReservationResponse_STATE_RELEASED || state == pb.GetReservationResponse_STATE_DRAWN {
				break
			}
		}
	}
}

// listReservations reads a page of open reservations, from the start or from any reservation that was asked for.
func (r *run) listReservations(ctx context.Context, dice *rand.Rand, node int) {
	request := &pb.ListReservationsRequest{Pass: r.authToken(pick(dice, slices.Concat(rich, thin)), council), Holder: pick(dice, []string{"", "", rich[0], thin[0]})}
	r.mu.Lock()
	if len(r.reservations) > 0 && dice.IntN(3) == 0 {
		if q := recent(dice, r.reservations); slices.Contains(members, q.Member) {
			request.AfterMember, request.AfterId = q.Member, q.Id
		}
	}
	r.mu.Unlock()
	r.call(ctx, node, request)
}

// spendQuota cuts the council off, so that no quota is renewed, and sends a quarter more than one member's quota in
// transfers that must fail. Small transfers follow, which must each be carried out once when the council is back.
func (e *episode) spendQuota() {
	e.partition(groups[council])
	for range 40 {
		var transactions []*pb.Order
		for range 2 {
			o := e.transaction(pb.Order_KIND_TRANSFER, spendthrift, rich[0], cash, 1<<45)
			o.Postings = slices.Repeat(o.Postings, 1024)
			transactions = append(transactions, e.signTransaction(o, reserve))
		}
		e.spawn(func() { e.place(e.ctx, reserve, transactions...) })
		sleep(e.ctx, cycle/20)
	}
	for range 5 {
		sleep(e.ctx, cycle/4)
		e.spawn(func() { e.place(e.ctx, reserve, e.transaction(pb.Order_KIND_TRANSFER, spendthrift, rich[0], cash, 1)) })
	}
}
