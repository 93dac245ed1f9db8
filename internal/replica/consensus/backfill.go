package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// backfillFor is how long one call of [Log.Backfill] holds.
const backfillFor = 5 * time.Second

// wishes are the blocks below the base that readers have lately asked for.
type wishes struct {
	mu    sync.Mutex
	until map[uint64]time.Time
}

// Backfill says that a reader cannot get past a [PrunedError] at this height. This disk may have lost its
// first blocks, which looks just like pruning. If a peer's log reaches back that far, the blocks in between
// are put in front of those here. Nothing is discarded, and voting goes on. Call it again until Read succeeds.
func (l *Log) Backfill(height uint64) {
	l.wishes.mu.Lock()
	defer l.wishes.mu.Unlock()
	l.wishes.until[height] = time.Now().Add(backfillFor)
	signal(l.nudge)
}

// nearest returns the highest of the wishes that are still open, or zero.
func (w *wishes) nearest(base uint64) (nearest uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for height, until := range w.until {
		if height >= base || time.Now().After(until) {
			delete(w.until, height)
		} else {
			nearest = max(nearest, height)
		}
	}
	return nearest
}

// backfiller is the driver's state for getting the blocks before its base. It works backwards, so each
// answer is proved by the hashes in a block that is here already, whoever gives it and whichever keys signed it.
type backfiller struct {
	asked int      // The peer that was asked last.
	open  []*fetch // One for each peer at most.
}

func (d *driver) backfill() {
	base, _ := d.store.span()
	wanted := d.wishes.nearest(base)
	if d.store.hasGap() {
		wanted = base - 1
	}
	if wanted == 0 {
		d.cancelBackfill()
		d.keptFrom.Store(0)
		return
	}
	d.noteKept()
	if !d.meter.AllSlow(fetchTimeout, d.downloads(d.earlier.open)...) {
		return
	}
	source := -1
	for turn := range d.members() {
		i := (d.earlier.asked + 1 + turn) % d.chain.size
		p := &d.known[i]
		has := d.reachable(i) && p.status.Base <= wanted && p.status.Height+1 >= base
		free := time.Since(p.withheldAt) >= distrustFor && !asking(d.earlier.open, i)
		if has && free && (source < 0 || d.meter.Demotion(i) == 0 && d.meter.Demotion(source) > 0) {
			source = i
		}
	}
	if source >= 0 {
		d.earlier.asked = source
		d.earlier.open = append(d.earlier.open, d.call(source, kindEarlier, base))
	}
}

// noteKept tells readers for which missing blocks it is worth waiting.
func (d *driver) noteKept() {
	if !d.guarded {
		return // The peers have not had their say.
	}
	bases := slices.Repeat([]uint64{maxHeight}, d.chain.size)
	for i, p := range d.members() {
		if !p.heardAt.IsZero() && d.cfg.Net.Alive(i) {
			bases[i] = p.status.Base
		}
	}
	slices.Sort(bases)
	d.keptFrom.Store(bases[d.chain.faults])
}

func (d *driver) cancelBackfill() {
	for _, f := range d.earlier.open {
		f.cancel()
	}
	d.earlier.open = nil
}

func (d *driver) onEarlier(a answer) {
	i := slices.Index(d.earlier.open, a.fetch)
	if i < 0 {
		return // It was cancelled.
	}
	d.earlier.open = slices.Delete(d.earlier.open, i, i+1)
	if !d.leadTo(a.blocks, a.from) {
		d.known[a.Peer].withheldAt = time.Now()
		a.Failed()
		return
	}
	a.Won(d.downloads(d.earlier.open)...)
	d.cancelBackfill()
	if err := d.store.prepend(a.blocks); err != nil {
		d.fail(fmt.Errorf("storing earlier blocks: %w", err))
	}
}

// leadTo reports whether these are the blocks just before one that is here.
func (d *driver) leadTo(blocks fetched, height uint64) bool {
	b, err := d.store.load(height)
	if errors.Is(err, errDamaged) {
		d.reportDamage(height)
	}
	if err != nil {
		return false
	}
	after, err := d.chain.decodeDecided(b.record)
	if err != nil {
		return false // Its period was lost, and peers will send it again.
	}
	for _, b := range slices.Backward(blocks) {
		if !b.commit.BlockID.Equals(after.block.LastBlockID) {
			return false
		}
		after = b
	}
	return len(blocks) > 0
}
