package gateway

import (
	"cmp"
	"context"
	"math"
	"net/url"
	"slices"

	"golang.org/x/sync/errgroup"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

func (g *Gateway) planTransfer(f *form, reference string, t *gw.Transfer) plan {
	posting := protocol.Posting{Member: t.To, Asset: t.Asset, Amount: f.amount(t.Asset, t.Amount)}
	o := protocol.Transaction{Ledger: protocol.LedgerOf(t.Asset), Kind: protocol.Transfer, ID: reference, From: g.firm.Name(), Postings: []protocol.Posting{posting}}
	f.check(f.CheckTransactionTerms(o.Ledger, &o))
	return plan{
		worth: f.worth(t.Asset, posting.Amount), atLedger: true, send: g.transfer(o), read: g.readTransfer(o, false), bar: barByID(g.transfer(o.Void()), g.readTransfer(o, true)),
	}
}

func (g *Gateway) transfer(unsigned protocol.Transaction) sender {
	return func(ctx context.Context, _ *store.Entry) *gw.Result {
		o := unsigned
		if err := g.network.SignTransaction(&o); err != nil {
			return ofError(err)
		}
		results, err := g.network.SubmitTransactions(ctx, o.Ledger, o)
		if err == nil && results[0].Applied() {
			// Another gateway's positions then show it too. It is saved even if this fails.
			_ = g.firm.AwaitVersion(ctx, o.Ledger, results[0].Version)
		}
		return ofPlaced(results, err)
	}
}

func (g *Gateway) readTransfer(o protocol.Transaction, used bool) sender {
	return func(ctx context.Context, _ *store.Entry) *gw.Result {
		asking, cancel := context.WithTimeout(ctx, g.timeout/3)
		defer cancel()
		switch statuses, err := g.network.Transactions(asking, o.Ledger, o.ID); {
		case err != nil:
			return ofError(err)
		case statuses[0].State == client.Waiting, statuses[0].State == client.Unknown && used:
			return notDecided("A transfer with its id waits at the ledger.")
		case statuses[0].State == client.Decided && statuses[0].Digest == g.client.Network().TransactionDigest(&o):
			return ofPlaced([]client.Result{statuses[0].Result}, nil)
		}
		return nil
	}
}

func (g *Gateway) planReservation(f *form, reference string, action protocol.Action, r *gw.Reservation) plan {
	f.require(!r.Part || !action.Reserves(), "part", "is only for a draw or a release")
	if r.Part && action == protocol.Draw {
		action = protocol.DrawPart
	} else if r.Part {
		action = protocol.ReleasePart
	}
	q := protocol.Request{Action: action, ID: reference, Member: r.Member, Beneficiary: r.Beneficiary, Asset: r.Asset, Amount: f.amount(r.Asset, r.Amount), Reservation: r.Id}
	signer, field := &q.Beneficiary, "beneficiary"
	if action.Reserves() {
		signer = &q.Member
		field = "member"
	}
	*signer = cmp.Or(*signer, g.firm.Name())
	f.require(*signer == g.firm.Name(), field, "must be this firm, or the account that is named")
	f.check(f.CheckRequestTerms(&q))
	whose := g.readRequest(q)
	if !action.Reserves() {
		whose = g.request(q) // No read tells its id. But that is used, so to send it can do nothing except get its answer.
	}
	return plan{
		worth: f.worth(q.Asset, q.Amount), atLedger: true, send: g.request(q), read: g.readRequest(q), bar: barByID(g.request(q.Void()), whose),
	}
}

func (g *Gateway) request(unsigned protocol.Request) sender {
	return func(ctx context.Context, _ *store.Entry) *gw.Result {
		q := unsigned
		if err := g.firm.SignRequest(&q); err != nil {
			return ofError(err)
		}
		return ofPlaced(g.firm.Reserve(ctx, q))
	}
}

// readRequest goes by the reservation, which does not tell the id of the draw or the release that ended it. A part is told apart.
func (g *Gateway) readRequest(q protocol.Request) sender {
	return func(ctx context.Context, _ *store.Entry) *gw.Result {
		part := ""
		if q.Action.TakesPart() {
			part = q.ID
		}
		r, err := g.firm.ReservationPart(ctx, q.Member, cmp.Or(q.Reservation, q.ID), part)
		r.Request.Signature = q.Signature
		switch {
		case err != nil:
			return ofError(err)
		case !q.Action.Reserves() && r.Request.Action.Reserves() && r.Verdict != 0:
			return notDecided("The reservation has ended, perhaps by this instruction: approve, decline or cancel it to learn that.")
		case r.Request != q || r.State == client.Refused:
			return nil
		case r.State == client.Locking, q.Action.TakesPart() && r.State != client.Drawn && r.State != client.Released:
			return notDecided("A request with its id awaits the ledger.")
		}
		return &gw.Result{Outcome: saved}
	}
}

// GetPositions implements the API.
func (g *Gateway) GetPositions(ctx context.Context, _ *gw.GetPositionsRequest) (*gw.GetPositionsResponse, error) {
	// Another gateway may have placed a transfer.
	if err := g.firm.CatchUp(ctx); err != nil {
		return nil, err
	}
	held, err := g.firm.Positions(ctx, client.Query{})
	response, net := &gw.GetPositionsResponse{Cycle: held.Cycle}, g.client.Network()
	for _, p := range slices.Concat(held.Cash.Positions, held.Bonds.Positions) {
		response.Positions = append(response.Positions, &gw.Position{
			Asset: p.Asset, Available: amountText(net, p.Asset, p.Available), Locked: amountText(net, p.Asset, p.Locked), Reserved: amountText(net, p.Asset, p.Reserved),
		})
	}
	return response, err
}

// ListReservations implements the API.
func (g *Gateway) ListReservations(ctx context.Context, request *gw.ListReservationsRequest) (*gw.ListReservationsResponse, error) {
	limit, err := listLimit(ctx, request.Limit, 1)
	if err != nil {
		return nil, err
	}
	if request.Limit == 0 {
		limit = math.MaxInt
	}
	after, err := url.ParseQuery(request.From)
	if err != nil || request.From != "" && !after.Has("id") {
		return nil, refuse(badField, "from must be the next of an earlier answer to the same call.")
	}
	listed, more, err := collect(g.firm.ReservationsAfter(ctx, "", after.Get("member"), after.Get("id")), limit, nil)
	if err != nil {
		return nil, err
	}
	response := new(gw.ListReservationsResponse)
	if more {
		last := listed[len(listed)-1].Request
		response.Next = url.Values{"member": {last.Member}, "id": {last.ID}}.Encode()
	}
	for _, open := range listed {
		q := open.Request
		r := &gw.Reservation{Member: q.Member, Beneficiary: q.Beneficiary, Asset: q.Asset, Amount: amountText(g.client.Network(), q.Asset, q.Amount), Id: q.ID}
		if q.Action == protocol.Margin {
			response.Margins = append(response.Margins, r)
		} else {
			response.Guarantees = append(response.Guarantees, r)
		}
	}
	return response, nil
}

// GetFunding implements the API.
func (g *Gateway) GetFunding(ctx context.Context, request *gw.GetFundingRequest) (*gw.GetFundingResponse, error) {
	limit, err := listLimit(ctx, request.Limit, 2)
	atRiskFrom, badAtRisk := cursorIn[client.Cursor]("at_risk_from", request.AtRiskFrom)
	heldFrom, badHeld := cursorIn[client.Cursor]("held_from", request.HeldFrom)
	if err := cmp.Or(err, badAtRisk, badHeld); err != nil {
		return nil, err
	}
	funding, err := g.firm.Funding(ctx, nil)
	if err != nil {
		return nil, err
	}
	response := &gw.GetFundingResponse{Cutoff: timeText(funding.Cutoff), Needs: g.needs(funding.Day, funding.Needs)}
	for _, later := range funding.Later {
		response.Later = append(response.Later, g.needs(later.Day, later.Needs)...)
	}
	if request.NeedsOnly {
		return response, nil
	}
	lists, ctx := errgroup.WithContext(ctx)
	lists.Go(func() (err error) {
		response.AtRisk, response.NextAtRisk, err = g.atRisk(ctx, funding.From(atRiskFrom), limit)
		return err
	})
	lists.Go(func() (err error) {
		response.Held, response.NextHeld, err = g.held(ctx, funding.From(heldFrom), limit)
		return err
	})
	err = lists.Wait()
	response.MoreAtRisk = response.NextAtRisk != ""
	response.MoreHeld = response.NextHeld != ""
	return response, err
}

func (g *Gateway) held(ctx context.Context, funding *client.Funding, limit int) (_ []*gw.Status, next string, _ error) {
	held, more, err := collect(funding.Held(ctx), limit, nil)
	if err != nil {
		return nil, "", err
	}
	statuses, err := g.ofOutcomes(ctx, held)
	for i, s := range statuses {
		s.Why = clauses(s.Why, g.limitsOfHold(held[i].Terms, held[i].Status, funding.After))
	}
	return statuses, nextAfter(held, more), err
}

func (g *Gateway) atRisk(ctx context.Context, funding *client.Funding, limit int) (_ []*gw.Status, next string, _ error) {
	risks, more, err := collect(funding.AtRisk(ctx), limit, func(r client.Risk) bool { return r.OnHoldBy != 0 })
	if err != nil {
		return nil, "", err
	}
	outcomes := make([]client.Outcome, len(risks))
	for i, risk := range risks {
		outcomes[i] = risk.Outcome
	}
	statuses, err := g.ofOutcomes(ctx, outcomes)
	for i, s := range statuses {
		if asset := risks[i].ShortOf; asset != "" {
			s.Why = clauses("you are short of "+asset, s.Why)
		}
	}
	return statuses, nextAfter(outcomes, more), err
}

func (g *Gateway) needs(day protocol.Date, needs []client.Need) (all []*gw.Need) {
	net := g.client.Network()
	for _, n := range needs {
		all = append(all, &gw.Need{
			Day: dateText(day), Asset: n.Asset, Holds: amountText(net, n.Asset, n.Holds), Out: sumText(net, n.Asset, n.Out), In: sumText(net, n.Asset, n.In),
			Short: sumText(net, n.Asset, n.Short), Worst: sumText(net, n.Asset, n.Worst),
		})
	}
	return all
}
