package authority

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/drafts"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
)

// beginAfter is how long after a commit the next tally takes in what is carried or falls due, if no chunk has
// come by then. It leaves the cores to the certificate, and does not leave a quiet cycle's work to its cut-off.
const beginAfter = 500 * time.Millisecond

// A gatherer keeps the tally of the oldest cycle without a commit up to date with the shards.
// Later cycles wait in the shards' records until their turn comes, so they cost no memory.
type gatherer struct {
	collectors []*collector
	current    atomic.Pointer[gathering]
	// history is the council's records. A tally may read them while the council restores a checkpoint.
	history machine.Records
	// begins is told when current changes.
	begins chan struct{}
}

// A gathering is one cycle's tally, while the collectors add to it.
type gathering struct {
	cycle    uint64
	cutoff   lots.Moment
	complete chan struct{}
	// room is each shard's part of maxQueued.
	room int
	// begin has the tally take in what earlier cycles left open, in the background, and begun is closed when it has.
	begin func()
	begun chan struct{}
	// replaced is closed when the council has gone on to another cycle.
	replaced chan struct{}
	// awaited is since when the council has waited for the tally.
	awaited atomic.Pointer[time.Time]
	// mandates is how many the tally has been sent. Only the council's follower uses it.
	mandates uint64
	// marks are the council's latest, and stirred is told when those change or the tally comes to one.
	marks   atomic.Pointer[drafts.Marks]
	stirred chan struct{}
	// unmarked ends when there is a new mark, so that the collectors stop waiting for whole chunks.
	unmarked atomic.Pointer[spell]
	// These are copies of what the tally says, for the clock, which must not wait for it.
	large    atomic.Bool
	drafted  atomic.Int32
	given    atomic.Int64
	unfitted atomic.Int64
	stakes   atomic.Pointer[council.Stakes]
	// wanted is the height up to which the clock needs the stakes, and informed says that the tally has once come so far.
	wanted   atomic.Uint64
	informed atomic.Bool

	mu    sync.Mutex
	tally *council.Tally
	// added is closed and replaced each time that the tally takes a chunk.
	added chan struct{}
}

// A spell is a context with the function that ends it.
type spell struct {
	context.Context
	end context.CancelFunc
}

func newSpell() *spell {
	ctx, end := context.WithCancel(context.Background())
	return &spell{Context: ctx, end: end}
}

// signal tells a channel with room for one, unless it has been told already.
func signal(told chan struct{}) {
	select {
	case told <- struct{}{}:
	default:
	}
}

func newGatherer(f *scheduler) *gatherer {
	g := &gatherer{begins: make(chan struct{}, 1)}
	for shard := range f.node.Net().Shards {
		c := &collector{scheduler: f, shard: shard, wake: make(chan struct{}, 1)}
		g.collectors = append(g.collectors, c)
		f.node.Go(func(ctx context.Context) error { return g.run(ctx, c) })
	}
	return g
}

// run has one collector serve each cycle in turn.
func (g *gatherer) run(ctx context.Context, c *collector) error {
	var finished *gathering
	for ctx.Err() == nil {
		current := g.current.Load()
		if current == nil || current == finished {
			c.pause(ctx, time.Minute)
			continue
		}
		finished = current
		if err := c.collect(ctx, current); err != nil {
			return err
		}
	}
	return nil
}

// follow begins the tally of the cycle that the council settles next, unless that has been begun.
// Only the council's follower calls it.
func (g *gatherer) follow(c *council.Council) *gathering {
	previous := g.current.Load()
	if previous != nil && previous.cycle == c.Settled()+1 && previous.cutoff == c.Cutoff() {
		if log := c.MandateLog(); log.Taken() > previous.mandates {
			previous.mandates = log.Taken()
			go previous.change(func(t *council.Tally) { t.Learn(log) }) // The council must not wait for the collectors.
		}
		marks := c.Marks()
		if previous.marks.Swap(&marks).Len() != marks.Len() {
			previous.unmarked.Swap(newSpell()).end()
		}
		if marks.Abandons() {
			go previous.change(func(*council.Tally) {}) // The drafter is busy, and the collectors may be waiting for it.
		}
		signal(previous.stirred)
		return previous
	}
	next := &gathering{
		cycle: c.Settled() + 1, cutoff: c.Cutoff(), tally: c.NewTally(), mandates: c.MandateLog().Taken(),
		begun: make(chan struct{}), complete: make(chan struct{}), replaced: make(chan struct{}), added: make(chan struct{}),
		stirred: make(chan struct{}, 1), room: max(maxChunk, maxQueued/max(1, len(g.collectors))),
	}
	next.tally.Heed(c.Marks())
	next.marks.Store(new(c.Marks()))
	next.stakes.Store(new(next.tally.Stakes()))
	next.unmarked.Store(newSpell())
	next.begin = sync.OnceFunc(func() { go next.open(g.history) })
	g.current.Store(next)
	time.AfterFunc(beginAfter, next.begin)
	if previous != nil {
		close(previous.replaced)
	}
	g.wake()
	signal(g.begins)
	return next
}

// stakes returns those of the open cycle. The collectors usually wait for whole chunks, so it has them bring what there is.
func (g *gatherer) stakes(open uint64, carry int) council.Stakes {
	current, unknown := g.current.Load(), council.UnknownStakes()
	if current == nil || current.cycle != open {
		return unknown
	}
	if height := current.marks.Load().Height(); current.wanted.Swap(height) != height {
		current.unmarked.Swap(newSpell()).end()
	}
	if current.informed.Load() {
		return *current.stakes.Load()
	}
	unknown.FirstTry = open - min(open-1, uint64(carry))
	return unknown
}

func (g *gatherer) wake() {
	for _, c := range g.collectors {
		signal(c.wake)
	}
}

// await returns the complete tally of the cycle that the council settles next, and has seen cut.
func (g *gatherer) await(ctx context.Context, c *council.Council) (*council.Tally, error) {
	current := g.follow(c)
	current.awaited.Store(new(time.Now()))
	g.wake()
	select {
	case <-current.complete:
		return current.tally, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// awaitedSince returns since when the council has waited for the tally, or zero.
func (g *gathering) awaitedSince() time.Time {
	if since := g.awaited.Load(); since != nil {
		return *since
	}
	return time.Time{}
}

// awaitRoom waits until few enough of a shard's obligations are queued. It reports whether the tally is still wanted.
// The tally takes obligations until some shard's queue is empty, or it lacks a mandate or a block that the council is about to tell it of, or it has a draft to fit.
// So there is always a collector that need not wait for long.
func (g *gathering) awaitRoom(ctx context.Context, shard int) (wanted bool) {
	for {
		g.mu.Lock()
		queued, added := g.tally.Queued(shard), g.added
		g.mu.Unlock()
		if queued < g.room {
			select {
			case <-g.replaced:
				return false
			default:
				return true
			}
		}
		select {
		case <-added:
		case <-g.replaced:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// open reads the disk with no mutex held, and on no collector's goroutine. If the council skips to a later
// checkpoint, these records may be in an archive folder that is away, and the next tally must not wait for them.
func (g *gathering) open(history machine.Records) {
	opening := g.tally.Backlog().Open(history)
	g.change(func(t *council.Tally) { t.Begin(opening) })
	close(g.begun)
}

// onceBegun is change, for what must come after the backlog.
func (g *gathering) onceBegun(ctx context.Context, give func(*council.Tally)) {
	g.begin()
	select {
	case <-g.begun:
		g.change(give)
	case <-g.replaced:
	case <-ctx.Done():
	}
}

// change gives the tally something, unless it is complete and so belongs to the council's job.
func (g *gathering) change(give func(*council.Tally)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.tally.Complete() {
		return
	}
	give(g.tally)
	g.tally.Heed(*g.marks.Load())
	drafted, _ := g.tally.LastDraft()
	g.drafted.Store(int32(drafted))
	g.given.Store(int64(g.tally.Given()))
	g.unfitted.Store(int64(g.tally.Unfitted()))
	g.large.Store(g.tally.WorthDrafting())
	g.stakes.Store(new(g.tally.Stakes()))
	if wanted := g.wanted.Load(); wanted > 0 && g.tally.HasAllUpTo(wanted) {
		g.informed.Store(true)
	}
	if g.tally.AtMark() {
		signal(g.stirred)
	}
	close(g.added)
	g.added = make(chan struct{})
	if g.tally.Complete() {
		close(g.complete)
	}
}
