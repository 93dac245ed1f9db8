package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"korvane.example/korvane/internal/tools/gateway/store"
)

// A recovery's gap can lose a withdrawal, and leave its side live. The side that was sent to correct that one would then stand beside it, and
// both could match. So before the sweep, and before any side, the gateway sends every withdrawal, veto and cancellation that the network lacks.

// A barSweep is how far that has come.
type barSweep struct {
	turn *semaphore.Weighted
	// done is the epoch of the last recovery for which it is finished.
	done atomic.Uint32
}

// barAgain returns nil once that is done for the council's last recovery.
func (g *Gateway) barAgain(ctx context.Context) error {
	for epoch := g.lastRecovery(&plan{}); g.bars.done.Load() < epoch; epoch = g.lastRecovery(&plan{}) {
		if err := g.barPage(ctx, epoch); err != nil {
			return fmt.Errorf("the gateway must first repeat the cancellations that a recovery may have lost: %w", err)
		}
	}
	return nil
}

// barPage deals with the next page of entries, newest first.
func (g *Gateway) barPage(ctx context.Context, epoch uint32) error {
	ctx, cancel := context.WithTimeout(g.byItself(ctx), g.timeout)
	defer cancel()
	if err := g.bars.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.bars.turn.Release(1)
	var subject string
	var from, to uint64
	doubted, err := store.View(ctx, g.store, func(tx *store.Tx) (doubted []*order) {
		n := g.names(tx)
		subject, to = progress(tx, g.scoped("barred"), epoch)
		from = to - min(to-1, barPageSize)
		for number := to - 1; number >= from; number-- {
			if e := tx.Numbered(number); e != nil && n.mayLackBar(e) {
				doubted = append(doubted, n.order(e))
			}
			if len(doubted) == pageSize {
				from = number
			}
		}
		return doubted
	})
	if err != nil {
		return err
	}
	if from == to {
		g.bars.done.Store(max(epoch, g.bars.done.Load()))
		return nil
	}
	if slices.ContainsFunc(doubted, lacksItsAccount) {
		return errors.New("it lacks the account's key")
	}
	g.refresh(ctx, doubted)
	lost, err := g.missing(ctx, those(distinct(doubted), func(o *order) bool { return o.fault == nil }))
	if err != nil {
		return err
	}
	g.sendEarlier(ctx, lost)
	for _, o := range lost {
		if !isAnswered(o) {
			return fmt.Errorf("%q has no answer: %s", o.Reference, o.result.GetAdvice())
		}
	}
	return g.noteSwept(ctx, subject, from)
}

// barPageSize is large, since few entries need the network.
const barPageSize = 20 * pageSize

// mayLackBar reports whether an entry is a cancellation, or a row that one has ended, and the network is not known to have that.
func (n *names) mayLackBar(e *store.Entry) bool {
	if in, err := instructionOf(e); err != nil || in.Account != n.g.accountName() || in.GetCancel() == nil && !ended(e) && e.Outcome != store.Stopped {
		return false
	}
	o := n.order(e)
	if o.cancels {
		return e.Outcome == store.Unknown || n.mayBeLost(o) && !n.isClosed(o)
	}
	return o.row != nil && (isStopped(o) || n.barMayBeLost(o))
}
