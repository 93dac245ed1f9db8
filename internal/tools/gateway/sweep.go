package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
)

// After a recovery the gateway holds all its earlier results against the network, newest first, since those are the ones that a gap
// loses. What the network lacks is open again, and so is listed. What was cancelled is barred again, and what followed that is let in again.

// sweptDownTo returns the subject of the last recovery's tries, and the number below which entries are yet to be checked. That is 1 if none is.
func (g *Gateway) sweptDownTo(tx *store.Tx) (subject string, number uint64) {
	return progress(tx, g.scoped("swept"), g.lastRecovery(&plan{atLedger: true}))
}

// progress is the same for any pass over the entries after the recovery with an epoch.
func progress(tx *store.Tx, pass string, epoch uint32) (subject string, number uint64) {
	subject = fmt.Sprint(pass, " ", epoch)
	if epoch == 0 {
		return subject, 1
	}
	if tries := tx.Tries(subject); tries != nil {
		return subject, tries[0].Version
	}
	return subject, tx.LastNumber() + 1
}

func (g *Gateway) noteSwept(ctx context.Context, subject string, downTo uint64) error {
	_, err := store.Update(ctx, g.store, func(tx *store.Tx) bool {
		tx.AddTry(subject, store.Try{Version: downTo})
		return true
	})
	return err
}

// sweep checks the next page, and reports whether it has, and there may be more.
func (g *Gateway) sweep(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	var subject string
	var from, to uint64
	var letIn []*order
	doubted, err := store.View(ctx, g.store, func(tx *store.Tx) (doubted []*order) {
		n := g.names(tx)
		subject, to = g.sweptDownTo(tx)
		from = to - min(to-1, pageSize)
		for number := from; number < to; number++ {
			e := tx.Numbered(number)
			if e == nil || accountOf(e) != g.accountName() {
				continue
			}
			switch o := n.order(e); {
			case n.isClosed(o):
			case n.mayBeLost(o), n.barMayBeLost(o):
				doubted = append(doubted, o)
			case isSigned(o) && o.row != nil && n.twinsOf(o) != nil:
				letIn = append(letIn, o)
			}
		}
		return doubted
	})
	if err != nil || from == to {
		return false
	}
	g.refresh(ctx, doubted)
	lost, err := g.missing(ctx, doubted)
	if err == nil {
		err = cmp.Or(g.heedVetoes(ctx, letIn), g.update(ctx, lost, (*names).resumeAll))
	}
	if err == nil {
		err = g.noteSwept(ctx, subject, from)
		g.finish(ctx, those(unanswered(lost), isStopped))
	}
	return err == nil
}

// missing returns those of some instructions that the network does not show, and that can still matter.
func (g *Gateway) missing(ctx context.Context, orders []*order) (lost []*order, _ error) {
	named := those(orders, func(o *order) bool { return o.row != nil || o.target != nil })
	found, err := g.findEach(ctx, named, func(o *order) target { return *cmp.Or(o.target, new(itself(o))) })
	if err != nil {
		return nil, err
	}
	var marks []*order
	var marked []*finding
	for i, o := range named {
		f := found[i]
		corrected := f.saved() && f.maker != nil && !slices.ContainsFunc(f.meant, f.maker.is)
		over := f.forgotten() || f.side.State == client.Withdrawn || f.side.State == client.Expired || f.maker != nil && f.maker.row == nil
		switch {
		case over, o.row != nil && f.shows().GetOutcome() == saved && !ended(&o.entry):
		case o.target != nil && f.saved() && (f.trade.PastChange() || o.cancels && g.hasAskedToCancel(f) || !o.cancels && *o.mark.in(&f.trade.Own) == o.on):
		case o.cancels && corrected:
		case o.mark != 0:
			marks = append(marks, o)
			marked = append(marked, f)
		default:
			lost = append(lost, o)
		}
	}
	overruled, err := g.overruled(ctx, marks, marked)
	if err != nil {
		return nil, err
	}
	for i, o := range marks {
		if !overruled[i] {
			lost = append(lost, o)
		}
	}
	others := those(orders, func(o *order) bool { return o.row == nil && o.target == nil && o.send != nil })
	each(ctx, others, func(o *order) sender {
		if o.mandate != nil {
			return g.readNumber(o.mandate.Venue)
		}
		return o.read
	})
	for _, o := range others {
		if o.result.GetOutcome() == store.Unknown && o.result.Reason != string(undecided) {
			return nil, fmt.Errorf("%q could not be read: %s", o.entry.Reference, o.result.Advice)
		}
	}
	return append(lost, those(others, func(o *order) bool { return o.result == nil || o.result.Outcome == refused })...), ctx.Err()
}

// readNumber shows a mandate or a revocation as saved if the network has come to each number that it has tried.
func (g *Gateway) readNumber(venue string) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		last, err := g.lastMandate(ctx, venue)
		tries, unread := store.View(ctx, g.store, func(tx *store.Tx) []store.Try { return tx.Tries(g.triesFor(venue)) })
		beyond := func(t store.Try) bool { return t.Entry == e.Number && t.Version > last.Number }
		if err := cmp.Or(err, unread); err != nil {
			return ofError(err)
		}
		if e.Basis != store.NoBasis && e.Basis > last.Number || slices.ContainsFunc(tries, beyond) {
			return nil
		}
		return ofMandate(nil)
	}
}
