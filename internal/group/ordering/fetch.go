package ordering

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

const (
	maxFetchBlocks = 256
	maxFetchBytes  = 1 << 20

	// A node this few blocks behind passes them through its running consensus.
	nearBlocks = 8
	// A voting node gives the fast path this long before it asks for a block.
	fetchAfter   = 20 * time.Millisecond
	fetchTimeout = 400 * time.Millisecond
	// A peer that left a request unanswered is asked last for this long.
	distrustFor = 3 * time.Second
	// A peer's word on what it keeps is good for this long.
	statusLife = time.Second
)

// fetcher is the driver's state for getting decided blocks from peers.
type fetcher struct {
	asked    int
	askedFor uint64 // Zero unless a request is open.
	askedAt  time.Time

	behindAt    uint64 // The height that we have lacked since behindSince.
	behindSince time.Time
	passedUpTo  uint64 // The last block passed to the consensus, at passedAt.
	passedAt    time.Time
	startedOver bool

	doubted   uint64 // Unless zero, the height from which peers must bear each other out.
	doubtedAt time.Time
}

// serve answers a request. An empty answer saves the peer its timeout.
func (l *Log) serve(to int, from uint64) {
	msg := []byte{kindBlocks}
	for i := range uint64(maxFetchBlocks) {
		b, err := l.store.load(from + i)
		if errors.Is(err, errDamaged) {
			l.reportDamage(from + i)
		}
		if err != nil || i > 0 && len(msg)+len(b.record) > maxFetchBytes {
			break
		}
		msg = join(msg, b.record)
	}
	l.cfg.Net.Send(to, true, msg)
}

// farBehind reports whether some honest peer is well ahead.
func (d *driver) farBehind() bool {
	ahead, height := 0, d.Height()
	for i := range d.members() {
		if d.reachable(i) && d.known[i].height > height+nearBlocks {
			ahead++
		}
	}
	return ahead > d.chain.faults
}

func (d *driver) reachable(i int) bool {
	return time.Since(d.known[i].heardAt) < statusLife && d.cfg.Net.Alive(i)
}

func (d *driver) fetch() {
	if d.askedFor != 0 {
		if time.Since(d.askedAt) < fetchTimeout && d.cfg.Net.Alive(d.asked) {
			return
		}
		d.known[d.asked].failedAt, d.askedFor = time.Now(), 0
	}
	next := d.Height() + 1
	source, from := d.source(max(next, d.doubted))
	if source < 0 {
		if d.doubted != 0 && time.Since(d.doubtedAt) > fetchTimeout {
			d.forgetDoubts()
		}
		return
	}
	if d.behindAt != next {
		d.behindAt, d.behindSince = next, time.Now()
	}
	if d.engine != nil && time.Since(d.behindSince) < fetchAfter && !d.farBehind() {
		return
	}
	if d.engine != nil && next <= d.passedUpTo && time.Since(d.passedAt) < fetchTimeout {
		return // The consensus is still working through the last answer.
	}
	d.asked, d.askedFor, d.askedAt = source, from, time.Now()
	d.cfg.Net.Send(source, true, frame(kindRequest, binary.BigEndian.AppendUint64(nil, from)))
}

// source picks a peer to ask, or -1, and the height to ask from. Peers take turns,
// so that a slow one cannot set the pace.
func (d *driver) source(next uint64) (source int, from uint64) {
	distrusted, lowest, pruned := -1, -1, 0
	for turn := range d.known {
		i := (d.asked + 1 + turn) % len(d.known)
		p := &d.known[i]
		if p.height < next || !d.reachable(i) || p.claimed != nil && d.doubted == next {
			continue
		}
		switch sinceFailure := time.Since(p.failedAt); {
		case sinceFailure < distrustFor:
			if p.status.Base <= next && sinceFailure > 4*tickEvery && (distrusted < 0 || p.failedAt.Before(d.known[distrusted].failedAt)) {
				distrusted = i
			}
		case p.status.Base <= next:
			return i, next
		case i < d.chain.size:
			if pruned++; lowest < 0 || p.status.Base < d.known[lowest].status.Base {
				lowest = i
			}
		}
	}
	// One of so many is honest, so liars cannot make us skip more than it has pruned.
	// Blocks that nobody is left to bear out are no use, so then any may.
	if pruned > d.chain.faults || pruned > 0 && distrusted < 0 && d.doubted == next {
		return lowest, d.known[lowest].status.Base
	}
	return distrusted, next
}

func (d *driver) onFetched(from int, blocks fetched) {
	answered := d.askedFor != 0 && from == d.asked
	expected := answered && len(blocks) > 0 && blocks[0].Height == d.askedFor
	if answered {
		d.askedFor = 0
		if !expected {
			d.known[from].failedAt = time.Now()
		}
	}
	blocks = d.corroborate(from, blocks, expected)
	next := d.Height() + 1
	if len(blocks) == 0 || blocks[len(blocks)-1].Height < next {
		return
	}
	last := blocks[len(blocks)-1].Height
	if blocks[0].Height > next {
		if !expected {
			return
		}
		d.cfg.Log.Warn("peers have pruned the next block, so skipping ahead", "from", next, "to", blocks[0].Height)
		d.stopEngine()
		if err := d.store.truncate(0); err != nil {
			d.fail(fmt.Errorf("clearing the block store: %w", err))
			return
		}
	} else if d.engine != nil && next <= d.passedUpTo && time.Since(d.passedAt) < fetchTimeout {
		return
	} else if d.engine != nil && next > d.passedUpTo && last < next+nearBlocks {
		// If the consensus does not take them, the next answer is stored directly.
		d.passedUpTo, d.passedAt = last, time.Now()
		for _, b := range blocks[next-blocks[0].Height:] {
			d.engine.addDecided(b)
		}
		return
	}
	d.stopEngine()
	d.storeFetched(blocks)
}

func (d *driver) storeFetched(blocks fetched) {
	var fresh []stored
	height := d.Height()
	for _, b := range blocks {
		if b.Height <= height {
			continue
		}
		if err := d.noteTerm(b); err != nil {
			d.fail(fmt.Errorf("storing a term: %w", err))
			return
		}
		fresh = append(fresh, b.stored)
	}
	if len(fresh) == 0 {
		return
	}
	if err := d.store.append(fresh...); err != nil {
		d.fail(fmt.Errorf("storing fetched blocks: %w", err))
		return
	}
	// Admit may be slow, so a long history is checked only while entries are waiting.
	for i, b := range fresh {
		if len(fresh)-i <= nearBlocks || !d.pool.empty() {
			d.purge(b.Entries)
		}
	}
}

// startOver empties the store if an honest peer can fill it again from further back.
func (d *driver) startOver() {
	base, height := d.store.span()
	fuller := 0
	for i, p := range d.members() {
		if d.reachable(i) && p.status.Base < base && p.status.Height >= height {
			fuller++
		}
	}
	if fuller <= d.chain.faults || d.startedOver || d.mayVote.Load() {
		return
	}
	d.cfg.Log.Warn("the first blocks are missing, so all will be fetched again", "below", base)
	d.startedOver, d.askedFor = true, 0
	if err := d.store.truncate(0); err != nil {
		d.fail(fmt.Errorf("clearing the block store: %w", err))
	}
}

// dropDamaged forgets a block that failed its checksum, and all after it, so that
// they are fetched again.
func (d *driver) dropDamaged(height uint64) {
	if _, err := d.store.block(height); !errors.Is(err, errDamaged) {
		return
	}
	d.cfg.Log.Warn("a stored block is damaged, and will be fetched again", "height", height)
	d.stopEngine()
	d.passedUpTo = 0
	if err := d.store.truncate(height); err != nil {
		d.fail(fmt.Errorf("dropping damaged blocks: %w", err))
	}
}
