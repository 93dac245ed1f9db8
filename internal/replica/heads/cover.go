package heads

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// hurryEvery is the least time between two heads that confirmations call for.
	hurryEvery = 40 * time.Millisecond
	// coverPatience is how long a confirmation waits for keepers that are linked, and do not answer.
	coverPatience = 3 * time.Second
	// glance is how soon the guard looks again when a confirmation waits for a moment to pass, or for a block.
	glance = 3 * time.Millisecond
)

// A confirmation waits until a kept head covers a block.
type confirmation struct {
	height uint64
	since  time.Time
	done   chan struct{}
}

// coverer is the guard's state for those.
type coverer struct {
	confirmations []confirmation // oldest first
	// needed is the highest block that any has waited for, and hurried the last for which a head has been asked for.
	needed, hurried uint64
	hurriedAt       time.Time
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

// hurry asks for a head at once if a confirmation needs one. It reports whether it is too soon after the last.
func (g *Guard) hurry() (tooSoon bool) {
	if g.needed <= max(g.hurried, min(g.latest[Block].Height, g.Counterfoil().Height)) {
		return false
	}
	if time.Since(g.hurriedAt) < hurryEvery {
		return true
	}
	g.hurried = g.needed // If this fails, the next renewal sees to it.
	g.hurriedAt = time.Now()
	if marks := g.askPeers(Block); len(marks) > 0 {
		g.hurried = marks[0].Height
	}
	return false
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
