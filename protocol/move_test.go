package protocol_test

import (
	"bytes"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestOnlyASeatsHolderMovesIt(t *testing.T) {
	c, seat := cast.New(), protocol.ReserveLedger.Node(1)
	c.Succeed(seat)
	move := func(signer string, serial uint64, address string) []byte {
		m := protocol.Move{Node: seat, Serial: serial, PeerAddress: address, APIAddress: "api.example:1"}
		m.Signature = c.SignAs(signer, c.Net.MoveDigest(m))
		return m.Append(nil)
	}
	good := move("successor 0", 5, "there.example:1")
	if !c.Net.LearnMoves(good) {
		t.Fatal("the holder's own move is refused")
	}
	for name, list := range map[string][]byte{
		"the same again":   good,
		"an earlier one":   move("successor 0", 4, "before.example:1"),
		"another's":        move("successor 0 link", 6, "thief.example:1"),
		"no address":       move("successor 0", 6, "nowhere"),
		"a line break":     move("successor 0", 6, "a\nb:1"),
		"one that is torn": move("successor 0", 6, "torn.example:1")[:40],
	} {
		if c.Net.LearnMoves(list) || c.Net.Located(seat).PeerAddress != "there.example:1" {
			t.Errorf("%s is taken", name)
		}
	}
	then := c.Net.Roster()
	c.Succeed(seat)
	if c.Net.LocatedIn(then, seat).PeerAddress != "there.example:1" || !bytes.Equal(c.Net.EncodeMoves(), good) {
		t.Error("a node is lost once it is retired, though its log may need its vote")
	}
	c.Net.LearnMoves(move("successor 0", 7, "retired.example:1"))
	if c.Net.Located(seat) != c.Net.Node(seat) || len(c.Net.KnownMoves()) > 0 {
		t.Error("a retired key's move counts for its successor")
	}
	c.Net.LearnMoves(move("successor 1", 1, "heir.example:1"))
	if c.Net.Located(seat).PeerAddress != "heir.example:1" || c.Net.LocatedIn(then, seat).PeerAddress != "retired.example:1" {
		t.Error("one holder's move has displaced the other's")
	}
	c.Succeed(seat)
	if c.Net.LearnMoves(move("successor 0", 8, "ancient.example:1")) {
		t.Error("a move is taken of a key that no log can need")
	}
}
