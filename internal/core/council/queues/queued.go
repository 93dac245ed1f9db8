package queues

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/protocol"
)

// These are the queues of version 2. Later versions go by admission.go and patience.go.
//
// After an outage of the council, a venue sends many cycles' trades at once, and its members' mandates have room for few. The others
// are queued: carried untried, and not counted as open. Each cycle begins by judging them again, oldest first and ahead of its own trades.
//
// A tally only finds what is over. Whether that is queued or rejected is decided after the cut, which may be the first sign of the outage.

const (
	// shortestOutageMS is how long a run of missed cycles must be to count as an outage.
	shortestOutageMS = 60_000
	// maxPatience is that of an outage of a day and an hour, in five-minute cycles.
	maxPatience = 600
	// drainTimes is for how many times its patience an outage's queues may grow. That clears one whose mandate is 97% used in every cycle.
	drainTimes = 16
)

// An outage is some cycles that were cut together.
type outage struct {
	first, last uint64
	// patience is how many cycles may queue one trade. It is twice the length of the outage, and of any earlier one whose queues may remain.
	patience uint64
}

// lingers reports whether a cycle may have queues.
func (o outage) lingers(cycle uint64) bool { return cycle <= o.last+(drainTimes+1)*o.patience }

// outages is the council's memory of them.
type outages struct {
	// list is oldest first, from the last that had begun by the oldest cycle without a commit.
	list []outage
	// Overdue cuts are ordered a few dozen at a time. run counts the cycles, up to runEnd, that such cuts have closed and the list lacks.
	run, runEnd uint64
}

// cut notes that some cycles have been closed at once.
func (h *outages) cut(first, last uint64, cycleMS int64) {
	if first == last {
		return
	}
	if first != h.runEnd+1 {
		h.run = 0
	}
	h.run += last - first + 1
	h.runEnd = last
	if int64(h.run-1)*cycleMS < shortestOutageMS {
		return
	}
	patience := 2 * h.run
	if earlier := h.before(first); earlier.lingers(first) {
		patience += earlier.patience
	}
	h.list = append(h.list, outage{first: first, last: last, patience: min(patience, maxPatience)})
	h.run = 0
}

// before returns the last outage that had begun by a cycle, or zero.
func (h *outages) before(cycle uint64) outage {
	for _, o := range slices.Backward(h.list) {
		if o.first <= cycle {
			return o
		}
	}
	return outage{}
}

func (h *outages) commit(settled uint64) {
	for len(h.list) > 1 && h.list[1].first <= settled+1 {
		h.list = h.list[1:]
	}
}

func (h *outages) append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(wire.AppendUint(b, h.run), h.runEnd), h.list, func(o outage, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, o.first), o.last), o.patience)
	})
}

func readOutages(r *wire.Reader) outages {
	return outages{
		run:    r.Uint(),
		runEnd: r.Uint(),
		list: wire.List(r, 3, func(r *wire.Reader) outage {
			return outage{
				first:    r.Uint(),
				last:     r.Uint(),
				patience: r.UpTo(maxPatience),
			}
		}),
	}
}

// queuePlaces is how many trades the venues can have queued. It is all that they can save in the cycle after the longest outage.
func queuePlaces(rules *protocol.Network) protocol.Division {
	return protocol.Divide(rules.ObligationTotal, len(rules.Venues), 1).Plus(rules.CatchUpTotal())
}

// admit counts the queued obligations that have room as the cycle opens, and returns the positions of the others.
// That room came only with the last commit, which may be long after, so a mandate that was lowered meanwhile counts.
func (x *Judge) admit(b Backlog) (over []uint32) {
	for c := range b.All() {
		if !c.Queued {
			continue
		}
		x.Seek(x.Log.Before())
		if buyerOver, sellerOver := x.overAfterWaiting(c.Venue, &c.Terms, true, true); buyerOver || sellerOver {
			over = append(over, c.Position)
			x.Refuse(x.Cycle, c.Venue, &c.Terms, false, false)
		} else {
			x.Shift(c.Venue, &c.Terms, (*exposure.Sums).Add)
		}
	}
	return over
}

// A queueJudge rules on one cycle's queues.
type queueJudge struct {
	book   Book
	rules  *protocol.Network
	outage outage
	// x has the limits as the cycle opened, and given has the lowest that each member gave in it.
	x     *exposure.Counts
	given map[exposure.ID]protocol.Limits
	// hadQueue marks the parties to what was queued as it opened.
	hadQueue exposure.ByVenue[bool]
}

// sortQueues is Sort before version 3.
func (r Reading) sortQueues(news News) {
	cycle := r.judge.Cycle
	if !news.outage.lingers(cycle) {
		return
	}
	j := queueJudge{book: r.book, rules: r.judge.admission.rules, outage: news.outage, x: r.judge.Counts.Clone(), given: map[exposure.ID]protocol.Limits{}}
	j.x.Seek(news.Log.Before())
	for _, change := range news.Log.Changes {
		limits := change.After
		if earlier, found := j.given[change.ID()]; found {
			limits = exposure.Lower(limits, earlier)
		}
		if change.Cycle == cycle {
			j.given[change.ID()] = limits
		}
	}
	for position := range r.book.Carried() {
		if !r.book.WasQueued(position) {
			continue
		}
		t := r.book.TradeAt(position)
		*j.hadQueue.At(t.Venue, t.Terms.Buyer) = true
		*j.hadQueue.At(t.Venue, t.Terms.Seller) = true
		if j.hopeless(position, &t) {
			r.Dropped = append(r.Dropped, uint32(position))
		}
	}
	places := queuePlaces(j.rules)
	var taken [protocol.MaxVenues + 1]int64
	for _, position := range r.Over {
		if t := r.book.TradeAt(int(position)); places.Room(int64(len(r.Queued)), taken[t.Venue]) > 0 && j.mayWait(int(position), &t) {
			r.Queued = append(r.Queued, position)
			taken[t.Venue]++
		}
	}
}

// mayWait rules on an obligation that is over a mandate.
func (j *queueJudge) mayWait(position int, t *exposure.Trade) bool {
	o, cycle := j.outage, j.x.Cycle
	switch {
	case j.book.EndsAnyway(position), j.hopeless(position, t):
		return false
	case j.book.WasQueued(position):
		return cycle < t.Cycle+o.patience
	case j.hadQueue.Get(t.Venue, t.Terms.Buyer) || j.hadQueue.Get(t.Venue, t.Terms.Seller):
		return cycle <= o.last+drainTimes*o.patience
	}
	return cycle <= o.last+o.patience
}

// hopeless reports whether a mandate has ended, or has no room for an obligation beside only those that wait for their dates.
func (j *queueJudge) hopeless(position int, t *exposure.Trade) bool {
	savedIn := j.rules.ConfigVersion
	if position < j.book.Carried() {
		savedIn = j.rules.ConfigVersionOf(t.Cycle)
	}
	buyerOver, sellerOver := j.x.Passes(&t.Terms, func(member protocol.Member) (exposure.Sums, protocol.Limits) {
		if j.rules.KeyReplaced(member, savedIn) {
			return exposure.Sums{}, protocol.Limits{}
		}
		id := exposure.ID{Venue: t.Venue, Member: member}
		limits, changed := j.given[id]
		if !changed {
			limits = j.x.Of(t.Venue)[member].Limits
		}
		return j.book.Waiting(id), limits
	})
	return buyerOver || sellerOver
}
