package authority

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

const (
	// countPatience is how long a call waits for its count, before it says how far that has come.
	countPatience = 2 * time.Second
	flowsPerPage  = 1 << 16
)

// A fundingService tells members what they must fund.
type fundingService struct {
	*mandateService
	room *apiserver.Queue
	// countOf is [counts.of] for as long as the node runs.
	countOf func(*protocol.Network, protocol.Member, api.Point) *count
}

func newFundingService(s *mandateService, feeds shards.Feeds) *fundingService {
	pages := newUnsettledPages(s.scheduler, feeds)
	all := newCounts(pages.sums, pages.get)
	running, stop := context.WithCancel(context.Background())
	s.node.Go(func(ctx context.Context) error {
		<-ctx.Done()
		stop()
		return nil
	})
	return &fundingService{
		mandateService: s, room: s.shards.Scheduler.Queue(apiserver.Funding),
		countOf: func(net *protocol.Network, member protocol.Member, point api.Point) *count {
			return all.of(running, net, member, point)
		},
	}
}

// schedule returns the configuration version at the end of the log, and the last cycle that is cut there.
func (s *fundingService) schedule(ctx context.Context) (net *protocol.Network, closed uint64, err error) {
	_, err = s.lookahead.view(ctx, func(c *council.Lookahead) {
		net = c.Governance().Network()
		closed = c.Governance().Closed()
	})
	return net, closed, err
}

func (s *fundingService) GetFunding(ctx context.Context, request *pb.GetFundingRequest) (*pb.GetFundingResponse, error) {
	leave, err := s.room.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return nil, err
	}
	defer leave()
	net, _, err := s.schedule(ctx)
	if err != nil {
		return nil, err
	}
	member, isMember := net.Member(request.Pass.Member)
	at, batches, err := fundingPoint(request.Point, net.Shards)
	switch {
	case request.Pass.Edition > net.ConfigVersion:
		return nil, api.Error(protocol.NotReady)
	case !isMember:
		return nil, api.Error(protocol.NotAParty)
	case err != nil:
		return nil, err
	}

	c := s.countOf(net, member, api.PointOf(at))
	if c == nil {
		return nil, api.Error(protocol.RetryLater)
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(countPatience):
		return &pb.GetFundingResponse{Counting: &pb.Counting{Pages: c.pages.Load(), Obligations: c.obligations.Load()}}, nil
	}
	if c.err != nil {
		return nil, c.err
	}
	var doubts council.Doubts
	if c.sums.Limited() {
		seen, err := s.outlookOver(ctx, &pb.GetOverrunsRequest{Pass: request.Pass, ToBatches: batches})
		if err != nil {
			return nil, err
		}
		if seen.after != math.MaxUint64 {
			doubts = council.Doubts{Outlook: seen.view, Settled: seen.after}
		}
	}
	_, closed, err := s.schedule(ctx) // The log has now come as far as the shards that were read.
	if err != nil {
		return nil, err
	}
	var response *pb.GetFundingResponse
	describe := func() {
		response = fundingPage(net, c.sums.NeedsBy(request.NextCycle, protocol.Date(request.Day), closed, doubts), int(request.Skip))
	}
	if s.ReadCores.Do(ctx, request.Pass.Member, describe) != nil {
		return nil, api.Error(protocol.RetryLater)
	}
	apiserver.Name(ctx, at)
	return response, nil
}

// maxPointBytes has room for every mark at its highest count.
const maxPointBytes = 8 << 10

// fundingPoint returns the marks of a point that funding goes by, and the batches among them.
func fundingPoint(text string, shardCount int) (at apiserver.Counts, batches []uint64, _ error) {
	if len(text) > maxPointBytes {
		return nil, nil, api.Error(protocol.TooLarge)
	}
	point, err := api.ParsePoint(text)
	if err != nil {
		return nil, nil, api.Error(protocol.Malformed)
	}
	at = apiserver.Counts{api.CycleMark: point.At(api.CycleMark)}
	batches = make([]uint64, shardCount)
	for mark, batch := range point.Counts() {
		if shard, ok := mark.Shard(); ok && shard >= shardCount {
			return nil, nil, api.Error(protocol.Malformed)
		} else if ok {
			at[mark] = batch
			batches[shard] = batch
		}
	}
	return at, batches, nil
}

// fundingPage lists every day, and a page of their flows after so many.
func fundingPage(net *protocol.Network, needs council.Needs, skip int) *pb.GetFundingResponse {
	response := &pb.GetFundingResponse{OnHold: needs.OnHold, Overtaken: needs.Overtaken}
	for _, date := range slices.Sorted(maps.Keys(needs.Early)) {
		response.EarlyDates = append(response.EarlyDates, &pb.EarlyDate{SettlementDate: uint32(date), ToCycle: needs.Early[date]})
	}
	flows := 0
	for _, day := range needs.Days {
		m := &pb.FundingDay{Day: uint32(day.Day), Obligations: day.Obligations}
		response.Days = append(response.Days, m)
		for _, need := range day.Assets {
			if skip <= flows && flows < skip+flowsPerPage {
				m.Flows = append(m.Flows, &pb.Flow{
					Asset: net.AssetName(need.Asset), Out: need.Out.String(), In: need.In.String(), Needed: need.Needed.String(), NeededIfAdmitted: need.IfAdmitted.String(),
				})
			}
			flows++
		}
	}
	if flows > skip+flowsPerPage {
		response.NextSkip = uint32(skip + flowsPerPage)
	}
	return response
}
