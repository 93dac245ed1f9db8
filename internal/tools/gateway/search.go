package gateway

import (
	"context"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
)

// maxFound is how many trades, or parts of shaped ones, a search lists.
const maxFound = 100

// SearchTrades implements the API.
func (g *Gateway) SearchTrades(ctx context.Context, request *gw.SearchTradesRequest) (*gw.SearchTradesResponse, error) {
	text := request.Text
	if text == "" {
		return nil, refuse(badField, "text must be a trade id or a reference.")
	}
	from, err := cursorIn[client.Cursor]("from", request.From)
	if err != nil {
		return nil, err
	}
	found, more, err := collect(g.firm.OpenTrades(ctx, client.OpenQuery{Text: text, From: from}), maxFound, nil)
	if err != nil {
		return nil, err
	}
	trades, err := g.ofOutcomes(ctx, found)
	return &gw.SearchTradesResponse{Trades: trades, More: more, Next: nextAfter(found, more)}, err
}
