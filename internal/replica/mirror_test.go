package replica

import (
	"context"
	"errors"
	"testing"
)

// laggingMirror has block 7, and says what its source has.
type laggingMirror struct {
	Mirror
	head uint64
	err  error
}

func (*laggingMirror) Height() uint64                         { return 7 }
func (m *laggingMirror) Head(context.Context) (uint64, error) { return m.head, m.err }

// A shard's last holder may have signed answers to blocks of which the new one has not even heard.
func TestAWorkerIsCaughtUpOnlyWithWhatItsCouncilProcessHasNow(t *testing.T) {
	mirror := &laggingMirror{head: 8}
	n := &Node{Self: &Self{mirror: mirror}, Orderer: &Orderer{log: mirroredLog{Log: mirror}}}
	f := &Follower[*counter, uint64]{node: n, checkpoints: new(checkpoints)}
	f.applied.Raise(7)

	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if f.AwaitCaughtUp(impatient) == nil {
		t.Error("it is caught up, a block behind")
	}
	f.applied.Raise(8)
	if f.AwaitCaughtUp(t.Context()) != nil {
		t.Error("it is not caught up, with every block")
	}
	mirror.err = errors.New("the council process is catching up")
	if f.AwaitCaughtUp(t.Context()) == nil {
		t.Error("it is caught up with a log that may be old")
	}
}

func TestANodeIsNotReadyWhileItsLogIsShort(t *testing.T) {
	short := false
	self := &Self{shortLog: func() bool { return short }}
	self.ready.Store(true)
	if !self.Ready() {
		t.Error("it is not ready, with its whole log")
	}
	short = true
	if self.Ready() {
		t.Error("it is ready, though its log has lost its last blocks")
	}
}
