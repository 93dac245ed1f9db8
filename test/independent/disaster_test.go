//go:build long

package main

import (
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// These seeds lose the council and ReserveLedger.
const lostCouncilSeed, lostLedgerSeed = 1000048, 1000112

// This one loses the council after a client account has moved.
const lostAccountSeed = 1000168

func afterRecovery(j *judge, e *entry) bool { return e.Sent > j.notesOf(noteRecovered)[0].Got }

var doctorsOfRecovery = []doctor{
	{"a recovery forgets what was acknowledged", recovered, func(j *judge) {
		alterAll(j, func(x statusCall) {
			for i := 0; i < len(x.r.Statuses) && afterRecovery(j, x.entry); i += 8 {
				x.r.Statuses[i] = &pb.Status{State: pb.Status_STATE_UNKNOWN}
			}
		})
	}},
	{"a recovery undoes a certificate", recovered, func(j *judge) {
		alterAll(j, func(x verdictCall) {
			if groupOf(x.Node) == reserve && afterRecovery(j, x.entry) {
				x.r.Digest[0] ^= 1
			}
		})
	}},
	{"a recovery loses the commits", recovered, func(j *judge) {
		j.entries = slices.DeleteFunc(j.entries, func(e *entry) bool { return e.Kind == "WatchVerdicts" && e.Node == groups[reserve][0] })
	}},
	{"another group is given new keys", recovered, func(j *judge) { j.notesOf(noteLost)[0].Nodes = groups[titleNet] }},
}
