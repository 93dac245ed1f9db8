//go:build long

package hostile

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Without a quorum no call that has begun can end, so the others wait for their turn in vain. A busy host can only
// lengthen a wait. So the test asks for one refusal that is on time, and tries again until it has that.
func TestACallThatWaitsInVainIsRefusedAfterASecondAndAHalf(t *testing.T) {
	t.Parallel()
	const promised, travel, rounds = 1500 * time.Millisecond, 250 * time.Millisecond, 20
	callers := leagueOf(40) // A ledger has room for 8 full calls.
	c := start(t, callers...)
	for _, id := range []protocol.NodeID{
		protocol.Council.Node(0), protocol.Council.Node(1), protocol.Council.Node(2), protocol.ReserveLedger.Node(0), protocol.ReserveLedger.Node(1),
	} {
		check(t, c.Kill(id))
	}

	// One good row makes a call wait. The empty ones fill the room, and cost nothing to check.
	council, ledger := c.dial(t, authority, binary), c.dial(t, cashier, binary)
	for name, call := range map[string]func(context.Context, string) error{
		"Submit": func(ctx context.Context, caller string) error {
			good := api.FromObligation(new(c.signTrade(c.trade(caller, bob, 1), caller, bob)))
			rows := append(slices.Repeat([]*pb.Obligation{{}}, api.MaxRows-1), good)
			_, err := council.Submit(ctx, &pb.SubmitRequest{Pass: c.authToken(caller, protocol.Council), Obligations: rows})
			return err
		},
		"PlaceOrders": func(ctx context.Context, caller string) error {
			good := api.FromTransaction(c.signTransaction(transfer(caller, bob, 1), caller))
			rows := append(slices.Repeat([]*pb.Order{{}}, api.MaxRequests-1), good)
			_, err := ledger.PlaceOrders(ctx, &pb.PlaceOrdersRequest{Pass: c.authToken(caller, protocol.ReserveLedger), Orders: rows})
			return err
		},
	} {
		var mu sync.Mutex
		var waits []time.Duration // of the calls that were refused, but not at once
		for round := 0; len(waits) == 0 || slices.Min(waits) > promised+travel; round++ {
			if round == rounds {
				t.Fatalf("no call of %s was refused on time. The waits were %v", name, waits)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*promised)
			var calls sync.WaitGroup
			for _, caller := range callers {
				calls.Go(func() {
					began := time.Now()
					err := call(ctx, caller)
					if waited := time.Since(began); api.ReasonOf(err) == protocol.RetryLater && waited >= promised {
						mu.Lock()
						defer mu.Unlock()
						waits = append(waits, waited)
					}
				})
			}
			calls.Wait()
			cancel()
		}
		t.Logf("calls of %s were refused after %v", name, waits)
	}
}
