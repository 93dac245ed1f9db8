package client

import (
	"context"
	"errors"
	"sync"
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

// A heldTrade is the log's record of alice's modifications of one trade, which all the fake authorities share.
type heldTrade struct {
	mu sync.Mutex
	// saved has the modification that replaced each version.
	saved []protocol.Side
	// lag is how many versions the next statuses leave out. It ends with the next row that is ordered.
	lag int
}

func (w *world) heldTrade(lag int, saved ...protocol.Side) *heldTrade {
	trade := &heldTrade{saved: saved, lag: lag}
	for _, f := range w.fakes[:protocol.Authorities] {
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			return f.answerWith(r, trade.order(api.ToObligation(r.Obligations[0]).Side))
		}
	}
	w.give(byzantine(func(m *pb.GetStatusResponse) {
		own := trade.shown()
		m.Statuses[0] = &pb.Status{State: pb.Status_STATE_PENDING, FirstCycle: 3, Own: &pb.Conditions{Version: own.Version, Hold: own.Hold}}
	}), council, upTo(protocol.Authorities)...)
	return trade
}

func (h *heldTrade) order(row protocol.Side) protocol.Answer {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lag = 0
	if row.Replaces == uint64(len(h.saved)) {
		h.saved = append(h.saved, row)
	}
	if h.saved[row.Replaces] != row {
		return protocol.Answer{Reason: protocol.StaleVersion}
	}
	return protocol.Answer{Cycle: 3}
}

func (h *heldTrade) shown() protocol.Conditions {
	h.mu.Lock()
	defer h.mu.Unlock()
	version := len(h.saved) - h.lag
	return protocol.Conditions{Version: uint64(version), Hold: h.saved[version-1].Hold}
}

// One desk has read version 0, and another has then held the trade. The first desk's release went on to
// replace that hold, but had no answer. It is repeated with the version that was read at first.
func TestARepeatedReleaseIsCalledOvertakenOnlyIfItsFirstTryIsDead(t *testing.T) {
	t.Parallel()
	id := identity("held")
	hold := id.Modification(protocol.BuyerParty, "other-desk", protocol.Conditions{Hold: true}).Side
	firstTry := id.Modification(protocol.BuyerParty, "first-try", protocol.Conditions{Version: 1}).Side
	repeat := func(w *world) Modified {
		results, err := w.alice.ModifyUpTo(w.ctx, func(c *protocol.Conditions) { c.Hold = false }, []uint64{0}, id)
		w.must(err)
		return results[0]
	}

	t.Run("a liar keeps the first try for later", func(t *testing.T) {
		w := newWorld(t)
		trade := w.heldTrade(0, hold)
		result := repeat(w)
		if !result.Overtaken || result.Saved() {
			t.Fatalf("the other desk's hold should be left alone: %+v", result)
		}
		trade.order(firstTry)
		if now := trade.shown(); !now.Hold || now != result.Conditions {
			t.Errorf("alice was told that her release changed nothing, and that she has %+v, but she has %+v", result.Conditions, now)
		}
	})
	t.Run("the first try is saved, and the status lags", func(t *testing.T) {
		w := newWorld(t)
		w.heldTrade(1, hold, firstTry)
		if result := repeat(w); result.Overtaken || !result.Saved() {
			t.Errorf("the trade is released, and alice is told that it is still on hold: %+v", result)
		}
	})
}
