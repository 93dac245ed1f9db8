package protocol

import (
	"encoding/hex"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A Move is a node's word that it has other addresses than its roster gives. It needs nobody's approval, since whatever
// answers there must still show the node's key. Nothing that is replicated depends on it.
type Move struct {
	Node NodeID
	// Serial is higher in a later move.
	Serial                  uint64
	PeerAddress, APIAddress string
	// Signature is by the node's attest key, of [Network.MoveDigest].
	Signature edsig.Signature
}

func (m Move) appendTerms(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendUint(append(b, byte(m.Node)), m.Serial), m.PeerAddress), m.APIAddress)
}

// MoveDigest returns what a node signs to move.
func (n *Network) MoveDigest(m Move) Hash { return n.digest(labelMove, m.appendTerms(nil)) }

// Append appends the move's encoding.
func (m Move) Append(b []byte) []byte { return append(m.appendTerms(b), m.Signature[:]...) }

func readMove(r *wire.Reader) Move {
	return Move{
		Node:        NodeID(r.UpTo(Nodes - 1)),
		Serial:      r.Uint(),
		PeerAddress: r.Text(),
		APIAddress:  r.Text(),
		Signature:   r.Signature(),
	}
}

// MarshalText implements encoding.TextMarshaler.
func (m Move) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, m.Append(nil)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Move) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err == nil {
		*m, err = wire.Parse(data, readMove)
	}
	return err
}

// A knownMove is verified. It counts for its signer alone.
type knownMove struct {
	Move
	signer Key
}

// MoveOf returns the latest known move of a seat's present holder, or the zero value.
func (n *Network) MoveOf(id NodeID) Move { return n.MoveIn(n.Roster(), id) }

// MoveIn returns the latest known move of the node that has a seat in a roster, or the zero value.
func (n *Network) MoveIn(r *Roster, id NodeID) Move {
	if moves := n.rosters.moves[id].Load(); moves != nil {
		for _, known := range *moves {
			if known.signer == r.nodes[id].AttestKey {
				return known.Move
			}
		}
	}
	return Move{}
}

// Located is [Network.LocatedIn] the latest roster.
func (n *Network) Located(id NodeID) NodeInfo { return n.LocatedIn(n.Roster(), id) }

// LocatedIn is [Roster.Node], with the addresses to which that has moved. Whoever dials a node finds it here.
func (n *Network) LocatedIn(r *Roster, id NodeID) NodeInfo {
	node := r.Node(id)
	if m := n.MoveIn(r, id); m.Serial > 0 {
		node.PeerAddress = m.PeerAddress
		node.APIAddress = m.APIAddress
	}
	return node
}

// lastHolders returns a roster of a seat's present holder, and then one of its predecessor, whose votes a log may still need.
func (n *Network) lastHolders(id NodeID) []*Roster {
	latest := n.Roster()
	if latest.Since(id) == 0 {
		return []*Roster{latest}
	}
	before := latest.before
	for before.Epoch >= latest.Since(id) {
		before = before.before
	}
	return []*Roster{latest, before}
}

// KnownMoves returns the latest of each present holder that has moved.
func (n *Network) KnownMoves() (moves []Move) {
	for id := range NodeID(Nodes) {
		if m := n.MoveOf(id); m.Serial > 0 {
			moves = append(moves, m)
		}
	}
	return moves
}

// LearnMove reports whether a move is genuine and new. Every configuration version of the network then knows it.
func (n *Network) LearnMove(m Move) bool {
	n.rosters.mu.Lock()
	defer n.rosters.mu.Unlock()
	if (NodeInfo{PeerAddress: m.PeerAddress, APIAddress: m.APIAddress}).checkAddresses() != nil || !plainText(m.PeerAddress+m.APIAddress) {
		return false
	}
	holders := n.lastHolders(m.Node)
	var moves []knownMove
	for _, r := range holders {
		moves = append(moves, knownMove{Move: n.MoveIn(r, m.Node), signer: r.nodes[m.Node].AttestKey})
	}
	if slices.ContainsFunc(moves, func(known knownMove) bool { return known.Move == m }) {
		return false
	}
	for i, r := range holders {
		if m.Serial > moves[i].Serial && n.signedBy(r.attestKeys[m.Node], n.MoveDigest(m), m.Signature) {
			moves[i].Move = m
			n.rosters.moves[m.Node].Store(&moves)
			return true
		}
	}
	return false
}

// EncodeMoves returns the known moves end to end, which is nothing if there are none.
// Predecessors' come last, since earlier releases read no more moves than there are seats.
func (n *Network) EncodeMoves() []byte {
	var lists [2][]byte
	for id := range NodeID(Nodes) {
		for i, r := range n.lastHolders(id) {
			if m := n.MoveIn(r, id); m.Serial > 0 {
				lists[i] = m.Append(lists[i])
			}
		}
	}
	return slices.Concat(lists[:]...)
}

// LearnMoves takes what anybody says that EncodeMoves gave, and reports whether any of it was news.
func (n *Network) LearnMoves(list []byte) (news bool) {
	r := wire.NewReader(list)
	for i := 0; i < 2*Nodes && r.Len() > 0; i++ {
		if m := readMove(r); !r.Failed() && n.LearnMove(m) {
			news = true
		}
	}
	return news
}

// APIAddresses returns where a group's nodes serve members.
func (n *Network) APIAddresses(g Group) (addresses []string) {
	for i := range g.Size() {
		addresses = append(addresses, n.Located(g.Node(i)).APIAddress)
	}
	return addresses
}

// IsAtAny reports whether a node of a group has one of these addresses. Nothing else tells the group from a copy of it, such as a drill's.
func (n *Network) IsAtAny(g Group, addresses []string) bool {
	return slices.ContainsFunc(n.APIAddresses(g), func(a string) bool { return slices.Contains(addresses, a) })
}
