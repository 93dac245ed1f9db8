package main

import (
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A trade is saved in batch 10 for cycle 5, between a member that has limits and one that has none.
func TestAnOverrunIsNeitherHiddenNorMadeUp(t *testing.T) {
	settled := &pb.Status{State: pb.Status_STATE_SETTLED, Cycle: 5}
	rejected := &pb.Status{State: pb.Status_STATE_REJECTED, Cycle: 5, Refusal: &pb.Refusal{Reason: "OVER_MANDATE"}}
	for _, c := range []struct {
		name, caller          string
		final                 *pb.Status
		toBatch, after, doubt uint64
		breaksAPromise        bool
	}{
		{"it is left in doubt", limited[0], rejected, 10, 4, 5, false},
		{"it is hidden", limited[0], rejected, 10, 4, 0, true},
		{"it is in a later batch", limited[0], rejected, 9, 4, 0, false},
		{"a commit has overtaken the read", limited[0], rejected, 10, 5, 0, false},
		{"it is made up", limited[0], settled, 10, 4, 5, true},
		{"it is the counterparty's", trusting[0], rejected, 10, 4, 5, true},
	} {
		saved := &trade{saved: &pb.Obligation{Venue: oldVenue, Buyer: limited[0], Seller: trusting[0]}, first: 5, batch: 10, final: c.final}
		j := &judge{net: &network{Version: 2, configVersions: []*configVersion{{}}}, entries: []*entry{{
			request:  &pb.GetOverrunsRequest{Pass: &pb.Pass{Member: c.caller}, ToBatches: []uint64{c.toBatch}},
			response: &pb.GetOverrunsResponse{AfterCycle: c.after, Overruns: []*pb.Overrun{{Venue: oldVenue, MandateCycle: c.doubt}}},
		}}}
		j.overruns(map[feed][]*trade{{member: c.caller}: {saved}})
		if broken := len(j.broken()) > 0; broken != c.breaksAPromise {
			t.Errorf("%s, and the judge says:%s", c.name, &j.report)
		}
	}
}

func TestATradeThatSettlesIsDoubtedOnlyWhileItMayWaitForRoom(t *testing.T) {
	for _, c := range []struct {
		name, over     string
		version, after uint64
		undecided      uint64 // the cash of an earlier trade that was rejected in the end
		breaksAPromise bool
	}{
		{"it waits for an earlier cycle", limited[0], 2, 3, 0, false},
		{"no earlier cycle is open", limited[0], 2, 4, 0, true},
		{"nothing waits in version 1", limited[0], 1, 3, 0, true},
		{"it was over the counterparty's mandate", limited[1], 2, 3, 0, true},
		{"an earlier trade may take its room", "", 2, 2, 11, false},
		{"there is room for both", "", 2, 2, 10, true},
		{"the earlier trade is already decided", "", 2, 3, 11, true},
	} {
		saved := &trade{saved: &pb.Obligation{Venue: oldVenue, Buyer: limited[0], Seller: limited[1]}, first: 5, final: &pb.Status{State: pb.Status_STATE_SETTLED, Cycle: 5}}
		j := &judge{
			net:           &network{Version: c.version, Shards: 1, configVersions: []*configVersion{{}}},
			overWhenSaved: map[partyTo]bool{{member: c.over, trade: saved}: true},
			roomLeft:      map[partyTo][]exposure{{member: limited[0], trade: saved}: {{cash: 10}}},
			entries: []*entry{{
				request:  &pb.GetOverrunsRequest{Pass: &pb.Pass{Member: limited[0]}, ToBatches: []uint64{10}},
				response: &pb.GetOverrunsResponse{AfterCycle: c.after, Overruns: []*pb.Overrun{{Venue: oldVenue, MandateCycle: 5}}},
			}},
		}
		earlier := &trade{saved: &pb.Obligation{Venue: oldVenue, Buyer: limited[0], Cash: c.undecided}, first: 4, final: &pb.Status{Refusal: &pb.Refusal{Reason: "OVER_MANDATE"}}}
		j.overruns(map[feed][]*trade{{member: limited[0]}: {earlier, saved}})
		if broken := len(j.broken()) > 0; broken != c.breaksAPromise {
			t.Errorf("%s, and the judge says:%s", c.name, &j.report)
		}
	}
}
