package gateway

import (
	"cmp"
	"context"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// signedTogether is how many rows one core signs before it looks for more.
const signedTogether = 32

func (g *Gateway) planSide(f *form, reference string, t *gw.Trade) plan {
	o := f.obligation(t)
	o.Side = protocol.Side{From: o.PartyOf(g.firm.Name()), Reference: reference}
	if t.Tolerance != "" {
		o.Side.Tolerance = f.money("tolerance", t.Tolerance)
	}
	f.require(o.Side.From != 0, "buyer or seller", "must be this firm")
	f.require(t.Venue == "" && len(t.CounterpartySignature) == 0, "A side", "has no venue and no counterpartySignature")
	f.check(f.CheckOneSided(&o))
	return g.planRow(f, &o, t.Hold)
}

func (g *Gateway) planTrade(f *form, reference string, t *gw.Trade) plan {
	o := f.obligation(t)
	o.TradeID = cmp.Or(o.TradeID, reference)
	f.require(t.Tolerance == "", "A whole trade", "has no tolerance")
	if g.isVenue() {
		o.Venue = g.firm.Name()
		f.require(!t.Hold && len(t.CounterpartySignature) == 0, "A venue's trade", "has no hold and no counterpartySignature")
		f.check(f.CheckBundled(&protocol.Bundle{Venue: o.Venue}, &o))
	} else {
		own := o.PartyOf(g.firm.Name())
		f.require(own != 0, "buyer or seller", "must be this firm")
		if reason := f.CheckObligations([]protocol.Obligation{o})[0]; reason != protocol.MissingSignature {
			f.check(reason)
		}
		size := len(t.CounterpartySignature)
		f.require(size == 0 || size == len(edsig.Signature{}), "counterpartySignature", "must have 64 bytes")
		copy(o.Signature(own.Other())[:], t.CounterpartySignature)
	}
	f.require(t.Venue == "" || t.Venue == o.Venue, "venue", "can only be this firm")
	return g.planRow(f, &o, t.Hold)
}

func (g *Gateway) planRow(f *form, o *protocol.Obligation, hold bool) plan {
	worth := f.worth(o.ISIN, o.Quantity)
	worth.Cash = max(sum(o.Cash, o.Side.Tolerance), o.CloseCash)
	return plan{worth: worth, hold: hold, markable: o.IsSide() && f.TakesMarkedSides(), row: o, bar: g.barRow}
}

// sendRows signs and submits sides and trades. The SDK signs a venue's, in bundles.
func (g *Gateway) sendRows(ctx context.Context, orders []*order) {
	if !g.isVenue() {
		parallel.Stretches(len(orders), signedTogether, func(start, end int) {
			for _, o := range orders[start:end] {
				o.result = g.sign(o)
			}
		})
	}
	sent, rows := make([]*order, 0, len(orders)), make([]protocol.Obligation, 0, len(orders))
	for _, o := range orders {
		if o.result == nil {
			sent = append(sent, o)
			rows = append(rows, *o.row)
		}
	}
	if len(rows) == 0 {
		return
	}
	answers, err := g.firm.Submit(ctx, rows...)
	for i, o := range sent {
		o.result = ofAnswer(answers[i], err)
		if answers[i].Saved() {
			o.result.TradeId = o.row.Trade(answers[i].Match).TradeID
		}
	}
}

// sign returns nil if the row is then ready to be submitted.
func (g *Gateway) sign(o *order) *gw.Result {
	o.row.Side.Hold = o.entry.Hold
	if err := g.firm.SignObligation(o.row); err != nil {
		return ofError(err)
	}
	if t := o.GetTrade(); t != nil && len(t.CounterpartySignature) == 0 {
		return &gw.Result{Outcome: signed, Signature: o.row.Signature(o.row.PartyOf(g.firm.Name()))[:]}
	}
	return nil
}
