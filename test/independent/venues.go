package main

// This file is the load of venues, and of the members who give them mandates.

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const (
	oldVenue = "XOLD" // is in the genesis, and no motion touches it
	newVenue = "XNEW" // is admitted by motion with a small limit, is suspended, and gets new keys
)

var (
	// limited keep changing their mandates for oldVenue. Their feeds are read, which shows the order of their trades.
	limited = []string{rich[1], thin[0], thin[1]}
	// trusting give each venue a mandate without limits, and aloof gives none.
	trusting = rich[12:14]
	aloof    = rich[14]
)

// A mandateID names the mandates of one member for one venue.
type mandateID struct{ member, venue string }

func (r *run) signMandate(m *pb.Mandate) *pb.Mandate {
	m.Signature = r.sign(m.Member, council, r.net.mandateDigest(m))
	return m
}

// offer reports whether an authority has said that the last of some mandates is in force.
func (r *run) offer(mandates ...*pb.Mandate) bool {
	response, _ := r.write(r.ctx, council, 2, 1, &pb.SubmitMandatesRequest{Pass: r.carrier(mandates[0].Member), Mandates: mandates}).(*pb.SubmitMandatesResponse)
	return len(response.GetResults()) == len(mandates) && response.Results[len(mandates)-1].Refusal == nil
}

// nextMandate signs a member's next mandate. Only one actor changes each.
func (r *run) nextMandate(member, venue string, cashLimit, faceLimit uint64) *pb.Mandate {
	version := r.latestVersion()
	r.mu.Lock()
	defer r.mu.Unlock()
	number := uint64(len(r.mandates[mandateID{member: member, venue: venue}])) + 1
	m := &pb.Mandate{Member: member, Venue: venue, Number: number, Revoke: cashLimit == 0, CashLimit: cashLimit, FaceLimit: faceLimit}
	if version >= 4 && !m.Revoke && number%5 != 4 { // The others are as an earlier release signs them.
		m.Allowance, m.DecidedAtMs = [...]uint32{1, maxAllowance, 2, maxAllowance}[number%5], uint64(now()/1000)
	}
	return r.signMandate(m)
}

// give races mandates with one number, until one is in force. An authority that lags may find that number too high.
func (r *run) give(rivals ...*pb.Mandate) {
	for r.ctx.Err() == nil {
		taken := make([]bool, len(rivals))
		var offers []func()
		for i, m := range rivals {
			offers = append(offers, func() { taken[i] = r.offer(m) })
		}
		race(offers...)
		if i := slices.Index(taken, true); i >= 0 {
			id := mandateID{member: rivals[i].Member, venue: rivals[i].Venue}
			r.mu.Lock()
			r.mandates[id] = append(r.mandates[id], rivals[i])
			r.mu.Unlock()
			return
		}
		sleep(r.ctx, 50*time.Millisecond)
	}
}

func (r *run) venueTrade(venue, buyer, seller, isin string, quantity, price uint64) *pb.Obligation {
	return &pb.Obligation{
		Venue: venue, TradeDate: dateOf(r.today), Buyer: buyer, Seller: seller, TradeId: r.newID("V"),
		Isin: isin, Quantity: quantity, Cash: price,
	}
}

// bundle signs trades with a venue's latest key. A member carries the trades of the venue whose key may change.
func (r *run) bundle(venue string, rows ...*pb.Obligation) *pb.SubmitRequest {
	seed := r.net.digest("made up", []byte(r.newID("seed")))
	b := &pb.Bundle{Venue: venue, Seed: seed[:]}
	digest, _ := r.net.bundleDigest(b, rows)
	b.Signature = r.sign(venue, council, digest)
	request := &pb.SubmitRequest{Pass: r.carrier(venue), Obligations: rows, Bundle: b}
	if venue == oldVenue {
		request.Pass = r.authToken(venue, council)
	}
	return request
}

// only returns a request with some of a bundle's trades, under the same signature.
func only(request *pb.SubmitRequest, kept []bool) *pb.SubmitRequest {
	part := proto.CloneOf(request)
	part.Obligations = nil
	var leaves []hash
	for i, o := range request.Obligations {
		leaves = append(leaves, bundleLeaf(request.Bundle.Seed, o))
		if kept[i] {
			part.Obligations = append(part.Obligations, o)
		}
	}
	if slices.Contains(kept, false) {
		part.Bundle.Omitted = encodeOmissions(omissions(leaves, kept, 0))
	}
	return part
}

func (r *run) sendBundle(venue string, rows ...*pb.Obligation) { r.send(r.bundle(venue, rows...)) }

// venueTwists counts the ways in which tradeAtVenue can go.
const venueTwists = 6

func (r *run) startVenues(ctx context.Context) {
	r.writers.Go(func() {
		for _, member := range trusting {
			r.give(r.nextMandate(member, oldVenue, noLimit, noLimit))
		}
		for _, member := range limited {
			if !r.takesPart("mandates " + member) {
				continue
			}
			dice := r.dice("mandates " + member)
			r.writers.Go(func() {
				r.meetLimits(member)
				for sleep(ctx, upTo(dice, 3*cycle)) {
					r.changeMandate(dice, member)
				}
				r.give(r.nextMandate(member, oldVenue, 0, 0)) // Or its queue could last twice as long as the faults have.
			})
		}
		for twist := range r.twists("venues", venueTwists) {
			dice := r.dice(fmt.Sprint("venue", twist))
			r.writers.Go(func() {
				r.tradeAtVenue(dice, twist)
				for sleep(ctx, upTo(dice, r.paced(cycle/2))) {
					r.tradeAtVenue(dice, twist)
				}
			})
		}
	})
	r.every(ctx, &r.writers, newVenue, r.paced(cycle/4), func(dice *rand.Rand) {
		if r.known().latest().venueLimits[newVenue] != 0 {
			parties := some(dice, slices.Concat(trusting, wards), 2)
			r.sendBundle(newVenue, r.venueTrade(newVenue, parties[0], parties[1], pick(dice, []string{securities[0], wardBond}), 1, 1))
		}
	})
}

// meetLimits makes sure that a trade is refused for want of a mandate, that one is over each limit, and that one is not.
func (r *run) meetLimits(member string) {
	sale := func(quantity, price uint64) *pb.Obligation {
		return r.venueTrade(oldVenue, trusting[0], member, securities[0], quantity, price)
	}
	r.sendBundle(oldVenue, sale(1, 1))
	r.give(r.nextMandate(member, oldVenue, 1<<30, r.net.faceValue(securities[0])<<20))
	r.sendBundle(oldVenue, sale(1, 1<<30+1), sale(1<<20+1, 1), sale(1, 1))
	r.give(r.nextMandate(member, oldVenue, 0, 0))
	r.sendBundle(oldVenue, sale(1, 1))
	r.give(r.nextMandate(member, oldVenue, 5000, noLimit))
}

// changeMandate sets limits that about half of the trades pass. Trades are round sums, so that many meet a limit exactly.
func (r *run) changeMandate(dice *rand.Rand, member string) {
	draw := func() *pb.Mandate {
		cashLimit, faceLimit := 1000*(1+dice.Uint64N(20)), 10*(1+dice.Uint64N(10))*r.net.faceValue(securities[0])
		limits := pick(dice, [][2]uint64{{cashLimit, faceLimit}, {cashLimit, faceLimit}, {cashLimit, noLimit}, {noLimit, faceLimit}, {0, 0}})
		return r.nextMandate(member, oldVenue, limits[0], limits[1])
	}
	switch bad := draw(); dice.IntN(4) {
	case 0:
		r.give(draw(), draw())
	case 1: // The venue, or another member, signs it.
		bad.Signature = r.sign(pick(dice, []string{oldVenue, aloof}), council, r.net.mandateDigest(bad))
		r.offer(bad)
	case 2:
		pick(dice, []func(){
			func() { bad.Number = 0 },
			func() { bad.Number += 1 << 20 },
			func() { bad.Venue = "nowhere" },
			func() { bad.CashLimit = maxAmount + 1 },
			func() {
				bad.Revoke = true
				bad.FaceLimit = 1
			},
		})()
		r.offer(r.signMandate(bad))
	}
	r.give(draw())
}

func (r *run) tradeAtVenue(dice *rand.Rand, twist int) {
	var rows []*pb.Obligation
	for range 1 + dice.IntN(7) {
		parties := some(dice, slices.Concat(limited, trusting), 2)
		o := r.venueTrade(oldVenue, parties[0], parties[1], skewed(dice, securities), 10*(1+dice.Uint64N(3)), 1000*(1+dice.Uint64N(3)))
		o.Shape = pick(dice, []uint32{0, 0, 0, 0, 0, 3})
		rows = append(rows, o)
	}
	first := rows[0]
	twin := func(alter func(*pb.Obligation)) *pb.Obligation {
		o := proto.CloneOf(first)
		alter(o)
		return o
	}
	request := r.bundle(oldVenue, rows...)
	switch twist {
	case 0: // Some of a bundle races the whole.
		kept := make([]bool, len(rows))
		for range 1 + len(rows)/2 {
			kept[dice.IntN(len(rows))] = true
		}
		race(func() { r.send(only(request, kept)) }, func() { r.send(proto.CloneOf(request)) })
	case 1: // Bad trades hurt no others.
		r.sendBundle(oldVenue, some(dice, append(rows,
			twin(func(o *pb.Obligation) { o.Buyer = aloof }), twin(func(o *pb.Obligation) { o.Buyer = "nobody" }),
			twin(func(o *pb.Obligation) { o.Quantity = 0 }), twin(func(o *pb.Obligation) { o.Venue = newVenue })), len(rows)+4)...)
	case 2: // Nobody but the venue signs, and nobody changes what it has signed.
		altered, forged, unsigned := proto.CloneOf(request), proto.CloneOf(request), proto.CloneOf(request)
		altered.Obligations[0].Cash++
		digest, _ := r.net.bundleDigest(forged.Bundle, rows)
		forged.Bundle.Signature = ed25519.Sign(r.secret(r.net.latest(), first.Buyer, council), digest[:])
		unsigned.Bundle.Signature = nil
		for _, bad := range []*pb.SubmitRequest{altered, forged, unsigned} {
			r.send(bad)
		}
		r.submit(first.Buyer, r.signObligation(twin(func(*pb.Obligation) {})))
	case 3: // The parties' own trade with that id is another trade, and the venue's other terms are a conflict.
		own := r.signObligation(twin(func(o *pb.Obligation) {
			o.Venue = ""
			o.Cash++
		}))
		race(func() { r.submit(own.Buyer, own) }, func() { r.send(request) }, func() { r.sendBundle(oldVenue, twin(func(o *pb.Obligation) { o.Cash += 1000 })) })
		r.insist(r.ctx, groups[council], 1, 1, &pb.GetStatusRequest{Pass: request.Pass, Identities: []*pb.Identity{identityOf(own).message(), identityOf(first).message()}})
	case 4: // The parties can cancel, and the venue cannot.
		answers := r.send(request).GetAnswers()
		if len(answers) > 0 && answers[0].Refusal == nil {
			sleep(r.ctx, upTo(dice, 2*cycle))
			r.submit(first.Buyer, twin(func(o *pb.Obligation) { o.Cancel = true }), r.cancellation(first))
		}
	default: // The same trades in another bundle are a retry.
		r.send(request)
		r.sendBundle(oldVenue, some(dice, rows, len(rows))...)
	}
}

// governVenue takes newVenue through every kind of motion. Carrying is first made long, so that each suspension finds a trade.
func (r *run) governVenue(dice *rand.Rand) {
	ward, carry := pick(dice, wards), r.known().latest().carry
	trade := func(buyer string, price uint64) *pb.Obligation {
		return r.venueTrade(newVenue, buyer, trusting[1], securities[0], 1, price)
	}
	changes := []change{{kind: setCarry, number: 1000}}
	if r.known().latest().venueLimits[newVenue] == 0 {
		r.sendBundle(newVenue, trade(trusting[0], 1))
		changes = append(changes, change{kind: admitVenue, name: newVenue, key: r.newKey(newVenue), number: 40})
	}
	r.enact(r.ctx, dice, changes...)
	for _, member := range slices.Concat(trusting, []string{ward}) {
		r.give(r.nextMandate(member, newVenue, noLimit, noLimit))
	}
	burst := []*pb.Obligation{trade(trusting[0], 1<<50)}
	for range 44 {
		burst = append(burst, trade(trusting[0], 1))
	}
	stolen, unsent := r.bundle(newVenue, burst...), r.bundle(newVenue, trade(trusting[0], 1))
	r.send(stolen)

	// One motion ends a theft, and keeps the venue open.
	r.enact(r.ctx, dice, change{kind: suspendVenue, name: newVenue}, change{kind: replaceVenueKey, name: newVenue, key: r.newKey(r.newID("key"))},
		change{kind: reinstateVenue, name: newVenue}, change{kind: setVenueLimit, name: newVenue, number: 20 + dice.Uint64N(20)})
	r.send(unsent)
	r.send(proto.CloneOf(stolen))
	stuck, refused := trade(trusting[0], 1<<50), trade(trusting[0], 1)
	r.sendBundle(newVenue, stuck, unsent.Obligations[0], trade(ward, 1))

	r.enact(r.ctx, dice, change{kind: suspendVenue, name: newVenue}, change{kind: setCarry, number: carry})
	r.sendBundle(newVenue, stuck, refused)
	r.enact(r.ctx, dice, change{kind: reinstateVenue, name: newVenue}, change{kind: replaceKey, name: ward, key: r.newKey(r.newID("key"))})
	orphan := trade(ward, 1)
	r.sendBundle(newVenue, refused, orphan)
	r.give(r.nextMandate(ward, newVenue, noLimit, noLimit))
	r.sendBundle(newVenue, orphan)
}

// readAsVenue makes one of the calls that concern venues, or that read by exception, or that ask for amendments' paths.
func (r *run) readAsVenue(ctx context.Context, dice *rand.Rand, node int) {
	n, venue := r.known(), r.authToken(oldVenue, council)
	open := n.open(now())
	switch dice.IntN(6) {
	case 0, 1:
		r.call(ctx, node, &pb.GetMandatesRequest{Pass: r.authToken(pick(dice, slices.Concat(limited, wards, []string{oldVenue, aloof})), council)})
	case 2:
		request := &pb.GetStatusRequest{Pass: venue}
		for range 24 {
			if id, ok := r.someIdentity(dice); ok {
				request.Identities = append(request.Identities, id.message())
			}
		}
		if len(request.Identities) > 0 {
			r.call(ctx, node, request)
		}
	case 3, 4:
		first := r.exceptions(pick(dice, []string{oldVenue, operatorName(0), rich[1], thin[0]}), dice.Uint32N(n.Shards), open-dice.Uint64N(min(open, 8)))
		if page, _ := r.call(ctx, node, first).(*pb.GetOutcomesResponse); page.GetNext().GetFirstCycle() != 0 {
			rest := proto.CloneOf(first)
			rest.From = page.Next
			r.call(ctx, node, rest)
		}
	default:
		accumulated := pick(dice, n.rosters).amendments.size
		r.call(ctx, node, &pb.GetAmendmentsRequest{After: uint32(max(0, min(int(accumulated), n.latest().number)-dice.IntN(8))), Accumulated: uint32(accumulated)})
		r.call(ctx, node, &pb.GetOutcomesRequest{Pass: venue, From: &pb.Cursor{Cycle: 1}, ToCycle: 1})
		replica := pick(dice, groups[reserve])
		r.call(ctx, replica, &pb.GetPositionsRequest{Pass: r.authToken(oldVenue, reserve)})
	}
}

// readOverruns asks an authority which of a member's new trades are in doubt, as a funding read does.
func (r *run) readOverruns(ctx context.Context, dice *rand.Rand, node int) {
	request := &pb.GetOverrunsRequest{Pass: r.authToken(pick(dice, slices.Concat(limited, trusting[:1])), council)}
	for shard := range r.net.Shards {
		last, ok := r.call(ctx, node, &pb.GetLastBatchRequest{Pass: request.Pass, Shard: shard}).(*pb.GetLastBatchResponse)
		if !ok {
			return
		}
		request.ToBatches = append(request.ToBatches, last.Batch)
	}
	r.call(ctx, node, request)
}

func (r *run) exceptions(reader string, shard uint32, cycle uint64) *pb.GetOutcomesRequest {
	return &pb.GetOutcomesRequest{Pass: r.authToken(reader, council), Shard: shard, From: &pb.Cursor{Cycle: cycle}, ToCycle: cycle, ExceptionsOnly: true}
}

// lastOfVenues lists what every authority is asked in the end. Mandates that have been replaced must stay dead.
func (r *run) lastOfVenues(last uint64) []proto.Message {
	n := r.known()
	requests := []proto.Message{&pb.GetAmendmentsRequest{Accumulated: uint32(n.rosters[n.epoch()].amendments.size)}}
	for id, given := range r.mandates {
		requests = append(requests, &pb.SubmitMandatesRequest{Pass: r.carrier(id.member), Mandates: given[max(0, len(given)-4):]})
	}
	own := &pb.GetStatusRequest{Pass: r.authToken(oldVenue, council)}
	for _, id := range r.acknowledged {
		if id.venue == oldVenue && len(own.Identities) < 1024 {
			own.Identities = append(own.Identities, id.message())
		}
	}
	requests = append(requests, own)
	for _, reader := range slices.Concat(limited, wards, []string{oldVenue, newVenue, aloof}) {
		if reader != newVenue || n.latest().venueLimits[newVenue] != 0 { // A simulated run may never admit it.
			requests = append(requests, &pb.GetMandatesRequest{Pass: r.authToken(reader, council)})
		}
	}
	for cycle := uint64(1); cycle <= last; cycle += 1 + last/20 {
		for _, reader := range []string{oldVenue, operatorName(0), thin[0]} {
			requests = append(requests, r.exceptions(reader, uint32(cycle)%n.Shards, cycle))
		}
	}
	return requests
}
