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
	"korvane.example/korvane/protocol"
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

// noting links keep the key of each link.
type noting struct {
	transport.Network
	keys map[int]protocol.Key
}

func (l noting) Link(at int, to transport.Peer) { l.keys[at] = to.Key }

// A worker's messages pass for its node's, and the registrar forgets a peer's word as soon as it has linked to the heir.
func TestARetiredKeysWorkersAreCutOffWithIt(t *testing.T) {
	const peer, other = 3, 4
	world, links := cast.New(), noting{keys: map[int]protocol.Key{}}
	s := &Router{Network: links, config: &config.Node{Network: world.Net}}
	var routes placement.Map
	routes[0].Posts = []placement.Post{{}}
	routes[peer] = placement.Routes{
		Places: []placement.Place{{Worker: 1, Peer: "127.0.0.1:1"}},
		Posts:  []placement.Post{{Holder: 1}},
	}
	routes[other] = routes[peer]
	linked := func(id protocol.NodeID) bool {
		return links.keys[transport.At(int(id), 1)] == world.Net.Node(id).LinkKey
	}
	s.Route(routes)
	if !linked(peer) {
		t.Fatal("the peer's worker was never linked")
	}
	retired := world.Net.Node(peer).LinkKey
	world.Succeed(peer)
	for _, id := range []protocol.NodeID{peer, other} {
		s.Link(int(id), transport.Peer{Key: world.Net.Node(id).LinkKey, Address: "127.0.0.1:1"})
	}
	if links.keys[transport.At(peer, 1)] == retired {
		t.Error("the retired key can still speak as a worker")
	}
	if !linked(other) {
		t.Error("another authority's worker was cut off")
	}
	s.Route(routes)
	if !linked(peer) {
		t.Error("the heir's worker was not linked")
	}
}

// severed links reach all council processes, and the workers of so many authorities.
type severed struct {
	obliging
	workers int
}

func (l severed) Alive(at int) bool { return at < protocol.Nodes || at < transport.At(l.workers, 1) }

// Workers hold the first shard, for which their council processes stand by. Those hold the others.
func TestAShardIsServedOnlyWhileFiveHoldersHearEachOther(t *testing.T) {
	net := cast.New(func(g *protocol.Genesis) { g.Shards = 3 }).Net
	var routes placement.Map
	for i := range routes {
		routes[i].Posts = []placement.Post{{Holder: 1, Successor: 1}, {}, {}}
	}
	for workers, want := range map[int]replica.ShardSet{4: {0b10}, 5: {0b11}} {
		s := &Router{Network: severed{workers: workers}, config: &config.Node{Network: net, Worker: 1}}
		s.routes.Store(&routes)
		if got := s.Quorate(replica.ShardSet{0b11}); got != want {
			t.Errorf("with %d workers in reach, the shards %b are served", workers, got[0])
		}
	}
}

// deaf links hear every process but the council process of the first authority.
type deaf struct{ obliging }

func (deaf) Alive(at int) bool { return at != 0 }

// Its own reports still arrive, so it keeps its shards. But it is given no block, and so can answer no row.
func TestAWorkerServesNoShardWhileItCannotHearItsCouncilProcess(t *testing.T) {
	var routes placement.Map
	for i := range routes {
		routes[i].Posts = []placement.Post{{Holder: 1, Successor: 1}}
	}
	net := cast.New(func(g *protocol.Genesis) { g.Shards = 1 }).Net
	for id, want := range map[protocol.NodeID]replica.ShardSet{0: {}, 1: {1}} {
		s := &Router{Network: deaf{}, config: &config.Node{Network: net, ID: id, Worker: 1}}
		s.routes.Store(&routes)
		if got := s.Quorate(replica.ShardSet{1}); got != want {
			t.Errorf("the worker of %s serves the shards %b", id, got[0])
		}
	}
}
