//go:build long

package audit_test

import (
	"slices"
	"strings"
	"testing"
)

// The stories would be worth little if they passed under the rules that version 3 replaces.
func TestTheSameStoriesShowWhatAnOutageCostsInVersionTwo(t *testing.T) {
	t.Parallel()
	unseen := []string{"lost as OVER_MANDATE", "lost as SHORTFALL", "beyond a mandate"}
	for seed := uint64(0); seed < 60 && len(unseen) > 0; seed++ {
		_, faults := playTwice(t, 2, seed, twists["plain"])
		unseen = slices.DeleteFunc(unseen, func(kind string) bool { return strings.Contains(strings.Join(faults, "\n"), kind) })
	}
	if len(unseen) > 0 {
		t.Fatalf("no story shows %q", unseen)
	}
}
