package check

import (
	"fmt"
	"strings"
	"testing"
)

// Row 7 is first tried in cycle 1, and is due one more try.
func TestOnlyALateCycleNeedNotCountAsATry(t *testing.T) {
	more := edit{"r/attempts.csv", "", "4,1,ee,commit,0,4000,commit,4040,commit,4041\n5,1,ff,commit,0,5000,commit,5040,commit,5041\n"}
	for _, c := range []struct {
		finalMs, rejectedIn string
		passes              bool
	}{
		{finalMs: "3000", rejectedIn: "2", passes: true},
		{finalMs: "3000", rejectedIn: "3"},
		{finalMs: "3001", rejectedIn: "2", passes: true},
		{finalMs: "3001", rejectedIn: "3", passes: true},
		{finalMs: "3001", rejectedIn: "4", passes: true},
		{finalMs: "3001", rejectedIn: "5"},
	} {
		report := checkStory(t, Options{}, more, edit{"r/attempts.csv", "commit,2041", "commit," + c.finalMs}, edit{"r/outcomes.csv", "rejected,2", "rejected," + c.rejectedIn})
		if report.Passed != c.passes || !c.passes && !strings.Contains(report.String(), "but rejected only in cycle") {
			t.Errorf("%+v:\n%s", c, report)
		}
	}
}

func TestADisturbedCycleNeedNotCountAsATry(t *testing.T) {
	more := edit{"r/attempts.csv", "", "4,1,ee,commit,0,4000,commit,4040,commit,4041\n"}
	for rejectedIn, passes := range map[string]bool{"2": true, "3": true, "4": false} {
		report := checkStory(t, Options{}, more, edit{"r/outcomes.csv", "rejected,2", "rejected," + rejectedIn},
			edit{"r/attempts.csv", "reserve_ms\n", "reserve_ms,disturbed\n"}, edit{"r/attempts.csv", "commit,2041", "commit,2041,yes"})
		if report.Passed != passes {
			t.Errorf("rejected in cycle %s:\n%s", rejectedIn, report)
		}
	}
}

// The record does not say when the cycle before its first became final.
func TestTheFirstCycleMayBeLateOnlyAfterAFault(t *testing.T) {
	for _, faults := range []bool{false, true} {
		if report := checkStory(t, Options{OutsideFaults: faults}, edit{"r/outcomes.csv", "rejected,2", "rejected,3"}); report.Passed != faults {
			t.Errorf("with faults %v:\n%s", faults, report)
		}
	}
}

func TestOnlyATradesFirstFourDisturbedCyclesNeedNotCount(t *testing.T) {
	var more strings.Builder
	for cycle := 4; cycle <= 7; cycle++ {
		fmt.Fprintf(&more, "%d,1,e%[1]d,commit,0,%[1]d000,commit,%[1]d040,commit,%[1]d041,yes\n", cycle)
	}
	for rejectedIn, passes := range map[string]bool{"6": true, "7": false} {
		report := checkStory(t, Options{}, edit{"r/attempts.csv", "", more.String()}, edit{"r/outcomes.csv", "rejected,2", "rejected," + rejectedIn},
			edit{"r/attempts.csv", "reserve_ms\n", "reserve_ms,disturbed\n"}, edit{"r/attempts.csv", "commit,2041", "commit,2041,yes"}, edit{"r/attempts.csv", "commit,3041", "commit,3041,yes"})
		if report.Passed != passes || !passes && !strings.Contains(report.String(), "but rejected only in cycle") {
			t.Errorf("rejected in cycle %s:\n%s", rejectedIn, report)
		}
	}
}
