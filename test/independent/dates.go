package main

// This file is the load of obligations with dates, and the clock by which a day can end during a run.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// clockShift is added to the host's time by the checker and by every node. Only a run of days changes it while it runs.
var clockShift atomic.Int64

func shift() time.Duration { return time.Duration(clockShift.Load()) }

func clock() time.Time { return time.Now().Add(shift()) }

// clockOffset is what a node of the market or the clerks adds to the host's time. Two wrong clocks are within the promises.
func clockOffset(node int) time.Duration {
	return shift() + map[int]time.Duration{2: 3 * cycle / 2, 5: -cycle / 2}[node]
}

// until returns how long it is to a time in Unix microseconds.
func until(at int64) time.Duration { return time.UnixMicro(at).Sub(clock()) }

// endDayIn shifts the clock so that a day ends after a while.
func endDayIn(d time.Duration) {
	clockShift.Store(int64(time.Until(time.Now().Truncate(day).Add(-d))))
}

// usesSDK reports whether the SDK and the command can take part. They sign auth tokens by the host's own clock.
func usesSDK() bool { return shift() == 0 }

func (r *run) day(offset int) uint32 { return dateOf(r.today.AddDate(0, 0, offset)) }

// timed returns an obligation with other terms of timing, signed again.
func (r *run) timed(o *pb.Obligation, alter func(*pb.Obligation)) *pb.Obligation {
	o = proto.CloneOf(o)
	alter(o)
	return r.signObligation(o)
}

func (r *run) forLater(o *pb.Obligation) *pb.Obligation {
	return r.timed(o, func(o *pb.Obligation) { o.SettlementDate = dateOf(clock().AddDate(0, 0, 2)) })
}

// dateTwists counts the ways in which tradeWithDates can go.
const dateTwists = 6

// startDating plays each twist at least once. Whatever may still be open when the load stops is then cancelled.
func (r *run) startDating(ctx context.Context) {
	for twist := range r.twists("dates", dateTwists) {
		dice := r.dice(fmt.Sprint("dates", twist))
		r.writers.Go(func() {
			open := r.tradeWithDates(dice, twist)
			for sleep(ctx, upTo(dice, r.paced(cycle))) {
				open = append(open, r.tradeWithDates(dice, twist)...)
				if len(open) > 24 {
					i := dice.IntN(len(open))
					r.submit(rich[1], r.cancellation(open[i]))
					open = slices.Delete(open, i, i+1)
				}
			}
			// Each is open for at least one cycle.
			r.settled(r.ctx, r.known().open(now()))
			for _, o := range open {
				r.spawn(func() { r.submit(rich[1], r.cancellation(o)) })
			}
		})
	}
}

// tradeWithDates sends an obligation with some timing, and returns it if it may stay open.
func (r *run) tradeWithDates(dice *rand.Rand, twist int) []*pb.Obligation {
	parties, quantity := some(dice, []string{rich[1], rich[2], thin[0], thin[1]}, 2), 8+dice.Uint64N(100)
	o := r.obligation(parties[0], parties[1], skewed(dice, securities), quantity, quantity*100)
	o.Shape = pick(dice, []uint32{0, 0, 0, 2})
	o.MayHold = dice.IntN(4) == 0
	var others []*pb.Obligation
	switch twist {
	case 0: // It waits, and other dates are a conflict.
		o.SettlementDate = r.day(pick(dice, []int{1, 1, 1, 2, 30}))
		others = append(others, r.timed(o, func(o *pb.Obligation) { o.SettlementDate = 0 }), r.timed(o, func(o *pb.Obligation) { o.LastDay = o.SettlementDate }))
	case 1: // It is due, and is tried for as long as it takes.
		o.SettlementDate, o.LastDay = pick(dice, []uint32{0, r.day(0)}), r.day(dice.IntN(2))
	case 2: // It fails for good, until the end of today if its settlement date is old enough.
		o.Buyer, o.Seller, o.Cash = thin[0], rich[2], 1<<40
		o.TradeDate = r.day(-dice.IntN(int(r.net.FailDays) + 1))
		o.SettlementDate = o.TradeDate
	case 3: // Its time for acceptance is near a cut-off.
		n := r.known()
		o.AcceptByMs = uint64(n.cutoff(n.open(now())+dice.Uint64N(3))/1000) - dice.Uint64N(2)
		others = append(others, r.timed(o, func(o *pb.Obligation) { o.TradeId, o.AcceptByMs = r.newID("T"), 1 }))
	case 4:
		others = append(others, r.timed(o, pick(dice, []func(*pb.Obligation){
			func(o *pb.Obligation) { o.SettlementDate = r.day(pick(dice, []int{-1, 31})) },
			func(o *pb.Obligation) { o.SettlementDate = 20270230 },
			func(o *pb.Obligation) { o.SettlementDate, o.LastDay = r.day(1), r.day(pick(dice, []int{0, 32})) },
			func(o *pb.Obligation) { o.AcceptByMs = 1<<46 + 1 },
			func(o *pb.Obligation) { o.TradeDate, o.LastDay = r.day(-1), r.day(-1) },
		})))
	default: // A venue's trade keeps its room in the mandates while it waits.
		if dice.IntN(4) != 0 {
			return nil
		}
		o = r.venueTrade(oldVenue, pick(dice, limited), trusting[0], securities[0], 10, 100)
		o.SettlementDate = r.day(1)
		r.sendBundle(oldVenue, o)
		return []*pb.Obligation{o}
	}
	r.submit(o.Buyer, r.signObligation(o))
	if twist == 3 {
		sleep(r.ctx, upTo(dice, 2*cycle))
	}
	r.submit(o.Buyer, append(others, o)...)
	if !isDated(o) {
		return nil
	}
	return []*pb.Obligation{o}
}
