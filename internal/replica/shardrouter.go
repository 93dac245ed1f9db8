package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/placement"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// Network is the transport as a node uses it. What concerns one shard is sent to an authority like
// anything else, and goes to whichever of its processes holds that shard.
type Network interface {
	transport.Network
	// Route says where the shards now are, and links to the processes that this one must reach.
	Route(placement.Map)
}

type shardKey struct{}

// About returns a context under which calls to other authorities concern a shard.
// A shard's follower runs under one.
func About(ctx context.Context, shard int) context.Context {
	return context.WithValue(ctx, shardKey{}, shard)
}

// subject reads which shard a message concerns, if any.
func subject(topic transport.Topic, msg []byte) (shard int, ok bool) {
	switch topic {
	case TopicShare:
		msg = machine.SlotOnward(msg)
		fallthrough
	case TopicWant:
		if len(msg) == 0 || !protocol.Kind(msg[0]).OfShard() {
			return 0, false
		}
		msg = msg[1:]
		fallthrough
	case TopicBatch:
		number, _ := binary.Uvarint(msg)
		return int(number % protocol.MaxShards), true
	}
	return 0, false
}

type shardRouter struct {
	transport.Network
	config *config.Node
	routes atomic.Pointer[placement.Map]

	mu     sync.Mutex
	linked map[int]transport.Peer // what Route has linked
}

func newShardRouter(links transport.Network, c *config.Node) *shardRouter {
	s := &shardRouter{Network: links, config: c}
	s.routes.Store(new(placement.Map))
	return s
}

func (s *shardRouter) holder(to, shard int) int {
	if to < 0 || to >= protocol.Authorities || to == int(s.config.ID) {
		return to
	}
	return transport.At(to, s.routes.Load()[to].Holder(shard))
}

// Send implements transport.Network.
func (s *shardRouter) Send(to int, lane transport.Lane, topic transport.Topic, msg []byte) {
	if shard, ok := subject(topic, msg); ok {
		to = s.holder(to, shard)
	}
	s.Network.Send(to, lane, topic, msg)
}

// Call implements transport.Network.
func (s *shardRouter) Call(ctx context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	if shard, ok := ctx.Value(shardKey{}).(int); ok {
		to = s.holder(to, shard)
	}
	return s.Network.Call(ctx, to, topic, request)
}

// Alive implements transport.Network. To a worker, another authority is alive if any of its processes is.
func (s *shardRouter) Alive(peer int) bool {
	if s.Network.Alive(peer) {
		return true
	}
	return s.config.Worker != 0 && 0 <= peer && peer < protocol.Authorities &&
		slices.ContainsFunc(s.routes.Load()[peer].Places, func(p placement.Place) bool { return s.Network.Alive(transport.At(peer, p.Worker)) })
}

// Route implements Network.
func (s *shardRouter) Route(routes placement.Map) {
	c, wanted := s.config, map[int]transport.Peer{}
	own := routes[c.ID]
	for i, theirs := range routes {
		id, workers := protocol.Council.Node(i), own.Counterparts(c.Worker, theirs)
		if id == c.ID {
			workers = nil
			for _, place := range own.Places {
				workers = append(workers, place.Worker)
			}
		}
		for _, worker := range workers {
			peer := transport.Peer{Key: c.Network.Node(id).LinkKey}
			switch place, placed := theirs.Place(worker); {
			case id == c.ID && c.Worker != 0:
				continue // Workers of one authority have nothing to say to each other.
			case placed:
				peer.Address = cmp.Or(c.WorkerAddresses[config.WorkerID{Node: id, Worker: worker}], place.Peer)
			case worker == 0 && c.Worker != 0:
				peer.Address = c.Dials(id)
			default:
				continue
			}
			wanted[transport.At(i, worker)] = peer
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for at := range s.linked {
		if _, still := wanted[at]; !still {
			s.Link(at, transport.Peer{})
		}
	}
	for at, peer := range wanted {
		s.Link(at, peer)
	}
	s.linked = wanted
	s.routes.Store(&routes)
}
