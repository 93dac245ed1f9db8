package client

import (
	"sync/atomic"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// The third refusal is held up until a fourth copy has been saved, whose answer never comes.
func TestNoRefusalIsBelievedThatALaterCopyMayHaveOutrun(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var calls atomic.Int32
	saved := make(chan struct{})
	for i := range protocol.Authorities {
		f := w.fakes[council.Node(i)]
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			call := calls.Add(1)
			switch call {
			case 3:
				<-saved
			case 4:
				close(saved)
				<-t.Context().Done()
			}
			if call <= 3 {
				return f.answerWith(r, protocol.Answer{Reason: protocol.MemberSuspended})
			}
			return f.answer(r)
		}
	}
	answers, err := w.alice.Submit(w.ctx, w.obligation("T"))
	if w.must(err); !answers[0].Saved() {
		t.Errorf("a saved trade is answered with %s", answers[0].Reason)
	}
}
