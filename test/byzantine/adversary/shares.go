package adversary

import (
	"crypto/sha256"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/protocol"
)

// offerWrongShares tells an authority whose worker is away, at once, that a shard's contribution of any
// cycle is one invented obligation. All Byzantine nodes invent the same, and give the hash that fits it.
func offerWrongShares(l *adversary) {
	chunk := intake.Chunk{Terms: []netting.Obligation{{Buyer: 0, Seller: 1, Security: 1, Quantity: 1, Cash: 1}}, Runs: []intake.Run{{Height: 1, Count: 1}}, Last: true}.Encode()
	hash := sha256.Sum256(chunk)
	l.replying = append(l.replying, func(topic transport.Topic, request, reply []byte) []byte {
		switch {
		case topic != replica.TopicTerms || len(request) == 0:
			return reply
		case asksForHash(request):
			l.told("wrong-share-hash")
			return hash[:]
		}
		l.told("wrong-share")
		return chunk
	})
}

// asksForHash reads the flag that follows the shard, the cycle and the stretch in a request for a chunk.
func asksForHash(request []byte) bool {
	r := wire.NewReader(request)
	for range 4 {
		r.Uint()
	}
	return r.Bool()
}

// misroute says that its shards are at other authorities' addresses, at ever new workers, with
// checkpoints so far ahead that whoever believed it would prune its whole log.
func misroute(l *adversary) {
	turn := 0
	l.sending = append(l.sending, func(m message) []message {
		routes, err := wire.Parse(m.body, placement.ReadRoutes)
		if m.topic != replica.TopicRoutes || err != nil {
			return []message{m}
		}
		l.told("false-routes")
		turn++ // Routes are sent under a lock.
		worker, victim := 1+turn%placement.MaxWorker, l.net.Node(protocol.Council.Node(turn%protocol.Authorities))
		routes.Places = []placement.Place{{Worker: worker, Peer: victim.PeerAddress, API: victim.APIAddress}}
		for shard := range routes.Posts {
			routes.Posts[shard] = placement.Post{Holder: worker, Successor: placement.Nobody, Floor: 1 << 60}
		}
		return []message{m.with(routes.Append(nil))}
	})
}
