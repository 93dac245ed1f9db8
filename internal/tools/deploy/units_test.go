package deploy

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func settingsOf(t *testing.T, unit string) map[string]string {
	text, err := os.ReadFile("../../../deploy/" + unit)
	if err != nil {
		t.Fatal(err)
	}
	settings := map[string]string{}
	for line := range strings.Lines(string(text)) {
		if name, value, ok := strings.Cut(strings.TrimSpace(line), "="); ok && !strings.HasPrefix(name, "#") {
			settings[name] = value
		}
	}
	return settings
}

// systemd applies korvane-.service.d to an operator's own korvane-gateway.service too, over that unit's own lines.
func TestNoDropInReachesAnOperatorsOwnUnits(t *testing.T) {
	if found, _ := filepath.Glob("../../../deploy/*-.service.d"); len(found) > 0 {
		t.Errorf("%v applies to every unit with that prefix", found)
	}
}

func TestAWorkerIsConfinedAndRestartedLikeANode(t *testing.T) {
	node, worker := settingsOf(t, "korvane-node@.service"), settingsOf(t, "korvane-worker@.service")
	for _, own := range []string{"Description", "Nice", "OOMScoreAdjust"} {
		delete(node, own)
		delete(worker, own)
	}
	if !maps.Equal(node, worker) || node["User"] != "korvane" {
		t.Errorf("a node has\n%v\nand a worker\n%v", node, worker)
	}
}

// The cases are those of "When a node stops" in the runbook, and the rules are those of systemd.service(5).
func TestTheUnitsRestartANodeAsTheRunbookSays(t *testing.T) {
	settings := settingsOf(t, "korvane-node@.service")
	restarts := func(end string) bool {
		if slices.Contains(strings.Fields(settings["RestartPreventExitStatus"]), end) {
			return false
		}
		clean := slices.Contains([]string{"0", "SIGHUP", "SIGINT", "SIGTERM", "SIGPIPE"}, end)
		return settings["Restart"] == "always" || settings["Restart"] == "on-failure" && !clean
	}

	// A node ends with 0 on SIGTERM, whoever has sent it, and with SIGPIPE if the reader of its output has gone.
	for _, end := range []string{"75", "2", "SIGKILL", "SIGHUP", "SIGPIPE", "0"} {
		if !restarts(end) {
			t.Errorf("a node that ends with %s stays down", end)
		}
	}
	for _, end := range []string{"1", "78"} {
		if restarts(end) {
			t.Errorf("a node that ends with %s is started again", end)
		}
	}
}
