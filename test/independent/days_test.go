//go:build long

package main

import "testing"

// TestDays lets eighteen days pass, with each fault of an archive folder, a handover, a league and a repair of the schedule.
// It moves the clock of the whole process, so it runs beside no other test.
func TestDays(t *testing.T) {
	_, _, r := playAndJudge(t, settings{scene: days, seed: 1, days: fewestDays})
	wantExercised(t, r, outlivesDays, archiveApart, repairHolds, datedBounded, totalsHold, portionsKept, otherVersions, catchesUp, retriesSame, notEarly, seatsByAmendment, auditHolds)
}
