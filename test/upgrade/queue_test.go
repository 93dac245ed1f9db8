//go:build long

package upgrade

import (
	"errors"
	"fmt"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// These have no part in the workload.
const venue, dealer, fund = "the venue", "the dealer", "the fund"

// A queue is what the last release keeps waiting for a mandate's room after an outage. It must drain by that release's rule.
//
// The mandate has room for one trade, and one that the fund cannot deliver has taken that. As in a business, a trade settles only beside its opposite.
type queue struct {
	*roll
	blocker protocol.Obligation
	queued  []protocol.Obligation
}

func (r *roll) openQueue() *queue {
	for member, cash := range map[string]uint64{dealer: 10, fund: protocol.NoLimit} {
		_, err := r.as(member).SetMandate(r.ctx, venue, protocol.Limits{Cash: cash, Face: protocol.NoLimit})
		must(r.t, err)
	}
	q := &queue{roll: r}
	q.blocker = q.send("blocker", 0)
	r.settle()

	council := localnet.All()[:protocol.Authorities]
	r.each(r.Pause, council...)
	must(r.t, idle.For(r.ctx, time.Duration(5*r.Network().CycleMS/2)*time.Millisecond))
	r.each(r.Resume, council...)
	r.settle()
	q.queued = []protocol.Obligation{q.send("first", 1), q.send("second", 2)}
	q.wantQueued("at the release")
	return q
}

func (q *queue) send(id string, security int) protocol.Obligation {
	key, err := client.LoadKey(q.VenueKeyPath(venue))
	must(q.t, err)
	trade := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: q.Network().Day(1), Buyer: dealer, Seller: fund, TradeID: id, Venue: venue},
		Terms:    protocol.Terms{ISIN: q.Network().Securities[security], Quantity: 1, Cash: 10, Timing: protocol.Timing{LastDay: protocol.DateOf(time.Now()).AddDays(3)}},
	}
	answers, err := q.sdk.As(venue, key).Submit(q.ctx, trade)
	if must(q.t, err); !answers[0].Saved() {
		q.t.Fatalf("%s is answered %+v", id, answers[0].Answer)
	}
	return trade
}

func (q *queue) wantQueued(when string) {
	q.settle()
	for _, trade := range q.queued {
		s := q.awaitStatus(dealer, trade, func(s client.Status) bool { return s.State != client.Pending })
		same(q.t, trade.TradeID+" "+when, fmt.Sprint(s.State, s.Reason), fmt.Sprint(client.Carried, protocol.OverMandate))
	}
}

// drain cancels the trade that has the room. The others must then settle, one in a cycle and the older first.
func (q *queue) drain() {
	sign := func(o *protocol.Obligation) {
		must(q.t, errors.Join(q.as(dealer).SignObligation(o), q.as(fund).SignObligation(o)))
	}
	for _, o := range q.queued {
		o.Buyer, o.Seller, o.Venue = fund, dealer, ""
		sign(&o)
		answers, err := q.as(dealer).Submit(q.ctx, o)
		must(q.t, err)
		same(q.t, "that an opposite is saved", answers[0].Saved(), true)
	}
	cancellation := q.blocker.Cancellation()
	sign(&cancellation)
	_, err := q.as(dealer).Cancel(q.ctx, cancellation)
	must(q.t, err)
	var cycles []uint64
	for _, trade := range q.queued {
		end := q.awaitStatus(dealer, trade, client.Status.Final)
		same(q.t, "the end of "+trade.TradeID, end.State, client.Settled)
		cycles = append(cycles, end.Cycle)
	}
	if first, second := cycles[0], cycles[1]; first >= second {
		q.t.Errorf("the mandate has room for one, and they settled in cycles %d and %d", first, second)
	}
}
