//go:build long

package main

import (
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

type (
	mandatesCall    = exchange[*pb.SubmitMandatesRequest, *pb.SubmitMandatesResponse]
	mandateListCall = exchange[*pb.GetMandatesRequest, *pb.GetMandatesResponse]
)

// alterMandateTimes moves the time of every offer of a member's mandates for oldVenue, from some number on.
func alterMandateTimes(member string, from uint64, f func(*judge, *entry)) func(*judge) {
	return func(j *judge) {
		for x := range sent[*pb.SubmitMandatesRequest, *pb.SubmitMandatesResponse](j) {
			if m := x.q.Mandates[0]; m.Member == member && m.Venue == oldVenue && m.Number >= from && x.Sent < j.quiet {
				f(j, x.entry)
			}
		}
	}
}

// settleOver has every authority say that some trades which were over a mandate have settled.
func settleOver(which func(*pb.Obligation) bool) func(*judge) {
	return func(j *judge) {
		chosen := map[identity]bool{}
		alterAll(j, func(x submitCall) {
			for _, o := range x.q.Obligations {
				chosen[identityOf(o)] = chosen[identityOf(o)] || which(o)
			}
		})
		alterStatuses(j, "OVER_MANDATE", func(id *pb.Identity, s *pb.Status) {
			if chosen[identityIn(id)] {
				settle(id, s)
			}
		})
	}
}

func alterListedMandates(f func(*pb.MandateStatus)) func(*judge) {
	return func(j *judge) {
		alterAll(j, func(x mandateListCall) {
			for _, s := range x.r.Mandates {
				f(s)
			}
		})
	}
}

func alterExceptions(f func(*pb.GetOutcomesResponse)) func(*judge) {
	return func(j *judge) {
		alterAll(j, func(x pageCall) {
			if x.q.ExceptionsOnly {
				f(x.r)
			}
		})
	}
}

// refuseAll has every answer to some ledger transactions or reservation requests say that there was a shortfall.
func refuseAll(results []*pb.Result) {
	for _, result := range results {
		if result.Refusal == nil {
			result.Refusal = &pb.Refusal{Reason: "SHORTFALL", Message: "It is locked."}
		}
	}
}

var doctorsOfVenues = []doctor{
	{"a trade is saved before its mandate was signed", mandatesBind, alterMandateTimes(trusting[0], 1, func(j *judge, e *entry) { e.Sent = j.quiet - 1 })},
	{"a trade is saved after a revocation", mandatesBind, alterMandateTimes(limited[0], 2, func(j *judge, e *entry) { e.Got = j.net.cutoff(0) })},
	{"a trade with both mandates is refused", mandatesBind, func(j *judge) {
		alterAll(j, func(x submitCall) {
			for i, a := range x.r.Answers {
				if o := x.q.Obligations[i]; o.Venue == newVenue && o.Buyer == trusting[0] && o.Seller == trusting[1] && a.Refusal == nil {
					a.Refusal = &pb.Refusal{Reason: "NO_MANDATE", Message: "There is none."}
				}
			}
		})
	}},
	{"an old mandate comes back", mandatesBind, func(j *judge) {
		alterAll(j, func(x mandatesCall) {
			for _, result := range x.r.Results {
				if x.Sent > j.quiet {
					result.Refusal = nil
				}
			}
		})
	}},
	{"a bundle that its venue did not sign is saved", ownBusiness, func(j *judge) {
		alterAll(j, func(x submitCall) {
			if x.q.Bundle != nil && len(x.q.Bundle.Signature) > 0 {
				x.q.Bundle.Signature[0] ^= 1
			}
		})
	}},
	{"a range path is damaged", ackProved, func(j *judge) {
		alterAll(j, func(x submitCall) {
			for i := range x.r.RangePaths {
				x.r.RangePaths[i] = append(x.r.RangePaths[i], make([]byte, 32)...)
			}
		})
	}},
	{"a trade over the cash limit settles", limitsHold, settleOver(func(o *pb.Obligation) bool { return o.Cash == 1<<30+1 })},
	{"a trade over the face limit settles", limitsHold, settleOver(func(o *pb.Obligation) bool { return o.Quantity == 1<<20+1 })},
	{"a trade within every limit is rejected as over one", judgedOnce, func(j *judge) {
		alterStatuses(j, "", func(id *pb.Identity, s *pb.Status) {
			if id.Venue == newVenue {
				s.State, s.Refusal = pb.Status_STATE_REJECTED, &pb.Refusal{Reason: "OVER_MANDATE"}
			}
		})
	}},
	{"a venue's trades outlive its suspension", ownConfigVersion, func(j *judge) { alterStatuses(j, "VENUE_SUSPENDED", settle) }},
	{"a venue's replaced key saves a trade", replacedKeys, func(j *judge) {
		alterAll(j, func(x submitCall) {
			for i, a := range x.r.Answers {
				if bundled(x.q.Obligations[i]) && a.Refusal.GetReason() == "KEY_REPLACED" {
					a.Refusal, a.Cycle = nil, j.net.configVersionOf(j.net.open(x.Got)).since+1000
				}
			}
		})
	}},
	{"a venue passes its limit", venuesGoverned, func(j *judge) {
		alterAll(j, func(x submitCall) {
			for i, a := range x.r.Answers {
				if len(x.q.Obligations) > 40 && x.q.Obligations[i].Venue == newVenue && a.Cycle != 0 {
					a.Cycle = 1
				}
			}
		})
	}},
	{"a venue is told another outcome", venueOrdinary, func(j *judge) {
		alterAll(j, func(x statusCall) {
			for _, s := range x.r.Statuses {
				if x.q.Pass.Member == oldVenue && isFinal(s) {
					s.Cycle++
				}
			}
		})
	}},
	{"a venue is told who was short", venueApart, func(j *judge) {
		alterAll(j, func(x statusCall) {
			for _, s := range x.r.Statuses {
				if x.q.Pass.Member == oldVenue {
					s.Shortfall = &pb.Shortfall{Member: thin[0]}
				}
			}
		})
	}},
	{"a venue reads positions", venueApart, answerRefused("GetPositions", &pb.GetPositionsResponse{})},
	{"a settled trade keeps its room", mandatesRead, alterListedMandates(func(s *pb.MandateStatus) { s.OpenCash++ })},
	{"a mandate is listed with another limit", mandatesRead, alterListedMandates(func(s *pb.MandateStatus) { s.Mandate.CashLimit-- })},
	{"a feed of exceptions miscounts", feedsWhole, alterExceptions(func(r *pb.GetOutcomesResponse) { r.Unlisted++ })},
	{"a feed of exceptions lists nothing", feedsWhole, alterExceptions(func(r *pb.GetOutcomesResponse) { r.Outcomes = nil })},
	{"an amendment's path is damaged", pastProved, func(j *judge) {
		alterAll(j, func(x amendmentsCall) {
			for _, a := range x.r.Amendments {
				a.Path = slices.Concat(a.Path, a.Path)
			}
		})
	}},
	{"a withdrawal is refused though the funds are there", readsTrue, func(j *judge) {
		alterAll(j, func(x transactionsCall) {
			if x.q.Orders[0].Kind == pb.Order_KIND_BURN && len(x.q.Orders) == 1 {
				refuseAll(x.r.Results)
			}
		})
	}},
	{"a reservation is refused though the funds are there", neverOverdrawn, func(j *judge) {
		alterAll(j, func(x reserveCall) {
			if q := x.q.Requests[0]; q.Member == robbed && !ends(q) {
				refuseAll(x.r.Results)
			}
		})
	}},
}
