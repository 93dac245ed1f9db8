package gateway

import (
	"errors"
	"slices"

	"korvane.example/korvane/internal/tools/gateway/store"
)

// While the council is out of reach, each host records instructions by itself, and answers "unknown". Whichever is sealed first then keeps
// its entries, and the others take theirs again, in their order. Nobody knows which host's word was given first, so only a stop goes ahead.

var errOtherHostFirst = refuse(overtaken, "It was given while this gateway could not reach the council, and a gateway on another host took a word on the same matter meanwhile.")

// takeDisplaced takes the outbox's instructions again. It sends none of them.
func (g *Gateway) takeDisplaced(tx *store.Tx) {
	g.learnOfLosses(tx)
	calls := tx.TakeOutbox()
	if calls == nil {
		return
	}
	last := tx.LastNumber()
	for _, call := range calls {
		for i := range call {
			followTarget(tx, &call[i].Entry)
		}
		for len(call) > 0 {
			account := accountOf(&call[0].Entry)
			count := slices.IndexFunc(call, func(d store.Displaced) bool { return accountOf(&d.Entry) != account })
			if count < 0 {
				count = len(call)
			}
			g.as(account).names(tx).takeAgain(call[:count], last)
			call = call[count:]
		}
	}
}

// followTarget gives a change the account of its target, which may have been known only to the other host.
func followTarget(tx *store.Tx, e *store.Entry) {
	in, err := instructionOf(e)
	if err != nil || !lacksAnAccount(in) {
		return
	}
	if target := tx.Entry(ownReferenceIn(store.TargetOf(in))); target != nil {
		in.Account = accountOf(target)
		e.Body = encode(in)
	}
}

func (n *names) takeAgain(call []store.Displaced, last uint64) {
	var orders []*order
	for _, d := range call {
		o := n.g.orderOf(&d.Entry)
		o.source = d.Source
		if o.fault != nil { // The network has not been asked about its names.
			o.fault = errors.New(o.fault.Error())
		}
		switch {
		case o.Instruction == nil, n.Entry(d.Reference) != nil:
		case n.yields(o, d.Since, last):
			o.turnAway(n.Tx, errOtherHostFirst)
			// The outbox no longer has it. If this decision were taken back with the refusal, a repeat would be new, and come last.
			n.AsNote(func(tx *store.Tx) { tx.Refuse(d.Body, encode(o.result)) })
		default:
			orders = append(orders, o)
		}
	}
	n.take(orders)
}

// yields reports whether a displaced instruction could undo one of another host, whose entries have numbers above since, up to last.
func (n *names) yields(o *order, since, last uint64) bool {
	var rivals []*store.Entry
	undoes := func(*order) bool { return true }
	switch t := o.target; {
	case o.mandate != nil:
		rivals = n.About(store.MandatesFor(o.mandate.Venue), since)
		if o.mandate.Revoke {
			undoes = func(m *order) bool { return m.approval && m.entry.Outcome == saved && m.entry.At.After(o.entry.At) }
		}
	case t == nil, o.GetHold() != nil, o.cancels && t.reference() != "":
	case o.cancels: // It must spare a correction.
		rivals = n.About(store.MakersOf(t.id.Identity), since)
	default:
		rivals = slices.Concat(n.About(store.ChangesOf(t.id.Identity), since), n.About(store.ChangesNaming(t.reference()), since))
		for _, m := range n.meant(*t, last+1) {
			for _, c := range n.changesOf(m, since+1) {
				rivals = append(rivals, &c.entry)
			}
		}
		undoes = func(c *order) bool { return c.mark == o.mark && c.on != o.on }
	}
	return slices.ContainsFunc(rivals, func(e *store.Entry) bool { return e.Number <= last && undoes(n.order(e)) })
}
