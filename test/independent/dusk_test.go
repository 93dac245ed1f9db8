//go:build long

package main

import pb "korvane.example/korvane/api/korvane/v1"

// doctorsOfDusk are for firstDuskSeed. That draws an outage by kills, a venue without dates, and a trader who pays before the last cycle.
var doctorsOfDusk = []doctor{
	{"a cycle tries more than its total", triedToTheEnd, alterEndings(trader, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) { o.Status.Cycle = 2 })},
	{"what is funded misses its turn", triedToTheEnd, alterEndings(trader, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) {
		if o.Obligation.LastDay == o.Obligation.TradeDate {
			o.Status.Cycle = lastOfDay
		}
	})},
	{"what had no turn is blamed for a shortfall", triedToTheEnd, alterReason("LAST_DAY_OVER", "SHORTFALL")},
	{"what had a turn is said to have had none", triedToTheEnd, alterReason("SHORTFALL", "LAST_DAY_OVER")},
	{"a last day is extended", triedToTheEnd, alterEndings(matcher, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) { o.Status.Cycle++ })},
	{"the outage goes unnoticed", limitsHold, func(j *judge) { alterAll(j, func(x cycleCall) { x.r.Disturbed = false }) }},
	{"every cycle is called disturbed", limitsHold, func(j *judge) { alterAll(j, func(x cycleCall) { x.r.Disturbed = true }) }},
	{"an outage takes the time to fund", excludedFairly, alterEndings(payer, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) {
		o.Status.State, o.Status.Refusal = pb.Status_STATE_REJECTED, &pb.Refusal{Reason: "SHORTFALL"}
	})},
	{"portions go by other weights", triedToTheEnd, func(j *judge) { j.net.Weights[trader] *= 10 }}, // It is last, since the network is not copied.
}

func alterReason(from, to string) func(*judge) {
	return alterEndings(matcher, func(_ *pb.GetOutcomesResponse, o *pb.Outcome) {
		if o.Status.Refusal.GetReason() == from {
			o.Status.Refusal.Reason = to
		}
	})
}
