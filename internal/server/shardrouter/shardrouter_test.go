package shardrouter

import (
	"context"
	"errors"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/placement"
)

// obliging links answer every call.
type obliging struct{ transport.Network }

func (obliging) Link(int, transport.Peer) {}

func (obliging) Call(context.Context, int, transport.Topic, []byte) ([]byte, error) { return nil, nil }

// A worker is told of routes only while its council process answers, but it hears of handovers from anybody.
func TestNoCallGoesToARetiredKeyThatIsStillLinked(t *testing.T) {
	const peer = 3
	world := cast.New()
	s := &Router{Network: obliging{}, config: &config.Node{Network: world.Net, Worker: 1}}
	var routes placement.Map
	for i := range routes {
		routes[i] = placement.Routes{
			Places: []placement.Place{{Worker: 1, Peer: "127.0.0.1:1"}},
			Posts:  []placement.Post{{Holder: 1, Successor: 1, Standby: 1}},
		}
	}
	call := func(to int) error {
		_, err := s.Call(About(t.Context(), 0), to, replica.TopicOffers, nil)
		return err
	}
	s.Route(routes)
	world.Succeed(peer)
	if retired, other := call(peer), call(peer+1); !errors.Is(retired, transport.ErrDown) || other != nil {
		t.Errorf("a call to the retired key gave %v, and one to another authority %v", retired, other)
	}
	s.Route(routes)
	if err := call(peer); err != nil {
		t.Errorf("a call to the heir gave %v", err)
	}
}
