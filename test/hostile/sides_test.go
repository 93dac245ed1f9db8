//go:build long

package hostile

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// Nine members send Bob all the sides that they can. No cycle closes meanwhile, so no limit is renewed.
func TestALeaguesSidesUseOnlyItsOwnLimits(t *testing.T) {
	t.Parallel()
	const (
		total, eachSender, common = 128, 128 / 16, 128 / 2
		portion                   = common / 11 // Ada, Bob and the league
		eachCycle                 = eachSender + 2
	)
	league := []string{mallory, trudy, "3rd", "4th", "5th", "6th", "7th", "8th", "9th"}
	c := startWith(t, func(g *protocol.Genesis) {
		g.CycleMS = time.Hour.Milliseconds()
		g.Shards = 1
		g.SideTotal = total
		g.ObligationLimit = eachCycle
	}, league[2:]...)
	l := c.dial(t, authority, binary)
	gets := func(want protocol.Reason, caller string, row protocol.Obligation) {
		t.Helper()
		if row.OneSided() {
			check(t, c.as(caller).SignObligation(&row))
		}
		response, err := l.Submit(t.Context(), &pb.SubmitRequest{Pass: c.authToken(caller, protocol.Council), Obligations: []*pb.Obligation{api.FromObligation(&row)}})
		check(t, err)
		if got := cmp.Or(response.Answers[0].Refusal, response.Answers[0].Kept).GetReason(); got != string(want) {
			t.Fatalf("%s's row for trade %s gets %q, and not %q", caller, row.TradeID, got, want)
		}
	}
	side := func(buyer, seller string, id int) protocol.Obligation {
		o := c.trade(buyer, seller, id)
		o.Side = protocol.Side{From: protocol.BuyerParty, Reference: fmt.Sprint(id)}
		return o
	}
	hasRoomFor := func(sides int, sender, counterparty string) {
		t.Helper()
		for id := range sides {
			gets(protocol.Unmatched, sender, side(sender, counterparty, id))
		}
		gets(protocol.SideLimit, sender, side(sender, counterparty, sides))
	}

	// Eight senders use up the common half. Whoever comes later has a portion, and so has their victim.
	for _, sender := range league[:common/eachSender] {
		hasRoomFor(eachSender, sender, bob)
	}
	hasRoomFor(portion, league[8], bob)
	hasRoomFor(portion, bob, ada)

	// Bob is named in many more sides than he may have obligations, and may still have them all. A side does not keep its trade id from him.
	gets(protocol.OK, bob, c.signTrade(c.trade(trudy, bob, 0), trudy, bob))
	for id := 1; id < eachCycle; id++ {
		gets(protocol.OK, bob, c.signTrade(c.trade(ada, bob, id), ada, bob))
	}
	gets(protocol.ObligationLimit, bob, c.signTrade(c.trade(ada, bob, eachCycle), ada, bob))

	// A withdrawal makes room for another side, but a sender cannot go on so for ever in one cycle.
	for id := portion; id <= eachCycle; id++ {
		latest := new(side(league[8], bob, id-1)).SideID()
		gets(protocol.OK, league[8], latest.Withdrawal())
		want := protocol.Unmatched
		if id == eachCycle {
			want = protocol.ObligationLimit
		}
		gets(want, league[8], side(league[8], bob, id))
	}

	// A list may lag, so it is read only when every authority has applied the last withdrawal.
	c.awaitWithdrawal(t, league[8], new(side(league[8], bob, eachCycle-1)).SideID())
	listed := map[string]int{}
	for status, err := range c.as(bob).Allegements(t.Context(), client.SideQuery{}) {
		check(t, err)
		listed[status.Buyer]++
	}
	const want = "map[3rd:8 4th:8 5th:8 6th:8 7th:8 8th:8 9th:4 mallory:8 trudy:7]"
	if fmt.Sprint(listed) != want {
		t.Errorf("Bob's allegements are %v, and not %s", listed, want)
	}
}

// awaitWithdrawal waits until each authority says that a side of the first shard is withdrawn.
func (c *cluster) awaitWithdrawal(t *testing.T, sender string, side protocol.SideID) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	request := &pb.GetSidesRequest{Sides: []*pb.SideId{api.FromSideID(side)}}
	for i := range protocol.Authorities {
		id := protocol.Council.Node(i)
		l := c.dial(t, id, binary)
		request.Pass = c.authTokenFor(sender, id)
		for {
			response, err := l.GetSides(ctx, request)
			if err == nil && response.Statuses[0].State == pb.SideStatus_STATE_WITHDRAWN {
				break
			}
			if !pause(ctx, 50*time.Millisecond) {
				t.Fatalf("%s says of the withdrawn side: %v, %v", id, response, err)
			}
		}
	}
}
