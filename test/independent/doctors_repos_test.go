//go:build long

package main

import pb "korvane.example/korvane/api/korvane/v1"

// alterCloses changes the status of each close whose open has ended in some state, wherever a repo's status has it.
func alterCloses(j *judge, opened pb.Status_State, alter func(closing *pb.Status)) {
	alterAll(j, func(x statusCall) {
		for _, s := range x.r.Statuses {
			if len(s.Parts) == 2 && s.Parts[1].CloseMs != 0 && s.Parts[0].Status.State == opened && isFinal(s.Parts[1].Status) {
				alter(s.Parts[1].Status)
			}
		}
	})
}

var doctorsOfRepos = []doctor{
	{"a close settles though its open was rejected", reposClose, func(j *judge) {
		alterCloses(j, pb.Status_STATE_REJECTED, func(s *pb.Status) { s.State, s.Refusal = pb.Status_STATE_SETTLED, nil })
	}},
	{"a cancellation takes a close whose open has settled", reposClose, func(j *judge) {
		alterCloses(j, pb.Status_STATE_SETTLED, func(s *pb.Status) {
			s.State, s.Refusal = pb.Status_STATE_REJECTED, &pb.Refusal{Reason: "CANCELLED", Message: "Both parties cancelled it."}
		})
	}},
	{"a close settles a cycle early", reposClose, func(j *judge) {
		alterCloses(j, pb.Status_STATE_SETTLED, func(s *pb.Status) { s.Cycle-- })
	}},
	{"a feed calls a repo a sale", feedsWhole, func(j *judge) {
		alterAll(j, func(x pageCall) {
			for _, o := range x.r.Outcomes {
				o.Obligation.CloseMs, o.Obligation.CloseCash = 0, 0
			}
		})
	}},
}
