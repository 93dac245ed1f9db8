package client

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// GetEvents has one allegement, in cycle 1.
func (f *fake) GetEvents(ctx context.Context, r *pb.GetEventsRequest) (*pb.GetEventsResponse, error) {
	m := &pb.GetEventsResponse{Next: &pb.EventCursor{Cycle: 1, Batch: 2}}
	if r.From.Batch < 2 {
		m.Events = []*pb.Event{{Kind: pb.Event_KIND_ALLEGED, Cycle: 1, Obligation: &pb.Obligation{Buyer: "alice", Seller: "bob"}, SellerReference: "S"}}
	}
	return respond(ctx, f, r.Pass, m)
}

// GetCredits has one deposit of cash, in cycle 1.
func (f *fake) GetCredits(ctx context.Context, r *pb.GetCreditsRequest) (*pb.GetCreditsResponse, error) {
	m := &pb.GetCreditsResponse{NextCycle: 1, NextStep: 1}
	if r.Step == 0 && f.id.Group() == protocol.ReserveLedger {
		m.Movements = []*pb.Movement{{Cycle: 1, Kind: pb.Movement_KIND_DEPOSIT, Asset: protocol.CashName, Amount: 5}}
	}
	return respond(ctx, f, r.Pass, m)
}

// hears wants all the events that there are, once each.
func hears(t *testing.T, w *world) {
	var from EventCursor
	told := map[string]int{}
	for more := true; more; {
		page, err := w.alice.Events(w.ctx, EventQuery{From: from})
		w.must(err)
		for _, e := range page.Events {
			told[fmt.Sprint(e.Kind, " ", e.Trade.SellerReference, e.Payment.Amount)]++
		}
		from = page.Next
		more = page.More || len(page.Events) > 0
	}
	if got := fmt.Sprint(told); got != "map[alleged S0:1 received 5:1]" {
		t.Fatalf("the events are %s", got)
	}
}

func TestTwoAuthoritiesCannotHideOrInventAnEvent(t *testing.T) {
	t.Parallel()
	against(t, council, map[string]vice{
		"hides":        byzantineIn(func(m *pb.GetEventsResponse) { m.Events = nil }),
		"invents":      byzantineIn(func(m *pb.GetEventsResponse) { m.Events = append(m.Events, &pb.Event{Kind: pb.Event_KIND_MATCHED}) }),
		"goes back":    byzantineIn(func(m *pb.GetEventsResponse) { m.Next = nil }),
		"says 'early'": byzantineIn(func(m *pb.GetEventsResponse) { m.Early = true }),
	}, hears)
}

func TestOneReplicaCannotHideOrInventAPayment(t *testing.T) {
	t.Parallel()
	against(t, protocol.ReserveLedger, map[string]vice{
		"hides":     byzantineIn(func(m *pb.GetCreditsResponse) { m.Movements = nil }),
		"invents":   byzantineIn(func(m *pb.GetCreditsResponse) { m.Movements = append(m.Movements, &pb.Movement{Amount: 9}) }),
		"goes back": byzantineIn(func(m *pb.GetCreditsResponse) { m.NextStep = 0 }),
	}, hears)
}

func TestALedgerThatIsAwayHoldsUpNoOtherEvent(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.give(silent, protocol.ReserveLedger, 0, 1, 2, 3)
	page, err := w.alice.Events(w.ctx, EventQuery{})
	if err != nil || len(page.Events) != 1 || !page.More || page.Next.ledgers[protocol.ReserveLedger].step != 0 {
		t.Errorf("got %+v, %v", page, err)
	}
}

func TestACursorFromBeforeARecoveryIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	page, err := w.alice.Events(w.ctx, EventQuery{})
	w.must(err)
	page.Next.recoveries--
	if _, err := w.alice.Events(w.ctx, EventQuery{From: page.Next}); !errors.Is(err, ErrLostPoint) {
		t.Errorf("got %v", err)
	}
}

func TestACursorOfEventsIsReadOnlyAsItWasWritten(t *testing.T) {
	for text, cycle := range map[string]uint64{"0": 1, "12": 12, "0.12.0.0.0-12.0-11.1-12.88.0": 11, "2.12.1.11.40-13.0-13.1-13.88.0-14.3.7": 12} {
		var c EventCursor
		if err := c.UnmarshalText([]byte(text)); err != nil || c.String() != text || c.Cycle() != cycle {
			t.Errorf("%s is read as %s, of cycle %d: %v", text, c, c.Cycle(), err)
		}
	}
	for _, text := range []string{"", "x", "12.0.0.0", "0.12.0.0.0-12.0-12.1", "0.12.0.0.0-12.0-12.1-12.88", "0.12.0.0.0-0.0-12.1-12.88.0", "0.0.0.0.0-12.0-12.1-12.88.0", "0.12.0.0.0-12.0-12.1-12.88.0 "} {
		if err := new(EventCursor).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q is taken for a cursor", text)
		}
	}
}

// A reader that is behind gets outcomes from one source, and requests from another.
func TestARequestToCancelIsToldAfterTheOutcomesOfEarlierCycles(t *testing.T) {
	t.Parallel()
	request := func(cycle uint64) Event { return Event{Kind: RequestEvent, Cycle: cycle} }
	alleged := func(cycle uint64) Event { return Event{Kind: AllegedEvent, Cycle: cycle} }
	outcome := func(cycle uint64) Event { return Event{Kind: OutcomeEvent, Cycle: cycle} }
	from, reached := shardPlace{cycle: 3, batch: 7}, shardPlace{cycle: 10, batch: 40}
	for name, c := range map[string]struct {
		outcomesNext uint64
		want         []Event
		next         shardPlace
	}{
		"the outcomes are all read":    {10, []Event{request(3), outcome(3), alleged(4), request(5), alleged(6)}, reached},
		"only its own cycle's are due": {5, []Event{request(3), outcome(3), alleged(4), request(5), alleged(6)}, reached},
		"an earlier cycle's are due":   {4, []Event{request(3), outcome(3), alleged(4)}, shardPlace{cycle: 5}},
		"the reader has not moved":     {2, []Event{outcome(3)}, from},
	} {
		page := EventPage{Events: []Event{outcome(3)}, Next: EventCursor{outcomes: Cursor{Cycle: c.outcomesNext}, shards: []shardPlace{reached}}}
		page.weave([][]Event{{request(3), alleged(4), request(5), alleged(6)}}, []shardPlace{from}, 9)
		if fmt.Sprint(page.Events) != fmt.Sprint(c.want) || page.Next.shards[0] != c.next || page.More != (c.next != reached) {
			t.Errorf("if %s, the page is %+v", name, page)
		}
	}
}
