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

func refusalID(e *store.Entry) string { return "refused-" + pseudonym(string(e.Body)) }

// markRefusals takes back the result of each such payment whose refusal the ledger has not noted.
func (g *Gateway) markRefusals(ctx context.Context, orders []*order) {
	net := g.client.Network()
	other := slices.IndexFunc(net.Members, func(m protocol.MemberInfo) bool { return m.Name != g.firm.Name() })
	if _, member := net.Member(g.firm.Name()); !member || other < 0 {
		return
	}
	assets := map[protocol.Group]string{protocol.ReserveLedger: protocol.CashName}
	if len(net.Securities) > 0 {
		assets[protocol.TitleNet] = net.Securities[0]
	}
	orders = those(orders, func(o *order) bool {
		return assets[o.paysAt] != "" && o.result.GetOutcome() == refused && protocol.Reason(o.result.Reason).Dated()
	})
	each(ctx, orders, func(o *order) sender {
		refusal, ledger := o.result, o.paysAt
		return func(ctx context.Context, e *store.Entry) *gw.Result {
			mark := protocol.Transaction{
				Ledger: ledger, Kind: protocol.Transfer, ID: refusalID(e), From: g.firm.Name(), Postings: []protocol.Posting{{Member: net.Members[other].Name, Asset: assets[ledger]}},
			}
			if g.transfer(mark.Void())(ctx, e).Outcome != refused {
				return result(store.Unknown, protocol.Reason(refusal.Reason), "The gateway will not send it, but the ledger has yet to note that. Send the same again.")
			}
			return refusal
		}
	})
}

// payment returns a plan that is not sent if its ledger has noted its refusal.
func (g *Gateway) payment(ledger protocol.Group, p plan) plan {
	send, read := p.send, p.read
	p.paysAt = ledger
	p.send = func(ctx context.Context, e *store.Entry) *gw.Result {
		if g.client.Network().ConfigVersion == 0 {
			return send(ctx, e) // Its names have always been known.
		}
		switch marks, err := g.network.Transactions(ctx, ledger, refusalID(e)); {
		case g.ledgerTooOld(err), err == nil && marks[0].State == client.Unknown:
			return send(ctx, e)
		case err != nil:
			return ofError(err)
		}
		return cmp.Or(read(ctx, e), result(refused, refusedBefore, "The same was refused before the gateway's folder was restored, so it needs a new reference."))
	}
	return p
}
