package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A whole trade that is stopped gets a veto, since a signature may be about that the folder does not know of. A later instruction
// with the very same terms has the same signature, so it lets the trade in again, and owns it.

// vetoTrades gives stopped whole trades their results.
func (g *Gateway) vetoTrades(ctx context.Context, orders []*order) error {
	if possible, err := g.takesProvisos(ctx, orders); err != nil || !possible {
		fail(orders, err)
		for _, o := range unanswered(orders) {
			o.result = unbarred(&o.entry)
		}
		return nil
	}
	takenOver := func(n *names, o *order) *gw.Result {
		if slices.ContainsFunc(n.twinsOf(o), func(m *order) bool { return underWay(&m.entry) }) {
			return barred(&o.entry)
		}
		return nil
	}
	// With a new reference, no old acknowledgement can pass for this one's.
	return g.setProvisos(ctx, orders, protocol.Veto, rand.Text(), takenOver, func(o *order, a client.Answer) *gw.Result {
		if a.Saved() || a.Reason == protocol.Conflict {
			return barred(&o.entry)
		}
		return ofError(errors.New("its veto was answered with " + string(a.Reason)))
	})
}

// liftVetoes comes before whole trades are signed. It gives a result only to one that may still be vetoed.
func (g *Gateway) liftVetoes(ctx context.Context, orders []*order) error {
	if orders == nil {
		return nil
	}
	vetoed, err := store.View(ctx, g.store, func(tx *store.Tx) []*order {
		n := g.names(tx)
		return those(orders, func(o *order) bool {
			return slices.ContainsFunc(n.twinsOf(o), func(m *order) bool { return !underWay(&m.entry) && !m.entry.Unsent() })
		})
	})
	if err != nil {
		return err
	}
	stoppedSince := func(n *names, o *order) *gw.Result {
		if e := n.Numbered(o.entry.Number); e != nil && !underWay(e) {
			return resultOf(e)
		}
		return nil
	}
	possible, err := g.takesProvisos(ctx, vetoed)
	if possible {
		err = g.setProvisos(ctx, vetoed, protocol.LetIn, "gateway", stoppedSince, func(_ *order, a client.Answer) *gw.Result {
			if a.Reason.Lasting() {
				return nil // The trade's own answer says the rest.
			}
			return ofError(errors.New("an earlier veto could not be lifted: " + string(a.Reason)))
		})
	}
	fail(vetoed, err)
	return nil
}

// takesProvisos reports whether there are orders, and the network's version has provisos.
func (g *Gateway) takesProvisos(ctx context.Context, orders []*order) (_ bool, err error) {
	if orders != nil && !g.client.Network().TakesProvisos() {
		err = g.client.Refresh(ctx)
	}
	return orders != nil && g.client.Network().TakesProvisos(), err
}

// twinsOf returns the other instructions that have the very same whole trade.
func (n *names) twinsOf(o *order) []*order {
	return those(n.makersOf(o.row.Identity), func(m *order) bool {
		return !m.is(o) && !m.row.IsSide() && !o.row.IsSide() && m.row.Terms == o.row.Terms
	})
}

// underWay reports whether an instruction has been let through, and has not been stopped or refused.
func underWay(e *store.Entry) bool {
	return stopReason(e) == protocol.OK && (e.Outcome == store.Unknown || e.Outcome == provisional || e.Outcome == signed || e.Outcome == saved)
}

// setProvisos tries each version in turn. Before each it asks the folder whether an order has a result without. An opposite
// word is in the folder before it is sent, so whichever took a version is seen before the next is tried, and the later word ends up last.
func (g *Gateway) setProvisos(ctx context.Context, orders []*order, p protocol.Proviso, reference string,
	needless func(*names, *order) *gw.Result, resultOf func(*order, client.Answer) *gw.Result) error {
	for version := uint64(0); orders != nil; version++ {
		results, err := store.View(ctx, g.store, func(tx *store.Tx) (results []*gw.Result) {
			n := g.names(tx)
			for _, o := range orders {
				results = append(results, needless(n, o))
			}
			return results
		})
		if err != nil {
			return err
		}
		var trades []protocol.Obligation
		for i, o := range orders {
			o.result = results[i]
			if o.result == nil {
				trades = append(trades, *o.row)
			}
		}
		answers, err := signAndSend(ctx, trades, func(ctx context.Context, trades ...protocol.Obligation) ([]client.Answer, error) {
			return g.network.SetProviso(ctx, p, reference, version, trades...)
		})
		if err != nil {
			return err
		}
		var stale []*order
		for i, o := range unanswered(orders) {
			if answers[i].Reason == protocol.StaleVersion {
				stale = append(stale, o)
			} else {
				o.result = resultOf(o, answers[i])
			}
		}
		orders = stale
	}
	return nil
}
