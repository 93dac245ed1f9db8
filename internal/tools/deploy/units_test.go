package deploy

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// The cases are those of "When a node stops" in the runbook, and the rules are those of systemd.service(5).
func TestTheUnitsRestartANodeAsTheRunbookSays(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/korvane-.service.d/common.conf")
	if err != nil {
		t.Fatal(err)
	}
	settings := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		settings[name] = value
	}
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
