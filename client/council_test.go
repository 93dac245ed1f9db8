package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// against runs check with the vice in as many nodes of the group as may be faulty.
func against(t *testing.T, g protocol.Group, vices map[string]vice, check func(t *testing.T, w *world)) {
	vices["silent"], vices["refuses the auth token"], vices["keeps nothing"] = silent, refusing(protocol.BadPass), refusing(protocol.NotKept)
	for name, v := range vices {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.give(v, g, upTo(g.Faults())...)
			w.eachTurn(g, func() { check(t, w) })
		})
	}
}

func identity(id string) protocol.Identity {
	return protocol.Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob", TradeID: id}
}

func denying(m *pb.GetStatusResponse) { m.Statuses[0] = &pb.Status{State: pb.Status_STATE_UNKNOWN} }

func TestStatus(t *testing.T) {
	t.Parallel()
	against(t, council, map[string]vice{
		"denies":       byzantine(denying),
		"wrong cycle":  byzantine(func(m *pb.GetStatusResponse) { m.Statuses[0].Cycle++ }),
		"wild state":   byzantine(func(m *pb.GetStatusResponse) { m.Statuses[0].State = -5 }),
		"adds a part":  byzantine(func(m *pb.GetStatusResponse) { m.Statuses[0].Parts = []*pb.PartStatus{{Quantity: 1}} }),
		"too few rows": byzantine(func(m *pb.GetStatusResponse) { m.Statuses = nil }),
	}, func(t *testing.T, w *world) {
		got, err := w.alice.Status(w.ctx, identity("a"), identity("\xff"), identity("unknown"))
		want := []Status{{State: Settled, FirstCycle: 3, Cycle: 4}, {Reason: protocol.BadID}, {State: Unknown}}
		if w.must(err); !slices.EqualFunc(got, want, Status.Equal) {
			t.Fatalf("%+v", got)
		}
	})
}

// Two Byzantine nodes and the two honest nodes that did not sign may all deny what is saved.
func TestUnknownNeedsFive(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.give(byzantine(denying), council, 0, 1, 2, 3)
	w.eachTurn(council, func() {
		got, err := w.alice.Status(w.ctx, identity("a"))
		if w.must(err); got[0].State != Settled {
			t.Fatalf("%+v", got)
		}
	})
	w.give(silent, council, 4)
	if got, err := w.alice.Status(w.briefly(), identity("a")); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("%+v, %v", got, err)
	}
}

func uncertified(m *pb.GetCycleResponse) { m.Attempts[1].Certificate = nil }

func checkCycle(t *testing.T, w *world) {
	c, err := w.alice.Cycle(w.ctx, 6)
	if w.must(err); c.State != Committed || c.Settled != 9 || len(c.Attempts) != 2 {
		t.Fatalf("%+v", c)
	}
	for i, v := range []protocol.Verdict{protocol.Abort, protocol.Commit} {
		a := c.Attempts[i]
		if a.Verdict != v || a.Cycle != 6 || a.Legs != 4 || a.Cause != "" || a.Certificate == nil {
			t.Fatalf("%+v", a)
		}
		w.must(w.Network().VerifyCertificate(protocol.Certificate{Digest: a.Digest, Verdict: v}, a.Certificate))
	}
}

func TestCycle(t *testing.T) {
	t.Parallel()
	against(t, council, map[string]vice{
		"wrong count":      byzantine(func(m *pb.GetCycleResponse) { m.Settled++ }),
		"wrong cause":      byzantine(func(m *pb.GetCycleResponse) { m.Attempts[0].Cause = "deadline" }),
		"wrong legs":       byzantine(func(m *pb.GetCycleResponse) { m.Attempts[0].Legs++ }),
		"wrong verdict":    byzantine(func(m *pb.GetCycleResponse) { m.Attempts[0].Verdict = pb.Verdict_VERDICT_COMMIT }),
		"hides an attempt": byzantine(func(m *pb.GetCycleResponse) { m.Attempts = m.Attempts[:1] }),
		"short digest":     byzantine(func(m *pb.GetCycleResponse) { m.Attempts[0].Digest = []byte{1} }),
		"empty attempt":    byzantine(func(m *pb.GetCycleResponse) { m.Attempts[0] = &pb.Attempt{} }),
		"borrowed proof":   byzantine(func(m *pb.GetCycleResponse) { m.Attempts[0].Certificate = m.Attempts[1].Certificate }),
		"empty proof":      byzantine(func(m *pb.GetCycleResponse) { m.Attempts[0].Certificate = &pb.Proof{} }),
		"no proof":         byzantine(uncertified),
	}, checkCycle)
}

func TestOneNodeWithTheCertificateIsEnough(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.give(byzantine(uncertified), council, 0, 1, 2, 3, 4, 5)
	w.eachTurn(council, func() { checkCycle(t, w) })
}

func TestReserve(t *testing.T) {
	t.Parallel()
	against(t, council, map[string]vice{
		"claims success": byzantine(func(m *pb.ReserveResponse) { m.Results[0].Refusal = nil }),
		"too many rows":  byzantine(func(m *pb.ReserveResponse) { m.Results = append(m.Results, nil) }),
	}, func(t *testing.T, w *world) {
		requests := make([]protocol.Request, api.MaxRequests+5)
		for i := range requests {
			requests[i] = protocol.Request{Action: protocol.Margin, ID: fmt.Sprint(i)}
		}
		requests[0].ID, requests[1].ID = "short", "\xff"
		want := map[int]protocol.Reason{0: protocol.Shortfall, 1: protocol.BadID}
		results, err := w.alice.Reserve(w.ctx, requests...)
		w.must(err)
		for i, r := range results {
			if !r.Answered || r.Reason != want[i] {
				t.Fatalf("row %d: %+v", i, r)
			}
		}
	})
}

func TestReservation(t *testing.T) {
	t.Parallel()
	against(t, council, map[string]vice{
		"denies":       byzantine(func(m *pb.GetReservationResponse) { *m = pb.GetReservationResponse{State: 1} }),
		"wrong amount": byzantine(func(m *pb.GetReservationResponse) { m.Request.Amount++ }),
		"no request":   byzantine(func(m *pb.GetReservationResponse) { m.Request = nil }),
		"no proof":     byzantine(func(m *pb.GetReservationResponse) { m.Certificate = nil }),
		"bad proof":    byzantine(func(m *pb.GetReservationResponse) { m.Certificate.Index = 0 }),
	}, func(t *testing.T, w *world) {
		r, err := w.alice.Reservation(w.ctx, "alice", "m1")
		if w.must(err); r.State != Drawn || r.Request.Amount != 7 || r.Certificate == nil {
			t.Fatalf("%+v", r)
		}
		w.must(w.Network().VerifyCertificate(protocol.Certificate{Digest: w.Network().ReservationDigest(&r.Request), Verdict: protocol.Commit}, r.Certificate))
	})
}

func TestAListOfReservationsIsConfirmed(t *testing.T) {
	t.Parallel()
	against(t, council, map[string]vice{
		"hides one":    byzantine(func(m *pb.ListReservationsResponse) { m.Reservations = nil }),
		"wrong amount": byzantine(func(m *pb.ListReservationsResponse) { m.Reservations[0].Amount++ }),
		"wrong end":    byzantine(func(m *pb.ListReservationsResponse) { m.More = !m.More }),
	}, func(t *testing.T, w *world) {
		var ids []string
		for r, err := range w.alice.Reservations(w.ctx, "") {
			w.must(err)
			if r.State != Held || r.Request.Amount != 7 {
				t.Fatalf("%+v", r)
			}
			ids = append(ids, r.Request.ID)
		}
		if !slices.Equal(ids, []string{"m", "mm"}) {
			t.Fatal(ids)
		}
	})
}

func TestEvidenceIsJudgedHere(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	got, err := w.Evidence(w.ctx, 0)
	if w.must(err); len(got) != 1 || !slices.Equal(got[0].Equivocators, []protocol.NodeID{0}) {
		t.Errorf("%+v", got)
	}
	if _, err := w.Evidence(w.ctx, protocol.Nodes); err == nil {
		t.Error("a sixteenth node answered")
	}
}
