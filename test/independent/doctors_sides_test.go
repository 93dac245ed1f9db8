//go:build long

package main

import (
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// alterSides offers every answer to a one-sided row that has a proof.
func alterSides(f func(*pb.Obligation, *pb.Answer)) func(*judge) {
	return func(j *judge) {
		alterAll(j, func(x submitCall) {
			for i, o := range x.q.Obligations {
				if oneSided(o) && x.r.Answers[i].Attestation != nil {
					f(o, x.r.Answers[i])
				}
			}
		})
	}
}

func alterSideStatuses(f func(*pb.SideStatus)) func(*judge) {
	return func(j *judge) {
		alterAll(j, func(x exchange[*pb.GetSidesRequest, *pb.GetSidesResponse]) {
			for _, s := range x.r.Statuses {
				f(s)
			}
		})
	}
}

var doctorsOfSides = []doctor{
	{"a side is matched with one that nobody sent", bothSides, alterSides(func(_ *pb.Obligation, a *pb.Answer) {
		if a.Match.GetReference() != "" {
			a.Match.Reference += "x"
		}
	})},
	{"a pair settles for other cash", bothSides, alterSides(func(_ *pb.Obligation, a *pb.Answer) {
		if a.Match != nil {
			a.Match.Cash++
		}
	})},
	{"a side conflicts with nothing", pairsOrdinary, alterSides(func(_ *pb.Obligation, a *pb.Answer) {
		if reasonOf(a) == "UNMATCHED" {
			a.Kept, a.Refusal = nil, &pb.Refusal{Reason: "CONFLICT", Message: "Other terms are saved."}
		}
	})},
	{"sides that agree are left unmatched", whoPairs, alterSides(func(o *pb.Obligation, a *pb.Answer) {
		if isSide(o) && reasonOf(a) == "" {
			a.Match, a.Kept = nil, &pb.Refusal{Reason: "UNMATCHED"}
		}
	})},
	{"a side is both kept and refused", readsTrue, alterSides(func(_ *pb.Obligation, a *pb.Answer) {
		if a.Kept != nil {
			a.Refusal = &pb.Refusal{Reason: "TOO_LATE", Message: "It is too late."}
		}
	})},
	{"a withdrawn side is matched", withdrawnForGood, alterSides(func(o *pb.Obligation, a *pb.Answer) {
		if o.Withdraw {
			a.Refusal = nil
		}
	})},
	{"one party's request cancels a trade", cancelledByBoth, alterSides(func(o *pb.Obligation, a *pb.Answer) {
		if o.Cancel {
			a.Kept = nil
		}
	})},
	{"an unmatched side is lost", sidesKept, alterSideStatuses(func(s *pb.SideStatus) {
		if s.State == pb.SideStatus_STATE_UNMATCHED {
			s.State = pb.SideStatus_STATE_UNKNOWN
		}
	})},
	{"a held obligation settles", heldStays, func(j *judge) { alterStatuses(j, "HELD", settle) }},
	{"a trade is held that does not allow it", heldByConsent, alterSides(func(_ *pb.Obligation, a *pb.Answer) {
		if reasonOf(a) == "NOT_HOLDABLE" {
			a.Refusal = nil
		}
	})},
	{"a release jumps ahead", oneVersion, alterSides(func(_ *pb.Obligation, a *pb.Answer) {
		if reasonOf(a) == "FUTURE_VERSION" {
			a.Refusal = nil
		}
	})},
	{"a stranger reads a side", ownBusiness, alterSideStatuses(func(s *pb.SideStatus) { s.Terms = new(pb.Obligation) })},
}

// alterAnswers gives another reason to each row that is wanted, and that had one reason.
func alterAnswers(from, to string, wanted func(*pb.Obligation) bool) func(*judge) {
	return func(j *judge) {
		alterAll(j, func(x submitCall) {
			for i, o := range x.q.Obligations {
				if a := x.r.Answers[i]; a.Attestation != nil && reasonOf(a) == from && wanted(o) {
					if a.Refusal = nil; to != "" {
						a.Refusal = &pb.Refusal{Reason: to, Message: "So it is."}
					}
				}
			}
		})
	}
}

func isWhole(o *pb.Obligation) bool { return !oneSided(o) }

func says(word pb.Proviso) func(*pb.Obligation) bool {
	return func(o *pb.Obligation) bool { return o.Proviso == word }
}

var doctorsOfProvisos = []doctor{
	{"a vetoed trade is saved", provisosHold, func(j *judge) {
		j.entries = slices.DeleteFunc(j.entries, func(e *entry) bool {
			q, _ := e.request.(*pb.SubmitRequest)
			return slices.ContainsFunc(q.GetObligations(), says(letIn))
		})
	}},
	{"a trade is vetoed by nobody", provisosHold, alterAnswers("CONFLICT", "NOT_SAVED", isWhole)},
	{"an old version of a proviso is taken", provisosHold, alterAnswers("STALE_VERSION", "", says(letIn))},
	{"a proviso jumps ahead", provisosHold, alterAnswers("FUTURE_VERSION", "", says(letIn))},
	{"a veto is said to be too late for a trade that is not saved", provisosHold, alterAnswers("", "ALREADY_SAVED", says(veto))},
}
