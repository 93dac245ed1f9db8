package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
)

// logLinks is the log's view of the links.
type logLinks struct {
	*Self
	hosting *atomic.Bool // there is an outgoing validator
}

func (l logLinks) address(peer int) int {
	if peer == l.Group.Size() {
		return outgoingValidator
	}
	return int(l.Group.Node(peer))
}

func (l logLinks) hear(log *consensus.Log) func(int, []byte) {
	fromPeers := l.FromPeers(log.Receive)
	return func(from int, msg []byte) {
		if from == outgoingValidator {
			log.Receive(l.Group.Size(), msg)
		} else {
			fromPeers(from, msg)
		}
	}
}

func (l logLinks) serve(log *consensus.Log) func(int, []byte) ([]byte, error) {
	forPeers := l.ForPeers(log.Serve)
	return func(from int, request []byte) ([]byte, error) {
		if from == outgoingValidator {
			return log.Serve(request)
		}
		return forPeers(from, request)
	}
}

func (l logLinks) Call(ctx context.Context, peer int, request []byte, progress func()) ([]byte, error) {
	reply, err := l.Links.Call(transport.WithProgress(transport.WithMaxReply(ctx, consensus.MaxMessage), progress), l.address(peer), TopicLog, request)
	if _, declined := errors.AsType[transport.RemoteError](err); declined {
		err = fmt.Errorf("%w: %w", consensus.ErrDeclined, err)
	}
	return reply, err
}

func (l logLinks) Alive(peer int) bool { return l.Links.Alive(l.address(peer)) }

func (l logLinks) Send(peer int, bulk bool, msg []byte) {
	if peer == l.Group.Size() && !l.hosting.Load() {
		return
	}
	lane := transport.Urgent
	if bulk {
		lane = transport.Bulk
	}
	l.Links.Send(l.address(peer), lane, TopicLog, msg)
}
