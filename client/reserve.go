package client

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Reserve makes, draws or releases any number of reservations, whose requests
// are already signed, and returns a result for each that three authorities agree
// on. Beside an error it still returns the results that it has. A result has no
// version, so a position read just after it may not show it yet.
func (h *Handle) Reserve(ctx context.Context, requests ...protocol.Request) ([]Result, error) {
	results := make([]Result, len(requests))
	messages := make([]*pb.ReservationRequest, len(requests))
	var sendable []int
	for i, q := range requests {
		if carriable(q.ID, q.Member, q.Beneficiary, q.Asset, q.Reservation) {
			messages[i], sendable = api.FromRequest(q), append(sendable, i)
		} else {
			results[i] = Result{Answered: true, Reason: h.client.Network().CheckRequestTerms(&q)}
		}
	}
	parts := slices.Collect(slices.Chunk(sendable, api.MaxRequests))
	return results, h.write(ctx, protocol.Council, &h.client.reservePace, parts, results,
		func(ctx context.Context, n *node, pass *pb.Pass, part []int) ([]*pb.Result, error) {
			response, err := n.clearing.Reserve(ctx, &pb.ReserveRequest{Pass: pass, Requests: pick(messages, part)})
			return response.GetResults(), err
		})
}

// The states of a reservation, beside Unknown.
const (
	Locking  State = "locking"
	Refused  State = "refused"
	Held     State = "held"
	Ending   State = "ending" // it has its certificate, and the ledger's receipt is awaited
	Drawn    State = "drawn"
	Released State = "released"
)

// A Reservation describes a margin or guarantee reservation.
type Reservation struct {
	State State
	// Request is the request that made it.
	Request protocol.Request
	// Verdict is Commit for a draw, Abort for a release, and zero before either.
	Verdict protocol.Verdict
	// Certificate is the verified proof of the verdict, and is there whenever a verdict is.
	Certificate *protocol.Proof
}

// Reservation describes the reservation that a member made under an id, to that
// member or its beneficiary. Three authorities agree on it, or five on Unknown.
func (h *Handle) Reservation(ctx context.Context, member, id string) (Reservation, error) {
	if !carriable(member, id) {
		return Reservation{State: Unknown}, nil
	}
	p := poll[Reservation]{
		client: h.client, group: protocol.Council, pace: &h.client.readPace, rows: 1, need: believed(protocol.Council),
		same: func(a, b Reservation) bool {
			return a.State == b.State && a.Request == b.Request && a.Verdict == b.Verdict
		},
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[Reservation], error) {
			pass, err := h.pass(n)
			if err != nil {
				return nil, err
			}
			m, err := n.clearing.GetReservation(ctx, &pb.GetReservationRequest{Pass: pass, Member: member, Id: id})
			if err != nil {
				return nil, err
			}
			r := Reservation{State: stateOf(pb.GetReservationResponse_State_name, int32(m.State)), Request: api.ToRequest(m.Request)}
			r.Verdict, r.Certificate, err = h.client.checkVerdict(h.client.Network().RequestDigest(&r.Request), m.Verdict, m.Certificate)
			if err != nil {
				return nil, lie(err)
			}
			return []ballot[Reservation]{{value: r, need: needFor(r.State), partial: r.Verdict != 0 && r.Certificate == nil}}, nil
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}
