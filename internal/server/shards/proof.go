package shards

import (
	"cmp"
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/protocol"
)

// GetRowProof proves that an obligation was saved.
func (s *Service) GetRowProof(ctx context.Context, request *pb.GetRowProofRequest) (*pb.GetRowProofResponse, error) {
	s.AwaitPoint(ctx, request.Identity)
	leave, err := s.Proofs.Enter(ctx, request.Pass, api.MaxRows, api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	return s.ProveRow(ctx, request)
}

// ProveRow has the row proved by whichever of the authority's processes holds its shard. The caller must have
// entered s.Proofs. A call enters a room only once, since it holds its place until the response is sent.
func (s *Service) ProveRow(ctx context.Context, request *pb.GetRowProofRequest) (*pb.GetRowProofResponse, error) {
	shard := s.set.node.Net().Shard(new(api.ToIdentity(request.Identity)))
	d, err := s.set.batcher(shard)
	if err == nil {
		return s.proveOwnRow(ctx, d, request)
	}
	worker := s.set.process.Elsewhere(shard)
	if worker == nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	response, err := rpc.NewProofServiceClient(worker).GetRowProof(ctx, request)
	return response, fromWorker(err)
}

// proveOwnRow gives only the status unless the caller is a party, and the obligation has ended.
func (s *Service) proveOwnRow(ctx context.Context, d *batcher, request *pb.GetRowProofRequest) (*pb.GetRowProofResponse, error) {
	id := api.ToIdentity(request.Identity)
	statuses := make([]*pb.Status, 1)
	if err := s.lookUp(ctx, d, s.set.verdicts.settled(), &pb.GetStatusRequest{Pass: request.Pass}, []protocol.Identity{id}, []int{0}, statuses); err != nil {
		return nil, fromWorker(err)
	}
	status, index := partStatus(statuses[0], request.Part)
	if status.State != pb.Status_STATE_SETTLED && status.State != pb.Status_STATE_REJECTED {
		return &pb.GetRowProofResponse{Status: status}, nil
	}

	var ref intake.Ref
	var remembered bool
	d.shard.View(func(shard *intake.Shard) { ref, remembered = shard.Find(&id) })
	if !remembered {
		return nil, api.Error(protocol.NotReady)
	}
	var proof protocol.RowProof
	var found bool
	var err error
	gone := s.set.readBatches(ctx, d, s.ReadCores, request.Pass.Member, func(records machine.Records, batches feed.Batches) {
		proof, found, err = proveRow(d.network(), records, batches, intake.PartRef(ref, index))
	})
	if err != nil && ctx.Err() == nil {
		s.set.node.Log.Warn("a row cannot be proved", "error", err)
	}
	if gone != nil || err != nil || !found {
		return nil, unread(cmp.Or(gone, err))
	}
	return &pb.GetRowProofResponse{Status: status, Proof: proof.Append(nil)}, nil
}

// proveRow finds nothing if the council took the row's cycle from peers, ahead of this shard.
func proveRow(net *protocol.Network, records machine.Records, batches feed.Batches, ref intake.Ref) (proof protocol.RowProof, found bool, err error) {
	row, found := intake.FindRow(records, ref)
	if !found {
		return proof, false, nil
	}
	batch, err := batches(row.Batch)
	if err == nil {
		proof, err = row.Prove(net, batch)
	}
	return proof, true, err
}

// partStatus returns the status of the obligation that a caller has named by its number in a trade, and its index there.
func partStatus(trade *pb.Status, number uint32) (_ *pb.Status, index int) {
	saved := trade.FirstCycle > 0
	switch {
	case !saved, number == 0 && len(trade.Parts) == 0:
		return trade, 0
	case number == 0, uint64(number) > uint64(len(trade.Parts)):
		return &pb.Status{Refusal: api.Refusal(protocol.NoSuchPart, "")}, 0
	}
	return trade.Parts[number-1].Status, int(number - 1)
}
