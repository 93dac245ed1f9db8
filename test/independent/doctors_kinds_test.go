//go:build long

package main

import pb "korvane.example/korvane/api/korvane/v1"

var doctorsOfKinds = []doctor{
	{"a zero without its kind is refused for another reason", badInput, func(j *judge) {
		alterAll(j, func(x submitCall) {
			for i, o := range x.q.Obligations {
				if a := x.r.Answers[i]; o.Kind == "" && o.Cash == 0 && a.Refusal.GetReason() == "BAD_AMOUNT" {
					a.Refusal.Reason = "BAD_KIND"
				}
			}
		})
	}},
	{"a feed calls a free delivery a sale", feedsWhole, func(j *judge) {
		alterAll(j, func(x pageCall) {
			for _, o := range x.r.Outcomes {
				o.Obligation.Kind = ""
			}
		})
	}},
	{"a delisting strikes a payment", ownConfigVersion, func(j *judge) {
		payments := map[identity]bool{}
		for x := range sent[*pb.SubmitRequest, *pb.SubmitResponse](j) {
			for _, o := range x.q.Obligations {
				payments[identityOf(o)] = payments[identityOf(o)] || o.Kind == paymentKind
			}
		}
		alterStatuses(j, "", func(id *pb.Identity, s *pb.Status) {
			if payments[identityIn(id)] {
				s.State, s.Refusal = pb.Status_STATE_REJECTED, &pb.Refusal{Reason: "SECURITY_DELISTED", Message: "It is delisted."}
			}
		})
	}},
}
