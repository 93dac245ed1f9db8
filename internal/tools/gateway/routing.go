package gateway

import (
	"context"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
)

// byAccount serves the API. It passes each request that has the field account to the gateway of that account.
type byAccount struct{ *Gateway }

func route[Q interface{ GetAccount() string }, R any](ctx context.Context, r byAccount, q Q, serve func(*Gateway, context.Context, Q) (*R, error)) (*R, error) {
	var reference string
	if named, ok := any(q).(interface{ GetTarget() *gw.Target }); ok {
		reference = ownReferenceIn(named.GetTarget())
	}
	a, err := r.holder(ctx, q.GetAccount(), reference)
	if err != nil {
		return nil, err
	}
	return serve(a, ctx, q)
}

func (r byAccount) Find(ctx context.Context, q *gw.FindRequest) (*gw.FindResponse, error) {
	return route(ctx, r, q, (*Gateway).Find)
}

func (r byAccount) GetProof(ctx context.Context, q *gw.GetProofRequest) (*gw.GetProofResponse, error) {
	return route(ctx, r, q, (*Gateway).GetProof)
}

func (r byAccount) SearchTrades(ctx context.Context, q *gw.SearchTradesRequest) (*gw.SearchTradesResponse, error) {
	return route(ctx, r, q, (*Gateway).SearchTrades)
}

func (r byAccount) ListSides(ctx context.Context, q *gw.ListSidesRequest) (*gw.ListSidesResponse, error) {
	return route(ctx, r, q, (*Gateway).ListSides)
}

func (r byAccount) ListCancellationRequests(ctx context.Context, q *gw.ListCancellationRequestsRequest) (*gw.ListCancellationRequestsResponse, error) {
	return route(ctx, r, q, (*Gateway).ListCancellationRequests)
}

func (r byAccount) GetFunding(ctx context.Context, q *gw.GetFundingRequest) (*gw.GetFundingResponse, error) {
	return route(ctx, r, q, (*Gateway).GetFunding)
}

func (r byAccount) GetPositions(ctx context.Context, q *gw.GetPositionsRequest) (*gw.GetPositionsResponse, error) {
	return route(ctx, r, q, (*Gateway).GetPositions)
}

func (r byAccount) ListOutcomes(ctx context.Context, q *gw.ListOutcomesRequest) (*gw.ListOutcomesResponse, error) {
	return route(ctx, r, q, (*Gateway).ListOutcomes)
}

func (r byAccount) ReadFeed(ctx context.Context, q *gw.ReadFeedRequest) (*gw.ReadFeedResponse, error) {
	return route(ctx, r, q, (*Gateway).ReadFeed)
}

func (r byAccount) ListMandates(ctx context.Context, q *gw.ListMandatesRequest) (*gw.ListMandatesResponse, error) {
	return route(ctx, r, q, (*Gateway).ListMandates)
}

func (r byAccount) ListReservations(ctx context.Context, q *gw.ListReservationsRequest) (*gw.ListReservationsResponse, error) {
	return route(ctx, r, q, (*Gateway).ListReservations)
}

func (r byAccount) GetStatement(ctx context.Context, q *gw.GetStatementRequest) (*gw.GetStatementResponse, error) {
	return route(ctx, r, q, (*Gateway).GetStatement)
}

func (r byAccount) RenewProof(ctx context.Context, q *gw.RenewProofRequest) (*gw.RenewProofResponse, error) {
	return route(ctx, r, q, (*Gateway).RenewProof)
}

func (r byAccount) AcceptRedemption(ctx context.Context, q *gw.AcceptRedemptionRequest) (*gw.AcceptRedemptionResponse, error) {
	return route(ctx, r, q, (*Gateway).AcceptRedemption)
}
