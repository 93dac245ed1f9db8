package client

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// The answer to number 2 is lost, and another desk then gives number 3.
func TestAMandateThatIsRepeatedAfterNoAnswerKeepsItsNumber(t *testing.T) {
	t.Parallel()
	for name, give := range map[string]func(context.Context, *Handle) (protocol.Mandate, error){
		"grant": func(ctx context.Context, h *Handle) (protocol.Mandate, error) {
			return h.SetMandate(ctx, "XAMS", protocol.Limits{Cash: 5})
		},
		"revocation": func(ctx context.Context, h *Handle) (protocol.Mandate, error) { return h.RevokeMandate(ctx, "XAMS") },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			serve := func(last uint64, submitted func(*pb.Result) error) {
				w.give(func(_ context.Context, response proto.Message) error {
					switch m := response.(type) {
					case *pb.SubmitMandatesResponse:
						return submitted(m.Results[0])
					case *pb.GetMandatesResponse:
						m.Mandates[0].Mandate.Number = last
					}
					return nil
				}, council, upTo(protocol.Authorities)...)
			}
			lost, lose := context.WithCancel(w.ctx)
			defer lose()
			serve(1, func(*pb.Result) error {
				lose()
				return api.Error(protocol.NotReady)
			})
			if m, err := give(lost, w.alice); m.Number != 2 || !maybeSaved(err) {
				t.Fatalf("the first try is number %d: %v", m.Number, err)
			}
			serve(3, func(r *pb.Result) error {
				r.Refusal = api.Refusal(protocol.BadMandateNumber, "")
				return nil
			})
			if m, err := give(w.ctx, w.alice); m.Number != 2 || !errors.Is(err, ErrOvertaken) {
				t.Fatalf("the repeat is number %d: %v", m.Number, err)
			}
			serve(3, func(*pb.Result) error { return nil })
			if m, err := give(w.ctx, w.alice); m.Number != 4 || err != nil {
				t.Errorf("the call after the answer is number %d: %v", m.Number, err)
			}
		})
	}
}

// A release is saved, but its answer is lost. Another desk then holds the trade again.
// loseNextAnswer returns a context that ends once the next row has been ordered. That row's answer never comes.
func (w *world) loseNextAnswer() context.Context {
	lost, lose := context.WithCancel(w.ctx)
	w.Cleanup(lose)
	for _, f := range w.fakes[:protocol.Authorities] {
		order := f.submit
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			if lost.Err() != nil {
				return order(r)
			}
			order(r)
			lose()
			return new(pb.SubmitResponse)
		}
	}
	return lost
}

func TestAReleaseThatIsRepeatedAfterNoAnswerLeavesALaterHold(t *testing.T) {
	t.Parallel()
	w, id := newWorld(t), identity("held")
	hold := func(replaces uint64) protocol.Side {
		return id.Modification(protocol.BuyerParty, "other-desk", protocol.Conditions{Version: replaces, Hold: true}).Side
	}
	trade := w.heldTrade(0, hold(0))
	lost := w.loseNextAnswer()
	if _, err := w.alice.Release(lost, id); !maybeSaved(err) {
		t.Fatalf("the first try ends with %v", err)
	}
	trade.order(hold(2))

	results, err := w.alice.Release(w.ctx, id)
	if w.must(err); !results[0].Overtaken || !trade.shown().Hold {
		t.Fatalf("the repeat has ended the other desk's hold: %+v", results[0])
	}
	results, err = w.alice.Release(w.ctx, id)
	if w.must(err); !results[0].Saved() || trade.shown().Hold {
		t.Errorf("the call after the answer is no new release: %+v", results[0])
	}
}

func TestAHoldAfterTheHandlesOwnReleaseIsNoRepeat(t *testing.T) {
	t.Parallel()
	w, id := newWorld(t), identity("held")
	trade := w.heldTrade(0, protocol.Side{})
	lost := w.loseNextAnswer()
	if _, err := w.alice.Hold(lost, id); !maybeSaved(err) {
		t.Fatalf("the first try ends with %v", err)
	}
	_, err := w.alice.Release(w.ctx, id)
	w.must(err)
	results, err := w.alice.Hold(w.ctx, id)
	if w.must(err); !results[0].Saved() || !trade.shown().Hold {
		t.Errorf("the last word is lost: %+v", results[0])
	}
}

func TestOneReplicaCanNeitherHideNorChangeATransactionsResult(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*pb.OrderStatus){
		"unknown":     func(s *pb.OrderStatus) { s.State = pb.OrderStatus_STATE_UNKNOWN },
		"refused":     func(s *pb.OrderStatus) { s.Result.Refusal = api.Refusal(protocol.Shortfall, "") },
		"other terms": func(s *pb.OrderStatus) { s.Digest[0]++ },
		"no digest":   func(s *pb.OrderStatus) { s.Digest = nil },
		"no result":   func(s *pb.OrderStatus) { s.Result = nil },
	} {
		w := newWorld(t)
		w.give(byzantine(func(m *pb.GetOrdersResponse) { lie(m.Statuses[0]) }), protocol.ReserveLedger, 0)
		w.eachTurn(protocol.ReserveLedger, func() {
			statuses, err := w.alice.Transactions(w.ctx, protocol.ReserveLedger, "P1")
			if w.must(err); statuses[0] != (TransactionStatus{State: Decided, Result: Result{Answered: true, Version: 7}, Digest: seed("P1")}) {
				t.Errorf("%s: %+v", name, statuses[0])
			}
		})
	}
}

func TestARequestIsAwaitedAtFiveAuthorities(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t), protocol.Request{ID: "margin"}
	w.give(refusing(protocol.NotReady), council, 0, 1)
	w.must(w.alice.AwaitRequest(w.ctx, q))
	w.give(refusing(protocol.NotReady), council, 2)
	if err := w.alice.AwaitRequest(w.briefly(), q); !maybeSaved(err) {
		t.Errorf("four authorities have it, and the wait ends with %v", err)
	}
}
