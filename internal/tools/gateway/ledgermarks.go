package gateway

import (
	"cmp"
	"context"
	"slices"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A payment that is refused for an unknown name would go through once that is admitted, and by then the firm may have booked it anew.
// The folder remembers the refusal. So does the payment's ledger, in case the folder is restored: a void transfer uses up an id
// that is made from the whole instruction. The reference itself stays free for a correction.

func markID(e *store.Entry) string { return "over-" + pseudonym(string(e.Body)) }

// markRefusals takes back the result of each such payment whose refusal the ledger has not noted.
func (g *Gateway) markRefusals(ctx context.Context, orders []*order) {
	orders = those(orders, func(o *order) bool {
		return o.paysAt.IsLedger() && o.result.GetOutcome() == refused && protocol.Reason(o.result.Reason).Dated()
	})
	each(ctx, orders, func(o *order) sender {
		refusal, ledger := o.result, o.paysAt
		return func(ctx context.Context, e *store.Entry) *gw.Result {
			if !g.leaveMark(ctx, ledger, e) {
				return result(store.Unknown, protocol.Reason(refusal.Reason), "The gateway will not send it, but the ledger has yet to note that. Send the same again.")
			}
			return refusal
		}
	})
}

// leaveMark reports false if a ledger could note that an instruction is over, and has not.
func (g *Gateway) leaveMark(ctx context.Context, ledger protocol.Group, e *store.Entry) bool {
	net, asset := g.client.Network(), protocol.CashName
	other := slices.IndexFunc(net.Members, func(m protocol.MemberInfo) bool { return m.Name != g.firm.Name() })
	if _, member := net.Member(g.firm.Name()); !member || other < 0 || ledger == protocol.TitleNet && len(net.Securities) == 0 {
		return true
	}
	if ledger == protocol.TitleNet {
		asset = net.Securities[0]
	}
	mark := protocol.Transaction{
		Ledger: ledger, Kind: protocol.Transfer, ID: markID(e), From: g.firm.Name(), Postings: []protocol.Posting{{Member: net.Members[other].Name, Asset: asset}},
	}
	return g.transfer(mark.Void())(ctx, e).Outcome == refused
}

// payment returns a plan that is not sent if its ledger has noted its refusal.
func (g *Gateway) payment(ledger protocol.Group, p plan) plan {
	send, read := p.send, p.read
	p.paysAt = ledger
	p.send = func(ctx context.Context, e *store.Entry) *gw.Result {
		if net := g.client.Network(); !net.AnyAdded(p.names...) || !readsByID(net) {
			return send(ctx, e) // Its names have always been known, or the ledger may not be able to tell.
		}
		switch marks, err := g.network.Transactions(ctx, ledger, markID(e)); {
		case err == nil && marks[0].State == client.Unknown:
			return send(ctx, e)
		case err != nil:
			return ofError(err)
		}
		return cmp.Or(read(ctx, e), ofError(errRefusedBefore))
	}
	return p
}
