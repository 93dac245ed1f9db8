package council

import (
	"iter"
	"slices"

	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/council/queues"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// This file joins the council to package queues, which has the frozen rules of versions 1 to 3.

// A queueBacklog implements [queues.Backlog]. Its copy of the carried obligations keeps their terms.
type queueBacklog struct {
	carried carried
	loads   exposure.ByVenue[load]
}

func carriedTrade(position int, e *entry) queues.Carried {
	return queues.Carried{
		Trade: exposure.Trade{Terms: e.terms, Venue: e.venue, Cycle: e.ref.Cycle}, Position: uint32(position),
		Due: e.due, Last: e.last, Queued: e.queued, WasQueued: e.wasQueued, Spared: e.spared,
	}
}

func (b *queueBacklog) At(position uint32) queues.Carried {
	return carriedTrade(int(position), new(b.carried.at(int(position))))
}

func (b *queueBacklog) All() iter.Seq[*queues.Carried] {
	return func(yield func(*queues.Carried) bool) {
		var c queues.Carried
		for position, e := range b.carried.fromVenues() {
			c = carriedTrade(position, e)
			if !yield(&c) {
				return
			}
		}
	}
}

func (b *queueBacklog) Dequeued() iter.Seq[exposure.Amount] {
	return func(yield func(exposure.Amount) bool) {
		for venue, members := range b.loads {
			for member, l := range members {
				id := exposure.ID{Venue: protocol.Venue(venue), Member: protocol.Member(member)}
				if l.dequeued != (exposure.Sums{}) && !yield(exposure.Amount{ID: id, Sums: l.dequeued}) {
					return
				}
			}
		}
	}
}

// A queueBook implements [queues.Book].
type queueBook struct{ *due }

func (d *due) queues() queues.Reading { return d.room.Of(queueBook{due: d}) }

func (b queueBook) Carried() int                        { return b.carried.len() }
func (b queueBook) TradeAt(position int) exposure.Trade { return b.tradeAt(position) }
func (b queueBook) Dated(position int) bool             { return new(b.Tally.noteAt(position)).dated() }

func (b queueBook) WasQueued(position int) bool {
	return position < b.carried.len() && b.carried.note(position).queued
}

func (b queueBook) EndsAnyway(position int) bool {
	n := b.Tally.noteAt(position)
	_, cancelled := slices.BinarySearch(b.cancelled, uint32(position))
	return cancelled || b.bars.members != nil && b.barOf(position) != protocol.OK || n.dated() && n.last < b.nextDay
}

func (b queueBook) Waiting(id exposure.ID) exposure.Sums {
	if b.waiting.deferred > 0 {
		return exposure.Sums{}
	}
	return b.waiting.loads.Get(id.Venue, id.Member).sums
}

// noteWait completes the note of an obligation that the cycle queues.
func (d *due) noteWait(r *ruling) {
	var before uint32
	if r.position < d.carried.len() {
		before = d.carried.note(r.position).spared
	}
	if spared, counted := d.room.Spared(before); counted {
		r.note.spared = spared
		r.note.charged = 0
	}
}

// keepQueues is called as the oldest cycle without a commit is committed.
func (c *Council) keepQueues() {
	end, v := c.settling.cycleOutcomes, &c.settling.due.venues
	count := func() []int64 {
		queued := make([]int64, len(c.net.Venues))
		for i := range end.carried.len() {
			if venue := end.carried.venue(i); venue != 0 && end.carried.note(i).queued {
				queued[venue-1]++
			}
		}
		return queued
	}
	c.mandates.queues.Commit(queues.Commit{
		Net: c.net.network(), Rules: c.rules.network(), Cycle: c.settled + 1, Log: c.mandateLog(),
		Disturbed: c.disturbed(), AnyNew: len(v.stretches) > 0, Queued: count, Release: end.release, Scan: v.scan,
	})
}

// MayHaveQueue reports whether a commit that this council has yet to reach could end the wait of a queued trade, if so many cycles have been cut.
func (c *Council) MayHaveQueue(closed uint64) bool {
	return c.net.KeepsOutages() && closed > c.settled && (c.mandates.queues.AnyQueued() || closed > c.settled+1 && !c.rules.GrantsAllowances())
}

// QueueCount returns the latest count of the queues, and the cycle of the last that the log has. The authorities sign it if it is of a later one.
func (c *Council) QueueCount() (latest protocol.Claim, ordered uint64) {
	return c.mandates.queues.Count()
}

// A Lack is the obligations that a shard saved for a cycle, from an index on, in the blocks up to a height.
type Lack struct {
	Cycle uint64
	From  int
	UpTo  uint64
}

// MayNeed reports whether [Tally.Needs] can still ask for anything.
func (t *Tally) MayNeed() bool {
	x := t.venues.exposures.frozen
	return x != nil && x.MayScan()
}

// Needs returns what the tally needs now of a shard's later cycles. It needs none of them until it has all of its own.
func (t *Tally) Needs(shard int) (_ Lack, found bool) {
	v := &t.venues
	if v.scanned == nil || v.scanned[shard].ended || v.scanned[shard].queued > 0 {
		return Lack{}, false
	}
	height, _ := v.exposures.frozen.Pending()
	return Lack{Cycle: v.scan.Cycle(), From: int(v.scanned[shard].tallied), UpTo: height}, true
}

// Supply takes the beginning of what the tally needs of a shard, or all of it.
func (t *Tally) Supply(shard int, p intake.Chunk, all bool) {
	in := &t.venues.scanned[shard]
	in.push(p)
	in.ended = all
	t.drain()
}

// SupplyFrom supplies all that the tally needs, for a caller that need not wait for its shards.
func (t *Tally) SupplyFrom(read func(shard int, n Lack) (p intake.Chunk, all bool)) {
	for shard := 0; t.venues.scanned != nil; shard = (shard + 1) % len(t.shards) {
		if need, found := t.Needs(shard); found {
			p, all := read(shard, need)
			t.Supply(shard, p, all)
		}
	}
}

// admitWaiters judges what waits for room, once the tally has all that was saved up to the last commit.
func (t *Tally) admitWaiters() {
	v := &t.venues
	x := v.exposures.frozen
	if x == nil {
		return
	}
	if height, pending := x.Pending(); pending && t.HasAllUpTo(height) && (!x.MustScan() || v.scanLater()) {
		v.over = x.AdmitWaiters(v.exposures.backlog, v.over)
	}
	v.exposures.dropBacklog()
}

func (x *Exposures) dropBacklog() {
	if !x.frozen.NeedsBacklog() {
		x.backlog = nil
	}
}

// scanLater goes on through later cycles as far as it can, and reports whether it has come to the end.
func (v *venueTally) scanLater() (done bool) {
	x := v.exposures.frozen
	if v.scanned == nil {
		v.scanned = make(inflows, x.Net.Shards)
		for shard, had := range v.scan.Begin(x) {
			v.scanned[shard].tallied = had
		}
	}
	for !done {
		for shard, known := v.scanned.oldest(); known; shard, known = v.scanned.oldest() {
			if run, terms := v.scanned[shard].pop(); run.Venue != 0 {
				v.scan.Add(v.exposures.backlog, run, terms)
			}
		}
		if !v.scanned.drained() {
			return false
		}
		var had []uint32
		for _, in := range v.scanned {
			had = append(had, in.tallied)
		}
		done = v.scan.EndCycle(x, had)
		clear(v.scanned)
	}
	v.scanned = nil
	return true
}
