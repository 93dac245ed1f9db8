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
	stale := g.catchUp(ctx)
	entries, err := store.View(ctx, g.store, func(tx *store.Tx) (page []*store.Entry) {
		page, more = list(tx, request.Outcome, request.After, pageSize)
		unswept = slices.ContainsFunc(g.served(), func(a *Gateway) bool {
			_, below := a.sweptDownTo(tx)
			return below > 1
		})
		return page
	})
	response := &gw.ListOpenResponse{Incomplete: unswept && cmp.Or(request.Outcome, store.Unknown) == store.Unknown}
	if more && err == nil {
		response.Next = entries[len(entries)-1].Number
	}
	unvouched := g.vouch(ctx)
	response.Incomplete = response.Incomplete || unvouched != nil || stale != nil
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
	_ = g.patiently(ctx, g.sealer.sealAll) // Until a line is sealed, another host's can take its number.
	events, err := ReadLog(ctx, g.store, request.After)
	return &gw.GetLogResponse{Events: events}, err
}

// ReadLog returns the next page of the log, which is empty at its end.
func ReadLog(ctx context.Context, s *store.Store, after uint64) (events []*gw.Event, _ error) {
	unreadable, err := store.View(ctx, s, func(tx *store.Tx) (err error) {
		for _, e := range tx.Events(after, pageSize) {
			m := ofEvent(e)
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

func ofEvent(e store.Event) *gw.Event {
	return &gw.Event{Number: e.Number, At: timeText(e.At), Caller: e.Caller, Action: e.Action, Reference: e.Reference, Detail: e.Detail}
}

// ListTurnedAway implements the API.
func (g *Gateway) ListTurnedAway(ctx context.Context, request *gw.ListTurnedAwayRequest) (*gw.ListTurnedAwayResponse, error) {
	_ = g.catchUp(ctx) // A read may lag.
	return store.View(ctx, g.store, func(tx *store.Tx) *gw.ListTurnedAwayResponse {
		response, events := new(gw.ListTurnedAwayResponse), tx.TurnedAway(request.After, pageSize+1)
		if len(events) > pageSize {
			events = events[:pageSize]
			response.Next = events[pageSize-1].Number
		}
		for _, e := range events {
			// An earlier entry is another instruction, whose reference this one reused.
			if taken := tx.Entry(e.Reference); taken == nil || !taken.At.After(e.At) {
				response.Events = append(response.Events, ofEvent(e))
			}
		}
		return response
	})
}

// GetInfo implements the API.
func (g *Gateway) GetInfo(ctx context.Context, _ *gw.GetInfoRequest) (*gw.GetInfoResponse, error) {
	_ = g.catchUp(ctx) // A read may lag.
	net, caller := g.client.Network(), callerOf(ctx)
	var accounts []string
	for _, a := range g.served()[1:] {
		accounts = append(accounts, a.accountName())
	}
	today := protocol.DateOf(g.now())
	var holidays []string
	for _, day := range net.Holidays(today) {
		holidays = append(holidays, dateText(day))
	}
	return store.View(ctx, g.store, func(tx *store.Tx) *gw.GetInfoResponse {
		limit, used := tx.DailySums(), tx.Used(g.now())
		return &gw.GetInfoResponse{
			Firm: g.firm.Name(), Venue: g.isVenue(), Currency: net.Currency.Code, Caller: caller.Name, Rights: caller.Rights, Locked: tx.Lock() != nil, Accounts: accounts,
			Weekend: net.Weekend().Names(), Holidays: holidays, NextOpenDay: dateText(net.AddOpenDays(today, 1)),
			DailyCash: Money(net, limit.Cash), DailyFace: Money(net, limit.Face),
			CashToday: amountText(net, protocol.CashName, used.Cash), FaceToday: amountText(net, protocol.CashName, used.Face),
		}
	})
}
