//go:build long

package hostile

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Twenty members leave as many calls waiting for the cash ledger as one authority will take.
func TestALedgerThatIsDownTakesNoRoomFromTheOther(t *testing.T) {
	t.Parallel()
	var members []string
	for i := range 20 {
		members = append(members, fmt.Sprint("waiting", i))
	}
	c, ctx := start(t, members...), t.Context()
	for i := range protocol.Replicas {
		check(t, c.Kill(protocol.ReserveLedger.Node(i)))
	}
	l := c.dial(t, authority, binary)
	// leaveWaiting reports whether the authority took a call of so many copies of one request.
	leaveWaiting := func(member, id string, rows int) bool {
		authToken, request := c.authToken(member, protocol.Council), api.FromRequest(c.signRequest(margin(member, trudy, id), member))
		waiting, hangUp := context.WithCancel(ctx)
		defer hangUp()
		go func() {
			for pause(waiting, 20*time.Millisecond) {
				got, _ := l.GetReservation(waiting, &pb.GetReservationRequest{Pass: authToken, Member: member, Id: id})
				if got.GetState() == pb.GetReservationResponse_STATE_LOCKING {
					hangUp()
				}
			}
		}()
		_, err := l.Reserve(waiting, &pb.ReserveRequest{Pass: authToken, Requests: slices.Repeat([]*pb.ReservationRequest{request}, rows)})
		if waiting.Err() == nil && api.ReasonOf(err) != protocol.RetryLater {
			t.Fatalf("a call to a ledger that is down ended with %v", err)
		}
		return waiting.Err() != nil
	}
	for _, member := range members {
		leaveWaiting(member, "first", api.MaxRequests)
		leaveWaiting(member, "second", api.MaxRequests)
	}
	if leaveWaiting(bob, "cash", api.MaxRequests) {
		t.Fatal("the calls that wait for the cash ledger have not used up its room")
	}

	onBonds := margin(ada, bob, "bonds")
	onBonds.Asset = bond
	rows := slices.Repeat([]*pb.ReservationRequest{api.FromRequest(c.signRequest(onBonds, ada))}, api.MaxRequests)
	response, err := l.Reserve(ctx, &pb.ReserveRequest{Pass: c.authToken(ada, protocol.Council), Requests: rows})
	check(t, err)
	refusedRow(t, "Ada's reservation on the other ledger", response.Results[0].Refusal, protocol.OK)
}
