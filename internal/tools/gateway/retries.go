package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/gateway/store"
)

// After an outage the first cut is held for a few seconds, so that a revocation or a hold can beat the backlog. A back office may
// repeat too slowly for that, or have given up. So the gateway sends those again by itself, while their outcome is unknown.

const (
	retryInterval = 200 * time.Millisecond
	// retryAfter leaves an instruction to its own call at first, which may be at another process.
	retryAfter = time.Second
	// revocationsLead is the longest that holds wait for revocations.
	revocationsLead = time.Second
)

func isRetried(o *order) bool { return o.GetHold() != nil || o.GetRevokeMandate() != "" }

// noteRetry comes after an entry has been saved that may be unknown.
func (n *names) noteRetry(o *order) {
	if o.entry.Outcome == store.Unknown && isRetried(o) {
		n.AddRetry(&o.entry)
	}
}

// attended counts, by reference, the calls that are carrying out each hold and revocation.
type attended struct {
	mu    sync.Mutex
	calls map[string]int
}

func (a *attended) add(orders []*order, count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, o := range orders {
		a.calls[o.Reference] += count
		if a.calls[o.Reference] == 0 {
			delete(a.calls, o.Reference)
		}
	}
}

func (a *attended) has(reference string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.calls[reference] > 0
}

// retry goes on until ctx ends.
func (g *Gateway) retry(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	// start returns what is closed when the orders have been tried. They go in small lots, so that a shard which is away keeps few others back.
	start := func(ctx context.Context, orders []*order) <-chan struct{} {
		var tried sync.WaitGroup
		g.attended.add(orders, 1)
		for lot := range slices.Chunk(orders, len(orders)/sideBySide+1) {
			tried.Add(1)
			running.Go(func() {
				defer g.attended.add(lot, -1)
				g.retryOnce(ctx, lot)
				tried.Done()
				if slices.ContainsFunc(lot, func(o *order) bool { return !isAnswered(o) }) {
					_ = idle.For(ctx, probeInterval) // It fails only at the end.
				}
			})
		}
		done := make(chan struct{})
		running.Go(func() {
			tried.Wait()
			close(done)
		})
		return done
	}
	for idle.For(ctx, retryInterval) == nil {
		ctx := store.AsOneTask(ctx)
		orders := g.dueRetries(ctx)
		if orders == nil {
			continue
		}
		select {
		case <-start(ctx, those(orders, func(o *order) bool { return o.GetHold() == nil })):
		case <-time.After(revocationsLead):
		}
		start(ctx, those(orders, func(o *order) bool { return o.GetHold() != nil }))
	}
}

// dueRetries returns nothing while the folder cannot be sealed.
func (g *Gateway) dueRetries(ctx context.Context) []*order {
	if displaced, _ := store.View(ctx, g.store, (*store.Tx).HasOutbox); displaced {
		_, _ = commit(ctx, g, (*store.Tx).HasOutbox) // Any decision takes them in. If this one fails, the next turn tries again.
	}
	if listed, _ := store.View(ctx, g.store, (*store.Tx).HasRetries); !listed || g.lacksAccount() != nil || g.sealer.awaitLatest(ctx) != nil {
		return nil
	}
	g.store.Later(ctx, (*store.Tx).PruneRetries)
	entries, _ := store.View(ctx, g.store, (*store.Tx).Retries) // The next turn reads again.
	var orders []*order
	for i := range entries {
		if e := &entries[i]; g.now().Sub(e.At).Abs() >= retryAfter && !g.attended.has(e.Reference) && accountOf(e) == g.accountName() {
			orders = append(orders, g.orderOf(e))
		}
	}
	return those(orders, isRetried)
}

func (g *Gateway) retryOnce(ctx context.Context, orders []*order) {
	ctx, cancel := context.WithTimeout(g.byItself(ctx), g.timeout)
	defer cancel()
	g.sendEarlier(ctx, orders)
	if answered := those(orders, isAnswered); answered != nil {
		g.store.Later(ctx, func(tx *store.Tx) {
			for _, o := range answered {
				tx.Log(unasked.Name, "retried", o.Reference, o.result.Outcome)
			}
		})
	}
}
