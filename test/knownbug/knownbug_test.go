package knownbug

import (
	"strings"
	"testing"
)

func TestATestThatFailsForItsReasonPasses(t *testing.T) {
	t.Run("in a subtest (of any name)", func(t *testing.T) {
		Expect(t, "example-1", `the sum is \d`, func(t *testing.T) { t.Fatal("the sum is 5") })
	})
}

func TestABugThatDependsOnTimingBlocksNothing(t *testing.T) {
	Sometimes(t, "example-2", `too late`, func(*testing.T) {})
}

func TestAnyOtherResultIsComplainedOf(t *testing.T) {
	if complaint := judge("example-1", `the sum`, "PASS", false); !strings.Contains(complaint, "no longer shows") {
		t.Errorf("a test that passes gets %q", complaint)
	}
	if complaint := judge("example-1", `the sum`, "panic", true); !strings.Contains(complaint, "another way") {
		t.Errorf("a test that fails for another reason gets %q", complaint)
	}
}
