package replica

import (
	"context"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

func TestANodeWithNoLinkIsAskedWhereItHasMoved(t *testing.T) {
	c, seat := cast.New(), protocol.ReserveLedger.Node(1)
	c.Succeed(seat)
	m := protocol.Move{Node: seat, Serial: 1, PeerAddress: "there.example:1", APIAddress: "there.example:2"}
	m.Signature = c.SignAs("successor 0", c.Net.MoveDigest(m))
	c.Net.LearnMove(m)
	var asked string
	read := func(_ context.Context, address string) (transport.Announcement, error) {
		asked = address
		return transport.Announcement{}, transport.ErrDown
	}
	(&enquirer{read: read, config: &config.Node{ID: protocol.TitleNet.Node(0), Network: c.Net, PeerAddresses: make([]string, protocol.Nodes)}}).enquire(t.Context(), seat)
	if asked != m.PeerAddress {
		t.Errorf("it is asked at %q", asked)
	}
}
