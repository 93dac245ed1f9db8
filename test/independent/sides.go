package main

// This file is the one-sided rows of spec/matching.md, and the load of firms that each send their own side of a trade.

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const (
	buyer        = pb.Party_PARTY_BUYER
	seller       = pb.Party_PARTY_SELLER
	maxTolerance = 2500
	sealSize     = 16
)

var pairIDForm = regexp.MustCompile(`^match-[0-9a-f]{64}$`)

func oneSided(o *pb.Obligation) bool { return o.Sender != 0 }
func isSide(o *pb.Obligation) bool   { return oneSided(o) && !o.Cancel && !o.Withdraw && !o.Modify }

func senderOf(o *pb.Obligation) (name string, signature []byte) {
	if o.Sender == buyer {
		return o.Buyer, o.BuyerSignature
	}
	return o.Seller, o.SellerSignature
}

func sideTerms(o *pb.Obligation) enc {
	stray := !o.Modify && (o.Replaces != 0 || o.Hold || o.Urgent)
	e := enc{5, byte(o.Sender)}.text(o.Reference).uint(o.Tolerance).byte(flag01(o.Withdraw) + 2*flag01(o.Modify) + 4*flag01(stray) + 8*flag01(o.FirstCycle != 0) + 16*int(o.Proviso))
	if o.Modify || stray {
		e = e.uint(o.Replaces).byte(flag01(o.Hold)).byte(flag01(o.Urgent))
	}
	if o.FirstCycle != 0 {
		e = e.uint(o.FirstCycle)
	}
	return e.raw(obligationTerms(o))
}

func (n *network) sideDigest(o *pb.Obligation) hash {
	switch {
	case o.Cancel:
		return n.digest("cancellation-request", sideTerms(o))
	case o.Proviso != 0:
		return n.digest("proviso", sideTerms(o))
	case o.Modify:
		return n.digest("modification", sideTerms(o))
	case o.Withdraw:
		return n.digest("withdrawal", sideTerms(o))
	case isMarked(o):
		return n.digest("marked-side", sideTerms(o))
	}
	return n.digest("side", sideTerms(o))
}

func signedSide(o *pb.Obligation) enc {
	_, signature := senderOf(o)
	if o.Cancel {
		return enc{1}.raw(sideTerms(o)).raw(signature)
	}
	return sideTerms(o).raw(signature)
}

// matchWith returns what a side's acknowledgement must say if it is matched with another.
func matchWith(o, other *pb.Obligation) *pb.Match {
	seal := signedSide(other).sum()
	m := &pb.Match{Cash: o.Cash, Reference: other.Reference, Seal: seal[:sealSize]}
	if other.Sender == seller {
		m.Cash = other.Cash
	}
	return m
}

func encodeMatch(m *pb.Match) enc {
	if m.GetCash() == 0 && m.GetReference() == "" {
		return enc{0}
	}
	seal := make([]byte, sealSize)
	copy(seal, m.Seal)
	return enc{}.uint(m.Cash).text(m.Reference).raw(seal)
}

// mismatch returns the terms that keep a side from other terms. Only a buyer's side has a tolerance.
func mismatch(a, b *pb.Obligation) uint32 {
	const cashDiffers = 4
	if a.Kind == b.Kind && max(a.Cash, b.Cash)-min(a.Cash, b.Cash) <= max(a.Tolerance, b.Tolerance) {
		return differences(a, b) &^ cashDiffers
	}
	return differences(a, b)
}

func matches(a, b *pb.Obligation) bool {
	return isSide(a) && isSide(b) && a.Sender != b.Sender && identityOf(a) == identityOf(b) && mismatch(a, b) == 0
}

// tradeOf returns the trade that a side has become, without signatures.
func tradeOf(side *pb.Obligation, m *pb.Match) *pb.Obligation {
	o := proto.CloneOf(side)
	o.Sender, o.Reference, o.Tolerance, o.BuyerSignature, o.SellerSignature = 0, "", 0, nil, nil
	o.Cash = m.GetCash()
	if o.TradeId == "" {
		references := enc{}.text(side.Reference).text(m.GetReference()).sum()
		if side.Sender == seller {
			references = enc{}.text(m.GetReference()).text(side.Reference).sum()
		}
		o.TradeId = "match-" + hex.EncodeToString(references[:])
	}
	return o
}

// checkOneSided returns the reason that a one-sided row has earned. It knows only the flaws of form that the load makes.
func (n *network) checkOneSided(ed *configVersion, o *pb.Obligation) string {
	named := proto.CloneOf(o)
	named.TradeId = cmp.Or(o.TradeId, "any")
	terms := ed.checkIdentity(identityOf(named).message())
	if isSide(o) || o.Proviso != 0 {
		terms = ed.checkTerms(named)
	}
	name, signature := senderOf(o)
	return cmp.Or(
		unless(o.Sender == buyer || o.Sender == seller, "BAD_SIDE"),
		unless(o.Cancel == (o.FirstCycle != 0), "BAD_SIDE"),
		unless(o.Modify || !o.Urgent, "BAD_MODIFICATION"),
		unless(o.Cancel, checkName(o.Reference)),
		unless(o.Tolerance == 0 || o.Sender == buyer && o.Tolerance <= maxTolerance, "BAD_TOLERANCE"),
		terms, n.checkKindInForce(ed, o), n.checkSigned(ed, name, council, n.sideDigest(o), signature))
}

// A sideID names a side.
type sideID struct {
	identity
	sender    pb.Party
	reference string
}

func sideIDOf(o *pb.Obligation) sideID {
	return sideID{identity: identityOf(o), sender: o.Sender, reference: o.Reference}
}

func (id sideID) question() *pb.SideId {
	return &pb.SideId{TradeDate: id.date, Buyer: id.buyer, Seller: id.seller, TradeId: id.trade, Sender: id.sender, Reference: id.reference}
}

func (r *run) signSide(o *pb.Obligation) *pb.Obligation {
	name, _ := senderOf(o)
	signature := r.sign(name, council, r.net.sideDigest(o))
	o.BuyerSignature, o.SellerSignature = nil, signature
	if o.Sender == buyer {
		o.BuyerSignature, o.SellerSignature = signature, nil
	}
	return o
}

// side returns one party's side of a trade, under a new reference.
func (r *run) side(o *pb.Obligation, sender pb.Party, alter ...func(*pb.Obligation)) *pb.Obligation {
	o = proto.CloneOf(o)
	o.Sender, o.Reference = sender, r.newID("S")
	for _, f := range alter {
		f(o)
	}
	return r.signSide(o)
}

func (r *run) withdrawal(side *pb.Obligation) *pb.Obligation {
	return r.signSide(&pb.Obligation{
		TradeDate: side.TradeDate, Buyer: side.Buyer, Seller: side.Seller, TradeId: side.TradeId,
		Sender: side.Sender, Reference: side.Reference, Withdraw: true,
	})
}

func (r *run) cancellationRequest(o *pb.Obligation, sender pb.Party, firstCycle uint64) *pb.Obligation {
	return r.signSide(&pb.Obligation{TradeDate: o.TradeDate, Buyer: o.Buyer, Seller: o.Seller, TradeId: o.TradeId, Sender: sender, Cancel: true, FirstCycle: firstCycle})
}

// sideTwists counts the ways in which tradeBySides can go.
const sideTwists = 7

func (r *run) startMatching(ctx context.Context) {
	for twist := range r.twists("sides", sideTwists) {
		dice := r.dice(fmt.Sprint("sides", twist))
		r.writers.Go(func() {
			r.tradeBySides(dice, twist)
			for sleep(ctx, upTo(dice, r.paced(cycle/2))) {
				r.tradeBySides(dice, twist)
			}
		})
	}
}

// tradeBySides plays one trade. In the end it sends every side again, so that each that was matched has its acknowledgement.
func (r *run) tradeBySides(dice *rand.Rand, twist int) {
	parties, quantity := some(dice, []string{rich[1], rich[2], thin[0]}, 2), 1+dice.Uint64N(50)
	o := r.obligation(parties[0], parties[1], skewed(dice, securities), quantity, 3000+quantity*100)
	if twist == 0 || twist < 4 && dice.IntN(2) == 0 {
		o.TradeId = ""
	}
	tolerance := pick(dice, []uint64{0, 10, maxTolerance})
	bid := r.side(o, buyer, func(o *pb.Obligation) {
		o.Tolerance = tolerance
		o.Cash += tolerance * dice.Uint64N(3)
		o.Cash -= tolerance
	})
	ask := r.side(o, seller)
	sides := []*pb.Obligation{bid, ask}
	send := func(rows ...*pb.Obligation) func() { return func() { r.submit(o.Buyer, rows...) } }
	switch twist {
	case 0: // Three sides wait in a known order. One takes the oldest, and then two race for the others.
		second, third, late, later := r.side(o, seller), r.side(o, seller), r.side(o, buyer), r.side(o, buyer)
		for _, side := range []*pb.Obligation{ask, second, third, bid} {
			send(side)()
		}
		race(send(late), send(later), send(late, bid))
		sides = append(sides, second, third, late, later)
	case 1: // A withdrawal races the opposite side.
		send(bid)()
		race(send(ask), send(r.withdrawal(bid)))
	case 2: // A withdrawal comes first, perhaps even before its side. Another side then takes its place.
		if dice.IntN(2) == 0 {
			send(bid)()
		}
		send(r.withdrawal(bid))()
		race(send(bid), send(ask))
		sides = append(sides, r.side(o, buyer))
		send(sides[2])()
	case 3: // Each party asks to cancel a trade that cannot settle, or only one does.
		huge := func(o *pb.Obligation) { o.Buyer, o.Seller, o.Cash = thin[0], rich[2], 1<<40 }
		sides = []*pb.Obligation{r.side(o, buyer, huge), r.side(o, seller, huge)}
		race(send(sides[0]), send(sides[1]))
		trade, first := tradeOf(sides[0], matchWith(sides[0], sides[1])), pick(dice, []pb.Party{buyer, seller})
		answers := r.send(&pb.SubmitRequest{Pass: r.carrier(o.Buyer), Obligations: sides[:1]}).GetAnswers()
		if len(answers) == 0 || answers[0].Cycle == 0 {
			break // Only a saved trade has a first cycle to name.
		}
		saved := answers[0].Cycle
		send(r.cancellationRequest(trade, first, saved), r.cancellationRequest(trade, first, saved), r.withdrawal(sides[0]))()
		if dice.IntN(3) != 0 {
			sleep(r.ctx, upTo(dice, cycle))
			send(r.cancellationRequest(trade, buyer+seller-first, saved))()
		}
	case 4: // Both sides race a row that both parties have signed, with those terms or others.
		race(send(bid), send(ask), send(pick(dice, []*pb.Obligation{o, r.rival(dice, o)})))
	case 5: // The sides differ, if only by a cent more than the tolerance, and neither can be changed.
		differing := r.side(o, seller, pick(dice, []func(*pb.Obligation){
			func(o *pb.Obligation) { o.Cash = bid.Cash + tolerance + 1 },
			func(o *pb.Obligation) { o.Quantity++ },
			func(o *pb.Obligation) { o.MayHold = true },
		}))
		race(send(bid), send(differing))
		send(r.side(o, seller, func(o *pb.Obligation) { o.Reference = differing.Reference }))()
		sides = []*pb.Obligation{bid, differing}
	default: // No party signs for the other, and a side's signature is good for nothing else.
		forged, countersigned, replayed := proto.CloneOf(ask), proto.CloneOf(o), r.withdrawal(bid)
		forged.SellerSignature = r.sign(o.Buyer, council, r.net.sideDigest(forged))
		countersigned.BuyerSignature = bid.BuyerSignature
		replayed.BuyerSignature = bid.BuyerSignature
		greedy := r.side(o, seller, func(o *pb.Obligation) { o.Tolerance = 1 })
		send(bid, forged, countersigned, replayed, greedy, r.side(o, buyer, func(o *pb.Obligation) { o.Reference = "" }))()
		sides = sides[:1]
	}
	send(sides...)()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, side := range sides {
		r.sides = append(r.sides, sideIDOf(side))
		if side.TradeId == "" {
			r.sidesWithoutID = append(r.sidesWithoutID, side)
		}
	}
}

func (r *run) noteMatch(side *pb.Obligation, m *pb.Match) {
	r.matchedSides.Store(sideIDOf(side), true)
	r.namedSides.Store(sideID{identity: identityOf(side), sender: buyer + seller - side.Sender, reference: m.GetReference()}, true)
}

// sendSidesAgain gets the acknowledgement of each side that was matched after its last answer, since the judge believes no
// other word on a side's fate. It sends no side that should still be unmatched: that would hide the loss of one.
func (r *run) sendSidesAgain(ctx context.Context) {
	for _, side := range r.sidesWithoutID {
		_, named := r.namedSides.Load(sideIDOf(side))
		_, matched := r.matchedSides.Load(sideIDOf(side))
		if named && !matched && ctx.Err() == nil {
			r.submit(side.Buyer, side)
		}
	}
}

// readSides asks one authority about a side, as either party or as a stranger.
func (r *run) readSides(ctx context.Context, dice *rand.Rand, node int) {
	r.mu.Lock()
	all := r.sides
	r.mu.Unlock()
	if len(all) > 0 {
		id := recent(dice, all)
		r.call(ctx, node, r.askSides(pick(dice, []string{id.buyer, id.seller, aloof}), []sideID{id}))
	}
}

// askSides asks about sides of one shard.
func (r *run) askSides(reader string, ids []sideID) *pb.GetSidesRequest {
	request := &pb.GetSidesRequest{Pass: r.authToken(reader, council), Shard: uint32(r.net.shard(ids[0].identity))}
	for _, id := range ids {
		request.Sides = append(request.Sides, id.question())
	}
	return request
}

// lastOfSides has each seller ask about every side of its trades, and a stranger about one.
func (r *run) lastOfSides() []proto.Message {
	if len(r.sides) == 0 {
		return nil
	}
	byFeed := map[feed][]sideID{}
	for _, id := range r.sides {
		f := feed{member: id.seller, shard: r.net.shard(id.identity)}
		byFeed[f] = append(byFeed[f], id)
	}
	requests := []proto.Message{r.askSides(aloof, r.sides[:1])}
	for f, ids := range byFeed {
		for page := range slices.Chunk(ids, 2048) {
			requests = append(requests, r.askSides(f.member, page))
		}
	}
	return requests
}
