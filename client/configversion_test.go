package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

// A fakeGovernance tells of the amendments and the motion that it is given.
type fakeGovernance struct {
	rpc.UnimplementedGovernanceServiceHandler
	knows  atomic.Pointer[pb.GetAmendmentsResponse]
	motion atomic.Pointer[pb.Docket]
	// petition, if set, is listed beside the motion.
	petition atomic.Pointer[pb.Petition]
	// keyReplaced makes it refuse to list the motions.
	keyReplaced atomic.Bool
}

func (f *fakeGovernance) GetMotions(context.Context, *pb.GetMotionsRequest) (*pb.GetMotionsResponse, error) {
	if f.keyReplaced.Load() {
		return nil, api.Error(protocol.BadPass)
	}
	response := &pb.GetMotionsResponse{Dockets: []*pb.Docket{f.motion.Load()}}
	if p := f.petition.Load(); p != nil {
		response.Petitions = []*pb.Petition{p}
	}
	return response, nil
}

func (f *fakeGovernance) GetAmendments(_ context.Context, r *pb.GetAmendmentsRequest) (*pb.GetAmendmentsResponse, error) {
	all := f.knows.Load()
	amendments := all.GetAmendments()
	return &pb.GetAmendmentsResponse{Edition: all.GetEdition(), Amendments: amendments[min(int(r.After), len(amendments)):]}, nil
}

// admitCarol returns the first amendment with so many approvals, and a true seal.
func (w *world) admitCarol(approvals int) *pb.SealedAmendment {
	return w.amendment(2, protocol.Admit{Member: "carol", Key: key("carol").Public()}, approvals)
}

// amendment is admitCarol for any change and cycle.
func (w *world) amendment(cycle uint64, change protocol.Change, approvals int) *pb.SealedAmendment {
	a := protocol.Amendment{ConfigVersion: 1, Cycle: cycle, Motion: protocol.Motion{Lapses: 1, Changes: []protocol.Change{change}}}
	for id := range protocol.NodeID(approvals) {
		signature, _ := key(id.String() + " operator").Sign(w.Network().MotionDigest(a.Motion))
		a.Approvals = append(a.Approvals, protocol.SignatureShare{Signer: uint8(id), Signature: signature})
	}
	return &pb.SealedAmendment{Amendment: a.Append(nil), Seal: w.fakes[0].attest(a.Claim()).Append(nil)}
}

func (w *world) tell(configVersion uint32, amendment *pb.SealedAmendment, authorities ...int) {
	for _, i := range authorities {
		w.fakes[i].governance.knows.Store(&pb.GetAmendmentsResponse{Edition: configVersion, Amendments: []*pb.SealedAmendment{amendment}})
	}
}

// Two Byzantine nodes and two authorities that lag all deny a new member, and each is asked first in turn.
func TestARefusalByAnOldConfigVersionIsNotBelieved(t *testing.T) {
	w := newWorld(t)
	genesis := w.Network()
	w.tell(1, w.admitCarol(5), 4, 5, 6)
	for i, f := range w.fakes[:protocol.Authorities] {
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			reason := protocol.UnknownMember
			if i >= 2 && r.Pass.Edition > 0 {
				if reason = protocol.NotReady; i >= 4 {
					return f.answer(r)
				}
			}
			return &pb.SubmitResponse{Answers: []*pb.Answer{{Refusal: api.Refusal(reason, "")}}}
		}
	}
	w.eachTurn(protocol.Council, func() {
		w.network.Store(genesis)
		o := w.obligation("T1")
		o.Seller = "carol"
		answers, err := w.alice.Submit(w.ctx, o)
		if w.must(err); !answers[0].Saved() || w.Network().ConfigVersion != 1 {
			t.Fatalf("got %+v in configuration version %d", answers[0], w.Network().ConfigVersion)
		}
	})
}

func TestARefusalThatCannotBeConfirmedIsNoAnswer(t *testing.T) {
	w := newWorld(t)
	for _, f := range w.fakes[:protocol.Authorities] {
		f.submit = func(*pb.SubmitRequest) *pb.SubmitResponse {
			return &pb.SubmitResponse{Answers: []*pb.Answer{{Refusal: api.Refusal(protocol.UnknownMember, "")}}}
		}
	}
	for _, f := range w.fakes[:3] {
		f.governance.knows.Store(&pb.GetAmendmentsResponse{Edition: 1}) // with no seal yet
	}
	answers, err := w.alice.Submit(w.briefly(), w.obligation("T1"))
	if _, ok := errors.AsType[*UnansweredError](err); !ok || answers[0].Answered {
		t.Fatalf("got %+v, %v", answers[0], err)
	}
}

func TestOnlyAProvenAmendmentIsLearnt(t *testing.T) {
	w := newWorld(t)
	good := w.admitCarol(5)
	edited := func(edit func(*pb.SealedAmendment)) *pb.SealedAmendment {
		m := proto.CloneOf(good)
		edit(m)
		return m
	}
	for name, forged := range map[string]*pb.SealedAmendment{
		"four approvals": w.admitCarol(4),
		"no seal":        edited(func(m *pb.SealedAmendment) { m.Seal = nil }),
		"a forged seal":  edited(func(m *pb.SealedAmendment) { m.Seal[len(m.Seal)-40] ^= 1 }),
		"another cycle":  edited(func(m *pb.SealedAmendment) { m.Amendment[2]++ }),
	} {
		w.tell(9, forged, 0, 1)
		w.eachTurn(protocol.Council, func() {
			if w.must(w.Refresh(w.ctx)); w.Network().ConfigVersion != 0 {
				t.Fatalf("an amendment with %s was learnt", name)
			}
		})
	}
	w.tell(1, good, 2, 3, 4)
	w.must(w.Refresh(w.ctx))
	if _, ok := w.Network().Member("carol"); !ok {
		t.Fatal("a true amendment was not learnt")
	}
}

// The authorities forget old motions, and list none for a key that has been replaced, which the awaited motion may have done.
func TestAnEnactedMotionIsKnownWithoutTheListOfMotions(t *testing.T) {
	change := protocol.ReplaceOperator{Authority: 0, Key: key("successor").Public()}
	enacted := protocol.Motion{Lapses: 1, Changes: []protocol.Change{change}}
	listed := protocol.Motion{Lapses: 2, Changes: []protocol.Change{protocol.Halt{}}}
	for _, refusal := range []protocol.Reason{protocol.UnknownMotion, protocol.BadPass} {
		w := newWorld(t)
		w.tell(1, w.amendment(9, change, 5), 0, 1, 2, 3, 4, 5, 6)
		for _, f := range w.fakes[:protocol.Authorities] {
			f.governance.motion.Store(&pb.Docket{Motion: listed.Append(nil), State: pb.Docket_STATE_LAPSED})
			f.governance.keyReplaced.Store(refusal == protocol.BadPass)
		}
		operator, digest := &Operator{handle: w.alice}, w.Network().MotionDigest(enacted)

		got, err := operator.Await(w.ctx, digest)
		if want := (MotionStatus{Digest: digest, State: Enacted, Approvers: []int{0, 1, 2, 3, 4}, Cycle: 8}); err != nil || !sameMotionStatus(got, want) {
			t.Errorf("the enacted motion is %+v: %v", got, err)
		}
		_, err = operator.Await(w.ctx, protocol.Hash{1})
		if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Reason != refusal {
			t.Errorf("another motion gets %v, and not %s", err, refusal)
		}
	}
}

func TestAFalseConfigVersionCostsOneRefresh(t *testing.T) {
	w := newWorld(t)
	for range 100 {
		w.hearOfConfigVersion(0, 7)
	}
	w.must(w.Refresh(w.ctx))

	// An honest node's news is still heeded.
	amended := w.news.next()
	w.tell(1, w.admitCarol(5), 2, 3, 4, 5, 6)
	w.hearOfConfigVersion(6, 1)
	select {
	case <-amended:
	case <-w.ctx.Done():
		t.Fatal("the client did not learn the amendment")
	}
	// One refresh is the test's own, and one is the honest node's.
	if refreshes := w.refreshes.begun.Load(); refreshes > 3 {
		t.Fatalf("100 false claims led to %d refreshes", refreshes-2)
	}
}
