package credit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/big"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const bond = "XS0000000009"

// A world is a network whose every answer a test dictates. A unit of its bond is collateral for 0.90.
type world struct {
	*testing.T
	net  *protocol.Network
	name string
	dir  string

	mu        sync.Mutex
	now       time.Time
	committed uint64
	trades    map[string]client.Trade
	sent      map[string]protocol.Obligation
	cancelled []string
	funding   client.Funding
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// newWorld is 5 s before the cut-off of cycle 2. The firm has a line of 1,000.00.
func newWorld(t *testing.T, name string, role store.Role, party string) *world {
	t.Parallel()
	w := &world{T: t, name: name, dir: filepath.Join(t.TempDir(), "gateway"), trades: map[string]client.Trade{}, sent: map[string]protocol.Obligation{}}
	g := protocol.DefaultGenesis("test")
	g.Members, g.Securities = []protocol.MemberInfo{{Name: "Ada"}, {Name: "Bank"}, {Name: "Eve"}}, []string{bond}
	cluster, err := localnet.Create(t.TempDir(), g, localnet.Options{})
	w.must(err)
	defer cluster.Close()
	w.must(cluster.SetOrigin(noon))
	w.net = cluster.Network()
	w.reach(2, 1)
	w.set(role, Change{Lines: []store.Line{{Party: party, Limit: 1000_00}}, Bonds: []store.Bond{{ISIN: bond, Price: whole, Haircut: 10 * Percent}}})
	return w
}

func (w *world) reach(open, committed uint64) {
	w.now, w.committed = w.net.Cutoff(open).Add(-5*time.Second), committed
}

func (w *world) set(role store.Role, c Change) {
	w.must(Set(w.Context(), w.loop().Store, "test", role, c, w.net.Currency))
}

// A process is one gateway on the world's folder.
type process struct {
	*world
	store *store.Store
	// dies has it end before it sends, and offers is the next page of its feed.
	dies   bool
	offers []client.Event
	// outdated, unless it is nil, is the configuration version that it has until it refreshes.
	outdated *protocol.Network
}

func (p *process) Network() *protocol.Network { return cmp.Or(p.outdated, p.net) }

func (p *process) Refresh(context.Context) error {
	p.outdated = nil
	return nil
}

func (w *world) loop() *Loop {
	s, err := store.Create(w.dir)
	w.must(err)
	w.Cleanup(func() { w.must(s.Close()) })
	p := &process{world: w, store: s}
	return &Loop{Gateway: p, Firm: p, Store: s, Timeout: time.Minute, Now: func() time.Time { return w.now }, Log: slog.New(slog.DiscardHandler)}
}

func (p *process) Commit(ctx context.Context, write func(*store.Tx)) error {
	_, err := store.Update(ctx, p.store, func(tx *store.Tx) bool {
		write(tx)
		return true
	})
	return err
}

var errKilled = errors.New("killed")

// Send leaves each side awaiting approval.
func (p *process) Send(ctx context.Context, sides []protocol.Obligation) error {
	if p.dies {
		return errKilled
	}
	return p.Commit(ctx, func(tx *store.Tx) {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, o := range sides {
			if tx.Entry(o.Side.Reference) == nil {
				tx.Add(&store.Entry{Reference: o.Side.Reference, Outcome: store.AwaitingApproval})
				p.sent[o.TradeID] = o
			}
		}
	})
}

func (w *world) Cancel(_ context.Context, references []string) error {
	w.cancelled = append(w.cancelled, references...)
	return nil
}

func (w *world) Name() string                                  { return w.name }
func (w *world) LastCommitted(context.Context) (uint64, error) { return w.committed, nil }

func (w *world) Funding(context.Context, func(int)) (*client.Funding, error) { return &w.funding, nil }

func (w *world) Trades(_ context.Context, ids ...protocol.Identity) (all []client.Trade, _ error) {
	for _, id := range ids {
		t, saved := w.trades[id.TradeID]
		if !saved {
			t.State = client.Unknown
		}
		all = append(all, t)
	}
	return all, nil
}

func (w *world) OpenTrades(context.Context, client.OpenQuery) iter.Seq2[client.Outcome, error] {
	return func(yield func(client.Outcome, error) bool) {
		for id, t := range w.trades {
			closing := client.Outcome{Identity: w.sent[id].ForLeg(protocol.CloseLeg), Terms: t.Terms}
			closing.PartOf.Part = uint8(protocol.CloseLeg)
			if !t.Final() && !yield(closing, nil) {
				return
			}
		}
	}
}

func (p *process) Events(context.Context, client.EventQuery) (client.EventPage, error) {
	return client.EventPage{Events: p.offers}, nil
}

// legs gives a side that was sent its trade.
func (w *world) legs(id string, opening, closing client.State) {
	terms := w.sent[id].Terms
	w.trades[id] = client.Trade{Terms: terms, Status: client.Status{State: client.Shaped, Parts: []client.PartStatus{
		{CloseMS: terms.CloseMS, Status: client.Status{State: opening}}, {CloseMS: terms.CloseMS, Status: client.Status{State: closing}},
	}}}
}

// ask returns a borrower's side for the open cycle.
func (w *world) ask(borrower, id string, units, cash uint64) client.Event {
	side := sideOf(borrower, store.Borrower, termAt(w.net, w.now, 0).loan(w.name, IDPrefix+id, bond, units, cash))
	return client.Event{Kind: client.AllegedEvent, Trade: client.Outcome{Identity: side.Identity, Terms: side.Terms}}
}

func (l *lender) hear(ctx context.Context, offers ...client.Event) error {
	l.Firm.(*process).offers = offers
	if err := l.count(ctx); err != nil {
		return err
	}
	_, err := l.turn(ctx)
	return err
}

// stands wants the figures of the first line, the beginning of its note, and so many sides sent in all.
func (w *world) stands(d *desk, lent, agreed, left uint64, note string, sent int) {
	w.Helper()
	all, err := store.View(w.Context(), d.Store, func(tx *store.Tx) []Standing { return Standings(tx, d.role) })
	w.must(err)
	if s := all[0]; s.Lent != lent || s.Agreed != agreed || s.Left() != left || !strings.HasPrefix(s.Note, note) || len(w.sent) != sent {
		w.Fatalf("the line is %+v with %d left, after %d sides", s, s.Left(), len(w.sent))
	}
}

func TestGatewaysThatRaceKeepOneLimit(t *testing.T) {
	w := newWorld(t, "Bank", store.Lender, "Ada")
	var racing sync.WaitGroup
	var l *lender
	for gateway := range 4 {
		own := w.loop().lender()
		l = own
		racing.Go(func() {
			for i := range 20 {
				if err := own.hear(t.Context(), w.ask("Ada", fmt.Sprint(i), 100, 90_00), w.ask("Ada", fmt.Sprint(gateway, "-", i), 100, 90_00)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	racing.Wait()
	w.stands(&l.desk, 0, 990_00, 10_00, overLimit, 11)
}

func TestALoanCountsUntilTheNetworkShowsItsEnd(t *testing.T) {
	w := newWorld(t, "Bank", store.Lender, "Ada")
	l, ctx := w.loop().lender(), t.Context()
	w.must(l.hear(ctx, w.ask("Ada", "paid", 400, 360_00), w.ask("Ada", "short", 200, 180_00), w.ask("Ada", "late", 100, 90_00), w.ask("Eve", "stranger", 1, 90)))
	w.stands(&l.desk, 0, 630_00, 370_00, "", 3)

	// The clock alone frees nothing: an overdue cycle may yet save them.
	w.reach(3, 1)
	w.must(l.hear(ctx, w.ask("Ada", "roll", 700, 630_00)))
	w.stands(&l.desk, 0, 630_00, 370_00, overLimit, 3)

	w.reach(3, 2)
	w.legs("credit-paid", client.Settled, client.Waiting)
	w.legs("credit-short", client.Rejected, client.Rejected)
	w.must(l.hear(ctx, w.ask("Ada", "roll", 700, 630_00)))
	w.stands(&l.desk, 360_00, 630_00, 10_00, notMatched, 4)
	if want := w.sent["credit-late"].Side.Reference; len(w.cancelled) != 1 || w.cancelled[0] != want {
		t.Errorf("%v were cancelled, and not %s", w.cancelled, want)
	}

	// The new open has settled, and the old close has not.
	w.reach(4, 3)
	w.legs("credit-paid", client.Settled, client.Carried)
	w.legs("credit-roll", client.Settled, client.Waiting)
	w.must(l.hear(ctx, w.ask("Ada", "more", 100, 90_00)))
	w.stands(&l.desk, 990_00, 0, 10_00, overLimit, 4)

	w.reach(5, 4)
	w.legs("credit-roll", client.Settled, client.Settled)
	w.must(l.hear(ctx))
	w.stands(&l.desk, 360_00, 0, 640_00, "", 4)

	// A borrower that has never repaid gets no more.
	w.reach(6, 5)
	w.legs("credit-paid", client.Settled, client.Rejected)
	w.must(l.hear(ctx, w.ask("Ada", "again", 1, 90)))
	w.stands(&l.desk, 0, 0, 0, string(protocol.CloseFailed), 4)
}

func TestAnotherGatewaySendsWhatOneDidNotLiveTo(t *testing.T) {
	w := newWorld(t, "Bank", store.Lender, "Ada")
	first, second := w.loop().lender(), w.loop().lender()
	first.Gateway.(*process).dies = true
	if err := first.hear(t.Context(), w.ask("Ada", "1", 1000, 900_00)); !errors.Is(err, errKilled) {
		t.Fatal(err)
	}
	w.stands(&second.desk, 0, 900_00, 100_00, "", 0)
	w.set(store.Lender, Change{Lines: []store.Line{{Party: "Ada", Limit: 800_00}}})
	w.must(second.hear(t.Context(), w.ask("Ada", "1", 1000, 900_00)))
	w.stands(&second.desk, 0, 900_00, 0, "", 0)

	// Other terms under the same id do not take its place.
	w.set(store.Lender, Change{Lines: []store.Line{{Party: "Ada", Limit: 1000_00}}})
	w.must(second.hear(t.Context(), w.ask("Ada", "1", 1100, 990_00)))
	w.stands(&second.desk, 0, 900_00, 100_00, "", 1)
	if cash := w.sent["credit-1"].Cash; cash != 900_00 {
		t.Errorf("the side is for %d", cash)
	}
}

func TestALoanDoesNotLapseByAnOutdatedTimetable(t *testing.T) {
	w := newWorld(t, "Bank", store.Lender, "Ada")
	w.reach(9, 8)
	w.must(w.loop().lender().hear(t.Context(), w.ask("Ada", "1", 1000, 900_00)))

	// A gateway starts with the genesis, whose cycles were longer.
	g := w.net.Genesis
	g.CycleMS *= 2
	genesis, err := protocol.NewNetwork(g)
	w.must(err)
	restarted := w.loop().lender()
	restarted.Firm.(*process).outdated = genesis
	w.must(restarted.hear(t.Context()))
	w.stands(&restarted.desk, 0, 900_00, 100_00, "", 1)
}

func TestAFolderCountsTheLoansThatItHasForgotten(t *testing.T) {
	w := newWorld(t, "Bank", store.Lender, "Ada")
	l := w.loop().lender()
	w.must(l.hear(t.Context(), w.ask("Ada", "1", 1000, 900_00)))
	w.reach(9, 8)
	w.legs("credit-1", client.Settled, client.Carried)
	w.must(l.Gateway.Commit(t.Context(), func(tx *store.Tx) {
		tx.RemoveLoan(store.Lender, tx.Loans(store.Lender)[0])
		tx.StopCredit()
	}))
	line := []store.Line{{Party: "Ada", Limit: 1000_00}}
	if err := Set(t.Context(), l.Store, "test", store.Lender, Change{Lines: line}, w.net.Currency); !errors.Is(err, errNoBonds) {
		t.Fatalf("a limit with the prices from before the unlock gives %v", err)
	}
	w.set(store.Lender, Change{Lines: line, Bonds: []store.Bond{{ISIN: bond, Price: whole}}})
	if err := l.answer(t.Context(), l.offersIn([]client.Event{w.ask("Ada", "2", 900, 900_00)})); !errors.Is(err, errUncounted) {
		t.Fatal(err)
	}
	w.must(l.hear(t.Context(), w.ask("Ada", "2", 900, 900_00)))
	w.stands(&l.desk, 900_00, 0, 100_00, overLimit, 1)
}

func TestGatewaysBorrowAShortfallOnce(t *testing.T) {
	w := newWorld(t, "Ada", store.Borrower, "Bank")
	w.funding.Needs = []client.Need{{Asset: protocol.CashName, In: new(big.Int), Out: big.NewInt(180_00), Short: big.NewInt(180_00)}}
	w.funding.Positions.Bonds.Positions = []client.Position{{Asset: bond, Available: 5000}}
	var b *borrower
	look := func(left time.Duration, dies bool) {
		w.now = w.net.Cutoff(2).Add(-left)
		var racing sync.WaitGroup
		for range 3 {
			own := w.loop().borrower()
			b = own
			own.Gateway.(*process).dies = dies
			racing.Go(func() {
				err := own.count(t.Context())
				if _, failure := own.turn(t.Context()); err != nil || (failure != nil) != dies {
					t.Error(err, failure)
				}
			})
		}
		racing.Wait()
	}
	look(11*time.Second, false)
	w.stands(&b.desk, 0, 0, 1000_00, "", 0)
	look(10*time.Second, true)
	w.stands(&b.desk, 0, 189_00, 811_00, "", 0)
	look(9*time.Second, false)
	w.stands(&b.desk, 0, 189_00, 811_00, "", 1)
	look(3*time.Second, false) // It is unmatched, so the shortfall still shows.
	w.stands(&b.desk, 0, 189_00, 811_00, "", 1)
}

func TestAGatewayWithoutCreditAsksAndWritesNothing(t *testing.T) {
	w := newWorld(t, "Ada", store.Borrower, "Bank")
	w.set(store.Borrower, Change{Alone: true})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	l := w.loop()
	l.Gateway, l.Firm = nil, nil // Any use would crash.
	l.Run(ctx)
	if l.uses(t.Context(), store.Lender, store.Borrower) {
		t.Error("the line is still there")
	}
}
