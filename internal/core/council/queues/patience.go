package queues

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An outage brings several cycles' trades into one, and lets short trades keep their room for longer. Nobody can tell which would have
// been over a mandate without it. So in version 3, for a while after a disturbed cycle, all that are over are queued: carried untried,
// and not open. The council queues any number. The shards bound that before they acknowledge a trade, by the counts that it gives them.

// longestWaitMS is for how long a trade without dates may stand by. It outlasts any settlement date, and bounds how far a queue holds back retention.
const longestWaitMS = (protocol.MaxDays + 2) * 24 * 60 * 60 * 1000

// A patience is what disturbed cycles have left for the venues' trades.
type patience struct {
	// last is the last disturbed cycle.
	last uint64
	// grace is for how many cycles any trade may be queued. Each disturbed cycle adds two, and each other takes one.
	grace uint64
	// cycles is for how many that count a queued trade goes ahead of new ones. It is the highest grace since there was neither any, nor a queue.
	cycles uint64
}

// leastPatience lets two short trades use up their tries, one after the other.
func leastPatience(rules *protocol.Network) uint64 { return 2 * uint64(rules.CarryCycles+1) }

// spent reports whether a queued trade stands by in a cycle, if so many have counted towards its wait.
func (p patience) spent(rules *protocol.Network, cycle, waited uint64) bool {
	return waited >= max(p.cycles, leastPatience(rules)) || !p.lingers(cycle)
}

// lingers reports whether a queue may still grow.
func (p patience) lingers(cycle uint64) bool { return cycle <= p.last+drainTimes*p.cycles }

// next returns that of the next cycle. Before the first mandate, no venue has anything to send.
func (p patience) next(rules *protocol.Network, cycle uint64, log exposure.Log, disturbed bool) patience {
	if !disturbed || log.TakenIn(cycle) == 0 {
		p.grace = max(p.grace, 1) - 1
		return p
	}
	p.last = cycle
	p.grace = max(p.grace, leastPatience(rules)) + 2
	p.cycles = max(p.cycles, p.grace)
	return p
}

// patienceAfter returns what an outage of version 2 leaves at the commit of a cycle, for the queues that are open at the switch.
func (o outage) patienceAfter(cycle uint64) patience {
	if !o.lingers(cycle) {
		return patience{}
	}
	return patience{last: o.last, grace: max(o.last+o.patience+1, cycle) - cycle, cycles: o.patience}
}

func (p patience) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, p.last), p.grace), p.cycles)
}

func readPatience(r *wire.Reader) patience {
	return patience{
		last:   r.Uint(),
		grace:  r.Uint(),
		cycles: r.Uint(),
	}
}

// A waitJudge rules on the trades for which one cycle has no room, or has found it.
type waitJudge struct {
	Reading
	News
	// limits has those at the cut, and counts nothing.
	limits *exposure.Counts
}

// sortWaiters is Sort from version 3.
func (r Reading) sortWaiters(news News) {
	if !r.HasWaiters() {
		return
	}
	x := r.judge
	j := waitJudge{Reading: r, News: news, limits: x.Blank()}
	j.limits.Log = news.Log
	j.limits.Seek(news.Log.TakenIn(x.Cycle))
	for position := range r.book.Carried() {
		if r.book.WasQueued(position) && news.patience.lingers(x.Cycle) {
			t := r.book.TradeAt(position)
			*r.behind.At(t.Venue, t.Terms.Buyer) = true
			*r.behind.At(t.Venue, t.Terms.Seller) = true
		}
	}
	for _, position := range r.revocable {
		if t := r.book.TradeAt(int(position)); j.hopeless(&t) || x.lends() && j.tooOld(position, &t) {
			r.Dropped = append(r.Dropped, position)
		}
	}
	for _, position := range r.Over {
		if j.mayQueue(position, new(r.book.TradeAt(int(position)))) {
			r.Queued = append(r.Queued, position)
		}
	}
}

// mayQueue rules on a trade that has no room.
func (j *waitJudge) mayQueue(position uint32, t *exposure.Trade) bool {
	a := &j.judge.admission
	_, joins := slices.BinarySearch(a.joining, position)
	if t.Cycle == j.judge.Cycle && (a.drains || j.patience.grace == 0 && !joins && !j.isBehind(t)) {
		return false
	}
	return !j.book.EndsAnyway(int(position)) && !j.hopeless(t) && !j.tooOld(position, t)
}

// hopeless reports whether a mandate has ended, or is too small for a trade alone. An outage may have held up the member's higher limit too.
func (j *waitJudge) hopeless(t *exposure.Trade) bool {
	return j.ended.Stops(t) || !j.disturbed && exceeds(j.limits, t)
}

// tooOld reports whether a trade without dates has stood by for as long as it may.
func (j *waitJudge) tooOld(position uint32, t *exposure.Trade) bool {
	a := &j.judge.admission
	_, standsBy := slices.BinarySearch(a.standby, position)
	return standsBy && !j.disturbed && !j.book.Dated(int(position)) && a.rules.Elapsed(j.judge.Cycle)-a.rules.Elapsed(t.Cycle) >= longestWaitMS
}

// Awaiting returns the sorted positions of the shortfalls that a queue may have caused. Those are in an account
// that a queued trade would pay or deliver to, or another such shortfall's obligation would. The cycle spares them, as a late one does.
// A venue's trade may hold the very room that the queue needs. So outside a grace period, those are spared only while queued trades settle.
// It takes the sorted positions of the obligations that are held, and of all that are not tried.
func (r Reading) Awaiting(shortfalls []netting.Shortfall, held, struck []uint32) (positions []uint32) {
	if !r.HasWaiters() {
		return nil
	}
	staysQueued := func(position int) bool { return r.Borrows(position) && !r.book.EndsAnyway(position) }
	short, awaited := map[protocol.Account][]uint32{}, slices.Clone(r.Queued)
	owed := map[protocol.Account]bool{}
	for _, s := range shortfalls {
		if staysQueued(s.Index) {
			awaited = append(awaited, uint32(s.Index))
		} else if s.ShortfallAmount > 0 {
			short[s.Account] = append(short[s.Account], uint32(s.Index))
			for _, credited := range r.credits(s.Index) {
				owed[credited] = true
			}
		}
	}
	// A shortfall names one account. If another would have paid or delivered to that, the first lack may be the other party's.
	for _, s := range shortfalls {
		if s.ShortfallAmount == 0 || !owed[s.Account] || staysQueued(s.Index) {
			continue
		}
		o := r.book.TradeAt(s.Index).Terms
		for _, debited := range [...]protocol.Account{protocol.AccountOf(o.Buyer, protocol.Cash), protocol.AccountOf(o.Seller, o.Security)} {
			if debited != s.Account {
				short[debited] = append(short[debited], uint32(s.Index))
			}
		}
	}
	for _, position := range held {
		if staysQueued(int(position)) {
			awaited = append(awaited, position)
		}
	}
	queued := len(awaited)
	for next := 0; next < len(awaited) && len(short) > 0; next++ {
		for _, credited := range r.credits(int(awaited[next])) {
			awaited = append(awaited, short[credited]...)
			delete(short, credited)
		}
	}
	positions = slices.Compact(slices.Sorted(slices.Values(awaited[queued:])))
	if !r.inGrace && !r.settlesQueued(shortfalls, struck) {
		return slices.DeleteFunc(positions, func(position uint32) bool { return r.book.TradeAt(int(position)).Venue != 0 })
	}
	return positions
}

// settlesQueued reports whether the cycle settles a trade that the last one left queued.
func (r Reading) settlesQueued(shortfalls []netting.Shortfall, struck []uint32) bool {
	return slices.ContainsFunc(r.revocable, func(position uint32) bool {
		_, untried := slices.BinarySearch(struck, position)
		_, short := slices.BinarySearchFunc(shortfalls, int(position), func(s netting.Shortfall, index int) int { return s.Index - index })
		return int(position) < r.book.Carried() && !untried && !short
	})
}
