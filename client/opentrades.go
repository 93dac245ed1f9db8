package client

import (
	"context"
	"iter"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// An OpenQuery picks the open obligations of which any of its first four fields is true. With none of those it picks them all.
// The time to find those that are held, carried or to be cancelled does not depend on how many others are open.
type OpenQuery struct {
	// Held is for those that either party holds, and Carried for those that a cycle has left out.
	Held, Carried bool
	// CancellationRequested is for those that the counterparty has asked to cancel. It needs protocol version 4.
	CancellationRequested bool
	// Text is for those with this trade id or reference.
	Text string
	// From is where to begin: the Next of an obligation in any list of open ones, however long ago that was read.
	From Cursor
}

// OpenTrades yields the member's obligations that have no outcome yet, as of one moment: shard by shard, oldest first. It leaves out
// those whose cancellation is sure to win. Three authorities agree on every page. It ends after yielding an error.
func (h *Handle) OpenTrades(ctx context.Context, q OpenQuery) iter.Seq2[Outcome, error] {
	return func(yield func(Outcome, error) bool) {
		list, err := h.openListNow(ctx, q)
		if err != nil {
			yield(Outcome{}, err)
			return
		}
		for o, err := range h.listOpen(ctx, list) {
			// Authorities of an earlier release pick nothing out.
			picked := list.only == nil || q.Held && o.OnHoldBy != 0 || q.Carried && o.State == Carried || q.CancellationRequested && o.CancellationRequestedBy != 0 ||
				q.Text != "" && (o.TradeID == q.Text || o.BuyerReference == q.Text || o.SellerReference == q.Text)
			if (err != nil || picked) && !yield(o, err) {
				return
			}
		}
	}
}

func (h *Handle) openListNow(ctx context.Context, q OpenQuery) (list openList, err error) {
	if !carriable(q.Text) {
		return list, &RefusedError{Reason: protocol.Malformed}
	}
	if q.CancellationRequested && !h.client.Network().KeepsEvents() {
		if err := h.needEvents(ctx); err != nil {
			return list, err
		}
	}
	list = openList{from: q.From, progress: func(int) { reportProgress(ctx) }}
	if q != (OpenQuery{From: q.From}) {
		list.only = &pb.Sieve{Held: q.Held, Carried: q.Carried, CancellationRequested: q.CancellationRequested, Text: q.Text}
	}
	list.after, err = h.client.LastCommitted(h.seen.floorOf(ctx))
	if err == nil {
		list.batches, err = h.lastBatches(ctx)
	}
	return list, err
}

// needEvents fails unless the network has come to the version in which shards record what members' rows do to others.
func (h *Handle) needEvents(ctx context.Context) error {
	if err := h.client.Refresh(ctx); err != nil || h.client.Network().KeepsEvents() {
		return err
	}
	return &UnansweredError{Group: protocol.Council, Cause: ErrNetworkTooOld}
}

// An openList is what was open after a cycle, or saved since by a batch of each shard.
type openList struct {
	after    uint64
	batches  []uint64
	from     Cursor
	only     *pb.Sieve
	progress func(obligations int)
}

// listOpen ends after yielding an error.
func (h *Handle) listOpen(ctx context.Context, list openList) iter.Seq2[Outcome, error] {
	return func(yield func(Outcome, error) bool) {
		next := list.from
		next.Cycle = list.after
		for tries := 0; int(next.Shard) < len(list.batches); {
			from := next
			page, err := h.agreeOnPage(ctx, from.Shard, nil, func(ctx context.Context, n *node, authToken *pb.Pass) (pageMessage, error) {
				return n.feed.GetUnsettled(ctx, &pb.GetUnsettledRequest{Pass: authToken, Shard: from.Shard, From: from.message(), ToBatch: list.batches[from.Shard], Only: list.only})
			})
			if err != nil {
				yield(Outcome{}, err)
				return
			}
			if page.early {
				_ = idle.For(ctx, backoff(tries)) // The next poll says so, if the context has ended.
				tries++
				continue
			}
			for _, o := range page.outcomes {
				o.Next.Cycle = 0 // The place is the same after any cycle.
				if !yield(o, nil) {
					return
				}
			}
			list.progress(len(page.outcomes))
			next = page.next
			if next.Cycle != list.after {
				next = Cursor{Cycle: list.after, Shard: from.Shard + 1}
			}
		}
	}
}
