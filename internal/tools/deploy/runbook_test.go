package deploy

import (
	"os"
	"strings"
	"testing"
)

// Each worker's folder has a copy of its authority's node.key, as deploy.txtar shows. Whoever gives that key up must be told of them.
func TestTheRunbookGivesUpAKeyAtTheWorkersToo(t *testing.T) {
	text, err := os.ReadFile("../../../docs/operators/RUNBOOK.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, start := range []string{"destroy the retired key**", "| `" + nodeKeyFile + "` | Act as"} {
		_, rest, found := strings.Cut(string(text), start)
		if step, _, _ := strings.Cut(rest, "\n"); !found || !strings.Contains(step, "worker") {
			t.Errorf("the step at %q is missing, or says nothing of workers", start)
		}
	}
}
