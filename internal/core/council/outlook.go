package council

import (
	"cmp"
	"math"
	"slices"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An Outlook works out what is left of the mandates now. A tally lags, since it takes whole chunks of one cycle
// in order. So an outlook copies its sums, and adds all that the shards have saved since. Nothing is decided by it.
type Outlook struct {
	exposures *Exposures
	cycle     uint64
	had       []int // by shard: how many obligations of the tally's cycle it has
	runs      []outlookRun
}

type outlookRun struct {
	intake.Run
	cycle uint64
	turn  int
	terms []netting.Obligation
}

// Outlook returns an outlook that begins where the tally is. It shares nothing that the tally will change.
func (t *Tally) Outlook() *Outlook {
	o := &Outlook{exposures: t.venues.exposures.clone(), cycle: t.cycle, had: make([]int, len(t.shards))}
	if t.rows == nil {
		o.exposures.begin(t.carried, &t.dates.waiting)
	}
	for shard := range t.shards {
		in := &t.shards[shard]
		o.had[shard] = int(in.tallied) + in.queued
		for _, p := range in.queue {
			o.Add(shard, t.cycle, p)
		}
	}
	return o
}

// Next returns where in a shard's contributions the obligations begin that the tally had not been given.
func (o *Outlook) Next(shard int) (cycle uint64, from int) { return o.cycle, o.had[shard] }

// Add takes a shard's next obligations, which it saved for a cycle.
func (o *Outlook) Add(shard int, cycle uint64, p intake.Chunk) {
	terms := p.Terms
	for _, r := range p.Runs {
		if r.Venue != 0 {
			o.runs = append(o.runs, outlookRun{Run: r, cycle: cycle, turn: turnOf(shard, len(o.had), r.Height), terms: terms[:r.Count]})
		}
		terms = terms[r.Count:]
	}
}

// Finish counts what was added, given the council's latest configuration version and mandates. The council must not
// have committed the tally's cycle. Finish reports whether it counted everything, which it cannot if a shard is ahead of the council.
func (o *Outlook) Finish(net *protocol.Network, log MandateLog) (_ *Exposures, complete bool) {
	x := o.exposures
	x.net = net
	if log.taken > x.log.taken {
		x.log = log
	}
	slices.SortStableFunc(o.runs, func(a, b outlookRun) int {
		return cmp.Or(cmp.Compare(a.cycle, b.cycle), cmp.Compare(a.Height, b.Height), cmp.Compare(a.turn, b.turn))
	})
	unknown := func(o netting.Obligation) bool {
		return int(max(o.Buyer, o.Seller)) >= len(net.Members) || int(o.Security) > len(net.Securities)
	}
	complete = true
	var over []uint32
	for _, r := range o.runs {
		if r.Mandates > x.log.taken || slices.ContainsFunc(r.terms, unknown) {
			complete = false
			break
		}
		over = x.judge(r.Run, r.terms, 0, over[:0])
	}
	x.releaseBefore(math.MaxUint64)
	return x, complete
}
