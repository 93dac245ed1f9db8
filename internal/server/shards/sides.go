package shards

import (
	"cmp"
	"context"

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

// caughtUp returns a shard's batcher once the shard has reached its log.
func (s sideService) caughtUp(ctx context.Context, shard uint32) (*batcher, error) {
	d, err := s.set.batcher(int(shard))
	if err != nil {
		return nil, err
	}
	return d, d.catchUp(ctx)
}

// viewShard answers a member's questions as of one block of a shard. See [apiserver.ViewRows].
func viewShard[Row any, Answer comparable](ctx context.Context, s sideService, authToken *pb.Pass, shard uint32, rows []Row, costOfEach int,
	read func(*intake.Shard, Row) Answer, holds func(*intake.Shard, *Answer) bool) ([]Answer, error) {
	s.set.awaitPoint(ctx, int(shard), false)
	leave, err := s.Reads.Enter(ctx, authToken, costOfEach*len(rows), api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	d, err := s.caughtUp(ctx, shard)
	if err != nil {
		return nil, err
	}
	v := &view{shard: d.index}
	found, err := apiserver.ViewRows(ctx, s.ReadCores, authToken.Member, d.shard.ViewAt, rows, read, holds, v.mark)
	return found, cmp.Or(err, apiserver.AnswerFrom(ctx, v.counts()))
}

func (s sideService) GetSides(ctx context.Context, request *pb.GetSidesRequest) (*pb.GetSidesResponse, error) {
	found, err := viewShard(ctx, s, request.Pass, request.Shard, request.Sides, 1, func(shard *intake.Shard, m *pb.SideId) foundSide {
		id := api.ToSideID(m)
		f := findSide(shard, request, id)
		f.witness = shard.Witness(&id.Identity)
		return f
	}, func(shard *intake.Shard, f *foundSide) bool { return shard.Holds(f.witness) })
	if err != nil {
		return nil, err
	}
	response := &pb.GetSidesResponse{Statuses: make([]*pb.SideStatus, len(found))}
	for i := range found {
		response.Statuses[i] = found[i].message()
	}
	return response, nil
}

var statesOfSides = map[protocol.Reason]pb.SideStatus_State{
	protocol.NotSaved: pb.SideStatus_STATE_UNKNOWN, protocol.Unmatched: pb.SideStatus_STATE_UNMATCHED, protocol.OK: pb.SideStatus_STATE_MATCHED,
	protocol.SideWithdrawn: pb.SideStatus_STATE_WITHDRAWN, protocol.SideExpired: pb.SideStatus_STATE_EXPIRED,
	protocol.Conflict: pb.SideStatus_STATE_CONFLICT, protocol.Forgotten: pb.SideStatus_STATE_FORGOTTEN,
}

// A foundSide is a side's status, or else why the question was refused.
type foundSide struct {
	intake.SideStatus
	toSender    bool
	refusal     protocol.Reason
	particulars string
	witness     intake.Witness
}

// findSide returns what one party may know of a side. A seller who knew the buyer's tolerance would ask for all of it.
func findSide(shard *intake.Shard, request *pb.GetSidesRequest, id protocol.SideID) foundSide {
	net, reader := shard.Network(), id.PartyOf(request.Pass.Member)
	switch reason := net.CheckSideID(&id); {
	case reader == 0:
		return foundSide{refusal: protocol.NotAParty}
	case reason != protocol.OK:
		return foundSide{refusal: apiserver.Sure(net, request.Pass, reason)}
	case net.Shard(&id.Identity) != int(request.Shard):
		return foundSide{refusal: protocol.Malformed, particulars: "The side belongs to another shard."}
	}
	status := shard.FindSide(&id)
	if !request.Pass.ReadsRepos {
		if status.Terms.HasClose() {
			return foundSide{refusal: protocol.IsARepo}
		}
		status.Differs = status.Differs.ToldTo(status.Terms.Timing)
	}
	if reader != id.From {
		status.Tolerance = 0
	}
	return foundSide{SideStatus: status, toSender: reader == id.From}
}

func (f *foundSide) message() *pb.SideStatus {
	if f.refusal != protocol.OK {
		return &pb.SideStatus{Refusal: api.Refusal(f.refusal, f.particulars)}
	}
	m := &pb.SideStatus{
		State: statesOfSides[f.Reason], Differs: uint32(f.Differs), CounterpartWithdrawn: f.CounterpartWithdrawn,
		Number: f.Number, ExpiresMs: f.ExpiresMS, FirstCycle: f.Cycle, Match: api.FromMatch(f.Match),
	}
	if f.Terms != (protocol.Terms{}) {
		m.Terms = termsMessage(f.Terms)
		m.Terms.Tolerance = f.Tolerance
		if f.toSender {
			m.Hold = &f.Hold
		}
	}
	return m
}

func (s sideService) ListSides(ctx context.Context, request *pb.ListSidesRequest) (*pb.ListSidesResponse, error) {
	s.set.awaitPoint(ctx, int(request.Shard), false)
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
	v := &view{shard: d.index}
	err = s.ReadCores.Do(ctx, request.Pass.Member, func() {
		d.shard.ViewAt(func(shard *intake.Shard, height uint64) {
			v.mark(shard, height)
			read, next = shard.PickSides(query)
		})
	})
	if err := cmp.Or(err, apiserver.AnswerFrom(ctx, v.counts())); err != nil {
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
