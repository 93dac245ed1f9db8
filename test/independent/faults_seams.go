package main

// This file has the episodes that need several features at once: margins against a lock, and motions that are left over.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

var seamFaults = []fault{
	{"a storm of margins against a lock", (*episode).marginStorm},
	{"a leftover motion", (*episode).suspendTwice},
}

// marginStorm stops TitleNet while a cycle has some of a member's cash locked, and asks for thousands of margins that the lock blocks.
// They are tried again while others trade without a pause, so that blocks with nothing but batches fall between the tries.
func (e *episode) marginStorm() {
	// An ordinary deadline would end the lock before the margins had reached it.
	e.setDeadline(10 * time.Minute)
	defer e.setDeadline(2 * cycle)
	e.place(e.ctx, reserve, e.transaction(pb.Order_KIND_MINT, "", flooder, cash, 1e6))
	out := some(e.dice, groups[titleNet], 2)
	amount := e.lockCash(out).GetAvailable() + 1

	var calls []*pb.ReserveRequest
	waiting := 0
	for range 4 {
		request := &pb.ReserveRequest{Pass: e.authToken(flooder, council)}
		for range 800 {
			request.Requests = append(request.Requests, e.reservation(e.dice, flooder, cash, amount))
		}
		calls = append(calls, request)
		waiting += bytes.Count(e.exchange(e.ctx, pick(e.dice, groups[council]), request).Response, []byte(`"WAITING_FOR_LOCK"`))
	}
	if waiting > 256 {
		e.observe(neverOverdrawn, "seen: more margins that wait for one lock than an instruction repeats", true)
	}

	trading, stop := context.WithCancel(e.ctx)
	defer stop()
	for i := range 8 {
		e.every(trading, &e.writers, fmt.Sprint("storm", i), time.Millisecond, func(*rand.Rand) {
			e.submit(rich[i+1], e.obligation(rich[i+1], rich[0], securities[0], 1, 1))
		})
	}
	e.each("resume", out, e.cluster.Resume)
	e.err = errors.Join(e.err, e.await("an answer to every margin of a storm", func(ctx context.Context) {
		for _, request := range calls {
			e.endMargins(ctx, request)
		}
	}))
}

func (e *episode) setDeadline(deadline time.Duration) {
	if e.err == nil {
		e.err = e.await("a new deadline", func(ctx context.Context) {
			e.enact(ctx, e.dice, change{kind: setDeadline, number: uint64(deadline.Milliseconds())})
		})
	}
}

// lockCash pauses some of TitleNet's replicas while a purchase of the flooder's is due, and returns its cash once the price is locked.
// It gives up after ten tries, for settlement may be halted.
func (e *episode) lockCash(out []int) (held *pb.Position) {
	// A purchase that is tried in every cycle, and fails, would lock nothing. So there is a new one in each.
	buying, stop := context.WithCancel(e.ctx)
	defer stop()
	e.every(buying, &e.writers, "storm", cycle/5, func(*rand.Rand) { e.submit(flooder, e.obligation(flooder, rich[0], securities[0], 1, 1)) })
	for try := 0; try < 10 && held.GetLocked() == held.GetReserved() && e.err == nil; try++ {
		e.each("resume", out, e.cluster.Resume)
		sleep(e.ctx, 2*cycle)
		e.pause(out)
		// A lock that is seen sooner may be one that TitleNet had answered, and whose commit is on its way.
		sleep(e.ctx, 3*cycle)
		if read, ok := e.insist(e.ctx, groups[reserve], 1, 1, &pb.GetPositionsRequest{Pass: e.authToken(flooder, reserve)}).(*pb.GetPositionsResponse); ok {
			held = positionIn(read, cash)
		}
	}
	return held
}

// endMargins insists on the answers to margins, and releases those that were granted.
func (r *run) endMargins(ctx context.Context, request *pb.ReserveRequest) {
	r.mu.Lock()
	r.reservations = append(r.reservations, request.Requests...)
	r.mu.Unlock()
	response, _ := r.write(ctx, council, 4, 3, request).(*pb.ReserveResponse)
	for i, result := range response.GetResults() {
		if result.Refusal == nil {
			r.request(r.ending(request.Requests[i], pb.ReservationRequest_ACTION_RELEASE))
		}
	}
}

// leaveOver has four operators approve changes, as when two have moved the same in an emergency. The function that it returns adds a fifth.
func (r *run) leaveOver(dice *rand.Rand, changes ...change) (complete func()) {
	five := some(dice, groups[council], 5)
	m := r.motion(five[0], time.Hour, changes...)
	approve := func(authorities []int) {
		if r.takeFloor(r.ctx) {
			defer func() { <-r.floor }()
			r.approve(r.ctx, m, authorities)
		}
	}
	approve(five[:4])
	return func() { approve(five[4:]) }
}

func (e *episode) suspendTwice() {
	suspendAgain := e.leaveOver(e.dice, change{kind: suspend, name: whales[1]})
	e.err = e.await("a suspension and its end", func(ctx context.Context) {
		e.enact(ctx, e.dice, change{kind: suspend, name: whales[1]})
		e.enact(ctx, e.dice, change{kind: reinstate, name: whales[1]})
	})
	suspendAgain()
}

// councilsFirst kills every authority, and starts the council processes some seconds before their workers.
func (e *episode) councilsFirst() {
	e.kill(groups[council])
	e.startCouncilsFirst()
}

func (e *episode) startCouncilsFirst() {
	e.each("start", groups[council], func(id protocol.NodeID) error { return e.onProcess(int(id), 0, localnet.Process.Start) })
	sleep(e.ctx, 5*cycle)
}

// leftovers looks for a motion that was open when another made the same change, and was enacted by a later cut all the same.
func (j *judge) leftovers() {
	proposed := map[hash]int64{}
	motions := map[hash]motion{}
	for x := range answered[*pb.CastBallotRequest, *pb.CastBallotResponse](j) {
		m := (&dec{rest: x.q.Ballot}).motion()
		if digest := j.net.motionDigest(m); x.r.Refusal == nil && proposed[digest] == 0 {
			proposed[digest], motions[digest] = x.Got, m
		}
	}
	for digest, m := range motions {
		own := j.net.enacting(digest)
		for _, ed := range j.net.configVersions[1:] {
			same := slices.ContainsFunc(m.changes, func(c change) bool {
				return slices.ContainsFunc(ed.motion.changes, func(other change) bool { return slices.Equal(c.encode(), other.encode()) })
			})
			if same && proposed[digest] < j.net.cutoff(ed.since-1) && (own == nil || own.since > ed.since) {
				j.hold(fiveOperators, "a motion that was left over when another made its change is never enacted", own == nil, m.note, "after", ed.motion.note)
			}
		}
	}
}
