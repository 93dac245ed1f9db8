// Package gateway lets a firm's systems and staff use the network through one plain endpoint. It holds the firm's
// key, and has the SDK verify all that the nodes say.
//
// Its invariants:
//
//   - Nothing is signed before its instruction is on the disk, counted against the daily sums or approved.
//   - A reference names one instruction for good, and every try of it signs the same thing, or one that can undo nothing later.
//   - Only the network's verified answer makes an outcome "saved", "declined" or "cancelled".
//
// To add a kind of instruction, add it to the schema's Instruction and to [Gateway.plan]. To add a read, give the schema
// a method with no side effects, and write it here.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/gateway/store"
)

const (
	// MaxInstructions is the most in one call, and maxUnderWay the most in all calls together.
	MaxInstructions   = 10_000
	maxUnderWay       = 50_000
	pageSize          = 1000
	probeInterval     = 2 * time.Second
	reconcileInterval = time.Minute
)

// A Gateway carries out the calls of one member or venue.
type Gateway struct {
	client *client.Client
	firm   *client.Handle
	store  *store.Store
	// timeout is how long a call waits for the network.
	timeout time.Duration
	log     *slog.Logger
	// inherited is the number of the last entry that the folder had at the start.
	inherited uint64

	callers  callers
	underWay *semaphore.Weighted
	// reachable says that the council answered the last probe.
	reachable atomic.Bool
}

// New returns the gateway of a firm whose handle is of this client. A store serves only one firm on one network.
func New(ctx context.Context, c *client.Client, firm *client.Handle, s *store.Store, timeout time.Duration, log *slog.Logger) (*Gateway, error) {
	self := fmt.Sprintf("%q on the network %x", firm.Name(), [32]byte(c.Network().ID))
	var inherited uint64
	owner, err := store.Update(ctx, s, func(tx *store.Tx) string {
		tx.Entry("") // The first lookup brings the index up to date, which no call should wait for.
		inherited = tx.Last()
		return tx.Claim(self)
	})
	if err != nil {
		return nil, err
	}
	if owner != self {
		return nil, fmt.Errorf("the folder is that of %s, and not of %s", owner, self)
	}
	return &Gateway{client: c, firm: firm, store: s, timeout: timeout, log: log, inherited: inherited, callers: callers{store: s}, underWay: semaphore.NewWeighted(maxUnderWay)}, nil
}

func (g *Gateway) isVenue() bool {
	_, ok := g.client.Network().Venue(g.firm.Name())
	return ok
}

// watch probes the network until ctx ends, and meanwhile looks there for sides and trades whose answers were lost. It sends nothing.
func (g *Gateway) watch(ctx context.Context) {
	var after uint64
	var reconciled time.Time
	for ; ctx.Err() == nil; idle.For(ctx, probeInterval) {
		turn, cancel := context.WithTimeout(ctx, g.timeout)
		_, err := g.client.LastCommitted(turn)
		g.reachable.Store(err == nil)
		if err == nil && (after != 0 || time.Since(reconciled) > reconcileInterval) {
			after = g.reconcile(withPoints(turn), after)
			reconciled = time.Now()
		}
		cancel()
	}
}

// reconcile looks for one page of them, and returns where to go on.
func (g *Gateway) reconcile(ctx context.Context, after uint64) uint64 {
	entries, err := store.View(ctx, g.store, func(tx *store.Tx) []store.Entry { return tx.Open(store.Unknown, after, pageSize) })
	if err != nil {
		return after
	}
	for _, e := range entries {
		if time.Since(e.At) < g.timeout {
			return 0
		}
		if _, err := g.findEntry(ctx, &e); err != nil {
			return e.Number
		}
	}
	if len(entries) < pageSize {
		return 0
	}
	return entries[pageSize-1].Number
}
