//go:build long

package main

// These doctors forge what the load is sure to have put in the record, whatever its timing.

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

type (
	amendmentsCall = exchange[*pb.GetAmendmentsRequest, *pb.GetAmendmentsResponse]
	handoversCall  = exchange[*pb.GetHandoversRequest, *pb.GetHandoversResponse]
	ballotCall     = exchange[*pb.CastBallotRequest, *pb.CastBallotResponse]
	motionsCall    = exchange[*pb.GetMotionsRequest, *pb.GetMotionsResponse]
	pageCall       = exchange[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse]
)

// alterStatuses offers every status with a reason, or for none every settled one.
func alterStatuses(j *judge, reason string, f func(*pb.Identity, *pb.Status)) {
	alterAll(j, func(x statusCall) {
		for i, s := range x.r.Statuses {
			if isFinal(s) && s.Refusal.GetReason() == reason {
				f(x.q.Identities[i], s)
			}
		}
	})
}

func settle(_ *pb.Identity, s *pb.Status) { s.State, s.Refusal = pb.Status_STATE_SETTLED, nil }

// alterPage changes the first page of one kind that has an outcome.
func alterPage(kind string, f func(*pb.GetOutcomesResponse)) func(*judge) {
	return func(j *judge) {
		alterOne(j, func(x pageCall) bool {
			found := x.Kind == kind && len(x.r.Outcomes) > 0
			if found {
				f(x.r)
			}
			return found
		})
	}
}

func alterNote(kind string, f func(*entry)) func(*judge) {
	return func(j *judge) { f(j.notesOf(kind)[0]) }
}

// answerRefused makes up a response to each failed call of a kind.
func answerRefused(kind string, response proto.Message) func(*judge) {
	return func(j *judge) {
		for _, e := range j.notesOf(kind) {
			if e.Code != "" {
				e.response, e.Code, e.Text = response, "", ""
			}
		}
	}
}

var doctorsOfChange = []doctor{
	{"an authority waits for its worker", workersAway, alterNote(noteWorkersOut, func(e *entry) { e.Got = e.Sent })},
	{"a wiped worker knows nothing", catchesUp, func(j *judge) {
		alterAll(j, func(x statusCall) {
			for _, s := range x.r.Statuses {
				s.State = pb.Status_STATE_UNKNOWN
			}
		})
	}},
	{"an amendment has four approvals", fiveOperators, func(j *judge) {
		alterOne(j, func(x amendmentsCall) bool {
			for _, a := range x.r.Amendments {
				a.Amendment = a.Amendment[:len(a.Amendment)-65]
				a.Amendment[len(a.Amendment)-4*65-1] = 4
			}
			return len(x.r.Amendments) > 0
		})
	}},
	{"a motion is enacted that four have approved", fiveOperators, func(j *judge) {
		m := j.net.configVersions[1].motion
		j.entries = slices.DeleteFunc(j.entries, func(e *entry) bool {
			q, ok := e.request.(*pb.CastBallotRequest)
			return ok && strings.HasPrefix(string(q.Ballot), string(m.encode().byte(m.mover)))
		})
	}},
	{"a forged approval is counted", fiveOperators, func(j *judge) { alterAll(j, func(x ballotCall) { x.r.Refusal = nil }) }},
	{"a motion with five approvals is passed over", fiveOperators, func(j *judge) {
		alterAll(j, func(x ballotCall) { x.Got = j.net.cutoff(0) })
	}},
	{"a motion that failed is said to be enacted", fiveOperators, func(j *judge) {
		alterAll(j, func(x motionsCall) {
			for _, d := range x.r.Dockets {
				d.State = pb.Docket_STATE_ENACTED
			}
		})
	}},
	{"what is carried into a suspension settles", ownConfigVersion, func(j *judge) { alterStatuses(j, "MEMBER_SUSPENDED", settle) }},
	{"what is carried into a delisting goes on", ownConfigVersion, func(j *judge) {
		alterStatuses(j, "SECURITY_DELISTED", func(_ *pb.Identity, s *pb.Status) { s.Cycle++ })
	}},
	{"what waited in a halt outlives a suspension", ownConfigVersion, func(j *judge) {
		alterStatuses(j, "MEMBER_SUSPENDED", func(id *pb.Identity, s *pb.Status) {
			if slices.ContainsFunc(j.pauses, func(p pause) bool { return p.from <= s.Cycle && s.Cycle <= p.to }) {
				settle(id, s)
			}
		})
	}},
	{"a suspension is made up", ownConfigVersion, func(j *judge) {
		alterAll(j, func(x transactionsCall) {
			for _, r := range x.r.Results {
				if r.Refusal.GetReason() == "SHORTFALL" {
					r.Refusal.Reason = "MEMBER_SUSPENDED"
				}
			}
		})
	}},
	{"a replaced key is given an answer", replacedKeys, func(j *judge) {
		alterAll(j, func(x transactionsCall) {
			for _, r := range x.r.Results {
				if r.Refusal.GetReason() == "KEY_REPLACED" {
					r.Refusal.Reason, r.Version = "SHORTFALL", 1<<40
				}
			}
		})
	}},
	{"a replaced key reads positions", replacedKeys, func(j *judge) {
		for _, e := range j.notesOf("GetPositions") {
			if q := e.request.(*pb.GetPositionsRequest); e.Sent > j.quiet && e.response == nil && slices.Contains(wards, q.Pass.Member) {
				e.response = &pb.GetPositionsResponse{}
			}
		}
	}},
	{"an attempt is made during a halt", haltsHold, func(j *judge) {
		p := j.pauses[0]
		alterAll(j, func(x cycleCall) {
			if x.q.Cycle == p.from {
				x.Got = j.net.cutoff(p.to) - 1
			}
		})
	}},
	{"the SDK takes a new member for a stranger", sdkConfigVersions, alterNote(noteFreshSDK, func(e *entry) { e.Text = "UNKNOWN_MEMBER" })},
	{"a handover names other keys", seatsByAmendment, func(j *judge) {
		alterOne(j, func(x handoversCall) bool {
			for _, h := range x.r.Handovers {
				h[len(h)-100] ^= 1
			}
			return len(x.r.Handovers) > 0
		})
	}},
	{"a seat changes hands without an amendment", seatsByAmendment, func(j *judge) {
		alterAll(j, func(x amendmentsCall) { x.r.Amendments = nil })
	}},
	{"a handover does not wait for a ledger", oldRosterServes, func(j *judge) { j.notesOf(noteHandoverHeld)[0].Got = j.quiet }},
	{"a retired node goes on", retiredKeys, func(j *judge) { j.entries = append(j.entries, &entry{Kind: noteRetired, Text: "it was still running"}) }},
	{"the past is not attested again", pastProved, func(j *judge) {
		alterAll(j, func(x cycleCall) {
			for _, a := range x.r.Attempts {
				if x.Sent > j.quiet && x.q.Cycle == 1 {
					a.Certificate = nil
				}
			}
		})
	}},
	{"a node misses a handover", followsHandovers, func(j *judge) {
		alterOne(j, func(x handoversCall) bool {
			if x.Sent > j.quiet {
				x.r.Handovers = x.r.Handovers[:1]
			}
			return x.Sent > j.quiet
		})
	}},
}

var doctorsOfOffices = []doctor{
	{"the audit fails", auditHolds, alterNote(noteAudit, func(e *entry) { e.Code = "3" })},
	{"the export has obligations that nobody sent", auditHolds, alterNote(noteAudit, func(e *entry) {
		e.Text = strings.NewReplacer(`"saved":`, `"saved":1,"was":`).Replace(e.Text)
	})},
	{"a forged export passes", auditHolds, alterNote(noteForgery, func(e *entry) { e.Code = "0" })},
	{"a member has an audit log signed", exportGuarded, answerRefused("SignTape", &pb.SignTapeResponse{})},
	{"the wrong party is told the amount", excludedFairly, func(j *judge) {
		alterStatuses(j, "SHORTFALL", func(_ *pb.Identity, s *pb.Status) {
			s.Shortfall = &pb.Shortfall{Member: s.Shortfall.GetMember(), Asset: s.Shortfall.GetAsset(), Lacked: 1 - min(s.Shortfall.GetLacked(), 1)}
		})
	}},
	{"a testimony is damaged", provable, alterNote(noteOutcomeProof, func(e *entry) { e.Bytes = slices.Clone(e.Bytes); e.Bytes[150] ^= 1 })},
	{"a testimony has another ending than the status", provable, func(j *judge) {
		for _, reason := range []string{"", "SHORTFALL", "CANCELLED"} {
			alterStatuses(j, reason, func(_ *pb.Identity, s *pb.Status) { s.Refusal = &pb.Refusal{Reason: "OTHER"} })
		}
	}},
	{"what was cancelled in time settles", cancelsWin, func(j *judge) { alterStatuses(j, "CANCELLED", settle) }},
	{"what nobody cancelled is cancelled", cancelsWin, func(j *judge) {
		alterOutcome(j, func(s *pb.Status) { s.State, s.Refusal = pb.Status_STATE_REJECTED, &pb.Refusal{Reason: "CANCELLED"} })
	}},
	{"a page has a gap", feedsWhole, alterPage("GetOutcomes", func(r *pb.GetOutcomesResponse) { r.Outcomes = r.Outcomes[1:] })},
	{"a page has a repeat", feedsWhole, alterPage("GetOutcomes", func(r *pb.GetOutcomesResponse) { r.Outcomes = append(r.Outcomes, r.Outcomes[0]) })},
	{"a cursor jumps", feedsWhole, func(j *judge) {
		alterAll(j, func(x pageCall) {
			if x.Kind != sdkFeed && !x.r.Early {
				x.q.ToCycle, x.r.Next.Cycle = x.q.ToCycle+1, x.r.Next.Cycle+1
			}
		})
	}},
	{"the SDK's feed has a gap", feedsWhole, alterPage(sdkFeed, func(r *pb.GetOutcomesResponse) { r.Outcomes = r.Outcomes[1:] })},
	{"the SDK's feed has a repeat", feedsWhole, alterPage(sdkFeed, func(r *pb.GetOutcomesResponse) { r.Outcomes = append(r.Outcomes, r.Outcomes[0]) })},
	{"a preview leaves something out", previewsTrue, func(j *judge) {
		alterAll(j, func(x exchange[*pb.GetUnsettledRequest, *pb.GetUnsettledResponse]) { x.r.Outcomes = nil })
	}},
	{"a statement's balance is wrong", statementsTrue, func(j *judge) {
		alterAll(j, func(x exchange[*pb.GetBalancesRequest, *pb.GetBalancesResponse]) { x.r.Balances = nil })
	}},
	{"a statement lacks its movements", statementsTrue, func(j *judge) {
		alterAll(j, func(x exchange[*pb.GetMovementsRequest, *pb.GetMovementsResponse]) { x.r.Movements = nil })
	}},
}

type (
	movementsCall = exchange[*pb.GetMovementsRequest, *pb.GetMovementsResponse]
	finalityCall  = exchange[*pb.GetFinalityRequest, *pb.GetFinalityResponse]
	listCall      = exchange[*pb.ListReservationsRequest, *pb.ListReservationsResponse]
	infoCall      = exchange[*pb.GetInfoRequest, *pb.GetInfoResponse]
)

var doctorsOfLimits = []doctor{
	{"movements are not in the order applied", statementsTrue, func(j *judge) {
		alterAll(j, func(x movementsCall) { slices.Reverse(x.r.Movements) })
	}},
	{"a statement hides what is pledged", statementsTrue, func(j *judge) {
		alterAll(j, func(x movementsCall) {
			for _, m := range x.r.Movements {
				m.Pledged = 0
			}
		})
	}},
	{"the time of finality is the cut-off", statementsTrue, func(j *judge) {
		alterAll(j, func(x finalityCall) {
			for i := range x.r.AppliedMs {
				x.r.AppliedMs[i] = j.net.cutoff(x.q.Cycle+uint64(i)) / 1000
			}
		})
	}},
	{"a motion leaves a reservation held", endedOnce, func(j *judge) {
		alterAll(j, func(x exchange[*pb.GetReservationRequest, *pb.GetReservationResponse]) {
			if x.q.Member == robbed && x.r.State == pb.GetReservationResponse_STATE_RELEASED {
				x.r.State, x.r.Verdict, x.r.Certificate = pb.GetReservationResponse_STATE_HELD, pb.Verdict_VERDICT_UNSPECIFIED, nil
			}
		})
	}},
	{"a list has a stranger's reservation", ownBusiness, func(j *judge) {
		alterOne(j, func(x listCall) bool {
			x.r.Reservations = append(x.r.Reservations, &pb.OpenReservation{Member: late, Beneficiary: flooder})
			return true
		})
	}},
	{"a modest member's quota is spent", overload, func(j *judge) {
		// The transaction has other answers, since the load insists on two.
		alterOne(j, func(x transactionsCall) bool {
			x.r.Results[0] = &pb.Result{Refusal: &pb.Refusal{Reason: "QUOTA_SPENT", Message: "Wait."}}
			return true
		})
	}},
	{"netting passes its budget", excludedFairly, func(j *judge) {
		alterAll(j, func(x cycleCall) { x.r.Netting = &pb.Netting{Steps: 2, Budget: 1} })
	}},
	{"a commit proof is of another cycle", provable, func(j *judge) {
		alterOne(j, func(x exchange[*pb.GetCommitProofRequest, *pb.GetCommitProofResponse]) bool { x.q.Cycle++; return true })
	}},
	{"an honest node is reported for junk", junkReported, func(j *judge) {
		alterOne(j, func(x infoCall) bool { x.r.JunkProposers = []string{nodeName(0)}; return true })
	}},
	{"a node is ready before its log has passed a handover", readyIsTrue, func(j *judge) {
		alterAll(j, func(x infoCall) { x.r.LogEpoch = 0 })
	}},
}

// alterShaped offers every status of a shaped trade.
func alterShaped(f func(*pb.Status)) func(*judge) {
	return func(j *judge) {
		alterAll(j, func(x statusCall) {
			for _, s := range x.r.Statuses {
				if s.State == pb.Status_STATE_SHAPED {
					f(s)
				}
			}
		})
	}
}

// alterNetting has every authority tell the same lie about netting.
func alterNetting(f func(*pb.Netting)) func(*judge) {
	return func(j *judge) {
		alterAll(j, func(x cycleCall) {
			if x.r.Netting != nil {
				f(x.r.Netting)
			}
		})
	}
}

var doctorsOfNetting = []doctor{
	{"a part has a cent too many", shapesHold, alterShaped(func(s *pb.Status) { s.Parts[0].Cash++ })},
	{"a part is lost", shapesHold, alterShaped(func(s *pb.Status) { s.Parts = s.Parts[1:] })},
	{"a shaped trade settles as a whole", shapesHold, alterShaped(func(s *pb.Status) { s.State = pb.Status_STATE_SETTLED })},
	{"a part ends in another cycle than the one that counted it", savedOnce, alterShaped(func(s *pb.Status) { s.Parts[0].Status.Cycle++ })},
	{"another shape is no conflict", retriesSame, func(j *judge) {
		alterAll(j, func(x submitCall) {
			for _, a := range x.r.Answers {
				if a.Differs == 8 {
					a.Reset()
					a.Attestation = new(uint32(0))
				}
			}
		})
	}},
	{"a cycle overstates its value", excludedFairly, alterNetting(func(n *pb.Netting) { n.ValueSettledBp++ })},
	{"a bound is less than what settled", excludedFairly, alterNetting(func(n *pb.Netting) { n.ValueBoundBp = 0 })},
}
