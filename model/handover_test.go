package model

import (
	"strings"
	"testing"
)

func TestAnEpochEndsInOneWay(t *testing.T) {
	if report := compile(t, "handover.pml", "OURS")("./pan"); !complete(report) {
		t.Errorf("our design does not hold:\n%s", report)
	}
	if report := compile(t, "handover.pml", "UNCOUNTERSIGNED")("./pan"); !strings.Contains(report, "assertion violated") {
		t.Errorf("the rival is not found where no ledger countersigns:\n%s", report)
	}
}
