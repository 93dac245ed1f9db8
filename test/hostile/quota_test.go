//go:build long

package hostile

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// No cycle ends during this test, so nothing renews a quota.
func TestASpentQuotaIsToldAndHurtsNobodyElse(t *testing.T) {
	t.Parallel()
	c, ctx := startWith(t, func(g *protocol.Genesis) { g.CycleMS = time.Hour.Milliseconds() }), t.Context()

	var transactions []protocol.Transaction
	for i := range protocol.TransferQuota / protocol.MaxPostings {
		o := transfer(mallory, trudy, i)
		o.Postings = slices.Repeat(o.Postings, protocol.MaxPostings-protocol.TransactionWeight)
		transactions = append(transactions, c.signTransaction(o, mallory))
	}
	must(c.as(mallory).SubmitTransactions(ctx, protocol.ReserveLedger, transactions...))
	replica := c.dial(t, cashier, binary)
	place := func(o protocol.Transaction) *pb.Refusal {
		request := &pb.PlaceOrdersRequest{Pass: c.authToken(o.From, protocol.ReserveLedger), Orders: []*pb.Order{api.FromTransaction(o)}}
		return must(replica.PlaceOrders(ctx, request)).Results[0].Refusal
	}
	// Once the replica has answered Ada, it has applied all of Mallory's ledger transactions too.
	refusedRow(t, "Ada's transfer", place(c.signTransaction(transfer(ada, bob, "fine"), ada)), protocol.OK)
	refusedRow(t, "a retry of an answered transfer", place(transactions[0]), protocol.OK)
	refusedRow(t, "one transfer too many", place(c.signTransaction(transfer(mallory, trudy, "over"), mallory)), protocol.QuotaSpent)

	requests := make([]protocol.Request, protocol.RequestQuota)
	for i := range requests {
		requests[i] = c.signRequest(margin(mallory, ada, i), mallory)
	}
	must(c.as(mallory).Reserve(ctx, requests...))
	council := c.dial(t, authority, binary)
	reserve := func(q protocol.Request) *pb.Refusal {
		request := &pb.ReserveRequest{Pass: c.authToken(q.Member, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(c.signRequest(q, q.Member))}}
		return must(council.Reserve(ctx, request)).Results[0].Refusal
	}
	refusedRow(t, "a reservation by the beneficiary of all those", reserve(margin(ada, bob, "fine")), protocol.OK)
	refusedRow(t, "one request too many", reserve(margin(mallory, ada, "over")), protocol.QuotaSpent)
}

// Only the first row with an id is charged to the quota, but every replica would check and store them all.
func TestRowsThatShareAnIDAreNotAllOrdered(t *testing.T) {
	t.Parallel()
	c, ctx := startWith(t, func(g *protocol.Genesis) { g.CycleMS = time.Hour.Milliseconds() }), t.Context()
	replica := c.dial(t, cashier, binary)

	const calls = 4
	for id := range calls {
		request := &pb.PlaceOrdersRequest{Pass: c.authToken(mallory, protocol.ReserveLedger)}
		for i := range api.MaxRequests {
			o := transfer(mallory, trudy, id)
			o.Postings[0].Amount = uint64(1 + i)
			request.Orders = append(request.Orders, api.FromTransaction(c.signTransaction(o, mallory)))
		}
		results := must(replica.PlaceOrders(ctx, request)).Results
		refusedRow(t, "the first transaction", results[0].Refusal, protocol.OK)
		for _, result := range results[1:] {
			refusedRow(t, "another with its id", result.Refusal, protocol.IDReused)
		}
	}

	ordered := 0
	for _, path := range must(filepath.Glob(filepath.Join(c.DataDir(cashier), "log", "blocks", "*"))) {
		ordered += bytes.Count(must(os.ReadFile(path)), []byte(trudy))
	}
	// A slow host may order a row a few times.
	if ordered < calls || ordered >= api.MaxRequests {
		t.Errorf("the log has %d ledger transactions for %d ids", ordered, calls)
	}
}
