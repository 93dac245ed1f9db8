package heads

import (
	"slices"
	"sync/atomic"

	"korvane.example/korvane/protocol"
)

// Each node signs every block as soon as its log has it, and offers the share and the stamp to its peers. They arrive with the
// shares of the block's answers. A node verifies only the offers for a block that it has to confirm.

const (
	// maxOffers is how many of one node's offers are kept. A node that is further behind than that offers only its last block.
	maxOffers = 64
	// offerLag is by how many blocks a peer's offers may be behind, and still be waited for without asking.
	offerLag = 8
)

// An offer is what one node has signed for a block.
type offer struct {
	height uint64
	parcel
}

// offerer is the guard's state for offers.
type offerer struct {
	offered uint64 // the last block that this node has looked at
	// gathered is the highest block for which an offer wakes the guard.
	gathered atomic.Uint64
	// offers has each node's latest, oldest first. The guard's mutex guards it.
	offers [protocol.Authorities][]offer
}

// Grew tells the guard that the log has a new block. If this node is going to confirm something in it, the guard sets
// about covering it while the state machines work. It never waits.
func (g *Guard) Grew(height uint64, toConfirm bool) {
	if toConfirm {
		g.mu.Lock()
		g.foreseen = append(g.foreseen[max(0, len(g.foreseen)+1-maxOffers):], height)
		g.mu.Unlock()
	}
	signal(g.wake)
}

// offerNewBlocks signs the blocks that have come since it last looked.
func (g *Guard) offerNewBlocks() {
	height, _ := g.History.Progress()
	if height <= g.offered {
		return
	}
	next := g.offered + 1
	if g.offered == 0 || height-g.offered > maxOffers {
		next = height
	}
	g.offered = height
	for ; next <= height && g.Net().CoversConfirmations(); next++ {
		block, ok := g.History.Block(next)
		if !ok {
			continue
		}
		own := g.sign(block, g.Self.Index())
		if g.takeOffer(g.Self.Index(), own) {
			g.sendToPeers(msgOffer, own.encode(), everyPeer)
		}
	}
}

// takeOffer keeps an offer unverified, and reports whether it is one.
func (g *Guard) takeOffer(from int, p parcel) bool {
	if len(p.foils) != 1 {
		return false
	}
	o := offer{height: p.foils[0].Height, parcel: p}
	g.mu.Lock()
	defer g.mu.Unlock()
	kept := g.offers[from]
	g.offers[from] = append(kept[max(0, len(kept)+1-maxOffers):], o)
	if o.height <= g.gathered.Load() && from != g.Self.Index() {
		g.mail[g.group.Node(from)].add(p)
		signal(g.wake)
	}
	return true
}

// offerOf returns what a node has offered for a block, if anything.
func (g *Guard) offerOf(from int, height uint64) parcel {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, o := range slices.Backward(g.offers[from]) {
		if o.height == height {
			return o.parcel
		}
	}
	return parcel{}
}

// countOffers counts those that came for a block before its round began, and has later ones put in the mail.
func (g *Guard) countOffers(height uint64) {
	g.gathered.Store(max(g.gathered.Load(), height))
	for peer := range g.group.Size() {
		if peer != g.Self.Index() {
			g.countParcel(peer, g.offerOf(peer, height))
		}
	}
}

// willOffer reports whether a peer has been offering blocks, so that it need not be asked for one. The last release offers none.
func (g *Guard) willOffer(peer int, height uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	kept := g.offers[peer]
	return len(kept) > 0 && kept[len(kept)-1].height+offerLag >= height && kept[0].height <= height
}
