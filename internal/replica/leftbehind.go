package replica

import (
	"context"

	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// ExpectSwitch tells an authority of the switch that the next cut is to enact, or that there is none. The
// nodes that it leaves behind are cut off at once, so that they do not reach that cut and sign by the old rules.
func (s *Self) ExpectSwitch(change protocol.SetVersion, expected bool) {
	if !expected {
		s.switching.Store(nil)
		return
	}
	// The next checkpoint has the switch, though this folder may never have signed readiness.
	if err := s.Folder.Raise(change.Version); err != nil {
		s.Fatal(err)
	}
	if s.switching.Swap(new(change)) == nil {
		s.Log.Info("the next cut switches the protocol version", "change", change.String())
	}
}

// leftBehind reports whether a process, as the transport names it, is of another node that a switch leaves behind.
func (s *Self) leftBehind(process int) bool {
	id := protocol.NodeID(process % transport.At(0, 1))
	if id < 0 || id >= protocol.Nodes || id == s.ID {
		return false
	}
	net, next := s.Net(), s.switching.Load()
	return net.LeftBehind(id) || next != nil && next.Leaves(net.Roster(), id)
}

// gatedLinks neither hear nor reach the nodes that are left behind. To the rest of the node, those are down.
type gatedLinks struct {
	transport.Network
	shut func(process int) bool
}

func (l gatedLinks) Send(to int, lane transport.Lane, topic transport.Topic, msg []byte) {
	if !l.shut(to) {
		l.Network.Send(to, lane, topic, msg)
	}
}

func (l gatedLinks) Call(ctx context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	if l.shut(to) {
		return nil, transport.ErrDown
	}
	return l.Network.Call(ctx, to, topic, request)
}

func (l gatedLinks) Alive(peer int) bool { return !l.shut(peer) && l.Network.Alive(peer) }

func (l gatedLinks) Connected(peer int) bool { return !l.shut(peer) && l.Network.Connected(peer) }

func (l gatedLinks) Handle(topic transport.Topic, handle func(from int, msg []byte)) {
	l.Network.Handle(topic, func(from int, msg []byte) {
		if !l.shut(from) {
			handle(from, msg)
		}
	})
}

func (l gatedLinks) Serve(topic transport.Topic, serve func(from int, request []byte) ([]byte, error)) {
	l.Network.Serve(topic, func(from int, request []byte) ([]byte, error) {
		if l.shut(from) {
			return nil, errNotYours
		}
		return serve(from, request)
	})
}
