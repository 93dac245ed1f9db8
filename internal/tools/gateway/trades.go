package gateway

import (
	"cmp"
	"context"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

func (g *Gateway) planSide(f *form, reference string, t *gw.Trade) plan {
	o := f.obligation(t)
	o.Side = protocol.Side{From: o.PartyOf(g.firm.Name()), Reference: reference}
	if t.Tolerance != "" {
		o.Side.Tolerance = f.money("tolerance", t.Tolerance)
	}
	f.require(o.Side.From != 0, "buyer or seller", "must be this firm, or the account that is named")
	f.require(t.Venue == "" && len(t.CounterpartySignature) == 0, "A side", "has no venue and no counterpartySignature")
	f.check(f.CheckOneSided(&o))
	return f.planRow(&o, t.Hold)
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
		f.require(own != 0, "buyer or seller", "must be this firm, or the account that is named")
		if reason := f.CheckObligations([]protocol.Obligation{o})[0]; reason != protocol.MissingSignature {
			f.check(reason)
		}
		size := len(t.CounterpartySignature)
		f.require(size == 0 || size == len(edsig.Signature{}), "counterpartySignature", "must have 64 bytes")
		copy(o.Signature(own.Other())[:], t.CounterpartySignature)
	}
	f.require(t.Venue == "" || t.Venue == o.Venue, "venue", "can only be this firm")
	return f.planRow(&o, t.Hold)
}

func (f *form) planRow(o *protocol.Obligation, hold bool) plan {
	worth := f.worth(o.ISIN, o.Quantity)
	worth.Cash = max(sum(o.Cash, o.Side.Tolerance), o.CloseCash) // Of a repo, each party gives the cash of one leg and the bonds of the other.
	return plan{worth: worth, hold: hold, markable: o.IsSide(), row: o}
}

// onlySigned reports whether an instruction is a whole trade that the counterparty is to send.
func (g *Gateway) onlySigned(o *order) bool {
	return o.GetTrade() != nil && len(o.GetTrade().CounterpartySignature) == 0 && !g.isVenue()
}

// sendRows signs and submits sides and trades. The SDK signs a venue's, in bundles.
func (g *Gateway) sendRows(ctx context.Context, orders []*order) (err error) {
	suspect := func(o *order) bool { return o.rivalled || o.vetoed }
	glance := func(o *order) bool { return g.onlySigned(o) && !suspect(o) && !isStopped(o) }
	if sides := those(orders, func(o *order) bool { return o.row.IsSide() && !isStopped(o) }); sides != nil {
		fail(sides, g.barAgain(ctx))
	}
	rivalled := those(unanswered(orders), func(o *order) bool { return o.rivalled || o.heldBack })
	fail(rivalled, g.claimTrades(ctx, rivalled))
	suspects := those(unanswered(orders), suspect)
	fail(suspects, g.heedVetoes(ctx, suspects))
	unchecked := g.glanceAtVetoes(ctx, those(unanswered(orders), glance))
	orders = unanswered(orders)
	rows := make([]protocol.Obligation, len(orders))
	for i, o := range orders {
		rows[i] = *o.row
		rows[i].Side.Hold = o.entry.Hold
	}
	if !g.isVenue() {
		rows, err = g.signRows(ctx, rows)
		if err != nil {
			return err
		}
	}
	ready := rows[:0]
	for i, o := range orders {
		if g.onlySigned(o) {
			signature := *rows[i].Signature(o.row.PartyOf(g.firm.Name()))
			o.result = &gw.Result{Outcome: signed, Signature: signature[:], Advice: unchecked}
		} else {
			ready = append(ready, rows[i])
		}
	}
	if len(ready) == 0 {
		return nil
	}
	answers, err := g.firm.Submit(ctx, ready...)
	var doubted, otherwiseHeld, vetoed []*order
	for i, o := range unanswered(orders) {
		a := answers[i]
		o.result = ofAnswer(a, err)
		if a.Reason == protocol.Vetoed && !suspect(o) {
			o.vetoed = true
			o.result = nil
			vetoed = append(vetoed, o)
		}
		if a.Saved() {
			o.result.TradeId = o.row.Trade(a.Match).TradeID
		}
		if a.Reason == protocol.Conflict && a.Differs == protocol.TermMayHold && o.entry.Hold {
			o.result = result(refused, tradeRepeated, "A trade with this date, parties and trade id is saved already, and this instruction has not held it.")
		}
		// An acknowledgement with no counterpart may be that of a retry, of a trade that something else has made. And a side
		// may have arrived before, when it was not yet held or released, or a trade under keys that have since been replaced.
		if a.Saved() && a.Match.Reference == "" && (o.rivalled || !g.isVenue()) || a.Reason == protocol.SideChanged || a.Reason == protocol.BadSignature || mayHaveEnded(o) {
			doubted = append(doubted, o)
		} else if a.Answered {
			o.answer = a.Answer
		}
	}
	if vetoed != nil {
		fail(vetoed, g.sendRows(ctx, vetoed))
	}
	found, err := g.findEach(ctx, doubted, itself)
	for i, o := range doubted {
		switch {
		case err != nil:
			o.result = ofError(err)
		case o.result.Reason == string(protocol.BadSignature):
			o.result = cmp.Or(found[i].shows(), o.result)
		case found[i].taken != nil:
			o.result = ofError(found[i].taken)
		case mayHaveEnded(o) && found[i].arrived():
			o.result = found[i].shows()
		case o.result.Outcome == refused && found[i].arrived():
			o.result = found[i].shows()
			held := !o.entry.Hold
			if found[i].saved() {
				held = found[i].trade.Own.Hold
			}
			if held != o.entry.Hold && !found[i].trade.PastChange() {
				o.result.Advice = "The network had this side already, and NOT on hold. Cancel it, or hold it once it has matched."
				if held {
					o.result.Advice = "The network had this side already, and on hold."
				}
			}
			otherwiseHeld = append(otherwiseHeld, o)
		}
	}
	return g.update(ctx, otherwiseHeld, func(n *names, orders []*order) {
		for _, o := range orders {
			sent := o.entry.Hold
			n.reload(o)
			n.undoAmendments(o)
			o.entry.Hold = !sent
			n.Save(&o.entry)
		}
	})
}

// mayHaveEnded reports whether a side has been answered as one is that was saved earlier, and can no longer match.
func mayHaveEnded(o *order) bool {
	return o.row.IsSide() && endsUnmatched(protocol.Reason(o.result.Reason))
}

func endsUnmatched(why protocol.Reason) bool {
	return why == protocol.SideWithdrawn || why == protocol.SideExpired || why == protocol.Conflict
}

// claimTrades comes before whole trades are signed whose identities other instructions have too. It gives a result to each whose trade is saved already,
// and to each that is held back.
func (g *Gateway) claimTrades(ctx context.Context, orders []*order) error {
	found, err := g.findEach(ctx, orders, itself)
	if err != nil {
		return err
	}
	return g.update(ctx, orders, func(n *names, orders []*order) {
		for i, o := range orders {
			switch f := found[i]; {
			case f.taken != nil, f.forgotten():
				o.result = f.shows()
			case o.heldBack:
				o.result = cmp.Or(f.shows(), result(provisional, protocol.Held, "It is not saved, and is not sent again until it is released."))
			case !f.saved():
				n.claim(o)
			}
		}
	})
}
