package replica

import (
	"context"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
)

// councilProcess gives one reply to every call.
type councilProcess struct {
	Network
	reply *tailReply
}

func (c councilProcess) Call(context.Context, int, transport.Topic, []byte) ([]byte, error) {
	return c.reply.encode(), nil
}

// A shard's last holder may have signed answers to blocks of which the new one has not even heard.
func TestAWorkerIsCaughtUpOnlyWithWhatItsCouncilProcessHasNow(t *testing.T) {
	reply := &tailReply{ready: true, status: consensus.Status{Height: 8}}
	n := &Node{Options: Options{Config: &config.Node{Network: cast.New().Net}, Links: councilProcess{reply: reply}}}
	worker := newTail(n)
	n.log, worker.status.Height = worker, 7
	f := &Follower[*counter, uint64]{checkpoints: &checkpoints{node: n}}
	f.applied.raise(7)

	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if f.AwaitCaughtUp(impatient) == nil {
		t.Error("it is caught up, a block behind")
	}
	if f.applied.raise(8); f.AwaitCaughtUp(t.Context()) != nil {
		t.Error("it is not caught up, with every block")
	}
	if reply.ready = false; f.AwaitCaughtUp(t.Context()) == nil {
		t.Error("it is caught up with a log that may be old")
	}
}
