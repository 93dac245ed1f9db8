package shards

import (
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

func (r routedSides) GetVetoes(ctx context.Context, q *pb.GetVetoesRequest) (*pb.GetVetoesResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.MatchingServiceHandler(r.here), sidesAt, rpc.MatchingServiceHandler.GetVetoes)
}

// A foundVeto is a status, or else why the question was refused.
type foundVeto struct {
	protocol.VetoStatus
	refusal protocol.Reason
}

func (s sideService) GetVetoes(ctx context.Context, request *pb.GetVetoesRequest) (*pb.GetVetoesResponse, error) {
	found, err := viewShard(ctx, s, request.Pass, request.Shard, request.Trades, 1, func(shard *intake.Shard, m *pb.Obligation) foundVeto {
		net, trade := shard.Network(), api.ToObligation(m)
		veto := trade.WithProviso(protocol.Veto, trade.SignerOf(request.Pass.Member), trade.Side.Reference, 0)
		if veto.Side.From == 0 {
			return foundVeto{refusal: protocol.NotAParty}
		}
		switch reason := net.CheckOneSided(&veto); {
		case !net.TakesProvisos():
			return foundVeto{}
		case reason != protocol.OK:
			return foundVeto{refusal: apiserver.Sure(net, request.Pass, reason)}
		case net.Shard(&veto.Identity) != int(request.Shard):
			return foundVeto{refusal: protocol.Malformed}
		}
		return foundVeto{VetoStatus: shard.FindVeto(&veto)}
	}, neverComesBack)
	if err != nil {
		return nil, err
	}
	response := new(pb.GetVetoesResponse)
	for _, f := range found {
		response.Statuses = append(response.Statuses, &pb.VetoStatus{
			Refusal: api.Refusal(f.refusal, ""), Version: f.Version, InForce: f.InForce, ReferenceUsed: f.ReferenceUsed, ReferenceEverUsed: f.ReferenceEverUsed,
		})
	}
	return response, nil
}

func (r routedSides) FindModifications(ctx context.Context, q *pb.FindModificationsRequest) (*pb.FindModificationsResponse, error) {
	return atHolder(ctx, r.here.set, int(q.Shard), q, rpc.MatchingServiceHandler(r.here), sidesAt, rpc.MatchingServiceHandler.FindModifications)
}

func (s sideService) FindModifications(ctx context.Context, request *pb.FindModificationsRequest) (*pb.FindModificationsResponse, error) {
	find := func(shard *intake.Shard, m *pb.Obligation) protocol.FoundModification {
		net, o := shard.Network(), api.ToObligation(m)
		o.Side.From = o.PartyOf(request.Pass.Member)
		if o.Side.From == 0 || net.CheckIdentity(&o.Identity) != protocol.OK || len(o.Side.Reference) > protocol.MaxName {
			return protocol.FoundModification{}
		}
		return shard.FindModification(&o.Identity, o.Side)
	}
	found, err := viewShard(ctx, s, request.Pass, request.Shard, request.Modifications, protocol.ModificationsSearched, find, neverComesBack)
	if err != nil {
		return nil, err
	}
	response := new(pb.FindModificationsResponse)
	for _, f := range found {
		response.Found = append(response.Found, &pb.FoundModification{Cycle: f.Cycle, Replaces: f.Replaces})
	}
	return response, nil
}

// neverComesBack is for answers that go by versions.
func neverComesBack[Answer any](*intake.Shard, *Answer) bool { return true }
