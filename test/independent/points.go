package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A point has a count for each mark, as in spec/api.md.
type point map[string]uint64

func pointIn(header string) point {
	p := point{}
	for pair := range strings.SplitSeq(header, ",") {
		if mark, count, ok := strings.Cut(pair, ":"); ok {
			p[mark], _ = strconv.ParseUint(count, 10, 64) // What is no number counts for nothing.
		}
	}
	return p
}

func (p point) String() string {
	var pairs []string
	for _, mark := range slices.Sorted(maps.Keys(p)) {
		pairs = append(pairs, fmt.Sprintf("%s:%d", mark, p[mark]))
	}
	return strings.Join(pairs, ",")
}

func shardMark[N uint32 | uint64](shard N) string { return fmt.Sprint("shard", shard) }

// A frontier is the latest that any answer has named.
type frontier struct {
	mu     sync.Mutex
	latest point
}

// raise returns the frontier, once it includes a point.
func (f *frontier) raise(p point) point {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.latest == nil {
		f.latest = point{}
	}
	for mark, count := range p {
		f.latest[mark] = max(f.latest[mark], count)
	}
	return maps.Clone(f.latest)
}

// atLeastKey gives, in a context, the point that its calls ask for.
type atLeastKey struct{}

// readAtTheFrontier puts one question to two nodes, and asks each for all that any node has shown by then.
func (r *run) readAtTheFrontier(ctx context.Context, dice *rand.Rand) {
	group := pick(dice, []int{council, council, council, titleNet, reserve})
	var request proto.Message = &pb.GetCycleRequest{Pass: r.authToken(rich[0], council), Cycle: max(1, r.frontier.raise(nil)["cycle"]+dice.Uint64N(2))}
	r.mu.Lock()
	switch choice := dice.IntN(4); {
	case group != council:
		request = &pb.GetPositionsRequest{Pass: r.authToken(pick(dice, thin), group)}
	case choice < 2 && len(r.acknowledged) > 0:
		id := recent(dice, r.acknowledged)
		request = &pb.GetStatusRequest{Pass: r.authToken(id.buyer, council), Identities: []*pb.Identity{id.message()}}
	case choice == 2 && len(r.reservations) > 0:
		q := recent(dice, r.reservations)
		request = &pb.GetReservationRequest{Pass: r.authToken(q.Member, council), Member: q.Member, Id: q.Id}
	}
	r.mu.Unlock()
	for _, node := range some(dice, groups[group], 2) {
		brief, cancel := context.WithTimeout(context.WithValue(ctx, atLeastKey{}, r.frontier.raise(nil).String()), 2*time.Second)
		r.call(brief, node, request)
		cancel()
	}
}

// readFunding has one authority list what a member has open at the frontier, and another sum it.
func (r *run) readFunding(ctx context.Context, dice *rand.Rand) {
	authToken, at := r.authToken(pick(dice, followed), council), r.frontier.raise(nil)
	if r.call(ctx, pick(dice, groups[council]), &pb.GetFundingRequest{Pass: authToken, Point: at.String(), Day: dateOf(clock())}) == nil {
		return
	}
	for shard := range r.net.Shards {
		r.call(ctx, pick(dice, groups[council]), &pb.GetUnsettledRequest{Pass: authToken, Shard: shard, From: &pb.Cursor{Cycle: at["cycle"]}, ToBatch: at[shardMark(shard)]})
	}
}
