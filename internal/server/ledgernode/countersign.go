package ledgernode

import (
	"context"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// countersign has the log order each handover that the council offers, and completes those that the ledger agrees to.
func countersign(n *replica.Node, books *follower) {
	n.Go(func(ctx context.Context) error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case h := <-n.Registrar.Offers:
				wanted := n.Ready()
				if wanted {
					books.View(func(l *ledger.Ledger) { wanted = l.WouldCountersign(n.Net().Epoch(), h) })
				}
				if wanted {
					_ = n.Orderer.Submit(machine.OfferEntry(h)) // It is offered again.
				}
			}
		}
	})
	n.Go(func(ctx context.Context) error {
		for {
			var h protocol.Handover
			if err := books.Await(ctx, func(l *ledger.Ledger) (due bool) {
				h, due = l.Countersigns(n.Net().Epoch())
				return due && ctx.Err() == nil
			}); err != nil {
				return err
			}
			n.Registrar.Countersign(ctx, h)
		}
	})
}
