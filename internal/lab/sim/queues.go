package sim

import (
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/protocol"
)

// This is the model of what waits for room under a mandate, from version 3. It works out which trades get room, and when.
// For how long the others may wait it takes the council's word, which the audit's tests hold to the rules.

// A lastCommit is the model of the block that committed the last cycle.
type lastCommit struct {
	height   uint64
	mandates map[[2]string]givenMandate
	// lends says that the next cycle had been cut, and judged that its trades have been since.
	lends, judged bool
}

// A wait is what the model keeps of one trade's wait.
type wait struct {
	// queuedFor counts the cycles that have queued it.
	queuedFor uint64
	// revoked says that a party has revoked its mandate since it was saved, and stopped that a mandate had ended by the last commit.
	revoked, stopped bool
	// revocable says that the cycle which is being settled has given it room after a wait.
	revocable bool
	// borrowed says that its room was only lent, and endedBefore that a mandate had ended before the present block.
	borrowed, endedBefore bool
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

// noteCommit is called at the end of each block that has one.
func (c *checker) noteCommit() {
	c.lastCommit = lastCommit{height: c.height, mandates: maps.Clone(c.mandates), lends: c.closed > c.committed}
	for _, o := range c.saved {
		o.stopped = o.FromVenue() && c.mandateEnded(o)
	}
}

// judgeWaits judges a cycle's new trades, which are in order of age, and those that are queued.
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
	for _, o := range c.queue {
		if o.over {
			judge(o, math.MaxUint64, [2]protocol.Limits{at.mandates[[2]string{o.Buyer, o.Venue}].Limits, at.mandates[[2]string{o.Seller, o.Venue}].Limits})
			o.over = o.over || o.stopped || at.lends && c.early(o, c.committed+1)
			o.revocable = !o.over && (at.lends || o.queuedFor > 0)
		}
	}
	for _, o := range due {
		judge(o, o.height, [2]protocol.Limits{o.buyers, o.sellers})
		c.queue = append(c.queue, o)
	}
}

// concludeWait checks a trade that a fresh commit has queued, or has given room after a wait. It reports whether that is all to check of it.
func (c *checker) concludeWait(o *saved, number uint64, status outcome.Status) bool {
	model, revocable := c.cycles[number-1], o.revocable
	borrows := revocable && c.lastCommit.lends
	o.revocable = false
	o.borrowed = borrows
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
