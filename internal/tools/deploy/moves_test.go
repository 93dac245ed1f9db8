package deploy

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestAtVersionOneMovesAreSavedApart(t *testing.T) {
	for _, version := range []int{1, 2} {
		c, seat := cast.New(func(g *protocol.Genesis) { g.Version = version }), protocol.ReserveLedger.Node(1)
		c.Succeed(seat)
		m := protocol.Move{Node: seat, Serial: 1, PeerAddress: "peer.example:1", APIAddress: "api.example:1"}
		m.Signature = c.SignAs("successor 0", c.Net.MoveDigest(m))
		c.Net.LearnMove(m)
		save := func(path string) (listsMoves bool, other string) {
			other, err := SaveForEveryRelease(c.Net, path)
			text, unread := os.ReadFile(path)
			if err != nil || unread != nil {
				t.Fatal(err, unread)
			}
			return bytes.Contains(text, []byte(`"moves"`)), other
		}
		listsMoves, other := save(filepath.Join(t.TempDir(), "genesis.json"))
		if listsMoves != (version > 1) || (other == "") != listsMoves {
			t.Fatalf("at version %d, the file lists moves: %t, and the other is %q", version, listsMoves, other)
		}
		if other != "" {
			if listsMoves, third := save(other); !listsMoves || third != "" {
				t.Error("a worker's file has lost its moves")
			}
		}
	}
}
