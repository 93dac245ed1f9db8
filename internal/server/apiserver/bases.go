package apiserver

import (
	"context"
	"io"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// signBase is SignTape for a base.
func (h *history) signBase(ctx context.Context, t Audited, request *pb.SignTapeRequest) (*pb.SignTapeResponse, error) {
	if (request.Shard == nil) != (request.BaseHeight == 0) {
		return nil, api.Error(protocol.Malformed)
	}
	base, found, err := t.Base(ctx, *request.BaseCycle, request.BaseHeight)
	if err == nil && !found {
		return &pb.SignTapeResponse{}, nil
	} else if err == nil {
		if share, ok := h.node.Attester.Sign(base.Claim(h.node.Net())); ok {
			return &pb.SignTapeResponse{Attestation: share.Append(nil), Base: base.Append(nil)}, nil
		}
	}
	return nil, api.Error(protocol.NotReady)
}

// copyBase writes a base's file. A checkpoint may be large and is held in memory meanwhile, so few are sent at once.
func (h *history) copyBase(ctx context.Context, w io.Writer, t Audited, cycle uint64, blob func(protocol.Hash) ([]byte, error)) error {
	select {
	case h.sendingBases <- struct{}{}:
		defer func() { <-h.sendingBases }()
	case <-ctx.Done():
		return api.Error(protocol.NotReady)
	}
	name, checkpoint, err := t.BaseCheckpoint(cycle)
	if err != nil || checkpoint == nil {
		return api.Error(protocol.NotReady)
	}
	return daily.WriteBase(w, name, checkpoint, blob)
}
