package shards

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/protocol"
)

// Matching returns the service that tells members about sides, wherever their shard is.
func (s *Service) Matching() rpc.MatchingServiceHandler {
	return routedSides{here: sideService{Service: s}}
}

type routedSides struct{ here sideService }

func sidesAt(worker *connect.Client) rpc.MatchingServiceHandler {
	return rpc.NewMatchingServiceClient(worker)
}

func (r routedSides) GetSides(ctx context.Context, q *pb.GetSidesRequest) (*pb.GetSidesResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.MatchingServiceHandler(r.here), sidesAt, rpc.MatchingServiceHandler.GetSides)
}

func (r routedSides) ListSides(ctx context.Context, q *pb.ListSidesRequest) (*pb.ListSidesResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.MatchingServiceHandler(r.here), sidesAt, rpc.MatchingServiceHandler.ListSides)
}

// A sideService answers for the shards that this process holds.
type sideService struct{ *Service }

// caughtUp returns a shard's batcher once the shard has reached its log. The shard may just have come from a process that was further on.
func (s sideService) caughtUp(ctx context.Context, shard uint32) (*batcher, error) {
	d, err := s.set.batcher(int(shard))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if d.shard.AwaitCaughtUp(ctx) != nil {
		return nil, api.Error(protocol.NotReady)
	}
	return d, nil
}

func (s sideService) GetSides(ctx context.Context, request *pb.GetSidesRequest) (*pb.GetSidesResponse, error) {
	leave, err := s.Reads.Enter(ctx, request.Pass, len(request.Sides), api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	d, err := s.caughtUp(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	net := s.set.node.Net()
	statuses := apiserver.Map(s.ReadCores, request.Pass.Member, request.Sides, func(sides []*pb.SideId) (statuses []*pb.SideStatus) {
		for some := range slices.Chunk(sides, apiserver.RowsPerView) {
			d.shard.View(func(shard *intake.Shard) {
				for _, m := range some {
					statuses = append(statuses, findSide(net, shard, request, api.ToSideID(m)))
				}
			})
		}
		return statuses
	})
	return &pb.GetSidesResponse{Statuses: statuses}, nil
}

var statesOfSides = map[protocol.Reason]pb.SideStatus_State{
	protocol.NotSaved: pb.SideStatus_STATE_UNKNOWN, protocol.Unmatched: pb.SideStatus_STATE_UNMATCHED, protocol.OK: pb.SideStatus_STATE_MATCHED,
	protocol.SideWithdrawn: pb.SideStatus_STATE_WITHDRAWN, protocol.SideExpired: pb.SideStatus_STATE_EXPIRED,
	protocol.Conflict: pb.SideStatus_STATE_CONFLICT, protocol.Forgotten: pb.SideStatus_STATE_FORGOTTEN,
}

// findSide returns what one party may know of a side. A seller who knew the buyer's tolerance would ask for all of it.
func findSide(net *protocol.Network, shard *intake.Shard, request *pb.GetSidesRequest, id protocol.SideID) *pb.SideStatus {
	reader := id.PartyOf(request.Pass.Member)
	switch reason := net.CheckSideID(&id); {
	case reader == 0:
		return &pb.SideStatus{Refusal: api.Refusal(protocol.NotAParty, "")}
	case reason != protocol.OK:
		return &pb.SideStatus{Refusal: api.Refusal(apiserver.Sure(net, request.Pass, reason), "")}
	case net.Shard(&id.Identity) != int(request.Shard):
		return &pb.SideStatus{Refusal: api.Refusal(protocol.Malformed, "The side belongs to another shard.")}
	}
	status := shard.FindSide(&id)
	m := &pb.SideStatus{
		State: statesOfSides[status.Reason], Differs: uint32(status.Differs), CounterpartWithdrawn: status.CounterpartWithdrawn,
		Number: status.Number, ExpiresMs: status.ExpiresMS, FirstCycle: status.Cycle, Match: api.FromMatch(status.Match),
	}
	if status.Terms != (protocol.Terms{}) {
		m.Terms = termsMessage(status.Terms)
		if reader == id.From {
			m.Terms.Tolerance = status.Tolerance
		}
	}
	return m
}

func (s sideService) ListSides(ctx context.Context, request *pb.ListSidesRequest) (*pb.ListSidesResponse, error) {
	leave, err := s.Reads.Enter(ctx, request.Pass, api.SidesPerPage, api.SidesPerPage)
	if err != nil {
		return nil, err
	}
	defer leave()
	member, isMember := s.set.node.Net().Member(request.Pass.Member)
	if !isMember {
		return nil, api.Error(protocol.NotAParty)
	}
	d, err := s.caughtUp(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	query := intake.SideQuery{
		Member: member, Allegements: request.Allegements, OneOther: request.OneOther, MostEach: int(request.MostEach), Limit: api.SidesPerPage,
		From: intake.SideCursor{Other: protocol.Member(request.From.GetOther()), Number: request.From.GetNumber()},
	}
	var read func(machine.Records) []protocol.SideID
	var next *intake.SideCursor
	err = s.ReadCores.Do(ctx, request.Pass.Member, func() {
		d.shard.View(func(shard *intake.Shard) { read, next = shard.PickSides(query) })
	})
	if err != nil {
		return nil, err
	}
	var page []protocol.SideID
	err = s.set.readBatches(ctx, d, s.ReadCores, request.Pass.Member, func(records machine.Records, _ feed.Batches) { page = read(records) })
	if err != nil {
		return nil, api.Error(protocol.NotReady) // The sides have expired and been archived meanwhile, or the caller has gone.
	}
	response := new(pb.ListSidesResponse)
	for _, id := range page {
		response.Sides = append(response.Sides, api.FromSideID(id))
	}
	if next != nil {
		response.Next = &pb.SideCursor{Other: uint32(next.Other), Number: next.Number}
	}
	return response, nil
}

// noteRequests adds to the statuses of some open trades which parties have asked to cancel them, and what a reader may know of their conditions.
// The search for those is as long as the parties like, so it takes the reader's turn at the cores, and not the shard's lock.
func (s *Service) noteRequests(d *batcher, reader string, identities []protocol.Identity, trades map[int]savedTrade, statuses []*pb.Status) {
	apiserver.Map(s.ReadCores, reader, slices.Collect(maps.Keys(trades)), func(rows []int) []struct{} {
		for some := range slices.Chunk(rows, apiserver.RowsPerView) {
			var lastBatch uint64
			d.shard.View(func(shard *intake.Shard) {
				lastBatch = shard.LastBatch()
				for _, row := range some {
					statuses[row].CancellationRequestedBy = pb.Party(shard.CancellationRequests(&identities[row], trades[row].first))
				}
			})
			for _, row := range some {
				noteConditions(statuses[row], identities[row].PartyOf(reader), intake.ConditionsOf(d.shard.History(), trades[row].first, lastBatch))
			}
		}
		return make([]struct{}, len(rows))
	})
}

// noteConditions tells a party who holds a trade. An urgent mark may show that a member expects to be short, so each is told only its own.
func noteConditions(status *pb.Status, reader protocol.Party, c intake.TradeConditions) {
	if reader == 0 {
		return
	}
	status.OnHoldBy = pb.Party(c.HeldBy)
	if own := c.Of(reader); own.Version > 0 {
		status.Own = &pb.Conditions{Version: own.Version, Hold: own.Hold, Urgent: own.Urgent}
	}
}

// termsMessage returns an obligation that has nothing but its terms.
func termsMessage(terms protocol.Terms) *pb.Obligation {
	m := api.FromObligation(&protocol.Obligation{Terms: terms})
	m.BuyerSignature = nil
	m.SellerSignature = nil
	return m
}
