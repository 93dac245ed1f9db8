//go:build long

package hostile

import (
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
