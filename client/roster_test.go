package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// fakeRoster is the handovers that one node tells of.
type fakeRoster struct{ *fake }

func (f fakeRoster) known() []protocol.Handover {
	if handovers := f.handovers.Load(); handovers != nil {
		return *handovers
	}
	return nil
}

func (f fakeRoster) GetHandovers(_ context.Context, r *pb.GetHandoversRequest) (*pb.GetHandoversResponse, error) {
	response, known := new(pb.GetHandoversResponse), f.known()
	for _, h := range known[min(len(known), int(r.After)):] {
		response.Handovers = append(response.Handovers, h.Append(nil))
	}
	return response, nil
}

func (f fakeRoster) around(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.EpochHeader, fmt.Sprint(len(f.known())))
		next.ServeHTTP(w, r)
	})
}

// retire replaces the first authorities by nodes that are nowhere to be reached. The
// retired ones go on serving, and only the others tell of it.
func (w *world) retire(count int) {
	var chain []protocol.Handover
	for seat := range count {
		change := protocol.ReplaceNode{Node: protocol.NodeID(seat), Info: protocol.NodeInfo{
			AttestKey: key("heir", seat).Public(), VoteKey: key("heir vote", seat).Public(), LinkKey: key("heir link", seat).Public(),
			PeerAddress: "127.0.0.1:1", APIAddress: "127.0.0.1:1",
		}}
		transition := protocol.Transition{Change: change}
		if seat > 0 {
			transition.Previous = chain[seat-1].Attestation.Claim.Root
		}
		a := protocol.Attestation{Claim: transition.Claim(uint32(seat + 1)), Epoch: uint32(seat)}
		for i := 2; i < protocol.Authorities; i++ {
			signature, _ := attestKeys()[i].Sign(w.Network().ClaimDigest(a.Claim))
			a.Shares = append(a.Shares, protocol.SignatureShare{Signer: uint8(i), Signature: signature})
		}
		chain = append(chain, protocol.Handover{Attestation: a, Transition: transition})
	}
	for _, f := range w.fakes[count:] {
		f.handovers.Store(&chain)
	}
}

// Three retired authorities are as many as a read needs, and they are asked first.
func TestANewClientDoesNotBelieveRetiredNodes(t *testing.T) {
	w := newWorld(t)
	w.retire(3)
	w.give(byzantine(func(m *pb.GetStatusResponse) { m.Statuses[0].Cycle = 99 }), protocol.Council, 0, 1, 2)
	for w.confirmRoster(w.ctx, protocol.Council); w.Network().Epoch() < 3 && w.ctx.Err() == nil; {
		<-w.probe(protocol.Council, 0) // On a busy host the answers may come after its timeout.
	}
	w.eachTurn(protocol.Council, func() {
		statuses, err := w.alice.Status(w.ctx, w.obligation("1").Identity)
		if w.must(err); statuses[0].Cycle != 4 {
			t.Errorf("it believed %+v", statuses[0])
		}
	})
}

// Two retired authorities and a Byzantine node agree, and that node's own answer gives them away.
func TestWhatRetiredNodesHaveSaidIsForgotten(t *testing.T) {
	w := newWorld(t)
	for !w.heardLately(protocol.Council) && w.ctx.Err() == nil {
		<-w.probe(protocol.Council, 0)
	}
	w.retire(2)
	w.give(byzantine(func(m *pb.GetStatusResponse) { m.Statuses[0].Cycle = 99 }), protocol.Council, 0, 1, 2)
	w.turns[protocol.Council].Store(protocol.Authorities - 1) // These three are asked first.
	statuses, err := w.alice.Status(w.ctx, w.obligation("1").Identity)
	if w.must(err); statuses[0].Cycle != 4 || w.Network().Epoch() != 2 {
		t.Errorf("in epoch %d it believed %+v", w.Network().Epoch(), statuses[0])
	}
}

// Every fake's acknowledgement has a share from one of the first three authorities.
func TestAnAcknowledgementNeedsThePresentKeys(t *testing.T) {
	w := newWorld(t)
	o := w.obligation("1")
	before, err := w.alice.Submit(w.ctx, o)
	w.must(err)
	w.retire(3)
	_, err = w.UnconfirmedInfo(w.ctx, 6)
	w.must(err)

	answers, err := w.alice.Submit(w.briefly(), o)
	if _, unanswered := errors.AsType[*UnansweredError](err); !unanswered || answers[0].Answered {
		t.Errorf("got %+v, error %v", answers[0], err)
	}
	w.must(w.Network().VerifyAnswer(&o, before[0].Answer, before[0].Proof))
}
