package replica

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// Each copy of such a switch would put off the ballots behind it in its block.
func TestASwitchThatCannotCountIsNotTakenFromAPeer(t *testing.T) {
	c := cast.New(func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	change := c.Net.SwitchTo(2)
	live := protocol.Motion{Lapses: time.Now().Add(time.Hour).UnixMilli(), Changes: []protocol.Change{change}}
	lapsed, misdated := live, live
	lapsed.Lapses = time.Now().Add(-time.Hour).UnixMilli()
	misdated.Repairs++
	seating := protocol.Motion{Lapses: 1, Changes: []protocol.Change{c.Successor(protocol.TitleNet.Node(2))}}
	votedIn := protocol.Amendment{ConfigVersion: 1, Cycle: 2, Motion: seating}
	for authority := range protocol.Council.Quorum() {
		votedIn.Approvals = append(votedIn.Approvals, c.Ballot(seating, authority).Approval)
	}
	for name, test := range map[string]struct {
		motion  protocol.Motion
		net     *protocol.Network
		counted *protocol.SetVersion
		want    bool
	}{
		"it can count":              {live, c.Net, nil, true},
		"it has lapsed":             {lapsed, c.Net, nil, false},
		"it is of another schedule": {misdated, c.Net, nil, false},
		"one has counted":           {live, c.Net, &change, false},
		"a handover is due":         {live, must(c.Net.Amend(votedIn)), nil, false},
	} {
		n := &Node{Self: &Self{Options: Options{Config: &config.Node{Network: test.net}, Clock: steadyclock.New(steadyclock.Host)}}}
		n.switching.Store(test.counted)
		if got := n.approved(machine.SwitchEntry(c.Switch(test.motion))); got != test.want {
			t.Errorf("when %s, taken is %v", name, got)
		}
	}
}
