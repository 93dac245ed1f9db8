package gateway

import (
	"cmp"
	"context"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

var errNoSuchReference = refuse(unknownReference, "No instruction has that reference.")

// A target names an instruction by its own reference, or else a side or a trade as the network does. A trade's id has no reference.
type target struct {
	own string
	id  protocol.SideID
}

func (g *Gateway) target(f *form, m *gw.Target) target {
	id := protocol.Identity{TradeDate: f.date("tradeDate", m.GetTradeDate()), Buyer: m.GetBuyer(), Seller: m.GetSeller(), TradeID: m.GetTradeId(), Venue: m.GetVenue()}
	if id == (protocol.Identity{}) {
		f.require(m.GetReference() != "" && len(m.GetReference()) <= protocol.MaxName, "The target", "must have a reference, or a trade's date, parties and id")
		return target{own: m.GetReference()}
	}
	side := protocol.SideID{Identity: id, From: id.PartyOf(g.firm.Name()), Reference: m.Reference}
	if g.isVenue() {
		side.Venue = cmp.Or(side.Venue, g.firm.Name())
	}
	f.require(side.From != 0 || side.Venue == g.firm.Name(), "buyer, seller or venue", "must be this firm")
	if side.Reference == "" {
		f.check(f.CheckIdentity(&side.Identity))
	} else {
		f.check(f.CheckSideID(&side))
	}
	return target{id: side}
}

// A finding is what the gateway and the network know of a target. Each part is zero unless it applies.
type finding struct {
	record *gw.Record
	side   client.SideStatus
	id     protocol.Identity
	trade  client.Trade
	// marked says that the side was sent on hold.
	marked bool
}

func (f *finding) forgotten() bool {
	return f.trade.State == client.Forgotten || f.side.State == client.Forgotten
}

// identity returns that of the saved trade.
func (f *finding) identity() (protocol.Identity, error) {
	switch {
	case f.trade.FirstCycle != 0:
		return f.id, nil
	case f.forgotten():
		return f.id, check(protocol.Forgotten)
	case f.record != nil && f.side.State == "" && f.trade.State == "":
		return f.id, refuse(noTrade, "That instruction has made no side and no trade. Its outcome is %s.", f.record.Result.Outcome)
	case f.side.State == client.Unmatched:
		return f.id, refuse(protocol.NotSaved, "The side is unmatched, so nothing was done. Send this again once it has matched, or cancel the side and send another.")
	}
	return f.id, refuse(protocol.NotSaved, "That names no trade that is saved, so nothing was done.")
}

func (g *Gateway) savedTrade(ctx context.Context, t target) (protocol.Identity, error) {
	found, err := g.find(ctx, t)
	if err != nil {
		return protocol.Identity{}, err
	}
	return found.identity()
}

func (g *Gateway) find(ctx context.Context, t target) (finding, error) {
	if t.own == "" {
		return g.lookUp(ctx, t.id)
	}
	e, err := g.entry(ctx, t.own)
	if err != nil {
		return finding{}, err
	}
	if e == nil {
		return finding{}, errNoSuchReference
	}
	return g.findEntry(ctx, e)
}

// lookUp asks the network about a side and any trade that it has become, or about a trade.
func (g *Gateway) lookUp(ctx context.Context, id protocol.SideID) (f finding, _ error) {
	f.id = id.Identity
	if id.Reference != "" {
		sides, err := g.firm.SideStatus(ctx, id)
		if err != nil {
			return f, err
		}
		f.side = sides[0]
		if f.side.State != client.Matched {
			return f, nil
		}
		f.id = f.side.Trade
	}
	trades, err := g.firm.Trades(ctx, f.id)
	if err == nil {
		f.trade = trades[0]
	}
	return f, err
}

func (g *Gateway) findEntry(ctx context.Context, e *store.Entry) (finding, error) {
	record, err := recordOf(e)
	if err != nil || e.Unsent() || e.Outcome == declined || e.Outcome == cancelled || e.Outcome == refused {
		return finding{record: record}, err
	}
	o := &order{Instruction: record.Instruction}
	g.planAll(ctx, []*order{o})
	if o.fault != nil || o.row == nil {
		return finding{record: record}, o.fault
	}
	f, err := g.lookUp(ctx, o.row.SideID())
	if err != nil {
		return finding{record: record}, err
	}
	f.record = record
	f.marked = e.Hold
	// What the network has under this name may have been sent another way, with other terms.
	switch terms := cmp.Or(f.side.Terms, f.trade.Terms); {
	case (e.Outcome == store.Unknown || e.Outcome == stopped) && f.forgotten():
		record.Result = g.reread(ctx, *e, result(forgotten, protocol.Forgotten, ""))
	case terms == protocol.Terms{}:
	case terms != o.row.Terms || f.side.Tolerance != o.row.Side.Tolerance:
		return finding{record: record}, nil
	case e.Outcome != store.Unknown && e.Outcome != provisional && e.Outcome != stopped:
	case f.trade.FirstCycle != 0:
		record.Result = g.reread(ctx, *e, &gw.Result{Outcome: saved, Cycle: f.trade.FirstCycle, TradeId: f.id.TradeID})
	case f.side.State == client.Unmatched, f.side.State == client.Withdrawn, f.side.State == client.Expired, f.side.State == client.Conflict:
		record.Result = g.reread(ctx, *e, kept(protocol.Unmatched))
	}
	return f, nil
}

// reread notes a result that was lost, and that the network has now borne out.
func (g *Gateway) reread(ctx context.Context, e store.Entry, r *gw.Result) *gw.Result {
	replaces := provisional
	if e.Outcome == stopped {
		replaces = stopped
	}
	setResult(&e, r)
	e.Point = pointsOf(ctx).latest().String()
	g.store.Later(ctx, func(tx *store.Tx) { tx.Conclude(&e, replaces) })
	return resultOf(&e)
}

// Find implements the API.
func (g *Gateway) Find(ctx context.Context, request *gw.FindRequest) (*gw.FindResponse, error) {
	f := g.form()
	t := g.target(f, request.Target)
	if f.err != nil {
		return nil, f.err
	}
	found, err := g.find(ctx, t)
	if err != nil {
		return nil, err
	}
	response := &gw.FindResponse{Record: found.record}
	switch {
	case found.trade.State != "":
		response.Status = g.ofTrade(found.id, found.trade.Terms, found.trade.Status)
		response.Status.Reference = request.Target.Reference
		response.Status.CounterpartyReference = found.side.Match.Reference
	case found.side.State != "":
		response.Status = g.ofSide(found.side)
	}
	return response, nil
}
