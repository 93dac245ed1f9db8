package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/replica/pace"
	"korvane.example/korvane/internal/replica/transport"
)

const (
	maxFetchBlocks = 256
	maxFetchBytes  = 1 << 20

	// A node this few blocks behind passes them through its running consensus.
	nearBlocks = 8
	// A voting node gives the fast path this long before it asks for a block.
	fetchAfter = 20 * time.Millisecond
	// A peer may be silent for this long before another is asked as well. Its answer still counts when it comes.
	fetchTimeout = 400 * time.Millisecond
	// A peer that left a request unanswered is asked last for this long.
	distrustFor = 3 * time.Second
	// Blocks that are in doubt wait this long, at most, for the answers that are on their way.
	maxDoubt = 30 * time.Second
	// A peer's word on what it keeps is good for this long.
	statusLife = 2500 * time.Millisecond
)

// fetcher is the driver's state for getting decided blocks from peers.
type fetcher struct {
	asked   int      // The peer that was asked last.
	open    []*fetch // One for each peer at most.
	meter   pace.Meter
	answers chan answer
	calls   sync.WaitGroup

	behindAt    uint64 // The height that we have lacked since behindSince.
	behindSince time.Time
	passedUpTo  uint64 // The last block passed to the consensus, at passedAt.
	passedAt    time.Time

	doubted   uint64 // Unless zero, the height from which peers must bear each other out.
	doubtedAt time.Time
}

// A fetch is an open call for decided blocks.
type fetch struct {
	*pace.Download
	kind   byte // Of its request.
	from   uint64
	cancel context.CancelFunc
	// hearsay says that no honest peer was known to have the block, which may not even have existed. Such a call holds up no other.
	hearsay bool
}

// An answer is how a fetch ended. It has no blocks if the call failed, or if they were bad.
type answer struct {
	*fetch
	blocks fetched
}

// Serve answers a peer's call. One for decided blocks gets none if the nearest is not here.
func (l *Log) Serve(request []byte) ([]byte, error) {
	kind, height, err := decodeRequest(request)
	if err != nil {
		return nil, err
	}
	if l.ctx.Err() != nil {
		return nil, ErrClosed
	}
	switch {
	case kind == kindPrint:
		return frame(kind, binary.BigEndian.AppendUint64(nil, uint64(l.store.fingerprint(height)))), nil
	case kind == kindRecall && height < uint64(l.chain.size):
		return l.serveRecall(int(height)), nil
	case kind == kindRecall:
		return nil, errMalformed
	}
	var records [][]byte
	size := 0
	for i := range uint64(maxFetchBlocks) {
		at := height + i
		if kind == kindEarlier {
			at = max(height, i+1) - i - 1
		}
		b, err := l.store.load(at)
		if errors.Is(err, errDamaged) {
			l.reportDamage(at)
		}
		size += len(b.record)
		if err != nil || i > 0 && size > maxFetchBytes {
			break
		}
		records = append(records, b.record)
	}
	if kind == kindEarlier {
		slices.Reverse(records)
	}
	return frame(kindBlocks, records...), nil
}

// farBehind reports whether some honest peer is well ahead.
func (d *driver) farBehind() bool { return d.claimants(d.top()+nearBlocks+1) > d.chain.faults }

// claimants counts the members that seem to have come to a height.
func (d *driver) claimants(height uint64) (count int) {
	for i, p := range d.members() {
		if p.height >= height && d.reachable(i) {
			count++
		}
	}
	return count
}

func (d *driver) reachable(i int) bool { return d.heard(i) && !d.known[i].astray() }

func (d *driver) heard(i int) bool { return time.Since(d.known[i].heardAt) < statusLife && d.alive(i) }

// alive does not go by the heartbeats on a thin line, where they are late whenever it is busy.
func (d *driver) alive(peer int) bool {
	return d.cfg.Net.Alive(peer) || d.meter.Patience() > statusLife
}

// prunedUpTo returns the highest base that more members report than could be Byzantine. An honest one has
// pruned that far, so nothing older is asked for: whoever still has such blocks could give them as slowly as it liked.
func (d *driver) prunedUpTo() uint64 {
	bases := make([]uint64, 0, 8)
	for i, p := range d.members() {
		if d.reachable(i) {
			bases = append(bases, p.status.Base)
		}
	}
	if len(bases) <= d.chain.faults {
		return 0
	}
	slices.Sort(bases)
	return bases[len(bases)-1-d.chain.faults]
}

// downloads returns those of the fetches whose peers are alive.
func (d *driver) downloads(open []*fetch) (downloads []*pace.Download) {
	for _, f := range open {
		if d.alive(f.Peer) {
			downloads = append(downloads, f.Download)
		}
	}
	return downloads
}

// cancelFetches stops the open calls that asked for blocks from below a height.
func (d *driver) cancelFetches(below uint64) {
	d.open = slices.DeleteFunc(d.open, func(f *fetch) bool {
		if f.from < below {
			f.cancel()
		}
		return f.from < below
	})
}

func (d *driver) fetch() {
	next := d.top() + 1
	if len(d.open) > 0 && !d.farBehind() {
		d.cancelFetches(next) // The consensus has decided those meanwhile.
	}
	awaited := slices.DeleteFunc(slices.Clone(d.open), func(f *fetch) bool { return f.hearsay })
	if !d.meter.AllSlow(fetchTimeout, d.downloads(awaited)...) {
		return
	}
	wanted := max(next, d.doubted, d.prunedUpTo())
	if d.forkedAt != 0 && wanted > next && !d.maySkip() {
		wanted = next
	}
	source, from := d.source(wanted)
	if source < 0 || from > next && !d.maySkip() {
		if doubt := time.Since(d.doubtedAt); d.doubted != 0 && (doubt > fetchTimeout && len(d.open) == 0 || doubt > maxDoubt) {
			d.forgetDoubts()
		}
		return
	}
	if d.behindAt != next {
		d.behindAt = next
		d.behindSince = time.Now()
	}
	if d.engine != nil && time.Since(d.behindSince) < fetchAfter && !d.farBehind() {
		return
	}
	if d.engine != nil && next <= d.passedUpTo && time.Since(d.passedAt) < fetchTimeout {
		return // The consensus is still working through the last answer.
	}
	f := d.call(source, kindRequest, from)
	f.hearsay = d.claimants(from) <= d.chain.faults
	d.asked = source
	d.open = append(d.open, f)
}

func asking(open []*fetch, peer int) bool {
	return slices.ContainsFunc(open, func(f *fetch) bool { return f.Peer == peer })
}

// call asks a peer for blocks. The answer comes to the driver, unless the fetch is cancelled.
func (d *driver) call(peer int, kind byte, from uint64) *fetch {
	ctx, cancel := context.WithCancel(d.ctx)
	group := pace.Group{Faults: d.chain.faults}
	if peer >= d.chain.size {
		group = pace.Group{ID: 1, Faults: 1} // A retired key is nobody's witness.
	}
	f := &fetch{Download: d.meter.Begin(peer, group), kind: kind, from: from, cancel: cancel}
	d.calls.Go(func() {
		defer cancel()
		a := answer{fetch: f}
		reply, err := d.cfg.Net.Call(transport.WithTraffic(ctx, f.Traffic), peer, encodeRequest(kind, from), f.Progress)
		if err == nil {
			a.blocks, err = d.chain.decodeFetched(reply)
		}
		if err != nil && ctx.Err() == nil {
			d.cfg.Log.Debug("a peer gave no blocks", "peer", peer, "err", err)
		}
		select {
		case d.answers <- a:
		case <-ctx.Done():
		}
	})
	return f
}

// source picks a peer to ask, or -1, and the height to ask from. Peers take turns,
// so that a slow one cannot set the pace.
func (d *driver) source(next uint64) (source int, from uint64) {
	distrusted := -1
	lowest := -1
	for turn := range d.known {
		i := (d.asked + 1 + turn) % len(d.known)
		p := &d.known[i]
		if p.height < next || !d.reachable(i) || p.claimed != nil && d.doubted == next {
			continue
		}
		if asking(d.open, i) {
			continue
		}
		switch sinceFailure := time.Since(p.failedAt); {
		case sinceFailure < distrustFor || p.status.Base <= next && d.meter.Demotion(i) > 0:
			if p.status.Base <= next && sinceFailure > 4*tickEvery && (distrusted < 0 || p.failedAt.Before(d.known[distrusted].failedAt)) {
				distrusted = i
			}
		case p.status.Base <= next:
			return i, next
		case i < d.chain.size:
			if lowest < 0 || p.status.Base < d.known[lowest].status.Base {
				lowest = i
			}
		}
	}
	// Blocks that nobody is left to bear out are no use, so any member's word is enough to skip them.
	if lowest >= 0 && distrusted < 0 && d.doubted == next {
		return lowest, d.known[lowest].status.Base
	}
	return distrusted, next
}

func (d *driver) onAnswer(a answer) {
	d.forgetReplaced()
	i := slices.Index(d.open, a.fetch)
	if i < 0 {
		return // It was cancelled.
	}
	d.open = slices.Delete(d.open, i, i+1)
	if len(a.blocks) == 0 || a.blocks[0].Height != a.from {
		d.known[a.Peer].failedAt = time.Now()
		a.Failed()
		return
	}
	blocks := d.corroborate(a.Peer, a.blocks)
	next := d.top() + 1
	if len(blocks) == 0 || blocks[len(blocks)-1].Height < next {
		return
	}
	if blocks[0].Height > next && !d.maySkip() || blocks[0].Height <= next && !d.continues(a.Peer, blocks, next) {
		d.known[a.Peer].failedAt = time.Now()
		a.Failed()
		return
	}
	a.Won(d.downloads(d.open)...)
	d.cancelFetches(maxHeight + 1)
	last := blocks[len(blocks)-1].Height
	if blocks[0].Height > next {
		d.cfg.Log.Warn("peers have pruned the next block, so skipping ahead", "from", next, "to", blocks[0].Height)
		d.stopEngine()
		if err := d.store.clear(); err != nil {
			d.fail(fmt.Errorf("clearing the block store: %w", err))
			return
		}
	} else if d.engine != nil && next <= d.passedUpTo && time.Since(d.passedAt) < fetchTimeout {
		return
	} else if d.engine != nil && next > d.passedUpTo && last < next+nearBlocks {
		// If the consensus does not take them, the next answer is stored directly.
		d.passedUpTo = last
		d.passedAt = time.Now()
		for _, b := range blocks[next-blocks[0].Height:] {
			d.engine.addDecided(b)
		}
		return
	}
	d.stopEngine()
	// The consensus may have decided another block before it stopped.
	if now := d.top() + 1; now <= next || now > last || d.continues(a.Peer, blocks, now) {
		d.storeFetched(blocks)
	}
}

// continues reports whether the block of this height, among those that were fetched, follows the one before it here.
func (d *driver) continues(from int, blocks fetched, height uint64) bool {
	b := blocks[height-blocks[0].Height]
	return d.follows(from, b.block, b.commit)
}

func (d *driver) storeFetched(blocks fetched) {
	var fresh []stored
	height := d.top()
	for _, b := range blocks {
		if b.Height <= height {
			continue
		}
		if err := d.notePeriod(b); err != nil {
			d.fail(fmt.Errorf("storing a period: %w", err))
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

// dropDamaged forgets a block that failed its checksum, so that it is fetched again.
func (d *driver) dropDamaged(height uint64) {
	if _, err := d.store.block(height); !errors.Is(err, errDamaged) {
		return
	}
	d.cfg.Log.Warn("a stored block is damaged, and will be fetched again", "height", height)
	d.stopEngine()
	d.passedUpTo = 0
	d.cancelFetches(maxHeight + 1) // If it was the last block, their answers would now look like a skip ahead.
	d.cancelBackfill()
	if err := d.store.excise(height); err != nil {
		d.fail(fmt.Errorf("dropping a damaged block: %w", err))
	}
}
