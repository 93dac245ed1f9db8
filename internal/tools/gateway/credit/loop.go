package credit

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	// asleep is how often a gateway without credit looks whether it has been given any.
	asleep = 2 * time.Second
	// longestPause is the longest between two turns of a role, and retryPause comes after a turn that has failed.
	longestPause, retryPause = time.Second, 200 * time.Millisecond
)

// A Gateway is how the loop acts.
type Gateway interface {
	// Commit changes the folder, and returns once that is sealed. It may run the function more than once.
	Commit(context.Context, func(*store.Tx)) error
	// Send instructs sides under their references, and Cancel cancels instructions. Each fails if an outcome is unknown.
	Send(context.Context, []protocol.Obligation) error
	Cancel(ctx context.Context, references []string) error
}

// A Network is what the loop reads. The SDK verifies all of it.
type Network interface {
	Name() string
	Network() *protocol.Network
	Refresh(context.Context) error
	LastCommitted(context.Context) (uint64, error)
	Trades(context.Context, ...protocol.Identity) ([]client.Trade, error)
	OpenTrades(context.Context, client.OpenQuery) iter.Seq2[client.Outcome, error]
	Events(context.Context, client.EventQuery) (client.EventPage, error)
	Funding(context.Context, func(int)) (*client.Funding, error)
}

// A Loop lends and borrows for one firm. Any number may run on one folder.
type Loop struct {
	Gateway Gateway
	Firm    Network
	Store   *store.Store
	// Timeout is how long a turn waits for the network.
	Timeout time.Duration
	Now     func() time.Time
	Log     *slog.Logger
}

// Run returns when ctx ends. It asks the network nothing until the folder has a line.
func (l *Loop) Run(ctx context.Context) {
	for !l.uses(ctx, store.Lender, store.Borrower) {
		if idle.For(ctx, asleep) != nil {
			return
		}
	}
	var roles sync.WaitGroup
	lending, borrowing := l.lender(), l.borrower()
	roles.Go(func() { lending.repeat(ctx, lending.turn) })
	borrowing.repeat(ctx, borrowing.turn)
	roles.Wait()
}

func (l *Loop) uses(ctx context.Context, roles ...store.Role) bool {
	used, err := store.View(ctx, l.Store, func(tx *store.Tx) bool { return slices.ContainsFunc(roles, tx.UsesCredit) })
	return used && err == nil
}

// A desk is one role's part of the loop. What it remembers only saves work.
type desk struct {
	*Loop
	role store.Role
	// followed is the last committed cycle that the loans' states heed.
	followed uint64
}

func (d *desk) repeat(ctx context.Context, turn func(context.Context) (time.Duration, error)) {
	failing := false
	for pause := time.Duration(0); idle.For(ctx, pause) == nil; {
		if !d.uses(ctx, d.role) {
			pause = asleep
			continue
		}
		err := d.count(ctx)
		if err == nil {
			limited, cancel := context.WithTimeout(client.WithReader(ctx, new(client.Reader)), d.Timeout)
			pause, err = turn(limited)
			cancel()
		}
		if err != nil {
			pause = retryPause
			if failing {
				pause = longestPause
			} else if ctx.Err() == nil {
				d.Log.Warn("automatic credit is held up, and will try again", "role", d.role, "error", err)
			}
		}
		failing = err != nil
	}
}

func (d *desk) side(l store.Loan) protocol.Obligation { return sideOf(d.Firm.Name(), d.role, l) }

// send instructs the sides of some loans.
func (d *desk) send(ctx context.Context, loans []store.Loan) error {
	sides := make([]protocol.Obligation, len(loans))
	for i, l := range loans {
		sides[i] = d.side(l)
	}
	return d.Gateway.Send(ctx, sides)
}

// unsent returns those of a line's loans for a cycle that a gateway has not lived to send, or has had no answer for. If the limit has since been lowered below them, they are left to lapse.
func (d *desk) unsent(tx *store.Tx, t term, line store.Line, loans []store.Loan) []store.Loan {
	if total(loans) > line.Limit {
		return nil
	}
	return slices.DeleteFunc(t.has(loans), func(l store.Loan) bool {
		e := tx.Entry(referenceOf(d.role, l))
		return e != nil && e.Outcome != store.Unknown
	})
}
