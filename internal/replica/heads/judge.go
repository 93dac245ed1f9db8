package heads

import (
	"context"
	"fmt"
	"slices"
	"time"

	"korvane.example/korvane/protocol"
)

const (
	// A start waits for links to its keepers until linkPatience has passed, and at least linkGrace after it has heard
	// its own group. Until answerPatience has passed, it waits for those that are linked or have begun
	// to link, and to learn whether it has their heads.
	linkPatience   = time.Second
	linkGrace      = 500 * time.Millisecond
	answerPatience = 5 * time.Second

	// stallPatience is how long a node's log may stand still before a head that is only news.
	stallPatience = 10 * time.Second
	// reportAfter is how long a log may stand still before a head until that is more than catching up.
	reportAfter = 5 * time.Second
)

// A Lack is the reason for which a node is stopped.
type Lack struct {
	// Height is the block up to which its group has signed for the history.
	Height uint64
	// Forked says that the node has another history there. Otherwise it has not come that far.
	Forked bool
}

// Error implements error.
func (l Lack) Error() string {
	if l.Forked {
		return fmt.Sprintf("its history differs from the one that its group signed for at block %d", l.Height)
	}
	return fmt.Sprintf("its history ends before block %d, for which its group has signed", l.Height)
}

// A want is a head that the node has yet to find in its history.
type want struct {
	head
	from protocol.NodeID // the keeper, or this node if it was saved
	// binding says that it is among the first answers, which show where the group was before this start.
	// A later one is news, and a node that is only a little behind its peers must not stop for that.
	binding bool

	stops, forked bool
}

// stamped reports whether it is from a counterfoil with this node's own stamp. It then has no shares, and never lapses.
func (w *want) stamped() bool { return len(w.Shares) == 0 }

// judge is the guard's state for holding the history against the heads.
type judge struct {
	wants  []*want
	epoch  uint32 // in which they were last verified
	height uint64
	grewAt time.Time

	began    time.Time
	awaited  time.Time // when Await was first called
	waiting  []chan struct{}
	reported Lack
}

// Lack returns why the node is stopped, if it is.
func (g *Guard) Lack() (Lack, bool) {
	if l := g.lack.Load(); l != nil {
		return *l, true
	}
	return Lack{}, false
}

// Await returns once the keepers that are in reach have been asked, and a fresh look at the history has found nothing lacking.
func (g *Guard) Await(ctx context.Context) error {
	done := make(chan struct{})
	select {
	case g.waiters <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (g *Guard) admit(done chan struct{}) {
	if g.awaited.IsZero() {
		g.awaited = time.Now()
	}
	g.waiting = append(g.waiting, done)
}

// asked reports whether a start has waited enough for the keepers.
func (g *Guard) asked() bool {
	linking := time.Since(g.began) < linkPatience || time.Since(g.awaited) < linkGrace
	unheard := slices.ContainsFunc(g.keepers, func(k *keeper) bool {
		return !k.replied && !g.quorumOf(k.id.Group(), hasReplied) &&
			(linking || g.Links.Greets(int(k.id)) || k.pause == 0 && g.Links.Alive(int(k.id)))
	})
	undecided := slices.ContainsFunc(g.wants, func(w *want) bool { return w.binding })
	return !unheard && !undecided || time.Since(g.awaited) >= answerPatience
}

// Heard reports whether a quorum of some group of keepers has replied in this run, and their heads have been looked for.
func (g *Guard) Heard() bool { return g.heard.Load() }

// awaits reports whether some of a keeper's heads have yet to be found.
func (g *Guard) awaits(k *keeper) bool {
	return slices.ContainsFunc(g.wants, func(w *want) bool { return w.from == k.id })
}

// review looks for each wanted head, and stops the node or lets it go on.
func (g *Guard) review() {
	if len(g.wants) > 0 {
		g.lookForWants()
	}
	var lack *Lack
	var lacked []head
	for _, w := range g.wants {
		if !w.stops {
			continue
		}
		if lack == nil || w.forked && !lack.Forked || w.forked == lack.Forked && w.Height > lack.Height {
			lack = &Lack{Height: w.Height, Forked: w.forked}
		}
		if !slices.ContainsFunc(lacked, func(h head) bool { return h.Mark == w.Mark }) {
			lacked = append(lacked, w.head)
		}
	}
	if was := g.lack.Swap(lack); (was == nil) != (lack == nil) {
		g.Stop(lack != nil)
		g.Changed()
	}
	g.heard.Store(g.anyQuorum(hasReplied)) // Whoever sees this sees the lack too.
	g.checkStart()
	g.report(lack)
	g.remember(lacked)
	if lack == nil && len(g.waiting) > 0 && g.asked() {
		for _, done := range g.waiting {
			close(done)
		}
		g.waiting = nil
	}
}

func (g *Guard) lookForWants() {
	// A node that knew only an old roster may have believed retired keys.
	if epoch := g.Net().Epoch(); epoch != g.epoch {
		g.epoch = epoch
		g.wants = slices.DeleteFunc(g.wants, func(w *want) bool { return !w.stamped() && !g.genuine(w.head) })
	}
	height, applied := g.History.Progress()
	if height != g.height || g.grewAt.IsZero() {
		g.height = height
		g.grewAt = time.Now()
	}
	findings := map[Mark]Finding{}
	g.wants = slices.DeleteFunc(g.wants, func(w *want) (found bool) {
		if w.forked {
			return false // A running node's history is never rewritten.
		}
		if _, looked := findings[w.Mark]; !looked {
			findings[w.Mark] = g.History.Find(w.Mark)
		}
		switch finding := findings[w.Mark]; finding {
		case Differs:
			w.forked = true
			w.stops = true
		case Short:
			w.stops = w.stops || w.binding || time.Since(g.grewAt) >= stallPatience
		case Held, Forgotten:
			found = !w.stops || applied >= w.Height // It must not answer from the state before.
			if found && finding == Held && !w.stamped() {
				g.adopt(w.head)
			}
		case Pending:
		}
		return found
	})
	if len(g.wants) == 0 {
		g.grewAt = time.Time{}
	}
}

// report says nothing of an ordinary start, which lacks a head until it has fetched some blocks.
func (g *Guard) report(lack *Lack) {
	switch {
	case lack == nil && g.reported != Lack{}:
		g.reported = Lack{}
		g.Log.Info("the history has the group's signed head again")
	case lack != nil && *lack != g.reported && (lack.Forked || g.height < lack.Height && time.Since(g.grewAt) >= reportAfter):
		g.reported = *lack
		g.Log.Warn("this node signs nothing and answers no member", "why", lack.Error(), "height", g.height)
	}
}

// remember has what the node lacks saved, so that a restart out of the keepers' reach does not let it go on.
func (g *Guard) remember(lacked []head) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !slices.EqualFunc(lacked, g.lacked, func(a, b head) bool { return a.Mark == b.Mark }) {
		g.lacked = lacked
		signal(g.unsaved)
	}
}
