package audit_test

import (
	"testing"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestATradeThatIsSavedWhileACutIsHeldKeepsItsTime(t *testing.T) {
	knownbug.Expect(t, "held-cut-costs-a-try", `lost as SHORTFALL`, func(t *testing.T) {
		if _, faults := playTwice(t, protocol.Version, 56, twists["the end of a last day"]); len(faults) > 0 {
			t.Error(faults)
		}
	})
}
