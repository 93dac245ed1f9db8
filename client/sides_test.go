package client

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// fakeAllegements is how many sides every fake says that alice has against bob. Each has its number for its reference.
const fakeAllegements = api.SidesPerPage + 100

func allegement(reference any) *pb.SideId {
	return &pb.SideId{TradeDate: 20270104, Buyer: "alice", Seller: "bob", Sender: pb.Party_PARTY_BUYER, Reference: fmt.Sprint(reference)}
}

// ListSides ends each node's page at another place, as honest nodes do while sides come and go.
func (f *fake) ListSides(ctx context.Context, r *pb.ListSidesRequest) (*pb.ListSidesResponse, error) {
	response := new(pb.ListSidesResponse)
	for number := r.From.Number; number < fakeAllegements; number++ {
		if len(response.Sides) == api.SidesPerPage-f.id.Index() {
			response.Next = &pb.SideCursor{Number: number}
			break
		}
		response.Sides = append(response.Sides, allegement(number))
	}
	return respond(ctx, f, r.Pass, response)
}

func (f *fake) GetSides(ctx context.Context, r *pb.GetSidesRequest) (*pb.GetSidesResponse, error) {
	response := new(pb.GetSidesResponse)
	for _, id := range r.Sides {
		status := &pb.SideStatus{State: pb.SideStatus_STATE_UNKNOWN}
		if number, err := strconv.ParseUint(id.Reference, 10, 64); err == nil {
			status = &pb.SideStatus{State: pb.SideStatus_STATE_UNMATCHED, Number: number, Terms: &pb.Obligation{Isin: bond, Quantity: 1, Cash: 5}}
		}
		response.Statuses = append(response.Statuses, status)
	}
	return respond(ctx, f, r.Pass, response)
}

func TestTwoAuthoritiesCanNeitherHideNorInventAllegements(t *testing.T) {
	for name, falsePage := range map[string]*pb.ListSidesResponse{
		"none at all":     {},
		"a leap":          {Next: &pb.SideCursor{Other: math.MaxUint32}},
		"a tiny step":     {Next: &pb.SideCursor{Number: 1}},
		"invented sides":  {Sides: []*pb.SideId{allegement("invented"), {}}},
		"some over again": {Sides: []*pb.SideId{allegement(0), allegement(fakeAllegements - 1)}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.give(byzantine(func(m proto.Message) {
				switch m := m.(type) {
				case *pb.ListSidesResponse:
					m.Sides = falsePage.Sides
					m.Next = falsePage.Next
				case *pb.GetSidesResponse:
					for i := range m.Statuses {
						m.Statuses[i] = &pb.SideStatus{State: pb.SideStatus_STATE_UNMATCHED, Terms: &pb.Obligation{Cash: 6}}
					}
				}
			}), protocol.Council, 0, 1)
			w.eachTurn(protocol.Council, func() {
				listed := 0
				for side, err := range w.bob.Allegements(w.ctx, SideQuery{}) {
					w.must(err)
					if side.Reference != fmt.Sprint(listed) || side.Terms.Cash != 5 {
						t.Fatalf("allegement %d is %+v", listed, side)
					}
					listed++
				}
				if listed != fakeAllegements {
					t.Fatalf("%d allegements are listed, of %d", listed, fakeAllegements)
				}
			})
		})
	}
}

// The SDK believes no refusal that rests on an outdated configuration version (G5), its own included.
func TestSidesWithAMemberWhoIsNewerThanTheGenesisCanBeListed(t *testing.T) {
	w := newWorld(t)
	w.tell(1, w.admitCarol(5), 0, 1, 2, 3, 4, 5, 6)
	w.give(func(_ context.Context, list proto.Message) error {
		proto.Reset(list) // She has sent none.
		return nil
	}, protocol.Council, 0, 1, 2, 3, 4, 5, 6)
	for _, err := range w.bob.Allegements(w.ctx, SideQuery{With: "carol"}) {
		if err != nil {
			t.Fatalf("every authority knows Carol, and the SDK says: %v", err)
		}
	}
}

// Carol was admitted after the genesis, and the SDK has yet to hear of that. Her allegements take two pages.
func TestAListHasAllTheSidesOfAMemberWhomTheSDKDoesNotKnowYet(t *testing.T) {
	const carol = 2
	w := newWorld(t)
	w.tell(1, w.admitCarol(5), 0, 1, 2, 3, 4, 5, 6)
	w.give(byzantineIn(func(page *pb.ListSidesResponse) {
		for _, side := range page.Sides {
			side.Buyer = "carol"
		}
		if page.Next != nil {
			page.Next.Other = carol
		}
	}), protocol.Council, 0, 1, 2, 3, 4, 5, 6)
	listed := 0
	for side, err := range w.bob.Allegements(w.ctx, SideQuery{}) {
		w.must(err)
		if side.Reference != fmt.Sprint(listed) {
			t.Fatalf("allegement %d is %+v", listed, side)
		}
		listed++
	}
	if listed != fakeAllegements {
		t.Errorf("%d allegements are listed, of %d", listed, fakeAllegements)
	}
}

// A shard keeps a request for any saved trade, since it does not know what has ended. The fakes say that the trade has settled.
func TestARequestToCancelATradeThatHasEndedIsTooLate(t *testing.T) {
	w := newWorld(t)
	for _, f := range w.fakes[:protocol.Authorities] {
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			return f.answerWith(r, protocol.Answer{Reason: protocol.CancellationRequested})
		}
	}
	results, err := w.alice.RequestCancellation(w.ctx, w.obligation("T1").Identity)
	w.must(err)
	if r := results[0]; !r.Kept() || !r.Decided || r.Won || r.Status.State != Settled {
		t.Errorf("kept: %v, decided: %v, won: %v, status: %q", r.Kept(), r.Decided, r.Won, r.Status.State)
	}
}

func TestARequestToCancelATradeThatEndsMeanwhileIsTooLate(t *testing.T) {
	w := newWorld(t)
	var requested atomic.Bool
	for _, f := range w.fakes[:protocol.Authorities] {
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			requested.Store(true)
			return f.answerWith(r, protocol.Answer{Reason: protocol.CancellationRequested})
		}
	}
	w.give(byzantineIn(func(m *pb.GetStatusResponse) {
		if !requested.Load() {
			m.Statuses[0] = &pb.Status{State: pb.Status_STATE_PENDING, FirstCycle: 3}
		}
	}), council, upTo(protocol.Authorities)...)
	results, err := w.alice.RequestCancellation(w.ctx, w.obligation("T1").Identity)
	if w.must(err); !results[0].Decided || results[0].Won {
		t.Errorf("the trade has settled, and its request is told %+v", results[0])
	}
}
