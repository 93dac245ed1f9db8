package shards

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/protocol"
)

// pagesAtOnce is how many pages a process reads for one member at a time. Each may have a whole
// cycle indexed, and so takes a place in the line for the cores, and a file that cannot be dropped.
const pagesAtOnce = 2

// feedService serves members the feeds of the shards that this process holds.
type feedService struct {
	set     *Set
	feeds   map[int]*feed.Feed
	limiter *apiserver.Limiter
	cores   *apiserver.Cores
	// reading has a channel for each member, with a place for each of its pages.
	reading sync.Map
}

// OpenFeeds opens the feeds of this process's shards, and returns their service.
func (set *Set) OpenFeeds() (rpc.FeedServiceHandler, error) {
	n := set.node
	s := &feedService{set: set, feeds: map[int]*feed.Feed{}, limiter: apiserver.NewLimiter(n, 16<<10).Share(128), cores: apiserver.NewCores(0.25)}
	for _, d := range set.ownBatchers() {
		f, err := feed.Open(feed.Source{
			Network: d.network, Records: d.shard.History(), Turn: s.turn,
			Blob: func(ctx context.Context, hash protocol.Hash) ([]byte, error) {
				return n.Fetcher.Blob(shardrouter.About(ctx, d.index), hash)
			},
			Outcomes: func(ctx context.Context, cycle uint64) (council.Outcomes, error) {
				return set.verdicts.outcomes(ctx, cycle, d.index)
			},
		}, filepath.Join(n.Config.DataDir, "feed", fmt.Sprint(d.index)))
		if err != nil {
			return nil, err
		}
		s.feeds[d.index] = f
	}
	return routedFeeds{here: s}, nil
}

// network returns the shard's configuration version, which knows every name in its records.
func (d *batcher) network() (net *protocol.Network) {
	d.shard.View(func(shard *intake.Shard) { net = shard.Network() })
	return net
}

// turn runs a piece of a feed's work on a few of the cores, and never near a cut-off.
func (s *feedService) turn(ctx context.Context, work func()) error {
	for done := false; !done; {
		for wait := s.untilLull(); wait > 0 && ctx.Err() == nil; wait = s.untilLull() {
			idle.For(ctx, wait)
		}
		if err := s.cores.Do(ctx, "", func() {
			done = s.untilLull() == 0 && ctx.Err() == nil
			if done {
				work()
			}
		}); err != nil || !done && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (s *feedService) untilLull() time.Duration {
	return untilLull(s.set.node.Net(), s.set.node.Now(), s.set.verdicts.settled)
}

// untilLull returns how long to keep out of settlement's way before asking again. That is from
// just before a cut-off until the ledgers should be done, and longer while the council is not.
// It is always less than half of a cycle, so feeds go on even if cycles do not.
func untilLull(net *protocol.Network, now time.Time, settled func() uint64) time.Duration {
	due := net.Due(now)
	last, next := net.Cutoff(due), net.Cutoff(due+1)
	cycle, since := next.Sub(last), now.Sub(last)
	switch brief := min(cycle/4, 250*time.Millisecond); {
	case next.Sub(now) <= min(cycle/10, 100*time.Millisecond):
		return next.Sub(now)
	case due == 0:
	case since < brief:
		return brief - since
	case since < min(cycle/3, 5*time.Second) && settled() < due:
		return brief / 10
	}
	return 0
}

// enter admits a member's call about a shard.
func (s *feedService) enter(ctx context.Context, authToken *pb.Pass, shard uint32) (f *feed.Feed, member protocol.Member, leave func(), err error) {
	if leave, err = s.limiter.Enter(ctx, authToken, 0, 0); err != nil {
		return nil, 0, nil, err
	}
	member, isMember := s.set.node.Net().Member(authToken.GetMember())
	f = s.feeds[int(shard)]
	switch {
	case !isMember:
		err = api.Error(protocol.NotAParty)
	case f == nil:
		err = api.Error(protocol.Malformed)
	default:
		return f, member, leave, nil
	}
	leave()
	return nil, 0, nil, err
}

func (s *feedService) GetOutcomes(ctx context.Context, request *pb.GetOutcomesRequest) (*pb.GetOutcomesResponse, error) {
	f, member, leave, err := s.enter(ctx, request.Pass, request.Shard)
	if err != nil {
		return nil, err
	}
	defer leave()
	if request.From.GetCycle() == 0 {
		return nil, api.Error(protocol.Malformed)
	}
	response := new(pb.GetOutcomesResponse)
	response.Outcomes, response.Next, response.Early, err = s.page(ctx, member, request.Shard, request.ToCycle, func() (feed.Page, error) {
		return f.Outcomes(ctx, member, toCursor(request.From), request.ToCycle)
	})
	return response, err
}

func (s *feedService) GetUnsettled(ctx context.Context, request *pb.GetUnsettledRequest) (*pb.GetUnsettledResponse, error) {
	f, member, leave, err := s.enter(ctx, request.Pass, request.Shard)
	if err != nil {
		return nil, err
	}
	defer leave()
	response := new(pb.GetUnsettledResponse)
	response.Outcomes, response.Next, response.Early, err = s.page(ctx, member, request.Shard, request.From.GetCycle(), func() (feed.Page, error) {
		return f.Unsettled(ctx, member, toCursor(request.From), request.ToBatch)
	})
	return response, err
}

func (s *feedService) GetLastBatch(ctx context.Context, request *pb.GetLastBatchRequest) (*pb.GetLastBatchResponse, error) {
	_, _, leave, err := s.enter(ctx, request.Pass, request.Shard)
	if err != nil {
		return nil, err
	}
	defer leave()
	response := new(pb.GetLastBatchResponse)
	s.set.batchers[request.Shard].shard.View(func(shard *intake.Shard) { response.Batch = shard.LastBatch() })
	return response, nil
}

func toCursor(m *pb.Cursor) feed.Cursor {
	return feed.Cursor{Cycle: m.GetCycle(), First: m.GetFirstCycle(), Row: m.GetRow()}
}

// page reads a page that needs a cycle to be committed, and converts it.
func (s *feedService) page(ctx context.Context, member protocol.Member, shard uint32, committed uint64, read func() (feed.Page, error)) (outcomes []*pb.Outcome, next *pb.Cursor, early bool, err error) {
	if committed > s.set.verdicts.settled() {
		return nil, nil, true, nil
	}
	known, _ := s.reading.LoadOrStore(member, make(chan struct{}, pagesAtOnce))
	places := known.(chan struct{})
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
	case <-ctx.Done():
		return nil, nil, false, ctx.Err()
	}
	page, err := read()
	switch {
	case errors.Is(err, feed.ErrEarly):
		return nil, nil, true, nil
	case err != nil:
		if ctx.Err() == nil {
			s.set.node.Log.Warn("a feed cannot be read", "error", err)
		}
		return nil, nil, false, api.Error(protocol.NotReady)
	}
	net := s.set.batchers[shard].network()
	outcomes = make([]*pb.Outcome, len(page.Outcomes))
	for i, o := range page.Outcomes {
		outcomes[i] = &pb.Outcome{Row: o.Position, PartOf: api.FromPartOf(o.PartOf), Status: statusMessage(net, net.MemberName(member), o.Ref.Cycle, o.Status), Obligation: &pb.Obligation{
			TradeDate: uint32(o.TradeDate), Buyer: net.MemberName(o.Terms.Buyer), Seller: net.MemberName(o.Terms.Seller), TradeId: o.TradeID,
			Isin: net.AssetName(o.Terms.Security), Quantity: uint64(o.Terms.Quantity), Cash: uint64(o.Terms.Cash),
		}}
	}
	return outcomes, &pb.Cursor{Cycle: page.Next.Cycle, FirstCycle: page.Next.First, Row: page.Next.Row}, false, nil
}
