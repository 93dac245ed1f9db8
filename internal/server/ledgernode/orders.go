package ledgernode

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

func (s *service) GetOrders(ctx context.Context, request *pb.GetOrdersRequest) (*pb.GetOrdersResponse, error) {
	apiserver.AwaitPoint(ctx, s.latestCounts)
	leave, err := s.reads.Enter(ctx, request.Pass, len(request.Ids), api.MaxRequests)
	if err != nil {
		return nil, err
	}
	defer leave()
	caller := apiserver.CallerOf(s.node, request.Pass)
	response := new(pb.GetOrdersResponse)
	for ids := range slices.Chunk(request.Ids, apiserver.RowsPerView) {
		var refusal error
		read := func(l *ledger.Ledger) {
			if !caller.Is(l.Network(), request.Pass.Member) { // The node and its ledger are on either side of a change of key.
				refusal = api.Error(protocol.NotReady)
				return
			}
			for _, id := range ids {
				response.Statuses = append(response.Statuses, orderStatus(l, request.Pass.Member, id, request.WithTimes))
			}
			refusal = apiserver.AnswerFrom(ctx, s.counts(l))
		}
		if err := s.readCores.Do(ctx, request.Pass.Member, func() { s.books.View(read) }); err != nil {
			return nil, err
		}
		if refusal != nil {
			return nil, refusal
		}
	}
	return response, nil
}

func orderStatus(l *ledger.Ledger, signer, id string, withTime bool) *pb.OrderStatus {
	if answer, digest, ok := l.Decided(signer, id); ok {
		var applied ledger.Time
		if withTime {
			applied = l.TimeOfAnswer(answer)
		}
		return &pb.OrderStatus{State: pb.OrderStatus_STATE_DECIDED, Result: resultOf(answer), Digest: digest[:], AppliedMs: applied.UnixMS, TimeLost: applied.Lost}
	}
	if l.Waiting(&protocol.Transaction{From: signer, ID: id}) {
		return &pb.OrderStatus{State: pb.OrderStatus_STATE_WAITING}
	}
	return &pb.OrderStatus{State: pb.OrderStatus_STATE_UNKNOWN}
}

func resultOf(answer ledger.Answer) *pb.Result {
	return &pb.Result{Refusal: api.Refusal(answer.Reason, ""), Version: answer.Version}
}
