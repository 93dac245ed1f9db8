package main

import (
	"strings"
	"testing"

	"korvane.example/korvane/client"
)

// An older motion can get its fifth approval at any moment before the cut. It goes first, and may void this one or drop one of its approvals.
func TestAMotionWithFiveApprovalsIsNotCalledCertain(t *testing.T) {
	var text strings.Builder
	motionView{State: client.Open, Approvers: []int{0, 1, 2, 3, 4}}.text(&text)
	if strings.Contains(text.String(), "will be enacted") || !strings.Contains(text.String(), "unless an older motion") {
		t.Errorf("it is shown as:\n%s", &text)
	}
}
