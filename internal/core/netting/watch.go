package netting

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
)

// A draft makes the exchanges of exchange.go. But it looks at an account again only if that has changed, or if a level that forbade one of its exchanges has risen far enough.

// An obstacle says that a queue must be examined again once an account has an amount.
type obstacle struct {
	account, queue uint32
	amount         int64
}

// watchers chains, for each account, the queues to which it is an obstacle.
type watchers struct {
	links   column[watcher]
	free    link
	watches []watch // by the account's number
	// passedOver lists the queues whose accounts have spent their own steps.
	passedOver   []uint32
	usedOwnSteps bool
}

type watch struct {
	least  int64 // the least amount that any awaits
	latest link
	// rung counts how often its watchers have been woken.
	rung uint32
}

type watcher struct {
	queue   uint32
	earlier link
}

// has is fitting.has, and for a draft also notes what stood in the way.
func (x *examiner) has(number uint32, amount int64) bool {
	enough := x.fitting.has(number, amount)
	if !enough && x.touched != nil && number != x.account {
		x.noteObstacle(obstacle{account: number, queue: x.standings[x.account].queue, amount: amount})
	}
	return enough
}

// noteObstacle leaves out most repeats. A busy account meets the same few obstacles thousands of times.
func (x *examiner) noteObstacle(o obstacle) {
	if x.recent == nil {
		x.recent = make([]uint32, min(1<<13, 64+8*len(x.kept)))
	}
	recent := &x.recent[int(o.account)%len(x.recent)]
	if *recent != 0 {
		if same := &x.obstacles[*recent-1]; same.account == o.account && same.queue == o.queue {
			same.amount = min(same.amount, o.amount)
			return
		}
	}
	x.obstacles = append(x.obstacles, o)
	*recent = uint32(len(x.obstacles))
}

func (w *watchers) watchFor(o obstacle) {
	at := &w.watches[o.account]
	if at.latest == 0 || o.amount < at.least {
		at.least = o.amount
	}
	if at.latest != 0 && w.links.at(at.latest-1).queue == o.queue {
		return
	}
	if w.free == 0 {
		w.free = w.links.grow(1) + 1
	}
	taken := w.free
	w.free = w.links.at(taken - 1).earlier
	*w.links.at(taken - 1) = watcher{queue: o.queue, earlier: at.latest}
	at.latest = taken
}

// followUp wakes the waiters of the accounts that were touched, and lists the queues in which an exchange may have become possible.
func (d *draft) followUp() {
	for _, number := range d.touchedWhere(d.mayWake) {
		d.noteCredit(number)
	}
	d.wake()
	d.steps += int64(len(d.touched.list))
	for _, number := range d.touched.list {
		d.touched.has.remove(number)
		d.moved.add(number)
	}
	for _, number := range d.touchedWhere(d.mayAllowExchange) {
		if index := d.standings[number].queue; index != 0 {
			d.noteChange(index)
		}
		for at := &d.watches[number]; at.latest != 0 && d.has(number, at.least); {
			w := d.links.at(at.latest - 1)
			d.noteChange(w.queue)
			earlier := w.earlier
			w.earlier = d.free
			d.free = at.latest
			at.latest = earlier
			at.rung++
		}
	}
	d.touched.list = d.touched.list[:0]
}

// touchedWhere lists, in their order, the touched accounts that pass a test. Most do not, and the cores share the cache misses of finding that out.
func (d *draft) touchedWhere(passes func(number uint32) bool) []uint32 {
	const partLength = 1 << 12
	parts := make([][]uint32, len(d.touched.list)/partLength+1)
	parallel.GuardedStretches(len(d.touched.list), partLength, func(start, end int) {
		var part []uint32
		for _, number := range d.touched.list[start:end] {
			if passes(number) {
				part = append(part, number)
			}
		}
		parts[start/partLength] = part
	})
	return slices.Concat(parts...)
}

func (d *draft) mayWake(number uint32) bool {
	index := d.standings[number].queue
	return index != 0 && d.has(number, d.queues.at(index).least)
}

func (d *draft) mayAllowExchange(number uint32) bool {
	index := d.standings[number].queue
	return index != 0 && !d.queues.at(index).changed || d.watches[number].latest != 0
}

// exchangeWhereChanged is exchange for a draft, within the same steps.
func (d *draft) exchangeWhereChanged() {
	defer d.lendDesks()()
	d.watching = &d.watchers
	limit, ownShare := d.exchangeSteps()
	d.renewOwnSteps()
	doubtful := map[uint32]bool{}
	reserve, claimPasses := d.newReserve(), 0
	followUp := func() {
		d.followUp()
		for len(d.changed) == 0 && d.honourClaims(claimPasses == d.claimPasses()) {
			claimPasses++
			d.followUp()
		}
	}
	followUp()
	for len(d.changed) > 0 {
		queues, onOwnSteps := d.changed, d.steps >= limit
		d.changed = nil
		d.usedOwnSteps = onOwnSteps
		findings := d.examineAndWatch(queues, func(x *examiner, index uint32) {
			q, before := d.queues.at(index), x.cost()
			owed, pairs := len(x.owed), len(x.pairs)
			q.changed = false
			if q.least > d.notes[q.account].ceiling {
				return
			}
			x.examine(q)
			switch {
			case x.charge(q, x.cost()-before, onOwnSteps, ownShare):
				q.changed = true // That keeps it off the list from now on.
				x.spent = append(x.spent, index)
			case len(x.pairs) > pairs:
				x.again = append(x.again, index)
			case len(x.owed) > owed:
				x.cutShort = append(x.cutShort, index)
			}
		})
		for _, found := range findings {
			d.passedOver = append(d.passedOver, d.reprieve(reserve, found.spent)...)
			for _, index := range found.cutShort {
				doubtful[index] = true
			}
			for _, index := range found.again {
				d.noteChange(index)
			}
			for _, p := range found.pairs {
				d.swap(p)
			}
		}
		followUp()
	}
	passedOver := d.nameUnseen(d.passedOver)
	last := slices.AppendSeq(slices.Clone(passedOver), maps.Keys(doubtful))
	slices.Sort(last)
	d.nameTheUnfair(d.examineAndWatch(last, func(x *examiner, index uint32) { x.examine(d.queues.at(index)) }))
	if len(passedOver) > 0 {
		d.honourClaims(true)
	}
}

// renewOwnSteps gives the accounts back what they used in the last draft, so that others cannot wear them down over several.
func (d *draft) renewOwnSteps() {
	for index := 0; d.usedOwnSteps && index < d.queues.length; index++ {
		d.queues.at(uint32(index)).used = 0
	}
	for _, index := range d.passedOver {
		// A member that has been named gets no second share.
		if !d.spent[d.withNumber(d.queues.at(index).account).member] {
			d.changed = append(d.changed, index)
		}
	}
	d.passedOver = nil
	d.usedOwnSteps = false
}

func (d *draft) examineAndWatch(queues []uint32, visit func(x *examiner, index uint32)) []finding {
	findings := d.examineAll(queues, visit)
	for _, found := range findings {
		for _, o := range found.obstacles {
			d.watchFor(o)
		}
	}
	return findings
}
