package main

import (
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// Holds and requests to cancel are of the whole trade, and only the parts say who held it in their last cycle.
func TestWhatConcernsAWholeShapedTradeIsNotToldOfItsLastPart(t *testing.T) {
	settled := client.PartStatus{Quantity: 2, Cash: 20, Status: client.Status{State: client.Settled, Cycle: 3}}
	held := client.PartStatus{Quantity: 1, Cash: 10, Status: client.Status{State: client.Carried, Cycle: 4, Holds: client.Holds{HeldBy: protocol.SellerParty}}}
	const parts = "\n  part 1, 1 for 10: carried on from cycle 4: held by the seller\n  part 2, 2 for 20: settled in cycle 3"
	for want, s := range map[string]client.Status{
		"; released since":                   {},
		"":                                   {Holds: client.Holds{OnHoldBy: protocol.SellerParty}},
		"; now on hold by the buyer":         {Holds: client.Holds{OnHoldBy: protocol.BuyerParty}},
		"; the buyer has asked to cancel it": {Holds: client.Holds{OnHoldBy: protocol.SellerParty}, Matching: client.Matching{CancellationRequestedBy: protocol.BuyerParty}},
	} {
		s.State = client.Shaped
		s.Parts = []client.PartStatus{held, settled}
		if got := describeTradeStatus(s, true); got != "shaped, with 1 of 2 parts settled"+want+parts {
			t.Errorf("want %q in the first line, and got: %s", want, got)
		}
	}
}

// A status says who holds a trade now only while it is open, and only to its parties. Otherwise its silence is no release.
func TestATradeIsSaidToBeReleasedOnlyIfItIs(t *testing.T) {
	carried := client.Status{State: client.Carried, Cycle: 4, Holds: client.Holds{HeldBy: protocol.SellerParty}}
	rejected := carried
	rejected.State = client.Rejected
	rejected.Reason = protocol.Held
	for _, test := range []struct {
		status  client.Status
		toParty bool
		want    string
	}{
		{status: carried, toParty: true, want: "carried on from cycle 4: held by the seller; released since"},
		{status: carried, want: "carried on from cycle 4: held by the seller"},
		{status: rejected, toParty: true, want: "rejected in cycle 4: held by the seller"},
	} {
		if got := describeTradeStatus(test.status, test.toParty); got != test.want {
			t.Errorf("got %q, want %q", got, test.want)
		}
	}
}
