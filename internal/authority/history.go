package authority

import (
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/intake"
	"korvane.example/korvane/internal/netting"
	"korvane.example/korvane/internal/tape"
	"korvane.example/korvane/protocol"
)

// tape implements serve.Tapes.
func (a *authority) tape(shard *uint32) *tape.Tape {
	switch {
	case shard == nil && a.council != nil:
		return a.council.Tape()
	case shard != nil && int(*shard) < len(a.desks) && a.desks[*shard] != nil:
		return a.desks[*shard].shard.Tape()
	}
	return nil
}

func (s *service) SignConclusion(ctx context.Context, request *pb.SignConclusionRequest) (*pb.SignConclusionResponse, error) {
	leave, err := s.reads.Enter(ctx, request.Pass, api.MaxRows/16, api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	id := api.ToIdentity(request.Identity)
	d, statuses := s.desks[s.node.Net().Shard(&id)], make([]*pb.Status, 1)
	if err := s.lookUp(ctx, d, request.Pass, []protocol.Identity{id}, []int{0}, statuses); err != nil {
		return nil, fromWorker(err)
	}
	status := statuses[0]
	if status.State != pb.Status_STATE_SETTLED && status.State != pb.Status_STATE_REJECTED {
		return &pb.SignConclusionResponse{Status: status}, nil
	}

	var terms netting.Obligation
	var remembered bool
	if d.shard.View(func(shard *intake.Shard) { terms, remembered = shard.Terms(&id) }); !remembered {
		return nil, api.Error(protocol.NotReady)
	}
	c := protocol.Conclusion{
		Identity: id, ISIN: d.network().AssetName(terms.Security), Quantity: uint64(terms.Quantity), Cash: uint64(terms.Cash),
		Cycle: status.Cycle, Reason: protocol.Reason(status.Refusal.GetReason()),
	}
	share, ok := s.node.Sign(c.Statement())
	if !ok {
		return nil, api.Error(protocol.NotReady)
	}
	return &pb.SignConclusionResponse{Status: status, Conclusion: c.Append(nil), Attestation: share.Append(nil)}, nil
}
