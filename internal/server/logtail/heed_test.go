package logtail

import (
	"errors"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/protocol"
)

// The folder has been emptied since its node signed readiness, and the council has yet to apply the block.
func TestAFolderIsRaisedBeforeAWorkerGetsASwitch(t *testing.T) {
	c := cast.New(func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	m := protocol.Motion{Lapses: 1, Changes: []protocol.Change{c.Net.SwitchTo(2, 6)}}
	lacking := c.Switch(m)
	lacking.Readiness = lacking.Readiness[1:]
	for name, test := range map[string]struct {
		self    protocol.NodeID
		entries [][]byte
		want    folderAt
	}{
		"a switch":                   {0, [][]byte{nil, c.SwitchEntry(m)}, 2},
		"one that leaves it behind":  {6, [][]byte{c.SwitchEntry(m)}, 1},
		"one that lacks a readiness": {0, [][]byte{machine.SwitchEntry(lacking).Encode()}, 1},
		"approvals alone":            {0, c.Ballots(m, 0, 1, 2, 3, 4), 1},
	} {
		own := folderAt(1)
		if err := heed(&own, c.Net, test.self, consensus.Block{Entries: test.entries}); err != nil || own != test.want {
			t.Errorf("after %s the folder is at version %d (%v)", name, own, err)
		}
	}
	if err := heed(new(folderAt(1)), c.Net, 0, consensus.Block{Epoch: 1}); !errors.Is(err, protocol.ErrUnknownEpoch) {
		t.Errorf("a block that cannot be checked yet gets %v", err)
	}
}
