package council

import (
	"slices"

	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An Outlook works out what is left of the mandates now, and who has passed a limit. A tally lags, since it takes whole chunks
// of one cycle in order. So an outlook copies its sums, and adds all that the shards have saved since. Nothing is decided by it.
type Outlook struct {
	exposures *Exposures
	dates     dateCounts
	cycle     uint64
	had       []int // by shard: how many obligations of the tally's cycle it has
	pieces    []outlookPiece
	// overMandate is the counts' LastOver, without the obligations for which a commit that the council lacks may have made room.
	overMandate *exposure.ByVenue[uint64]
}

// Outlook returns an outlook that begins where the tally is. It shares nothing that the tally will change.
func (t *Tally) Outlook() *Outlook {
	o := &Outlook{exposures: t.venues.exposures.clone(), dates: t.dates.dateCounts, cycle: t.cycle, had: make([]int, len(t.shards))}
	o.dates.open = o.dates.open.Clone()
	o.dates.lastOver = o.dates.lastOver.Clone()
	if t.rows == nil {
		o.exposures.begin(t.carried, &t.dates.waiting)
		o.dates.begin(t.carried, &t.dates.waiting)
	}
	for shard := range t.shards {
		in := &t.shards[shard]
		o.had[shard] = int(in.tallied) + in.queued
		for _, p := range in.queue {
			o.pieces = append(o.pieces, outlookPiece{cycle: t.cycle, shard: shard, queued: &p})
		}
	}
	return o
}

// Next returns where in a shard's contributions the obligations begin that the tally had not been given.
func (o *Outlook) Next(shard int) (cycle uint64, from int) { return o.cycle, o.had[shard] }

// Add takes a shard's next obligations, which it saved for a cycle.
func (o *Outlook) Add(shard int, cycle uint64, p PackedChunk) {
	if len(p.data) > 0 {
		o.pieces = append(o.pieces, outlookPiece{cycle: cycle, shard: shard, packed: p.data})
	}
}

// Finish counts what was added, given the council's configuration version and mandates at a height. The council must not
// have committed the tally's cycle. Finish reports whether it counted everything, which it cannot if a shard is ahead of the council.
func (o *Outlook) Finish(net *protocol.Network, log MandateLog, height uint64) (_ *Exposures, complete bool) {
	x := o.exposures
	counts := x.counts
	counts.Net = net
	counts.Learn(log.log)
	counts.MayKeepRefused = log.keepsOver // The tally may be older than the cut that showed an outage.
	runs := byAge(o.pieces, len(o.had))
	o.pieces = nil // Callers keep a finished outlook while the next one is made.
	unknown := func(o netting.Obligation) bool { return !knowsTerms(net, o) }
	complete = true
	var over []uint32
	ruled := o.cycle
	o.overMandate = &counts.LastOver
	for cycle, r := range runs {
		if r.mandates > counts.Log.Taken || int(r.venue) > len(net.Venues) || slices.ContainsFunc(r.terms, unknown) {
			complete = false
			break
		}
		if cycle > ruled && ruled == o.cycle && x.frozen != nil {
			x.frozen.PassCut(x.backlog)
		}
		if cycle > ruled {
			o.dates.rules = (*latestConfig)(net).rulesOf(cycle, o.dates.rules)
			ruled = cycle
		}
		if cycle > o.cycle && r.height > height && o.overMandate == &counts.LastOver {
			if x.frozen != nil {
				x.frozen.AdmitWaiters(x.backlog, nil)
			}
			certain := counts.LastOver.Clone()
			o.overMandate = &certain
		}
		over = over[:0]
		if r.venue != 0 {
			over = x.judge(cycle, intake.Run{Height: r.height, Venue: r.venue, Mandates: r.mandates, Timing: r.timing}, r.terms, 0, over)
		}
		if r.dated && o.dates.limited() {
			o.judgeDated(cycle, r, over)
		}
	}
	if log.cut && ruled == o.cycle && x.frozen != nil {
		x.frozen.PassCut(x.backlog)
	}
	if x.frozen != nil {
		x.frozen.Finish(x.backlog)
	}
	return x, complete
}

// judgeDated holds a run of dated obligations against their limits, but for those at the indexes in refused.
//
// The room in a later cycle than the tally's depends on what the cycles before it will end. The outlook takes it
// that they end nothing, and counts even what it finds no room for. So it misses nothing that will be rejected.
func (o *Outlook) judgeDated(cycle uint64, r outlookRun, refused []uint32) {
	for i := range r.terms {
		if len(refused) > 0 && int(refused[0]) == i {
			refused = refused[1:]
		} else if o.dates.judge(cycle, r.venue, &r.terms[i]) || cycle > o.cycle {
			o.dates.count(r.venue, &r.terms[i])
		}
	}
}

// An Overrun has the last cycles for which a member has obligations from one venue that are rejected untried, or zero.
// It leaves out those that only pass a limit of the counterparty.
type Overrun struct {
	// Mandate is for those that are over the member's mandate.
	Mandate uint64
	// Dated is for those that the member's limit of dated obligations, or a total, may have no room for.
	Dated uint64
}

// Overrun tells of the cycles that have no commit, once the outlook is finished. The venue 0 stands for what the member has signed.
func (o *Outlook) Overrun(venue protocol.Venue, member protocol.Member) Overrun {
	return Overrun{Mandate: o.overMandate.Get(venue, member), Dated: o.dates.lastOver.Get(venue, member)}
}
