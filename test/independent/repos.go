package main

// This file has the load of repos and loans, and their form by spec/repos.md.

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

func hasClose(o *pb.Obligation) bool {
	return o.CloseMs != 0 || o.CloseLastDay != 0 || o.CloseCash != 0
}

// hasLaterTerms reports whether a row has any that version 3 lacks.
func hasLaterTerms(o *pb.Obligation) bool { return o.Kind != "" || hasClose(o) }

func closeDay(o *pb.Obligation) uint32 { return dateOf(time.UnixMilli(int64(o.CloseMs))) }

// partsOf returns how many parts a trade is saved in, or 0 if it is whole.
func partsOf(o *pb.Obligation) uint32 {
	if hasClose(o) {
		return 2
	}
	return o.Shape
}

// legsOf returns a repo's open and close, as feeds have them.
func legsOf(o *pb.Obligation) []*pb.Obligation {
	opening := &pb.Obligation{
		TradeDate: o.TradeDate, Buyer: o.Buyer, Seller: o.Seller, TradeId: o.TradeId, Isin: o.Isin, Quantity: o.Quantity, Cash: o.Cash,
		SettlementDate: o.SettlementDate, LastDay: o.LastDay, AcceptByMs: o.AcceptByMs, MayHold: o.MayHold, Kind: o.Kind,
		CloseMs: o.CloseMs, CloseLastDay: o.CloseLastDay, CloseCash: o.CloseCash,
	}
	closing := proto.CloneOf(opening)
	closing.Buyer, closing.Seller, closing.Cash, closing.MayHold = o.Seller, o.Buyer, o.CloseCash, false
	closing.SettlementDate, closing.LastDay = closeDay(o), cmp.Or(o.CloseLastDay, daysAfter(closeDay(o), 30))
	return []*pb.Obligation{opening, closing}
}

func checkClose(o *pb.Obligation) string {
	if !hasClose(o) {
		return ""
	}
	opens := cmp.Or(o.SettlementDate, o.TradeDate)
	day, last := closeDay(o), o.CloseLastDay
	return cmp.Or(
		unless(o.CloseMs <= 1<<46 && int64(o.CloseMs) > timeOf(opens).UnixMilli() && day <= daysAfter(opens, 370), "BAD_CLOSE_TIME"),
		unless(last == 0 || dateOf(timeOf(last)) == last && day < last && last <= daysAfter(day, 30), "BAD_CLOSE_LAST_DAY"),
		unless((o.CloseCash == 0) == (o.Kind == freeKind) && o.CloseCash <= maxAmount, "BAD_CLOSE_CASH"))
}

// repoTwists counts the ways in which lend can go.
const repoTwists = 6

// lender is party to every repo. Only it and others as rich owe anything in a close, since a failing close outlasts any run.
var lender = rich[3]

func (r *run) startRepos(ctx context.Context) {
	for twist := range repoTwists {
		dice := r.dice(fmt.Sprint("repos", twist))
		r.writers.Go(func() {
			repos := []*pb.Identity{r.lend(dice, twist)}
			for sleep(ctx, upTo(dice, r.paced(cycle))) {
				repos = append(repos, r.lend(dice, twist))
			}
			r.awaitCloses(dice, repos)
		})
	}
}

// awaitCloses returns once some authority has an outcome for each of the repos that is saved.
func (r *run) awaitCloses(dice *rand.Rand, repos []*pb.Identity) {
	for len(repos) > 0 && sleep(r.ctx, cycle/2) {
		some := repos[:min(len(repos), 256)]
		response, _ := r.call(r.ctx, pick(dice, groups[council]), &pb.GetStatusRequest{Pass: r.authToken(lender, council), Identities: some}).(*pb.GetStatusResponse)
		for i, s := range response.GetStatuses() {
			if r.somePart(identityIn(some[i])) == 0 || len(s.Parts) == 2 && isFinal(s.Parts[1].Status) {
				some[i] = nil
			}
		}
		repos = slices.DeleteFunc(repos, func(id *pb.Identity) bool { return id == nil })
	}
}

// awaitLateRepos waits for the closes of repos that were refused, as before a switch, and that a repeat has now saved.
func (r *run) awaitLateRepos(request, response proto.Message) {
	sent, _ := request.(*pb.SubmitRequest)
	answered, _ := response.(*pb.SubmitResponse)
	var repos []*pb.Identity
	r.mu.Lock()
	for i, answer := range answered.GetAnswers() {
		if o := sent.Obligations[i]; hasClose(o) && !oneSided(o) && answer.Cycle != 0 && r.shapes[identityOf(o)] == 0 {
			r.shapes[identityOf(o)] = partsOf(o)
			repos = append(repos, identityOf(o).message())
		}
	}
	r.mu.Unlock()
	r.awaitCloses(r.dice("late repos"), repos)
}

// lend plays a repo or a loan whose close is a few cycles off, and returns its identity.
func (r *run) lend(dice *rand.Rand, twist int) *pb.Identity {
	parties, kind := some(dice, []string{lender, rich[1]}, 2), pick(dice, []string{"", "", freeKind, paymentKind})
	sale := r.obligation(parties[0], parties[1], skewed(dice, securities), 8+dice.Uint64N(60), 500+dice.Uint64N(5000))
	switch ward := pick(dice, wards); {
	case twist == 4 && dice.IntN(2) == 0: // The ward is suspended now and then, and its bond delisted.
		sale, kind = r.obligation(lender, ward, wardBond, 1, 1), freeKind
		r.place(r.ctx, titleNet, r.transaction(pb.Order_KIND_MINT, "", ward, wardBond, 1))
	case twist == 4:
		sale, kind = r.obligation(ward, lender, wardBond, 1, 1), paymentKind
		r.place(r.ctx, reserve, r.transaction(pb.Order_KIND_MINT, "", ward, cash, 1))
	case twist == 5: // A thin firm lends what it may lack.
		sale, kind = r.obligation(pick(dice, thin[:2]), lender, sale.Isin, 1, 2000+dice.Uint64N(30_000)), paymentKind
	}
	if kind != "" {
		sale = r.oneWay(sale, kind)
	}
	n := r.known()
	o := r.timed(sale, func(o *pb.Obligation) {
		o.CloseMs = uint64(n.cutoff(n.open(now())+dice.Uint64N(7))/1000) + dice.Uint64N(2)
		o.CloseCash, o.MayHold = o.Cash+o.Cash/100, twist == 2
		o.SettlementDate = pick(dice, []uint32{0, 0, o.TradeDate})
	})
	send := func(rows ...*pb.Obligation) func() { return func() { r.submit(lender, rows...) } }
	if r.latestVersion() < 4 {
		send(o)()
		return identityOf(o).message()
	}
	switch twist {
	case 0: // Nobody can take the close off a signed repo, or change it, and a sale conflicts with it.
		stripped, dearer := proto.CloneOf(o), proto.CloneOf(o)
		stripped.CloseMs, stripped.CloseCash = 0, 0
		dearer.CloseMs++
		race(send(o), send(stripped, dearer, r.timed(o, pick(dice, []func(*pb.Obligation){
			func(o *pb.Obligation) { o.CloseMs += 371 * uint64(day.Milliseconds()) },
			func(o *pb.Obligation) { o.CloseLastDay = closeDay(o) },
			func(o *pb.Obligation) { o.CloseCash = 1 << 63 },
			func(o *pb.Obligation) { o.Shape = 2 },
		}))))
		send(r.signObligation(proto.CloneOf(stripped)), r.signObligation(proto.CloneOf(dearer)), o)()
	case 1: // The cancellation may come before the open, or after it has settled.
		race(send(o), func() {
			sleep(r.ctx, upTo(dice, 2*cycle))
			send(r.cancellation(o))()
		})
	case 2: // So may the hold, and its release may come after the term.
		holder := pick(dice, []pb.Party{buyer, seller})
		hold := r.modification(o, holder, 0, true)
		send(o)()
		if r.somePart(identityOf(o)) == 0 {
			break // It came too late.
		}
		sleep(r.ctx, upTo(dice, cycle))
		send(hold)()
		if sleep(r.ctx, upTo(dice, 3*cycle)) && dice.IntN(3) > 0 {
			send(r.modification(o, holder, 1, false))()
		}
	case 3:
		bid, ask := r.side(o, buyer), r.side(o, seller)
		race(send(bid), send(ask))
		send(bid, ask)()
	default:
		send(o)()
	}
	return identityOf(o).message()
}
