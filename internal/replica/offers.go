package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	// maxOffersBytes is more than the offers of keptCheckpoints can take.
	maxOffersBytes = 1 << 10
	// offersTimeout is how long one try waits for the peers' offers. An answer that comes later counts in the next.
	offersTimeout = time.Second
)

// A poll holds what each peer last said that it offers. Its calls outlive the try that made them, so
// a distant peer is heard in the end, and a silent one adds no more than offersTimeout to a try.
type poll struct {
	mu     sync.Mutex
	byPeer [protocol.Nodes]struct {
		asking  bool
		offers  []offer
		heardAt time.Time
		roster  *protocol.Roster // as of the call that brought the offers
	}
}

// ask calls a peer, unless a call to it is open already.
func (p *poll) ask(roster *protocol.Roster, peer protocol.NodeID, call func() []offer) {
	of := &p.byPeer[peer]
	p.mu.Lock()
	open := of.asking
	of.asking = true
	p.mu.Unlock()
	if open {
		return
	}
	offers := call()
	p.mu.Lock()
	defer p.mu.Unlock()
	of.asking = false
	of.offers = offers
	of.heardAt = time.Now()
	of.roster = roster
}

// latest returns the latest checkpoint that more than so many peers have lately offered. Only those count who have their seats in a roster.
func (p *poll) latest(roster *protocol.Roster, faults int) (best offer, holders []protocol.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	byOffer := map[offer][]protocol.NodeID{}
	for i, of := range p.byPeer {
		peer := protocol.NodeID(i)
		if time.Since(of.heardAt) >= CallTimeout || !roster.Keeps(of.roster, peer) {
			continue
		}
		for _, o := range of.offers {
			if !slices.Contains(byOffer[o], peer) {
				byOffer[o] = append(byOffer[o], peer)
			}
		}
	}
	for o, have := range byOffer {
		if len(have) > faults && o.height > best.height {
			best = o
			holders = have
		}
	}
	return best, holders
}

// agreed returns the latest checkpoint that more peers offer than could be Byzantine.
func (c *checkpoints) agreed(ctx context.Context) (best offer, holders []protocol.NodeID) {
	n := c.self
	peers := n.Peers(n.Group)
	asked := make(chan struct{}, len(peers))
	for _, peer := range peers {
		go func() {
			c.poll.ask(n.Net().Roster(), peer, func() []offer { return c.offersOf(ctx, peer) })
			asked <- struct{}{}
		}()
	}
	waiting, cancel := context.WithTimeout(ctx, offersTimeout)
	defer cancel()
	for range peers {
		select {
		case <-asked:
		case <-waiting.Done():
		}
	}
	return c.poll.latest(n.Net().Roster(), n.Group.Faults())
}

// stillAgreed reports whether more of a checkpoint's holders than could be Byzantine have kept the seats that they had in a roster.
func (c *checkpoints) stillAgreed(then *protocol.Roster, holders []protocol.NodeID) bool {
	now, seated := c.self.Net().Roster(), 0
	for _, peer := range holders {
		if now.Keeps(then, peer) {
			seated++
		}
	}
	return seated > c.self.Group.Faults()
}

// whileAgreed returns a context that ends soon after stillAgreed has turned false. A forged checkpoint may name blobs that never come.
func (c *checkpoints) whileAgreed(ctx context.Context, then *protocol.Roster, holders []protocol.NodeID) (_ context.Context, done func()) {
	agreed, giveUp := context.WithCancel(ctx)
	go func() {
		defer giveUp()
		for idle.For(agreed, RetryInterval) == nil && c.stillAgreed(then, holders) {
		}
	}()
	return agreed, giveUp
}

func (c *checkpoints) offersOf(ctx context.Context, peer protocol.NodeID) []offer {
	ctx, cancel := context.WithTimeout(transport.WithMaxReply(ctx, maxOffersBytes), CallTimeout)
	defer cancel()
	reply, _ := c.self.Links.Call(ctx, int(peer), TopicOffers, []byte(c.name))
	offers, _ := wire.Parse(reply, func(r *wire.Reader) []offer { return wire.List(r, 36, readOffer) })
	return offers
}
