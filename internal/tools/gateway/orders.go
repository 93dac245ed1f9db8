package gateway

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// sideBySide is how many of a call's instructions that cannot be sent together are sent at once.
const sideBySide = 64

// An order is an instruction on its way through one call. Each step passes over those that have their result.
type order struct {
	*gw.Instruction
	plan
	// source is the message that it was read from, if any, for the log.
	source string
	// fault says why it cannot be taken, unless it has been before.
	fault  error
	entry  store.Entry
	result *gw.Result
	// answer is what the network has just said of its side or its trade, unless that left any doubt.
	answer protocol.Answer
	// fresh says that this call has recorded it.
	fresh bool
	// rivalled says that another instruction has the identity of its whole trade.
	rivalled bool
	// neverMatched says that it is a claimant's side which has ended without a trade.
	neverMatched bool
	// vetoed says that the network has just refused its whole trade for a veto, which may be the firm's own.
	vetoed bool
	// heldBack says that it is a row which has been held since it was first sent, and cannot carry a hold.
	heldBack bool
	// waits says that it is a change whose target must first be sent or ended.
	waits bool
	// meantUnsent says that it is a change whose target the folder wrongly took for unsent.
	meantUnsent bool
	// amended says that another instruction of its call has changed it.
	amended bool
	// moved has the instructions that it has sent or ended, with their results.
	moved []*order
}

func those(orders []*order, wanted func(*order) bool) (some []*order) {
	for _, o := range orders {
		if wanted(o) {
			some = append(some, o)
		}
	}
	return some
}

func isRow(o *order) bool      { return o.row != nil }
func isStopped(o *order) bool  { return o.entry.Outcome == store.Stopped }
func isAnswered(o *order) bool { return o.result != nil && o.result.Outcome != store.Unknown }

func unanswered(orders []*order) []*order {
	return those(orders, func(o *order) bool { return o.result == nil })
}

// distinct is for orders from one [names].
func distinct(orders []*order) []*order {
	slices.SortFunc(orders, byNumber)
	return slices.Compact(orders)
}

// fail gives an error, unless it is nil, to the orders that have no result.
func fail(orders []*order, err error) {
	if err == nil {
		return
	}
	for _, o := range unanswered(orders) {
		o.result = ofError(err)
	}
}

// neverGood reports whether an instruction that was taken in doubt has turned out to be bad. No name that was known becomes unknown, but for an account.
func (o *order) neverGood() bool {
	r, certain := errors.AsType[*refusal](o.fault)
	return certain && !lacksItsAccount(o) && (r.reason.Dated() || resultOf(&o.entry).Reason == string(notChecked))
}

// unreadable is for a fault in an instruction that was good once. It may have been sent, so this is no refusal.
func unreadable(o *order) *gw.Result { return ofError(errors.New(o.fault.Error())) }

// each gives every order the result of one of its senders.
func each(ctx context.Context, orders []*order, senderOf func(*order) sender) {
	var group errgroup.Group
	group.SetLimit(sideBySide)
	for _, o := range orders {
		group.Go(func() (err error) {
			send, e := senderOf(o), o.entry
			o.result, err = inTime(ctx, func() (*gw.Result, error) { return send(ctx, &e), nil })
			fail([]*order{o}, err)
			return nil
		})
	}
	_ = group.Wait() // None fails.
}

// update lets a transaction change some orders, and has that sealed. It works on copies, since a transaction may fail, run again, or outlast its caller.
// After an error the orders have no results: an answer that is not sealed could be contradicted by the next.
func (g *Gateway) update(ctx context.Context, orders []*order, change func(*names, []*order)) error {
	return g.updateBy(orders, change, func(write func(*store.Tx) []*order) ([]*order, error) { return commit(ctx, g, write) })
}

func (g *Gateway) updateBy(orders []*order, change func(*names, []*order), transact func(func(*store.Tx) []*order) ([]*order, error)) error {
	if len(orders) == 0 {
		return nil
	}
	given := copies(orders)
	changed, err := transact(func(tx *store.Tx) []*order {
		changed := copies(given)
		change(g.names(tx), changed)
		return changed
	})
	for i, o := range orders {
		if err == nil {
			*o = *changed[i]
		} else {
			o.result = nil
		}
	}
	return err
}

func copies(orders []*order) []*order {
	all := make([]*order, len(orders))
	for i, o := range orders {
		all[i] = new(*o)
	}
	return all
}
