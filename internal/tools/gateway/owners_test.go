package gateway

import (
	"context"
	"slices"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A tradeNetwork has the trade, the sides and the vetoes that it is given.
type tradeNetwork struct {
	forgetfulNetwork
	vetoed []string
}

func (f *fixture) withTradeNetwork() *tradeNetwork {
	n := &tradeNetwork{forgetfulNetwork: forgetfulNetwork{emptyNetwork: emptyNetwork{f.firm, f.key}}}
	n.trade.State = client.Unknown
	f.network = n
	return n
}

func (n *tradeNetwork) saveWholeTrade() {
	n.trade = client.Trade{Status: client.Status{State: client.Pending, FirstCycle: 1}, Terms: oneForOne}
}

func (n *tradeNetwork) SideStatus(ctx context.Context, ids ...protocol.SideID) ([]client.SideStatus, error) {
	if n.sides == nil {
		return n.emptyNetwork.SideStatus(ctx, ids...)
	}
	all, err := n.forgetfulNetwork.SideStatus(ctx, ids...)
	for i := range all {
		if !n.trade.Matched {
			all[i].Match.Reference = ""
		}
	}
	return all, err
}

func (n *tradeNetwork) Vetoes(_ context.Context, rows ...protocol.Obligation) (all []client.VetoStatus, _ error) {
	for _, o := range rows {
		used := slices.Contains(n.vetoed, o.Side.Reference)
		all = append(all, client.VetoStatus{VetoStatus: protocol.VetoStatus{ReferenceUsed: used, ReferenceEverUsed: used}})
	}
	return all, nil
}

// owner returns the reference that a read gives the trade T.
func (f *fixture) owner() (string, error) {
	id := protocol.SideID{Identity: protocol.Identity{TradeDate: 20270104, Buyer: "Ada", Seller: "Bob", TradeID: "T"}, From: protocol.BuyerParty}
	found, _, err := f.find(f.withPoints(f.Context()), target{id: id})
	if err != nil || found.maker == nil {
		return "", err
	}
	return found.maker.entry.Reference, nil
}

func TestASideThatWasSavedHidesNoVeto(t *testing.T) {
	f := start(t)
	network := f.withTradeNetwork()
	f.keep("OLD", "side")
	f.give("X", `"cancel": {"reference": "OLD"}`, "SIDE_WITHDRAWN")
	f.keep("SIGNED", "trade")
	network.vetoed = []string{pseudonym("SIGNED")}
	network.sides = map[string]client.State{"OLD": client.Withdrawn}
	network.saveWholeTrade()
	if owner, err := f.owner(); owner != "" || err != nil {
		t.Errorf("the trade is that of %q, and not of another desk: %v", owner, err)
	}
}

func TestATradeBelongsToTheLastThatSignedIt(t *testing.T) {
	f := start(t)
	network := f.withTradeNetwork()
	f.keep("OLD", "side")
	f.keep("NEW", "trade")
	network.saveWholeTrade()
	if owner, err := f.owner(); owner != "NEW" {
		t.Errorf("the trade is that of %q: %v", owner, err)
	}
}

func TestASideKeepsItsTradeFromOneThatWasOnlySigned(t *testing.T) {
	f := start(t)
	network := f.withTradeNetwork()
	f.keep("SIGNED", "trade")
	f.keep("SIDE", "side")
	network.sides = map[string]client.State{"SIDE": client.Matched}
	network.saveWholeTrade()
	before, err := f.owner()
	f.must(err)

	f.recovered = func(protocol.Group) uint32 { return 1 }
	_, err = store.Update(t.Context(), f.store, func(tx *store.Tx) bool {
		f.names(tx).resume(f.orderOf(tx.Entry("SIDE")))
		return true
	})
	f.must(err)
	if after, err := f.owner(); before != "SIDE" || after != before {
		t.Errorf("the trade was that of %q, and in doubt is that of %q: %v", before, after, err)
	}
}
