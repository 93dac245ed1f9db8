package authority

import (
	"testing"

	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/protocol"
)

// A repair has a time in its bytes like any motion, but stays open until its cycle is cut.
func TestARepairIsShownWithNoTimeAtWhichItLapses(t *testing.T) {
	for change, want := range map[protocol.Change]float64{protocol.Halt{}: 1000, protocol.RepairSchedule{Cycle: 2, CutoffMS: 1}: 0} {
		status := governance.MotionStatus{Motion: protocol.Motion{Lapses: 1000, Changes: []protocol.Change{change}}}
		if got := describeMotion(status).LapsesMs; got != want {
			t.Errorf("%q lapses at %v, want %v", change, got, want)
		}
	}
}
