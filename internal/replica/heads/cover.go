package heads

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// coverPatience is how long a confirmation waits for keepers that are linked, and do not answer.
const coverPatience = 3 * time.Second

// A confirmation waits until a kept head covers a block.
type confirmation struct {
	height uint64
	since  time.Time
	done   chan struct{}
}

// coverer is the guard's state for those.
type coverer struct {
	confirmations []confirmation // oldest first
	// needed is the highest block that any has waited for, or is going to.
	needed uint64
	// overdue is a block that was waited for in vain. Nothing waits again until it is covered.
	overdue uint64
}

// Cover returns once keepers have saved a head that covers a block of this node's log, so that the group cannot lose it unnoticed.
// The group's work must not depend on another's, so it also returns if no keeper is in reach, or they do not answer.
// In either case it also waits for a [Guard.Counterfoil] that covers the block. It may end with [ErrDisowned] or [ErrUnchecked].
func (g *Guard) Cover(ctx context.Context, height uint64) error {
	if err := g.awaitStartCheck(ctx); err != nil {
		return err
	}
	return g.CoverUnchecked(ctx, height)
}

// CoverUnchecked is Cover for what a council must confirm even before it has heard from a ledger.
func (g *Guard) CoverUnchecked(ctx context.Context, height uint64) error {
	if height <= min(g.covered.Load(), g.Counterfoil().Height) && g.standing() == nil {
		return nil
	}
	c := confirmation{height: height, since: time.Now(), done: make(chan struct{})}
	select {
	case g.confirming <- c:
	case <-ctx.Done():
	}
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	return cmp.Or(ctx.Err(), g.standing())
}

// signedUpTo returns the last block that has both a head and a counterfoil here.
func (g *Guard) signedUpTo() uint64 { return min(g.latest[Block].Height, g.Counterfoil().Height) }

// need gathers the head and the counterfoil of a block, unless that is under way for a later one.
func (g *Guard) need(height uint64) {
	if height <= g.needed {
		return
	}
	g.needed = height
	if height <= g.signedUpTo() {
		return
	}
	if block, ok := g.History.Block(height); ok && g.gather(block) {
		g.sendToPeers(msgMarks, appendHeads(nil, []head{{Mark: block}}), func(peer int) bool { return !g.willOffer(peer, height) })
	}
}

func (g *Guard) needForeseen() {
	g.mu.Lock()
	foreseen := g.foreseen
	g.foreseen = nil
	g.mu.Unlock()
	for _, height := range foreseen {
		if g.Net().CoversConfirmations() {
			g.need(height)
		}
	}
}

// remind asks the peers if a confirmation has waited a whole beat for them. Their offers may have been lost.
func (g *Guard) remind() {
	if slices.ContainsFunc(g.confirmations, func(c confirmation) bool { return c.height > g.signedUpTo() && time.Since(c.since) >= beat }) {
		g.askPeers(Block)
	}
}

// inReach reports whether a confirmation is to wait for a keeper. One that has only paused for a moment is.
func (g *Guard) inReach(k *keeper) bool {
	return g.Links.Alive(int(k.id)) || g.Links.Connected(int(k.id)) && time.Since(k.aliveAt) < coverPatience
}

// release lets go of the confirmations that have nothing more to wait for.
func (g *Guard) release() {
	if g.needed <= g.covered.Load() && len(g.confirmations) == 0 {
		return
	}
	for _, k := range g.keepers {
		if k.saved > g.covered.Load() && g.anyQuorum(func(other *keeper) bool { return other.saved >= k.saved }) {
			g.covered.Store(k.saved)
		}
	}
	reached := g.needed // by all the keepers that are in reach, however few
	for _, k := range g.keepers {
		if g.inReach(k) {
			reached = min(reached, k.saved)
		}
	}
	if g.standing() == nil { // Otherwise the slower keepers may be about to take back their word.
		reached = max(reached, g.covered.Load())
	}
	reached = min(reached, g.Counterfoil().Height)
	if len(g.confirmations) > 0 && time.Since(g.confirmations[0].since) >= coverPatience {
		g.overdue = g.needed
		g.Log.Warn("no other group has saved the signed head, so this node confirms without one until they do", "height", g.overdue)
	}
	waits := reached >= g.overdue
	g.confirmations = slices.DeleteFunc(g.confirmations, func(c confirmation) bool {
		if waits && c.height > reached {
			return false
		}
		close(c.done)
		return true
	})
}
