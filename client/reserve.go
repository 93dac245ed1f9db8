package client

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Reserve makes, draws or releases any number of reservations, or parts of them, whose requests
// are already signed, and returns a result for each that three authorities agree
// on. Beside an error it still returns the results that it has. A result has no
// version, so call [Handle.CatchUp] before a read of positions that must show it, as [Handle.Funding] does.
// A reservation whose funds a cycle has locked is answered once the cycle lets go of them, or from version 3 a few seconds after a deposit covers it.
func (h *Handle) Reserve(ctx context.Context, requests ...protocol.Request) ([]Result, error) {
	results := make([]Result, len(requests))
	messages := make([]*pb.ReservationRequest, len(requests))
	var sendable []int
	for i, q := range requests {
		if carriable(q.ID, q.Member, q.Beneficiary, q.Asset, q.Reservation) {
			messages[i] = api.FromRequest(q)
			sendable = append(sendable, i)
		} else {
			results[i] = Result{Answered: true, Reason: h.client.Network().CheckRequestTerms(&q)}
		}
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	waiting := &reminders{handle: h, smallest: map[string]protocol.Request{}}
	write := func(rows []int) error {
		return h.write(ctx, protocol.Council, &h.client.reservePace, slices.Collect(slices.Chunk(rows, api.MaxRequests)), results,
			func(ctx context.Context, n *node, authToken *pb.Pass, part []int) ([]*pb.Result, error) {
				asked := pick(messages, part)
				response, err := n.clearing.Reserve(ctx, &pb.ReserveRequest{Pass: authToken, Requests: asked})
				waiting.hear(watching, asked, response.GetResults())
				return response.GetResults(), err
			})
	}
	cash, bonds := byLedger(requests, sendable)
	if len(cash) == 0 || len(bonds) == 0 {
		return results, write(sendable)
	}
	cashErr := make(chan error, 1)
	go func() { cashErr <- write(cash) }()
	bondsErr := write(bonds)
	return results, AfterSending(protocol.Council, cmp.Or(<-cashErr, bondsErr))
}

// byLedger divides some rows, since a call waits for each ledger that it names. A row that repeats an id stays behind the first.
func byLedger(requests []protocol.Request, rows []int) (cash, bonds []int) {
	onCash := map[[2]string]bool{}
	for _, row := range rows {
		q := &requests[row]
		id := [2]string{q.Signer(), q.ID}
		if _, repeated := onCash[id]; !repeated {
			onCash[id] = q.Asset == protocol.CashName
		}
		if onCash[id] {
			cash = append(cash, row)
		} else {
			bonds = append(bonds, row)
		}
	}
	return cash, bonds
}

// AwaitRequest sends a request again until five authorities have its result. Any three include one of them, so from then on
// [Handle.Reservation] and [Handle.Reservations] show it through every handle, unless an authority lies. Only [AtLeast] rules that out too.
func (h *Handle) AwaitRequest(ctx context.Context, q protocol.Request) error {
	quorum := protocol.Council.Quorum()
	p := poll[Result]{
		client: h.client, group: protocol.Council, pace: &h.client.reservePace, rows: 1, need: quorum, write: true, same: alike[Result],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[Result], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			response, err := n.clearing.Reserve(ctx, &pb.ReserveRequest{Pass: authToken, Requests: []*pb.ReservationRequest{api.FromRequest(q)}})
			var ballots []ballot[Result]
			for _, m := range response.GetResults() {
				b := resultBallot(protocol.Council, m)
				b.needReached = quorum
				b.reached = b.value.Answered && !b.dated
				ballots = append(ballots, b)
			}
			return ballots, err
		},
	}
	_, err := p.run(ctx)
	return AfterSending(protocol.Council, err)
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
	// Since is the cycle that was open when it was locked. It is 0 until then, and for one that ended before protocol version 4.
	Since uint64
	// IDUsed says that it is Unknown for good, since the caller has used this id of its own for another request.
	IDUsed bool
	// PartsDrawn and PartsReleased have been taken under certificates of their own. State and Verdict are those of the rest.
	PartsDrawn, PartsReleased uint64
}

// Left returns what is still reserved, or what was when the reservation got its verdict. A draw or a release of the whole must name it.
func (r Reservation) Left() uint64 { return r.Request.Amount - r.PartsDrawn - r.PartsReleased }

// Reservation describes the reservation that a member made under an id, to that
// member or its beneficiary. Three authorities agree on it, or five on Unknown.
func (h *Handle) Reservation(ctx context.Context, member, id string) (Reservation, error) {
	return h.ReservationPart(ctx, member, id, "")
}

// ReservationPart is [Handle.Reservation] for the part that the beneficiary has drawn or released under an id of its own. It has that request, and
// the part's certificate. It is Unknown if the request was refused. A part that took all that was left has ended the reservation, which is then described.
func (h *Handle) ReservationPart(ctx context.Context, member, id, part string) (Reservation, error) {
	if !carriable(member, id, part) {
		return Reservation{State: Unknown}, nil
	}
	p := poll[Reservation]{
		client: h.client, group: protocol.Council, pace: &h.client.readPace, rows: 1, need: believed(protocol.Council),
		same: func(a, b Reservation) bool {
			return a.State == b.State && a.Request == b.Request && a.Verdict == b.Verdict && a.Since == b.Since && a.IDUsed == b.IDUsed &&
				a.PartsDrawn == b.PartsDrawn && a.PartsReleased == b.PartsReleased
		},
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[Reservation], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			m, err := n.clearing.GetReservation(ctx, &pb.GetReservationRequest{Pass: authToken, Member: member, Id: id, Part: part})
			if err != nil {
				return nil, err
			}
			r := Reservation{
				State: stateOf(pb.GetReservationResponse_State_name, int32(m.State)), Request: api.ToRequest(m.Request), Since: m.SinceCycle, IDUsed: m.IdUsed,
				PartsDrawn: m.PartsDrawn, PartsReleased: m.PartsReleased,
			}
			r.Verdict, r.Certificate, err = h.client.checkVerdict(h.client.Network().ReservationDigest(&r.Request), m.Verdict, m.Certificate)
			if err != nil {
				return nil, falsify(err)
			}
			need := needFor(r.State)
			if r.IDUsed {
				need = believed(protocol.Council)
			}
			return []ballot[Reservation]{{value: r, need: need, partial: r.Verdict != 0 && r.Certificate == nil}}, nil
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}

// An OpenReservation is one that a ledger has locked, and has not yet reported as drawn or released.
type OpenReservation struct {
	// Request has the terms of the request that made it, without the signature, and with the amount that is left.
	Request protocol.Request
	State   State // Held or Ending
	// Since is the cycle that was open when it was locked.
	Since uint64
}

type reservationPage struct {
	reservations []OpenReservation
	more         bool
}

// Reservations lists the open reservations that the member has made or that are in its favour.
// Unless holder is empty, it lists only those that the holder made. Three authorities agree on each
// page, which may lag like any read. Pages are read at different moments: a reservation that is open
// at all of those is listed exactly once, and one that is made or ended meanwhile may be missing.
func (h *Handle) Reservations(ctx context.Context, holder string) iter.Seq2[OpenReservation, error] {
	return h.ReservationsAfter(ctx, holder, "", "")
}

// ReservationsAfter is [Handle.Reservations] from after the one that a member has made with an id.
func (h *Handle) ReservationsAfter(ctx context.Context, holder, member, id string) iter.Seq2[OpenReservation, error] {
	return func(yield func(OpenReservation, error) bool) {
		if !carriable(holder) || !carriable(member) || !carriable(id) {
			yield(OpenReservation{}, &RefusedError{Reason: protocol.UnknownMember})
			return
		}
		last := protocol.Request{Member: member, ID: id}
		for more := true; more; {
			page, err := h.reservationsAfter(ctx, holder, last)
			if err != nil {
				yield(OpenReservation{}, err)
				return
			}
			for _, r := range page.reservations {
				if !yield(r, nil) {
					return
				}
				last = r.Request
			}
			more = page.more
		}
	}
}

func (h *Handle) reservationsAfter(ctx context.Context, holder string, last protocol.Request) (reservationPage, error) {
	p := poll[reservationPage]{
		client: h.client, group: protocol.Council, pace: &h.client.pagePace, rows: 1, need: believed(protocol.Council),
		same: func(a, b reservationPage) bool {
			return a.more == b.more && slices.Equal(a.reservations, b.reservations)
		},
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[reservationPage], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			m, err := n.clearing.ListReservations(ctx, &pb.ListReservationsRequest{Pass: authToken, Holder: holder, AfterMember: last.Member, AfterId: last.ID})
			if err != nil {
				return nil, err
			}
			if len(m.Reservations) > api.ReservationsPerPage {
				return nil, falsify("the page of reservations is too long")
			}
			page := reservationPage{more: m.More}
			for _, r := range m.Reservations {
				page.reservations = append(page.reservations, openReservation(r))
			}
			return []ballot[reservationPage]{{value: page, need: believed(protocol.Council)}}, nil
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}

func openReservation(m *pb.OpenReservation) OpenReservation {
	r := OpenReservation{State: Held, Since: m.GetSinceCycle(), Request: protocol.Request{
		Action: protocol.Margin, ID: m.GetId(), Member: m.GetMember(), Beneficiary: m.GetBeneficiary(), Asset: m.GetAsset(), Amount: m.GetAmount(),
	}}
	if m.GetGuarantee() {
		r.Request.Action = protocol.Guarantee
	}
	if m.GetEnding() {
		r.State = Ending
	}
	return r
}
