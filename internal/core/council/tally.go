package council

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A Tally takes the shards' contributions of the oldest cycle without a commit, chunk by chunk as they grow, and hands the
// obligations to netting in order of age. So the sums are ready at the cut-off. It is not part of the council's
// state: the council's caller fills it, on any one goroutine at a time, and gives it to the job that needs it.
//
// Carried obligations are the oldest. After them, age is the block of the council's log that saved the obligation,
// whatever the shard. Within a block the shards take turns to go first, and each keeps its own order. That order
// follows from the log, so it makes no difference how the contributions were divided or when each chunk came.
type Tally struct {
	cycle   uint64
	limits  netting.Limits
	history machine.Records
	backlog Backlog
	// These are the rules of those names, for the cycle.
	takesTurns, packsSnapshots, listsOnce bool
	// tries has only its expiry until the tally has begun.
	tries triesTable
	// carried is the backlog's, and once the tally has begun, all that the cycle tries of the backlog.
	carried carried
	shards  inflows
	// rows is made by Begin, since many carried obligations take a while to add.
	rows *netting.Tally
	// runs says where each obligation that is not carried was saved. It is in order of age.
	runs []run
	// carriedStrands is made with rows.
	carriedStrands []strand
	// carriedConditions is by position. It ends with the last carried obligation that a party holds or has marked.
	carriedConditions []conditions
	venues            venueTally
	dates             dateTally
	drafting          drafting
	stakes            Stakes
}

// An inflow is what a tally has of one shard's contribution.
type inflow struct {
	// queue has the chunks, or their ends, that must wait until no other shard can have anything older.
	queue     []intake.Chunk
	queued    int
	tallied   uint32
	cancelled []intake.Ref
	modified  []intake.Modification
	ended     bool
	leaf      protocol.Hash
	// reached is a height up to which the tally has been given every obligation.
	reached uint64
}

// push queues a chunk's obligations.
func (in *inflow) push(p intake.Chunk) {
	if len(p.Terms) > 0 {
		in.queue = append(in.queue, intake.Chunk{Terms: p.Terms, Runs: p.Runs})
		in.queued += len(p.Terms)
		in.reached = max(in.reached+1, p.Runs[len(p.Runs)-1].Height) - 1
	}
}

// pop takes the first run off the queue.
func (in *inflow) pop() (intake.Run, []netting.Obligation) {
	p := &in.queue[0]
	r := p.Runs[0]
	terms := p.Terms[:r.Count]
	in.tallied += uint32(r.Count)
	in.queued -= r.Count
	p.Terms = p.Terms[r.Count:]
	p.Runs = p.Runs[1:]
	if len(p.Runs) == 0 {
		*p = intake.Chunk{}
		in.queue = in.queue[1:]
	}
	return r, terms
}

// inflows has those of one cycle, by shard.
type inflows []inflow

// drained reports whether every shard's last obligation has been taken.
func (shards inflows) drained() bool {
	return !slices.ContainsFunc(shards, func(in inflow) bool { return !in.ended || in.queued > 0 })
}

// A run is obligations of one shard and cycle that follow each other, both there and in the tally.
type run struct {
	position uint32 // the first one's, in the tally
	index    uint32 // the first one's, in its shard
	length   uint32
	shard    uint16
}

// SetNettingLimits replaces [netting.DefaultLimits], so that a small network can be netted as a large one is.
// Every replica must have the same limits from its first block on.
func (c *Council) SetNettingLimits(limits netting.Limits) { c.limits = limits }

// NewTally returns an empty tally for the oldest cycle without a commit.
func (c *Council) NewTally() *Tally {
	return &Tally{
		cycle: c.settled + 1, limits: c.nettingLimits(), carried: c.carried, shards: make([]inflow, c.net.Shards), venues: venueTally{exposures: c.newExposures(), scan: c.mandates.queues.NewScan()},
		dates:   dateTally{dateCounts: dateCounts{rules: c.rules}, day: c.Day(), cutoff: c.Cutoff(), waiting: c.waiting},
		history: c.records, takesTurns: c.rules.TakesTurns(), packsSnapshots: c.rules.CataloguesLots(), drafting: drafting{rules: c.rules},
		listsOnce: c.rules.ListsFailuresOnce(), tries: triesTable{expiry: expiry{cycle: c.settled + 1, carryCycles: uint64(c.rules.CarryCycles), next: c.nextCutoff()}},
		backlog: Backlog{Opening: Opening{carried: c.carried, waiting: c.waiting}, cycle: c.settled + 1, net: c.net, rules: c.rules},
	}
}

// Cycle returns the cycle that is being tallied.
func (t *Tally) Cycle() uint64 { return t.cycle }

// Queued returns how many of a shard's obligations wait for another shard's next chunk.
func (t *Tally) Queued(shard int) int { return t.shards[shard].queued }

// Complete reports whether the tally has taken every shard's last chunk, and has passed every mark.
func (t *Tally) Complete() bool {
	return t.drafting.horizon() == math.MaxUint64 && t.shards.drained() && !t.MayNeed()
}

// Backlog returns what earlier cycles left open. It may be called at any time, from any goroutine.
func (t *Tally) Backlog() *Backlog { return &t.backlog }

// Begin tallies the opening of the tally's backlog. It comes before any chunk, and the first chunk does it if nobody has.
// On a day's first cycle there may be millions, so a caller that has time before the cut should not leave it so long.
func (t *Tally) Begin(o Opening) {
	t.carried = o.carried
	t.dates.waiting = o.waiting
	passes := []func(){
		func() { t.rows = t.carried.tally(t.limits) },
		func() { t.carriedStrands = t.carried.strands(len(t.shards)) },
		func() { t.venues.over = t.venues.exposures.begin(t.carried, &t.dates.waiting) },
		t.beginDates,
		t.beginConditions,
		t.beginStakes,
		func() { t.tries = t.newTriesTable(t.tries.expiry) },
	}
	parallel.Each(len(passes), func(i int) { passes[i]() })
	t.carried.dropTerms() // Netting keeps its own.
}

// Add takes the next chunk of a shard's contribution. It keeps the chunk, so the caller must not change it.
func (t *Tally) Add(shard int, p intake.Chunk) {
	if t.rows == nil {
		t.Begin(t.backlog.Open(t.history))
	}
	in := &t.shards[shard]
	if in.ended {
		panic("the tally was given a chunk after a shard's last")
	}
	in.push(p)
	in.cancelled = append(in.cancelled, p.Cancelled...)
	in.modified = append(in.modified, p.Modified...)
	in.ended = p.Last
	in.leaf = p.Leaf
	t.drain()
}

// drain tallies the queued obligations, for as long as it is certain which is next and by which mandates it is judged.
func (t *Tally) drain() {
	for next, known := t.shards.oldest(); known; next, known = t.shards.oldest() {
		if run := &t.shards[next].queue[0].Runs[0]; run.Mandates > t.venues.exposures.counts.Log.Taken || run.Height > t.drafting.horizon() {
			break
		}
		t.take(next)
	}
	t.admitWaiters()
}

// HasAllUpTo reports whether the tally has taken every obligation that was saved for its cycle up to a height.
func (t *Tally) HasAllUpTo(height uint64) bool {
	for shard := range t.shards {
		if in := &t.shards[shard]; in.whole() < height || in.queued > 0 && in.queue[0].Runs[0].Height <= height {
			return false
		}
	}
	return t.rows != nil
}

// turnOf returns a shard's place in the order in which the obligations of one block are tallied.
func turnOf(shard, shards int, height uint64) int {
	return (shard + shards - int(height%uint64(shards))) % shards
}

// oldest returns the shard that has the oldest obligation not yet tallied, if there is one and that is certain.
func (shards inflows) oldest() (shard int, known bool) {
	var height uint64
	var turn int
	certain := uint64(math.MaxUint64)
	for i := range shards {
		in := &shards[i]
		if len(in.queue) == 0 {
			certain = min(certain, in.whole())
			continue
		}
		h := in.queue[0].Runs[0].Height
		if known && h > height {
			continue
		}
		own := turnOf(i, len(shards), h)
		if !known || h < height || own < turn {
			shard = i
			known = true
			height = h
			turn = own
		}
	}
	return shard, known && max(1, height) <= certain
}

// take tallies the first run in a shard's queue.
func (t *Tally) take(shard int) {
	in := &t.shards[shard]
	if len(t.runs) == 0 || int(t.runs[len(t.runs)-1].shard) != shard {
		t.runs = append(t.runs, run{position: uint32(t.rows.Len()), index: in.tallied, shard: uint16(shard)})
	}
	r, terms := in.pop()
	t.runs[len(t.runs)-1].length += uint32(r.Count)
	t.venues.add(t.cycle, r, terms, t.rows.Len())
	overBefore, _ := slices.BinarySearch(t.venues.over, uint32(t.rows.Len()))
	if t.venues.exposures.allows { // What is over may yet be accepted, and must then wait for its date.
		overBefore = len(t.venues.over)
	}
	t.dates.add(t.cycle, r, terms, t.rows.Len(), t.venues.over[overBefore:])
	t.stakes.add(t.dates.timingAt(t.rows.Len()).last, r.Venue != 0)
	t.rows.Add(terms)
	t.rows.StrikeEarly(t.venues.over)
}

// firstCycleAt returns the cycle for which the obligation at a position was saved.
func (t *Tally) firstCycleAt(position int) uint64 {
	if position < t.carried.len() {
		return t.carried.ref(position).Cycle
	}
	return t.cycle
}

// refAt says where the obligation at a position was saved.
func (t *Tally) refAt(position int) intake.Ref {
	if position < t.carried.len() {
		return t.carried.ref(position)
	}
	r := t.runs[sort.Search(len(t.runs), func(i int) bool { return int(t.runs[i].position) > position })-1]
	return intake.Ref{Cycle: t.cycle, Shard: r.shard, Index: r.index + uint32(position) - r.position}
}

// A strand is the obligations that are due from one shard and one cycle. Their order is the same by Ref and by age.
type strand struct {
	cycle uint64
	shard uint16
	runs  []run
	// withdrawn has those that are rejected while they wait.
	withdrawn lots.Endings
}

func (s *strand) compare(ref intake.Ref) int {
	return cmp.Or(cmp.Compare(s.cycle, ref.Cycle), cmp.Compare(s.shard, ref.Shard))
}

// strands divides the obligations of a complete tally, in the order of their Refs.
func (t *Tally) strands() []strand {
	byShard := make([][]run, len(t.shards))
	for _, r := range t.runs {
		byShard[r.shard] = append(byShard[r.shard], r)
	}
	return appendStrands(slices.Clone(t.carriedStrands), t.cycle, byShard)
}

// strands divides the carried obligations, in the order of their Refs.
func (c *carried) strands(shards int) (strands []strand) {
	byShard := make([][]run, shards)
	var before intake.Ref
	for position := range c.len() {
		ref := c.ref(position)
		if ref.Cycle != before.Cycle {
			strands = appendStrands(strands, before.Cycle, byShard)
			clear(byShard)
		}
		if runs := byShard[ref.Shard]; len(runs) > 0 && before == (intake.Ref{Cycle: ref.Cycle, Shard: ref.Shard, Index: ref.Index - 1}) {
			runs[len(runs)-1].length++
		} else {
			byShard[ref.Shard] = append(runs, run{position: uint32(position), index: ref.Index, length: 1, shard: ref.Shard})
		}
		before = ref
	}
	return appendStrands(strands, before.Cycle, byShard)
}

func appendStrands(strands []strand, cycle uint64, byShard [][]run) []strand {
	for shard, runs := range byShard {
		if len(runs) > 0 {
			strands = append(strands, strand{cycle: cycle, shard: uint16(shard), runs: runs})
		}
	}
	return strands
}

// positionOf finds an obligation among some strands, if it is due.
func positionOf(strands []strand, ref intake.Ref) (position uint32, found bool) {
	s := sort.Search(len(strands), func(i int) bool { return strands[i].compare(ref) >= 0 })
	if s == len(strands) || strands[s].compare(ref) != 0 {
		return 0, false
	}
	runs := strands[s].runs
	r := sort.Search(len(runs), func(i int) bool { return runs[i].index+runs[i].length > ref.Index })
	if r == len(runs) || runs[r].index > ref.Index {
		return 0, false
	}
	return runs[r].position + ref.Index - runs[r].index, true
}
