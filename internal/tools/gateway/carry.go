package gateway

import (
	"context"
	"sync"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// carryOut signs and sends the orders that have no result yet, and notes what the network says.
func (g *Gateway) carryOut(ctx context.Context, orders []*order) {
	var stopped, sent, rows, changes, waiting, others []*order
	epochs := map[uint64]uint32{}
	for _, o := range unanswered(orders) {
		if isStopped(o) {
			stopped = append(stopped, o)
			continue
		}
		sent = append(sent, o)
		if epoch := g.lastRecovery(&o.plan); epoch > 0 {
			epochs[o.entry.Number] = epoch
		}
		switch {
		case o.row != nil:
			rows = append(rows, o)
		case o.waits:
			waiting = append(waiting, o)
		case o.target != nil:
			changes = append(changes, o)
		default:
			others = append(others, o)
		}
	}
	// Nothing waits for what it does not need, since that may wait for a cut-off, or for a group that is away.
	var running stages
	running.start(ctx, those(stopped, func(o *order) bool { return !o.amended }), g.finish) // Its cancellation finishes each of the others.
	running.start(ctx, changes, g.change)
	send := func(ctx context.Context, orders []*order) { each(ctx, orders, senderOf) }
	running.split(ctx, others, func(o *order) bool { return o.atLedger }, send, send)
	fail(rows, g.sendRows(ctx, rows))
	running.start(ctx, waiting, g.change)
	running.Wait()
	moved := movedBy(orders)
	g.finish(ctx, those(stopped, func(o *order) bool { return o.amended && moved[o.entry.Number] == nil }))
	g.conclude(ctx, those(sent, isAnswered), epochs)
}

func senderOf(o *order) sender {
	if o.resend != nil && !o.fresh {
		return o.resend
	}
	return o.send
}

// stages runs steps side by side, each on its own orders.
type stages struct{ sync.WaitGroup }

func (s *stages) start(ctx context.Context, orders []*order, step func(context.Context, []*order)) {
	if orders != nil {
		s.Go(func() { step(ctx, orders) })
	}
}

func (s *stages) split(ctx context.Context, orders []*order, wanted func(*order) bool, step, otherwise func(context.Context, []*order)) {
	some, rest := those(orders, wanted), those(orders, func(o *order) bool { return !wanted(o) })
	s.start(ctx, some, step)
	s.start(ctx, rest, otherwise)
}

// change carries out cancellations, holds, releases and marks.
func (g *Gateway) change(ctx context.Context, orders []*order) {
	ofPairs := those(orders, func(o *order) bool { return protocol.IsPairID(o.target.id.TradeID) })
	fail(ofPairs, g.noteSidesOfPairs(ctx, ofPairs))
	var running stages
	running.split(ctx, orders, func(o *order) bool { return o.cancels }, func(ctx context.Context, orders []*order) {
		fail(orders, g.finishMeant(ctx, orders))
		untilAnswered(ctx, orders, g.cancelOnce)
	}, func(ctx context.Context, orders []*order) {
		local := those(orders, func(o *order) bool { return o.entry.Local })
		fail(local, g.confirmHolds(ctx, local))
		for _, o := range local {
			o.meantUnsent = !o.entry.Local
		}
		untilAnswered(ctx, orders, (&marking{Gateway: g, answers: map[modification]client.Answer{}}).once)
	})
	running.Wait()
}

// untilAnswered repeats a step for the orders that it leaves without a result.
func untilAnswered(ctx context.Context, orders []*order, step func(context.Context, []*order) error) {
	for pause := time.Duration(0); ; pause = min(2*pause+time.Millisecond, time.Second) {
		orders = unanswered(orders)
		if orders == nil {
			return
		}
		err := idle.For(ctx, pause)
		if err == nil {
			err = step(ctx, orders)
		}
		fail(orders, err)
	}
}

// conclude notes the network's answers, each with the epoch of the last recovery that was known when it was sent.
func (g *Gateway) conclude(ctx context.Context, orders []*order, epochs map[uint64]uint32) {
	if orders == nil {
		return
	}
	// That a side or a trade is saved can be read from the network again, so its caller need not wait for a second sync.
	rereadable := true
	// Whatever else is saved needs no seal either: a folder that is restored to just before this has all that it takes to find that out.
	sealed := false
	point := pointsOf(ctx).latest().String()
	entries := make([]store.Entry, len(orders))
	for i, o := range orders {
		setResult(&o.entry, o.result)
		o.entry.Point = point
		entries[i] = o.entry
		rereadable = rereadable && o.row != nil && !o.rivalled && o.result.Outcome == saved
		sealed = sealed || o.rivalled || o.result.Outcome != saved
	}
	note := func(tx *store.Tx, e *store.Entry) bool {
		first := tx.Conclude(e, provisional) || e.Outcome == signed && tx.Conclude(e, signed)
		if first {
			tx.SetEpoch(e, epochs[e.Number])
		}
		return first
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), g.timeout)
	defer cancel()
	if rereadable {
		g.store.Later(ctx, func(tx *store.Tx) {
			for i := range entries {
				note(tx, &entries[i])
			}
		})
		return
	}
	transact := func(write func(*store.Tx) []*order) ([]*order, error) {
		if sealed {
			return commit(ctx, g, write)
		}
		return store.Update(ctx, g.store, write)
	}
	err := g.updateBy(orders, func(n *names, orders []*order) {
		for i, o := range orders {
			if (recalled(n.reload(o)) || !note(n.Tx, &entries[i])) && o.result.Outcome != saved {
				o.result = resultOf(&o.entry) // Another call was first.
			} else if o.rivalled && o.result.Outcome == saved {
				n.outdoTwins(o)
			}
		}
	}, transact)
	if err != nil && !isUnsealed(err) {
		g.log.Error("the network's answers could not be noted, so their instructions stay unknown", "error", err)
	}
	fail(orders, err)
}

// sendEarlier sends instructions that were taken earlier, if they are due to be sent. Each then has its result.
func (g *Gateway) sendEarlier(ctx context.Context, orders []*order) {
	g.refresh(ctx, orders)
	fail(orders, g.update(ctx, orders, (*names).resumeAll))
	g.carryOut(ctx, orders)
	for _, o := range orders {
		pointsOf(ctx).recall(&o.entry)
	}
}
