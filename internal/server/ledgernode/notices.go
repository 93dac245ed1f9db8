package ledgernode

import (
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// maxNotice is more bytes than any true notice has.
const maxNotice = 128 << 10

func (s *decrees) PutNotice(ctx context.Context, request *pb.PutNoticeRequest) (*pb.PutNoticeResponse, error) {
	n := s.Node
	if err := s.awaitTurn(ctx, request.Notice, maxNotice); err != nil {
		return nil, err
	}
	t, err := wire.Parse(request.Notice, protocol.ReadNotice)
	if err != nil {
		return nil, api.Error(protocol.Malformed)
	}
	if !n.Ready() {
		return nil, api.Error(protocol.NotReady)
	}
	t.Seal.Epoch = n.Net().Epoch() // A handover since, or one that this ledger has missed, may have left all its signers in their seats.
	response, unsealed := new(pb.PutNoticeResponse), n.Net().VerifyNotice(t)
	return response, s.order(ctx, machine.NoticeEntry(t), func(l *ledger.Ledger) bool {
		response.Heard = l.Heard().ConfigVersion
		if response.Heard+1 != t.Amendment.ConfigVersion {
			return true
		}
		objection := unsealed
		if objection == nil {
			_, objection = l.JudgeNotice(n.Net().Epoch(), t)
		}
		if objection != nil {
			response.Objection = objection.Error()
		}
		return objection != nil
	})
}
