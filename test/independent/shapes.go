package main

// This file is the load of shaped trades, and their division by the formula in spec/obligations.md.

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const mostParts = 16

// divide returns the parts of a shaped trade or a repo, without signatures. It returns none if the shape is bad.
func divide(o *pb.Obligation) []*pb.Obligation {
	if hasClose(o) {
		return legsOf(o)
	}
	if o.Shape < 2 || o.Shape > mostParts || o.Quantity == 0 {
		return nil
	}
	var parts []*pb.Obligation
	units, cents := o.Quantity, o.Cash
	for number := uint32(1); number <= o.Shape; number++ {
		unitsLeft := units - units/2
		if number == o.Shape {
			unitsLeft = 0
		}
		product := new(big.Int).Mul(new(big.Int).SetUint64(o.Cash), new(big.Int).SetUint64(unitsLeft))
		centsLeft := product.Div(product, new(big.Int).SetUint64(o.Quantity)).Uint64()
		if unitsLeft == units || centsLeft == cents && o.Kind != freeKind {
			return nil
		}
		parts = append(parts, &pb.Obligation{
			TradeDate: o.TradeDate, Buyer: o.Buyer, Seller: o.Seller, TradeId: o.TradeId, Venue: o.Venue,
			Isin: o.Isin, Quantity: units - unitsLeft, Cash: cents - centsLeft,
			SettlementDate: o.SettlementDate, LastDay: o.LastDay, AcceptByMs: o.AcceptByMs, MayHold: o.MayHold, Kind: o.Kind,
		})
		units = unitsLeft
		cents = centsLeft
	}
	return parts
}

func (r *run) shaped(o *pb.Obligation, shape uint32) *pb.Obligation {
	o = proto.CloneOf(o)
	o.Shape = shape
	return r.signObligation(o)
}

// shapeTwists counts the ways in which shape can go.
const shapeTwists = 7

// startShaping plays each twist at least once.
func (r *run) startShaping(ctx context.Context) {
	for twist := range r.twists("shapes", shapeTwists) {
		dice := r.dice(fmt.Sprint("shapes", twist))
		r.writers.Go(func() {
			r.shape(dice, twist)
			for sleep(ctx, upTo(dice, r.paced(cycle/2))) {
				r.shape(dice, twist)
			}
		})
	}
}

// shape sends a shaped trade. Most have a thin party, so that only some of their parts fit.
func (r *run) shape(dice *rand.Rand, twist int) {
	parties := some(dice, []string{rich[1], rich[3], thin[0], thin[1], thin[2]}, 2)
	quantity := 32 + dice.Uint64N(200)
	whole := r.obligation(parties[0], parties[1], skewed(dice, securities), quantity, quantity*90+dice.Uint64N(2000))
	o := r.shaped(whole, 2+dice.Uint32N(4))
	send := func(rows ...*pb.Obligation) func() { return func() { r.submit(o.Buyer, rows...) } }
	switch twist {
	case 0: // It is sure to be saved first, and then comes whole, in another shape, and again.
		send(o)()
		send(whole, r.shaped(whole, o.Shape+1), r.cancellation(whole), o)()
	case 1:
		race(send(o), send(whole), send(r.shaped(whole, o.Shape+1), o))
	case 2: // Nobody but both parties can shape a trade, or make it whole.
		added, dropped, changed := proto.CloneOf(whole), proto.CloneOf(o), proto.CloneOf(o)
		added.Shape = o.Shape
		dropped.Shape = 0
		changed.Shape++
		send(added, dropped, changed, r.shaped(whole, pick(dice, []uint32{1, 12, mostParts + 1, 256, 258})), o)()
	case 3: // The cancellation comes after some parts may have settled.
		send(o)()
		sleep(r.ctx, upTo(dice, 3*cycle))
		send(r.cancellation(o))()
	case 4:
		race(send(o), send(r.cancellation(o)))
	case 5: // It has the most parts, or one too many for its units or its cents.
		large := r.obligation(rich[1], rich[3], o.Isin, 1<<14+dice.Uint64N(1<<16), 1+dice.Uint64N(pick(dice, []uint64{1 << 16, 1 << 24})))
		send(r.shaped(large, mostParts), o)()
	default: // Rows that save nothing, one part and several parts share a batch, and so move each other's positions.
		rows := []*pb.Obligation{o, o}
		for range 4 {
			next := r.obligation(o.Buyer, o.Seller, o.Isin, 16+dice.Uint64N(40), 2000+dice.Uint64N(2000))
			rows = append(rows, r.shaped(next, pick(dice, []uint32{0, 2, 3})))
		}
		send(slices.Concat(rows, rows[2:3])...)()
	}
}

// somePart returns a part of a trade that has been acknowledged as shaped, and otherwise 0.
func (r *run) somePart(id identity) uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.shapes[id] == 0 {
		return 0
	}
	return 1 + rand.Uint32N(r.shapes[id])
}

// readShaped asks one authority how a shaped trade stands, and for the proof of a part that it may not have.
func (r *run) readShaped(ctx context.Context, dice *rand.Rand, node int) {
	r.mu.Lock()
	all := r.shapedTrades
	r.mu.Unlock()
	if len(all) == 0 {
		return
	}
	o := recent(dice, all)
	id := identityOf(o).message()
	authToken := r.authToken(pick(dice, []string{o.Buyer, o.Seller, thin[0]}), council)
	r.call(ctx, node, &pb.GetStatusRequest{Pass: authToken, Identities: []*pb.Identity{id}})
	r.call(ctx, node, &pb.GetOutcomeProofRequest{Pass: authToken, Identity: id, Part: dice.Uint32N(partsOf(o) + 2)})
}
