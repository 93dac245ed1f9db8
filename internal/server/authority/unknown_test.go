package authority

import (
	"errors"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// The API's server would swallow a panic, and the next view would go on by the old rules.
func TestTheLookaheadFailsAtAVersionThatItDoesNotKnow(t *testing.T) {
	w := story.New(t)
	w.Block(protocol.Council, w.SwitchEntry(w.Motion(protocol.SetVersion{Version: protocol.Version + 1})))
	cut, _ := machine.ParseEntry(w.ClockVote(protocol.Cut, 1))
	l := &lookahead{state: w.Council.Lookahead()}
	if err := l.apply([]machine.Entry{cut}); !errors.Is(err, protocol.ErrUnknownVersion) {
		t.Errorf("it ends with %v", err)
	}
}
