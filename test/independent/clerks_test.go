//go:build long

package main

import (
	"encoding/json"
	"slices"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
)

// TestClerks has members act through the command line and the SDK alone, while nodes fail and answers are lost.
func TestClerks(t *testing.T) {
	t.Parallel()
	n, entries, r := playAndJudge(t, settings{scene: clerical, seed: 1, faults: basicFaults})
	wantExercised(t, r, exitCodes, cancelledIsCertain, commandsObey, writtenWhole, sameBytes, previewsTrue, withdrawnForGood, replacedKeys, fiveOperators, auditHolds, gatewaySaves, twoPersons)
	tryDoctors(t, n, entries, doctorsOfClerks)
}

// alterEndings has every authority tell the same lie about each ending of a clerk's purchases.
func alterEndings(buyer string, f func(*pb.GetOutcomesResponse, *pb.Outcome)) func(*judge) {
	return func(j *judge) {
		alterAll(j, func(x pageCall) {
			for _, o := range x.r.Outcomes {
				if o.Obligation.Buyer == buyer && isFinal(o.Status) {
					f(x.r, o)
				}
			}
		})
	}
}

// forgetPayments has a clerk's account show more of them than it has made.
func forgetPayments(member string) func(*judge) {
	return func(j *judge) {
		j.entries = slices.DeleteFunc(j.entries, func(e *entry) bool {
			var p payment
			return e.Kind == notePayment && json.Unmarshal([]byte(e.Text), &p) == nil && p.From == member
		})
	}
}

// saveAfterAll has the feeds list what a clerk takes to be stopped.
func saveAfterAll(buyer string) func(*judge) {
	return func(j *judge) {
		for _, b := range notesAs[belief](j, noteBelief) {
			if b.Deal.Buyer == buyer && b.Ending == neverSaved {
				alterAll(j, func(x pageCall) {
					x.r.Outcomes = append(x.r.Outcomes, &pb.Outcome{Obligation: &pb.Obligation{TradeId: b.Deal.ID}, Status: &pb.Status{State: pb.Status_STATE_CARRIED}})
				})
			}
		}
	}
}

var doctorsOfClerks = []doctor{
	{"a payment is made twice", exitCodes, forgetPayments(payer)},
	{"a gateway pays twice", gatewaySaves, forgetPayments(teller)},
	{"a padded quantity is read as another", commandsObey, alterEndings(trader, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) { o.Obligation.Quantity-- })},
	{"a trade settles twice", commandsObey, alterEndings(trader, func(page *pb.GetOutcomesResponse, o *pb.Outcome) { page.Outcomes = append(page.Outcomes, o) })},
	{"the command names another cycle", sdkReads, alterEndings(trader, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) { o.Status.Cycle++ })},
	{"what was called cancelled settles", cancelledIsCertain, alterEndings(canceller, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) { settle(nil, o.Status) })},
	{"another day's trade is cancelled", cancelledIsCertain, alterEndings(canceller, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) { o.Obligation.TradeDate++ })},
	{"a member that funded is short", previewsTrue, alterEndings(funder, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) {
		o.Status.State, o.Status.Refusal = pb.Status_STATE_REJECTED, &pb.Refusal{Reason: "SHORTFALL"}
	})},
	{"a withdrawn side matches", withdrawnForGood, saveAfterAll(matcher)},
	{"what was cancelled at a gateway is saved", gatewaySaves, saveAfterAll(dealer)},
	{"a gateway names another cycle", gatewaySaves, alterEndings(dealer, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) { o.Status.Cycle++ })},
	{"a gateway lets an old release end a hold", gatewaySaves, alterEndings(dealer, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) {
		if o.Obligation.LastDay != 0 {
			settle(nil, o.Status)
		}
	})},
	{"a sese.023 settles for other cash than its confirmation says", gatewaySaves, alterEndings(dealer, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) {
		if o.Obligation.SettlementDate != 0 {
			o.Obligation.Cash--
		}
	})},
	{"a restored gateway pays again", gatewaySaves, func(j *judge) {
		alterAll(j, func(x positionsCall) {
			if x.q.Pass.GetMember() == dealer && groupOf(x.Node) == reserve && len(x.r.Positions) > 0 {
				x.r.Positions[0].Available -= restoredTransfer
			}
		})
	}},
	{"a gateway pledges twice", gatewaySaves, func(j *judge) {
		alterAll(j, func(x positionsCall) {
			if x.q.Pass.GetMember() == dealer && len(x.r.Positions) > 0 {
				x.r.Positions[0].Locked++
			}
		})
	}},
	{"one authority has lost a clerk's trades", feedsWhole, func(j *judge) {
		alterAll(j, func(x pageCall) {
			if x.Node == 3 {
				x.r.Outcomes = nil
			}
		})
	}},
}
