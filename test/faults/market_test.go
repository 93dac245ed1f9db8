//go:build long

package faults

import (
	"os/exec"
	"testing"

	"korvane.example/korvane/test/harness"
)

// Each rehearsal fails unless its record keeps every promise. None has a time to keep.
func TestTheMarketsHardDaysInSmall(t *testing.T) {
	t.Parallel()
	korvane, market := harness.Korvane(t), harness.Build(t, "korvane.example/korvane/bench/market")
	harness.AwaitRoom(t)
	for _, scene := range []string{"due", "council-outage"} {
		cmd := exec.CommandContext(t.Context(), market, "rehearse", "-day=12", "-obligations=400", "-members=30", "-cycle-ms=1000", korvane, scene)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", scene, err, out)
		}
	}
}
