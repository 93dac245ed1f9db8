package sim

import (
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// This is the model of what waits for room under a mandate, in version 3. It works out which trades get room, and when.
// For how long the others may wait it takes the council's word, which the audit's tests hold to the rules.

// A lastCommit is the model of the block that committed the last cycle.
type lastCommit struct {
	height   uint64
	mandates map[[2]string]givenMandate
	// lends says that the next cycle had been cut, and judged that its trades have been since.
	lends, judged bool
}

// A patience is the model of what late cycles have left for the queues.
type patience struct{ last, grace, cycles uint64 }

// A wait is what the model keeps of one trade's wait.
type wait struct {
	// queuedFor counts the cycles that have queued it, and waited those among them that were not late.
	queuedFor, waited uint64
	// awaited counts the timely cycles that have spared it, since a queue kept it short. The last of them was awaitedIn.
	awaited, awaitedIn uint64
	// revoked says that a party has revoked its mandate since it was saved, and stopped that a mandate had ended by the last commit.
	revoked, stopped bool
	// revocable says that the cycle which is being settled has given it room after a wait.
	revocable bool
	// borrowed says that its room was only lent, and endedBefore that a mandate had ended before the present block.
	borrowed, endedBefore bool
	// loans has the heights of the commits between which it has been lent room.
	loans [][2]uint64
}

// takesRoomAt reports whether a trade counts against one that is saved in a block.
func (o *saved) takesRoomAt(height uint64) bool {
	return o.judged && !o.over && !o.borrowed && (o.final.State == 0 || o.endedAt >= height) ||
		slices.ContainsFunc(o.loans, func(loan [2]uint64) bool { return loan[0] < height && height <= loan[1] })
}

func (c *checker) noteRevocation(m protocol.Mandate) {
	for _, o := range c.saved {
		o.revoked = o.revoked || m.Limits == protocol.Limits{} && o.Venue == m.Venue && o.PartyOf(m.Member) != 0
	}
}

func (c *checker) mandateEnded(o *saved) bool {
	then := c.lawOf(o.first)
	return o.revoked || then.key(o.Buyer) != c.law().key(o.Buyer) || then.key(o.Seller) != c.law().key(o.Seller)
}

// noteCut is called as the cycles up to one are about to close.
func (c *checker) noteCut(last uint64) {
	if c.mandatesAtCut == nil {
		c.mandatesAtCut = map[uint64]map[[2]string]givenMandate{}
	}
	mandates := maps.Clone(c.mandates)
	for cycle := c.closed + 1; cycle <= last; cycle++ {
		c.mandatesAtCut[cycle] = mandates
	}
}

// noteCommit is called at the end of each block that has one.
func (c *checker) noteCommit() {
	if c.patience.grace == 0 && !slices.ContainsFunc(c.queue, func(o *saved) bool { return o.over && o.final.State == 0 && o.first <= c.committed }) {
		c.patience = patience{}
	}
	c.lastCommit = lastCommit{height: c.height, mandates: maps.Clone(c.mandates), lends: c.closed > c.committed}
	for _, o := range c.saved {
		o.stopped = o.FromVenue() && c.mandateEnded(o)
	}
}

// judgeWaits judges a cycle's new trades and any later ones up to the last commit, which are in order of age, and those that are queued.
func (c *checker) judgeWaits(due []*saved) {
	at := &c.lastCommit
	if at.judged {
		return
	}
	at.judged = true
	judge := func(o *saved, height uint64, limits [2]protocol.Limits) {
		o.judged = true
		o.over = false
		o.borrowed = false
		buyer, seller := c.passes(o, height, limits)
		o.over = buyer || seller
	}
	c.queue = slices.DeleteFunc(c.queue, func(o *saved) bool { return !o.over || o.final.State != 0 })
	for ; len(due) > 0 && due[0].height <= at.height; due = due[1:] {
		judge(due[0], due[0].height, [2]protocol.Limits{due[0].buyers, due[0].sellers})
		c.queue = append(c.queue, due[0])
	}
	cycle := c.committed + 1
	var standby, yielding []*saved
	for _, o := range c.lastDaysFirst(c.queue) {
		switch p := c.patience; {
		case !o.over || o.first > cycle:
		case o.queuedFor > 0 && (o.waited >= max(p.cycles, 2*c.lawOf(cycle).carry+2) || cycle > p.last+16*p.cycles):
			standby = append(standby, o)
		default:
			judge(o, math.MaxUint64, limitsIn(at.mandates, o))
			o.over = o.over || o.stopped || at.lends && c.early(o, cycle)
			o.revocable = !o.over && (at.lends || o.queuedFor > 0)
			if o.revocable && !c.onLastDay(o, cycle) {
				yielding = append(yielding, o)
			}
		}
	}
	pressed := map[[2]string]bool{}
	for _, o := range due {
		limits := [2]protocol.Limits{o.buyers, o.sellers}
		o.judged = true
		buyer, seller := c.passes(o, o.height, limits)
		setOver(yielding, c.onLastDay(o, cycle))
		judge(o, o.height, limits)
		setOver(yielding, false)
		for party, was := range map[string]bool{o.Buyer: buyer, o.Seller: seller} {
			if was && !o.over {
				pressed[[2]string{party, o.Venue}] = true
			}
		}
		c.queue = append(c.queue, o)
	}
	yielding = slices.DeleteFunc(yielding, func(o *saved) bool {
		return !pressed[[2]string{o.Buyer, o.Venue}] && !pressed[[2]string{o.Seller, o.Venue}]
	})
	setOver(yielding, true)
	mandates := c.mandatesAtCut[cycle]
	if at.lends {
		mandates = at.mandates
	}
	for _, o := range c.lastDaysFirst(c.queue) {
		if slices.Contains(standby, o) || slices.Contains(yielding, o) {
			judge(o, math.MaxUint64, limitsIn(mandates, o))
			o.over = o.over || c.early(o, cycle) || at.lends && o.stopped
			o.revocable = !o.over
		}
	}
}

func limitsIn(mandates map[[2]string]givenMandate, o *saved) [2]protocol.Limits {
	return [2]protocol.Limits{mandates[[2]string{o.Buyer, o.Venue}].Limits, mandates[[2]string{o.Seller, o.Venue}].Limits}
}

func setOver(trades []*saved, over bool) {
	for _, o := range trades {
		o.over = over
	}
}

func (c *checker) onLastDay(o *saved, cycle uint64) bool {
	return o.Dated() && c.lastDay(o) <= c.dayOf(cycle)
}

func (c *checker) lastDaysFirst(trades []*saved) []*saved {
	var first, rest []*saved
	for _, o := range trades {
		if c.onLastDay(o, c.committed+1) {
			first = append(first, o)
		} else {
			rest = append(rest, o)
		}
	}
	return append(first, rest...)
}

// notePatience is called for a cycle that has just been committed, before its outcomes are checked.
func (c *checker) notePatience(number uint64) {
	p, told := &c.patience, c.council.Cycle(number)
	if c.queues() && told.Disturbed && len(c.mandatesAtCut[number]) > 0 {
		p.grace = max(p.grace, 2*c.lawOf(number).carry+2) + 2
		*p = patience{last: number, grace: p.grace, cycles: max(p.cycles, p.grace)}
	} else if p.grace > 0 {
		p.grace--
	}
	awaited, counted := map[protocol.Account]bool{}, map[*saved]bool{}
	moves := slices.ContainsFunc(c.saved, func(o *saved) bool { return o.revocable && o.first < number && c.statusOf(o).State == outcome.Settled })
	credit := func(accounts map[protocol.Account]bool, o *saved) {
		terms := intake.TermsOf(c.council.Network(), &o.Obligation)
		accounts[protocol.AccountOf(terms.Seller, protocol.Cash)] = true
		accounts[protocol.AccountOf(terms.Buyer, terms.Security)] = true
	}
	owed := map[protocol.Account]bool{}
	for _, o := range c.saved {
		if o.final.State != 0 {
			continue
		}
		if status := c.statusOf(o); !status.Queued() && status.ShortfallAmount.Amount > 0 {
			credit(owed, o)
		}
	}
	// If another shortfall may be the cause of its own, a trade counts as short in both accounts that it debits.
	awaits := func(o *saved, status outcome.Status) bool {
		short := status.ShortfallAmount
		if short.Amount == 0 {
			return false
		}
		terms := intake.TermsOf(c.council.Network(), &o.Obligation)
		return awaited[short.Account] || owed[short.Account] && (awaited[protocol.AccountOf(terms.Buyer, protocol.Cash)] || awaited[protocol.AccountOf(terms.Seller, terms.Security)])
	}
	for more := !told.Late; more; {
		more = false
		for _, o := range c.saved {
			status := c.statusOf(o)
			if counted[o] || o.final.State != 0 || !status.Queued() && !awaits(o, status) {
				continue
			}
			credit(awaited, o)
			counted[o] = true
			more = true
			if !status.Queued() && (p.grace > 0 || moves || !o.FromVenue()) {
				o.awaited++
				o.awaitedIn = number
			}
		}
	}
}

func (c *checker) statusOf(o *saved) outcome.Status {
	ref, _ := c.replicas[protocol.Council].shards[c.Net.Shard(&o.Identity)].Find(&o.Identity)
	return c.council.Status(intake.PartRef(ref, o.index))
}

// concludeWait checks a trade that a fresh commit has queued, or has given room after a wait. It reports whether that is all to check of it.
func (c *checker) concludeWait(o *saved, number uint64, status outcome.Status) bool {
	model, revocable := c.cycles[number-1], o.revocable
	borrows := revocable && c.lastCommit.lends
	o.revocable = false
	o.borrowed = borrows
	if borrows {
		o.loans = append(o.loans, [2]uint64{c.lastCommit.height, c.height})
	}
	switch struck := c.strikes(o, number); {
	case status.Queued():
		if !borrows && (!o.over || o.stopped || o.queuedFor == 0 && c.lateCycles(1, number) == 0) || o.cancelled == number {
			c.fail(exactlyOnce, "%v may not be queued in cycle %d", o.Identity, number)
		}
		c.note("obligation queued", o.Identity)
		if status.ShortfallAmount.Amount == 0 {
			model.struck++
		}
		o.over = true
		o.queuedFor++
		if !model.late {
			o.waited++
		}
		return true
	case revocable && status.Reason == protocol.OverMandate:
		if struck == protocol.OK && !c.early(o, number) && o.holdersIn(number) == 0 {
			reverse := *o
			reverse.Buyer = o.Seller
			reverse.Seller = o.Buyer
			c.net(&model.whole, &reverse)
		}
		o.final = status
		model.struck++
		return true
	case revocable && status.State != outcome.Rejected:
		if o.endedBefore || borrows && status.State != outcome.Settled {
			c.fail(exactlyOnce, "%v may not leave its queue in cycle %d, and is %+v", o.Identity, number, status)
		}
		c.note("waited for a mandate's room")
	}
	return false
}

func (w wait) metQueue() bool { return w.queuedFor+w.awaited > 0 }

// inQueues counts the open trades that a queue has held up, and the cycles of grace for which they may still be spared.
// It reports whether any of them has yet to end in this run.
func (c *checker) inQueues() (open int, drains bool) {
	open = int(c.patience.grace)
	for _, o := range c.saved {
		if o.final.State != 0 || !o.metQueue() || c.rogue != nil {
			continue
		}
		open++
		// What members have signed lasts as long as the queue that it awaits, and that is judged here too.
		awaits := !o.FromVenue() && o.awaitedIn == c.committed && c.now > c.healsAt+c.heldFor+healingTime-queueTime
		drains = drains || !awaits && !c.outlasts(o)
	}
	return open, drains
}
