// Package gateway lets a firm's systems and staff use the network through one plain endpoint. It holds the firm's
// key, and has the SDK verify all that the nodes say.
//
// Its invariants:
//
//   - Nothing is signed before its instruction is on the disk, counted against the daily sums or approved.
//   - Nothing is signed, and no answer but "unknown" or the network's "saved" is given, until the council has sealed the change that led to it.
//   - A reference names one instruction for good, and every try of it signs the same thing, or one that can undo nothing later.
//   - Only the network's verified answer makes an outcome "saved", "declined" or "cancelled". A recovery puts "saved" in doubt again.
//   - An instruction has its place in the firm's order before the network is asked about it. The last word on a trade or a mandate wins.
//   - An instruction is signed only with the key of the account that it names, and counts against the firm's one pair of daily sums.
//   - However a side or a trade is named, [Gateway.look] finds the same one. A trade belongs to one reference.
//
// To add a kind of instruction, add it to the schema's Instruction and to [Gateway.plan]. To add a read, give the schema
// a method with no side effects, and write it here.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	// MaxInstructions is the most in one call, and maxUnderWay the most in all calls together.
	MaxInstructions   = 10_000
	maxUnderWay       = 50_000
	pageSize          = 1000
	probeInterval     = 2 * time.Second
	reconcileInterval = time.Minute
)

// A Gateway carries out the calls of one member or venue, or those for one of the member's client accounts.
type Gateway struct {
	*common
	firm    *client.Handle
	network network
	// account is nil unless firm is the handle of a client account.
	account *accountKey
	bars    barSweep
}

// common is what a firm's gateway shares with those of its accounts.
type common struct {
	client   *client.Client
	accounts accounts
	store    *store.Store
	sealer   *sealer
	// timeout is how long a call waits for the network.
	timeout time.Duration
	log     *slog.Logger
	now     func() time.Time
	// tolerances are those of a buyer's sese.023 that names none: up to 100,000.00, and above that.
	tolerances [2]uint64
	// recovered gives the epoch of a group's last recovery.
	recovered func(protocol.Group) uint32
	// evidenceLosses counts the times that the folder's counterfoils have been given up.
	evidenceLosses atomic.Uint32
	// inherited is the number of the last entry that an earlier release has taken.
	inherited    uint64
	archiveAfter time.Duration

	callers  callers
	underWay *semaphore.Weighted
	attended attended
	// heard says that the council answered the last probe, and silent that it did not. Before the first, neither does.
	heard, silent atomic.Bool
	// reachable says that both ledgers answered it too, that the firm's key is good, and that the folder is sealed and can be written.
	reachable atomic.Bool
}

// network is the part of the firm's handle by which the gateway makes sure that an instruction was not sent.
type network interface {
	SideStatus(context.Context, ...protocol.SideID) ([]client.SideStatus, error)
	Trades(context.Context, ...protocol.Identity) ([]client.Trade, error)
	WithdrawSides(context.Context, ...protocol.SideID) ([]client.Answer, error)
	Vetoes(context.Context, ...protocol.Obligation) ([]client.VetoStatus, error)
	SendProvisos(context.Context, ...protocol.Obligation) ([]client.Answer, error)
	Transactions(context.Context, protocol.Group, ...string) ([]client.TransactionStatus, error)
	SignTransaction(*protocol.Transaction) error
	SubmitTransactions(context.Context, protocol.Group, ...protocol.Transaction) ([]client.Result, error)
}

// New returns the gateway of a firm whose handle is of this client. A store serves only one firm on one network.
func New(ctx context.Context, c *client.Client, firm *client.Handle, s *store.Store, timeout time.Duration, log *slog.Logger) (*Gateway, error) {
	if err := checkVersion(ctx, c, s, timeout); err != nil {
		return nil, err
	}
	self := fmt.Sprintf("%q on the network %x", firm.Name(), [32]byte(c.Network().ID))
	owner, err := store.Update(ctx, s, func(tx *store.Tx) string {
		tx.Entry("") // The first lookup brings the index up to date, which no call should wait for.
		owner := tx.Claim(self)
		if owner == self {
			tx.BeginSealing()
		}
		return owner
	})
	if err != nil {
		return nil, err
	}
	if owner != self {
		return nil, fmt.Errorf("the folder is that of %s, and not of %s", owner, self)
	}
	if err := s.CheckEvidence(ctx); err != nil {
		return nil, err
	}
	recovered := func(group protocol.Group) uint32 { return c.Network().Roster().Recovered(group) }
	g := &Gateway{firm: firm, network: firm, bars: barSweep{turn: semaphore.NewWeighted(1)}}
	g.common = &common{
		client: c, accounts: accounts{house: g}, store: s, timeout: timeout, log: log, now: time.Now, recovered: recovered,
		callers: callers{store: s}, underWay: semaphore.NewWeighted(maxUnderWay),
		sealer: newSealer(s, firm, timeout, log), attended: attended{calls: map[string]int{}},
	}
	g.SetArchiveDays(DefaultArchiveDays)
	g.sealer.prepare = g.takeDisplaced
	g.sealer.learn = g.learnOfLosses
	g.sealer.recovery = func() uint64 { return uint64(g.recovered(protocol.Council)) }
	g.inherited, err = store.View(ctx, s, func(tx *store.Tx) uint64 {
		g.learnOfLosses(tx)
		return tx.Inherited()
	})
	if err != nil {
		return nil, err
	}
	return g, nil
}

// checkVersion leaves a folder to the earlier gateway while its network keeps no seals. One that has been sealed needs no network to start.
func checkVersion(ctx context.Context, c *client.Client, s *store.Store, timeout time.Duration) error {
	if sealing, err := store.View(ctx, s, (*store.Tx).IsSealing); err != nil || sealing || c.Network().SealsGateways() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := c.Refresh(ctx); err != nil {
		return fmt.Errorf("the gateway needs protocol version 4, and the council has not said whether it has switched to that: %w", err)
	}
	if net := c.Network(); !net.SealsGateways() {
		return fmt.Errorf("the gateway needs protocol version 4, and the network is on version %d: run the gateway of the release before until it has switched", net.ProtocolVersion())
	}
	return nil
}

// learnAtStart gives the network a moment to tell of its amendments, since a client begins with the genesis, and so with no accounts.
func (g *Gateway) learnAtStart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, min(g.timeout/4, probeInterval))
	defer cancel()
	_ = g.client.Refresh(ctx) // A gateway needs no network to start.
}

func (g *Gateway) isVenue() bool {
	_, ok := g.client.Network().Venue(g.firm.Name())
	return ok
}

// unasked names in the log what the gateway does by itself. No caller's name can have a space.
var unasked = &store.Caller{Name: "the gateway"}

func (g *Gateway) byItself(ctx context.Context) context.Context {
	return g.withPoints(context.WithValue(ctx, callerKey{}, unasked))
}

// watch probes the network until ctx ends.
func (g *Gateway) watch(ctx context.Context) {
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() {
		for ; ctx.Err() == nil; idle.For(ctx, probeInterval) {
			g.probe(ctx)
		}
	})
	probing.Go(func() { g.RunCredit(ctx) })
	probing.Go(func() { g.archive(ctx) })
	g.watchAccounts(ctx)
}

// keepUp goes on until ctx ends. It looks in the network for what one account has sent and whose answer was lost, and has it bar what is stopped.
func (g *Gateway) keepUp(ctx context.Context) {
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() {
		for idle.For(ctx, probeInterval) == nil {
			if g.heard.Load() {
				_ = g.barAgain(g.byItself(ctx)) // The next turn tries again, and so does the next side.
			}
			for more := true; more && g.reachable.Load(); {
				more = g.sweep(g.byItself(ctx))
			}
		}
	})
	probing.Go(func() { g.retry(ctx) })
	var after uint64
	var reconciled time.Time
	for idle.For(ctx, probeInterval) == nil {
		if g.heard.Load() && (after != 0 || time.Since(reconciled) > reconcileInterval) {
			after = g.reconcile(g.byItself(ctx), after)
			reconciled = time.Now()
		}
	}
}

func (g *Gateway) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	cycle, err := g.client.LastCommitted(ctx)
	g.heard.Store(err == nil)
	g.silent.Store(err != nil)
	if err == nil {
		err = g.sealer.check(ctx)
	}
	if err == nil {
		// This handle is its own, so that the firm's reads need not wait for what it has seen. It signs nothing.
		err = g.client.As(g.firm.Name(), nil).CatchUp(ctx)
	}
	if err == nil {
		_, err = g.firm.Cycle(ctx, max(cycle, 1)) // This needs the firm's present key.
	}
	g.reachable.Store(err == nil && g.store.Check(ctx) == nil)
}

// reconcile deals with one page of them, and returns where to go on.
func (g *Gateway) reconcile(ctx context.Context, after uint64) (next uint64) {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	orders, err := store.View(ctx, g.store, func(tx *store.Tx) (orders []*order) {
		page, more := tx.Open(store.Unknown, after, pageSize)
		for _, e := range page {
			if time.Since(e.At) >= g.timeout && accountOf(e) == g.accountName() {
				orders = append(orders, g.orderOf(e))
			}
			if more {
				next = e.Number
			}
		}
		return orders
	})
	if err != nil {
		return after
	}
	rows := those(orders, func(o *order) bool { return isRow(o) && !isStopped(o) })
	if found, err := g.findEach(ctx, rows, itself); err == nil {
		for _, f := range found {
			g.reconsider(ctx, f.maker, f.shows(), false)
		}
	}
	g.finish(ctx, those(orders, isStopped))
	return next
}
