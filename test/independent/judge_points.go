package main

import (
	"fmt"
	"math/big"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

var versionMarks = map[int]string{titleNet: "bonds", reserve: "cash"}

// named returns an answer's point, which must include the one that was asked for in these marks.
func (j *judge) named(e *entry, marks ...string) point {
	asked, got := pointIn(e.AtLeast), pointIn(e.Point)
	for _, mark := range marks {
		if asked[mark] > 0 {
			j.hold(atOnePoint, "an answer includes the point that was asked for", got[mark] >= asked[mark], e, mark, "of", got, "for", asked)
		}
	}
	return got
}

// points holds each answer against the point that it names.
func (j *judge) points() {
	answers := map[string]proto.Message{}
	same := func(e *entry, answer proto.Message, question ...any) {
		key := fmt.Sprintln(e.Kind, e.Point, question)
		if first, ok := answers[key]; ok {
			j.hold(atOnePoint, "a question has one answer at one point", proto.Equal(answer, first), e, key, answer, "after", first)
		}
		answers[key] = answer
	}
	for x := range answered[*pb.GetStatusRequest, *pb.GetStatusResponse](j) {
		if len(x.q.Identities) != 1 || len(x.r.Statuses) != 1 {
			continue // Another shard's row may be at another point.
		}
		id, s := identityIn(x.q.Identities[0]), x.r.Statuses[0]
		t, mark := j.trades[id], shardMark(j.net.shard(id))
		at := j.named(x.entry, "cycle", "log", mark)
		if t == nil || t.saved == nil || s.State == pb.Status_STATE_UNSPECIFIED {
			continue
		}
		same(x.entry, s, x.q.Pass.Member, id, x.q.WithTerms)
		j.hold(atOnePoint, "a status knows of what was saved by its point", t.batch > at[mark] || s.State != pb.Status_STATE_UNKNOWN, x.entry, id, at, "saved by", t.batch)
		if t.final != nil && s.FirstCycle > 0 {
			j.hold(atOnePoint, "a status has the outcomes of exactly the cycles of its point", isFinal(s) == (t.final.Cycle <= at["cycle"]), x.entry, id, s, at)
		}
	}
	for x := range answered[*pb.GetSidesRequest, *pb.GetSidesResponse](j) {
		for i, s := range x.r.Statuses[:min(len(x.r.Statuses), len(x.q.Sides))] {
			if s.Refusal == nil {
				same(x.entry, s, x.q.Pass.Member, x.q.Sides[i])
			}
		}
	}
	for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
		at := j.named(x.entry, "cycle", "council")
		j.hold(atOnePoint, "a cycle is committed exactly if its point says so", (x.r.State == pb.GetCycleResponse_STATE_COMMITTED) == (x.q.Cycle <= at["cycle"]), x.entry, x.r.State, at)
		same(x.entry, &pb.GetCycleResponse{State: x.r.State, Settled: x.r.Settled, Attempts: make([]*pb.Attempt, len(x.r.Attempts))}, x.q.Cycle)
	}
	for x := range answered[*pb.GetReservationRequest, *pb.GetReservationResponse](j) {
		j.named(x.entry, "council")
		same(x.entry, &pb.GetReservationResponse{State: x.r.State, Verdict: x.r.Verdict, PartsDrawn: x.r.PartsDrawn, PartsReleased: x.r.PartsReleased}, x.q.Pass.Member, x.q.Member, x.q.Id, x.q.Part)
	}
	for x := range answered[*pb.GetPositionsRequest, *pb.GetPositionsResponse](j) {
		if mark := versionMarks[groupOf(x.Node)]; x.Kind != sdkPositions {
			at := j.named(x.entry, "cycle", mark)
			j.hold(atOnePoint, "positions name their version and cycle", at[mark] == x.r.Version && at["cycle"] == x.r.Cycle, x.entry, at)
		}
	}
	j.pointsOfWrites()
}

func (j *judge) pointsOfWrites() {
	for x := range answered[*pb.SubmitRequest, *pb.SubmitResponse](j) {
		at := pointIn(x.Point)
		for i, a := range x.r.Answers[:min(len(x.r.Answers), len(x.q.Obligations), 4)] {
			if a.Attestation != nil {
				j.hold(atOnePoint, "a write names a point", at[shardMark(j.net.shard(identityOf(x.q.Obligations[i])))] > 0, x.entry, at)
			}
		}
	}
	for x := range answered[*pb.PlaceOrdersRequest, *pb.PlaceOrdersResponse](j) {
		version := pointIn(x.Point)[versionMarks[groupOf(x.Node)]]
		for _, r := range x.r.Results {
			j.hold(atOnePoint, "a write names a point", version >= r.Version, x.entry, x.Point, r)
		}
	}
	made := map[[2]string]uint64{}
	for x := range answered[*pb.ReserveRequest, *pb.ReserveResponse](j) {
		at := pointIn(x.Point)["council"]
		for i, r := range x.r.Results[:min(len(x.r.Results), len(x.q.Requests))] {
			if q := x.q.Requests[i]; r.Refusal == nil && q.Reservation == "" && made[[2]string{q.Member, q.Id}] == 0 {
				j.hold(atOnePoint, "a write names a point", at > 0, x.entry, x.Point)
				made[[2]string{q.Member, q.Id}] = at
			}
		}
	}
	for x := range answered[*pb.GetReservationRequest, *pb.GetReservationResponse](j) {
		if at := made[[2]string{x.q.Member, x.q.Id}]; at > 0 && pointIn(x.Point)["council"] >= at && x.q.Pass.Member == x.q.Member && x.q.Part == "" {
			j.hold(atOnePoint, "a reservation is held from its write's point on", x.r.State >= pb.GetReservationResponse_STATE_HELD, x.entry, x.r.State, x.Point, "made at", at)
		}
	}
}

// fundingSums holds an authority's sums against the lists of the same point, which are judged by themselves.
func (j *judge) fundingSums() {
	lists := map[string][]*pb.Outcome{}
	for x := range answered[*pb.GetUnsettledRequest, *pb.GetUnsettledResponse](j) {
		if from := x.q.From; from.GetFirstCycle() == 0 && x.r.Next.GetCycle() > from.GetCycle() {
			lists[fmt.Sprintln(x.q.Pass.Member, from.GetCycle(), x.q.Shard, x.q.ToBatch)] = x.r.Outcomes
		}
	}
	for x := range answered[*pb.GetFundingRequest, *pb.GetFundingResponse](j) {
		at, whole := pointIn(x.q.Point), x.r.Counting == nil
		var open []*pb.Outcome
		for shard := range j.net.Shards {
			list, read := lists[fmt.Sprintln(x.q.Pass.Member, at["cycle"], shard, at[shardMark(shard)])]
			whole = whole && read
			if named, mark := pointIn(x.Point), shardMark(shard); x.r.Counting == nil {
				j.hold(atOnePoint, "funding is at the point of its request", named[mark] == at[mark] && named["cycle"] == at["cycle"] && named["log"] == 0, x.entry, named, "for", at)
			}
			open = append(open, list...)
		}
		if whole {
			j.sumsUp(x, at["cycle"], open)
		}
	}
}

type amounts map[string]*big.Int

func (a amounts) add(asset string, amount uint64) *big.Int {
	if a[asset] == nil {
		a[asset] = new(big.Int)
	}
	return a[asset].Add(a[asset], new(big.Int).SetUint64(amount))
}

func (j *judge) sumsUp(x exchange[*pb.GetFundingRequest, *pb.GetFundingResponse], after uint64, open []*pb.Outcome) {
	// sure is what the member is certain to pay or get if everybody performs, and possible what it may.
	sureOut, possibleOut, sureIn, possibleIn := amounts{}, amounts{}, amounts{}, amounts{}
	var onHold, counted uint64
	for _, o := range open {
		terms := o.Obligation
		gives, given, gets, got := cash, terms.Cash, terms.Isin, terms.Quantity
		if terms.Seller == x.q.Pass.Member {
			gives, given, gets, got = gets, got, gives, given
		}
		if !o.Status.Own.GetHold() {
			sureOut.add(gives, given)
		}
		if !o.Status.Own.GetHold() || o.OnHoldSince > after+1 {
			possibleOut.add(gives, given)
		}
		if o.Status.OnHoldBy != 0 {
			onHold++
			continue
		}
		possibleIn.add(gets, got)
		amendedSince := j.newest(x.Got).since > o.Status.FirstCycle
		if !amendedSince && !j.mayBeHeld(o) && !isQueued(o.Status) && o.OnHoldSince <= after+1 && (o.Status.FirstCycle <= after || terms.Venue == "" && !isDated(terms)) {
			sureIn.add(gets, got)
		}
	}
	last := map[string]*pb.Flow{}
	for _, day := range x.r.Days {
		counted += day.Obligations
		for _, flow := range day.Flows {
			last[flow.Asset] = flow
		}
	}
	j.hold(previewsTrue, "an authority counts each unsettled obligation once", counted == uint64(len(open)) && x.r.OnHold == onHold, x.entry, counted, "of", len(open))
	between := func(asset string, least amounts, decimal string, most amounts) bool {
		n, _ := new(big.Int).SetString("0"+decimal, 10)
		return n != nil && least.add(asset, 0).Cmp(n) <= 0 && n.Cmp(most.add(asset, 0)) <= 0
	}
	for _, ledger := range ledgers {
		for _, asset := range j.assetsOf(ledger) {
			flow := last[asset]
			j.hold(previewsTrue, "an authority's sums are those of the unsettled obligations",
				between(asset, sureOut, flow.GetOut(), possibleOut) && between(asset, sureIn, flow.GetIn(), possibleIn),
				x.entry, asset, flow, "out", sureOut[asset], possibleOut[asset], "in", sureIn[asset], possibleIn[asset])
		}
	}
}
