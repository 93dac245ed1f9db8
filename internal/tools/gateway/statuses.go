package gateway

import (
	"cmp"
	"context"
	"encoding"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	maxListed = 100_000
	// cyclesPerPage bounds a page of outcomes, however few they are.
	cyclesPerPage = 100
	// pageTime ends such a page at its next chance.
	pageTime = 200 * time.Millisecond
)

// collect returns up to so many of a list's items. Skip may be nil.
func collect[T any](list iter.Seq2[T, error], limit int, skip func(T) bool) (items []T, more bool, _ error) {
	for item, err := range list {
		switch {
		case err != nil:
			return nil, false, err
		case skip != nil && skip(item):
		case len(items) == limit:
			return items, true, nil
		default:
			items = append(items, item)
		}
	}
	return items, false, nil
}

// cursorIn reads a field that has an earlier answer's next, or nothing.
func cursorIn[C any, P interface {
	*C
	encoding.TextUnmarshaler
}](field, text string) (cursor C, _ error) {
	if text != "" && P(&cursor).UnmarshalText([]byte(text)) != nil {
		return cursor, refuse(badField, "%s must be the next of an earlier answer to the same call.", field)
	}
	return cursor, nil
}

// nextAfter returns where a list of open trades goes on, if it has more.
func nextAfter(listed []client.Outcome, more bool) string {
	if !more {
		return ""
	}
	return listed[len(listed)-1].Next.String()
}

func clauses(all ...string) string {
	return strings.Join(slices.DeleteFunc(all, func(clause string) bool { return clause == "" }), "; ")
}

func (g *Gateway) ofSide(s client.SideStatus) *gw.Status {
	m := &gw.Status{Trade: tradeOf(g.client.Network(), s.Identity, s.Terms), State: string(s.State), Reason: s.Code()}
	if s.Name(s.From) == g.firm.Name() {
		m.Reference = s.Reference
		if s.Hold && s.State == client.Unmatched {
			m.OnHoldBy = s.From.String()
		}
	} else {
		m.CounterpartyReference = s.Reference
	}
	switch other := s.Name(s.From.Other()); {
	case s.Differs != 0:
		m.Why = fmt.Sprintf("the terms of %s differ in %s", other, s.Differs)
	case s.CounterpartWithdrawn:
		m.Why = other + " has withdrawn its side"
	case s.State == client.Unmatched:
		m.Why = other + " has sent no side that matches"
	}
	return m
}

func (g *Gateway) ofTrade(id protocol.Identity, terms protocol.Terms, s client.Status) *gw.Status {
	net := g.client.Network()
	m := &gw.Status{Trade: tradeOf(net, id, terms), State: string(s.State), Cycle: s.Cycle, Reason: string(s.Reason), OnHoldBy: s.OnHoldBy.String(), Urgent: s.Own.Urgent}
	var why []string
	for _, party := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if s.OnHoldBy&party != 0 {
			why = append(why, id.Name(party)+" holds it")
		} else if s.HeldBy&party != 0 {
			why = append(why, fmt.Sprintf("%s held it in cycle %d", id.Name(party), s.Cycle))
		}
		if s.CancellationRequestedBy&party != 0 {
			why = append(why, id.Name(party)+" has asked to cancel it")
		}
	}
	if short := s.Shortfall; short.Member != "" {
		why = append(why, fmt.Sprintf("in cycle %d, %s", s.Cycle, short.Describe(amountText(net, short.Asset, short.ShortfallAmount)+" of "+short.Asset)))
	}
	if s.State == client.Waiting {
		why = append(why, "it waits for its settlement date")
	}
	if s.Paused() {
		why = append(why, "it is not tried while a party is suspended or its security is delisted")
	}
	m.Why = clauses(why...)
	for i, part := range s.Parts {
		timing, leg := protocol.Timing{Kind: terms.Kind}, terms.LegOf(i)
		if leg != protocol.NoLeg {
			timing = terms.OfPart(i)
		}
		p := g.ofTrade(id.ForLeg(leg), protocol.Terms{ISIN: terms.ISIN, Quantity: part.Quantity, Cash: part.Cash, Timing: timing}, part.Status)
		p.Leg = leg.String()
		p.Part = uint32(i + 1)
		m.Parts = append(m.Parts, p)
	}
	return m
}

// limitsOfHold says what a hold does not do, as of the last cycle that was committed before the status was read.
func (g *Gateway) limitsOfHold(terms protocol.Terms, s client.Status, committed uint64) string {
	if s.OnHoldBy == 0 {
		return ""
	}
	net := g.client.Network()
	var late string
	if cut := net.Due(g.now()); cut > committed && cut >= s.FirstCycle && terms.SettlementDate <= protocol.DateOf(net.Cutoff(cut)) {
		late = fmt.Sprintf("but cycle %d is not yet decided, and can still settle it if the hold came after that cut-off", max(committed+1, s.FirstCycle))
	}
	if terms.HasClose() {
		late = clauses(late, "it is rejected with its close if it is held until that is due")
	}
	if last := cmp.Or(s.TriedUntil, terms.LastDay); last != 0 {
		return clauses(late, "it is rejected if it is held beyond "+dateText(last))
	} else if terms.SettlementDate != 0 {
		return late
	}
	return clauses(late, fmt.Sprintf("it has no dates, so it is rejected once %d cycles have left it out", net.CarryCycles+1))
}

func (g *Gateway) ofOutcomes(ctx context.Context, outcomes []client.Outcome) (all []*gw.Status, _ error) {
	if err := g.nameOutcomes(ctx, outcomes); err != nil {
		return nil, err
	}
	for _, o := range outcomes {
		m := g.ofTrade(o.Identity, o.Terms, o.Status)
		own, other := g.referencesOf(&o)
		m.Part = uint32(o.PartOf.Part)
		m.Leg = o.Leg().String()
		m.Reference = *own
		m.CounterpartyReference = *other
		all = append(all, m)
	}
	return all, nil
}

func (g *Gateway) referencesOf(o *client.Outcome) (own, other *string) {
	if o.Seller == g.firm.Name() {
		return &o.SellerReference, &o.BuyerReference
	}
	return &o.BuyerReference, &o.SellerReference
}

// nameOutcomes gives each that was not matched from sides the reference of the instruction that owns it, if any does.
func (g *Gateway) nameOutcomes(ctx context.Context, outcomes []client.Outcome) error {
	if slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.BuyerReference == "" && o.SellerReference == "" }) {
		_ = g.catchUp(ctx) // A read may lag.
	}
	claimants, err := store.View(ctx, g.store, func(tx *store.Tx) map[protocol.Identity][]*order {
		n, claimants := g.names(tx), map[protocol.Identity][]*order{}
		for _, o := range outcomes {
			if o.BuyerReference == "" && o.SellerReference == "" {
				claimants[o.Trade()] = those(n.claimants(o.Trade()), func(m *order) bool { return !ended(&m.entry) })
			}
		}
		return claimants
	})
	if err == nil {
		_, err = g.dropDisowned(ctx, claimants, slices.Collect(maps.Keys(claimants)))
	}
	sides := sidesAmong(claimants)
	if err == nil {
		err = fill(ctx, sides, g.network.SideStatus)
	}
	if err != nil {
		return err
	}
	for i := range outcomes {
		o := &outcomes[i]
		if owner := ownerOf(client.Trade{Terms: wholeTerms(o, claimants[o.Trade()])}, claimants[o.Trade()], sides); owner != nil {
			own, _ := g.referencesOf(o)
			*own = owner.entry.Reference
		}
	}
	return nil
}

// wholeTerms returns the terms of the claimant of which an outcome is a part, or else its own.
func wholeTerms(o *client.Outcome, claimants []*order) protocol.Terms {
	for _, m := range claimants {
		whole, i := m.row.Terms, int(o.PartOf.Part)-1
		if i >= 0 && i < whole.PartCount() && whole.PartOf(i) == o.PartOf && whole.Parts()[i] == o.Terms {
			return whole
		}
	}
	return o.Terms
}

// ListSides implements the API.
func (g *Gateway) ListSides(ctx context.Context, request *gw.ListSidesRequest) (*gw.ListSidesResponse, error) {
	limit, err := listLimit(ctx, request.Limit, 1)
	from, badCursor := cursorIn[client.SideCursor]("from", request.From)
	if err := cmp.Or(err, badCursor); err != nil {
		return nil, err
	}
	list := g.firm.UnmatchedSides
	if request.Allegements {
		list = g.firm.Allegements
	}
	sides, more, err := collect(list(ctx, client.SideQuery{With: request.Counterparty, MostEach: int(request.MostEach), From: from}), limit, nil)
	response := &gw.ListSidesResponse{More: more}
	if more {
		response.Next = g.firm.SideCursorAfter(sides[len(sides)-1]).String()
	}
	for _, side := range sides {
		response.Sides = append(response.Sides, g.ofSide(side))
	}
	return response, err
}

// ListCancellationRequests implements the API.
func (g *Gateway) ListCancellationRequests(ctx context.Context, request *gw.ListCancellationRequestsRequest) (*gw.ListCancellationRequestsResponse, error) {
	limit, err := listLimit(ctx, request.Limit, 1)
	from, badCursor := cursorIn[client.Cursor]("from", request.From)
	if err := cmp.Or(err, badCursor); err != nil {
		return nil, err
	}
	// A shaped trade is listed once, and its open parts are neighbours.
	var listed []client.Outcome
	more := false
	for o, err := range g.firm.OpenTrades(ctx, client.OpenQuery{CancellationRequested: true, From: from}) {
		if err != nil {
			return nil, err
		}
		if n := len(listed); n > 0 && listed[n-1].Identity == o.Identity {
			listed[n-1].Next = o.Next
			continue
		}
		more = len(listed) == limit
		if more {
			break
		}
		listed = append(listed, o)
	}
	response := &gw.ListCancellationRequestsResponse{More: more, Next: nextAfter(listed, more)}
	for some := range slices.Chunk(listed, pageSize) {
		page := make([]*finding, len(some))
		for i := range some {
			own, _ := g.referencesOf(&some[i])
			page[i] = &finding{target: target{id: protocol.SideID{Identity: some[i].Identity}}, number: math.MaxUint64, listedAs: *own}
		}
		if err := g.look(ctx, page); err != nil {
			return nil, err
		}
		for _, f := range page {
			if f.trade.CancellationRequestedBy == f.id.PartyOf(g.firm.Name()).Other() {
				response.Trades = append(response.Trades, g.ofFinding(ctx, f))
			}
		}
	}
	return response, nil
}

// ListOutcomes implements the API.
func (g *Gateway) ListOutcomes(ctx context.Context, request *gw.ListOutcomesRequest) (*gw.ListOutcomesResponse, error) {
	var next client.Cursor
	if request.From != "" && next.UnmarshalText([]byte(request.From)) != nil {
		return nil, refuse(badField, "from must be an earlier answer's next, or the number of a cycle.")
	}
	committed, err := g.client.LastCommitted(ctx)
	if err != nil {
		return nil, err
	}
	var outcomes []client.Outcome
	began := time.Now()
	if first := max(next.Cycle, 1); first <= committed {
		for page, err := range g.firm.Feed(ctx, client.Selection{From: next, Last: min(committed, first+cyclesPerPage-1), ExceptionsOnly: request.ExceptionsOnly, OmitOnTime: true}) {
			if err != nil {
				return nil, err
			}
			outcomes = append(outcomes, page.Outcomes...)
			next = page.Next
			if len(outcomes) >= pageSize || time.Since(began) > pageTime {
				break
			}
		}
	}
	statuses, err := g.ofOutcomes(ctx, outcomes)
	return &gw.ListOutcomesResponse{Outcomes: statuses, Next: next.String(), More: max(next.Cycle, 1) <= committed}, err
}
