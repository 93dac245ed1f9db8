package group

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/group/mesh"
	"korvane.example/korvane/internal/idle"
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

// TopicPiece is a call: a slot and a hash, for that piece of one of its long items.
const TopicPiece mesh.Topic = 50

const (
	// callsPerPeer keeps a link busy, and bounds what a liar can have us hold.
	callsPerPeer = 2
	// piecePatience is how long a peer has a piece to itself, once all have been asked for.
	piecePatience = 200 * time.Millisecond
	// maxMisses is how often in a row a peer may fail before it is left alone.
	maxMisses = 3
)

// A haul hands out the pieces of one download.
type haul struct {
	mu      sync.Mutex
	asked   []time.Time // zero until somebody is asked, and again if that fails
	have    []bool
	missing int
}

// next picks a piece that nobody is fetching, or else one that somebody is slow with.
func (h *haul) next() (int, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	oldest := -1
	for i, asked := range h.asked {
		if !h.have[i] && (oldest < 0 || asked.Before(h.asked[oldest])) {
			oldest = i
		}
	}
	if oldest < 0 || time.Since(h.asked[oldest]) < piecePatience {
		return 0, false
	}
	h.asked[oldest] = time.Now()
	return oldest, true
}

// finish notes how a call ended, and reports whether the haul is complete.
func (h *haul) finish(i int, got bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !got {
		h.asked[i] = time.Time{}
	} else if !h.have[i] {
		h.have[i] = true
		h.missing--
	}
	return h.missing == 0
}

// pull gets so many pieces from all these peers at once, and reports whether it got them all.
// Each peer is asked for more as fast as it delivers, so a slow or lying one costs little.
// Get fetches a piece, checks it and keeps it. It may be running twice for the same piece.
func pull(ctx context.Context, peers []protocol.NodeID, pieces int, get func(ctx context.Context, peer protocol.NodeID, i int) bool) bool {
	ctx, done := context.WithCancel(ctx)
	defer done()
	h := haul{asked: make([]time.Time, pieces), have: make([]bool, pieces), missing: pieces}
	peers = slices.Repeat(peers, callsPerPeer)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	var callers sync.WaitGroup
	for _, peer := range peers {
		callers.Go(func() {
			for misses := 0; pieces > 0 && misses < maxMisses && ctx.Err() == nil; {
				i, ok := h.next()
				if !ok {
					idle.For(ctx, piecePatience/20)
					continue
				}
				call, cancel := context.WithTimeout(ctx, callTimeout/maxMisses)
				got := get(call, peer, i)
				if cancel(); h.finish(i, got) {
					done()
				} else if got {
					misses = 0
				} else {
					misses++
					idle.For(ctx, RetryInterval/2)
				}
			}
		})
	}
	callers.Wait()
	return h.missing == 0
}

// storePieces fetches the pieces of a statement's long items from the group that made it, straight
// to this disk, and reports whether it has them all. Those that it already has are not asked for.
func (n *Node) storePieces(ctx context.Context, s protocol.Statement, outlines machine.Outlines) (bool, error) {
	type piece struct {
		of protocol.Outline
		i  int
	}
	var wanted []piece
	for _, o := range outlines {
		for i := range o.Pieces() {
			if !n.Blobs.Has(o.PieceHash(i)) {
				wanted = append(wanted, piece{o, i})
			}
		}
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	all := pull(ctx, n.Peers(s.Speaker()), len(wanted), func(ctx context.Context, peer protocol.NodeID, i int) bool {
		p := wanted[i]
		hash := p.of.PieceHash(p.i)
		data, _ := n.Links.Call(ctx, int(peer), TopicPiece, append(s.Slot.Append(nil), hash[:]...))
		if !p.of.IsPiece(p.i, data) {
			return false
		}
		_, err := n.Blobs.Put(data)
		if err != nil {
			fail(err)
		}
		return err == nil
	})
	return all, context.Cause(ctx)
}

// longestInstruction is more than any true instruction can take: a leg, cover and an inquiry of the
// longest encoding for every account that could exist, and more small items than a block can cause.
func (n *Node) longestInstruction() int {
	const accountBytes, smallItems = 50, 64 << 20
	return accountBytes*len(n.Net().Members)*(len(n.Net().Securities)+1) + smallItems
}

var errNoSuchPiece = errors.New("there is no such piece")

func (n *Node) servePiece(from int, request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	slot, hash := protocol.ReadSlot(r), r.Hash()
	if r.Done() != nil || !n.mayRead(protocol.NodeID(from), slot) {
		return nil, errNotYours
	}
	if records := n.records[streamOf(slot)]; records != nil {
		if piece, ok := machine.Piece(records, slot, hash); ok {
			return piece, nil
		}
	}
	return nil, errNoSuchPiece
}
