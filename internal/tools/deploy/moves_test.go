package deploy

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestASavedGenesisListsMovesAtEveryVersion(t *testing.T) {
	for version := protocol.FirstVersion; version <= protocol.Version; version++ {
		c, seat := cast.New(func(g *protocol.Genesis) { g.Version = version }), protocol.ReserveLedger.Node(1)
		c.Succeed(seat)
		m := protocol.Move{Node: seat, Serial: 1, PeerAddress: "peer.example:1", APIAddress: "api.example:1"}
		m.Signature = c.SignAs("successor 0", c.Net.MoveDigest(m))
		c.Net.LearnMove(m)
		path := filepath.Join(t.TempDir(), "genesis.json")
		if err := SaveGenesis(c.Net, path); err != nil {
			t.Fatal(err)
		}
		if text, err := os.ReadFile(path); !bytes.Contains(text, []byte(`"moves"`)) {
			t.Errorf("at version %d the file lists no moves: %v", version, err)
		}
	}
}
