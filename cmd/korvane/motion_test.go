package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// An older motion can get its fifth approval at any moment before the cut. It goes first, and may void this one or drop one of its approvals.
func TestAMotionWithFiveApprovalsIsNotCalledCertain(t *testing.T) {
	var text strings.Builder
	motionView{State: client.Open, Approvers: []int{0, 1, 2, 3, 4}}.text(&text)
	if strings.Contains(text.String(), "will be enacted") || !strings.Contains(text.String(), "unless an older motion") {
		t.Errorf("it is shown as:\n%s", &text)
	}
}

// A repair waits for no cut, and lets any motion lapse that would then have too long to run, however many have approved it.
func TestAMotionThatARepairWouldLetLapseSaysSo(t *testing.T) {
	for _, approvers := range [][]int{{0}, {0, 1, 2, 3, 4}} {
		for life, warned := range map[time.Duration]bool{protocol.MaxMotionLife - time.Hour: false, protocol.MaxMotionLife + time.Hour: true} {
			var text strings.Builder
			motionView{State: client.Open, Approvers: approvers, Lapses: time.Now().Add(life)}.text(&text)
			if strings.Contains(text.String(), "repair of the schedule") != warned {
				t.Errorf("with %v to run, it is shown as:\n%s", life, &text)
			}
		}
	}
}

func TestARepairIsPrintedWithNoTimeAtWhichItLapses(t *testing.T) {
	connections := client.New(cast.New().Net)
	defer connections.Close()
	for change, timed := range map[protocol.Change]bool{protocol.Halt{}: true, protocol.RepairSchedule{Cycle: 2, CutoffMS: 1}: false} {
		var out strings.Builder
		v := voter{caller: caller{cmd: new(cobra.Command), json: true, connections: connections}}
		v.cmd.SetOut(&out)
		err := v.printMotionStatus(client.MotionStatus{State: client.Open, Motion: protocol.Motion{Lapses: 1000, Changes: []protocol.Change{change}}})
		if err != nil || strings.Contains(out.String(), `"lapses"`) != timed {
			t.Errorf("%q is printed as %s (%v)", change, &out, err)
		}
	}
}

// Code 3 would tell whoever waits that the motion is never enacted, though it may be open, and be enacted at the next cut.
func TestAWaitThatLosesItsKeyIsNoVerdictOnTheMotion(t *testing.T) {
	for reason, isNo := range map[protocol.Reason]bool{protocol.BadPass: false, protocol.UnknownMotion: true} {
		chosen, _ := errors.AsType[exitError](withExitCode(cutShort(&client.RefusedError{Reason: reason})))
		if (chosen.code == exitNo) != isNo {
			t.Errorf("%s chooses the exit code %d", reason, chosen.code)
		}
	}
}
