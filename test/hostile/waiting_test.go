//go:build long

package hostile

import (
	"context"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func (c *cluster) eachOfTitleNet(t *testing.T, do func(protocol.NodeID) error) {
	for i := range protocol.Replicas {
		check(t, do(protocol.TitleNet.Node(i)))
	}
}

// lockCash stops TitleNet while a purchase of Ada's is due, and returns what she has available once its price is locked.
func (c *cluster) lockCash(t *testing.T) (available uint64) {
	ctx := t.Context()
	read := func(query client.Query) client.Holdings {
		return must(c.as(ada).LedgerPositions(ctx, protocol.ReserveLedger, query))
	}
	// Until a cycle has settled the council knows of no bonds, and would exclude the purchase and lock nothing.
	first := must(c.as(ada).Submit(ctx, c.signTrade(c.trade(ada, bob, 0), ada, bob)))[0].Cycle
	for read(client.Query{}).Cycle < first && pause(ctx, 20*time.Millisecond) {
	}
	for try := 1; ; try++ {
		cycle := must(c.as(ada).Submit(ctx, c.signTrade(c.trade(ada, bob, try), ada, bob)))[0].Cycle
		for read(client.Query{}).Cycle < cycle-1 && pause(ctx, 20*time.Millisecond) {
		}
		// No attempt is made until TitleNet has reported the last commit. It answers in order, so it has once this margin is held.
		behindTheCommit := margin(trudy, mallory, try)
		behindTheCommit.Asset = bond
		if held := must(c.as(trudy).Reserve(ctx, c.signRequest(behindTheCommit, trudy)))[0]; !held.Applied() {
			t.Fatalf("Trudy's margin got %+v", held)
		}
		c.eachOfTitleNet(t, c.Pause)
		// The lock stands if it is still there after the next cut-off. If the cycle has slipped through, another is tried.
		pause(ctx, time.Until(c.net.Cutoff(cycle+1)))
		got := read(client.Query{})
		for got.Cycle < cycle && got.Of(cash).Locked == 0 && pause(ctx, 20*time.Millisecond) {
			got = read(client.Query{})
		}
		if got.Cycle < cycle {
			return got.Of(cash).Available
		}
		c.eachOfTitleNet(t, c.Resume)
	}
}

func TestRowsWaitForALockThatAnOutageKeeps(t *testing.T) {
	t.Parallel()
	c, ctx := startWith(t, func(g *protocol.Genesis) {
		g.CycleMS = 2000
		g.DeadlineMS = (10 * time.Minute).Milliseconds()
	}), t.Context()
	amount := c.lockCash(t) + 1

	payment, pledge := transfer(ada, bob, "payment"), margin(ada, bob, "pledge")
	payment.Postings[0].Amount = amount
	pledge.Amount = amount
	payment, pledge = c.signTransaction(payment, ada), c.signRequest(pledge, ada)
	placed := must(c.dial(t, cashier, binary).PlaceOrders(ctx,
		&pb.PlaceOrdersRequest{Pass: c.authToken(ada, protocol.ReserveLedger), Orders: []*pb.Order{api.FromTransaction(payment)}}))
	refusedRow(t, "the transfer", placed.Results[0].Refusal, protocol.WaitingForLock)
	reserved := must(c.dial(t, authority, binary).Reserve(ctx,
		&pb.ReserveRequest{Pass: c.authToken(ada, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(pledge)}}))
	refusedRow(t, "the reservation", reserved.Results[0].Refusal, protocol.WaitingForLock)

	mistake, needless := payment, pledge
	mistake.ID, needless.ID = "mistake", "needless"
	mistake, needless = c.signTransaction(mistake, ada), c.signRequest(needless, ada)
	must(c.dial(t, cashier, binary).PlaceOrders(ctx,
		&pb.PlaceOrdersRequest{Pass: c.authToken(ada, protocol.ReserveLedger), Orders: []*pb.Order{api.FromTransaction(mistake)}}))
	must(c.dial(t, authority, binary).Reserve(ctx,
		&pb.ReserveRequest{Pass: c.authToken(ada, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(needless)}}))
	for _, results := range [][]client.Result{
		must(c.as(ada).SubmitTransactions(ctx, protocol.ReserveLedger, c.signTransaction(mistake.Void(), ada), mistake)),
		must(c.as(ada).Reserve(ctx, c.signRequest(needless.Void(), ada), needless)),
	} {
		if results[1].Reason != protocol.TakenBack {
			t.Errorf("a void row, and the one that it takes back, got %+v", results)
		}
	}

	// Neither holds up what comes after it. The deposit is enough for both, once they are tried again.
	deposit := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "more", Postings: []protocol.Posting{{Member: ada, Asset: cash, Amount: 2 * amount}}}
	later := must(c.as(ada).SubmitTransactions(ctx, protocol.ReserveLedger, c.signTransaction(deposit, protocol.ReserveLedger.String())))
	later = append(later, must(c.as(bob).Reserve(ctx, c.signRequest(margin(bob, ada, "later"), bob)))...)

	c.eachOfTitleNet(t, c.Resume)
	later = append(later, must(c.as(ada).SubmitTransactions(ctx, protocol.ReserveLedger, payment))...)
	later = append(later, must(c.as(ada).Reserve(ctx, pledge))...)
	for i, result := range later {
		if !result.Applied() {
			t.Errorf("row %d got %+v", i, result)
		}
	}
}

// Three rows wait for one lock, and a deposit then covers two of them. Neither their ids nor the order in which they are sent again may decide which.
func TestRowsThatWaitForALockAreTriedInOrderOfArrival(t *testing.T) {
	t.Parallel()
	// A row is sent once to one node, and later through the SDK until it has its answer.
	type row struct {
		send   func() *pb.Result
		insist func() client.Result
	}
	for kind, newRow := range map[string]func(t *testing.T, c *cluster, id string, amount uint64) row{
		"transfers": func(t *testing.T, c *cluster, id string, amount uint64) row {
			payment := transfer(ada, bob, id)
			payment.Postings[0].Amount = amount
			payment = c.signTransaction(payment, ada)
			request := &pb.PlaceOrdersRequest{Pass: c.authToken(ada, protocol.ReserveLedger), Orders: []*pb.Order{api.FromTransaction(payment)}}
			return row{
				func() *pb.Result {
					return c.firstResult(t, cashier, func(l *line) (results, error) { return l.PlaceOrders(t.Context(), request) })
				},
				func() client.Result {
					return must(c.as(ada).SubmitTransactions(t.Context(), protocol.ReserveLedger, payment))[0]
				},
			}
		},
		"margins": func(t *testing.T, c *cluster, id string, amount uint64) row {
			pledge := margin(ada, bob, id)
			pledge.Amount = amount
			pledge = c.signRequest(pledge, ada)
			request := &pb.ReserveRequest{Pass: c.authToken(ada, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(pledge)}}
			return row{
				func() *pb.Result {
					return c.firstResult(t, authority, func(l *line) (results, error) { return l.Reserve(t.Context(), request) })
				},
				func() client.Result { return must(c.as(ada).Reserve(t.Context(), pledge))[0] },
			}
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := startWith(t, func(g *protocol.Genesis) {
				g.CycleMS = 2000
				g.DeadlineMS = (10 * time.Minute).Milliseconds()
			})
			amount := c.lockCash(t) + 1
			var rows []row
			for _, id := range []string{"b", "c", "a"} {
				r := newRow(t, c, id, amount)
				refusedRow(t, id, r.send().Refusal, protocol.WaitingForLock)
				rows = append(rows, r)
			}
			deposit := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "more", Postings: []protocol.Posting{{Member: ada, Asset: cash, Amount: amount + 1}}}
			must(c.as(ada).SubmitTransactions(t.Context(), protocol.ReserveLedger, c.signTransaction(deposit, protocol.ReserveLedger.String())))

			c.eachOfTitleNet(t, c.Resume)
			want := []protocol.Reason{protocol.OK, protocol.OK, protocol.Shortfall}
			for i, r := range slices.Backward(rows) {
				if got := r.insist(); got.Reason != want[i] {
					t.Errorf("row %d got %+v, want %q", i, got, want[i])
				}
			}
		})
	}
}

type results interface{ GetResults() []*pb.Result }

// firstResult makes a call at one node until that takes it, for the node may be busy or behind.
func (c *cluster) firstResult(t *testing.T, id protocol.NodeID, call func(*line) (results, error)) *pb.Result {
	l := c.dial(t, id, binary)
	for {
		response, err := call(l)
		if reason := api.ReasonOf(err); reason != protocol.NotReady && reason != protocol.RetryLater {
			check(t, err)
			return response.GetResults()[0]
		}
		pause(t.Context(), 20*time.Millisecond)
	}
}

func TestADepositEndsAReservationsWaitWhileTheLockLasts(t *testing.T) {
	t.Parallel()
	c := startWith(t, func(g *protocol.Genesis) {
		g.CycleMS = 2000
		g.DeadlineMS = (10 * time.Minute).Milliseconds()
	})
	pledge := margin(ada, bob, "pledge")
	pledge.Amount = c.lockCash(t) + 1
	pledge = c.signRequest(pledge, ada)
	request := &pb.ReserveRequest{Pass: c.authToken(ada, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(pledge)}}
	refusedRow(t, "the reservation", c.firstResult(t, authority, func(l *line) (results, error) { return l.Reserve(t.Context(), request) }).Refusal, protocol.WaitingForLock)
	deposit := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "more", Postings: []protocol.Posting{{Member: ada, Asset: cash, Amount: 1}}}
	must(c.as(ada).SubmitTransactions(t.Context(), protocol.ReserveLedger, c.signTransaction(deposit, protocol.ReserveLedger.String())))

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	if got, err := c.as(ada).Reserve(ctx, pledge); err != nil || !got[0].Applied() {
		t.Errorf("while TitleNet is away it gets %+v: %v", got, err)
	}
	c.eachOfTitleNet(t, c.Resume)
}
