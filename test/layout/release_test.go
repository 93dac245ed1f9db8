package layout

import (
	"os/exec"
	"testing"
)

func TestAReleaseForPublishingRefusesAGoWithKnownFaults(t *testing.T) {
	for version, want := range map[string]bool{
		"go1.25.14": false, "go1.26.8": false, "go1.26.11": false, "go1.27.3": false, "go1.28rc1": false,
		"go1.26.12": true, "go1.27.5": true, "go1.28.0": true,
	} {
		if out, err := exec.Command("../../.ci/check-go", version).CombinedOutput(); (err == nil) != want {
			t.Errorf("%s gives %v: %s", version, err, out)
		}
	}
}
