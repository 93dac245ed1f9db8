package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// What was refused stays so, also for a folder that has forgotten it. The network is asked before the instruction is recorded,
// so that its reference stays free for the correction that may have followed. Only these can have been refused for a cause that passes:
// what has a name that the genesis lacks, a trade that shares its identity, and a message.

var errRefusedBefore = refuse(refusedBefore, "The same was refused or cancelled before, at another desk or before the gateway's folder was restored. It needs a new reference.")

// recallRefusals gives its fault to each new instruction that is over. One that could not be asked about is left unchecked.
func (g *Gateway) recallRefusals(ctx context.Context, orders []*order) {
	net := g.client.Network()
	suspect := func(o *order) bool { return o.message.Name != "" || o.namesNewcomer(net) || g.mayHaveFormerVeto(o) }
	orders = those(orders, func(o *order) bool {
		_, certain := errors.AsType[*refusal](o.fault)
		return !certain && (suspect(o) || o.mayRepeat() || o.fault != nil)
	})
	if orders == nil {
		return
	}
	doubted, err := store.View(ctx, g.store, func(tx *store.Tx) []*order {
		return those(orders, func(o *order) bool {
			return (suspect(o) || o.fault != nil || o.repeatsInCall || tx.HasAny(store.MakersOf(o.row.Identity))) && isNew(tx, o)
		})
	})
	if err != nil {
		doubted = orders
	}
	for _, o := range doubted {
		o.unchecked = true
	}
	if g.silent.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, g.timeout/4)
	defer cancel()
	doubted = those(doubted, func(o *order) bool { return o.fault == nil })
	var running stages
	running.split(ctx, doubted, func(o *order) bool { return o.paysAt.IsLedger() }, g.recallPayments, func(ctx context.Context, orders []*order) {
		over, err := g.foundOver(ctx, orders)
		if err == nil {
			err = g.recallClaims(ctx, orders)
		}
		for _, o := range orders {
			o.unchecked = err != nil
		}
		for _, o := range over {
			o.fault = errRefusedBefore
		}
	})
	running.Wait()
}

// recallClaims marks the whole trades that have taken over from others before a restore. Those may not have come so far again.
func (g *Gateway) recallClaims(ctx context.Context, orders []*order) error {
	twins, err := store.View(ctx, g.store, func(tx *store.Tx) []*order {
		return those(orders, func(o *order) bool {
			return o.GetTrade() != nil && (o.repeatsInCall || tx.HasAny(store.MakersOf(o.row.Identity)))
		})
	})
	if err != nil {
		return err
	}
	claimed, err := g.forgottenNotes(ctx, twins, func(o *order) []store.Note { return []store.Note{hasClaimed(o)} })
	for _, o := range claimed {
		o.admitted = true
	}
	return err
}

func isNew(tx *store.Tx, o *order) bool {
	old := tx.Entry(o.Reference)
	return old == nil || yieldsReference(old, o.entry.Body)
}

// mayRepeat reports whether [names.checkRepeated] can refuse a row for a cause that passes.
func (o *order) mayRepeat() bool {
	return o.row != nil && o.row.TradeID != "" && (!o.row.IsSide() || o.hold)
}

func (o *order) namesNewcomer(net *protocol.Network) bool {
	switch {
	case o.row != nil:
		return net.AnyAdded(o.row.Buyer, o.row.Seller, o.row.Venue, o.row.ISIN)
	case o.target != nil:
		return net.AnyAdded(o.target.id.Buyer, o.target.id.Seller, o.target.id.Venue)
	}
	return net.AnyAdded(o.names...) && readsByID(net)
}

// mayHaveFormerVeto reports whether a whole trade could have been cancelled by a veto that has ended with its key.
func (g *Gateway) mayHaveFormerVeto(o *order) bool {
	return o.fault == nil && o.GetTrade() != nil && g.client.Network().FormerKeysOf(g.firm.Name()) != nil
}

// foundOver returns the instructions that the network shows as over, though the folder does not.
func (g *Gateway) foundOver(ctx context.Context, orders []*order) ([]*order, error) {
	over, err := g.forgottenNotes(ctx, orders, func(o *order) []store.Note { return []store.Note{wasRefused(o), o.message} })
	if err != nil {
		return nil, err
	}
	trades := those(orders, g.mayHaveFormerVeto)
	if possible, err := g.takesProvisos(ctx, trades); err != nil || !possible {
		return over, err
	}
	statuses, err := g.network.Vetoes(ctx, g.provisos(trades, protocol.Veto)...)
	if err != nil {
		return nil, err
	}
	for i, s := range statuses {
		if s.ReferenceEverUsed && !s.ReferenceUsed && !slices.Contains(over, trades[i]) {
			over = append(over, trades[i])
		}
	}
	return over, nil
}

// recallPayments may fail, since a payment's mark is read again before it is sent.
func (g *Gateway) recallPayments(ctx context.Context, orders []*order) {
	for _, ledger := range protocol.Ledgers {
		payments := those(orders, func(o *order) bool { return o.paysAt == ledger })
		var ids []string
		for _, o := range payments {
			ids = append(ids, markID(&o.entry))
		}
		if ids == nil {
			continue
		}
		marks, err := g.network.Transactions(ctx, ledger, ids...)
		for i, o := range payments {
			o.unchecked = err != nil
			if err == nil && marks[i].State != client.Unknown && o.read(ctx, &o.entry) == nil {
				o.fault = errRefusedBefore
			}
		}
	}
}

// uncheckedIn is the subject of an instruction's tries if it was recorded unchecked. The first has the name of its message's note, and a second says that it is checked.
func uncheckedIn(e *store.Entry) string { return fmt.Sprint("unchecked ", e.Number) }

// yieldsReference reports whether an entry is only a refusal that the folder had forgotten. That had left its reference free.
func yieldsReference(e *store.Entry, body []byte) bool {
	return e.Outcome == refused && resultOf(e).Reason == string(refusedBefore) && !bytes.Equal(e.Body, body)
}

// mayYieldReference reports whether a repeat could show that.
func (n *names) mayYieldReference(e *store.Entry) bool {
	return e.Outcome == store.Unknown && len(n.Tries(uncheckedIn(e))) == 1
}

func (n *names) loadUnchecked(o *order) {
	tries := n.Tries(uncheckedIn(&o.entry))
	o.unchecked = len(tries) == 1
	if o.unchecked && len(tries[0].Row) > 0 {
		o.message = store.Note{Name: string(tries[0].Row), Date: o.row.TradeDate}
	}
}

// heedRefusals comes before unchecked rows are signed, and ends those that are over. One that an outage has had signed needs a veto.
func (g *Gateway) heedRefusals(ctx context.Context, orders []*order) error {
	orders = those(orders, func(o *order) bool { return o.unchecked })
	over, err := g.foundOver(ctx, orders)
	if err != nil {
		return err
	}
	g.overrule(ctx, those(over, isSigned), func(*order) protocol.Reason { return recalling })
	fail(over, errRefusedBefore)
	return g.update(ctx, unanswered(orders), func(n *names, orders []*order) {
		for _, o := range orders {
			o.unchecked = false
			n.AddTry(uncheckedIn(&o.entry), store.Try{Version: 1})
		}
	})
}
