package main

// This file is the scene of dusk: the last cycles of a day, with more dated trades due than a cycle tries, and one outage.
// Its cycles are long enough for an outage to fall inside one. Each clerk does what would have had its trade settled without that.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

const (
	dusk      = "dusk"
	duskCycle = 6 * time.Second
	// lastOfDay is the last cycle before midnight.
	lastOfDay = 7
	duskBook  = 28
	// duskLimit is the granter's cash limit, and the price of each of its trades.
	duskLimit = 1000
	// firstDuskSeed and every eighth after it play this scene. The low seeds find old bugs.
	firstDuskSeed = 1e6 + 1
)

func atDusk(seed uint64) bool { return seed >= firstDuskSeed && (seed-firstDuskSeed)%8 == 0 }

func duskGenesis(seed uint64) protocol.Genesis {
	g := clerksGenesis()
	g.CycleMS, g.DeadlineMS, g.Shards = duskCycle.Milliseconds(), duskCycle.Milliseconds()/2, 1
	switch duskKind(seed) {
	case duskOfQueues:
		g.Version = 3
	case duskOfNight:
		g.CycleMS = nightCycle.Milliseconds()
	}
	g.BookTotal = duskBook
	g.Weights = map[string]int64{trader: 4, matcher: 2}
	// With few members, no portion rounds down to nothing. One that is no clerk carries the rows.
	g.Members = slices.DeleteFunc(g.Members, func(m protocol.MemberInfo) bool { return m.Name != rich[1] && !slices.Contains(clerks, m.Name) })
	return g
}

// An evening is a run of the scene, with the outage that has been drawn for it.
type evening struct {
	*run
	outage spell
	// struck is the cycle in which the outage begins.
	struck uint64
	// councilAway says that it takes the quorum from the council.
	councilAway bool
	// revived is closed when every node is back.
	revived chan struct{}
}

func (r *run) playDusk(outer context.Context) error {
	ctx, abandon := context.WithCancel(outer)
	r.ctx = ctx
	var readers sync.WaitGroup
	defer func() {
		abandon()
		readers.Wait()
		r.close()
		r.sdk.Close()
	}()
	r.watchNodes(ctx, &readers)
	dice := r.dice(dusk)
	v := &evening{run: r, struck: lastOfDay - pick(dice, []uint64{0, 0, 0, 1, 1, 2}), revived: make(chan struct{})}
	v.outage.from = r.net.cutoff(v.struck-1) + upTo(dice, duskCycle).Microseconds()
	v.outage.to = v.outage.from + 1.2*second + upTo(dice, pick(dice, []time.Duration{time.Second, duskCycle, 3 * duskCycle})).Microseconds()
	actors := []func(){v.crowd, v.fundLastTry, v.fundLastDay, v.release, func() { v.useAllowance(lastOfDay) }}
	var night time.Duration
	switch duskKind(r.seed) {
	case duskOfQueues:
		actors[len(actors)-1] = v.tradeAtTheLimit
	case duskOfNight:
		night = nightCycles * nightCycle
		v.outage.to = v.outage.from + night.Microseconds()
		actors = []func(){func() { v.useAllowance(v.net.open(v.outage.to) + 2) }}
	}
	var failed error
	err := r.awaitBeyond(night, "the evening's business", func(ctx context.Context) {
		defer context.AfterFunc(ctx, abandon)()
		race(func() { r.deposit(ctx, bank, securities[0], 1e15) }, func() { r.deposit(ctx, granter, cash, 1e15) }, func() { r.deposit(ctx, canceller, cash, 1e15) },
			func() { r.give(r.nextMandate(bank, oldVenue, noLimit, noLimit)) }, func() { r.give(r.nextMandate(granter, oldVenue, duskLimit, noLimit)) })
		race(append(actors, func() { failed = v.strike() })...)
	})
	last := r.known().open(now())
	if err == nil && failed == nil {
		err = r.await("every cycle", func(ctx context.Context) {
			r.settled(ctx, last)
			for number := range last {
				r.insist(ctx, groups[council], 1, 1, &pb.GetCycleRequest{Pass: r.carrier(bank), Cycle: number + 1})
			}
		})
	}
	if err == nil && failed == nil {
		err = r.closeBooks(last)
	}
	return errors.Join(ignoreStall(err), ignoreStall(failed), outer.Err())
}

func (v *evening) at(moment int64) { sleep(v.ctx, until(moment)) }

// inTimeFor draws a moment of a cycle that leaves a second before its cut-off.
func (v *evening) inTimeFor(dice *rand.Rand, number uint64) int64 {
	return v.net.cutoff(number) - second - upTo(dice, duskCycle-2*time.Second).Microseconds()
}

// strike takes the quorum from one group, or from all.
func (v *evening) strike() error {
	e := &episode{run: v.run, dice: v.dice("outage")}
	group := pick(e.dice, [][]int{groups[council], groups[council], groups[titleNet], groups[reserve], groups[reserve]})
	tolerated := (len(group) - 1) / 3
	nodes := some(e.dice, group, tolerated+1+e.dice.IntN(len(group)-tolerated))
	faults := []fault{
		{"a quorum killed", func(e *episode) { e.kill(nodes) }},
		{"a quorum paused", func(e *episode) { e.pause(nodes) }},
		{"a quorum cut off", func(e *episode) { e.partition(nodes) }},
		{"everything killed or paused", func(e *episode) { pick(e.dice, []func([]int){e.kill, e.pause})(everyNode) }},
	}
	if len(e.divided()) == len(groups[council]) {
		faults = append(faults, slices.Repeat([]fault{{"every worker killed", (*episode).killWorkers}}, 2)...)
	}
	f := pick(e.dice, faults)
	v.councilAway = strings.HasPrefix(f.name, "everything") || strings.HasPrefix(f.name, "a quorum") && group[0] == groups[council][0]
	v.at(v.outage.from)
	fmt.Fprintf(v.log, "%s, of %v, from %s before the day's last cut-off, for %s\n", f.name, ids(nodes), until(v.net.cutoff(lastOfDay)), until(v.outage.to))
	v.record.add(entry{Kind: noteEpisode, Text: f.name})
	f.inflict(e)
	v.at(v.outage.to)
	e.undo()
	close(v.revived)
	return e.err
}

// row returns a deal as its parties or its venue would send it.
func (v *evening) row(d deal) *pb.Obligation {
	o := d.unsigned()
	if d.Venue != "" {
		return o
	}
	o.MayHold = d.Buyer == canceller
	return v.signObligation(o)
}

// bargain returns a purchase of today. It is undated unless it is given days, of which the first is today.
func (v *evening) bargain(member string, days int) deal {
	d := v.purchase(member, 1, duskLimit)
	if d.Date = v.day(0); days > 0 {
		d.LastDay = v.day(days - 1)
	}
	return d
}

func (v *evening) statusAt(nodes []int, d deal) *pb.Status {
	request := &pb.GetStatusRequest{Pass: v.authToken(bank, council), Identities: []*pb.Identity{identityOf(v.row(d)).message()}}
	if response, _ := v.insist(v.ctx, nodes, 1, 1, request).(*pb.GetStatusResponse); len(response.GetStatuses()) == 1 {
		return response.Statuses[0]
	}
	return new(pb.Status)
}

func (v *evening) awaitEnd(deals ...deal) {
	for _, d := range deals {
		for !isFinal(v.statusAt(groups[council], d)) && sleep(v.ctx, cycle) {
		}
	}
}

// crowd has two members buy more than a cycle tries. One never pays, and has more on its last day than there are turns.
func (v *evening) crowd() {
	dice := v.dice("crowd")
	var deals []deal
	for i := range duskBook + 2 {
		deals = append(deals, v.bargain(matcher, 1), v.bargain(trader, 1+i%2))
		if i%2 == 0 {
			deals = append(deals, v.bargain(matcher, 2))
		}
	}
	var rows, left []*pb.Obligation
	for _, d := range some(dice, deals, len(deals)) {
		rows = append(rows, v.row(d))
		if d.Buyer == trader && d.LastDay == d.Date {
			v.believe(triedToTheEnd, "what is funded by its last cycle settles, with or without a turn", d, settles)
		} else {
			v.believe(triedToTheEnd, "an excess ends once", d, endsOnce)
			left = append(left, v.cancellation(v.row(d)))
		}
	}
	v.submit(bank, rows...)
	v.at(v.inTimeFor(dice, 2+dice.Uint64N(lastOfDay-1)))
	v.deposit(v.ctx, trader, cash, 1e15)
	<-v.revived
	v.settled(v.ctx, lastOfDay+1)
	v.submit(bank, left...)
}

// fundLastTry deposits as much later as the service has been away.
func (v *evening) fundLastTry() {
	dice, d := v.dice(payer), v.bargain(payer, 0)
	first := v.struck - dice.Uint64N(2)
	v.believe(excludedFairly, "a trade settles that is funded within the service time of its tries", d, settles)
	v.at(v.net.cutoff(first-1) + second/2)
	v.submit(payer, v.row(d))
	saved, funded := now(), v.inTimeFor(dice, first+v.net.Carry)
	if v.outage.from < funded {
		funded += v.outage.overlap(saved, v.outage.to)
	}
	v.at(funded)
	v.deposit(v.ctx, payer, cash, d.Cash)
	v.awaitEnd(d)
}

func (v *evening) fundLastDay() {
	d := v.bargain(funder, 1)
	v.believe(triedToTheEnd, "a deposit that an outage has held up still counts for a last day", d, settles)
	v.submit(funder, v.row(d))
	v.at(v.inTimeFor(v.dice(funder), lastOfDay))
	v.deposit(v.ctx, funder, cash, d.Cash)
	v.awaitEnd(d)
}

// release ends a hold in a trade's last cycle.
func (v *evening) release() {
	dice := v.dice(canceller)
	d, first := v.bargain(canceller, dice.IntN(2)), v.struck-1
	last := first + v.net.Carry
	if d.LastDay != 0 {
		last = lastOfDay
	}
	v.believe(cutoffCounts, "a release that an outage has held up still counts for a last try or a last day", d, settles)
	v.at(v.net.cutoff(first-1) + second/2)
	v.submit(canceller, v.row(d))
	v.submit(canceller, v.modification(v.row(d), buyer, 0, true))
	v.at(v.inTimeFor(dice, last))
	v.submit(canceller, v.modification(v.row(d), buyer, 1, false))
	v.awaitEnd(d)
}

// tradeAtTheLimit has the venue fill a mandate in every cycle of the day. Or it sends several cycles' worth in the outage, and the mandate may then end.
func (v *evening) tradeAtTheLimit() {
	dice := v.dice(granter)
	days, burst := dice.IntN(2), dice.IntN(2) == 0
	var deals []deal
	var sends []func()
	for number := uint64(lastOfDay - 3); number <= lastOfDay; number++ {
		d, moment := v.bargain(granter, days), v.inTimeFor(dice, number)
		if d.Venue = oldVenue; burst {
			d.LastDay, moment = 0, v.outage.from+second
		}
		deals = append(deals, d)
		sends = append(sends, func() {
			v.at(moment)
			v.sendBundle(oldVenue, v.row(d))
		})
	}
	race(sends...)
	<-v.revived
	ended := burst && dice.IntN(3) > 0
	if ended {
		v.settled(v.ctx, v.known().open(now()))
		if dice.IntN(2) == 0 {
			v.enact(v.ctx, dice, change{kind: replaceKey, name: granter, key: v.newKey(v.newID("key"))})
		} else {
			v.at(v.net.cutoff(v.net.open(now())) + upTo(dice, 100*time.Millisecond).Microseconds()) // It races the attempt.
			v.give(v.nextMandate(granter, oldVenue, 0, 0))
		}
	}
	for _, d := range deals {
		if ended {
			v.believe(judgedOnce, "the end of a mandate rejects what is then called queued", d, v.fateAfterMandate(d))
		} else {
			v.believe(limitsHold, "no outage puts a venue's trade over its mandate", d, settles)
		}
	}
	v.awaitEnd(deals...)
}

// fateAfterMandate asks every authority, since some may lag behind the end of the mandate.
func (v *evening) fateAfterMandate(d deal) string {
	for _, node := range groups[council] {
		if !isQueued(v.statusAt([]int{node}, d)) {
			return endsOnce
		}
	}
	return "OVER_MANDATE"
}
