package gateway

import (
	"context"
	"fmt"
	"slices"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// holdUnsent applies a hold or a release to whatever it means that has not been sent, unless a later one says the opposite.
// LastWords remembers that for each, by its number. It returns the instructions that it has changed.
func (n *names) holdUnsent(o *order, lastWords map[uint64]bool) (changed []*order) {
	for _, m := range n.meant(*o.target, o.entry.Number) {
		e := n.reload(m)
		heldSince := !o.on && !o.fresh && m.hold && byNumber(o, m) < 0
		if !n.unsent(e) || heldSince {
			continue
		}
		if _, known := lastWords[e.Number]; !known {
			lastWords[e.Number] = n.lastHold(m, o.entry.Number) != nil
		}
		if lastWords[e.Number] != o.on {
			continue
		}
		e.Hold = o.on
		if e.Outcome == store.Unknown && e.Hold && !e.Markable {
			letThrough(e)
		}
		n.amended(o, e)
		changed = append(changed, m)
	}
	return changed
}

// lastHold returns the last of an instruction's holds and releases from a number on, if that is a hold.
func (n *names) lastHold(m *order, from uint64) (hold *order) {
	for _, c := range n.changesOf(m, from) {
		if c.mark == holdMark && stands(n.reload(c)) {
			hold = c
		}
	}
	if hold == nil || !hold.on {
		return nil
	}
	return hold
}

// carriedBySide is the subject of a hold's try, once a side has been signed with it. The hold can then only be released.
func carriedBySide(hold *store.Entry) string { return fmt.Sprint("carried ", hold.Number) }

// amended saves an unsent entry that an order has changed.
func (n *names) amended(by *order, e *store.Entry) {
	n.Save(e)
	if own := n.reload(by); !own.Local {
		n.Log(own.Caller, "amended", e.Reference, e.Outcome)
		own.Local = true
		n.Save(own)
	}
}

// confirmHolds answers holds and releases that have changed an unsent instruction, and sends what is released.
// It gives no result to one that must go to the network after all.
func (g *Gateway) confirmHolds(ctx context.Context, orders []*order) error {
	found, err := g.findEach(ctx, orders, itsTarget)
	if err != nil {
		return err
	}
	overruled, err := g.overruled(ctx, orders, found)
	if err != nil {
		return err
	}
	var unsent, released []*order
	for i, o := range orders {
		// To send a transfer or a request a second time does no harm, so its release need not ask.
		unsent = append(unsent, those(found[i].meant, func(m *order) bool { return m.entry.Unsent() && (o.on || m.row != nil) })...)
	}
	g.recheck(ctx, distinct(unsent))
	err = g.update(ctx, orders, func(n *names, orders []*order) {
		for i, o := range orders {
			n.confirmHold(o, found[i], overruled[i])
		}
	})
	if err != nil {
		return err
	}
	for _, o := range orders {
		released = append(released, o.moved...)
	}
	g.sendEarlier(ctx, distinct(released))
	for i, o := range orders {
		if o.moved != nil && o.result != nil {
			o.result = copyOf(o.moved[0].result)
		}
		o.moved = append(o.moved, those(found[i].meant, isAnswered)...)
	}
	return nil
}

// lacksReservation reports whether a read has just found that a draw or a release has nothing left to end. No later read can say more.
func lacksReservation(m *order) bool {
	return m.result.GetReason() == string(undecided) && (m.GetDraw() != nil || m.GetReleaseReservation() != nil)
}

func (n *names) confirmHold(o *order, f *finding, overruled bool) {
	if i := slices.IndexFunc(f.meant, func(m *order) bool { return m.result.GetOutcome() == store.Unknown && !lacksReservation(m) }); i >= 0 {
		o.result = copyOf(f.meant[i].result)
		return
	}
	if !n.reload(o).Local || f.forgotten() || f.duplicate != nil || f.namesake != nil || o.on && f.signedAway {
		return
	}
	// A release that has let its target go is not undone by a hold that came too late.
	held := f.trade.Own.Hold || slices.ContainsFunc(f.meant, func(m *order) bool { return m.entry.Unsent() && m.entry.Hold })
	if overruled && (o.on || held) {
		o.result = laterWord()
		return
	}
	advice := "It cannot settle until it is released."
	if slices.ContainsFunc(f.meant, lacksReservation) {
		advice = "It is not sent until it is released. But its reservation has ended, perhaps by this very instruction: cancel it to learn that."
	}
	for _, m := range n.meant(*o.target, o.entry.Number) {
		e := n.reload(m)
		if o.on {
			break
		}
		if e.Outcome == store.Withheld && !e.Hold {
			letThrough(e)
			n.Save(e)
		}
		advice = fmt.Sprintf("Its outcome is now %s.", resultOf(e).Outcome)
		if !e.Unsent() && !e.Hold && !ended(e) && stopReason(e) == protocol.OK {
			o.moved = append([]*order{m}, o.moved...)
		}
	}
	// A trade id can also stand for a side or a trade that the network has.
	if f.target.reference() != "" || !f.saved() && f.trade.UnmatchedSides&f.name.From == 0 || f.side.State == client.Unmatched && f.maker.entry.Hold == o.on {
		o.result = result(noted, protocol.OK, advice)
	}
}
