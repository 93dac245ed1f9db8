package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

// fakeMandates lists one mandate of alice's. Each authority has counted a little more than the one before it.
type fakeMandates struct {
	rpc.UnimplementedMandateServiceHandler
	node *fake
}

func (f fakeMandates) GetMandates(ctx context.Context, r *pb.GetMandatesRequest) (*pb.GetMandatesResponse, error) {
	return respond(ctx, f.node, r.Pass, &pb.GetMandatesResponse{Mandates: []*pb.MandateStatus{
		{Mandate: &pb.Mandate{Member: "alice", Venue: "XAMS", Number: 1}, Live: true, OpenCash: 100 + uint64(f.node.id)},
	}})
}

func (f fakeMandates) SubmitMandates(ctx context.Context, r *pb.SubmitMandatesRequest) (*pb.SubmitMandatesResponse, error) {
	return respond(ctx, f.node, r.Pass, &pb.SubmitMandatesResponse{Results: slices.Repeat([]*pb.Result{{}}, len(r.Mandates))})
}

// Two liars say that a revocation is in force as soon as one honest authority has it, and then list the mandate that it ended.
// The other four lag: each has the revocation only once it has been asked something.
func TestAReadAfterAMandateIsInForceNeverShowsTheOneBefore(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	revoked := func(m *pb.GetMandatesResponse) {
		m.Mandates[0] = &pb.MandateStatus{Mandate: &pb.Mandate{Member: "alice", Venue: "XAMS", Number: 2, Revoke: true}}
	}
	w.give(byzantineIn(revoked), council, 3) // The liars are 1 and 2, which are asked first.
	for _, i := range []int{0, 4, 5, 6} {
		var caughtUp atomic.Bool
		w.give(func(_ context.Context, response proto.Message) error {
			switch m := response.(type) {
			case *pb.SubmitMandatesResponse:
				if !caughtUp.Swap(true) {
					return api.Error(protocol.NotReady)
				}
			case *pb.GetMandatesResponse:
				if caughtUp.Swap(true) {
					revoked(m)
				}
			}
			return nil
		}, council, i)
	}
	w.turns[council].Store(0)
	w.must(w.alice.GiveMandate(w.ctx, &protocol.Mandate{Member: "alice", Venue: "XAMS", Number: 2, Revoke: true}))
	w.turns[council].Store(0)
	mandates, err := w.alice.Mandates(w.ctx, "")
	if w.must(err); mandates[0].Live {
		t.Errorf("after her revocation alice sees mandate %d live", mandates[0].Number)
	}
}

// The wait for five must need no word from the two that may be faulty, even while honest authorities differ.
func TestAMandateIsAnsweredWhateverTwoAuthoritiesDo(t *testing.T) {
	t.Parallel()
	says := func(reason protocol.Reason) vice {
		return byzantineIn(func(m *pb.SubmitMandatesResponse) { m.Results[0] = &pb.Result{Refusal: api.Refusal(reason, "")} })
	}
	for name, fault := range map[string]vice{
		"silent":       silent,
		"not ready":    refusing(protocol.NotReady),
		"quota spent":  says(protocol.QuotaSpent),
		"key replaced": says(protocol.KeyReplaced),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.give(fault, council, 1, 2)
			for overtaken, node := range []int{0, 3, 4, 5, 6} {
				w.turns[council].Store(0)
				err := w.alice.GiveMandate(w.ctx, &protocol.Mandate{Member: "alice", Venue: "XAMS", Number: 2, Revoke: true})
				if overtaken < 3 && err != nil || overtaken >= 3 && !errors.Is(err, ErrOvertaken) {
					t.Errorf("%d of five honest authorities have a later mandate, and alice is told: %v", overtaken, err)
				}
				w.give(says(protocol.BadMandateNumber), council, node)
			}
		})
	}
}

func TestAnOpenAmountThatIsTooLowIsNotCalledComplete(t *testing.T) {
	whole := func(cash, face uint64) MandateStatus {
		return MandateStatus{Open: protocol.Limits{Cash: cash, Face: face}}
	}
	part := func(cash, face uint64) MandateStatus {
		return MandateStatus{Open: protocol.Limits{Cash: cash, Face: face}, Incomplete: true}
	}
	for name, test := range map[string]struct {
		answers []MandateStatus
		want    string
	}{
		"trades flow":                       {answers: []MandateStatus{whole(1, 5), whole(2, 4), whole(3, 3), whole(4, 2), whole(5, 1)}, want: "{3 3} false"},
		"two lag":                           {answers: []MandateStatus{whole(9, 9), whole(9, 9), whole(9, 9), part(5, 5), part(5, 5)}, want: "{9 9} false"},
		"two lag, and two hide the cash":    {answers: []MandateStatus{whole(9, 9), whole(0, 9), whole(0, 9), part(5, 9), part(5, 9)}, want: "{5 9} true"},
		"two lag, and two hide face amount": {answers: []MandateStatus{whole(9, 9), whole(9, 0), whole(9, 0), part(9, 5), part(9, 5)}, want: "{9 5} true"},
		"three lag, and two deny it":        {answers: []MandateStatus{whole(5, 5), whole(5, 5), part(5, 5), part(5, 5), part(5, 5)}, want: "{5 5} true"},
	} {
		var said []mandatePage
		for _, answer := range test.answers {
			said = append(said, mandatePage{mandates: []MandateStatus{answer}})
		}
		m := withMiddleFigures([]MandateStatus{{}}, said)[0]
		if got := fmt.Sprint(m.Open, m.Incomplete); got != test.want {
			t.Errorf("%s: the amounts and whether they are incomplete are %s, want %s", name, got, test.want)
		}
	}
}

func TestTwoLiarsCannotHaveOpenAmountsCalledIncomplete(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.give(byzantine(func(m *pb.GetMandatesResponse) {
		m.Mandates[0].OpenCash = 0
		m.Incomplete = true
	}), council, 2, 3)
	// On a busy host the last two authorities may be too late for one read.
	for tries := 1; ; tries++ {
		w.turns[council].Store(0)
		mandates, err := w.alice.Mandates(w.ctx, "")
		w.must(err)
		if !mandates[0].Incomplete && mandates[0].Open.Cash >= 100 {
			return
		}
		if tries == 30 {
			t.Fatalf("alice sees %+v", mandates[0])
		}
	}
}

// A retired authority and two liars say that the mandate is full. The honest ones answer only after the handover is known.
func TestARetiredAuthorityHasNoSayInAnOpenAmount(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	asked := w.retireOnceHeard(w.Network(), council.Node(0))
	w.give(byzantine(func(m *pb.GetMandatesResponse) {
		asked()
		m.Mandates[0].OpenCash = protocol.NoLimit
	}), council, 0)
	w.give(byzantine(func(m *pb.GetMandatesResponse) { m.Mandates[0].OpenCash = protocol.NoLimit }), council, 1, 2)
	w.give(func(context.Context, proto.Message) error {
		if w.Network().Epoch() == 0 {
			return api.Error(protocol.NotReady)
		}
		return nil
	}, council, 3, 4, 5, 6)
	mandates, err := w.alice.Mandates(w.ctx, "")
	if w.must(err); mandates[0].Open.Cash == protocol.NoLimit {
		t.Errorf("alice believes that %d is open", mandates[0].Open.Cash)
	}
}

// The handover becomes known while the last two authorities are asked. Of the five that have answered, one is then retired and two lie.
func TestOpenAmountsAreReadAgainAfterAHandoverAmidTheLastFigures(t *testing.T) {
	// On a busy host the last two authorities may be too late. The handover may then become known only after the read.
	for tries := 1; ; tries++ {
		w := newWorld(t)
		handover := w.handover(nil, council.Node(0), "127.0.0.1:1")
		w.give(byzantine(func(m *pb.GetMandatesResponse) {
			m.Mandates[0].OpenCash = 0
			m.Incomplete = true
		}), council, 0, 1, 2)
		w.give(func(ctx context.Context, _ proto.Message) error {
			if deadline, _ := ctx.Deadline(); time.Until(deadline) <= lastFiguresPatience {
				return errors.Join(api.Error(protocol.NotReady), w.Network().Learn(handover))
			}
			if w.Network().Epoch() == 0 {
				return api.Error(protocol.NotReady)
			}
			return nil
		}, council, 5, 6)
		began := time.Now()
		mandates, err := w.alice.Mandates(w.ctx, "")
		if w.must(err); mandates[0].Open.Cash >= 100 {
			return
		}
		if inTime := time.Since(began) < lastFiguresPatience; inTime && w.Network().Epoch() == 1 || tries == 30 {
			t.Fatalf("every honest authority has counted 100 or more, and alice sees %d", mandates[0].Open.Cash)
		}
	}
}

// Otherwise it would overtake a revocation that another desk gave while it waited for the council.
func TestAMandateThatWaitsForTheCouncilKeepsTheTimeOfItsCall(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var askedMS atomic.Uint64
	w.give(byzantineIn(func(m *pb.GetMandatesResponse) {
		askedMS.CompareAndSwap(0, uint64(time.Now().UnixMilli()))
		time.Sleep(20 * time.Millisecond)
		m.NowMs = uint64(time.Now().UnixMilli())
	}), council, 0, 1, 2, 3, 4, 5, 6)
	calledMS := uint64(time.Now().UnixMilli())
	m, err := w.alice.NextMandate(w.ctx, "XAMS", protocol.Limits{Cash: 5})
	if w.must(err); m.DecidedAtMS < calledMS || m.DecidedAtMS > askedMS.Load() {
		t.Errorf("the mandate is dated %d, but the call began between %d and %d", m.DecidedAtMS, calledMS, askedMS.Load())
	}
}

// The council answers only after another desk's revocation, which is so many milliseconds old by then.
func TestAMandateThatWaitsForTheCouncilYieldsToALaterRevocation(t *testing.T) {
	t.Parallel()
	for ageMS, want := range map[uint64]error{1: ErrOvertaken, 3_600_000: nil} {
		w := newWorld(t)
		w.give(byzantineIn(func(m *pb.GetMandatesResponse) {
			time.Sleep(20 * time.Millisecond)
			m.Mandates = []*pb.MandateStatus{{Mandate: &pb.Mandate{Member: "alice", Venue: "XAMS", Number: 2, Revoke: true}, YoungerThanMs: ageMS}}
			m.NowMs = uint64(time.Now().UnixMilli())
		}), council, 0, 1, 2, 3, 4, 5, 6)
		if _, err := w.alice.SetMandate(w.ctx, "XAMS", protocol.Limits{Cash: 5}); !errors.Is(err, want) {
			t.Errorf("after a revocation that is %d ms old, the call ends with %v", ageMS, err)
		}
		m, err := w.alice.RevokeMandate(w.ctx, "XAMS")
		if w.must(err); m.DecidedAtMS == 0 {
			t.Error("a revocation signs no time")
		}
	}
}
