// Package shardrouter sends what concerns one shard to whichever process of an authority holds that shard.
// The code above it names only the authority.
package shardrouter

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/protocol"
)

type shardKey struct{}

// About returns a context under which calls to other authorities concern a shard.
// A shard's follower runs under one.
func About(ctx context.Context, shard int) context.Context {
	return context.WithValue(ctx, shardKey{}, shard)
}

// subject reads which shard a message concerns, if any.
func subject(topic transport.Topic, msg []byte) (shard int, ok bool) {
	switch topic {
	case replica.TopicShare:
		msg = machine.SlotOnward(msg)
		fallthrough
	case replica.TopicWant:
		if len(msg) == 0 || !protocol.Kind(msg[0]).OfShard() {
			return 0, false
		}
		msg = msg[1:]
		fallthrough
	case replica.TopicBatch:
		number, _ := binary.Uvarint(msg)
		return int(number % protocol.MaxShards), true
	}
	return 0, false
}

// A Router is the transport, with knowledge of where the shards are.
type Router struct {
	transport.Network
	config *config.Node
	routes atomic.Pointer[placement.Map]
	keys   sync.Map // the key of each link, by its name in the transport

	mu     sync.Mutex
	linked map[int]transport.Peer // what Route has linked
}

// Connect returns the links that a node's configuration describes.
func Connect(c *config.Node, log *slog.Logger) (*Router, error) {
	peers := make([]transport.Peer, protocol.Nodes)
	for id := range protocol.NodeID(protocol.Nodes) {
		peers[id] = transport.Peer{Key: c.Network.Node(id).LinkKey, Address: c.Dials(id), Fallback: c.Fallback(id)}
		if c.Worker != 0 && id != c.ID {
			peers[id].Address = "" // Its council process says whom else it needs.
		}
	}
	peers[c.ID].Key = c.Keys.Info("", "").LinkKey // It may be retired, and still have blocks to decide.
	links, err := transport.New(transport.Config{
		Self: int(c.ID), Worker: c.Worker, Peers: peers, Key: c.Keys.Link, Listen: c.PeerListen, Host: c.Host, Genesis: c.Network.ID, Log: log,
		Preface: c.Network.Seeds.Append(nil), Probe: releaseProbe(c.Network),
	})
	if err != nil {
		return nil, err
	}
	if c.Network.Seeded {
		links.Post(nil) // Others may need the seeds before this node has anything else to say.
	}
	c.Host.AtExit(links.Stop)
	s := &Router{Network: links, config: c}
	s.routes.Store(new(placement.Map))
	for at, peer := range peers {
		s.keys.Store(at, protocol.Key(peer.Key))
	}
	return s, nil
}

// releaseProbe returns nil for a network whose genesis no outdated release can read.
func releaseProbe(net *protocol.Network) *transport.Probe {
	if net.Original().ProtocolVersion() >= protocol.OldestPeerVersion {
		return nil
	}
	request, refusal := consensus.ReleaseProbe()
	return &transport.Probe{Topic: replica.TopicLog, Request: request, Refusal: transport.RemoteError(refusal)}
}

func (s *Router) holder(to, shard int) int {
	if to < 0 || to >= protocol.Authorities || to == int(s.config.ID) {
		return to
	}
	return transport.At(to, s.routes.Load()[to].Holder(shard))
}

// Send implements transport.Network.
func (s *Router) Send(to int, lane transport.Lane, topic transport.Topic, msg []byte) {
	if shard, ok := subject(topic, msg); ok {
		to = s.holder(to, shard)
	}
	s.Network.Send(to, lane, topic, msg)
}

// Call implements transport.Network. Links follow a handover a little after it is known, and no call goes to the retired key meanwhile.
func (s *Router) Call(ctx context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	at := to
	if shard, ok := ctx.Value(shardKey{}).(int); ok {
		at = s.holder(to, shard)
	}
	if s.retired(to, at) {
		return nil, transport.ErrDown
	}
	return s.Network.Call(ctx, at, topic, request)
}

// retired reports whether the link to a process of another node has a key that no longer holds the seat.
func (s *Router) retired(node, at int) bool {
	if node < 0 || node >= protocol.Nodes || node == int(s.config.ID) {
		return false
	}
	key, linked := s.keys.Load(at)
	return linked && key != s.config.Network.Node(protocol.NodeID(node)).LinkKey
}

// Link implements transport.Network. A worker speaks for its node, so the links to those with another key end as well.
func (s *Router) Link(node int, to transport.Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.link(node, to)
	for worker := 1; worker <= transport.MaxWorker; worker++ {
		at := transport.At(node, worker)
		if peer, linked := s.linked[at]; linked && peer.Key != to.Key {
			s.link(at, transport.Peer{})
		}
	}
}

// link needs s.mu.
func (s *Router) link(at int, to transport.Peer) {
	s.Network.Link(at, to)
	s.keys.Store(at, protocol.Key(to.Key))
}

// Alive implements transport.Network. To a worker, another authority is alive if any of its processes is.
func (s *Router) Alive(peer int) bool {
	if s.Network.Alive(peer) {
		return true
	}
	return s.config.Worker != 0 && 0 <= peer && peer < protocol.Authorities &&
		slices.ContainsFunc(s.routes.Load()[peer].Places, func(p placement.Place) bool { return s.Network.Alive(transport.At(peer, p.Worker)) })
}

// Quorate returns those of some shards whose holders this process hears at a quorum of authorities, with its own. No other process vouches for a batch.
// A worker must also hear its council process, which gives it the log.
func (s *Router) Quorate(shards replica.ShardSet) (quorate replica.ShardSet) {
	if s.config.Worker != 0 && !s.Network.Alive(int(s.config.ID)) {
		return quorate
	}
	for shard := range s.config.Network.Shards {
		heard := 1
		for peer := 0; peer < protocol.Authorities && shards.Has(shard); peer++ {
			if peer != int(s.config.ID) && s.Network.Alive(s.holder(peer, shard)) {
				heard++
			}
		}
		if heard >= protocol.Council.Quorum() {
			quorate.Add(shard)
		}
	}
	return quorate
}

// Route says where the shards now are, and links to the processes that this one must reach.
func (s *Router) Route(routes placement.Map) {
	s.mu.Lock() // Before the keys are read, or a link that Link has just ended could come back.
	defer s.mu.Unlock()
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
				peer.Fallback = c.Fallback(id)
			default:
				continue
			}
			wanted[transport.At(i, worker)] = peer
		}
	}

	for at := range s.linked {
		if _, still := wanted[at]; !still {
			s.link(at, transport.Peer{})
		}
	}
	for at, peer := range wanted {
		s.link(at, peer)
	}
	s.linked = wanted
	s.routes.Store(&routes)
}
