package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// ListOpen implements the API.
func (g *Gateway) ListOpen(ctx context.Context, request *gw.ListOpenRequest) (*gw.ListOpenResponse, error) {
	list := (*store.Tx).Open
	if request.Outcome == provisional || request.Outcome == refused {
		list = (*store.Tx).Failed
	} else if !slices.Contains([]string{"", store.AwaitingApproval, store.Withheld, store.Unknown}, request.Outcome) {
		return nil, refuse(badField, "outcome must be awaiting_approval, withheld, unknown, provisional or refused.")
	}
	var more, unswept bool
	entries, err := store.View(ctx, g.store, func(tx *store.Tx) (page []*store.Entry) {
		page, more = list(tx, request.Outcome, request.After, pageSize)
		_, below := g.sweptDownTo(tx)
		unswept = below > 1
		return page
	})
	response := &gw.ListOpenResponse{Incomplete: unswept && cmp.Or(request.Outcome, store.Unknown) == store.Unknown}
	if more && err == nil {
		response.Next = entries[len(entries)-1].Number
	}
	unvouched := g.vouch(ctx)
	response.Incomplete = response.Incomplete || unvouched != nil
	for _, e := range entries {
		record, unreadable := recordOf(e)
		record.Result = doubt(record.Result, unvouched)
		err = errors.Join(err, unreadable)
		response.Records = append(response.Records, record)
	}
	return response, err
}

// GetLog implements the API.
func (g *Gateway) GetLog(ctx context.Context, request *gw.GetLogRequest) (*gw.GetLogResponse, error) {
	events, err := ReadLog(ctx, g.store, request.After)
	return &gw.GetLogResponse{Events: events}, err
}

// ReadLog returns the next page of the log, which is empty at its end.
func ReadLog(ctx context.Context, s *store.Store, after uint64) (events []*gw.Event, _ error) {
	unreadable, err := store.View(ctx, s, func(tx *store.Tx) (err error) {
		for _, e := range tx.Events(after, pageSize) {
			m := &gw.Event{Number: e.Number, At: timeText(e.At), Caller: e.Caller, Action: e.Action, Reference: e.Reference, Detail: e.Detail}
			if entry := tx.Numbered(e.Entry); entry != nil {
				m.Instruction, err = instructionOf(entry)
				if err != nil {
					return err
				}
			}
			events = append(events, m)
		}
		return nil
	})
	return events, errors.Join(err, unreadable)
}

// GetInfo implements the API.
func (g *Gateway) GetInfo(ctx context.Context, _ *gw.GetInfoRequest) (*gw.GetInfoResponse, error) {
	net, caller := g.client.Network(), callerOf(ctx)
	return store.View(ctx, g.store, func(tx *store.Tx) *gw.GetInfoResponse {
		limit, used := tx.DailySums(), tx.Used(g.now())
		return &gw.GetInfoResponse{
			Firm: g.firm.Name(), Venue: g.isVenue(), Currency: net.Currency.Code, Caller: caller.Name, Rights: caller.Rights, Locked: tx.Lock() != nil,
			DailyCash: Money(net, limit.Cash), DailyFace: Money(net, limit.Face),
			CashToday: amountText(net, protocol.CashName, used.Cash), FaceToday: amountText(net, protocol.CashName, used.Face),
		}
	})
}
