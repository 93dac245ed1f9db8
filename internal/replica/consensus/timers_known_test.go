package consensus

import (
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"korvane.example/korvane/test/knownbug"
)

func TestADayOfLostProposalsLeavesNoWaitOfAMinute(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "lone-lock-has-no-bound", `a silent proposer costs`, func(t *testing.T) {
		ts := newTimeouts(7, 2)
		var lost time.Duration
		for lost < 24*time.Hour {
			ts.expiries[cstypes.RoundStepPropose]++
			lost += ts.worthWaiting()
		}
		if wait := ts.worthWaiting(); wait > time.Minute {
			t.Errorf("a silent proposer costs %v", wait)
		}
	})
}
