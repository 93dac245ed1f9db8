//go:build long

package hostile

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// startWithout starts a cluster with a league of so many members, and kills these ledgers.
func startWithout(t *testing.T, members int, ledgers ...protocol.Group) (c *cluster, league []string) {
	for i := range members {
		league = append(league, fmt.Sprint("waiting", i))
	}
	c = start(t, league...)
	for _, ledger := range ledgers {
		for i := range protocol.Replicas {
			check(t, c.Kill(ledger.Node(i)))
		}
	}
	return c, league
}

// leaveWaiting reports whether an authority took a full call, which has copies of one request for each of these assets.
func (c *cluster) leaveWaiting(t *testing.T, l *line, member, id string, assets ...string) bool {
	var requests []*pb.ReservationRequest
	for _, asset := range assets {
		q := margin(member, trudy, id+asset)
		q.Asset = asset
		requests = append(requests, api.FromRequest(c.signRequest(q, member)))
	}
	return c.takes(t, l, member, slices.Repeat(requests, api.MaxRequests/len(requests)))
}

// takes reports whether an authority took a call for a ledger that is down. It hangs up once the first row awaits that ledger.
func (c *cluster) takes(t *testing.T, l *line, caller string, rows []*pb.ReservationRequest) bool {
	authToken := c.authTokenFor(caller, l.node)
	id, taken := rows[0].Id, pb.GetReservationResponse_STATE_LOCKING
	if rows[0].Reservation != "" {
		id, taken = rows[0].Reservation, pb.GetReservationResponse_STATE_ENDING
	}
	waiting, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	go func() {
		for pause(waiting, 20*time.Millisecond) {
			got, _ := l.GetReservation(waiting, &pb.GetReservationRequest{Pass: authToken, Member: rows[0].Member, Id: id})
			if got.GetState() == taken {
				hangUp()
			}
		}
	}()
	_, err := l.Reserve(waiting, &pb.ReserveRequest{Pass: authToken, Requests: rows})
	if waiting.Err() == nil && api.ReasonOf(err) != protocol.RetryLater {
		t.Fatalf("a call to a ledger that is down ended with %v", err)
	}
	return waiting.Err() != nil
}

// fillRoom has one member after another leave a call waiting, until one is turned away. It returns how many were taken.
func (c *cluster) fillRoom(t *testing.T, l *line, league []string, assets ...string) (calls int) {
	for calls < len(league) && c.leaveWaiting(t, l, league[calls], "full", assets...) {
		calls++
	}
	return calls
}

// A league leaves as many calls waiting for the cash ledger as one authority will take.
func TestALedgerThatIsDownTakesNoRoomFromTheOther(t *testing.T) {
	t.Parallel()
	c, league := startWithout(t, 40, protocol.ReserveLedger)
	l := c.dial(t, authority, binary)
	c.fillRoom(t, l, league, cash)
	if c.leaveWaiting(t, l, bob, "cash", cash) {
		t.Fatal("the calls that wait for the cash ledger have not used up its room")
	}

	onBonds := margin(ada, bob, "bonds")
	onBonds.Asset = bond
	rows := slices.Repeat([]*pb.ReservationRequest{api.FromRequest(c.signRequest(onBonds, ada))}, api.MaxRequests)
	response, err := l.Reserve(t.Context(), &pb.ReserveRequest{Pass: c.authToken(ada, protocol.Council), Requests: rows})
	check(t, err)
	refusedRow(t, "Ada's reservation on the other ledger", response.Results[0].Refusal, protocol.OK)
}

func TestAMembersCallsToALedgerThatIsDownLeaveItsShareOfTheOther(t *testing.T) {
	t.Parallel()
	c, _ := startWithout(t, 0, protocol.ReserveLedger)
	l := c.dial(t, authority, binary)
	for _, id := range []string{"first", "second"} {
		if !c.leaveWaiting(t, l, ada, id, cash) {
			t.Fatalf("Ada's %s call was not taken", id)
		}
	}
	onBonds := margin(ada, bob, "bonds")
	onBonds.Asset = bond
	response, err := l.Reserve(t.Context(), &pb.ReserveRequest{Pass: c.authToken(ada, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(c.signRequest(onBonds, ada))}})
	check(t, err)
	refusedRow(t, "Ada's reservation on the other ledger", response.Results[0].Refusal, protocol.OK)
}

func TestACallToBothLedgersIsAnsweredForTheOneThatIsUp(t *testing.T) {
	t.Parallel()
	c, _ := startWithout(t, 0, protocol.ReserveLedger)
	onBonds := margin(ada, bob, "bonds")
	onBonds.Asset = bond
	onBonds = c.signRequest(onBonds, ada)
	must(c.as(ada).Reserve(t.Context(), onBonds)) // Its answer is there for the asking.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if results, _ := c.as(ada).Reserve(ctx, c.signRequest(margin(ada, bob, "cash"), ada), onBonds); !results[1].Answered {
		t.Error("the row for the ledger that is up has no answer")
	}
}

// Calls that wait in the line for the cash ledger must not use up what bounds each member's share either.
func TestTheLineForALedgerThatIsDownTakesNoRoomFromTheOther(t *testing.T) {
	t.Parallel()
	c, league := startWithout(t, 500, protocol.ReserveLedger)
	l := c.dial(t, authority, binary)
	league = league[c.fillRoom(t, l, league, cash):]
	fullCall := func(ctx context.Context, member, asset string) error {
		rows := slices.Repeat([]*pb.ReservationRequest{{Asset: asset}}, api.MaxRequests)
		_, err := l.Reserve(ctx, &pb.ReserveRequest{Pass: c.authToken(member, protocol.Council), Requests: rows})
		return err
	}

	var calls sync.WaitGroup
	defer calls.Wait()
	busy, stop := context.WithTimeout(t.Context(), 5*time.Second)
	defer stop()
	for _, member := range league {
		calls.Go(func() {
			for pause(busy, 20*time.Millisecond) {
				_ = fullCall(busy, member, cash) // It is refused once it has waited.
			}
		})
	}
	for pause(busy, 200*time.Millisecond) {
		if err := fullCall(t.Context(), ada, bond); err != nil {
			t.Fatalf("Ada's call for the other ledger ended with %v", err)
		}
	}
}

// Byzantine authorities can order any number of a league's requests, faster than a ledger answers them. Here the ledger is
// down, so that none is answered, and authorities get past their limiters by being restarted. Ada's has taken none of them.
func TestABacklogThatOtherAuthoritiesOrderedKeepsNobodyOut(t *testing.T) {
	t.Parallel()
	const callsAtOnce, others = 8, 6
	league := leagueOf(65) // Their full calls come to more than 65,536 requests for cash.
	c := start(t, league...)
	l, held := c.dial(t, authority, binary), margin(bob, ada, "held")
	response, err := l.Reserve(t.Context(), &pb.ReserveRequest{Pass: c.authToken(bob, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(c.signRequest(held, bob))}})
	check(t, err)
	refusedRow(t, "Bob's margin", response.Results[0].Refusal, protocol.OK)
	for i := range protocol.Replicas {
		check(t, c.Kill(protocol.ReserveLedger.Node(i)))
	}
	awaitLocking := func(l *line, member string) {
		for pause(t.Context(), 20*time.Millisecond) {
			got, _ := l.GetReservation(t.Context(), &pb.GetReservationRequest{Pass: c.authTokenFor(member, l.node), Member: member, Id: "0"})
			if got.GetState() == pb.GetReservationResponse_STATE_LOCKING {
				return
			}
		}
	}

	for i, member := range league {
		round := i / callsAtOnce
		other := protocol.Council.Node(round % others)
		if round >= others && i%callsAtOnce == 0 {
			check(t, c.Kill(other))
			check(t, c.StartNode(other))
		}
		there := c.dial(t, other, binary)
		if i > 0 {
			awaitLocking(there, league[i-1])
		}
		var rows []*pb.ReservationRequest
		for id := range api.MaxRequests {
			q := margin(member, trudy, id)
			if id == 1 && i%2 == 1 {
				q.Asset = bond // Calls that name both ledgers have a limiter of their own.
			}
			rows = append(rows, api.FromRequest(c.signRequest(q, member)))
		}
		if !c.takes(t, there, member, rows) {
			t.Fatalf("the league's call %d was turned away", i)
		}
	}
	awaitLocking(l, league[len(league)-1])

	draw := held
	draw.Action, draw.ID, draw.Reservation = protocol.Draw, "draw", held.ID
	if !c.takes(t, l, ada, []*pb.ReservationRequest{api.FromRequest(c.signRequest(draw, ada))}) {
		t.Error("Ada's draw was turned away")
	}
	if !c.leaveWaiting(t, l, mallory, "own", cash) {
		t.Error("the full call of a member with nothing open was turned away")
	}
}

// An authority's batches share its room in the log's pool with its requests, and wait behind them.
// When a league could fill that room, other members' obligations went unacknowledged for minutes.
func TestALeaguesRequestsLeaveRoomInTheLogForBatches(t *testing.T) {
	t.Parallel()
	const roomInPool, longestRequest = 8 << 20, 290
	c, league := startWithout(t, 100, protocol.TitleNet, protocol.ReserveLedger)
	l := c.dial(t, authority, binary)
	calls := 0
	for _, assets := range [][]string{{cash}, {bond}, {cash, bond}} {
		calls += c.fillRoom(t, l, league[calls:], assets...)
	}
	if bytes := calls * api.MaxRequests * longestRequest; bytes > roomInPool/2 {
		t.Errorf("an authority has taken %d full calls, which could need %d bytes of its %d", calls, bytes, roomInPool)
	}
}

// Without a quorum no call that a replica has taken can end, so only those that it turns away return.
func TestAReplicaTakesAboutABlockOfALeaguesTransfers(t *testing.T) {
	t.Parallel()
	const room = 8 // full calls
	league := leagueOf(20)
	c := start(t, league...)
	for i := range 2 {
		check(t, c.Kill(protocol.ReserveLedger.Node(i)))
	}
	l, ended := c.dial(t, cashier, binary), make(chan error, len(league))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, member := range league {
		rows := slices.Repeat([]*pb.Order{api.FromTransaction(c.signTransaction(transfer(member, bob, 1), member))}, api.MaxRequests)
		request := &pb.PlaceOrdersRequest{Pass: c.authToken(member, protocol.ReserveLedger), Orders: rows}
		go func() {
			_, err := l.PlaceOrders(ctx, request)
			ended <- err
		}()
	}
	for taken := len(league); taken > room; taken-- {
		if err := <-ended; api.ReasonOf(err) != protocol.RetryLater {
			t.Fatalf("a replica has taken %d full calls, and one ended with %v", taken, err)
		}
	}
}
