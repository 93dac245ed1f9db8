package client

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// The council hears of no deposit while a lock lasts. So a call whose reservations wait for one watches their accounts, and sends a reminder.

// remindEvery is longer than most locks last.
const remindEvery = 2 * time.Second

// reminders belongs to one call of [Handle.Reserve].
type reminders struct {
	handle *Handle
	begin  sync.Once

	mu sync.Mutex
	// smallest has, by asset, one of the reservations that have lately been said to wait.
	smallest map[string]protocol.Request
}

// hear takes one authority's results. The first that waits begins the watch, which lasts as long as ctx.
func (r *reminders) hear(ctx context.Context, asked []*pb.ReservationRequest, results []*pb.Result) {
	for i, m := range asked[:min(len(asked), len(results))] {
		if reasonOf(results[i].GetRefusal()) != protocol.WaitingForLock || m.Member != r.handle.name {
			continue
		}
		q := api.ToRequest(m)
		r.mu.Lock()
		if other, ok := r.smallest[q.Asset]; !ok || q.Amount < other.Amount {
			r.smallest[q.Asset] = q
		}
		r.mu.Unlock()
		r.begin.Do(func() { go r.watch(ctx) })
	}
}

// watch reminds of what has been covered at two looks, since the end of a lock needs no reminder. It does so once for each balance.
func (r *reminders) watch(ctx context.Context) {
	h := r.handle
	if !h.client.Network().EndsWaitsEarly() && (h.client.Refresh(ctx) != nil || !h.client.Network().EndsWaitsEarly()) {
		return
	}
	covered, remindedAt := map[string]bool{}, map[string]uint64{}
	for idle.For(ctx, remindEvery) == nil {
		r.mu.Lock()
		waiting := r.smallest
		r.smallest = map[string]protocol.Request{}
		r.mu.Unlock()
		for asset, q := range waiting {
			held, err := h.LedgerPositions(ctx, protocol.LedgerOf(asset), Query{Assets: []string{asset}})
			available, before := held.Of(asset).Available, covered[asset]
			covered[asset] = err == nil && available >= q.Amount
			if !before || !covered[asset] || available == remindedAt[asset] {
				continue
			}
			remindedAt[asset] = available
			if reminder := q.Reminder("reminder-" + rand.Text()); h.SignRequest(&reminder) == nil {
				_, _ = h.Reserve(ctx, reminder) // If it fails, the certificate still ends the wait.
			}
		}
	}
}
