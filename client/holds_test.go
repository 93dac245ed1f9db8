package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// One hold is saved, and the other named an old version. The network fails before that one can be read again.
func TestAHoldThatIsPartlySavedIsNotReportedAsChangingNothing(t *testing.T) {
	w := newWorld(t)
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	var submitted atomic.Bool
	for _, f := range w.fakes[:protocol.Authorities] {
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			submitted.Store(true)
			response := new(pb.SubmitResponse)
			for i, m := range r.Obligations {
				answer := protocol.Answer{Cycle: 3}
				if m.TradeId == "stale" {
					answer = protocol.Answer{Reason: protocol.StaleVersion}
				}
				tree := protocol.TreeOf([][]byte{protocol.AppendAnswer(nil, new(api.ToObligation(m)), answer)})
				claim := tree.Claim(protocol.Slot{Kind: protocol.Answers, Number: uint64(i + 1)})
				response.Attestations = append(response.Attestations, f.attest(claim).Append(nil))
				response.Answers = append(response.Answers, &pb.Answer{Refusal: api.Refusal(answer.Reason, ""), Cycle: answer.Cycle, Attestation: new(uint32(i))})
			}
			return response
		}
	}
	w.give(func(_ context.Context, honest proto.Message) error {
		if submitted.Load() && len(honest.(*pb.GetStatusResponse).Statuses) == 1 {
			cancel()
			return api.Error(protocol.NotReady)
		}
		for _, s := range honest.(*pb.GetStatusResponse).Statuses {
			s.State, s.Cycle = pb.Status_STATE_PENDING, 0
		}
		return nil
	}, protocol.Council, 0, 1, 2, 3, 4, 5, 6)

	results, err := w.alice.Hold(ctx, w.obligation("saved").Identity, w.obligation("stale").Identity)
	if !results[0].Saved() {
		t.Fatalf("the first hold should be saved: %+v, %v", results[0], err)
	}
	if e, ok := errors.AsType[*UnansweredError](err); !ok || !e.MaybeSaved {
		t.Fatalf("a hold is saved, and the error says that the call changed nothing: %#v", err)
	}
}
