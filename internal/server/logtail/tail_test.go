package logtail

import (
	"context"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// councilProcess gives one reply to every call.
type councilProcess struct {
	transport.Network
	reply *tailReply
}

func (c councilProcess) Call(context.Context, int, transport.Topic, []byte) ([]byte, error) {
	return end(*c.reply, new(folderAt(protocol.Version))), nil
}

// A shard's last holder may have signed answers to blocks of which the new one has not even heard.
func TestTheHeadIsWhatTheCouncilProcessHasNow(t *testing.T) {
	reply := &tailReply{ready: true, status: consensus.Status{Height: 8}}
	tail := New(&config.Node{Network: cast.New().Net}, councilProcess{reply: reply})
	tail.folder = new(folderAt(protocol.Version))
	tail.status.Height = 7
	if head, err := tail.Head(t.Context()); head != 8 || err != nil {
		t.Errorf("the head is %d (%v), and the council process has block 8", head, err)
	}
	reply.ready = false
	if _, err := tail.Head(t.Context()); err == nil {
		t.Error("it gives the head of a log that may be old")
	}
}
